package io.shunt.json;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the {@code date-time} production of RFC 3339, and also the offsets {@code +0100} and {@code +01} and the decimal
 * comma of ISO 8601. The ISO formatters of {@code java.time} differ from it: they accept a missing seconds field, and
 * refuse offsets over 18 hours and fractions of over nine digits.
 */
public final class Rfc3339 {
    private static final Pattern TIME =
            Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)[Tt ](\\d\\d):(\\d\\d):(\\d\\d)(?:[.,](\\d{1,9})\\d*+)?"
                    + "(?:[Zz]|([+-])([01]\\d|2[0-3])(?::?([0-5]\\d))?)");

    private Rfc3339() {}

    /**
     * Returns null if {@code text} is not a valid time. Digits below a nanosecond are truncated, and a leap second
     * counts as the second before it.
     */
    public static @Nullable Instant parseTime(String text) {
        Matcher match = TIME.matcher(text);
        if (!match.matches()) {
            return null;
        }
        int nano = parseGroup(text, match, 7);
        for (int digitCount = match.end(7) - match.start(7); digitCount < 9; digitCount++) {
            nano *= 10;
        }
        int second = parseGroup(text, match, 6);
        long offsetSeconds = parseGroup(text, match, 9) * 3600L + parseGroup(text, match, 10) * 60L;
        try {
            return LocalDateTime.of(
                            parseGroup(text, match, 1),
                            parseGroup(text, match, 2),
                            parseGroup(text, match, 3),
                            parseGroup(text, match, 4),
                            parseGroup(text, match, 5),
                            second == 60 ? 59 : second,
                            nano)
                    .toInstant(ZoneOffset.UTC)
                    .minusSeconds("-".equals(match.group(8)) ? -offsetSeconds : offsetSeconds);
        } catch (DateTimeException e) {
            return null;
        }
    }

    private static int parseGroup(String text, Matcher match, int group) {
        return match.start(group) < 0 ? 0 : Integer.parseInt(text, match.start(group), match.end(group), 10);
    }
}
