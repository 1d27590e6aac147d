package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.wire.FeedQuery;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Reads the earliest decision rows of a {@link FeedQuery}, in whatever order the log has them. */
final class FeedRead implements HistoryReader.Read {
    /** Bounds the extents that one page sorts. */
    private static final int MAX_ROW_COUNT = 4_096;

    private static final int MAX_SECOND_COUNT = 4_096;

    /** Bounds the time of a read whose filter omits most rows. */
    private static final int MAX_SCANNED_BYTES = 4 << 20;

    private record Candidate(Segment segment, Extent extent) {}

    private final int groupId;
    private final FeedQuery query;
    private final PartitionIndex partitionIndex;
    private final List<HistoryPage.Row> rows = new ArrayList<>();
    private final long endNanos;
    private long toNanos;
    private long readBytes;
    private boolean isPlanned;

    FeedRead(int groupId, FeedQuery query, GroupBuckets buckets, PartitionIndex partitionIndex) {
        this.partitionIndex = partitionIndex;
        this.groupId = groupId;
        this.query = query;
        toNanos = query.getToNanos();
        endNanos = findEndNanos(buckets, toNanos);
        long rowCount = 0;
        int secondCount = 0;
        for (Map.Entry<Long, Bucket> entry :
                buckets.listBuckets(Rows.toEpochSecond(query.getFromNanos()), Long.MAX_VALUE)) {
            if (rowCount >= MAX_ROW_COUNT || secondCount++ == MAX_SECOND_COUNT) {
                toNanos = Math.min(toNanos, SECONDS.toNanos(entry.getKey()));
                break;
            }
            rowCount += entry.getValue().decisionRowCount;
        }
    }

    /** Returns the end of the last second with a decision row, or {@code minNanos} if that is later. */
    private static long findEndNanos(GroupBuckets buckets, long minNanos) {
        long nanos = minNanos;
        for (Map.Entry<Long, Bucket> entry : buckets.listBuckets(Rows.toEpochSecond(minNanos), Long.MAX_VALUE)) {
            nanos = entry.getValue().decisionRowCount > 0 ? SECONDS.toNanos(entry.getKey() + 1) : nanos;
        }
        return nanos;
    }

    @Override
    public HistoryReader.@Nullable Step planStep(NavigableMap<Integer, Segment> segmentById) {
        if (isPlanned) {
            return null;
        }
        isPlanned = true;
        List<Candidate> candidates = new ArrayList<>();
        List<Segment> tables = new ArrayList<>();
        long candidateBytes = 0;
        long candidateEndNanos = query.getFromNanos();
        for (Segment segment : segmentById.values()) {
            if (segment.maxEpochSecond >= Rows.toEpochSecond(query.getFromNanos())
                    && segment.minEpochSecond <= Rows.toEpochSecond(toNanos)) {
                int firstIndex = candidates.size();
                addCandidates(segment, segment.extents.getDecisionExtents(groupId), candidates);
                for (Candidate candidate : candidates.subList(firstIndex, candidates.size())) {
                    candidateBytes += candidate.extent().endOffset - candidate.extent().startOffset;
                    candidateEndNanos = Math.max(candidateEndNanos, candidate.extent().maxNanos + 1);
                }
                if (candidateBytes / Math.max(1, query.getFilter().getPartitionCount()) >= MAX_SCANNED_BYTES) {
                    // The page cannot reach later rows, so the event loop need not visit the extents of their segments.
                    toNanos = Math.min(toNanos, candidateEndNanos);
                }
                if (segment.table != null && segment.groupIds.contains(groupId)) {
                    tables.add(segment);
                }
            }
        }
        if (candidates.isEmpty() && tables.isEmpty()) {
            return null;
        }
        return blocks -> {
            for (Segment table : tables) {
                addCandidates(table, blocks.readDirectory(table), candidates);
            }
            readCandidates(candidates, blocks);
        };
    }

    private void addCandidates(Segment segment, List<Extent> extents, List<Candidate> candidates) {
        for (Extent extent : extents) {
            if (extent.groupId == groupId
                    && extent.hasDecisions()
                    && extent.maxNanos >= query.getFromNanos()
                    && extent.minNanos < toNanos) {
                candidates.add(new Candidate(segment, extent.copy()));
            }
        }
    }

    /** No unread row precedes the start of the next extent, so the page can end there. */
    private void readCandidates(List<Candidate> candidates, BlockReader blocks) throws IOException {
        candidates.sort(Comparator.comparingLong(candidate -> candidate.extent().minNanos));
        long scannedBytes = 0;
        for (Candidate candidate : candidates) {
            Extent extent = candidate.extent();
            if ((readBytes >= query.getMaxBytes() || scannedBytes >= MAX_SCANNED_BYTES)
                    && extent.minNanos > query.getFromNanos()) {
                toNanos = extent.minNanos;
                return;
            }
            scannedBytes +=
                    partitionIndex.readRows(blocks, candidate.segment(), extent, query.getFilter(), this::addRow);
        }
    }

    private void addRow(byte[] data, int offset) {
        long feedNanos = Rows.getEpochNanos(data, offset);
        if (DecisionRows.isScan(data, offset)
                || Rows.getGroupId(data, offset) != groupId
                || feedNanos < query.getFromNanos()
                || feedNanos >= toNanos) {
            return;
        }

        ByteString batch = DecisionBatches.selectVerdicts(
                DecisionRows.selectPartition(data, offset, query.getFilter()),
                query.getFilter().getVerdictsList());
        if (!batch.isEmpty()) {
            readBytes += batch.size();
            rows.add(HistoryPage.Row.newBuilder()
                    .setFeedNanos(feedNanos)
                    .setKeyHigh(Rows.getKeyHigh(data, offset))
                    .setBatch(UnsafeByteOperations.unsafeWrap(batch.toByteArray()))
                    .build());
        }
    }

    @Override
    public HistoryPage.Builder createPage() {
        rows.removeIf(row -> row.getFeedNanos() >= toNanos);
        return HistoryPage.newBuilder().addAllRows(rows).setToNanos(toNanos).setEndNanos(endNanos);
    }
}
