package io.shunt.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.protocol.StepCounter;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Repairs UTF-8 that was decoded in an encoding that cannot be a {@link CodePage}: one with several bytes for a character, or one in
 * which a change of case makes ordinary words valid UTF-8.
 */
final class ExactEncodings {
    static final List<Charset> MULTI_BYTE_CHARSETS = Stream.of("windows-31j", "EUC-JP", "GBK", "Big5", "x-windows-949")
            .map(Charset::forName)
            .toList();

    private static final List<Charset> CHARSETS = Stream.concat(
                    MULTI_BYTE_CHARSETS.stream(),
                    Stream.of("x-windows-874", "ISO-8859-5", "IBM855").map(Charset::forName))
            .toList();

    /** In each of them, a misdecoded letter has a character from here on. */
    private static final char MIN_CHARACTER = '\u0400';

    private ExactEncodings() {}

    static boolean mayBeMisdecoded(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) >= MIN_CHARACTER) {
                return true;
            }
        }
        return false;
    }

    /** Adds the text of each encoding in which all of {@code text} is valid UTF-8. */
    static void addRepairs(String text, Set<String> decodings, StepCounter steps) {
        if (!mayBeMisdecoded(text)) {
            return;
        }
        steps.addSteps(CHARSETS.size() * text.length());
        for (Charset charset : CHARSETS) {
            byte[] bytes = text.getBytes(charset);
            String repaired = new String(bytes, UTF_8);
            if (repaired.indexOf('\uFFFD') < 0 && new String(bytes, charset).equals(text)) {
                decodings.add(repaired);
            }
        }
    }
}
