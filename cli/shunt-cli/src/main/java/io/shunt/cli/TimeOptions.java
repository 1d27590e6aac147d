package io.shunt.cli;

import io.shunt.json.Rfc3339;
import java.time.Duration;
import java.time.Instant;

/** Parses the options that take an RFC 3339 time or an age. */
public final class TimeOptions {
    private TimeOptions() {}

    /** Parses an RFC 3339 time, or a delay such as {@code 30d}. */
    public static Instant parseFutureTime(String option, String text, Instant now) {
        Instant time = text.matches("\\d{1,9}[smhd]")
                ? now.plus(Duration.parse((text.endsWith("d") ? "P" : "PT") + text))
                : Rfc3339.parseTime(text);
        if (time == null) {
            throw new IllegalArgumentException(
                    option + "=\"" + text + "\", expected a time such as 2027-01-08T00:00:00Z or a delay such as 30d");
        }
        return time;
    }

    public static Instant parseTime(String option, String text, Instant now) {
        Instant time = text.matches("\\d{1,9}[smh]") ? now.minus(Duration.parse("PT" + text)) : Rfc3339.parseTime(text);
        if (time == null) {
            throw new IllegalArgumentException(
                    option + "=\"" + text + "\", expected a time such as 2027-01-07T10:15:30Z or an age such as 5m");
        }
        return time;
    }
}
