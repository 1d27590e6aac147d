package io.shunt.node.server;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps resident memory in proportion to live data. The serial collector of JDK 25 lets garbage fill the old generation
 * up to {@code -Xmx}, which is sized for the largest input, before it collects it. Other collectors are left alone.
 */
final class HeapLimiter {
    private static final long MEAN_CHECK_INTERVAL_MILLIS = 10_000;

    private final List<MemoryPoolMXBean> oldGenerations = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("Tenured Gen"))
            .toList();

    /** The interval varies, so that nodes which got the same large request do not collect at the same time. */
    static long drawCheckIntervalMillis() {
        return ThreadLocalRandom.current().nextLong(MEAN_CHECK_INTERVAL_MILLIS / 2, MEAN_CHECK_INTERVAL_MILLIS * 3 / 2);
    }

    /** Returns whether the old generation exceeds its initial size plus twice what survived the last full collection. */
    boolean isOversized() {
        return oldGenerations.stream()
                .anyMatch(pool -> pool.getUsage().getUsed()
                        > pool.getUsage().getInit()
                                + 2 * pool.getCollectionUsage().getUsed());
    }
}
