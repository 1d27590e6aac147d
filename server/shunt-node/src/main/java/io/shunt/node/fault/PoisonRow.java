package io.shunt.node.fault;

import io.shunt.protocol.runtime.ThreadOperations;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The mark of a scan on which the scorers of every node with fault injection take {@code durationNanos}. */
public record PoisonRow(boolean spins, long durationNanos) {
    private static final String PREFIX = "POISON-";
    private static final Pattern ID_PATTERN = Pattern.compile(PREFIX + "(SPIN|SLEEP)-([0-9]{1,18})");

    /** Returns null unless {@code scanId} is a result of {@link #toScanId}. */
    public static @Nullable PoisonRow parse(String scanId) {
        Matcher matcher = scanId.startsWith(PREFIX) ? ID_PATTERN.matcher(scanId) : null;
        return matcher != null && matcher.matches()
                ? new PoisonRow(matcher.group(1).equals("SPIN"), Long.parseLong(matcher.group(2)))
                : null;
    }

    public String toScanId() {
        return PREFIX + (spins ? "SPIN-" : "SLEEP-") + durationNanos;
    }

    void stallThread(ThreadOperations processor) {
        if (spins) {
            processor.spin(durationNanos);
        } else {
            processor.sleep(durationNanos);
        }
    }
}
