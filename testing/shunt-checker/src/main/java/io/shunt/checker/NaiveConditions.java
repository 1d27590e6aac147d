package io.shunt.checker;

import io.shunt.api.Conditions;
import io.shunt.api.Scan;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The conditions of one rule or filter, tested one after another as docs/rules.md states them. */
record NaiveConditions(
        Conditions source, List<Text> parties, List<Text> keywords, List<String> hsPrefixes, List<String> unNumbers) {

    static NaiveConditions parse(Conditions conditions) {
        return new NaiveConditions(
                conditions,
                conditions.party().stream()
                        .flatMap(item -> PartyName.expandVariants(item).stream())
                        .toList(),
                conditions.keyword().stream().map(Text::parse).toList(),
                conditions.hsPrefix().stream().map(ParsedScan::parseHsCode).toList(),
                conditions.unNumber().stream()
                        .flatMap(item -> ParsedScan.parseUnNumbers(item).stream())
                        .toList());
    }

    boolean matches(ParsedScan parsed, Map<String, Integer> scores) {
        Scan scan = parsed.scan();
        return isWithin(scan.weightG(), source.minWeightG(), source.maxWeightG())
                && isWithin(scan.valueCents(), source.minValueCents(), source.maxValueCents())
                && holds(source.origin(), code -> code.equalsIgnoreCase(scan.origin()))
                && holds(source.destination(), code -> code.equalsIgnoreCase(scan.destination()))
                && holds(hsPrefixes, prefix -> parsed.hsCode().startsWith(prefix))
                && holds(unNumbers, number -> parsed.unNumbers().contains(number))
                && holds(source.missing(), field -> getField(scan, field) == null)
                && holds(keywords, keyword -> parsed.description().contains(keyword))
                && holds(
                        parties,
                        name -> parsed.shipper().contains(name)
                                || parsed.consignee().contains(name))
                && reachesMinScore(scores);
    }

    private boolean reachesMinScore(Map<String, Integer> scores) {
        if (source.minScore() == null) {
            return true;
        }
        Integer score = scores.get(Objects.requireNonNullElse(source.scorer(), Conditions.DEFAULT_SCORER));
        return score != null && score >= source.minScore();
    }

    private static <T> boolean holds(List<T> items, Predicate<T> isMatch) {
        for (int index = 0; index < items.size(); index++) {
            if (isMatch.test(items.get(index))) {
                return true;
            }
        }
        return items.isEmpty();
    }

    private static boolean isWithin(@Nullable Long value, @Nullable Long min, @Nullable Long max) {
        return (min == null || (value != null && value >= min)) && (max == null || (value != null && value <= max));
    }

    private static @Nullable Object getField(Scan scan, String field) {
        return switch (field.toLowerCase(Locale.ROOT)) {
            case "scanner" -> scan.scanner();
            case "shipper" -> scan.shipper();
            case "consignee" -> scan.consignee();
            case "origin" -> scan.origin();
            case "destination" -> scan.destination();
            case "hs_code" -> scan.hsCode();
            case "un_number" -> scan.unNumber();
            case "description" -> scan.description();
            case "weight_g" -> scan.weightG();
            case "value_cents" -> scan.valueCents();
            case "cost_factor" -> scan.costFactor();
            default -> throw new IllegalArgumentException("missing=" + field + " is not an optional scan field");
        };
    }
}
