package io.shunt.node.sandbox;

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

    private static final VarHandle ROW_INDEX =
            MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.nativeOrder());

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

    int getRowIndex(int slotIndex) {
        return (int) ROW_INDEX.getAcquire(buffer, slotIndex * SLOT_BYTES);
    }

    void setRowIndex(int slotIndex, int rowIndex) {
        ROW_INDEX.setRelease(buffer, slotIndex * SLOT_BYTES, rowIndex);
    }
}
