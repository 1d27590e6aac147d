package io.shunt.rules.format;

import io.shunt.rules.RuleField;
import java.text.DateFormatSymbols;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Recognizes the cells that a spreadsheet converts when it opens a CSV file, and what it then saves for them. */
public final class SpreadsheetValues {
    /** Those of Excel and LibreOffice, in ascending order. */
    public static final List<Integer> MAX_CELL_LENGTHS = List.of(32_767, 65_535);

    /** From 12 digits on, a spreadsheet saves a rounded number with an exponent. */
    private static final Pattern STABLE_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,10}");

    private static final Pattern DIGIT = Pattern.compile("\\p{Nd}");
    private static final Pattern WORD = Pattern.compile("\\p{L}+");

    /** A single letter that belongs to the number before it, as in {@code 1e5}, {@code 5 p} and RFC 3339 times. */
    private static final Pattern NUMERIC_LETTER = Pattern.compile("(?<=\\d[.,]? ?)[etzap](?!\\p{L})|r\\$");

    /** The words in times, amounts of money and East Asian dates. */
    private static final Pattern NUMERIC_WORD = Pattern.compile(
            "[ap]m|de|kr|fr|ft|lei|rp|tl|zł|kč|руб|грн|г|usd|eur|gbp|chf|jpy|cny|sek|nok|dkk|pln|czk|huf|ron|rub|uah|try|brl|idr|inr|mxn|cad|aud|"
                    + "[年月日時时分秒円元令和平成昭午前後년월일]+");

    private static final Pattern LOCAL_AMOUNT =
            Pattern.compile("SYMBOL[ .-]*\\d[\\d .,]*|\\d[\\d .,]*SYMBOL".replace("SYMBOL", "\\p{Lu}\\p{L}?\\p{Sc}?"));

    private static final Pattern BOOLEAN = Pattern.compile(
            "(?iu)true|false|wahr|falsch|vrai|faux|verdadei?ro|vero|falso|(on)?waar|sant|falskt|prawda|fałsz|истина|ложь"
                    + "|doğru|yanlış|igaz|hamis|(ne)?pravda|(epä)?tosi|sand|falsk|u?sann|adevărat|fals|benar|salah"
                    + "|істина|хибність|(не)?вярно|tõene|väär");

    /** Every language has its own error names, such as {@code #NV} and {@code #¡REF!}. */
    private static final Pattern ERROR = Pattern.compile(
            "#[¡¿]?\\p{Lu}[\\p{Lu}/0_.]+[!?]?|#{3,}|(Err(or|ore|o|eur)?|Fehler|Fout|Błąd|Chyba|Hiba|Hata|Ошибка):5\\d\\d");

    private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d([.,]\\d+)?E[+-]\\d{2,3}");
    private static final Pattern DOTTED_DATE = compileDate("DAY\\. ?MONTH\\. ?(19|20)\\d\\d");

    private static final Pattern NUMERIC_DATE = compileDate(
            "(\\d{4}[/-]MONTH[/-]DAY|(19|20)\\d\\d\\. ?MONTH\\. ?DAY\\.?|(DAY[/-]MONTH|MONTH[/-]DAY)[/-](\\d\\d){1,2}"
                    + "|DAY\\. ?MONTH\\. ?\\d{4}|(?=\\d\\d\\.\\d\\d)DAY\\.MONTH\\.\\d\\d)([ T]TIME)?|TIME");

    /** A month's abbreviation with a day or a year: {@code 11-Jul}, {@code 11. Jul}, {@code Okt 22}. */
    private static final Pattern NAMED_DATE =
            compileDate("DAY(-|\\. ?)\\p{L}\\p{Ll}+\\.?([ -](\\d\\d){1,2})?|\\p{L}\\p{Ll}+(\\.?[ -]|\\.)\\d\\d");

    private static final Pattern EAST_ASIAN_DATE = compileDate("(\\d{4}[年년] ?)?MONTH[月월] ?DAY[日일]");

    /** Loads on first use. */
    private static final class Names {
        static final Set<String> SHORT_MONTHS = listNames(DateFormatSymbols::getShortMonths);
        static final Set<String> MONTHS = listNames(DateFormatSymbols::getMonths);
        static final Set<String> WEEKDAYS = listNames(DateFormatSymbols::getWeekdays);

        private static Set<String> listNames(Function<DateFormatSymbols, String[]> getNames) {
            return Stream.of("cs da de en en-GB es fi fr hu id it nb nl pl pt ro ru sv tr uk".split(" "))
                    .flatMap(
                            tag -> Stream.of(getNames.apply(DateFormatSymbols.getInstance(Locale.forLanguageTag(tag)))))
                    .map(name -> name.replace(".", "").toLowerCase(Locale.ROOT))
                    .flatMap(name ->
                            Stream.of(name, name.substring(0, Math.min(3, name.length())), name.replace("ä", "")))
                    .collect(Collectors.toUnmodifiableSet());
        }
    }

    private SpreadsheetValues() {}

    /** Returns whether a spreadsheet in some language may read {@code cell} as a value, and save another text for it. */
    public static boolean mayConvert(String cell) {
        if (BOOLEAN.matcher(cell).matches() || isError(cell)) {
            return true;
        }
        if (cell.contains("|")
                || !DIGIT.matcher(cell).find()
                || STABLE_INTEGER.matcher(cell).matches()) {
            return false;
        }
        return WORD.matcher(NUMERIC_LETTER
                        .matcher(
                                Normalizer.normalize(cell, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT))
                        .replaceAll(""))
                .results()
                .allMatch(word -> NUMERIC_WORD.matcher(word.group()).matches()
                        || Names.SHORT_MONTHS.contains(word.group())
                        || Names.MONTHS.contains(word.group())
                        || Names.WEEKDAYS.contains(word.group()));
    }

    /** Returns whether {@code cell} looks like a converted value. {@link #mayConvert} holds for every such cell. */
    public static boolean isConverted(RuleField field, String cell) {
        return switch (field) {
            case ID -> isErrorOrNumeric(cell);
            case PARTY, EXCEPT_PARTY, KEYWORD -> isErrorOrNumeric(cell) || isNamedDate(cell);
            case HS_PREFIX -> DOTTED_DATE.matcher(cell).matches();
            default -> false;
        };
    }

    /** Returns whether some country's settings may read {@code cell} as money, as South Africa's do {@code R22}. */
    public static boolean isLocalAmount(String cell) {
        return LOCAL_AMOUNT.matcher(cell).matches();
    }

    static boolean isError(String text) {
        return ERROR.matcher(text).matches();
    }

    /** Returns whether {@code cell} has the length to which Excel or LibreOffice cuts a longer one. */
    public static boolean hasTruncatedLength(String cell) {
        return MAX_CELL_LENGTHS.contains(cell.length());
    }

    private static boolean isErrorOrNumeric(String cell) {
        return isError(cell)
                || ROUNDED_NUMBER.matcher(cell).matches()
                || NUMERIC_DATE.matcher(cell).matches()
                || EAST_ASIAN_DATE.matcher(cell).matches();
    }

    private static boolean isNamedDate(String cell) {
        Matcher word = WORD.matcher(cell);
        return NAMED_DATE.matcher(cell).matches()
                && word.find()
                && Names.SHORT_MONTHS.contains(word.group().toLowerCase(Locale.ROOT));
    }

    private static Pattern compileDate(String template) {
        return Pattern.compile(template.replace("DAY", "(?:0?[1-9]|[12]\\d|3[01])")
                .replace("MONTH", "(?:0?[1-9]|1[0-2])")
                .replace("TIME", "\\d{1,4}:[0-5]\\d(?::[0-5]\\d)?(?:[.,]\\d+)?(?:\\h[AP]M)?"));
    }
}
