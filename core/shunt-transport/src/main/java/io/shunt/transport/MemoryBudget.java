package io.shunt.transport;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the bytes that all connections of one node or client buffer for one purpose. Each event loop has its own instance. */
final class MemoryBudget {
    private final long limitBytes;
    private final AtomicLong totalBytes;
    private long usedBytes;

    MemoryBudget(long limitBytes) {
        this(limitBytes, new AtomicLong());
    }

    private MemoryBudget(long limitBytes, AtomicLong totalBytes) {
        this.limitBytes = limitBytes;
        this.totalBytes = totalBytes;
    }

    /** Returns the instance of another event loop, which shares the limit. */
    MemoryBudget createShare() {
        return new MemoryBudget(limitBytes, totalBytes);
    }

    boolean hasCapacityFor(long byteCount) {
        return totalBytes.get() + byteCount <= limitBytes;
    }

    void acquire(long byteCount) {
        usedBytes += byteCount;
        totalBytes.addAndGet(byteCount);
    }

    void release(long byteCount) {
        acquire(-byteCount);
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the bytes of this event loop. */
    long getUsedBytes() {
        return usedBytes;
    }
}
