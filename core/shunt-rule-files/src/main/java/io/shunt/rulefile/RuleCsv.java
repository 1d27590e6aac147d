package io.shunt.rulefile;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.rules.RuleField;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;

/** The CSV form of rules. */
public final class RuleCsv {
    static final List<String> SEPARATORS = List.of(",", ";", "\t");

    /** An export has each of these only if a rule sets it. */
    private static final List<RuleField> OPTIONAL_COLUMNS = List.of(RuleField.MODE, RuleField.MATCH, RuleField.SOURCE);

    private RuleCsv() {}

    /** Writes UTF-8 with a header row that records the version and its digest, and leaves {@code output} open. */
    public static void write(RuleSet ruleSet, OutputStream output) throws IOException {
        CsvWriter writer = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
        List<RuleField> fields = RuleField.ALL.stream()
                .filter(field -> !OPTIONAL_COLUMNS.contains(field)
                        || ruleSet.rules().stream()
                                .anyMatch(rule -> !field.getValues(rule).isEmpty()))
                .toList();
        writer.writeRecord(Stream.concat(
                        fields.stream().map(RuleField::toString),
                        Stream.of(
                                RuleTable.BASE_DIGEST_PREFIX + ruleSet.digest(),
                                RuleTable.BASE_VERSION_PREFIX + ruleSet.version()))
                .toList());
        for (Rule rule : ruleSet.rules()) {
            CsvWriter.CsvWriterRecord row = writer.writeRecord();
            for (RuleField field : fields) {
                row.writeField(CellText.format(field, field.getValues(rule)));
            }
            row.writeField("").writeField("").endRecord();
        }
        writer.flush();
    }

    static RuleFile read(String text, List<String> scorerNames) {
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
        var shiftDetector = new RowShiftDetector(table);
        int rowIndex = 0;
        try {
            for (CsvRecord row : reader) {
                shiftDetector.addRow(row.getStartingLineNumber(), row.getFields());
                table.addRow(row.getStartingLineNumber(), rowIndex++, row.getFields());
                nextLineNumber = row.getStartingLineNumber() + 1;
                for (String cell : row.getFields()) {
                    nextLineNumber += RuleFile.countLineBreaks(cell);
                }
            }
        } catch (CsvParseException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw collector.createError(nextLineNumber, "malformed or truncated CSV: " + cause.getMessage());
        }
        shiftDetector.reportErrors(collector);
        return new RuleFile(
                collector.getRules(),
                table.getBaseVersion(),
                table.getBaseDigest(),
                !text.endsWith("\n") && !text.endsWith("\r"),
                /* isJson= */ false,
                table.getExportedZeros());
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
