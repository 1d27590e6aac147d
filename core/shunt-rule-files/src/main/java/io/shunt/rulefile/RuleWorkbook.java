package io.shunt.rulefile;

import io.shunt.api.ShuntException;
import io.shunt.rulefile.Worksheet.Cell;
import io.shunt.rulefile.Worksheet.InvalidCell;
import io.shunt.rulefile.Worksheet.NumberCell;
import io.shunt.rulefile.Worksheet.TextCell;
import io.shunt.rules.HsPrefixes;
import io.shunt.rules.RuleField;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.poi.ss.usermodel.DataFormatter;
import org.apache.poi.ss.usermodel.DateUtil;
import org.apache.poi.ss.usermodel.ExcelNumberFormat;
import org.apache.poi.ss.util.CellRangeAddress;
import org.jspecify.annotations.Nullable;

/** Reads rules from the one visible worksheet of an xlsx file that has a header row. A cell means what it displays. */
final class RuleWorkbook {
    /** Spreadsheets show 15 significant digits; further ones are binary rounding noise. */
    private static final MathContext DISPLAY_PRECISION = new MathContext(15);

    /** A number without a unit, such as a percent sign or a currency. */
    private static final Pattern PLAIN_NUMBER = Pattern.compile("[\\d\\h,.-]*(E[+-]?\\d+)?");

    private static final Pattern DECIMAL_PAIR = Pattern.compile("((?:\\d\\d)+)\\.((?:\\d\\d)+)");
    private static final int HEADING_LENGTH = 4;

    private final DataFormatter formatter = new DataFormatter(Locale.US);
    private final RuleCollector collector;
    private final RuleTable table;

    private RuleWorkbook(List<String> scorerNames) {
        collector = new RuleCollector(scorerNames, "row");
        table = new RuleTable(collector, /* commaGroupsDigits= */ false);
    }

    static RuleFile read(byte[] content, List<String> scorerNames) {
        List<Worksheet> ruleSheets = WorksheetParser.parse(content).stream()
                .filter(sheet -> findHeaderIndex(sheet) >= 0)
                .toList();
        if (ruleSheets.size() > 1) {
            throw ShuntException.invalidArgument(
                    "sheets %s all have a header row, expected one; hide or merge the others"
                            .formatted(ruleSheets.stream()
                                    .map(sheet -> RuleField.quote(sheet.name()))
                                    .toList()));
        }
        if (ruleSheets.isEmpty()) {
            throw ShuntException.invalidArgument(RuleTable.HEADER_NOT_FOUND);
        }
        return new RuleWorkbook(scorerNames).readSheet(ruleSheets.getFirst());
    }

    static String describeDate(String text) {
        return "is the date or time " + RuleField.quote(text) + "; format the column as text and type the value again";
    }

    /** Returns the index of the header row, or -1. */
    private static int findHeaderIndex(Worksheet sheet) {
        return sheet.rows().entrySet().stream()
                .limit(RuleTable.MAX_HEADER_ROW)
                .filter(row -> RuleTable.isHeader(row.getValue().values().stream()
                        .map(cell -> cell instanceof TextCell textCell ? textCell.text() : "")
                        .toList()))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(-1);
    }

    private RuleFile readSheet(Worksheet sheet) {
        int headerIndex = findHeaderIndex(sheet);
        sheet.mergedRanges().stream()
                .filter(range -> range.getFirstRow() > headerIndex)
                .forEach(range -> fillMergedRange(sheet, range));
        List<ConditionalFormat> formats = ConditionalFormat.combineColors(sheet.conditionalFormats());
        sheet.rows().forEach((rowIndex, cells) -> addRow(rowIndex, cells, formats));
        return new RuleFile(
                collector.getRules(),
                table.getBaseVersion(),
                table.getBaseDigest(),
                /* lacksFinalLineBreak= */ false,
                /* isJson= */ false,
                table.getExportedZeros());
    }

    /** Gives each row of {@code range} the value that the merged cell displays, which is that of its first cell. */
    private void fillMergedRange(Worksheet sheet, CellRangeAddress range) {
        Cell cell = sheet.rows()
                .getOrDefault(range.getFirstRow(), Collections.emptyNavigableMap())
                .get(range.getFirstColumn());
        if (cell != null && range.getFirstColumn() != range.getLastColumn()) {
            throw collector.createError(
                    range.getFirstRow() + 1L,
                    "the merged cell " + range.formatAsString() + " spans several columns; unmerge it");
        }
        for (NavigableMap<Integer, Cell> row : sheet.rows()
                .subMap(range.getFirstRow(), true, range.getLastRow(), true)
                .values()) {
            row.subMap(range.getFirstColumn(), true, range.getLastColumn(), true)
                    .clear();
            if (cell != null) {
                row.put(range.getFirstColumn(), cell);
            }
        }
    }

    private void addRow(int rowIndex, NavigableMap<Integer, Cell> cells, List<ConditionalFormat> formats) {
        // A worksheet omits empty cells, so it has no short rows.
        int cellCount = Math.max(table.getColumnCount(), cells.isEmpty() ? 0 : cells.lastKey() + 1);
        List<String> texts = new ArrayList<>(Collections.nCopies(cellCount, ""));
        for (Map.Entry<Integer, Cell> entry : cells.entrySet()) {
            int columnIndex = entry.getKey();
            try {
                texts.set(columnIndex, formatCell(entry.getValue(), table.getField(columnIndex)));
                checkColors(entry.getValue(), table.getField(columnIndex));
                checkConditionalFormats(entry.getValue(), rowIndex, columnIndex, formats);
            } catch (ShuntException e) {
                collector.addError(
                        rowIndex + 1L, RuleTable.formatAddress(rowIndex, columnIndex) + " " + e.getMessage());
                return;
            }
        }
        table.addRow(rowIndex + 1L, rowIndex, texts);
    }

    /** A condition that nobody sees narrows its rule. */
    private static void checkColors(Cell cell, @Nullable RuleField field) {
        CellColors colors = switch (cell) {
            case TextCell text when !text.text().isBlank() -> text.colors();
            case NumberCell number ->
                number.colors()
                        .applyOverrides(NumberFormats.getColors(number.format().getFormat(), number.value()));
            default -> CellColors.INHERITED;
        };
        if (field != null && field.isCondition() && colors.hidesValue()) {
            throw ShuntException.invalidArgument(
                    "holds a value that its font color hides; clear the cell, or give its font another color than its fill");
        }
    }

    private void checkConditionalFormats(Cell cell, int rowIndex, int columnIndex, List<ConditionalFormat> formats) {
        RuleField field = table.getField(columnIndex);
        if (field == null || field == RuleField.NOTE) {
            return;
        }
        for (ConditionalFormat format : formats) {
            if (format.containsCell(rowIndex, columnIndex)
                    && (cell instanceof NumberCell number
                            ? format.mayMisrepresentNumber(number.value(), number.colors())
                            : cell instanceof TextCell text
                                    && !text.text().isBlank()
                                    && format.mayHideText(text.colors()))) {
                throw ShuntException.invalidArgument(
                        "holds a value that the conditional format of %s may hide or scale; clear the cell, or remove that format"
                                .formatted(format.ranges().getFirst().formatAsString()));
            }
        }
    }

    private String formatCell(Cell cell, @Nullable RuleField field) {
        return switch (cell) {
            case TextCell(String text, String format, CellColors _, boolean isQuoted) -> {
                if (field != null && field != RuleField.NOTE && !text.isBlank() && NumberFormats.hidesText(format)) {
                    throw ShuntException.invalidArgument(
                            "holds %s, which the number format %s hides; clear the cell, or format it as text"
                                    .formatted(RuleField.quote(text), RuleField.quote(format)));
                }
                yield isQuoted && text.equals("0") && field != null && DoubtfulZero.BOUNDS.contains(field)
                        ? "'0"
                        : text;
            }
            case NumberCell number -> field == null ? Double.toString(number.value()) : formatNumber(number, field);
            case InvalidCell _ when table.getColumnCount() == 0 -> "";
            case InvalidCell(String problem) -> throw ShuntException.invalidArgument(problem);
        };
    }

    private String formatNumber(NumberCell cell, RuleField field) {
        if (!Double.isFinite(cell.value())) {
            throw ShuntException.invalidArgument("has the number " + cell.value());
        }
        ExcelNumberFormat format = cell.format();
        boolean isHidden = (cell.value() == 0 && cell.sheetHidesZeros())
                || NumberFormats.hidesValue(format.getFormat(), cell.value());
        if (isHidden && field == RuleField.NOTE) {
            return "";
        }
        String stored = new BigDecimal(cell.value(), DISPLAY_PRECISION)
                .stripTrailingZeros()
                .toPlainString();
        if (isHidden || (field != RuleField.NOTE && NumberFormats.scalesValue(format.getFormat(), cell.value()))) {
            throw ShuntException.invalidArgument(
                    "holds %s, which the sheet or the number format %s %s; clear the cell, or format it as text and type the value again"
                            .formatted(stored, RuleField.quote(format.getFormat()), isHidden ? "hides" : "scales"));
        }
        if (format.getIdx() == 0 && cell.value() == (long) cell.value()) {
            return Long.toString((long) cell.value());
        }
        String displayed = formatter.formatRawCellContents(cell.value(), format.getIdx(), format.getFormat());
        if (field == RuleField.NOTE) {
            return displayed;
        }
        if (DateUtil.isADateFormat(format.getIdx(), format.getFormat())) {
            throw ShuntException.invalidArgument(describeDate(displayed));
        }
        // A format can add what the stored number lacks, as in 0507.10 and 96%, but it can also round.
        boolean displaysAllDigits = extractDigits(displayed).startsWith(extractDigits(stored));
        if (PLAIN_NUMBER.matcher(displayed).matches()) {
            boolean isCode = field.getType() != RuleField.Type.INTEGER && !displayed.contains("E");
            if (field == RuleField.HS_PREFIX && mayBeTwoCodes(displayed, format)) {
                throw ShuntException.invalidArgument(
                        "has the number %s, which may be one code or several that a comma separated; format the column as text, and type the value again with | between codes"
                                .formatted(displayed));
            }
            return isCode && displaysAllDigits ? displayed.replace(",", "") : stored;
        }
        if (!displaysAllDigits) {
            throw ShuntException.invalidArgument(
                    "displays %s but holds %s; format the column as text and type the value again"
                            .formatted(RuleField.quote(displayed), stored));
        }
        return displayed;
    }

    /**
     * Returns whether a spreadsheet may have made the number from two prefixes and a comma. {@code 8471,8473} becomes {@code
     * 84,718,473}, or {@code 8471.8473} where the comma is the decimal separator. A workbook does not record its language.
     */
    private static boolean mayBeTwoCodes(String displayed, ExcelNumberFormat format) {
        if (displayed.contains(",")) {
            return extractDigits(displayed).length() > HEADING_LENGTH;
        }
        Matcher pair = DECIMAL_PAIR.matcher(displayed);
        if (!pair.matches() || !format.getFormat().equalsIgnoreCase("General")) {
            return false;
        }
        String first = pair.group(1);
        String second = pair.group(2);
        // 8471.41 and 84.71 are how the nomenclature writes one code, but 84.85 is also two chapters in order.
        return second.length() > 2
                || HsPrefixes.isListOfCodes(first + " " + second)
                || (first.length() == 2 && second.compareTo(first) > 0);
    }

    /** Returns the digits of {@code number} from the first that is not 0. */
    private static String extractDigits(String number) {
        return number.replaceAll("^[^1-9]+|\\D", "");
    }
}
