package io.shunt.workload.generator;

import io.shunt.node.fault.PoisonRow;
import io.shunt.workload.Workload;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The scans of {@code cost.poison_rows}: one in the middle of each interval, in a random stream. */
final class PoisonScans {
    private final NavigableMap<Long, PoisonRow> poisonByScanId = new TreeMap<>();

    /** {@code getScanId} maps a stream and a time to a scan id. */
    PoisonScans(Workload workload, ToLongBiFunction<Integer, Long> getScanId) {
        Workload.PoisonRows rows = workload.cost().poisonRows();
        if (rows == null) {
            return;
        }
        RandomGenerator random = workload.createRandom("poison rows", 0);
        for (long timeNanos = rows.everyNanos().drawLong(random) / 2;
                timeNanos < workload.durationNanos();
                timeNanos += rows.everyNanos().drawLong(random)) {
            poisonByScanId.put(
                    getScanId.applyAsLong(random.nextInt(workload.scans().streamCount()), timeNanos),
                    new PoisonRow(
                            /* spins= */ poisonByScanId.size() % 2 == 1,
                            rows.blockNanos().drawLong(random)));
        }
    }

    @Nullable
    PoisonRow findPoison(long scanId) {
        return poisonByScanId.get(scanId);
    }

    NavigableSet<Long> getScanIds() {
        return poisonByScanId.navigableKeySet();
    }
}
