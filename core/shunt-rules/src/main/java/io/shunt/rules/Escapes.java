package io.shunt.rules;

import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Entities;

/** Decodes the HTML, URL and JSON escapes that other systems leave in text, as "Decodings" in docs/matching-specification.md defines. */
final class Escapes {
    /** Each system on a text's path can escape it again. */
    private static final int MAX_DEPTH = 3;

    private static final Pattern ESCAPE = Pattern.compile("&#(?<decimal>\\d{1,7});?"
            + "|&#[xX](?<hex>\\p{XDigit}{1,6});?"
            + "|&(?<name>\\p{Alpha}\\p{Alnum}{1,31});?"
            + "|%(?<octet>\\p{XDigit}{2})"
            + "|\\\\u(?<unit>\\p{XDigit}{4})"
            + "|\\\\[nrt]|</?\\p{Alpha}[^<>]*+>");

    private Escapes() {}

    static String unescape(String text) {
        String result = text;
        for (int depth = 0; depth < MAX_DEPTH && mayHaveEscape(result); depth++) {
            result = ESCAPE.matcher(result).replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape)));
        }
        return result;
    }

    /** Rules out ordinary text such as {@code Brindle & Osk} and {@code 100% cotton} without the pattern. */
    static boolean mayHaveEscape(String text) {
        for (int index = 0; index + 1 < text.length(); index++) {
            char character = text.charAt(index);
            if ((character == '&' || character == '%' || character == '\\' || character == '<')
                    && text.charAt(index + 1) != ' ') {
                return true;
            }
        }
        return false;
    }

    private static String decodeEscape(MatchResult escape) {
        String name = escape.group("name");
        if (name != null) {
            // Labels are often printed in upper case.
            String knownName = Entities.isNamedEntity(name) ? name : name.toLowerCase(Locale.ROOT);
            return Entities.isNamedEntity(knownName) ? Entities.getByName(knownName) : escape.group();
        }
        if (escape.group("decimal") != null) {
            return decodeNumber(Integer.parseInt(escape.group("decimal")));
        }
        for (String digits : new String[] {escape.group("hex"), escape.group("octet"), escape.group("unit")}) {
            if (digits != null) {
                return decodeNumber(Integer.parseInt(digits, 16));
            }
        }
        // A period is a soft gap, which may separate two words or be inside one.
        return ".";
    }

    private static String decodeNumber(int value) {
        if (value >= 0x80 && value <= 0xFF) {
            return String.valueOf(CodePage.WINDOWS_1252.decodeByte(value));
        }
        return Character.isValidCodePoint(value) && Character.getType(value) != Character.SURROGATE
                ? Character.toString(value)
                : ".";
    }
}
