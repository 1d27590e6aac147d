package io.shunt.decisionlog.spool;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Writes the frames of one file in order, each after a CRC32C and a length. The checksum also covers the previous one, so what
 * remains of the file's earlier use is never read as a frame. Not thread-safe.
 */
final class FrameCodec {
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    private final CRC32C crc = new CRC32C();
    private int previousChecksum;

    void writeFrame(ByteString frame, ByteBuffer target) {
        target.putInt(updateChecksum(frame)).putInt(frame.size());
        frame.copyTo(target);
    }

    static int countBytes(List<ByteString> frames) {
        return frames.stream().mapToInt(frame -> HEADER_BYTES + frame.size()).sum();
    }

    /** Returns the frames before the first that is missing, incomplete or damaged. */
    static List<ByteString> readFrames(byte[] content) {
        var codec = new FrameCodec();
        List<ByteString> frames = new ArrayList<>();
        for (ByteBuffer input = ByteBuffer.wrap(content); input.remaining() >= HEADER_BYTES; ) {
            int checksum = input.getInt();
            int length = input.getInt();
            if (length <= 0 || length > input.remaining()) {
                break;
            }
            ByteString frame = ByteString.copyFrom(input, length);
            if (codec.updateChecksum(frame) != checksum) {
                break;
            }
            frames.add(frame);
        }
        return frames;
    }

    private int updateChecksum(ByteString frame) {
        crc.reset();
        crc.update(header.clear().putInt(previousChecksum).putInt(frame.size()).array());
        crc.update(frame.toByteArray());
        previousChecksum = (int) crc.getValue();
        return previousChecksum;
    }
}
