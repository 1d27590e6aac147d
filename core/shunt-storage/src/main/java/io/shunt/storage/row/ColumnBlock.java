package io.shunt.storage.row;

import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.codec.ScanColumnsEncoder;
import io.shunt.protocol.wire.ScanRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Scans of one station as {@link ScanColumns}. An instance is a view of one block after another, for one thread at a time.
 *
 * <pre>
 * int32 group id | int32 station index | int32 row count | int32 length as {@link Rows} | int32 length of the dictionaries
 * int32 compressed length | the dictionaries as an LZ4 block | the rows
 * </pre>
 */
public final class ColumnBlock {
    public static final int MAX_ROW_COUNT = 2_048;

    private static final int HEADER_BYTES = 6 * Integer.BYTES;

    public final ScanColumns columns = new ScanColumns();

    private final RowBuffer dictionaries = new RowBuffer();
    private final RowBuffer row = new RowBuffer();
    private int groupId;
    private int stationIndex;
    private int rowBytes;

    /** Encodes one block after another. */
    public static final class Encoder {
        private final ScanColumnsEncoder encoder = new ScanColumnsEncoder(MAX_ROW_COUNT);
        private final ColumnBlock decoded = new ColumnBlock();

        /** Returns null unless the block would decode to exactly {@code buffer}, which has 1 to {@link #MAX_ROW_COUNT} scans. */
        public byte @Nullable [] tryEncode(RowBuffer buffer) {
            byte[] rows = buffer.getArray();
            encoder.clear();
            for (int offset = 0; offset < buffer.getSize(); offset += Rows.getLength(rows, offset)) {
                if (!encoder.tryAddRow(
                        Rows.getKeyHigh(rows, offset),
                        Rows.getKeyLow(rows, offset),
                        Rows.getEpochNanos(rows, offset),
                        rows,
                        offset + Rows.HEADER_BYTES,
                        Rows.getLength(rows, offset) - Rows.HEADER_BYTES)) {
                    return null;
                }
            }
            byte[] dictionaries = encoder.encodeDictionaries();
            if (dictionaries.length > Character.MAX_VALUE && hasLongRow(buffer)) {
                return null;
            }
            byte[] compressed = LZ4Factory.fastestInstance().fastCompressor().compress(dictionaries);
            byte[] encodedRows = encoder.encodeRows();
            byte[] content = ByteBuffer.allocate(HEADER_BYTES + compressed.length + encodedRows.length)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(Rows.getGroupId(rows, 0))
                    .putInt(Rows.getStationIndex(rows, 0))
                    .putInt(encoder.getRowCount())
                    .putInt(buffer.getSize())
                    .putInt(dictionaries.length)
                    .putInt(compressed.length)
                    .put(compressed)
                    .put(encodedRows)
                    .array();
            return decoded.load(content, 0).hasExactly(buffer) ? content : null;
        }

        /** A value's length has 16 bits. */
        private static boolean hasLongRow(RowBuffer buffer) {
            return Rows.streamOffsets(buffer)
                    .anyMatch(offset -> Rows.getLength(buffer.getArray(), offset) > Character.MAX_VALUE);
        }
    }

    /** Returns this, as a view of the content at {@code offset}. {@code data} must not change while the view is used. */
    public ColumnBlock load(byte[] data, int offset) {
        ByteBuffer header = ByteBuffer.wrap(data, offset, HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        groupId = header.getInt();
        stationIndex = header.getInt();
        int rowCount = header.getInt();
        rowBytes = header.getInt();
        dictionaries.clear();
        dictionaries.reserve(header.getInt());
        int compressedLength = header.getInt();
        LZ4Factory.fastestInstance()
                .safeDecompressor()
                .decompress(data, offset + HEADER_BYTES, compressedLength, dictionaries.getArray(), 0);
        columns.load(rowCount, dictionaries.getArray(), data, offset + HEADER_BYTES + compressedLength);
        return this;
    }

    /** Returns the total length of the scans as {@link Rows}. */
    public int getRowBytes() {
        return rowBytes;
    }

    /** Returns an array that has one row at offset 0, until the next call. */
    public byte[] decodeRow(int rowIndex) {
        row.clear();
        appendRow(rowIndex, row);
        return row.getArray();
    }

    /** Replaces the content of {@code output} by all rows. */
    public void decodeRows(RowBuffer output) {
        output.clear();
        for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
            appendRow(rowIndex, output);
        }
    }

    public void appendRow(int rowIndex, RowBuffer output) {
        int payloadLength = columns.encodePayload(rowIndex);
        int payloadOffset = Rows.appendHeader(
                payloadLength,
                groupId,
                stationIndex,
                columns.getEpochNanos(rowIndex),
                columns.getKeyHigh(rowIndex),
                columns.getKeyLow(rowIndex),
                output);
        System.arraycopy(columns.getPayload(), 0, output.getArray(), payloadOffset, payloadLength);
    }

    /** {@link RowFilter#selectRows} relies on a single station name. */
    private boolean hasExactly(RowBuffer buffer) {
        byte[] rows = buffer.getArray();
        for (int rowIndex = 0, offset = 0; offset < buffer.getSize(); offset += row.getSize()) {
            byte[] decodedRow = decodeRow(rowIndex++);
            if (!Arrays.equals(decodedRow, 0, row.getSize(), rows, offset, offset + Rows.getLength(rows, offset))) {
                return false;
            }
        }
        return columns.getValueCount(ScanRecord.STATION_FIELD_NUMBER) == 1;
    }
}
