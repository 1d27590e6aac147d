package io.shunt.checker;

import io.shunt.api.Conditions;
import io.shunt.api.MatchDetail;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Lists the match details of docs/matching.md, by testing each item of a rule alone. */
public final class NaiveDetails {
    private final Rule rule;
    private final int matchingVersion;
    private final List<MatchDetail> details = new ArrayList<>();

    private NaiveDetails(Rule rule, int matchingVersion) {
        this.matchingVersion = matchingVersion;
        this.rule = rule;
    }

    /** {@code rule} must match {@code scan}. */
    public static List<MatchDetail> listDetails(Rule rule, Scan scan, int matchingVersion) {
        Conditions conditions = rule.conditions();
        var result = new NaiveDetails(rule, matchingVersion);
        result.addParty("shipper", scan.shipper());
        result.addParty("consignee", scan.consignee());
        result.addItems("description", conditions.keyword(), Conditions.Builder::keyword, scan);
        result.addItems("hs_code", conditions.hsPrefix(), Conditions.Builder::hsPrefix, scan);
        result.addItems("origin", conditions.origin(), Conditions.Builder::origin, scan);
        result.addItems("destination", conditions.destination(), Conditions.Builder::destination, scan);
        result.addItems("un_number", conditions.unNumber(), Conditions.Builder::unNumber, scan);
        for (String field : conditions.missing()) {
            result.addItems(field.toLowerCase(Locale.ROOT), List.of(field), Conditions.Builder::missing, scan);
        }
        result.addBound("weight_g", "min_weight_g", conditions.minWeightG());
        result.addBound("weight_g", "max_weight_g", conditions.maxWeightG());
        result.addBound("value_cents", "min_value_cents", conditions.minValueCents());
        result.addBound("value_cents", "max_value_cents", conditions.maxValueCents());
        result.addBound("scores", "min_score", conditions.minScore());
        return result.details.stream().distinct().toList();
    }

    private void addParty(String field, @Nullable String name) {
        addItems(
                field,
                rule.conditions().party(),
                (builder, item) -> builder.party(item)
                        .match(rule.conditions().match())
                        .exceptParty(rule.conditions().exceptParty().toArray(String[]::new)),
                Scan.builder("station", "id", Instant.EPOCH, "parcel")
                        .shipper(name)
                        .build());
    }

    private void addItems(
            String field,
            List<String> items,
            BiFunction<Conditions.Builder, String, Conditions.Builder> setter,
            Scan scan) {
        for (String item : items) {
            if (NaiveConditions.parse(setter.apply(Conditions.builder(), item).build(), matchingVersion)
                    .matches(ParsedScan.parse(scan, matchingVersion), Map.of())) {
                details.add(new MatchDetail(rule.id(), field, item));
            }
        }
    }

    private void addBound(String field, String name, @Nullable Number bound) {
        if (bound != null) {
            details.add(new MatchDetail(rule.id(), field, name + "=" + bound));
        }
    }
}
