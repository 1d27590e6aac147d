package io.shunt.node.server;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.List;

/**
 * Keeps resident memory in proportion to live data. The serial collector of JDK 25 lets garbage fill the old generation
 * up to {@code -Xmx}, which is sized for the largest input, before it collects it. Other collectors are left alone.
 */
final class HeapLimiter {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private final List<MemoryPoolMXBean> oldGenerations = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().equals("Tenured Gen"))
            .toList();

    /** Runs a full collection if the old generation exceeds its initial size plus twice what survived the last one. */
    void collectIfOversized() {
        for (MemoryPoolMXBean pool : oldGenerations) {
            if (pool.getUsage().getUsed()
                    > pool.getUsage().getInit() + 2 * pool.getCollectionUsage().getUsed()) {
                System.gc();
            }
        }
    }
}
