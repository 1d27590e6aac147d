package io.shunt.rules.format;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.shunt.api.Rule;
import io.shunt.rules.RuleField;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** The CSV form of rules. */
public final class RuleCsv {
    private static final List<String> SEPARATORS = List.of(",", ";", "\t");

    private RuleCsv() {}

    /** Writes UTF-8 with a header row, and leaves {@code output} open. */
    public static void write(List<Rule> rules, OutputStream output) throws IOException {
        CsvWriter writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
        writer.writeRecord(RuleField.ALL.stream().map(RuleField::toString).toList());
        for (Rule rule : rules) {
            CsvWriter.CsvWriterRecord row = writer.writeRecord();
            for (RuleField field : RuleField.ALL) {
                row.writeField(CellText.format(field, field.getValues(rule)));
            }
            row.endRecord();
        }
        writer.flush();
    }

    static List<Rule> read(String text, List<String> scorerNames) {
        RuleCollector collector = new RuleCollector(scorerNames, "line");
        String separator = detectSeparator(text, collector);
        RuleTable table = new RuleTable(collector, /* commaGroupsDigits= */ separator.equals(","));
        CsvReader<CsvRecord> reader = CsvReader.builder()
                .fieldSeparator(separator)
                .skipEmptyLines(false)
                .allowUnclosedQuote(false)
                .trimWhitespacesAroundQuotes(true)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text);
        long nextLineNumber = 1;
        try {
            for (CsvRecord row : reader) {
                table.addRow(row.getStartingLineNumber(), row.getFields());
                nextLineNumber = row.getStartingLineNumber() + 1;
                for (String cell : row.getFields()) {
                    nextLineNumber += RuleFile.countLineBreaks(cell);
                }
            }
        } catch (CsvParseException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw collector.createError(nextLineNumber, "malformed or truncated CSV: " + cause.getMessage());
        }
        return collector.getRules();
    }

    /** Returns the separator with which one of the first lines is a header. */
    private static String detectSeparator(String text, RuleCollector collector) {
        List<String> lines = text.lines().limit(RuleTable.MAX_HEADER_ROW).toList();
        for (String line : lines) {
            for (String separator : SEPARATORS) {
                if (RuleTable.isHeader(List.of(line.replace("\"", "").split(separator, -1)))) {
                    return separator;
                }
            }
        }
        throw collector.createError(
                1, RuleTable.HEADER_NOT_FOUND + "; the first line is " + RuleField.quote(lines.getFirst()));
    }
}
