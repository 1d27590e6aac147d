package io.shunt.decisionlog.legacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the last field of each line of one file, {@code "crc32c":"0123abcd"}. It covers the previous line's
 * checksum and this line up to the field, so a missing line is detected as well as a damaged one. Not thread-safe.
 */
final class LineChecksums {
    private static final String PREFIX = ",\"crc32c\":\"";
    private static final String SUFFIX = "\"}";
    private static final int DIGIT_COUNT = 8;
    private static final int FIELD_LENGTH = PREFIX.length() + DIGIT_COUNT + SUFFIX.length();

    private final CRC32C crc = new CRC32C();
    /** Hexadecimal digits. The array is replaced, and never modified. */
    private byte[] previousChecksum = {};

    private boolean hasLineStart;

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
