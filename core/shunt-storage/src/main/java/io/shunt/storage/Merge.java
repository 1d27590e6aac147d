package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.RowKey;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.wire.DigestPage;
import io.shunt.protocol.wire.DigestQuery;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.TimeRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Copies from one peer the rows of one group that this replica lacks, with one page in flight. On success, this replica
 * durably holds every row above both watermarks that the peer had made durable before the merge started.
 */
final class Merge {
    /** Bounds the set of local keys. A larger second is merged in partitions of the key space. */
    static final int MAX_LOCAL_KEY_COUNT = 65_536;

    /** Fetching this many needless rows between two differing seconds is cheaper than another query and commit. */
    private static final int MAX_GAP_ROW_COUNT = 1_024;

    private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final int MAX_SEND_COUNT = 5;

    /** The replica that merges. */
    interface Owner {
        void sendRequest(int peerIndex, RepairRequest.Builder request);

        void onRowsMerged(int rowCount);

        /** Called once, unless the merge is cancelled. */
        void onMergeEnded(Merge merge, boolean succeeded);
    }

    final int peerIndex;

    private final EventLoop loop;
    private final ScanStore store;
    private final PageReader reader;
    private final Owner owner;
    private final int groupId;
    private final boolean recovery;
    /** The peer's digests at earlier merges. A duplicate row makes digests differ although no row is missing. */
    private final NavigableMap<Long, RowDigest> mergedDigests;

    private final Deque<RowDigest> remainingDigests = new ArrayDeque<>();
    private final List<RowDigest> runDigests = new ArrayList<>();
    private final Set<RowKey> localKeys = new HashSet<>();
    private long nextFromSecond;
    private boolean digestsComplete;
    private RowQuery query = RowQuery.getDefaultInstance();
    private long requestId;
    private long peerIncarnation = -1;
    private boolean peerReady = true;
    private boolean peerSuspect;
    private Cancellable timer = () -> {};
    private boolean ended;

    /**
     * Prepares a merge.
     *
     * @param recovery whether to include the seconds that are being written, and to inherit the peer's watermark
     */
    Merge(
            EventLoop loop,
            ScanStore store,
            PageReader reader,
            Owner owner,
            int groupId,
            int peerIndex,
            boolean recovery,
            NavigableMap<Long, RowDigest> mergedDigests) {
        this.loop = loop;
        this.store = store;
        this.reader = reader;
        this.owner = owner;
        this.groupId = groupId;
        this.peerIndex = peerIndex;
        this.recovery = recovery;
        this.mergedDigests = mergedDigests;
    }

    void start() {
        nextFromSecond = store.state.getWatermarkSecond();
        mergedDigests.headMap(nextFromSecond).clear();
        startNextRun();
    }

    void cancel() {
        ended = true;
        timer.cancel();
    }

    /** Returns whether the peer had recovered before this merge. */
    boolean wasPeerReady() {
        return peerReady;
    }

    boolean wasPeerSuspect() {
        return peerSuspect;
    }

    /** Returns a lower bound on the rows that this merge has yet to copy. */
    long countMissingRows() {
        NavigableMap<Long, Bucket> buckets = store.index.getBuckets(groupId);
        return Stream.concat(runDigests.stream(), remainingDigests.stream())
                .mapToLong(digest -> {
                    Bucket bucket = buckets.get(digest.getFirstSecond());
                    return Math.max(0, digest.getRowCount() - (bucket == null ? 0 : bucket.rowCount));
                })
                .sum();
    }

    void onReply(RepairReply reply) {
        if (ended || requestId == 0 || reply.getRequestId() != requestId) {
            return;
        }
        requestId = 0;
        timer.cancel();
        long incarnation = reply.getIncarnations(peerIndex);
        if (peerIncarnation >= 0 && incarnation != peerIncarnation) {
            // The peer has restarted, perhaps without the rows of its digests.
            end(false);
            return;
        }
        peerIncarnation = incarnation;
        peerReady &= reply.getReady();
        peerSuspect |= reply.getSuspect();
        if (recovery) {
            store.state.raiseWatermark(reply.getWatermarkSecond());
        }
        switch (reply.getResultCase()) {
            case DIGEST_PAGE -> onDigestPage(reply.getDigestPage());
            case ROW_PAGE -> onRowPage(reply.getRowPage());
            case RESULT_NOT_SET -> end(false);
        }
    }

    private void onDigestPage(DigestPage page) {
        remainingDigests.addAll(page.getSecondDigestsList());
        digestsComplete = page.getComplete();
        if (!remainingDigests.isEmpty()) {
            nextFromSecond = remainingDigests.getLast().getFirstSecond() + 1;
        }
        startNextRun();
    }

    private void startNextRun() {
        long localRowCount = selectRun();
        if (!runDigests.isEmpty()) {
            long partitionCount = Math.max(1, Math.ceilDiv(localRowCount, MAX_LOCAL_KEY_COUNT));
            query = RowQuery.newBuilder()
                    .setRange(TimeRange.newBuilder()
                            .setFromNanos(SECONDS.toNanos(runDigests.getFirst().getFirstSecond()))
                            .setToNanos(SECONDS.toNanos(runDigests.getLast().getFirstSecond() + 1)))
                    .setPartitionMask(Long.highestOneBit(2 * partitionCount - 1) - 1)
                    .build();
            readLocalKeys(query);
        } else if (!digestsComplete) {
            DigestQuery digestQuery = Digests.createQuery(store.index.getBuckets(groupId), nextFromSecond, !recovery);
            sendRequest(RepairRequest.newBuilder().setDigestQuery(digestQuery));
        } else {
            end(true);
        }
    }

    /** Moves the next differing seconds that one query fetches to {@code runDigests}, and counts the local rows there. */
    private long selectRun() {
        NavigableMap<Long, Bucket> buckets = store.index.getBuckets(groupId);
        long localRowCount = 0;
        for (; !remainingDigests.isEmpty(); remainingDigests.removeFirst()) {
            RowDigest digest = remainingDigests.getFirst();
            long second = digest.getFirstSecond();
            Bucket bucket = buckets.get(second);
            if (second < store.state.getWatermarkSecond()
                    || digest.equals(mergedDigests.get(second))
                    || (bucket != null && digest.equals(bucket.getDigest(second)))) {
                continue;
            }
            long addedRowCount = bucket == null ? 0 : bucket.rowCount;
            if (!runDigests.isEmpty()) {
                long gapRowCount = buckets.subMap(runDigests.getLast().getFirstSecond() + 1, second).values().stream()
                        .mapToLong(gapBucket -> gapBucket.rowCount)
                        .sum();
                addedRowCount += gapRowCount;
                if (gapRowCount > MAX_GAP_ROW_COUNT || localRowCount + addedRowCount > MAX_LOCAL_KEY_COUNT) {
                    break;
                }
            }
            runDigests.add(digest);
            localRowCount += addedRowCount;
        }
        return localRowCount;
    }

    private void readLocalKeys(RowQuery localQuery) {
        if (ended) {
            return;
        }
        reader.read(groupId, localQuery, page -> {
            if (ended || page == null) {
                end(false);
                return;
            }
            byte[] rows = page.getRows().toByteArray();
            for (int offset = 0; offset < rows.length; offset += Rows.getLength(rows, offset)) {
                localKeys.add(Rows.getKey(rows, offset));
            }
            if (page.hasNextCursor()) {
                loop.execute(() -> readLocalKeys(
                        query.toBuilder().setCursor(page.getNextCursor()).build()));
            } else {
                sendRequest(RepairRequest.newBuilder().setRowQuery(query));
            }
        });
    }

    private void onRowPage(RowPage page) {
        RowBuffer rows = new RowBuffer().load(page.getRows());
        if (!Rows.isWellFormed(rows, groupId) || !store.writer.hasCapacity()) {
            end(false);
            return;
        }
        owner.onRowsMerged(store.append(rows, offset -> !localKeys.contains(Rows.getKey(rows.getArray(), offset))));
        if (!page.hasNextCursor()) {
            localKeys.clear();
            runAfterCommit(this::finishPartition);
            return;
        }
        RepairRequest.Builder request =
                RepairRequest.newBuilder().setRowQuery(query.toBuilder().setCursor(page.getNextCursor()));
        if (store.writer.isBacklogged()) {
            runAfterCommit(() -> sendRequest(request));
        } else {
            sendRequest(request);
        }
    }

    private void finishPartition() {
        if (query.getPartitionIndex() < query.getPartitionMask()) {
            query = query.toBuilder()
                    .setPartitionIndex(query.getPartitionIndex() + 1)
                    .build();
            readLocalKeys(query);
            return;
        }
        NavigableMap<Long, Bucket> buckets = store.index.getBuckets(groupId);
        for (RowDigest digest : runDigests) {
            Bucket bucket = buckets.get(digest.getFirstSecond());
            if (bucket != null && !digest.equals(bucket.getDigest(digest.getFirstSecond()))) {
                mergedDigests.put(digest.getFirstSecond(), digest);
            }
        }
        runDigests.clear();
        startNextRun();
    }

    private void runAfterCommit(Runnable action) {
        store.writer.runAfterCommit(() -> {
            if (!ended) {
                action.run();
            }
        });
    }

    private void sendRequest(RepairRequest.Builder request) {
        requestId = loop.random().nextLong() | 1;
        transmit(request.setRequestId(requestId), 0);
    }

    private void transmit(RepairRequest.Builder request, int sendCount) {
        if (sendCount == MAX_SEND_COUNT) {
            end(false);
            return;
        }
        timer = loop.schedule(RESEND_INTERVAL_NANOS, () -> transmit(request, sendCount + 1));
        owner.sendRequest(peerIndex, request);
    }

    private void end(boolean succeeded) {
        if (!ended) {
            cancel();
            owner.onMergeEnded(this, succeeded);
        }
    }
}
