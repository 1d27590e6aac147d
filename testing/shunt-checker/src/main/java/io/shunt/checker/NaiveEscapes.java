package io.shunt.checker;

import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jsoup.nodes.Entities;

/** Unescapes a text by the table of escapes in docs/matching-specification.md. */
final class NaiveEscapes {
    private record Escape(Pattern pattern, Function<Matcher, String> reader) {
        Escape(String regex, Function<Matcher, String> reader) {
            this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE), reader);
        }

        Escape(String regex, int radix) {
            this(regex, match -> readNumber(Integer.parseInt(match.group(1), radix)));
        }
    }

    private static final List<Escape> ESCAPES = List.of(
            new Escape("&#x([0-9A-F]{1,6});?", 16),
            new Escape("&#([0-9]{1,7});?", 10),
            new Escape("&([A-Z][0-9A-Z]{1,31});?", NaiveEscapes::readReference),
            new Escape("(?:\\\\u\\{|\\\\x\\{|<U\\+)([0-9A-F]{1,6})[>}]", 16),
            new Escape("(?:\\\\U|<U\\+)(000[0-3][0-9A-F]{4})>?", 16),
            new Escape("(?:\\\\u|%u)([0-9A-F]{4})", 16),
            new Escape("_x([0-9A-F]{4})_", 16),
            new Escape("(?:\\\\[x']|%)([0-9A-F]{2})", 16),
            new Escape("=(?![0-9]{3})([0-9A-F]{2})", 16),
            new Escape("(?<==[0-9A-F]{2})=([0-9A-F]{2})", 16),
            new Escape("<(?!dd>)([89A-F][0-9A-F])>", 16),
            new Escape("\\\\([0-3][0-7][0-7])(?![0-9])", 8),
            new Escape("=\\?[-_0-9A-Z]+\\?B\\?([0-9A-Z+/]*)=*\\?=", NaiveEscapes::readBase64),
            new Escape("\\\\[fnrtv]|=\r?\n|</?[A-Z][^<>]*>", _ -> "."));

    private static final Pattern ENCODED_WORD = Pattern.compile(
            "(?i)=\\?([-_0-9A-Z]+)\\?(?:Q\\?([ -~&&[^?]]*)|B\\?((?:[0-9A-Z+/]{4})*(?:[0-9A-Z+/]{2,3})?)=*)\\?=(?:\\s+(?==\\?))?");

    private NaiveEscapes() {}

    static String unfoldText(String text) {
        return ENCODED_WORD
                .matcher(text)
                .replaceAll(word -> Matcher.quoteReplacement(readEncodedWord(word)))
                .replaceAll("=\r?\n", "");
    }

    private static String readEncodedWord(MatchResult word) {
        var bytes = new ByteArrayOutputStream();
        String quoted = word.group(2);
        if (quoted == null) {
            bytes.writeBytes(Base64.getDecoder().decode(word.group(3)));
        } else {
            for (int index = 0; index < quoted.length(); ) {
                boolean isEscape = quoted.substring(index).matches("=\\p{XDigit}{2}.*");
                bytes.write(
                        isEscape
                                ? Integer.parseInt(quoted.substring(index + 1, index + 3), 16)
                                : quoted.charAt(index) == '_' ? ' ' : quoted.charAt(index));
                index += isEscape ? 3 : 1;
            }
        }
        Charset charset = Charset.forName(word.group(1), StandardCharsets.UTF_8);
        return bytes.toString(charset.equals(StandardCharsets.UTF_8) ? StandardCharsets.ISO_8859_1 : charset);
    }

    static String unescapeText(String text) {
        return unescapeOnce(unescapeOnce(unescapeOnce(text)));
    }

    private static String unescapeOnce(String text) {
        var result = new StringBuilder();
        for (int index = 0; index < text.length(); ) {
            index = appendNext(text, index, result);
        }
        return result.codePoints()
                .mapToObj(codePoint ->
                        Character.getType(codePoint) == Character.SURROGATE ? "." : Character.toString(codePoint))
                .collect(Collectors.joining());
    }

    /** Returns the index after the escape or character at {@code index}. */
    private static int appendNext(String text, int index, StringBuilder result) {
        if ("&\\<%_=".indexOf(text.charAt(index)) >= 0) {
            for (Escape escape : ESCAPES) {
                Matcher match = escape.pattern().matcher(text).useTransparentBounds(true);
                if (match.region(index, text.length()).lookingAt()) {
                    result.append(escape.reader().apply(match));
                    return match.end();
                }
            }
        }
        result.append(text.charAt(index));
        return index + 1;
    }

    private static String readReference(Matcher match) {
        String word = match.group(1);
        for (int end = word.length(); end >= 2; end--) {
            String start = word.substring(0, end);
            String name = Entities.isNamedEntity(start) ? start : start.toLowerCase(Locale.ROOT);
            if (Entities.isBaseNamedEntity(name)
                    || (Entities.isNamedEntity(name) && (end >= 4 || start.equals(word)))) {
                return Entities.getByName(name)
                        + (start.equals(word) ? "" : match.group().substring(end + 1));
            }
        }
        return match.group();
    }

    private static String readBase64(Matcher match) {
        if (match.group(1).length() % 4 == 1) {
            return match.group();
        }
        byte[] bytes = Base64.getDecoder().decode(match.group(1));
        return IntStream.range(0, bytes.length)
                .mapToObj(index -> readNumber(bytes[index] & 0xFF))
                .collect(Collectors.joining());
    }

    private static String readNumber(int value) {
        if (value > Character.MAX_CODE_POINT) {
            return ".";
        }
        return Character.toString(value >= 0x80 && value <= 0xFF ? NaiveDecodings.decodeByte(value) : value);
    }
}
