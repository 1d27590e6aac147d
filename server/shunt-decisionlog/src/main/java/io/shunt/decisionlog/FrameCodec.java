package io.shunt.decisionlog;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the frames of one segment, in order. A frame is a big-endian header and its lines. The header has a CRC32C,
 * the lines' length, the record count, the time, and the two halves of the first id. The checksum also covers the previous
 * one, so what remains of the segment's earlier use is never read as a frame. Not thread-safe.
 */
final class FrameCodec {
    static final int HEADER_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;

    private final byte[] headerBytes = new byte[HEADER_BYTES];
    private final ByteBuffer header = ByteBuffer.wrap(headerBytes);
    private final CRC32C crc = new CRC32C();
    private int previousChecksum;

    void writeFrame(Frame frame, ByteBuffer target) {
        header.position(Integer.BYTES)
                .putInt(frame.lines().remaining())
                .putInt(frame.recordCount())
                .putLong(frame.atMillis())
                .putLong(frame.firstId().runId())
                .putLong(frame.firstId().sequenceNumber());
        header.putInt(0, updateChecksum(frame.lines()));
        target.put(headerBytes).put(frame.lines().mark());
        frame.lines().reset();
    }

    /** Returns null at the first frame that is missing, incomplete or damaged. */
    @Nullable
    Frame readFrame(InputStream input, long segmentBytes) throws IOException {
        if (input.readNBytes(headerBytes, 0, HEADER_BYTES) < HEADER_BYTES) {
            return null;
        }
        int checksum = header.clear().getInt();
        int length = header.getInt();
        int recordCount = header.getInt();
        long atMillis = header.getLong();
        var firstId = new DecisionId(header.getLong(), header.getLong());
        if (length <= 0 || length > segmentBytes) {
            return null;
        }
        ByteBuffer lines = ByteBuffer.wrap(input.readNBytes(length));
        return updateChecksum(lines) == checksum ? new Frame(firstId, recordCount, atMillis, lines) : null;
    }

    private int updateChecksum(ByteBuffer lines) {
        header.putInt(0, previousChecksum);
        crc.reset();
        crc.update(headerBytes);
        crc.update(lines.mark());
        lines.reset();
        previousChecksum = (int) crc.getValue();
        return previousChecksum;
    }
}
