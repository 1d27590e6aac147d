package io.shunt.query.admission;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.Lane;
import java.util.ArrayList;
import java.util.List;

/** Bounds the heap that the rows of all running queries hold. Sweeps leave a quarter of it to screens. */
public final class MemoryBudget {
    /** The objects that a row needs besides its payload. */
    public static final int ROW_OVERHEAD_BYTES = 200;

    private final long limitBytes;
    private final HeapBudget.Account account;
    /** Those that hold bytes. A hash set would compute two identity hashes for each screen. */
    private final List<Reservation> reservations = new ArrayList<>();

    private long usedBytes;
    private long sweepBytes;

    /** The queries of all event loops that share {@code heap} may hold half of it. */
    public MemoryBudget(HeapBudget heap) {
        this.limitBytes = heap.getMaxHeapBytes() / 2;
        this.account = heap.new Account();
    }

    /** Bytes that one query holds, and releases together. */
    public final class Reservation {
        private final Lane lane;
        private final Object queryKey;
        private long heldBytes;
        private int index = -1;

        private Reservation(Lane lane, Object queryKey) {
            this.lane = lane;
            this.queryKey = queryKey;
        }

        /** Holds {@code bytes} more, or throws {@link ShuntException}. */
        public void reserve(long bytes) {
            long allowedBytes = lane == Lane.SWEEP ? limitBytes / 4 * 3 : limitBytes;
            long processBytes = usedBytes + account.getOtherLoopsBytes();
            if (bytes <= 0 || processBytes + bytes <= allowedBytes) {
                addBytes(bytes);
            } else if (sumQueryBytes() + bytes > allowedBytes) {
                throw new ShuntException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the query needs over %d MiB of coordinator memory; select fewer rows"
                                .formatted(allowedBytes >> 20));
            } else {
                throw new ShuntException(
                        ErrorCode.OVERLOADED,
                        "cause=memory: running queries hold %d MiB".formatted(processBytes >> 20));
            }
        }

        private long sumQueryBytes() {
            return reservations.stream()
                    .filter(other -> other.queryKey.equals(queryKey))
                    .mapToLong(other -> other.heldBytes)
                    .sum();
        }

        public void release() {
            addBytes(-heldBytes);
            if (index >= 0) {
                Reservation last = reservations.removeLast();
                if (!equals(last)) {
                    last.index = index;
                    reservations.set(index, last);
                }
                index = -1;
            }
        }

        private void addBytes(long bytes) {
            if (index < 0 && bytes != 0) {
                index = reservations.size();
                reservations.add(this);
            }
            heldBytes += bytes;
            usedBytes += bytes;
            account.setUsedBytes(usedBytes);
            sweepBytes += lane == Lane.SWEEP ? bytes : 0;
        }
    }

    /** A query is too large, and not merely refused for now, if all reservations with its {@code queryKey} do not fit. */
    public Reservation createReservation(Lane lane, Object queryKey) {
        return new Reservation(lane, queryKey);
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getUsedBytes(Lane lane) {
        return lane == Lane.SWEEP ? sweepBytes : usedBytes - sweepBytes;
    }
}
