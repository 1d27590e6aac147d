package io.shunt.decisionlog.legacy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Splits a stream into Latin-1 lines, and holds only the start and the end of one that exceeds a limit. */
final class LineReader {
    /** Exceeds the JSON form of any scan, which ends its record. */
    static final int TAIL_BYTES = 256 << 10;

    static final int HEAD_BYTES = 1 << 10;

    /**
     * A line without its line feed.
     *
     * @param head empty if {@code tail} is the whole line
     */
    record Line(String head, String tail, long length) {
        boolean isShortened() {
            return !head.isEmpty();
        }
    }

    private final InputStream input;
    private final int maxLineBytes;
    private byte[] buffer = new byte[64 << 10];
    private int start;
    private int end;

    LineReader(InputStream input, int maxLineBytes) {
        this.input = input;
        this.maxLineBytes = Math.max(maxLineBytes, 2 * TAIL_BYTES);
    }

    /** Returns null at the end. Everything before the line's tail goes to {@code onOmitted}, as the start of an array. */
    @Nullable
    Line readLine(ObjIntConsumer<byte[]> onOmitted) throws IOException {
        String head = "";
        long omittedLength = 0;
        int length = 0;
        while (true) {
            while (start + length < end && buffer[start + length] != '\n') {
                length++;
            }
            if (start + length < end) {
                break;
            }
            System.arraycopy(buffer, start, buffer, 0, length);
            if (length >= maxLineBytes) {
                head = head.isEmpty() ? new String(buffer, 0, HEAD_BYTES, ISO_8859_1) : head;
                onOmitted.accept(buffer, length - TAIL_BYTES);
                omittedLength += length - TAIL_BYTES;
                System.arraycopy(buffer, length - TAIL_BYTES, buffer, 0, TAIL_BYTES);
                length = TAIL_BYTES;
            } else if (length == buffer.length) {
                buffer = Arrays.copyOf(buffer, (int) Math.min(2L * length, maxLineBytes));
            }
            start = 0;
            end = length + input.readNBytes(buffer, length, buffer.length - length);
            if (end == 0) {
                return null;
            }
            if (end == length) {
                break;
            }
        }
        var line = new Line(head, new String(buffer, start, length, ISO_8859_1), omittedLength + length);
        start = Math.min(end, start + length + 1);
        return line;
    }
}
