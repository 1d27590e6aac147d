package io.shunt.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.runtime.ThreadOperations;
import java.util.zip.CRC32;

/** Blocks and burns CPU time for each row as configured, and returns {@code CRC32(UTF-8(name + ":" + parcel)) mod 1000}. */
public final class StandInScorer implements Scorer {
    private final byte[] prefix;
    private final long costNanos;
    private final long waitNanos;
    private final ThreadOperations processor;

    public StandInScorer(String name, long costNanos, ThreadOperations processor) {
        this(name, costNanos, 0, processor);
    }

    public StandInScorer(String name, long costNanos, long waitNanos, ThreadOperations processor) {
        this.prefix = (name + ":").getBytes(UTF_8);
        this.costNanos = costNanos;
        this.waitNanos = waitNanos;
        this.processor = processor;
    }

    @Override
    public int score(Scan scan) {
        if (waitNanos > 0) {
            processor.sleep(waitNanos);
        }
        burnRowCost(processor, costNanos, scan);
        return computeScore(prefix, scan);
    }

    /** Returns a scorer with the same scores that burns no CPU. */
    public static Scorer createWithoutCost(String name) {
        byte[] prefix = (name + ":").getBytes(UTF_8);
        return scan -> computeScore(prefix, scan);
    }

    private static int computeScore(byte[] prefix, Scan scan) {
        CRC32 checksum = new CRC32();
        checksum.update(prefix);
        checksum.update(scan.parcel().getBytes(UTF_8));
        return (int) (checksum.getValue() % 1000);
    }

    /** Burns {@code costNanos} times the scan's cost factor. */
    public static void burnRowCost(ThreadOperations processor, long costNanos, Scan scan) {
        Double costFactor = scan.costFactor();
        burnRowCost(processor, costNanos, costFactor == null ? 1 : costFactor);
    }

    public static void burnRowCost(ThreadOperations processor, long costNanos, double costFactor) {
        if (costNanos > 0) {
            processor.burn(Math.round(costNanos * costFactor));
        }
    }
}
