package io.shunt.rulefile;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.CellRangeAddress;
import org.jspecify.annotations.Nullable;

/**
 * A rule of conditional formatting that sets a number format.
 *
 * @param condition null unless the rule compares its cell with a constant; it may then apply to any value
 */
record ConditionalFormat(
        List<CellRangeAddress> ranges,
        String format,
        @Nullable Comparison condition) {
    private static final Map<String, String> OPERATOR_BY_NAME = Map.of(
            "equal",
            "=",
            "notEqual",
            "<>",
            "lessThan",
            "<",
            "lessThanOrEqual",
            "<=",
            "greaterThan",
            ">",
            "greaterThanOrEqual",
            ">=");

    private static final Pattern EXPRESSION = Pattern.compile("(?<cell>\\$?[A-Z]+\\d+)" + Comparison.REGEX);

    /** The arguments are the attributes {@code sqref} and {@code operator}, and the text of the first {@code formula}. */
    static ConditionalFormat parse(String references, String format, String operatorName, String formula) {
        List<CellRangeAddress> ranges = Stream.of(references.strip().split(" +"))
                .map(CellRangeAddress::valueOf)
                .toList();
        CellRangeAddress first = ranges.getFirst();
        // A formula is written for the first cell of its range.
        String cell =
                new CellAddress(Math.max(0, first.getFirstRow()), Math.max(0, first.getFirstColumn())).formatAsString();
        Matcher expression = EXPRESSION.matcher(
                operatorName.isEmpty() ? formula : cell + OPERATOR_BY_NAME.getOrDefault(operatorName, "?") + formula);
        boolean hasOneColumn = ranges.stream()
                .allMatch(range -> range.getFirstColumn() == first.getFirstColumn()
                        && range.getLastColumn() == first.getFirstColumn());
        boolean comparesOwnCell = expression.matches()
                && (expression.group("cell").equals(cell)
                        || (hasOneColumn && expression.group("cell").equals("$" + cell)));
        return new ConditionalFormat(ranges, format, comparesOwnCell ? Comparison.fromMatch(expression) : null);
    }

    boolean containsCell(int rowIndex, int columnIndex) {
        return ranges.stream().anyMatch(range -> range.isInRange(rowIndex, columnIndex));
    }

    boolean mayMisrepresentNumber(double value) {
        return (condition == null || condition.matches(value))
                && (NumberFormats.hidesValue(format, value) || NumberFormats.scalesValue(format, value));
    }

    /** A spreadsheet orders text after every number. */
    boolean mayHideText() {
        return (condition == null || condition.matches(Double.POSITIVE_INFINITY)) && NumberFormats.hidesText(format);
    }
}
