package io.shunt.rulefile;

import static java.util.Objects.requireNonNull;

import io.shunt.rules.RuleField;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the CSV rows in which an unquoted separator may have moved the rest of a value into the next column. Surplus empty
 * fields alone are no error, because some programs end every row with a separator.
 */
final class RowShiftDetector {
    private static final Set<RuleField> FREE_TEXT_CONDITIONS =
            Set.of(RuleField.PARTY, RuleField.EXCEPT_PARTY, RuleField.KEYWORD);

    /** A row with surplus fields, in which the field at {@code index} directly follows another value. */
    private record Candidate(long lineNumber, List<String> fields, int index) {
        boolean startsWithSpace() {
            return fields.get(index).startsWith(" ") && !fields.get(1).startsWith(" ");
        }
    }

    private final RuleTable table;
    private final List<Candidate> candidates = new ArrayList<>();
    private int headerFieldCount;
    private int minFieldCount = Integer.MAX_VALUE;
    private int rowCount;
    private int narrowedRowCount;

    RowShiftDetector(RuleTable table) {
        this.table = table;
    }

    /** Takes each row of the file, before the table does. */
    void addRow(long lineNumber, List<String> fields) {
        if (table.getColumnCount() == 0) {
            headerFieldCount = fields.size();
            return;
        }
        if (fields.stream().allMatch(RowShiftDetector::isBlank)) {
            return;
        }
        rowCount++;
        minFieldCount = Math.min(minFieldCount, fields.size());
        if (fields.size() <= table.getColumnCount() || fields.size() == headerFieldCount) {
            return;
        }
        List<Candidate> pairs = IntStream.range(1, table.getColumnCount())
                .filter(index -> mayHoldSeparator(table.getField(index - 1))
                        && !isBlank(fields.get(index - 1))
                        && !isBlank(fields.get(index)))
                .mapToObj(index -> new Candidate(lineNumber, fields, index))
                .toList();
        narrowedRowCount += pairs.stream().anyMatch(this::mayNarrowRule) ? 1 : 0;
        pairs.stream()
                .max(Comparator.comparing(Candidate::startsWithSpace)
                        .thenComparing(this::mayNarrowRule)
                        .thenComparingInt(Candidate::index))
                .ifPresent(candidates::add);
    }

    /** Returns whether the rest of a name, a keyword or a number would be a valid condition in the next column. */
    private boolean mayNarrowRule(Candidate pair) {
        RuleField first = requireNonNull(table.getField(pair.index() - 1));
        RuleField second = table.getField(pair.index());
        return second != null
                && (first.getType() == RuleField.Type.INTEGER
                        ? second.getType() == RuleField.Type.INTEGER
                                && pair.fields().get(pair.index() - 1).matches("\\d{1,3}")
                                && pair.fields().get(pair.index()).matches("\\d{3}")
                        : FREE_TEXT_CONDITIONS.contains(first) && FREE_TEXT_CONDITIONS.contains(second));
    }

    void reportErrors(RuleCollector collector) {
        for (Candidate row : candidates) {
            if (rowCount == 1
                    || narrowedRowCount == rowCount
                    || row.fields().size() > minFieldCount
                    || row.startsWithSpace()) {
                collector.addError(
                        row.lineNumber(),
                        "the row has %d fields and the header %d, so %s and %s may be one value; put it in quotes, or remove the row's trailing separators"
                                .formatted(
                                        row.fields().size(),
                                        headerFieldCount,
                                        RuleField.quote(row.fields().get(row.index() - 1)),
                                        RuleField.quote(row.fields().get(row.index()))));
            }
        }
    }

    private static boolean mayHoldSeparator(@Nullable RuleField field) {
        return field != null && (field.getType() != RuleField.Type.TEXT || field == RuleField.NOTE);
    }

    private static boolean isBlank(String field) {
        return RuleField.strip(field).isEmpty();
    }
}
