package io.shunt.storage.row;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.wire.FeedFilter;
import io.shunt.protocol.wire.RecallPageId;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * The rows that hold decisions instead of a scan. The time of such a row is its feed time, and its first byte is one that
 * starts no scan. See docs/decisions.md.
 *
 * <pre>
 * decision row   int8 0 | int32 count | count times int32 parcel hash | DecisionBatch
 * probe          int8 1
 * fence          int8 2
 * </pre>
 *
 * A replica acknowledges a probe as it would a decision row. A fence makes it refuse those with an earlier time. It stores
 * neither.
 */
public final class DecisionRows {
    /** A gap is indexed under this value, which no parcel has. */
    public static final int GAP_HASH = 0;

    /** The low half of the key of a row with a gap, which belongs to every partition of the feed. */
    public static final long GAP_KEY_LOW = 0;

    /** That of a row with a page of a recall job, which belongs to no partition. */
    public static final long RECALL_PAGE_KEY_LOW = -1;

    /**
     * From cluster version 7, that of a row whose records each belong to the partition of their query id. The row selects the rule, so
     * that consumers at different positions agree on it. Any other value is random, and is the partition of the whole row.
     */
    public static final long PARTITIONED_KEY_LOW = -2;

    /** Like {@link #PARTITIONED_KEY_LOW}, for a row whose feed time includes the time of its transfer. It advances no feed clock. */
    public static final long POSTDATED_KEY_LOW = -3;

    private static final byte DECISIONS = 0;
    private static final byte PROBE = 1;
    private static final byte FENCE = 2;
    private static final int HASHES_OFFSET = 1 + Integer.BYTES;

    public static final ByteString PROBE_PAYLOAD = ByteString.copyFrom(new byte[] {PROBE});
    public static final ByteString FENCE_PAYLOAD = ByteString.copyFrom(new byte[] {FENCE});

    private DecisionRows() {}

    /** Returns the part of a payload that precedes its batch. */
    public static ByteString encodeHeader(List<int[]> parcelHashes) {
        int count = 0;
        for (int[] hashes : parcelHashes) {
            count += hashes.length;
        }
        ByteBuffer header = ByteBuffer.allocate(HASHES_OFFSET + Integer.BYTES * count)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(DECISIONS)
                .putInt(count);
        parcelHashes.forEach(header.asIntBuffer()::put);
        return UnsafeByteOperations.unsafeWrap(header.array());
    }

    /** Returns the parcel hash under which a page of a recall job is indexed. */
    public static int hashRecallPage(RecallPageId id) {
        return ParcelHash.hashParcel(id.getRangeId() + "/" + id.getPageIndex());
    }

    public static boolean isScan(byte[] rows, int offset) {
        return Rows.getLength(rows, offset) == Rows.HEADER_BYTES || rows[offset + Rows.HEADER_BYTES] > FENCE;
    }

    /** The row must not be a scan. */
    public static boolean isFence(byte[] rows, int offset) {
        return rows[offset + Rows.HEADER_BYTES] == FENCE;
    }

    /** The row must not be a scan. */
    public static boolean hasDecisions(byte[] rows, int offset) {
        return rows[offset + Rows.HEADER_BYTES] == DECISIONS;
    }

    public static boolean isRecallPage(byte[] rows, int offset) {
        return !isScan(rows, offset) && Rows.getKeyLow(rows, offset) == RECALL_PAGE_KEY_LOW;
    }

    /** The row must not be a scan. */
    public static boolean isPostdated(byte[] rows, int offset) {
        return Rows.getKeyLow(rows, offset) == POSTDATED_KEY_LOW;
    }

    /** Returns an encoded batch with the gaps of a decision row and its records in the partition of {@code filter}, or no bytes. */
    public static ByteString selectPartition(byte[] rows, int offset, FeedFilter filter) {
        long keyLow = Rows.getKeyLow(rows, offset);
        if (keyLow == RECALL_PAGE_KEY_LOW) {
            return ByteString.EMPTY;
        }
        ByteString batch = getBatch(rows, offset);
        if (filter.getPartitionCount() <= 1 || keyLow == GAP_KEY_LOW) {
            return batch;
        }
        if (keyLow == PARTITIONED_KEY_LOW || keyLow == POSTDATED_KEY_LOW) {
            return DecisionBatches.selectPartition(batch, filter.getPartitionIndex(), filter.getPartitionCount());
        }
        return Math.floorMod(keyLow, filter.getPartitionCount()) == filter.getPartitionIndex()
                ? batch
                : ByteString.EMPTY;
    }

    /**
     * Passes the {@linkplain DecisionBatches#hashQueryId hash} of each query of a decision row to {@code consumer}. Returns false if a
     * partition with none of those hashes may still select a part of the row.
     */
    public static boolean tryVisitPartitionHashes(byte[] rows, int offset, LongConsumer consumer) {
        long keyLow = Rows.getKeyLow(rows, offset);
        if (keyLow == PARTITIONED_KEY_LOW || keyLow == POSTDATED_KEY_LOW) {
            return DecisionBatches.selectQueries(getBatch(rows, offset), queryId -> {
                        consumer.accept(DecisionBatches.hashQueryId(queryId));
                        return false;
                    })
                    .isEmpty();
        }
        return keyLow == RECALL_PAGE_KEY_LOW;
    }

    /** Returns a view of the encoded batch of a decision row. */
    public static ByteString getBatch(byte[] rows, int offset) {
        int start = getBatchOffset(rows, offset);
        return UnsafeByteOperations.unsafeWrap(rows, start, offset + Rows.getLength(rows, offset) - start);
    }

    /** Passes the {@linkplain ParcelHash hash} of each parcel of a stored row to {@code consumer}. */
    public static void visitParcelHashes(byte[] rows, int offset, IntConsumer consumer) {
        int payloadOffset = offset + Rows.HEADER_BYTES;
        if (isScan(rows, offset)) {
            consumer.accept(ParcelHash.hashScan(rows, payloadOffset, offset + Rows.getLength(rows, offset)));
            return;
        }
        int endOffset = getBatchOffset(rows, offset);
        for (int position = payloadOffset + HASHES_OFFSET; position < endOffset; position += Integer.BYTES) {
            consumer.accept(Bytes.getInt(rows, position));
        }
    }

    private static int getBatchOffset(byte[] rows, int offset) {
        int payloadOffset = offset + Rows.HEADER_BYTES;
        return payloadOffset + HASHES_OFFSET + Integer.BYTES * Bytes.getInt(rows, payloadOffset + 1);
    }
}
