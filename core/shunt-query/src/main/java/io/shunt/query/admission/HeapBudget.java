package io.shunt.query.admission;

import java.util.concurrent.atomic.AtomicLong;

/** The heap of a coordinator, and how much of it the queries of all its event loops hold. Thread-safe. */
public final class HeapBudget {
    /** A loop publishes its bytes in steps of this share of the heap, so that a row writes no shared cache line. */
    private static final int STEPS_PER_HEAP = 4_096;

    private final long maxHeapBytes;
    private final AtomicLong totalBytes = new AtomicLong();

    public HeapBudget(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    public long getMaxHeapBytes() {
        return maxHeapBytes;
    }

    /** The bytes of one event loop. Only that loop calls it. */
    final class Account {
        private long publishedBytes;

        void setUsedBytes(long usedBytes) {
            if (Math.abs(usedBytes - publishedBytes) > maxHeapBytes / STEPS_PER_HEAP) {
                totalBytes.addAndGet(usedBytes - publishedBytes);
                publishedBytes = usedBytes;
            }
        }

        long getOtherLoopsBytes() {
            return totalBytes.get() - publishedBytes;
        }
    }
}
