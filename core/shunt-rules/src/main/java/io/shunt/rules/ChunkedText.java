package io.shunt.rules;

import java.util.Arrays;

/** Growable text. Unlike one {@link StringBuilder}, it never needs much more memory than its content. */
final class ChunkedText implements CharSequence {
    private static final int CHUNK_BITS = 18;
    private static final int CHUNK_LENGTH = 1 << CHUNK_BITS;

    /** All but the last are full. */
    private StringBuilder[] chunks;

    private int length;

    ChunkedText(int capacity) {
        chunks = new StringBuilder[] {new StringBuilder(Math.min(capacity, CHUNK_LENGTH))};
    }

    void append(String text) {
        for (int start = 0, end; start < text.length(); start = end) {
            int chunkIndex = length >>> CHUNK_BITS;
            if (chunkIndex == chunks.length) {
                chunks[chunkIndex - 1].trimToSize();
                chunks = Arrays.copyOf(chunks, chunkIndex + 1);
                chunks[chunkIndex] = new StringBuilder(CHUNK_LENGTH);
            }
            end = Math.min(text.length(), start + CHUNK_LENGTH - chunks[chunkIndex].length());
            chunks[chunkIndex].append(text.substring(start, end));
            length += end - start;
        }
    }

    @Override
    public int length() {
        return length;
    }

    @Override
    public char charAt(int index) {
        return chunks[index >>> CHUNK_BITS].charAt(index & (CHUNK_LENGTH - 1));
    }

    @Override
    public String subSequence(int start, int end) {
        int offset = start & (CHUNK_LENGTH - 1);
        if (start < end && offset + end - start <= CHUNK_LENGTH) {
            return chunks[start >>> CHUNK_BITS].substring(offset, offset + end - start);
        }
        var text = new StringBuilder(end - start);
        for (int index = start; index < end; index = start + text.length()) {
            text.append(subSequence(index, Math.min(end, (index | (CHUNK_LENGTH - 1)) + 1)));
        }
        return text.toString();
    }

    @Override
    public String toString() {
        return subSequence(0, length);
    }
}
