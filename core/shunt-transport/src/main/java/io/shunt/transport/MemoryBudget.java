package io.shunt.transport;

/** A limit on the bytes that all connections of one network buffer for one purpose. */
final class MemoryBudget {
    private final long limitBytes;
    private long usedBytes;

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean hasCapacityFor(long byteCount) {
        return usedBytes + byteCount <= limitBytes;
    }

    void acquire(long byteCount) {
        usedBytes += byteCount;
    }

    void release(long byteCount) {
        usedBytes -= byteCount;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    long getUsedBytes() {
        return usedBytes;
    }
}
