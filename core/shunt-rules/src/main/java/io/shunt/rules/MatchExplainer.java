package io.shunt.rules;

import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.MatchDetail;
import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells by which items some rules match a scan. A {@link RuleIndex} keeps no item as it was written, so this indexes each
 * item as a rule of its own. Thread-safe.
 */
public final class MatchExplainer {
    private static final int[] NO_SCORES = {};
    private static final int DIMENSION_COUNT = Bounds.getDimensionCount(0);

    /** An {@link Item} and its string, without the characters. */
    private static final int ITEM_OVERHEAD_BYTES = 80;

    private record Item(String ruleId, RuleField field, String text, Set<String> exemptNames) {}

    private final MatchingVersion version;

    /** In the order of their ordinals. */
    private final List<Item> items = new ArrayList<>();

    /** Each bound of a matching rule holds, so it needs no test. */
    private final Map<String, List<MatchDetail>> boundsByRuleId = new HashMap<>();

    private final Segment segment;
    private final KeyFilter filter;
    private long heapBytes;

    /** Throws {@link ShuntException} if the compiled items exceed {@link Limits#MAX_DETAIL_BYTES}. */
    public MatchExplainer(List<Rule> rules, MatchingVersion version) {
        this.version = version;
        var store = new RuleStore(rules.size());
        rules.forEach(rule -> addRule(rule, store));
        segment = new Segment(store, DIMENSION_COUNT, () -> {});
        filter = KeyFilter.create(store, () -> {});
    }

    private void addRule(Rule rule, RuleStore store) {
        Set<String> exemptNames = rule.conditions().exceptParty().stream()
                .map(Exemptions::normalizeName)
                .collect(Collectors.toUnmodifiableSet());
        List<MatchDetail> bounds = new ArrayList<>();
        for (RuleField field : RuleField.ALL) {
            for (String text : field.getValues(rule).stream().distinct().toList()) {
                if (field.getType() == RuleField.Type.INTEGER) {
                    bounds.add(new MatchDetail(rule.id(), getScanField(field, text), field + "=" + text));
                } else if (field.getType() == RuleField.Type.LIST) {
                    heapBytes += ITEM_OVERHEAD_BYTES + (long) Character.BYTES * text.length();
                    if (field != RuleField.EXCEPT_PARTY) {
                        addItem(new Item(rule.id(), field, text, exemptNames), rule, store);
                    }
                }
            }
        }
        boundsByRuleId.put(rule.id(), List.copyOf(bounds));
    }

    private void addItem(Item item, Rule rule, RuleStore store) {
        Conditions.Builder builder = Conditions.builder();
        Conditions conditions = (switch (item.field()) {
                    case PARTY ->
                        builder.party(item.text()).match(rule.conditions().match());
                    case KEYWORD -> builder.keyword(item.text());
                    case HS_PREFIX -> builder.hsPrefix(item.text());
                    case ORIGIN -> builder.origin(item.text());
                    case DESTINATION -> builder.destination(item.text());
                    case UN_NUMBER -> builder.unNumber(item.text());
                    case MISSING -> builder.missing(item.text());
                    default -> throw new IllegalArgumentException("field=" + item.field() + " is no list condition");
                })
                .build();
        heapBytes += store.add(
                Integer.toString(items.size()),
                RuleEffect.INSPECT,
                new CompiledConditions(conditions, List.of()),
                version,
                Limits.MAX_DETAIL_BYTES - heapBytes);
        items.add(item);
        if (heapBytes > Limits.MAX_DETAIL_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the matching rules have over %d bytes; select fewer rows, or omit match_details"
                            .formatted(Limits.MAX_DETAIL_BYTES));
        }
    }

    public long getHeapBytes() {
        return heapBytes + filter.getHeapBytes();
    }

    /** Returns the details of {@code ruleIds}, which are rules of this instance that match {@code scan}. Items precede bounds. */
    public List<MatchDetail> explainMatch(ScanFields scan, Set<String> ruleIds, StepCounter steps) {
        ScanFeatures features = ScanFeatures.load(scan, NO_SCORES, filter, version, steps);
        features.prepareSearch(filter, DIMENSION_COUNT);
        IntList ordinals = segment.findCandidates(features);
        List<MatchDetail> details = new ArrayList<>();
        for (int index = 0; index < ordinals.size(); index++) {
            if (ruleIds.contains(items.get(ordinals.get(index)).ruleId())) {
                addDetails(ordinals.get(index), features, details);
            }
        }
        ruleIds.forEach(id -> details.addAll(boundsByRuleId.getOrDefault(id, List.of())));
        return details;
    }

    private void addDetails(int ordinal, ScanFeatures scan, List<MatchDetail> details) {
        Item item = items.get(ordinal);
        if (item.field() == RuleField.PARTY) {
            for (FieldText name : List.of(scan.shipper, scan.consignee)) {
                if (segment.rules.isParty(ordinal, scan, name)
                        && !item.exemptNames().contains(name.getExemptionName(scan.fields))) {
                    details.add(new MatchDetail(
                            item.ruleId(), name.equals(scan.shipper) ? "shipper" : "consignee", item.text()));
                }
            }
        } else if (segment.rules.matches(ordinal, scan)) {
            details.add(new MatchDetail(item.ruleId(), getScanField(item.field(), item.text()), item.text()));
        }
    }

    private static String getScanField(RuleField field, String item) {
        return switch (field) {
            case KEYWORD -> "description";
            case HS_PREFIX -> "hs_code";
            case MIN_WEIGHT_G, MAX_WEIGHT_G -> "weight_g";
            case MIN_VALUE_CENTS, MAX_VALUE_CENTS -> "value_cents";
            case MIN_SCORE -> "scores";
            case MISSING -> RuleField.strip(item).toLowerCase(Locale.ROOT);
            default -> field.toString();
        };
    }
}
