package io.shunt.json;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/** A growable buffer of JSON text in UTF-8. The caller supplies the structure. Not thread-safe. */
public final class JsonBuffer {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101_0101_0101_0101L;

    private byte[] buffer = {};
    private int size;

    public void clear() {
        size = 0;
    }

    public void writeTo(OutputStream target) throws IOException {
        target.write(buffer, 0, size);
    }

    /**
     * Appends UTF-8 text in quotes, or returns false and appends nothing if it needs an escape. It reads whole words, so
     * {@code bytes} must extend 7 bytes past the text.
     */
    public boolean tryAppendString(byte[] bytes, int start, int length) {
        reserve(length + 1 + Long.BYTES);
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            long word = (long) WORD.get(bytes, start + offset);
            if (findEscapedByte(word) < Math.min(Long.BYTES, length - offset)) {
                return false;
            }
            WORD.set(buffer, size + 1 + offset, word);
        }
        buffer[size] = '"';
        buffer[size + 1 + length] = '"';
        size += length + 2;
        return true;
    }

    public void appendNumber(long value) {
        if (value < 0 || value > Integer.MAX_VALUE) {
            appendAscii(Long.toString(value));
            return;
        }
        int digitCount = 1;
        for (long limit = 10; limit <= value; limit *= 10) {
            digitCount++;
        }
        reserve(digitCount);
        for (int index = digitCount - 1, rest = (int) value; index >= 0; index--, rest /= 10) {
            buffer[size + index] = (byte) ('0' + rest % 10);
        }
        size += digitCount;
    }

    public void appendHex(long value) {
        reserve(Long.SIZE / 4);
        for (int shift = Long.SIZE - 4; shift >= 0; shift -= 4) {
            buffer[size++] = (byte) HexFormat.of().toLowHexDigit((int) (value >>> shift));
        }
    }

    private void appendAscii(String text) {
        reserve(text.length());
        for (int index = 0; index < text.length(); index++) {
            buffer[size++] = (byte) text.charAt(index);
        }
    }

    public void appendBytes(byte[] bytes) {
        appendBytes(bytes, 0, bytes.length);
    }

    public void appendBytes(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
    }

    private void reserve(int length) {
        if (size + length > buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * (size + length));
        }
    }

    /** Returns the index of the first control character, quote or backslash in {@code word}, or 8. */
    private static int findEscapedByte(long word) {
        long flags = flagBytesBelow(word, ' ')
                | flagBytesBelow(word ^ ONES * '"', 1)
                | flagBytesBelow(word ^ ONES * '\\', 1);
        return Long.numberOfTrailingZeros(flags) / Byte.SIZE;
    }

    /** Sets the high bit of the first byte that is below {@code limit}, and perhaps of later ones. */
    private static long flagBytesBelow(long word, int limit) {
        return (word - ONES * limit) & ~word & ONES << 7;
    }
}
