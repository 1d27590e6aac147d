package io.shunt.rules;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleMode;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A rule's action and conditions, in a form that tells whether another rule flags the same scans at least as severely. The
 * comparison is conservative: it can miss that two spellings are equivalent, but never accepts a narrower rule.
 */
final class Ban {
    private final Rule rule;
    private final Map<RuleField, Set<String>> itemsByField = new EnumMap<>(RuleField.class);

    Ban(Rule rule) {
        this.rule = rule;
    }

    /** Returns a text that two items share only if they match the same scans. */
    static String foldItem(RuleField field, String item) {
        if (field == RuleField.EXCEPT_PARTY) {
            return Exemptions.normalizeName(item);
        }
        String folded = RuleField.strip(item).toUpperCase(Locale.ROOT);
        return field == RuleField.HS_PREFIX ? folded.replace(".", "").replace(" ", "") : folded;
    }

    /** Returns the folded items that each match every scan which {@code foldedItem} matches. */
    static List<String> listCoveringItems(RuleField field, String foldedItem) {
        return field == RuleField.HS_PREFIX
                ? IntStream.iterate(foldedItem.length(), length -> length > 0, length -> length - 2)
                        .mapToObj(length -> foldedItem.substring(0, length))
                        .toList()
                : List.of(foldedItem);
    }

    String getRuleId() {
        return rule.id();
    }

    /** Returns the folded items of a list field. */
    Set<String> getItems(RuleField field) {
        List<String> items = field.getValues(rule);
        return items.isEmpty()
                ? Set.of()
                : itemsByField.computeIfAbsent(
                        field,
                        _ -> items.stream().map(item -> foldItem(field, item)).collect(Collectors.toSet()));
    }

    /** Returns whether each field but {@code ignoredField} is at least as broad and severe as in {@code other}. */
    boolean coversBan(Ban other, @Nullable RuleField ignoredField) {
        return RuleField.ALL.stream().allMatch(field -> field == ignoredField || coversField(other, field));
    }

    private boolean coversField(Ban other, RuleField field) {
        List<String> values = field.getValues(rule);
        List<String> otherValues = field.getValues(other.rule);
        if (values.equals(otherValues)) {
            return true;
        }
        return switch (field) {
            case ID, NOTE, SOURCE -> true;
            case ACTION -> rule.action() == Action.BLOCK;
            case MODE -> rule.mode() == RuleMode.ENFORCE;
            case MATCH ->
                rule.conditions().party().isEmpty()
                        || rule.conditions()
                                        .match()
                                        .compareTo(other.rule.conditions().match())
                                > 0;
            case EXCEPT_PARTY -> other.getItems(field).containsAll(getItems(field));
            case PARTY, KEYWORD, HS_PREFIX, ORIGIN, DESTINATION, UN_NUMBER, MISSING ->
                values.isEmpty() || (!otherValues.isEmpty() && coversItems(other, field));
            case MIN_WEIGHT_G, MIN_VALUE_CENTS, MIN_SCORE ->
                values.isEmpty() || (!otherValues.isEmpty() && parseBound(values) <= parseBound(otherValues));
            case MAX_WEIGHT_G, MAX_VALUE_CENTS ->
                values.isEmpty() || (!otherValues.isEmpty() && parseBound(values) >= parseBound(otherValues));
            case SCORER -> rule.conditions().minScore() == null || getScorer().equals(other.getScorer());
        };
    }

    private boolean coversItems(Ban other, RuleField field) {
        Set<String> items = getItems(field);
        return other.getItems(field).stream()
                .allMatch(item -> listCoveringItems(field, item).stream().anyMatch(items::contains));
    }

    private String getScorer() {
        return Objects.requireNonNullElse(rule.conditions().scorer(), Conditions.DEFAULT_SCORER);
    }

    private static long parseBound(List<String> values) {
        return Long.parseLong(values.getFirst());
    }
}
