package io.shunt.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jsoup.nodes.Entities;

/** Lists the decodings and guesses of a text, as docs/matching-specification.md defines them. */
final class NaiveDecodings {
    private static final Pattern ENCODED = Pattern.compile("[&%<?\\\\\\P{ASCII}]");
    private static final Pattern ESCAPE =
            Pattern.compile("&(?:#[0-9]{1,7}|#[Xx][0-9A-Fa-f]{1,6}|[A-Za-z][A-Za-z0-9]{1,31});?"
                    + "|%[0-9A-Fa-f]{2}|\\\\(?:u[0-9A-Fa-f]{4}|n|r|t)|</?[A-Za-z][^<>]*>");
    private static final Pattern RUN = Pattern.compile("\\P{ASCII}+");
    private static final Pattern LOST = Pattern.compile("\\?(?=\\p{L})|(?<=\\p{L})\\?|\\x{FFFD}");

    /** Windows-1252 is the first. */
    private static final List<Map<Character, Byte>> CODE_PAGES = Stream.of(
                    "windows-1252", "windows-1250", "windows-1251", "ISO-8859-1", "IBM437", "IBM850", "x-MacRoman")
            .map(NaiveDecodings::mapBytesByCharacter)
            .toList();

    private NaiveDecodings() {}

    static Stream<String> listDecodings(String text) {
        if (!ENCODED.matcher(text).find()) {
            return Stream.of(text);
        }
        String unescaped = unescapeText(text);
        return Stream.concat(
                        Stream.of(text, unescaped), CODE_PAGES.stream().flatMap(page -> listRepairs(page, unescaped)))
                .distinct();
    }

    static Stream<String> listDecodingsAndGuesses(String text) {
        if (!ENCODED.matcher(text).find()) {
            return Stream.of(text);
        }
        return Stream.of(
                        listDecodings(text),
                        listGuesses(text, List.of("\u0081", "\u008D", "\u008F", "\u0090", "\u009D"))
                                .flatMap(guess -> listRepairs(CODE_PAGES.getFirst(), guess)),
                        listGuesses(text, List.of("a c e i l n o s u z ss".split(" "))))
                .flatMap(texts -> texts)
                .distinct();
    }

    /** The digits of a guess's number select the replacements. */
    private static Stream<String> listGuesses(String text, List<String> replacements) {
        String[] pieces = LOST.split(unescapeText(text), -1);
        int guessCount = 1;
        for (int index = 1;
                index < pieces.length && guessCount * replacements.size() * text.length() <= 8_192;
                index++) {
            guessCount *= replacements.size();
        }
        List<String> guesses = new ArrayList<>();
        for (int number = 0; number < guessCount; number++) {
            var guess = new StringBuilder(pieces[0]);
            for (int index = 1, rest = number; index < pieces.length; index++, rest /= replacements.size()) {
                guess.append(replacements.get(rest % replacements.size())).append(pieces[index]);
            }
            guesses.add(guess.toString());
        }
        return guesses.stream();
    }

    private static String unescapeText(String text) {
        String result = text;
        for (int round = 0; round < 3; round++) {
            result = ESCAPE.matcher(result).replaceAll(escape -> Matcher.quoteReplacement(readEscape(escape.group())));
        }
        return result;
    }

    private static String readEscape(String escape) {
        String body = escape.substring(1).replace(";", "");
        return switch (escape.charAt(0)) {
            case '%' -> readNumber(body, 16);
            case '\\' -> body.startsWith("u") ? readNumber(body.substring(1), 16) : ".";
            case '<' -> ".";
            default -> {
                if (body.matches("#[Xx].*")) {
                    yield readNumber(body.substring(2), 16);
                }
                yield body.startsWith("#")
                        ? readNumber(body.substring(1), 10)
                        : Stream.of(body, body.toLowerCase(Locale.ROOT))
                                .filter(Entities::isNamedEntity)
                                .map(Entities::getByName)
                                .findFirst()
                                .orElse(escape);
            }
        };
    }

    private static String readNumber(String digits, int radix) {
        int value = Integer.parseInt(digits, radix);
        if (value > Character.MAX_CODE_POINT || (value >= 0xD800 && value <= 0xDFFF)) {
            return ".";
        }
        return CODE_PAGES.getFirst().entrySet().stream()
                .filter(entry -> Byte.toUnsignedInt(entry.getValue()) == value)
                .map(entry -> entry.getKey().toString())
                .findFirst()
                .orElse(Character.toString(value));
    }

    private static Stream<String> listRepairs(Map<Character, Byte> page, String text) {
        return Stream.iterate(text, previous -> RUN.matcher(previous).replaceAll(run -> repairRun(page, run.group())))
                .limit(3)
                .filter(repaired -> !repaired.equals(text));
    }

    private static String repairRun(Map<Character, Byte> page, String run) {
        ByteBuffer bytes = ByteBuffer.allocate(run.length());
        // No UTF-8 has the byte 0xFF.
        run.chars().forEach(character -> bytes.put(page.getOrDefault((char) character, (byte) 0xFF)));
        String decoded = UTF_8.decode(bytes.flip()).toString();
        return decoded.contains("\uFFFD") ? run : decoded;
    }

    private static Map<Character, Byte> mapBytesByCharacter(String charsetName) {
        Map<Character, Byte> bytes = new HashMap<>();
        for (char value = 0x80; value <= 0xFF; value++) {
            char character = Charset.forName(charsetName)
                    .decode(ByteBuffer.wrap(new byte[] {(byte) value}))
                    .get();
            bytes.put(character == '\uFFFD' ? value : character, (byte) value);
        }
        return bytes;
    }
}
