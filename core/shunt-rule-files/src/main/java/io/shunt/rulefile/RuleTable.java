package io.shunt.rulefile;

import io.shunt.api.Rule;
import io.shunt.api.ShuntException;
import io.shunt.rules.LegalForms;
import io.shunt.rules.RuleField;
import io.shunt.rules.format.ListCell;
import io.shunt.rules.format.RuleBuilder;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.poi.ss.util.CellAddress;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a CSV file or a worksheet into rules. It skips empty rows, and title rows above the header. */
final class RuleTable {
    /** The header must be among this many first rows. */
    static final int MAX_HEADER_ROW = 100;

    static final String HEADER_NOT_FOUND = "found no header row, expected the columns id, action and at least one of "
            + RuleField.ALL.stream()
                    .filter(field -> field.isCondition() && field != RuleField.MATCH)
                    .toList();

    /** Starts the header of an empty column, which records an export's version through any edit in a spreadsheet. */
    static final String BASE_VERSION_PREFIX = "base_version=";

    /** Starts the header of another empty column, which records the digest of that version. */
    static final String BASE_DIGEST_PREFIX = "base_digest=";

    private static final Pattern BASE_VERSION_HEADER = Pattern.compile(BASE_VERSION_PREFIX + "(\\d{1,18})");
    private static final Pattern BASE_DIGEST_HEADER = Pattern.compile(BASE_DIGEST_PREFIX + "(\\p{XDigit}{16})");

    private static final Set<String> NOTE_HEADERS = Set.of("notes", "remark", "remarks", "comment", "comments");

    private final RuleCollector collector;
    private final boolean commaGroupsDigits;

    /** Up to the last named column, with null for a column that has no header. Empty until the header is found. */
    private final List<@Nullable RuleField> columns = new ArrayList<>();

    private @Nullable Long baseVersion;
    private @Nullable String baseDigest;
    private final List<DoubtfulZero> exportedZeros = new ArrayList<>();

    RuleTable(RuleCollector collector, boolean commaGroupsDigits) {
        this.collector = collector;
        this.commaGroupsDigits = commaGroupsDigits;
    }

    static boolean isHeader(List<String> cells) {
        return cells.stream().filter(cell -> findField(cell) != null).count() >= 2;
    }

    int getColumnCount() {
        return columns.size();
    }

    @Nullable
    RuleField getField(int columnIndex) {
        return columnIndex < columns.size() ? columns.get(columnIndex) : null;
    }

    @Nullable
    Long getBaseVersion() {
        return baseVersion;
    }

    @Nullable
    String getBaseDigest() {
        return baseDigest;
    }

    List<DoubtfulZero> getExportedZeros() {
        return exportedZeros;
    }

    static String formatAddress(int rowIndex, int columnIndex) {
        return "cell " + new CellAddress(rowIndex, columnIndex).formatAsString();
    }

    /** Errors name {@code position}. It exceeds a spreadsheet's row number after a CSV cell with a line break. */
    void addRow(long position, int rowIndex, List<String> cells) {
        if (cells.stream().allMatch(cell -> RuleField.strip(cell).isEmpty())) {
            return;
        }
        if (!columns.isEmpty()) {
            collector.add(position, () -> parseRule(rowIndex, cells));
        } else if (isHeader(cells)) {
            parseHeader(position, cells);
        } else if (cells.stream().anyMatch(CellText::isAction)) {
            // Sorting a sheet can move its header down, and skipping the rows above it would delete those rules.
            throw collector.createError(position, "found a rule above the header row");
        }
    }

    private void parseHeader(long position, List<String> cells) {
        Set<String> headers = new HashSet<>();
        for (String cell : cells) {
            RuleField field = NOTE_HEADERS.contains(normalizeHeader(cell)) ? RuleField.NOTE : findField(cell);
            Matcher versionHeader = BASE_VERSION_HEADER.matcher(normalizeHeader(cell));
            Matcher digestHeader = BASE_DIGEST_HEADER.matcher(normalizeHeader(cell));
            if (versionHeader.matches() && baseVersion == null) {
                baseVersion = Long.parseLong(versionHeader.group(1));
            } else if (digestHeader.matches() && baseDigest == null) {
                baseDigest = digestHeader.group(1);
            } else if (field == null && !RuleField.strip(cell).isEmpty()) {
                throw collector.createError(
                        position,
                        "unknown header %s in column %d, expected one of %s"
                                .formatted(RuleField.quote(cell), columns.size() + 1, RuleField.ALL));
            }
            if (field != null && !headers.add(normalizeHeader(cell))) {
                throw collector.createError(position, "duplicate header " + RuleField.quote(cell));
            }
            columns.add(field);
        }
        while (columns.getLast() == null) {
            columns.removeLast();
        }
        for (RuleField required : List.of(RuleField.ID, RuleField.ACTION)) {
            if (!columns.contains(required)) {
                throw collector.createError(position, "the header lacks the column \"" + required + "\"");
            }
        }
    }

    private Rule parseRule(int rowIndex, List<String> cells) {
        if (cells.size() < columns.size()) {
            throw ShuntException.invalidArgument("short row with %d fields, expected %d; the file may be truncated"
                    .formatted(cells.size(), columns.size()));
        }
        RuleBuilder builder = new RuleBuilder();
        List<String> notes = new ArrayList<>();
        for (int index = 0; index < cells.size(); index++) {
            try {
                checkNoEnclosedRow(cells, index);
                parseCell(index, cells.get(index), builder, notes);
                checkNotContinuation(cells, index);
            } catch (ShuntException e) {
                throw ShuntException.invalidArgument(e.getMessage() + " (" + formatAddress(rowIndex, index) + ")");
            }
        }
        builder.setText(RuleField.NOTE, String.join("; ", notes));
        Rule rule = builder.build();
        for (RuleField bound : DoubtfulZero.BOUNDS) {
            if (DoubtfulZero.occursIn(rule, bound)
                    && !RuleField.strip(cells.get(columns.indexOf(bound))).startsWith("'")) {
                addZero(new DoubtfulZero(rule.id(), bound), rowIndex);
            }
        }
        return rule;
    }

    /** An export's 0 may be the catalog's, which only {@link RuleFile#checkZeros} can tell. */
    private void addZero(DoubtfulZero zero, int rowIndex) {
        if (baseDigest == null) {
            throw ShuntException.invalidArgument("%s (%s)"
                    .formatted(
                            zero.describeProblem(/* isJson= */ false),
                            formatAddress(rowIndex, columns.indexOf(zero.bound()))));
        }
        exportedZeros.add(zero);
    }

    /**
     * Two stray quotes in a CSV file, such as ditto marks, make the rows between them one cell. A spreadsheet keeps that cell. Without
     * the quotes, its first line and a line with an action would each complete a row.
     */
    private void checkNoEnclosedRow(List<String> cells, int columnIndex) {
        String cell = cells.get(columnIndex);
        if (!CellText.mayEncloseRow(cell) || RuleField.strip(cell).startsWith("'")) {
            return;
        }
        int actionIndex = columns.indexOf(RuleField.ACTION);
        for (String separator : RuleCsv.SEPARATORS) {
            List<List<String>> rows = (separator.repeat(columnIndex)
                            + cell
                            + separator.repeat(cells.size() - columnIndex - 1))
                    .lines()
                    .map(line -> List.of(line.split(separator, -1)))
                    .toList();
            if (rows.getFirst().size() >= columns.size()
                    && rows.stream()
                            .anyMatch(row -> row.size() >= columns.size() && CellText.isAction(row.get(actionIndex)))) {
                throw ShuntException.invalidArgument(
                        "the cell %s encloses the row of another rule; remove the stray quotes around it, or put ' before it if it is one value"
                                .formatted(RuleField.quote(cell)));
            }
        }
    }

    /** An unquoted comma moves the rest of a name or keyword into the next column, where it narrows the rule. */
    private void checkNotContinuation(List<String> cells, int index) {
        RuleField previousField = index == 0 ? null : getField(index - 1);
        RuleField field = getField(index);
        String cell = cells.get(index);
        if ((previousField != RuleField.PARTY && previousField != RuleField.KEYWORD)
                || (field != RuleField.PARTY && field != RuleField.KEYWORD)
                || cell.isBlank()
                || cells.get(index - 1).isBlank()) {
            return;
        }
        boolean isOnlyIndentedCell = cell.startsWith(" ")
                && !cell.endsWith(" ")
                && cells.subList(0, index).stream().noneMatch(earlier -> earlier.startsWith(" "));
        if (!cell.contains("|")
                && (isOnlyIndentedCell || (field == RuleField.KEYWORD && LegalForms.hasOnlyForms(cell)))) {
            throw ShuntException.invalidArgument(
                    "%s and %s may be one value that a comma split; put it in one cell, in CSV with quotes, or append | if the second is a %s"
                            .formatted(RuleField.quote(cells.get(index - 1)), RuleField.quote(cell), field));
        }
    }

    private void parseCell(int columnIndex, String cell, RuleBuilder builder, List<String> notes) {
        String text = CellText.parseText(cell);
        if (text.isEmpty()) {
            return;
        }
        RuleField field = getField(columnIndex);
        if (field == null) {
            throw ShuntException.invalidArgument("column %d has the value %s but no header that names a field"
                    .formatted(columnIndex + 1, RuleField.quote(text)));
        }
        CellText.requireUnconverted(field, cell);
        switch (field.getType()) {
            case TEXT -> {
                if (field == RuleField.NOTE) {
                    notes.add(text);
                } else {
                    builder.setText(field, text);
                }
            }
            case INTEGER -> builder.setInteger(field, CellText.parseInteger(field, text, commaGroupsDigits));
            case LIST -> builder.setItems(field, ListCell.parse(field, text));
        }
        if (CellText.isDamagedHsPrefix(field, cell)) {
            throw field.createError(text, "suggests a lost leading zero and trailing zero; format the column as text");
        }
    }

    private static @Nullable RuleField findField(String header) {
        return RuleField.findByName(normalizeHeader(header));
    }

    private static String normalizeHeader(String header) {
        return RuleField.strip(header).toLowerCase(Locale.ROOT).replaceAll("[\\s\\h-]+", "_");
    }
}
