package io.shunt.rules;

import io.shunt.protocol.StepCounter;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Entities;

/** Decodes the escapes of HTML, URLs, email, spreadsheets and string literals that other systems leave in text, as "Decodings" in docs/matching-specification.md defines. */
final class Escapes {
    /** Each system on a text's path can escape it again. */
    private static final int MAX_DEPTH = 3;

    /** The groups of {@link #ESCAPE} from 1 to this one hold a hexadecimal number. */
    private static final int LAST_HEX_GROUP = 8;

    /** A shorter name of a character reference, unless HTML allows it without a semicolon, starts too many words. */
    private static final int MIN_PREFIX_LENGTH = 4;

    private static final Pattern ESCAPE = Pattern.compile("""
            (?ix) &\\#x(H{1,6});?
            | (?:\\\\[ux]\\{|<u\\+)(H{1,6})[}>]
            | (?:\\\\u|<u\\+)000([0-3]H{4})>?
            | [%\\\\]u(H{4})
            | _x(H{4})_
            | (?:%|\\\\x|\\\\')(H{2})
            | (?:(?<==H{2})|(?!=\\d{3}))=(H{2})
            | <(?!dd)([89a-f]H)>
            | &\\#(?<decimal>\\d{1,7});?
            | \\\\(?<octal>[0-3][0-7]{2})(?!\\d)
            | &(?<name>[a-z][a-z\\d]{1,31});?
            | =\\?[\\w-]+\\?b\\?(?<base64>(?:[a-z\\d+/]{4})*+(?:[a-z\\d+/]{2,3})?)=*\\?=
            | \\\\[fnrtv] | =\\r?\\n | </?[a-z][^<>]*+>
            """.replace("H", "\\p{XDigit}"));

    private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

    private static final Pattern CUT_ESCAPE =
            Pattern.compile("(?i)&#?[a-z\\d]{0,8}|[%=\\\\][ux]?\\p{XDigit}{0,3}|_x\\p{XDigit}{0,4}");

    private static final int MAX_CUT_ESCAPE_LENGTH = 10;
    private static final int STEPS_PER_CHARACTER = 10;

    private Escapes() {}

    static String unescape(String text, StepCounter steps) {
        String result = text;
        for (int depth = 0; depth < MAX_DEPTH && hasEscape(result); depth++) {
            steps.addSteps(STEPS_PER_CHARACTER * result.length());
            String previous = result;
            result = ESCAPE.matcher(result).replaceAll(escape -> Matcher.quoteReplacement(decodeEscape(escape)));
            result = UNPAIRED_SURROGATE.matcher(result).replaceAll(".");
            // A name such as "Black&White" only looks escaped.
            if (result.equals(previous)) {
                break;
            }
        }
        return result;
    }

    /** Removes what a label leaves of the last escape if it cuts the text, and an ellipsis. */
    static String removeCutEnd(String text) {
        int end = text.length();
        while (end > 0 && ". …".indexOf(text.charAt(end - 1)) >= 0) {
            end--;
        }
        for (int start = Math.max(0, end - MAX_CUT_ESCAPE_LENGTH); start < end; start++) {
            if (isMark(text.charAt(start))
                    && CUT_ESCAPE.matcher(text).region(start, end).matches()) {
                return text.substring(0, start);
            }
        }
        return text.substring(0, end);
    }

    /** Tries the pattern only at a mark, and not in ordinary text such as {@code Brindle & Osk} and {@code 100% cotton}. */
    static boolean hasEscape(String text) {
        for (int index = 0; index + 1 < text.length(); index++) {
            if (isMark(text.charAt(index))
                    && text.charAt(index + 1) != ' '
                    && ESCAPE.matcher(text)
                            .useTransparentBounds(true)
                            .region(index, text.length())
                            .lookingAt()) {
                return true;
            }
        }
        return false;
    }

    static boolean isMark(char character) {
        return switch (character) {
            case '&', '%', '<', '=', '\\', '_' -> true;
            default -> false;
        };
    }

    private static String decodeEscape(MatchResult escape) {
        for (int group = 1; group <= LAST_HEX_GROUP; group++) {
            if (escape.group(group) != null) {
                return decodeNumber(Integer.parseInt(escape.group(group), 16));
            }
        }
        if (escape.group("decimal") != null) {
            return decodeNumber(Integer.parseInt(escape.group("decimal")));
        }
        if (escape.group("octal") != null) {
            return decodeNumber(Integer.parseInt(escape.group("octal"), 8));
        }
        if (escape.group("name") != null) {
            return decodeReference(escape.group("name"), escape.group());
        }
        if (escape.group("base64") != null) {
            var decoded = new StringBuilder();
            for (byte value : Base64.getDecoder().decode(escape.group("base64"))) {
                decoded.append(decodeNumber(Byte.toUnsignedInt(value)));
            }
            return decoded.toString();
        }
        // A period is a soft gap, which may separate two words or be inside one.
        return ".";
    }

    /** Without a semicolon, {@code name} runs on into the rest of a word. */
    private static String decodeReference(String name, String escape) {
        for (int length = name.length(); length > 1; length--) {
            // Labels are often printed in upper case.
            String prefix = name.substring(0, length);
            String knownName = Entities.isNamedEntity(prefix) ? prefix : prefix.toLowerCase(Locale.ROOT);
            if (Entities.isNamedEntity(knownName)) {
                if (length == name.length()) {
                    return Entities.getByName(knownName);
                }
                if (length >= MIN_PREFIX_LENGTH || Entities.isBaseNamedEntity(knownName)) {
                    return Entities.getByName(knownName) + escape.substring(1 + length);
                }
            }
        }
        return escape;
    }

    private static String decodeNumber(int value) {
        if (value >= 0x80 && value <= 0xFF) {
            return String.valueOf(CodePage.WINDOWS_1252.decodeByte(value));
        }
        return Character.isValidCodePoint(value) ? Character.toString(value) : ".";
    }
}
