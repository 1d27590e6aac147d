package io.shunt.storage.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.ParcelQuery;
import io.shunt.protocol.wire.QueryDecisions;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.ParcelHash;
import io.shunt.storage.row.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Finds the scans and records of one parcel, and all gaps. It keeps the earliest of them that fit into a page. */
final class ParcelRead extends IndexedRead {
    private static final int MAX_PAGE_BYTES = 1 << 20;
    /** A lookup continues by time, so the findings of one time are kept together up to this size. */
    private static final int MAX_SINGLE_TIME_BYTES = 8 << 20;

    /** Selects the rows of every group. */
    static final int ANY_GROUP_ID = -1;

    private final ParcelQuery query;
    private final long retainedFromNanos;
    private final long fromNanos;
    private final NavigableMap<Long, HistoryPage.Builder> findingsByNanos = new TreeMap<>();
    private final Map<Long, Integer> bytesByNanos = new HashMap<>();
    private long findingBytes;
    private long toNanos = Long.MAX_VALUE;
    private boolean hasHash;

    ParcelRead(int groupId, ParcelQuery query, long retainedFromNanos) {
        super(groupId, ParcelHash.hashParcel(query.getParcel()));
        this.query = query;
        this.retainedFromNanos = retainedFromNanos;
        this.fromNanos = query.hasFrom() ? Rows.toEpochNanos(ScanCodec.decodeTime(query.getFrom())) : Long.MIN_VALUE;
    }

    /** The time of a scan is its position in the answer, so a frequent parcel's page needs few of its blocks. */
    @Override
    boolean needsBlock(Extent extent) {
        return extent.hasDecisions()
                || (query.getIncludesScans() && extent.maxNanos >= fromNanos && extent.minNanos < toNanos);
    }

    private void checkHash(int hash) {
        hasHash |= hash == parcelHash || hash == DecisionRows.GAP_HASH;
    }

    @Override
    public void addColumns(ColumnBlock block) {
        ScanColumns columns = block.columns;
        byte[] parcel = query.getParcelBytes().toByteArray();
        int[] offsets = columns.getValueOffsets(ScanRecord.PARCEL_FIELD_NUMBER);
        for (int rowIndex = 0; rowIndex < columns.getRowCount(); rowIndex++) {
            int index = columns.getValueIndex(ScanRecord.PARCEL_FIELD_NUMBER, rowIndex);
            if (Arrays.equals(columns.getValueBytes(), offsets[index], offsets[index + 1], parcel, 0, parcel.length)) {
                addRow(block.decodeRow(rowIndex), 0);
            }
        }
    }

    @Override
    public void addRow(byte[] rows, int offset) {
        long epochNanos = Rows.getEpochNanos(rows, offset);
        if ((Rows.getGroupId(rows, offset) != groupId && groupId != ANY_GROUP_ID) || epochNanos < retainedFromNanos) {
            return;
        }
        hasHash = false;
        DecisionRows.visitParcelHashes(rows, offset, this::checkHash);
        if (hasHash && !DecisionRows.isScan(rows, offset)) {
            addBatch(DecisionBatches.selectParcel(
                    DecisionBatches.parse(DecisionRows.getBatch(rows, offset)), query.getParcel()));
        } else if (hasHash && query.getIncludesScans()) {
            ByteString scan = ByteString.copyFrom(
                    rows, offset + Rows.HEADER_BYTES, Rows.getLength(rows, offset) - Rows.HEADER_BYTES);
            if (DecisionBatches.hasParcel(scan, query.getParcel()) && epochNanos >= fromNanos) {
                addFinding(epochNanos, scan.size(), findings -> findings.addScans(scan));
            }
        }
    }

    private void addBatch(DecisionBatch batch) {
        DecisionBatch origin = batch.toBuilder().clearQueries().clearGaps().build();
        for (QueryDecisions decisions : batch.getQueriesList()) {
            long atNanos = MILLISECONDS.toNanos(decisions.getAtMillis());
            long latestNanos = MILLISECONDS.toNanos(DecisionBatches.getLatestMillis(decisions));
            if (latestNanos >= fromNanos) {
                // A client of 0.5.0 drops what has an earlier at_millis, so no page may leave that to the next.
                addRecords(
                        atNanos >= fromNanos ? atNanos : latestNanos,
                        origin.toBuilder().addQueries(decisions));
            }
        }
        for (DecisionGap gap : batch.getGapsList()) {
            long endNanos = Rows.toEpochNanos(ScanCodec.decodeTime(gap.getTo()));
            if (endNanos >= fromNanos) {
                addRecords(endNanos, origin.toBuilder().addGaps(gap));
            }
        }
    }

    private void addRecords(long epochNanos, DecisionBatch.Builder records) {
        ByteString batch = records.build().toByteString();
        addFinding(
                epochNanos,
                batch.size(),
                findings -> findings.addRows(HistoryPage.Row.newBuilder().setBatch(batch)));
    }

    private void addFinding(long epochNanos, int byteCount, Consumer<HistoryPage.Builder> addTo) {
        if (epochNanos >= toNanos) {
            return;
        }
        addTo.accept(findingsByNanos.computeIfAbsent(epochNanos, _ -> HistoryPage.newBuilder()));
        bytesByNanos.merge(epochNanos, byteCount, Integer::sum);
        findingBytes += byteCount;
        while (findingBytes > (findingsByNanos.size() > 1 ? MAX_PAGE_BYTES : MAX_SINGLE_TIME_BYTES)) {
            toNanos = findingsByNanos.pollLastEntry().getKey();
            findingBytes -= requireNonNull(bytesByNanos.remove(toNanos));
        }
    }

    @Override
    public HistoryPage.Builder createPage() {
        HistoryPage.Builder page = HistoryPage.newBuilder();
        findingsByNanos.values().forEach(findings -> page.mergeFrom(findings.build()));
        return page.setToNanos(toNanos);
    }
}
