package io.shunt.protocol.codec;

import static io.shunt.protocol.codec.ScanColumns.DICTIONARY_FIELDS;
import static io.shunt.protocol.wire.ScanRecord.COST_FACTOR_FIELD_NUMBER;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Encodes {@link ScanColumns}. The form cannot hold every scan, such as one whose {@code value_cents} exceeds 32 bits, so the caller
 * must compare the decoded rows with its own. Not thread-safe.
 */
public final class ScanColumnsEncoder {
    private final ScanParser parser = new ScanParser();
    private final ValueDictionary[] dictionaries = new ValueDictionary[DICTIONARY_FIELDS.length];
    private final char[][] valueIndexes;
    private final int[] weights;
    private final int[] values;
    private final long[] times;
    private final long[] keyHighs;
    private final long[] keyLows;
    private int rowCount;

    /** {@code maxRowCount} is at most 65,536. */
    public ScanColumnsEncoder(int maxRowCount) {
        Arrays.setAll(dictionaries, _ -> new ValueDictionary());
        valueIndexes = new char[DICTIONARY_FIELDS.length][maxRowCount];
        weights = new int[maxRowCount];
        values = new int[maxRowCount];
        times = new long[maxRowCount];
        keyHighs = new long[maxRowCount];
        keyLows = new long[maxRowCount];
    }

    public void clear() {
        Arrays.stream(dictionaries).forEach(ValueDictionary::clear);
        rowCount = 0;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns false, and adds nothing, if the payload in a range of {@code bytes} is not a canonical scan. */
    public boolean tryAddRow(long keyHigh, long keyLow, long epochNanos, byte[] bytes, int offset, int length) {
        ScanFields fields = parser.tryLocateFields(bytes, offset, length);
        if (fields == null) {
            return false;
        }
        for (int column = 0; column < DICTIONARY_FIELDS.length; column++) {
            int field = DICTIONARY_FIELDS[column];
            boolean isText = field != COST_FACTOR_FIELD_NUMBER;
            // The cost factor is the last field.
            int start = isText ? fields.getStart(field) : length - (fields.has(field) ? Double.BYTES : 0);
            int end = isText ? fields.getEnd(field) : length;
            valueIndexes[column][rowCount] = (char) dictionaries[column].addValue(fields.getBytes(), start, end);
        }
        weights[rowCount] = (int) fields.getWeightG();
        values[rowCount] = (int) fields.getValueCents();
        times[rowCount] = epochNanos;
        keyHighs[rowCount] = keyHigh;
        keyLows[rowCount++] = keyLow;
        return true;
    }

    public byte[] encodeDictionaries() {
        ByteBuffer output = ByteBuffer.allocate(Arrays.stream(dictionaries)
                        .mapToInt(dictionary ->
                                Integer.BYTES + Character.BYTES * dictionary.size() + dictionary.getByteCount())
                        .sum())
                .order(ByteOrder.LITTLE_ENDIAN);
        for (ValueDictionary dictionary : dictionaries) {
            output.putInt(dictionary.size());
            for (int index = 0; index < dictionary.size(); index++) {
                output.putChar((char) dictionary.getLength(index));
            }
            output.put(dictionary.getBytes(), 0, dictionary.getByteCount());
        }
        return output.array();
    }

    public byte[] encodeRows() {
        int rowBytes = Arrays.stream(dictionaries).mapToInt(this::getIndexBytes).sum();
        ByteBuffer output = ByteBuffer.allocate(rowCount * (rowBytes + 2 * Integer.BYTES + 3 * Long.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int column = 0; column < dictionaries.length; column++) {
            int indexBytes = getIndexBytes(dictionaries[column]);
            if (indexBytes == Character.BYTES) {
                output.asCharBuffer().put(valueIndexes[column], 0, rowCount);
            } else if (indexBytes == Byte.BYTES) {
                narrowIndexes(valueIndexes[column], output.array(), output.position());
            }
            output.position(output.position() + indexBytes * rowCount);
        }
        output.asIntBuffer().put(weights, 0, rowCount).put(values, 0, rowCount);
        output.position(output.position() + 2 * Integer.BYTES * rowCount)
                .asLongBuffer()
                .put(times, 0, rowCount)
                .put(keyHighs, 0, rowCount)
                .put(keyLows, 0, rowCount);
        return output.array();
    }

    private void narrowIndexes(char[] indexes, byte[] output, int offset) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            output[offset + rowIndex] = (byte) indexes[rowIndex];
        }
    }

    private int getIndexBytes(ValueDictionary dictionary) {
        return ScanColumns.getIndexBytes(dictionary.size(), rowCount);
    }
}
