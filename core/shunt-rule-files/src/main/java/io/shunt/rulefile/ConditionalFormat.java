package io.shunt.rulefile;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.CellRangeAddress;

/**
 * A rule of conditional formatting that sets a number format or a color.
 *
 * @param operands the rule's operator and formulas
 * @param condition holds for any value, unless the rule compares its cell with constants
 */
record ConditionalFormat(
        List<CellRangeAddress> ranges, Appearance appearance, List<String> operands, DoublePredicate condition) {
    record Appearance(String format, CellColors colors) {
        static final Appearance UNCHANGED = new Appearance("General", CellColors.INHERITED);
    }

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

    /** The arguments are the attributes {@code sqref} and {@code operator}, and the text of each formula element. */
    static ConditionalFormat parse(
            String references, Appearance appearance, String operatorName, List<String> formulas) {
        List<CellRangeAddress> ranges = Stream.of(references.strip().split(" +"))
                .map(CellRangeAddress::valueOf)
                .toList();
        return new ConditionalFormat(
                ranges,
                appearance,
                Stream.concat(Stream.of(operatorName), formulas.stream()).toList(),
                operatorName.matches("between|notBetween")
                        ? parseRange(operatorName.equals("between"), formulas)
                        : parseComparison(ranges, operatorName, formulas.isEmpty() ? "" : formulas.getFirst()));
    }

    /** A spreadsheet accepts the inclusive bounds in either order. */
    private static DoublePredicate parseRange(boolean isInside, List<String> formulas) {
        if (formulas.size() != 2
                || !formulas.stream().allMatch(formula -> formula.strip().matches(Comparison.NUMBER))) {
            return _ -> true;
        }
        double[] bounds =
                formulas.stream().mapToDouble(Double::parseDouble).sorted().toArray();
        return value -> (value >= bounds[0] && value <= bounds[1]) == isInside;
    }

    private static DoublePredicate parseComparison(List<CellRangeAddress> ranges, String operatorName, String formula) {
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
        return comparesOwnCell ? Comparison.fromMatch(expression)::matches : _ -> true;
    }

    /** Returns {@code formats}, each with the colors of all that apply with it. One may set the font, and another the fill. */
    static List<ConditionalFormat> combineColors(List<ConditionalFormat> formats) {
        Map<List<Object>, CellColors> colorsByTrigger = new HashMap<>();
        formats.forEach(format -> colorsByTrigger.merge(
                format.getTrigger(), format.appearance.colors(), (first, later) -> later.applyOverrides(first)));
        return formats.stream()
                .map(format -> new ConditionalFormat(
                        format.ranges,
                        new Appearance(
                                format.appearance.format(), requireNonNull(colorsByTrigger.get(format.getTrigger()))),
                        format.operands,
                        format.condition))
                .toList();
    }

    private List<Object> getTrigger() {
        return List.of(ranges, operands);
    }

    boolean containsCell(int rowIndex, int columnIndex) {
        return ranges.stream().anyMatch(range -> range.isInRange(rowIndex, columnIndex));
    }

    boolean mayMisrepresentNumber(double value, CellColors cellColors) {
        String format = appearance.format();
        return condition.test(value)
                && (NumberFormats.hidesValue(format, value)
                        || NumberFormats.scalesValue(format, value)
                        || cellColors
                                .applyOverrides(appearance.colors())
                                .applyOverrides(NumberFormats.getColors(format, value))
                                .hidesValue());
    }

    /** A spreadsheet orders text after every number. */
    boolean mayHideText(CellColors cellColors) {
        return condition.test(Double.POSITIVE_INFINITY)
                && (NumberFormats.hidesText(appearance.format())
                        || cellColors.applyOverrides(appearance.colors()).hidesValue());
    }
}
