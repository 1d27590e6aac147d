package io.shunt.decisionlog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shunt.json.JsonBuffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
    private static final byte[] PREFIX_BYTES = PREFIX.getBytes(ISO_8859_1);
    private static final byte[] LINE_END_BYTES = (SUFFIX + "\n").getBytes(ISO_8859_1);
    private static final int DIGIT_COUNT = 8;
    private static final int FIELD_LENGTH = PREFIX.length() + DIGIT_COUNT + SUFFIX.length();

    private final CRC32C crc = new CRC32C();
    /** Hexadecimal digits. The array is replaced, and never modified. */
    private byte[] previousChecksum = {};

    private boolean hasLineStart;

    LineChecksums() {}

    /** Continues after the last line of {@code predecessor}, which stays unchanged. */
    LineChecksums(LineChecksums predecessor) {
        previousChecksum = predecessor.previousChecksum;
    }

    /** Returns a bound on the size of decision records with their checksums; each record is over 8 times as long as one. */
    static long computeMaxSize(ByteBuffer lines) {
        return lines.remaining() + lines.remaining() / 8L + FIELD_LENGTH;
    }

    /** Appends {@code lines}, which are JSON objects that each end with a line feed, with their checksums. */
    void addChecksums(ByteBuffer lines, JsonBuffer output) {
        byte[] bytes = lines.array();
        int end = lines.arrayOffset() + lines.limit();
        for (int start = end - lines.remaining(); start < end; ) {
            int lineFeedIndex = JsonBuffer.findLineFeed(bytes, start, end);
            int length = lineFeedIndex - 1 - start;
            previousChecksum = computeChecksum(bytes, start, length);
            output.appendBytes(bytes, start, length);
            output.appendBytes(PREFIX_BYTES);
            output.appendBytes(previousChecksum);
            output.appendBytes(LINE_END_BYTES);
            start = lineFeedIndex + 1;
        }
    }

    static boolean hasChecksum(String line) {
        return line.startsWith(PREFIX, line.length() - FIELD_LENGTH) && line.endsWith(SUFFIX);
    }

    /** Adds a further part of the next line, whose rest {@link #verifyLine} gets. */
    void addLineStart(byte[] bytes, int length) {
        addBytes(bytes, 0, length);
        hasLineStart = true;
    }

    /** Returns the Latin-1 text {@code line} without its checksum, or null if that is missing or wrong. */
    @Nullable
    String verifyLine(String line) {
        if (!hasChecksum(line)) {
            hasLineStart = false;
            return null;
        }
        int length = line.length() - FIELD_LENGTH;
        byte[] bytes = line.getBytes(ISO_8859_1);
        byte[] expected = computeChecksum(bytes, 0, length);
        previousChecksum = Arrays.copyOfRange(bytes, length + PREFIX.length(), line.length() - SUFFIX.length());
        return Arrays.equals(previousChecksum, expected) ? line.substring(0, length) + "}" : null;
    }

    private void addBytes(byte[] bytes, int start, int length) {
        if (!hasLineStart) {
            crc.reset();
            crc.update(previousChecksum);
        }
        crc.update(bytes, start, length);
    }

    private byte[] computeChecksum(byte[] bytes, int start, int length) {
        addBytes(bytes, start, length);
        hasLineStart = false;
        byte[] digits = new byte[DIGIT_COUNT];
        for (int index = 0; index < DIGIT_COUNT; index++) {
            digits[index] =
                    (byte) HexFormat.of().toLowHexDigit((int) crc.getValue() >>> (4 * (DIGIT_COUNT - 1 - index)));
        }
        return digits;
    }
}
