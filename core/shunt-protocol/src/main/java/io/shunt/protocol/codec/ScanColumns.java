package io.shunt.protocol.codec;

import static io.shunt.protocol.wire.ScanRecord.COST_FACTOR_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.DESCRIPTION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.ID_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.SCANNED_AT_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.STATION_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.VALUE_CENTS_FIELD_NUMBER;
import static io.shunt.protocol.wire.ScanRecord.WEIGHT_G_FIELD_NUMBER;

import com.google.protobuf.WireFormat;
import io.shunt.protocol.wire.Time;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A view of scans that are stored by field, so that a reader tests each distinct value once, and parses no row. A field is named by
 * its number in {@link io.shunt.protocol.wire.ScanRecord}. Each text field and {@code cost_factor} has a dictionary, in which an
 * absent value is empty. The encoding has two little-endian parts, of which only the first repays a compression. Not thread-safe.
 *
 * <pre>
 * dictionaries   for each: int32 value count | uint16 length of each value | the values, in order of first use
 * rows           for each dictionary: the value index of each row, in {@link #getIndexBytes} bytes
 *                int32 weight_g, int32 value_cents, int64 scanned_at, int64 key high and int64 key low: each for all rows
 * </pre>
 */
public final class ScanColumns {
    static final int[] DICTIONARY_FIELDS = IntStream.rangeClosed(STATION_FIELD_NUMBER, COST_FACTOR_FIELD_NUMBER)
            .filter(field -> field != SCANNED_AT_FIELD_NUMBER
                    && field != WEIGHT_G_FIELD_NUMBER
                    && field != VALUE_CENTS_FIELD_NUMBER)
            .toArray();

    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    /** Bounds the tags, lengths and numbers of one payload. */
    private static final int MAX_OVERHEAD_BYTES = 128;

    private final Dictionary[] dictionaryByField = new Dictionary[COST_FACTOR_FIELD_NUMBER + 1];
    private byte[] values = {};
    private byte[] rows = {};
    private int rowCount;
    private int weightsOffset;
    private int timesOffset;
    private byte[] payload = {};

    private static final class Dictionary {
        int valueCount;
        /** The offset of each value, and the end of the last. */
        int[] valueOffsets = {};

        int indexBytes;
        int indexesOffset;
    }

    public ScanColumns() {
        Arrays.setAll(dictionaryByField, _ -> new Dictionary());
    }

    /** With one value, or one for each row, the indexes are implicit. */
    static int getIndexBytes(int valueCount, int rowCount) {
        if (valueCount == 1 || valueCount == rowCount) {
            return 0;
        }
        return valueCount <= 1 << Byte.SIZE ? Byte.BYTES : Character.BYTES;
    }

    /** Makes this a view of the parts that {@link ScanColumnsEncoder} has returned. The arrays must not change while it is used. */
    public void load(int newRowCount, byte[] dictionaries, byte[] rowBytes, int rowsOffset) {
        rowCount = newRowCount;
        values = dictionaries;
        rows = rowBytes;
        int dictionaryOffset = 0;
        int offset = rowsOffset;
        for (int field : DICTIONARY_FIELDS) {
            Dictionary dictionary = dictionaryByField[field];
            dictionaryOffset = loadDictionary(dictionary, dictionaryOffset);
            dictionary.indexBytes = getIndexBytes(dictionary.valueCount, rowCount);
            dictionary.indexesOffset = offset;
            offset += dictionary.indexBytes * rowCount;
        }
        weightsOffset = offset;
        timesOffset = offset + 2 * Integer.BYTES * rowCount;
    }

    /** Returns the end of the dictionary at {@code offset}. */
    private int loadDictionary(Dictionary dictionary, int offset) {
        int valueCount = (int) INTS.get(values, offset);
        if (dictionary.valueOffsets.length <= valueCount) {
            dictionary.valueOffsets = new int[valueCount + valueCount / 4 + 1];
        }
        dictionary.valueCount = valueCount;
        int[] valueOffsets = dictionary.valueOffsets;
        int lengthsOffset = offset + Integer.BYTES;
        int valueOffset = lengthsOffset + Character.BYTES * valueCount;
        for (int index = 0; index < valueCount; index++) {
            valueOffsets[index] = valueOffset;
            valueOffset += (char) CHARS.get(values, lengthsOffset + Character.BYTES * index);
        }
        valueOffsets[valueCount] = valueOffset;
        return valueOffset;
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getValueCount(int field) {
        return dictionaryByField[field].valueCount;
    }

    /** Returns the array that has the UTF-8 text of all values. The caller must not modify it. */
    public byte[] getValueBytes() {
        return values;
    }

    /** Returns the offset of each value of {@code field}, and then the end of the last. The caller must not modify the array. */
    public int[] getValueOffsets(int field) {
        return dictionaryByField[field].valueOffsets;
    }

    public int getValueIndex(int field, int rowIndex) {
        Dictionary dictionary = dictionaryByField[field];
        if (dictionary.indexBytes == 0) {
            return dictionary.valueCount == 1 ? 0 : rowIndex;
        }
        return dictionary.indexBytes == Byte.BYTES
                ? Byte.toUnsignedInt(rows[dictionary.indexesOffset + rowIndex])
                : (char) CHARS.get(rows, dictionary.indexesOffset + Character.BYTES * rowIndex);
    }

    /** Sets the first {@code count} of {@code valueIndexes} to the {@link #getValueIndex} of the same elements of {@code rowIndexes}. */
    public void getValueIndexes(int field, int[] rowIndexes, int count, int[] valueIndexes) {
        Dictionary dictionary = dictionaryByField[field];
        int offset = dictionary.indexesOffset;
        if (dictionary.indexBytes == Character.BYTES) {
            for (int index = 0; index < count; index++) {
                valueIndexes[index] = (char) CHARS.get(rows, offset + Character.BYTES * rowIndexes[index]);
            }
        } else if (dictionary.indexBytes == Byte.BYTES) {
            for (int index = 0; index < count; index++) {
                valueIndexes[index] = Byte.toUnsignedInt(rows[offset + rowIndexes[index]]);
            }
        } else if (dictionary.valueCount == 1) {
            Arrays.fill(valueIndexes, 0, count, 0);
        } else {
            System.arraycopy(rowIndexes, 0, valueIndexes, 0, count);
        }
    }

    /** Returns {@link ScanFields#ABSENT} if the scan has none. */
    public int getWeightG(int rowIndex) {
        return (int) INTS.get(rows, weightsOffset + Integer.BYTES * rowIndex);
    }

    /** Returns {@link ScanFields#ABSENT} if the scan has none. */
    public int getValueCents(int rowIndex) {
        return (int) INTS.get(rows, weightsOffset + Integer.BYTES * (rowCount + rowIndex));
    }

    public long getEpochNanos(int rowIndex) {
        return (long) LONGS.get(rows, timesOffset + Long.BYTES * rowIndex);
    }

    public long getKeyHigh(int rowIndex) {
        return (long) LONGS.get(rows, timesOffset + Long.BYTES * (rowCount + rowIndex));
    }

    public long getKeyLow(int rowIndex) {
        return (long) LONGS.get(rows, timesOffset + Long.BYTES * (2 * rowCount + rowIndex));
    }

    /** Returns the array that starts with the result of the last {@link #encodePayload}. */
    public byte[] getPayload() {
        return payload;
    }

    /** Encodes a row as {@link ScanCodec#encode} would, and returns the length. */
    public int encodePayload(int rowIndex) {
        int offset = writeValue(STATION_FIELD_NUMBER, rowIndex, 0);
        offset = writeTime(getEpochNanos(rowIndex), offset);
        for (int field = ID_FIELD_NUMBER; field <= DESCRIPTION_FIELD_NUMBER; field++) {
            offset = writeValue(field, rowIndex, offset);
        }
        if (getWeightG(rowIndex) != ScanFields.ABSENT) {
            offset = writeNumber(WEIGHT_G_FIELD_NUMBER, getWeightG(rowIndex), offset);
        }
        if (getValueCents(rowIndex) != ScanFields.ABSENT) {
            offset = writeNumber(VALUE_CENTS_FIELD_NUMBER, getValueCents(rowIndex), offset);
        }
        return writeValue(COST_FACTOR_FIELD_NUMBER, rowIndex, offset);
    }

    /** Like the other writers, it returns the end of what it has written at {@code offset}. It also reserves space for those. */
    private int writeValue(int field, int rowIndex, int offset) {
        int[] valueOffsets = dictionaryByField[field].valueOffsets;
        int valueIndex = getValueIndex(field, rowIndex);
        int length = valueOffsets[valueIndex + 1] - valueOffsets[valueIndex];
        if (payload.length < offset + length + MAX_OVERHEAD_BYTES) {
            payload = Arrays.copyOf(payload, 2 * (offset + length + MAX_OVERHEAD_BYTES));
        }
        if (length == 0) {
            return offset;
        }
        int start = offset + 1;
        if (field == COST_FACTOR_FIELD_NUMBER) {
            writeTag(field, WireFormat.WIRETYPE_FIXED64, offset);
        } else {
            writeTag(field, WireFormat.WIRETYPE_LENGTH_DELIMITED, offset);
            start = writeVarint(length, start);
        }
        System.arraycopy(values, valueOffsets[valueIndex], payload, start, length);
        return start + length;
    }

    private int writeTime(long epochNanos, int offset) {
        long epochSecond = Math.floorDiv(epochNanos, NANOS_PER_SECOND);
        long nano = epochNanos - epochSecond * NANOS_PER_SECOND;
        int end = offset + 2;
        if (epochSecond != 0) {
            end = writeNumber(Time.EPOCH_SECOND_FIELD_NUMBER, epochSecond, end);
        }
        if (nano != 0) {
            end = writeNumber(Time.NANO_FIELD_NUMBER, nano, end);
        }
        writeTag(SCANNED_AT_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED, offset);
        payload[offset + 1] = (byte) (end - offset - 2);
        return end;
    }

    private int writeNumber(int field, long value, int offset) {
        writeTag(field, WireFormat.WIRETYPE_VARINT, offset);
        return writeVarint(value, offset + 1);
    }

    /** Every field number is below 16, so its tag is one byte. */
    private void writeTag(int field, int wireType, int offset) {
        payload[offset] = (byte) (field << 3 | wireType);
    }

    private int writeVarint(long value, int offset) {
        int end = offset;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            payload[end++] = (byte) (rest | 0x80);
        }
        payload[end] = (byte) rest;
        return end + 1;
    }
}
