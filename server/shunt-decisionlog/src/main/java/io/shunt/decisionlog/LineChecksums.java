package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shunt.json.JsonBuffer;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes or verifies the last field of each line of one file, {@code "crc32c":"0123abcd"}. It covers the previous line's
 * checksum and this line up to the field, so a missing line is detected as well as a damaged one. Not thread-safe.
 */
final class LineChecksums {
    private static final String PREFIX = ",\"crc32c\":\"";
    private static final String SUFFIX = "\"}";
    private static final int DIGIT_COUNT = 8;
    private static final int FIELD_LENGTH = PREFIX.length() + DIGIT_COUNT + SUFFIX.length();

    private final CRC32C crc = new CRC32C();
    private String previousChecksum = "";

    LineChecksums() {}

    /** Continues after the last line of {@code predecessor}, which stays unchanged. */
    LineChecksums(LineChecksums predecessor) {
        previousChecksum = predecessor.previousChecksum;
    }

    /** Returns a bound on the size of decision records with their checksums; each record is over 8 times as long as one. */
    static long computeMaxSize(ByteBuffer lines) {
        return lines.remaining() + lines.remaining() / 8L + FIELD_LENGTH;
    }

    /** Returns {@code lines}, which are JSON objects that each end with a line feed, with their checksums. */
    ByteBuffer addChecksums(ByteBuffer lines) {
        JsonBuffer output = new JsonBuffer();
        byte[] bytes = lines.array();
        int end = lines.arrayOffset() + lines.limit();
        for (int start = end - lines.remaining(), index = start; index < end; index++) {
            if (bytes[index] == '\n') {
                int length = index - 1 - start;
                previousChecksum = computeChecksum(bytes, start, length);
                output.appendBytes(bytes, start, length);
                output.appendAscii(PREFIX + previousChecksum + SUFFIX + "\n");
                start = index + 1;
            }
        }
        return ByteBuffer.wrap(output.takeBytes());
    }

    static boolean hasChecksum(String line) {
        return line.startsWith(PREFIX, line.length() - FIELD_LENGTH) && line.endsWith(SUFFIX);
    }

    /** Returns the Latin-1 text {@code line} without its checksum, or null if that is missing or wrong. */
    @Nullable
    String verifyLine(String line) {
        if (!hasChecksum(line)) {
            return null;
        }
        int length = line.length() - FIELD_LENGTH;
        String expected = computeChecksum(line.getBytes(ISO_8859_1), 0, length);
        previousChecksum = line.substring(length + PREFIX.length(), line.length() - SUFFIX.length());
        return previousChecksum.equals(expected) ? line.substring(0, length) + "}" : null;
    }

    private String computeChecksum(byte[] bytes, int start, int length) {
        crc.reset();
        crc.update(previousChecksum.getBytes(ISO_8859_1));
        crc.update(bytes, start, length);
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }
}
