package io.shunt.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/**
 * The content of one log entry: a part of a command. Ratis sends no heartbeat while an entry is in transit, so a large
 * import in one entry would cause an election.
 */
record Fragment(long commandId, int offset, int commandSize, ByteString data) {
    /** With its headers, an entry fits in eight chunks of a blob, and in half of Ratis's append buffer. */
    private static final int MAX_DATA_BYTES = 496 << 10;

    private static final byte FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = Byte.BYTES + Long.BYTES + 2 * Integer.BYTES;

    static Fragment slice(long commandId, ByteString command, int offset) {
        int end = Math.min(command.size(), offset + MAX_DATA_BYTES);
        return new Fragment(commandId, offset, command.size(), command.substring(offset, end));
    }

    static Fragment decode(ByteBuffer entry) {
        byte formatVersion = entry.get();
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "log entry format_version=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        return new Fragment(
                entry.getLong(), entry.getInt(), entry.getInt(), UnsafeByteOperations.unsafeWrap(entry.slice()));
    }

    byte[] encode() {
        ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + data.size());
        data.copyTo(entry.put(FORMAT_VERSION).putLong(commandId).putInt(offset).putInt(commandSize));
        return entry.array();
    }

    int getEndOffset() {
        return offset + data.size();
    }

    boolean isLast() {
        return getEndOffset() == commandSize;
    }
}
