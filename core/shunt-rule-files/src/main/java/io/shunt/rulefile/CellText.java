package io.shunt.rulefile;

import io.shunt.rules.RuleField;
import io.shunt.rules.format.ListCell;
import io.shunt.rules.format.SpreadsheetValues;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between a field's value and the text of a spreadsheet cell. */
final class CellText {
    private static final String FORMULA_PREFIXES = "=+-@＝＋－＠";
    private static final Pattern ESCAPED = Pattern.compile("'+[\\Q" + FORMULA_PREFIXES + "\\E0-9]");

    /** If a spreadsheet drops its zero, the odd length is an error. */
    private static final Pattern HS_PREFIX_WITH_LEADING_ZERO = Pattern.compile("0[1-9]\\d*");

    /** The formula with which some programs keep a leading zero. */
    private static final Pattern STRING_FORMULA = Pattern.compile("=\"([^\"]*)\"");

    private static final Pattern INTEGER =
            Pattern.compile("([+-]?(?:\\d{1,19}|[1-9]\\d{0,2}([\\h,.'’])\\d{3}(?:\\2\\d{3}){0,5}))(?:[.,]0{1,2})?");
    private static final Pattern SCIENTIFIC = Pattern.compile("[1-9](\\.\\d{1,18})?[eE]\\+?\\d{1,2}");
    private static final Pattern AMBIGUOUS_INTEGER = Pattern.compile("[+-]?\\d{1,3}([.,])\\d{3}");

    /** {@code 0507.10} after a spreadsheet made it a number: it has lost a zero at each end, so its length is even. */
    private static final Pattern HS_PREFIX_AS_DECIMAL = Pattern.compile("\\d(\\d\\d)*\\.\\d(\\d\\d)*");

    private static final Pattern ACTION = Pattern.compile("(?i)block|inspect");
    private static final Pattern FIELD_BOUNDARY = Pattern.compile("[,;\\t\\r\\n]");

    private CellText() {}

    static boolean isAction(String cell) {
        return ACTION.matcher(RuleField.strip(cell)).matches();
    }

    /** Returns whether {@code text} has a line break and a field that is an action, as the rows between two stray quotes do. */
    static boolean mayEncloseRow(String text) {
        return (text.indexOf('\n') >= 0 || text.indexOf('\r') >= 0)
                && FIELD_BOUNDARY.splitAsStream(text).anyMatch(CellText::isAction);
    }

    static boolean isDamagedHsPrefix(RuleField field, String cell) {
        return field == RuleField.HS_PREFIX
                && HS_PREFIX_AS_DECIMAL.matcher(cell).matches();
    }

    /** Returns a cell that no spreadsheet evaluates, and from which the parse methods recover {@code values}. */
    static String format(RuleField field, List<String> values) {
        if (values.isEmpty()) {
            return "";
        }
        String text = field.getType() == RuleField.Type.LIST
                ? ListCell.format(field, values)
                : RuleField.strip(values.getFirst());
        if (field == RuleField.HS_PREFIX
                && HS_PREFIX_WITH_LEADING_ZERO.matcher(text).matches()) {
            return text;
        }
        boolean isFormula = field.getType() != RuleField.Type.INTEGER
                && !text.isEmpty()
                && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0;
        boolean isAmount =
                (field == RuleField.KEYWORD || field == RuleField.PARTY) && SpreadsheetValues.isLocalAmount(text);
        String cell =
                isFormula || isAmount || isEscaped(text) || mayEncloseRow(text) || SpreadsheetValues.mayConvert(text)
                        ? "'" + text
                        : text;
        return SpreadsheetValues.hasTruncatedLength(cell) ? cell + "|" : cell;
    }

    private static boolean isEscaped(String text) {
        if (!text.startsWith("'")) {
            return false;
        }
        String value = text.replaceFirst("'+", "");
        return ESCAPED.matcher(text).lookingAt()
                || mayEncloseRow(value)
                || SpreadsheetValues.mayConvert(value)
                || SpreadsheetValues.isLocalAmount(value);
    }

    /** Throws {@link io.shunt.api.ShuntException} if {@code cell} is not escaped, and a spreadsheet may have written it. */
    static void requireUnconverted(RuleField field, String cell) {
        String text = RuleField.strip(cell);
        if (SpreadsheetValues.hasTruncatedLength(cell)) {
            throw field.createError(
                    text,
                    "has length=%d, a spreadsheet's limit, so it may be truncated; edit long lists as JSON or text, or append | if it is complete"
                            .formatted(cell.length()));
        }
        if (SpreadsheetValues.isConverted(field, text)) {
            throw field.createError(
                    text, "looks like a spreadsheet's error, date or rounded number; if it is meant, write '" + text);
        }
    }

    static String parseText(String cell) {
        String text = RuleField.strip(cell);
        if (text.startsWith("=")) {
            Matcher formula = STRING_FORMULA.matcher(text);
            return formula.matches() ? RuleField.strip(formula.group(1)) : text;
        }
        return isEscaped(text) ? text.substring(1) : text;
    }

    /**
     * Parses an integer with optional digit grouping and a zero fraction.
     *
     * @param commaGroupsDigits whether {@code 1,200} is known to mean 1200
     */
    static long parseInteger(RuleField field, String text, boolean commaGroupsDigits) {
        Matcher ambiguous = AMBIGUOUS_INTEGER.matcher(text);
        if (ambiguous.matches() && !(commaGroupsDigits && ambiguous.group(1).equals(","))) {
            throw field.createError(text, "is ambiguous, expected an integer without separators");
        }
        Matcher integer = INTEGER.matcher(expandExponent(text));
        if (!integer.matches()) {
            throw field.createError(text, "is invalid, expected an integer");
        }
        try {
            return Long.parseLong(
                    integer.group(2) == null
                            ? integer.group(1)
                            : integer.group(1).replace(integer.group(2), ""));
        } catch (NumberFormatException _) {
            throw field.createError(text, "is out of range, expected a 64-bit integer");
        }
    }

    /** Expands {@code 1e+05} and {@code 2.5000E+04}, but not {@code 1.23E+05}, which a spreadsheet may have rounded. */
    private static String expandExponent(String text) {
        if (!SCIENTIFIC.matcher(text).matches()) {
            return text;
        }
        BigDecimal number = new BigDecimal(text);
        return number.scale() >= 0 || number.precision() == 1
                ? number.stripTrailingZeros().toPlainString()
                : text;
    }
}
