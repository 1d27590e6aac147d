package io.shunt.rules;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Base64;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Joins the lines into which a mail library folds encoded text, as "Decodings" in docs/matching-specification.md defines. */
final class EmailFolding {
    private static final Pattern SOFT_LINE_BREAK = Pattern.compile("=\\r?\\n");

    /** Includes the whitespace before an adjacent encoded word. */
    private static final Pattern ENCODED_WORD = Pattern.compile("""
            (?ix) =\\?(?<charset>[\\w-]++)\\?
            (?: q\\?(?<quoted>[\\x20-\\x3E\\x40-\\x7E]*+) | b\\?(?<base64>(?:[a-z\\d+/]{4})*+(?:[a-z\\d+/]{2,3})?)=* )
            \\?= (?:\\s++(?==\\?))?
            """);

    private static final Pattern QUOTED_BYTE = Pattern.compile("=(\\p{XDigit}{2})");

    private EmailFolding() {}

    static String unfoldText(String text) {
        if (text.indexOf('=') < 0) {
            return text;
        }
        String decoded = ENCODED_WORD.matcher(text).replaceAll(word -> Matcher.quoteReplacement(decodeWord(word)));
        return SOFT_LINE_BREAK.matcher(decoded).replaceAll("");
    }

    /** A fold may split a letter of UTF-8, so those bytes are left to {@link CodePage#ISO_8859_1}. */
    private static String decodeWord(MatchResult word) {
        Charset charset = Charset.forName(word.group("charset"), UTF_8);
        byte[] bytes = word.group("quoted") == null
                ? Base64.getDecoder().decode(word.group("base64"))
                : QUOTED_BYTE
                        .matcher(word.group("quoted").replace('_', ' '))
                        .replaceAll(escape ->
                                Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))))
                        .getBytes(ISO_8859_1);
        return new String(bytes, charset.equals(UTF_8) ? ISO_8859_1 : charset);
    }
}
