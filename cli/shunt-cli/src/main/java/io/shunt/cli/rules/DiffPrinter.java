package io.shunt.cli.rules;

import io.shunt.api.Rule;
import io.shunt.cli.TextTable;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleField;
import java.io.PrintWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Prints a diff with one line for each rule. */
final class DiffPrinter {
    private DiffPrinter() {}

    /** Prints at most {@code maxCount} deletions, as many modifications, {@code maxAddedCount} additions, and then the totals. */
    static void print(RuleDiff diff, int maxCount, int maxAddedCount, PrintWriter output) {
        print(diff, maxCount, maxAddedCount, "shunt rules diff", output);
    }

    /** {@code fullCommand} is what prints the omitted changes. */
    static void print(RuleDiff diff, int maxCount, int maxAddedCount, String fullCommand, PrintWriter output) {
        StringBuilder text = new StringBuilder();
        diff.deleted().stream().limit(maxCount).forEach(rule -> appendLine(text, "- " + formatRule(rule)));
        diff.modified().stream().limit(maxCount).forEach(change -> appendLine(text, "~ " + formatModification(change)));
        diff.added().stream().limit(maxAddedCount).forEach(rule -> appendLine(text, "+ " + formatRule(rule)));
        if (Math.max(diff.deleted().size(), diff.modified().size()) > maxCount
                || diff.added().size() > maxAddedCount) {
            appendLine(text, "... (" + fullCommand + " lists every change)");
        }
        output.append(text)
                .printf(
                        "%d added, %d modified, %d deleted%n",
                        diff.added().size(),
                        diff.modified().size(),
                        diff.deleted().size())
                .flush();
    }

    private static void appendLine(StringBuilder text, String line) {
        text.append(TextTable.escapeText(line)).append('\n');
    }

    private static String formatRule(Rule rule) {
        return RuleField.ALL.stream()
                .filter(field -> field != RuleField.ID && !field.getValues(rule).isEmpty())
                .map(field -> field + "=" + formatValues(field.getValues(rule)))
                .collect(Collectors.joining(", ", rule.id() + ": ", ""));
    }

    private static String formatModification(RuleDiff.Modification change) {
        return change.findChangedFields().stream()
                .map(field ->
                        field + "=" + formatChange(field.getValues(change.before()), field.getValues(change.after())))
                .collect(Collectors.joining(", ", change.after().id() + ": ", ""));
    }

    /** Omits the items that both lists have, which would hide a change to one of many. */
    private static String formatChange(List<String> before, List<String> after) {
        Set<String> kept = new HashSet<>(before);
        kept.retainAll(new HashSet<>(after));
        return Stream.of(before, after)
                .map(items -> formatValues(
                        items.stream().filter(item -> !kept.contains(item)).toList()))
                .collect(Collectors.joining(" -> ", "", kept.isEmpty() ? "" : " (" + kept.size() + " unchanged)"));
    }

    private static String formatValues(List<String> values) {
        return values.isEmpty()
                ? "(none)"
                : values.stream().map(value -> value.replace("|", "\\|")).collect(Collectors.joining("|"));
    }
}
