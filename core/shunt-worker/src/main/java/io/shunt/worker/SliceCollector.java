package io.shunt.worker;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.api.Limits;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.codec.RowKeyList;
import io.shunt.protocol.codec.RowKeySet;
import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.rules.ColumnFilter;
import io.shunt.rules.ScanFilter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Counts the distinct rows of one slice after another, and lists their candidates. Not thread-safe. */
final class SliceCollector implements SliceSource.RowVisitor {
    private final ScanParser parser = new ScanParser();
    /** The slices of concurrent jobs alternate, and none may have to compile its delta again. */
    private final PageFilter filterCache =
            new PageFilter(Limits.MAX_RUNNING_RECALL_JOBS * 2 * PageFilter.MAX_HEAP_BYTES);

    private final CostlyFilterResults costlyResults = new CostlyFilterResults();
    private final RowKeyList keys = new RowKeyList();
    private final RowKeySet listedKeys = new RowKeySet();
    private final List<KeyedScan> listedRows = new ArrayList<>();

    private SliceRequest request = SliceRequest.getDefaultInstance();
    private PageFilter.@Nullable Entry filter;
    private @Nullable ScanFilter where;
    private ByteString whereDigest = ByteString.EMPTY;
    private BooleanSupplier isCancelled = () -> false;
    private int listedBytes;

    /** Rows are omitted once {@code isReadCancelled} holds, so the slice must then get no reply. */
    void startSlice(SliceRequest newRequest, BooleanSupplier isReadCancelled) {
        isCancelled = isReadCancelled;
        request = newRequest;
        filter = request.hasDelta()
                ? filterCache.getCandidateFilter(request.getDelta(), request.getScorerNamesList())
                : null;
        where = request.hasWhere() ? filterCache.getPredicate(request.getWhere()) : null;
        whereDigest = Sha256.hash(request.getWhere().toByteString());
        keys.clear();
        listedKeys.clear();
        listedRows.clear();
        listedBytes = 0;
    }

    SliceReply buildReply() {
        keys.removeRepeats();
        return SliceReply.newBuilder()
                .setStatus(ScanPage.Status.COMPLETE)
                .setDigest(keys.computeDigest())
                .addAllRows(listedRows)
                .setKeys(request.getListsKeys() ? keys.encode() : ByteString.EMPTY)
                .build();
    }

    int getRowCount() {
        keys.removeRepeats();
        return keys.size();
    }

    /** Returns whether the slice lists too many rows. Further rows are then ignored. */
    boolean isFull() {
        int sizeFactor = request.getSlice().getPartitionMask() == 0 ? 1 : SliceSource.PARTITION_SIZE_FACTOR;
        return listedBytes > sizeFactor * SliceSource.MAX_LISTED_BYTES || exceedsRowLimit();
    }

    boolean exceedsRowLimit() {
        return request.getMaxListedRowCount() > 0 && listedRows.size() > request.getMaxListedRowCount();
    }

    private ScanFields locateFields(byte[] bytes, int payloadOffset, int payloadLength) {
        return parser.locateFields(UnsafeByteOperations.unsafeWrap(bytes, payloadOffset, payloadLength));
    }

    private boolean passesWhere(byte[] bytes, int payloadOffset, int payloadLength) {
        if (where == null) {
            return true;
        }
        ByteString payload = UnsafeByteOperations.unsafeWrap(bytes, payloadOffset, payloadLength);
        return !isCancelled.getAsBoolean()
                && Boolean.TRUE.equals(costlyResults.testRow(where, whereDigest, payload, parser, isCancelled));
    }

    @Override
    public void visitRow(long keyHigh, long keyLow, byte[] bytes, int payloadOffset, int payloadLength) {
        if (isFull() || !passesWhere(bytes, payloadOffset, payloadLength)) {
            return;
        }
        keys.append(keyHigh, keyLow);
        if (request.getListsRows()) {
            listIfCandidate(keyHigh, keyLow, bytes, payloadOffset, payloadLength);
        }
    }

    @Override
    public int visitColumns(ScanColumns columns, int[] rowIndexes, int count) {
        if (isFull()) {
            return 0;
        }
        ColumnFilter columnFilter = filter == null ? null : filter.columnFilter();
        if (where != null || (request.getListsRows() && columnFilter == null)) {
            return SliceSource.RowVisitor.super.visitColumns(columns, rowIndexes, count);
        }
        keys.appendRows(columns, rowIndexes, count);
        if (columnFilter == null || !request.getListsRows()) {
            return 0;
        }
        BitSet selectedRows = columnFilter.selectRows(columns, rowIndexes, count);
        for (int rowIndex = selectedRows.nextSetBit(0);
                rowIndex >= 0 && !isFull();
                rowIndex = selectedRows.nextSetBit(rowIndex + 1)) {
            int length = columns.encodePayload(rowIndex);
            listIfCandidate(columns.getKeyHigh(rowIndex), columns.getKeyLow(rowIndex), columns.getPayload(), 0, length);
        }
        return selectedRows.cardinality();
    }

    private void listIfCandidate(long keyHigh, long keyLow, byte[] bytes, int payloadOffset, int payloadLength) {
        if ((filter == null || filter.predicate().test(locateFields(bytes, payloadOffset, payloadLength)))
                && listedKeys.add(keyHigh, keyLow)) {
            listedRows.add(KeyedScan.newBuilder()
                    .setKeyHigh(keyHigh)
                    .setKeyLow(keyLow)
                    .setPayload(ByteString.copyFrom(bytes, payloadOffset, payloadLength))
                    .build());
            listedBytes += listedRows.getLast().getSerializedSize();
        }
    }
}
