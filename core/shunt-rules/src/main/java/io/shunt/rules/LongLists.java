package io.shunt.rules;

import io.shunt.api.Rule;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the lists that lose items in a change, and are long enough for a spreadsheet to have truncated them. */
public final class LongLists {
    /** The length at which Excel truncates a cell. */
    public static final int MAX_CELL_LENGTH = 32_767;

    private LongLists() {}

    /**
     * Returns the sorted ids of the rules with such a list. An item is not lost, in any letter case, if its own rule keeps it, or if
     * other upserts ban the same scans.
     */
    public static List<String> findShortenedRuleIds(RuleDiff diff) {
        List<Rule> shortened = Stream.concat(
                        diff.deleted().stream().filter(rule -> losesItems(rule, _ -> Set.of())),
                        diff.modified().stream()
                                .filter(change -> losesItems(
                                        change.before(), field -> collectItems(List.of(change.after()), field)))
                                .map(RuleDiff.Modification::before))
                .toList();
        Set<String> narrowedIds = Set.copyOf(BanCoverage.findNarrowedRuleIds(
                new RuleDiff(List.of(), List.of(), shortened), diff.getUpserts().stream()));
        // A shadow rule bans nothing, so it needs only its items to be kept somewhere.
        Map<RuleField, Set<String>> keptItemsByField = new EnumMap<>(RuleField.class);
        return shortened.stream()
                .filter(rule -> narrowedIds.contains(rule.id())
                        || losesItems(
                                rule,
                                field -> keptItemsByField.computeIfAbsent(
                                        field, _ -> collectItems(diff.getUpserts(), field))))
                .map(Rule::id)
                .sorted()
                .toList();
    }

    private static boolean losesItems(Rule rule, Function<RuleField, Set<String>> getKeptItems) {
        return RuleField.ALL.stream()
                .filter(field -> mayExceedCell(field.getValues(rule)))
                .anyMatch(field -> !getKeptItems.apply(field).containsAll(collectItems(List.of(rule), field)));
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
