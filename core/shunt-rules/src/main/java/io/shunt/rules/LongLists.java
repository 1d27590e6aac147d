package io.shunt.rules;

import io.shunt.api.Rule;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the lists that lose items in a change, and are long enough for a spreadsheet to have truncated them. */
public final class LongLists {
    /** The length at which Excel truncates a cell. */
    public static final int MAX_CELL_LENGTH = 32_767;

    private LongLists() {}

    /** Returns the sorted ids of the rules with such a list. An item is not lost if any upsert has it, in any letter case. */
    public static List<String> findShortenedRuleIds(RuleDiff diff) {
        Map<RuleField, Set<String>> keptItemsByField = new EnumMap<>(RuleField.class);
        return Stream.concat(diff.deleted().stream(), diff.modified().stream().map(RuleDiff.Modification::before))
                .filter(rule -> RuleField.ALL.stream()
                        .filter(field -> mayExceedCell(field.getValues(rule)))
                        .anyMatch(field -> !keptItemsByField
                                .computeIfAbsent(field, _ -> collectItems(diff.getUpserts(), field))
                                .containsAll(collectItems(List.of(rule), field))))
                .map(Rule::id)
                .sorted()
                .toList();
    }

    /** Counts a separator for each item, and an escape for each character that an export might escape. */
    private static boolean mayExceedCell(List<String> items) {
        long length = 0;
        for (String item : items) {
            length += item.length()
                    + 1
                    + item.chars()
                            .filter(unit -> unit != ' ' && !Character.isLetterOrDigit(unit))
                            .count();
        }
        return length > MAX_CELL_LENGTH;
    }

    private static Set<String> collectItems(List<Rule> rules, RuleField field) {
        return rules.stream()
                .flatMap(rule -> field.getValues(rule).stream())
                .map(item -> Ban.foldItem(field, item))
                .collect(Collectors.toSet());
    }
}
