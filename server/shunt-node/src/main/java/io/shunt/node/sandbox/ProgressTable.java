package io.shunt.node.sandbox;

import io.shunt.worker.scoring.BatchRunner.CallState;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Memory that a worker shares with one scorer process. Each batch has a slot with the row of its running call, so the worker knows
 * that row even if the process has stalled or crashed.
 */
final class ProgressTable {
    /** Exceeds the highest concurrency plus the most overdue calls. */
    static final int SLOT_COUNT = 4_096;

    static final int NOT_STARTED = -1;

    /** One cache line. */
    private static final int SLOT_BYTES = 64;

    private static final int TRUNCATED = 1 << 30;

    /** A slot's first int is the number of calls that have started, with the bit {@link #TRUNCATED}. Its second is a {@link CallState}, and its third the
     * own time of the call in microseconds, up to the largest int. */
    private static final VarHandle STATE = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private final ByteBuffer buffer;

    private ProgressTable(Path processDirectory) throws IOException {
        try (FileChannel channel =
                FileChannel.open(getFile(processDirectory), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            buffer = channel.map(FileChannel.MapMode.READ_WRITE, 0, channel.size());
        }
    }

    static ProgressTable createTable(Path processDirectory) throws IOException {
        // A write to a sparse file's mapping could fail later.
        Files.write(getFile(processDirectory), new byte[SLOT_COUNT * SLOT_BYTES]);
        return new ProgressTable(processDirectory);
    }

    /** Opens the table in the scorer process, and deletes its file, so that its memory is freed however both processes end. */
    static ProgressTable attachTable(Path processDirectory) throws IOException {
        var table = new ProgressTable(processDirectory);
        Files.delete(getFile(processDirectory));
        return table;
    }

    private static Path getFile(Path processDirectory) {
        return processDirectory.resolve("progress");
    }

    void resetSlot(int slotIndex) {
        STATE.setVolatile(buffer, slotIndex * SLOT_BYTES, 0);
        setCallState(slotIndex, CallState.RUNNABLE);
        setOwnNanos(slotIndex, 0);
    }

    void setOwnNanos(int slotIndex, long ownNanos) {
        STATE.setVolatile(
                buffer, slotIndex * SLOT_BYTES + 2 * Integer.BYTES, Math.clamp(ownNanos / 1_000, 0, Integer.MAX_VALUE));
    }

    long getOwnNanos(int slotIndex) {
        return 1_000L * (int) STATE.getVolatile(buffer, slotIndex * SLOT_BYTES + 2 * Integer.BYTES);
    }

    @SuppressWarnings("EnumOrdinal") // Both processes run the same classes.
    void setCallState(int slotIndex, CallState state) {
        STATE.setVolatile(buffer, slotIndex * SLOT_BYTES + Integer.BYTES, state.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    CallState getCallState(int slotIndex) {
        return CallState.values()[(int) STATE.getVolatile(buffer, slotIndex * SLOT_BYTES + Integer.BYTES)];
    }

    int getRowIndex(int slotIndex) {
        return decodeRowIndex((int) STATE.getVolatile(buffer, slotIndex * SLOT_BYTES));
    }

    /** Makes the running call, or else the first one, the batch's last. Returns its row, or {@link #NOT_STARTED}. */
    int truncateBatch(int slotIndex) {
        return decodeRowIndex((int) STATE.getAndBitwiseOr(buffer, slotIndex * SLOT_BYTES, TRUNCATED));
    }

    /** Records the start of the call for {@code rowIndex}, and returns false instead if the batch ends before it. */
    boolean tryStartCall(int slotIndex, int rowIndex) {
        if (rowIndex == 0) {
            var _ = (int) STATE.getAndBitwiseOr(buffer, slotIndex * SLOT_BYTES, 1);
            return true;
        }
        return STATE.compareAndSet(buffer, slotIndex * SLOT_BYTES, rowIndex, rowIndex + 1);
    }

    private static int decodeRowIndex(int state) {
        return (state & ~TRUNCATED) - 1;
    }
}
