package io.shunt.rules.format;

import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.rules.RuleField;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.Sheet;
import org.dhatim.fastexcel.reader.SheetVisibility;

/** Reads rules from the one visible worksheet of an xlsx file that has a header row. */
final class RuleWorkbook {
    /** Spreadsheets show 15 significant digits; further ones are binary rounding noise. */
    private static final MathContext DISPLAY_PRECISION = new MathContext(15);

    /** The library's message for a part that the file does not declare. */
    private static final String MISSING_PART_MESSAGE = "null not found";

    private RuleWorkbook() {}

    static List<Rule> read(byte[] content, List<String> scorerNames) {
        ReadingOptions options = new ReadingOptions(/* withCellFormat= */ true, /* cellInErrorIfParseError= */ false);
        try (ReadableWorkbook workbook = new ReadableWorkbook(new ByteArrayInputStream(content), options)) {
            return readSheet(selectSheet(workbook), scorerNames);
        } catch (ShuntException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // The library reports damaged parts with unchecked exceptions of many types.
            String cause = MISSING_PART_MESSAGE.equals(e.getMessage())
                    ? "it lacks its workbook or styles part; save it again from a spreadsheet program"
                    : e.getMessage();
            throw ShuntException.invalidArgument("malformed or truncated xlsx file: " + cause);
        }
    }

    private static Sheet selectSheet(ReadableWorkbook workbook) throws IOException {
        List<Sheet> ruleSheets = new ArrayList<>();
        for (Sheet sheet : workbook.getSheets().toList()) {
            try (Stream<Row> rows = sheet.openStream()) {
                if (sheet.getVisibility() == SheetVisibility.VISIBLE
                        && rows.limit(RuleTable.MAX_HEADER_ROW).anyMatch(row -> RuleTable.isHeader(getCells(row, 0)))) {
                    ruleSheets.add(sheet);
                }
            }
        }
        if (ruleSheets.size() > 1) {
            throw ShuntException.invalidArgument(
                    "sheets %s all have a header row, expected one; hide or merge the others"
                            .formatted(ruleSheets.stream()
                                    .map(sheet -> RuleField.quote(sheet.getName()))
                                    .toList()));
        }
        if (ruleSheets.isEmpty()) {
            throw ShuntException.invalidArgument(RuleTable.HEADER_NOT_FOUND);
        }
        return ruleSheets.getFirst();
    }

    private static List<Rule> readSheet(Sheet sheet, List<String> scorerNames) throws IOException {
        RuleCollector collector = new RuleCollector(scorerNames, "row");
        RuleTable table = new RuleTable(collector, /* commaGroupsDigits= */ false);
        try (Stream<Row> rows = sheet.openStream()) {
            rows.forEach(row -> {
                for (Cell cell : row) {
                    if (cell != null && table.getColumnCount() > 0 && lacksValue(cell)) {
                        throw collector.createError(
                                row.getRowNum(),
                                "cell " + cell.getAddress() + " has an error or an unevaluated formula");
                    }
                }
                table.addRow(row.getRowNum(), getCells(row, table.getColumnCount()));
            });
        }
        return collector.getRules();
    }

    private static boolean lacksValue(Cell cell) {
        return cell.getType() == CellType.ERROR
                || (cell.getFormula() != null
                        && (cell.getValue() == null || cell.getText().matches("#[A-Z/0]+[!?A]")));
    }

    /** A worksheet omits trailing empty cells, so this pads the row to {@code minCount}. */
    private static List<String> getCells(Row row, int minCount) {
        List<String> cells = new ArrayList<>();
        for (int index = 0; index < Math.max(minCount, row.getCellCount()); index++) {
            cells.add(row.hasCell(index) ? getText(row.getCell(index)) : "");
        }
        return cells;
    }

    private static String getText(Cell cell) {
        if (!(cell.getValue() instanceof BigDecimal number)) {
            return cell.getText();
        }
        BigDecimal rounded = number.round(DISPLAY_PRECISION).stripTrailingZeros();
        if (Math.abs(rounded.scale()) > DISPLAY_PRECISION.getPrecision() + 4) {
            return rounded.toString();
        }
        // The formats "0000" and "0000.00" show the zeros that the stored number lacks, as in 0507.10.
        String format = cell.getDataFormatString();
        if (format != null && format.matches("0+(\\.0+)?") && rounded.signum() >= 0) {
            int fractionLength = format.contains(".") ? format.length() - format.indexOf('.') - 1 : 0;
            String text =
                    rounded.setScale(Math.max(rounded.scale(), fractionLength)).toPlainString();
            return "0".repeat(Math.max(0, format.length() - text.length())) + text;
        }
        return rounded.toPlainString();
    }
}
