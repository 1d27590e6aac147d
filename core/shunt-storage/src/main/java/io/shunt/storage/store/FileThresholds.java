package io.shunt.storage.store;

import java.time.Duration;

/**
 * The sizes and times at which a store starts a segment, writes a table and scrubs a file. The simulator lowers them.
 *
 * @param minTableAge most sweeps read newer rows, which need no decompression
 * @param minTableRetention with a shorter retention, a table would expire before it has repaid its CPU time
 */
public record FileThresholds(
        int targetSegmentBytes,
        int minTableSourceBytes,
        int targetTableSourceBytes,
        Duration minTableAge,
        Duration minTableRetention,
        Duration scrubInterval) {
    public static final FileThresholds DEFAULT = new FileThresholds(
            4 << 20, 16 << 20, 64 << 20, Duration.ofMinutes(10), Duration.ofMinutes(30), Duration.ofSeconds(30));
}
