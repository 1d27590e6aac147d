package io.shunt.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.RowKey;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.DigestPage;
import io.shunt.protocol.wire.DigestQuery;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.protocol.wire.RowPage;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.retention.Watermark;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.RowKeySet;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.Bucket;
import io.shunt.storage.store.PageReader;
import io.shunt.storage.store.ScanStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies from one peer the rows of one group that this replica lacks, with one page in flight. On success, this replica
 * holds every row above both watermarks that the peer had made durable before the merge started.
 */
final class Merge {
    /** A run of one second is merged in partitions of the key space, each with this many local keys. */
    static final int MAX_LOCAL_KEY_COUNT = 65_536;

    /** Bounds the local keys of a run of seconds. With late scans, each run reads most of both logs. */
    private static final int MAX_RUN_KEY_COUNT = 1 << 20;

    /** The keys of a run, with those that it copies, take at most 32 MiB. */
    private static final int MAX_SET_KEY_COUNT = 1_500_000;

    private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final int MAX_SEND_COUNT = 5;
    /** A copy caches only the newest seconds, which most sweeps read. */
    private static final long CACHED_COPY_SECONDS = 30;

    /** The replica that merges. */
    interface Owner {
        void sendRequest(String peerId, RepairRequest.Builder request);

        void onRowsMerged(int rowCount);

        /** If it returns false, merged rows that a full disk cannot take may stay in memory. The next start merges again. */
        boolean needsDurableRows();

        /** Called once, unless the merge is cancelled. */
        void onMergeEnded(Merge merge, boolean succeeded);
    }

    enum Purpose {
        /** Omits the seconds that are being written. */
        REPAIR,
        RECOVERY,
        /** For a joining member. It yields to queries, and ends before the disk is full. */
        COPY
    }

    /** Selects the rows with {@code fromSecond <= scanned_at < toSecond}. */
    record Scope(Purpose purpose, long fromSecond, long toSecond) {
        static final Scope REPAIR = new Scope(Purpose.REPAIR, 0, Long.MAX_VALUE);
        static final Scope RECOVERY = new Scope(Purpose.RECOVERY, 0, Long.MAX_VALUE);
    }

    /** The pages of one query, from either replica. */
    private record Read(RowQuery query, Consumer<RowBuffer> onRows, Runnable onEnd) {
        Read continueAfter(RowPage page) {
            return new Read(query.toBuilder().setCursor(page.getNextCursor()).build(), onRows, onEnd);
        }
    }

    final String peerId;
    final Scope scope;

    private final EventLoop loop;
    private final ScanStore store;
    private final PageReader reader;
    private final Owner owner;
    private final int groupId;
    /** The peer's digests at earlier merges. A duplicate row makes digests differ although no row is missing. */
    private final NavigableMap<Long, RowDigest> mergedDigests;

    private final Deque<RowDigest> remainingDigests = new ArrayDeque<>();
    private final List<RowDigest> runDigests = new ArrayList<>();
    private long nextFromSecond;
    private @Nullable Read peerRead;
    private long requestId;
    private long stepStartNanos;
    private long peerIncarnation = -1;
    private boolean peerReady = true;
    private boolean peerSuspect;
    private boolean peerCopied = true;
    private Watermark peerWatermark = Watermark.ZERO;
    private long peerUnpinnedSecond;
    private long peerRowCount;
    private Cancellable timer = () -> {};
    private boolean ended;

    Merge(
            EventLoop loop,
            ScanStore store,
            PageReader reader,
            Owner owner,
            int groupId,
            String peerId,
            Scope scope,
            NavigableMap<Long, RowDigest> mergedDigests) {
        this.loop = loop;
        this.store = store;
        this.reader = reader;
        this.owner = owner;
        this.groupId = groupId;
        this.peerId = peerId;
        this.scope = scope;
        this.mergedDigests = mergedDigests;
    }

    void start() {
        stepStartNanos = loop.nanoTime();
        nextFromSecond = Math.max(scope.fromSecond(), store.state.getWatermarkSecond());
        mergedDigests.headMap(store.state.getWatermarkSecond()).clear();
        startNextRun();
    }

    void cancel() {
        ended = true;
        timer.cancel();
        store.mergePermits.release(this);
    }

    /** Returns whether the peer had recovered before this merge. */
    boolean wasPeerReady() {
        return peerReady;
    }

    boolean wasPeerSuspect() {
        return peerSuspect;
    }

    /** Returns whether the peer had finished its own copy before this merge. */
    boolean hadPeerCopied() {
        return peerCopied;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Returns whether the merge has ended with an unanswered request. */
    boolean hasTimedOut() {
        return ended && requestId != 0;
    }

    long getPeerRowCount() {
        return peerRowCount;
    }

    /** Returns the watermark up to which the peer has purged without the catalog's retention, because its disk was full. */
    long getPeerUnpinnedSecond() {
        return peerUnpinnedSecond;
    }

    Watermark getPeerWatermark() {
        return peerWatermark;
    }

    /** Returns a lower bound on the rows that this merge has yet to copy. */
    long countMissingRows() {
        return Stream.concat(runDigests.stream(), remainingDigests.stream())
                .mapToLong(digest -> Math.max(
                        0, digest.getRowCount() - getLocalDigest(digest).getRowCount()))
                .sum();
    }

    void onReply(RepairReply reply) {
        if (ended || requestId == 0 || reply.getRequestId() != requestId) {
            return;
        }
        requestId = 0;
        timer.cancel();
        long incarnation = IncarnationHistory.findHighestIncarnation(reply.getStatus(), peerId);
        if (peerIncarnation >= 0 && incarnation != peerIncarnation) {
            // The peer has restarted, perhaps without the rows of its digests.
            end(false);
            return;
        }
        peerIncarnation = incarnation;
        peerReady &= reply.getReady();
        peerSuspect |= reply.getSuspect();
        peerCopied &= reply.getHasCopied();
        peerWatermark = peerWatermark.unite(Watermark.decode(reply.getWatermarkSecond(), reply.getWatermarkHistory()));
        peerUnpinnedSecond = Math.max(peerUnpinnedSecond, reply.getUnpinnedWatermarkSecond());
        peerRowCount = reply.getRowCount();
        if (scope.purpose() == Purpose.COPY && !peerReady) {
            end(false);
            return;
        }
        switch (reply.getResultCase()) {
            case DIGEST_PAGE -> onDigestPage(reply.getDigestPage());
            case ROW_PAGE -> onPeerPage(requireNonNull(peerRead), reply.getRowPage());
            case RESULT_NOT_SET -> end(false);
        }
    }

    private void onDigestPage(DigestPage page) {
        remainingDigests.addAll(page.getSecondDigestsList());
        nextFromSecond = page.getToSecond();
        if (remainingDigests.stream().allMatch(this::isMerged)) {
            startNextRun();
            return;
        }
        store.mergePermits.acquire(
                this,
                () -> compareTails(
                        /* isPeerLarger= */ true, () -> compareTails(/* isPeerLarger= */ false, this::startNextRun)));
    }

    /** Settles the seconds in which one replica has a few more rows, for as long as that is cheaper than reading them. */
    private void compareTails(boolean isPeerLarger, Runnable onEnd) {
        UnaryOperator<RowDigest> getLarger = digest -> isPeerLarger ? digest : getLocalDigest(digest);
        UnaryOperator<RowDigest> getSmaller = digest -> isPeerLarger ? getLocalDigest(digest) : digest;
        List<RowDigest> digests = remainingDigests.stream()
                .filter(digest -> !isMerged(digest)
                        && TailComparison.isSlightlyLarger(getLarger.apply(digest), getSmaller.apply(digest)))
                .toList();
        if (countRows(digests) < TailComparison.MIN_ROW_COUNT) {
            onEnd.run();
            return;
        }
        var comparison = new TailComparison();
        Runnable finishComparison = () -> {
            List<RowDigest> explainedDigests = digests.stream()
                    .filter(digest -> comparison.explainsDifference(getLarger.apply(digest), getSmaller.apply(digest)))
                    .toList();
            if (isPeerLarger) {
                Set<Long> seconds =
                        explainedDigests.stream().map(RowDigest::getFirstSecond).collect(Collectors.toSet());
                RowBuffer rows = comparison.candidateRows;
                appendRows(rows, offset -> seconds.contains(Rows.getEpochSecond(rows.getArray(), offset)));
            }
            runAfterCommit(() -> {
                explainedDigests.forEach(this::markMerged);
                if (countRows(explainedDigests) < TailComparison.MIN_ROW_COUNT) {
                    onEnd.run();
                } else {
                    compareTails(isPeerLarger, onEnd);
                }
            });
        };
        RowQuery.Builder query = createQuery(digests);
        var largerRead = new Read(
                query.setTailBytes(TailComparison.LARGER_TAIL_BYTES).build(),
                comparison::addLargerTail,
                finishComparison);
        var smallerRead = new Read(
                query.setTailBytes(TailComparison.SMALLER_TAIL_BYTES).build(),
                comparison::addSmallerTail,
                () -> startRead(isPeerLarger, largerRead));
        startRead(!isPeerLarger, smallerRead);
    }

    private void startNextRun() {
        long localRowCount = selectRun();
        if (!runDigests.isEmpty()) {
            long partitionCount =
                    runDigests.size() > 1 ? 1 : Math.max(1, Math.ceilDiv(localRowCount, MAX_LOCAL_KEY_COUNT));
            mergePartition(createQuery(runDigests)
                    .setPartitionMask(Long.highestOneBit(2 * partitionCount - 1) - 1)
                    .build());
        } else if (nextFromSecond < scope.toSecond()) {
            store.mergePermits.release(this);
            DigestQuery digestQuery = Digests.createQuery(
                    store.index.getBuckets(groupId),
                    nextFromSecond,
                    scope.toSecond(),
                    scope.purpose() == Purpose.REPAIR);
            sendRequest(RepairRequest.newBuilder().setDigestQuery(digestQuery));
        } else {
            startNextStep(() -> end(true));
        }
    }

    /** Moves the next differing seconds that one query fetches to {@code runDigests}, and counts the local rows there. */
    private long selectRun() {
        long localRowCount = 0;
        for (; !remainingDigests.isEmpty(); remainingDigests.removeFirst()) {
            RowDigest digest = remainingDigests.getFirst();
            if (isMerged(digest)) {
                continue;
            }
            long addedRowCount = getLocalDigest(digest).getRowCount();
            if (!runDigests.isEmpty() && localRowCount + addedRowCount > MAX_RUN_KEY_COUNT) {
                break;
            }
            runDigests.add(digest);
            localRowCount += addedRowCount;
        }
        return localRowCount;
    }

    private void mergePartition(RowQuery query) {
        var localKeys = new RowKeySet();
        Consumer<RowBuffer> collectKeys = page -> {
            for (int offset = 0; offset < page.getSize(); offset += Rows.getLength(page.getArray(), offset)) {
                localKeys.add(Rows.getKey(page.getArray(), offset));
            }
        };
        var copy = new Read(
                query,
                page -> appendRows(
                        page,
                        scope.purpose() == Purpose.COPY && localKeys.getSize() == 0
                                // With the source's duplicates, the digests of the two replicas are equal.
                                ? _ -> true
                                : offset -> addKey(localKeys, Rows.getKey(page.getArray(), offset))),
                () -> runAfterCommit(() -> finishPartition(query)));
        readLocally(new Read(query, collectKeys, () -> readFromPeer(copy)));
    }

    /** Returns whether {@code keys} lacked {@code key}. The peer's log can have a row many times. */
    private static boolean addKey(RowKeySet keys, RowKey key) {
        return keys.getSize() < MAX_SET_KEY_COUNT ? keys.add(key) : !keys.contains(key);
    }

    private void finishPartition(RowQuery query) {
        if (query.getPartitionIndex() < query.getPartitionMask()) {
            mergePartition(query.toBuilder()
                    .setPartitionIndex(query.getPartitionIndex() + 1)
                    .build());
        } else {
            runDigests.forEach(this::markMerged);
            runDigests.clear();
            startNextRun();
        }
    }

    private RowDigest getLocalDigest(RowDigest peerDigest) {
        long second = peerDigest.getFirstSecond();
        return Objects.requireNonNullElseGet(store.index.getBuckets(groupId).findBucket(second), Bucket::new)
                .getDigest(second);
    }

    private boolean isMerged(RowDigest peerDigest) {
        return peerDigest.getFirstSecond() < store.state.getWatermarkSecond()
                || peerDigest.equals(mergedDigests.get(peerDigest.getFirstSecond()))
                || peerDigest.equals(getLocalDigest(peerDigest));
    }

    private void markMerged(RowDigest peerDigest) {
        if (!isMerged(peerDigest)) {
            mergedDigests.put(peerDigest.getFirstSecond(), peerDigest);
        }
    }

    private static long countRows(List<RowDigest> digests) {
        return digests.stream().mapToLong(RowDigest::getRowCount).sum();
    }

    private static RowQuery.Builder createQuery(List<RowDigest> digests) {
        return RowQuery.newBuilder()
                .addAllSeconds(digests.stream().map(RowDigest::getFirstSecond).toList())
                .setRange(TimeRange.newBuilder()
                        .setFromNanos(SECONDS.toNanos(digests.getFirst().getFirstSecond()))
                        .setToNanos(SECONDS.toNanos(digests.getLast().getFirstSecond() + 1)));
    }

    private void appendRows(RowBuffer rows, IntPredicate filter) {
        if (store.writer.hasCapacity()) {
            long minCachedSecond = scope.purpose() == Purpose.COPY
                    ? MILLISECONDS.toSeconds(loop.wallTimeMillis()) - CACHED_COPY_SECONDS
                    : 0;
            owner.onRowsMerged(store.append(rows, filter, minCachedSecond));
        } else if (Rows.streamOffsets(rows).anyMatch(filter)) {
            end(false);
        }
    }

    private void startRead(boolean fromPeer, Read read) {
        if (fromPeer) {
            readFromPeer(read);
        } else {
            readLocally(read);
        }
    }

    private void readLocally(Read read) {
        if (ended) {
            return;
        }
        var priority = scope.purpose() == Purpose.COPY ? PageReader.Priority.COPY : PageReader.Priority.MERGE;
        reader.read(groupId, read.query(), null, priority, page -> {
            if (ended || page == null) {
                end(false);
                return;
            }
            read.onRows().accept(new RowBuffer().load(page.getRows()));
            if (page.hasNextCursor()) {
                loop.execute(() -> readLocally(read.continueAfter(page)));
            } else {
                read.onEnd().run();
            }
        });
    }

    private void readFromPeer(Read read) {
        peerRead = read;
        boolean isForCopy = scope.purpose() == Purpose.COPY;
        if (isForCopy && !store.freeSpace.pollHasSpace()) {
            end(false);
        } else {
            sendRequest(RepairRequest.newBuilder().setRowQuery(read.query()).setIsForCopy(isForCopy));
        }
    }

    private void onPeerPage(Read read, RowPage page) {
        peerRead = null;
        // One page of a copy is a backlog by itself. The next one is fetched during its commit.
        boolean wasBacklogged = store.writer.isBacklogged();
        RowBuffer rows = new RowBuffer().load(page.getRows());
        if (Rows.isWellFormed(rows, groupId)) {
            read.onRows().accept(rows);
        } else {
            end(false);
        }
        if (ended) {
            return;
        }
        if (!page.hasNextCursor()) {
            read.onEnd().run();
        } else if (scope.purpose() == Purpose.COPY ? wasBacklogged : store.writer.isBacklogged()) {
            runAfterCommit(() -> readFromPeer(read.continueAfter(page)));
        } else {
            readFromPeer(read.continueAfter(page));
        }
    }

    private void runAfterCommit(Runnable action) {
        Runnable step = () -> {
            if (!ended) {
                action.run();
            }
        };
        if (owner.needsDurableRows()) {
            store.writer.runAfterCommit(step);
        } else {
            store.writer.runWhenReadable(step);
        }
    }

    private void sendRequest(RepairRequest.Builder request) {
        startNextStep(() -> {
            requestId = loop.random().nextLong() | 1;
            transmit(request.setRequestId(requestId), 0);
        });
    }

    /** Runs {@code step} within this call, unless the {@link CopyThrottle} demands a pause. */
    private void startNextStep(Runnable step) {
        long pauseNanos = scope.purpose() == Purpose.COPY
                ? store.copyThrottle.computePauseNanos(loop.nanoTime() - stepStartNanos)
                : 0;
        stepStartNanos = loop.nanoTime() + pauseNanos;
        if (pauseNanos > 0) {
            timer = loop.schedule(pauseNanos, step);
        } else {
            step.run();
        }
    }

    private void transmit(RepairRequest.Builder request, int sendCount) {
        if (sendCount == MAX_SEND_COUNT) {
            end(false);
            return;
        }
        timer = loop.schedule(RESEND_INTERVAL_NANOS, () -> transmit(request, sendCount + 1));
        owner.sendRequest(peerId, request);
    }

    private void end(boolean succeeded) {
        if (!ended) {
            cancel();
            owner.onMergeEnded(this, succeeded);
        }
    }
}
