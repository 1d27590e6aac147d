package io.shunt.cli.rules;

import io.shunt.api.Rule;
import io.shunt.rules.RuleDiff;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Detects a cut that leaves the last row of a CSV file valid. Many programs omit the final line break, so that alone is no sign. */
final class TruncatedFiles {
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,20}");

    /** The order of an export, and the one in which 9999 precedes 10000. */
    private static final List<Comparator<String>> ID_ORDERS =
            List.of(Comparator.naturalOrder(), Comparator.comparing(TruncatedFiles::padNumbers));

    private TruncatedFiles() {}

    /** {@code rules} are those of a file without a final line break, in its order, and {@code diff} is what its import changes. */
    static boolean appearsTruncated(List<Rule> rules, RuleDiff diff) {
        return !rules.isEmpty() && (isLastValueCut(rules.getLast(), diff) || mayDeleteTail(rules, diff));
    }

    private static boolean isLastValueCut(Rule last, RuleDiff diff) {
        return diff.modified().stream()
                .filter(change -> change.after().id().equals(last.id()))
                .anyMatch(change -> change.findChangedFields().stream()
                        .anyMatch(field -> String.join("|", field.getValues(change.before()))
                                .startsWith(String.join("|", field.getValues(change.after())))));
    }

    /** A deleted rule cannot have followed the last row only if the file is sorted, and that rule sorts before the row. */
    private static boolean mayDeleteTail(List<Rule> rules, RuleDiff diff) {
        if (diff.deleted().isEmpty()) {
            return false;
        }
        // People add rows anywhere.
        Set<String> addedIds = diff.added().stream().map(Rule::id).collect(Collectors.toSet());
        List<String> keptIds = rules.stream()
                .map(Rule::id)
                .filter(id -> !addedIds.contains(id))
                .toList();
        List<String> ids = keptIds.isEmpty() ? rules.stream().map(Rule::id).toList() : keptIds;
        List<Comparator<String>> fileOrders = ID_ORDERS.stream()
                .filter(order -> IntStream.range(1, ids.size())
                        .allMatch(index -> order.compare(ids.get(index - 1), ids.get(index)) <= 0))
                .toList();
        return fileOrders.isEmpty()
                || fileOrders.stream()
                        .anyMatch(order ->
                                diff.deleted().stream().anyMatch(rule -> order.compare(rule.id(), ids.getLast()) > 0));
    }

    private static String padNumbers(String id) {
        return NUMBER.matcher(id)
                .replaceAll(number -> "0".repeat(20 - number.group().length()) + number.group());
    }
}
