package io.shunt.rules.format;

import io.shunt.rules.HsPrefixes;
import io.shunt.rules.RuleField;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the items of a list and the text of one cell. People separate items in many ways, and two items that are
 * read as one match nothing. A cell is therefore split where the meaning is certain, and refused where it is not. A backslash
 * makes the next character literal, unless that is a letter or digit.
 */
public final class ListCell {
    private static final Pattern ESCAPE = Pattern.compile("\\\\([^\\p{L}\\p{N}])");
    private static final Pattern BAR = Pattern.compile("[|｜]");

    /** Characters that look like a bar, and the bullet. */
    private static final String BARS = "¦￤│┃∣‖￨❘•";

    /** What a spreadsheet saves for an error, a long number or a presumed date such as 7-11. */
    private static final Pattern CONVERTED_VALUE =
            Pattern.compile("#N/A|#[A-Z/0]+[!?]|Err:\\d{3}|\\d([.,]\\d+)?E\\+\\d\\d|\\d\\d?-MONTH|MONTH-\\d\\d"
                    .replace("MONTH", "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)"));

    private static final Pattern CONVERSION_MARK = Pattern.compile("[#:+-]");

    private static final String HEADING = "(?:\\d{4}|\\d\\d\\.\\d\\d)";

    /**
     * A comma between digits can be a decimal or thousands separator. {@code 0507 9601}, {@code 93.01 93.02} and
     * {@code 36 93} can be one code or two, and {@code 9301..9302} a range.
     */
    private static final Syntax CODES = new Syntax(
            Pattern.compile("[|｜\\v\\t;；、]|(?<!\\d)[,，]|[,，](?!\\d)"),
            Pattern.compile("[,，]|[\\h/-](?<=\\d{4}.|\\d\\.\\d\\d.|^\\d\\d.|\\d\\..)(?=[\\h/-]*" + HEADING + ")"
                    + "|\\h(?<=^\\d\\d\\.?.)(?=\\h*\\d\\d\\.?$)|\\.(?=\\h*\\.)"));

    /**
     * A comma between digits is part of a name, as in {@code 2,4-D}, and so is a slash between digits or single letters, as in
     * {@code 10/22} and {@code A/C}. A line break can also wrap one phrase.
     */
    private static final Syntax KEYWORDS = new Syntax(
            BAR,
            Pattern.compile("[\\v\\t;；؛，、､،・･" + BARS + "]|(?<!\\d),|,(?!\\d)"
                    + "|(?!(?<=\\d).\\d|(?<=(?<!\\p{L})[A-Za-z]).[A-Za-z](?!\\p{L}))[/／]"));

    /** Commas are common within names, as in {@code Acme Co., Ltd.} and {@code FAMILY, Given}. */
    private static final Syntax NAMES = new Syntax(BAR, Pattern.compile("[\\v\\t;；؛、､" + BARS + "]"));

    /** Each pattern matches single characters: those that end an item, and those that may or may not. */
    private record Syntax(Pattern separator, Pattern ambiguousSeparator) {}

    private ListCell() {}

    /** Returns the text from which {@link #parse} recovers {@code items}. */
    public static String format(RuleField field, List<String> items) {
        return items.stream()
                .map(item -> escapeItem(getSyntax(field), RuleField.strip(item)))
                .collect(Collectors.joining("|"));
    }

    private static String escapeItem(Syntax syntax, String item) {
        BitSet escapedIndexes = new BitSet();
        Pattern marks = isConvertedValue(item) ? CONVERSION_MARK : BAR;
        for (Pattern pattern : List.of(syntax.separator(), syntax.ambiguousSeparator(), marks)) {
            for (Matcher matcher = pattern.matcher(item); matcher.find(); ) {
                escapedIndexes.set(matcher.start());
            }
        }
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < item.length(); index++) {
            char character = item.charAt(index);
            text.append(character == '\\' || escapedIndexes.get(index) ? "\\" : "")
                    .append(character);
        }
        return text.toString();
    }

    /** Returns the items that are not empty. */
    public static List<String> parse(RuleField field, String text) {
        Syntax syntax = getSyntax(field);
        // The patterns search a text of equal length, in which nothing escaped can match.
        boolean hasEscapes = text.contains("\\");
        String masked = hasEscapes
                ? ESCAPE.matcher(text)
                        .replaceAll(escape -> "*".repeat(escape.group().length()))
                : text;
        List<String> items = new ArrayList<>();
        int start = 0;
        for (String maskedItem : syntax.separator().split(masked, -1)) {
            int end = start + maskedItem.length();
            String item = RuleField.strip(
                    hasEscapes ? ESCAPE.matcher(text.substring(start, end)).replaceAll("$1") : maskedItem);
            start = end + 1;
            if (!item.isEmpty()) {
                checkItem(field, item, RuleField.strip(maskedItem));
                items.add(item);
            }
        }
        if (items.isEmpty()) {
            throw field.createError(text, "has no item");
        }
        return items;
    }

    /**
     * Refuses a JSON string that {@link #parse} would refuse as a cell. JSON needs no backslash, because it has arrays. A text
     * that resembles a date, like the CAS number {@code 7783-06-4}, passes, because no spreadsheet opens JSON.
     */
    static void checkString(RuleField field, String text) {
        for (String part : getSyntax(field).separator().split(text, -1)) {
            String item = RuleField.strip(part);
            refuseSeparator(field, text, findAmbiguousSeparator(field, item));
            if (SpreadsheetValues.isError(item)) {
                throw field.createError(item, "looks like a spreadsheet's error; if it is meant, put it in an array");
            }
        }
        // A prefix ignores whitespace, so a line break or tab would join two codes.
        if (field == RuleField.HS_PREFIX) {
            Matcher separator = CODES.separator().matcher(RuleField.strip(text));
            refuseSeparator(field, text, separator.find() ? describeSeparator(separator.group()) : null);
        }
    }

    private static void refuseSeparator(RuleField field, String text, @Nullable String separator) {
        if (separator != null) {
            throw field.createError(
                    text,
                    "may be one item or several because of the %s; write an array, in which each element is one item"
                            .formatted(separator));
        }
    }

    /** Returns the description of a character that may or may not end an item, or null. */
    public static @Nullable String findAmbiguousSeparator(RuleField field, String item) {
        Matcher separator = getSyntax(field).ambiguousSeparator().matcher(item);
        return separator.find() && !(field == RuleField.HS_PREFIX && HsPrefixes.isSingleCode(item))
                ? describeSeparator(separator.group())
                : null;
    }

    private static String describeSeparator(String separator) {
        return separator.matches("\\v") ? "line break" : RuleField.quote(separator);
    }

    private static void checkItem(RuleField field, String item, String maskedItem) {
        String separator = findAmbiguousSeparator(field, maskedItem);
        if (separator != null) {
            throw field.createError(
                    item,
                    "may be one item or several; write | between items, or remove the %s or put a backslash before it"
                            .formatted(separator));
        }
        if (isConvertedValue(maskedItem)) {
            throw field.createError(
                    item,
                    "looks like a spreadsheet's error, date or rounded number; if it is meant, write "
                            + escapeItem(getSyntax(field), item));
        }
    }

    private static boolean isConvertedValue(String item) {
        return CONVERSION_MARK.matcher(item).find()
                && (CONVERTED_VALUE.matcher(item).matches() || SpreadsheetValues.isError(item));
    }

    private static Syntax getSyntax(RuleField field) {
        return switch (field) {
            case HS_PREFIX, ORIGIN, DESTINATION, UN_NUMBER, MISSING -> CODES;
            case KEYWORD -> KEYWORDS;
            default -> NAMES;
        };
    }
}
