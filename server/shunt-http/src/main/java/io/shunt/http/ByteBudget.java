package io.shunt.http;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;

/** Bounds the memory that all connections hold for one purpose. Thread-safe. */
final class ByteBudget {
    private final long capacityBytes;
    private long reservedBytes;

    ByteBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Throws {@code OVERLOADED} unless {@code byteCount} fits. Any amount fits while nothing else is reserved. */
    synchronized void checkAvailable(long byteCount) {
        if (reservedBytes > 0 && reservedBytes + byteCount > capacityBytes) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=memory: large transfers hold reserved_bytes=%d of capacity_bytes=%d"
                            .formatted(reservedBytes, capacityBytes));
        }
    }

    /**
     * Replaces a reservation of {@code heldBytes} with one of {@code byteCount}. A refusal releases {@code heldBytes} in
     * the same step, so that of several uploads that exhaust the budget together, one always completes.
     */
    synchronized void replaceReservation(long heldBytes, long byteCount) {
        reservedBytes -= heldBytes;
        checkAvailable(byteCount);
        reservedBytes += byteCount;
    }

    synchronized void release(long byteCount) {
        reservedBytes -= byteCount;
    }
}
