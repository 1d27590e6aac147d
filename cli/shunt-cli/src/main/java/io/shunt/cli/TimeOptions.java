package io.shunt.cli;

import io.shunt.json.Rfc3339;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;

/** Parses the options that take an RFC 3339 time or an age. */
public final class TimeOptions {
    private static final Pattern DURATION = Pattern.compile("\\d{1,9}[smhd]");

    private TimeOptions() {}

    /** Parses an RFC 3339 time, or a delay such as {@code 30d}. */
    public static Instant parseFutureTime(String option, String text, Instant now) {
        Instant time = DURATION.matcher(text).matches() ? now.plus(parseDuration(text)) : Rfc3339.parseTime(text);
        if (time == null) {
            throw new UsageException(
                    option + "=\"" + text + "\", expected a time such as 2027-01-08T00:00:00Z or a delay such as 30d");
        }
        return time;
    }

    public static Instant parseTime(String option, String text, Instant now) {
        Instant time = DURATION.matcher(text).matches() ? now.minus(parseDuration(text)) : Rfc3339.parseTime(text);
        if (time == null) {
            throw new UsageException(option + "=\"" + text
                    + "\", expected a time such as 2027-01-07T10:15:30Z or an age such as 5m or 7d");
        }
        return time;
    }

    private static Duration parseDuration(String text) {
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
}
