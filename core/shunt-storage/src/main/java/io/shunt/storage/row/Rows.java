package io.shunt.storage.row;

import io.shunt.api.RowKey;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.codec.EncodedScan;
import java.time.Instant;
import java.util.stream.IntStream;

/**
 * The row format of messages, the cache and segments, so that a replica stores a row without parsing it. Rows are
 * concatenated, and each is addressed by an array and an offset.
 *
 * <pre>
 * int32 row length | int32 group id | int32 station index | int64 scanned_at | int64 key high | int64 key low | payload
 * </pre>
 */
public final class Rows {
    public static final int HEADER_BYTES = 36;
    static final long NANOS_PER_SECOND = 1_000_000_000;

    private static final int GROUP_OFFSET = 4;
    private static final int STATION_OFFSET = 8;
    private static final int TIME_OFFSET = 12;
    private static final int KEY_HIGH_OFFSET = 20;
    private static final int KEY_LOW_OFFSET = 28;
    private static final long MAX_SECOND = Long.MAX_VALUE / NANOS_PER_SECOND - 1;

    private Rows() {}

    public static void encode(EncodedScan scan, int groupId, int stationIndex, RowBuffer output) {
        int payloadOffset = appendHeader(
                scan.payload().size(),
                groupId,
                stationIndex,
                toEpochNanos(scan.scannedAt()),
                scan.key().high(),
                scan.key().low(),
                output);
        scan.payload().copyTo(output.getArray(), payloadOffset);
    }

    /** Appends a row, and returns the offset at which the caller must write its payload. */
    static int appendHeader(
            int payloadLength,
            int groupId,
            int stationIndex,
            long epochNanos,
            long keyHigh,
            long keyLow,
            RowBuffer output) {
        int offset = output.reserve(HEADER_BYTES + payloadLength);
        byte[] rows = output.getArray();
        Bytes.putInt(rows, offset, HEADER_BYTES + payloadLength);
        Bytes.putInt(rows, offset + GROUP_OFFSET, groupId);
        Bytes.putInt(rows, offset + STATION_OFFSET, stationIndex);
        Bytes.putLong(rows, offset + TIME_OFFSET, epochNanos);
        Bytes.putLong(rows, offset + KEY_HIGH_OFFSET, keyHigh);
        Bytes.putLong(rows, offset + KEY_LOW_OFFSET, keyLow);
        return offset + HEADER_BYTES;
    }

    public static void visitRows(byte[] rows, SliceSource.RowVisitor visitor) {
        for (int offset = 0; offset < rows.length; offset += getLength(rows, offset)) {
            visitRow(rows, offset, visitor);
        }
    }

    public static void visitRow(byte[] rows, int offset, SliceSource.RowVisitor visitor) {
        visitor.visitRow(
                getKeyHigh(rows, offset),
                getKeyLow(rows, offset),
                rows,
                offset + HEADER_BYTES,
                getLength(rows, offset) - HEADER_BYTES);
    }

    /** Returns whether {@code buffer} is a sequence of complete rows of {@code groupId}. */
    public static boolean isWellFormed(RowBuffer buffer, int groupId) {
        byte[] rows = buffer.getArray();
        for (int offset = 0; offset < buffer.getSize(); offset += getLength(rows, offset)) {
            int remaining = buffer.getSize() - offset;
            if (remaining < HEADER_BYTES
                    || getLength(rows, offset) < HEADER_BYTES
                    || getLength(rows, offset) > remaining
                    || getGroupId(rows, offset) != groupId) {
                return false;
            }
        }
        return true;
    }

    public static IntStream streamOffsets(RowBuffer buffer) {
        return IntStream.iterate(
                0, offset -> offset < buffer.getSize(), offset -> offset + getLength(buffer.getArray(), offset));
    }

    public static int getLength(byte[] rows, int offset) {
        return Bytes.getInt(rows, offset);
    }

    public static int getGroupId(byte[] rows, int offset) {
        return Bytes.getInt(rows, offset + GROUP_OFFSET);
    }

    public static int getStationIndex(byte[] rows, int offset) {
        return Bytes.getInt(rows, offset + STATION_OFFSET);
    }

    public static long getEpochNanos(byte[] rows, int offset) {
        return Bytes.getLong(rows, offset + TIME_OFFSET);
    }

    public static long getEpochSecond(byte[] rows, int offset) {
        return toEpochSecond(getEpochNanos(rows, offset));
    }

    public static long getKeyHigh(byte[] rows, int offset) {
        return Bytes.getLong(rows, offset + KEY_HIGH_OFFSET);
    }

    static long getKeyLow(byte[] rows, int offset) {
        return Bytes.getLong(rows, offset + KEY_LOW_OFFSET);
    }

    public static RowKey getKey(byte[] rows, int offset) {
        return new RowKey(getKeyHigh(rows, offset), getKeyLow(rows, offset));
    }

    public static long toEpochSecond(long epochNanos) {
        return Math.floorDiv(epochNanos, NANOS_PER_SECOND);
    }

    /** Saturates before the year 1678 and after 2262, which are outside every retention window. */
    public static long toEpochNanos(Instant time) {
        return Math.clamp(time.getEpochSecond(), -MAX_SECOND, MAX_SECOND) * NANOS_PER_SECOND + time.getNano();
    }
}
