package io.shunt.rulefile;

import java.util.List;
import java.util.NavigableMap;
import org.apache.poi.ss.usermodel.ExcelNumberFormat;
import org.apache.poi.ss.util.CellRangeAddress;

/**
 * The content of one sheet of an xlsx file.
 *
 * @param rows the cells that are not empty, by row index and then by column index
 */
record Worksheet(
        String name,
        NavigableMap<Integer, NavigableMap<Integer, Cell>> rows,
        List<CellRangeAddress> mergedRanges,
        List<ConditionalFormat> conditionalFormats) {
    /** A typed value, or the stored result of a formula. */
    sealed interface Cell {}

    /** A spreadsheet stores a typed leading {@code '} as {@code isQuoted}, and not in the text. */
    record TextCell(String text, String format, CellColors colors, boolean isQuoted) implements Cell {}

    /** Dates and percentages are numbers too; only {@code format} tells them apart. */
    record NumberCell(double value, ExcelNumberFormat format, CellColors colors, boolean sheetHidesZeros)
            implements Cell {}

    /** A cell whose value is unknown. {@code problem} completes a sentence that starts with the cell's address. */
    record InvalidCell(String problem) implements Cell {}
}
