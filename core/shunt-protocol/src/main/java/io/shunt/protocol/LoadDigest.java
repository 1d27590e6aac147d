package io.shunt.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.wire.CoordinatorLoads;
import java.util.Arrays;

/** The newest known load of every coordinator. It travels as a load and an age of one byte each, so it needs no clock. */
public final class LoadDigest {
    private static final int MAX_BYTE = 255;
    private static final long AGE_UNIT_NANOS = MILLISECONDS.toNanos(5);
    private static final double LOAD_UNIT = 0.01;

    private final long epoch;
    private final byte[] loads;
    private final long[] reportedAtNanos;

    public interface EntryConsumer {
        void accept(int coordinatorIndex, double load, long ageNanos);
    }

    public LoadDigest(long epoch, int coordinatorCount) {
        this.epoch = epoch;
        loads = new byte[coordinatorCount];
        reportedAtNanos = new long[coordinatorCount];
        Arrays.fill(reportedAtNanos, Long.MIN_VALUE / 2);
    }

    public static void forEachEntry(CoordinatorLoads message, EntryConsumer consumer) {
        ByteString entries = message.getEntries();
        for (int index = 0; index < entries.size() / 2; index++) {
            int age = Byte.toUnsignedInt(entries.byteAt(2 * index + 1));
            if (age < MAX_BYTE) {
                consumer.accept(index, Byte.toUnsignedInt(entries.byteAt(2 * index)) * LOAD_UNIT, age * AGE_UNIT_NANOS);
            }
        }
    }

    public void record(int coordinatorIndex, double load, long atNanos) {
        if (atNanos > reportedAtNanos[coordinatorIndex]) {
            reportedAtNanos[coordinatorIndex] = atNanos;
            loads[coordinatorIndex] = (byte) Math.round(load / LOAD_UNIT);
        }
    }

    public void merge(CoordinatorLoads message, long sentNanos) {
        if (message.getTopologyEpoch() == epoch) {
            forEachEntry(message, (index, load, ageNanos) -> record(index, load, sentNanos - ageNanos));
        }
    }

    /** Ages are rounded up, so that an entry cannot become younger by circulating. */
    public CoordinatorLoads encode(long nowNanos) {
        byte[] entries = new byte[2 * loads.length];
        for (int index = 0; index < loads.length; index++) {
            entries[2 * index] = loads[index];
            entries[2 * index + 1] =
                    (byte) Math.min(MAX_BYTE, (nowNanos - reportedAtNanos[index]) / AGE_UNIT_NANOS + 1);
        }
        return CoordinatorLoads.newBuilder()
                .setTopologyEpoch(epoch)
                .setEntries(UnsafeByteOperations.unsafeWrap(entries))
                .build();
    }
}
