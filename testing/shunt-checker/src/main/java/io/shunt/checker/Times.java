package io.shunt.checker;

import java.util.Locale;

/** Formats the times of a history for messages. */
final class Times {
    private Times() {}

    static String format(long timeNanos) {
        return String.format(Locale.ROOT, "%.6f s", timeNanos / 1e9);
    }
}
