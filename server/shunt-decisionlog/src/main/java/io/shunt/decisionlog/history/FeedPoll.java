package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.FeedFilter;
import io.shunt.protocol.wire.FeedQuery;
import io.shunt.protocol.wire.FeedRequest;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.store.FeedHorizon;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One request for the feed. Each group is closed with a fence and then read, by itself, and those that are furthest behind go first. The
 * request ends when its page is full, or when it has records or its wait has ended and only slow groups are left. Only the event loop calls it.
 */
final class FeedPoll {
    /** A row less far beyond the fence waits for a later fence. */
    private static final long MIN_FUTURE_NANOS = SECONDS.toNanos(30);

    private static final int MIN_GROUP_PAGE_BYTES = 128 << 10;
    private static final int MAX_GROUP_PAGE_BYTES = 1 << 20;

    /** A page does not wait for an older fence or read while another group has been read. */
    private static final long SLOW_OPERATION_NANOS = SECONDS.toNanos(1);

    /** After this long, a page with records starts no further read of a group that it has read. */
    private static final long FILL_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** An empty page that has not caught up takes this long, so that a caller without a wait does not spin. */
    private static final long MIN_STALLED_WAIT_NANOS = SECONDS.toNanos(1);

    /** A group that is this far behind its previous fence does not wait for the next one. */
    private static final long MIN_BACKLOG_NANOS = SECONDS.toNanos(1);

    /** What the polls of one event loop share. */
    record Services(EventLoop loop, FeedFences fences, FeedReads reads, Supplier<Topology> topologySource) {}

    private enum Phase {
        IDLE,
        QUEUED,
        /** Its fence or read is running, and the page waits for that. */
        AWAITED,
        /** Its fence or read is running, but is slow or likely to fail. */
        LAGGING
    }

    private static final class GroupPoll {
        ReplicaGroup group;
        Phase phase = Phase.IDLE;
        long operationStartNanos;
        Cancellable subscription = () -> {};
        long closedNanos;

        /** The fence of {@link #closedNanos} was sent no earlier than one interval before the request. */
        boolean hasRecentFence;

        int reservedBytes;
        int readCount;
        boolean isCaughtUp;

        GroupPoll(ReplicaGroup group) {
            this.group = group;
        }
    }

    private final Services services;
    private final EventLoop loop;
    private final FeedFilter filter;
    private final FeedPage page;
    private final int maxPageBytes;
    private final long startNanos;
    private final long waitEndNanos;
    private final long deadlineNanos;
    private final Consumer<FeedResponse> onResponse;
    private final Consumer<Failure> onFailure;
    private final Map<Integer, GroupPoll> pollByGroupId = new LinkedHashMap<>();
    private final Queue<GroupPoll> queue;
    private Cancellable timer = () -> {};
    private int awaitedCount;

    /** The sizes that the reads since the last tick may return. */
    private long reservedBytes;

    private long presentNanos;
    private boolean hasReadGroup;
    private boolean hasBusyReplicas;
    private boolean isAdvanceScheduled;
    private boolean isFinished;

    /** Throws {@link ShuntException} for an invalid cursor. The page exceeds {@code maxPageBytes} by at most one group's part. */
    FeedPoll(
            Services services,
            FeedRequest request,
            int maxPageBytes,
            long deadlineNanos,
            Consumer<FeedResponse> onResponse,
            Consumer<Failure> onFailure) {
        this.services = services;
        this.loop = services.loop();
        this.filter = request.getFilter();
        this.page = new FeedPage(FeedCursors.decode(request));
        this.maxPageBytes = maxPageBytes;
        this.startNanos = loop.nanoTime();
        this.waitEndNanos = startNanos + MILLISECONDS.toNanos(request.getWaitMillis());
        this.deadlineNanos = deadlineNanos;
        this.onResponse = onResponse;
        this.onFailure = onFailure;
        presentNanos = MILLISECONDS.toNanos(loop.wallTimeMillis());
        queue = new PriorityQueue<>(Comparator.<GroupPoll>comparingInt(poll -> poll.readCount)
                .thenComparingLong(poll -> page.getPositionNanos(poll.group.getId())));
    }

    /** Returns the earliest position in any group that has one, or 0. */
    long getPositionNanos() {
        return page.getPositionNanos(services.topologySource().get());
    }

    /** Calls one of the callbacks once in a later event. */
    void start() {
        pollGroups();
        tick();
    }

    private void pollGroups() {
        Topology topology = services.topologySource().get();
        page.addCatalogGaps(topology);
        for (ReplicaGroup group : topology.getState().getGroupsList()) {
            if (!topology.isGroupEmpty(group.getId())) {
                GroupPoll poll = pollByGroupId.computeIfAbsent(group.getId(), _ -> new GroupPoll(group));
                poll.group = group;
                if (poll.phase == Phase.IDLE) {
                    closeGroup(poll);
                }
            }
        }
    }

    private void tick() {
        long nowNanos = loop.nanoTime();
        for (GroupPoll poll : pollByGroupId.values()) {
            releaseBytes(poll);
            if (poll.phase == Phase.AWAITED && nowNanos - poll.operationStartNanos >= SLOW_OPERATION_NANOS) {
                setPhase(poll, Phase.LAGGING);
            }
        }
        long endNanos = nowNanos < waitEndNanos ? Math.min(waitEndNanos, deadlineNanos) : deadlineNanos;
        timer = loop.schedule(Math.clamp(endNanos - nowNanos, 1, FeedFences.INTERVAL_NANOS), () -> {
            if (page.getByteCount() == 0 && isWaiting()) {
                pollGroups();
            }
            tick();
        });
        scheduleAdvance();
    }

    private void closeGroup(GroupPoll poll) {
        FeedFences.Fence fence = services.fences().getFence(poll.group);
        if (fence.state != FeedFences.State.RUNNING) {
            finishFence(poll, fence);
        } else if (fence.previousClosedNanos - MIN_BACKLOG_NANOS > page.getPositionNanos(poll.group.getId())) {
            enqueueRead(poll, fence.previousClosedNanos, /* isRecent= */ false);
        } else {
            poll.operationStartNanos = fence.startNanos;
            setPhase(poll, fence.followsFailure ? Phase.LAGGING : Phase.AWAITED);
            Runnable waiter = () -> finishFence(poll, fence);
            fence.waiters.add(waiter);
            poll.subscription = () -> fence.waiters.remove(waiter);
        }
    }

    private void finishFence(GroupPoll poll, FeedFences.Fence fence) {
        if (fence.state == FeedFences.State.CONFIRMED) {
            presentNanos = Math.min(presentNanos, fence.presentNanos);
            enqueueRead(poll, fence.closedNanos, fence.sentNanos >= startNanos - FeedFences.INTERVAL_NANOS);
        } else {
            setPhase(poll, Phase.IDLE);
        }
    }

    private void enqueueRead(GroupPoll poll, long closedNanos, boolean isRecent) {
        poll.closedNanos = closedNanos;
        poll.hasRecentFence = isRecent;
        setPhase(poll, Phase.QUEUED);
        queue.add(poll);
    }

    private void setPhase(GroupPoll poll, Phase phase) {
        awaitedCount += (phase == Phase.AWAITED ? 1 : 0) - (poll.phase == Phase.AWAITED ? 1 : 0);
        poll.phase = phase;
        scheduleAdvance();
    }

    private void releaseBytes(GroupPoll poll) {
        reservedBytes -= poll.reservedBytes;
        poll.reservedBytes = 0;
    }

    private void scheduleAdvance() {
        if (!isAdvanceScheduled) {
            isAdvanceScheduled = true;
            loop.execute(this::advance);
        }
    }

    /** Starts the reads for which the page has space, and ends the request if it is complete. */
    private void advance() {
        isAdvanceScheduled = false;
        if (isFinished) {
            return;
        }
        boolean hasRecords = page.getByteCount() > 0;
        while (!queue.isEmpty() && page.getByteCount() + reservedBytes < maxPageBytes) {
            GroupPoll poll = queue.remove();
            if (hasRecords && poll.readCount > 0 && loop.nanoTime() - startNanos >= FILL_TIMEOUT_NANOS) {
                setPhase(poll, Phase.IDLE);
            } else {
                readGroup(poll);
            }
        }
        boolean isComplete = awaitedCount == 0
                && queue.isEmpty()
                && (page.getByteCount() > 0 || (!isWaiting() && (hasReadGroup || !hasLaggingGroup())));
        if (isComplete || isFull() || loop.nanoTime() >= deadlineNanos) {
            finish();
        }
    }

    private boolean isWaiting() {
        return loop.nanoTime() < waitEndNanos
                || (loop.nanoTime() - startNanos < MIN_STALLED_WAIT_NANOS && !isCaughtUp());
    }

    private boolean isFull() {
        return page.getByteCount() >= maxPageBytes;
    }

    private boolean isCaughtUp() {
        return pollByGroupId.values().stream().allMatch(poll -> poll.isCaughtUp);
    }

    private boolean hasLaggingGroup() {
        return pollByGroupId.values().stream().anyMatch(poll -> poll.phase == Phase.LAGGING);
    }

    /** Reads in the epoch that confirmed the fence, or a later one. */
    private void readGroup(GroupPoll poll) {
        poll.group = Objects.requireNonNullElse(
                services.topologySource().get().findGroup(poll.group.getStations(0)), poll.group);
        if (page.getPositionNanos(poll.group.getId()) > poll.closedNanos + FeedHorizon.MAX_LEAD_NANOS) {
            page.rewindGroup(poll.group);
        }
        long fromNanos = page.getPositionNanos(poll.group.getId());
        if (fromNanos == poll.closedNanos) {
            finishTurn(poll, /* isAtFence= */ true);
        } else if (fromNanos > poll.closedNanos) {
            // A cursor is ahead after another coordinator's later fence, or after a reset. Only a page shows which.
            startRead(
                    poll,
                    createQuery(poll.closedNanos - 1, poll.closedNanos),
                    (_, pages) -> finishTurn(poll, !page.rewindAfterReset(poll.group, pages)));
        } else {
            startRead(poll, createQuery(fromNanos, poll.closedNanos), (query, pages) -> addPages(poll, query, pages));
        }
    }

    private void addPages(GroupPoll poll, FeedQuery query, List<HistoryPage> pages) {
        if (!page.rewindAfterReset(poll.group, pages)) {
            page.addFencedPages(poll.group, query, pages);
        }
        long positionNanos = page.getPositionNanos(poll.group.getId());
        long futureNanos = Math.max(positionNanos + MIN_FUTURE_NANOS, page.getFutureNanos(poll.group.getId()));
        long endNanos = HistoryGaps.findMaximum(pages, HistoryPage::getEndNanos);
        if (positionNanos < poll.closedNanos || futureNanos >= endNanos) {
            finishTurn(poll, positionNanos >= poll.closedNanos);
            return;
        }
        // Clocks that were all wrong can have left rows far in the future. The feed has them now, and again when their
        // time comes.
        startRead(poll, createQuery(futureNanos, endNanos).setIsUnfenced(true), (_, futurePages) -> {
            page.addFuturePages(poll.group, futurePages);
            finishTurn(poll, page.getFutureNanos(poll.group.getId()) >= endNanos);
        });
    }

    private FeedQuery.Builder createQuery(long fromNanos, long toNanos) {
        return FeedQuery.newBuilder()
                .setFromNanos(fromNanos)
                .setToNanos(toNanos)
                .setFilter(filter)
                .setMaxBytes(
                        Math.clamp(maxPageBytes / pollByGroupId.size(), MIN_GROUP_PAGE_BYTES, MAX_GROUP_PAGE_BYTES));
    }

    /** {@code onPages} gets the pages of a read quorum, unless the read fails or the page is full by then. */
    private void startRead(GroupPoll poll, FeedQuery.Builder query, BiConsumer<FeedQuery, List<HistoryPage>> onPages) {
        FeedReads.Read read = services.reads().getRead(poll.group, query.build());
        poll.operationStartNanos = read.isFinished() ? loop.nanoTime() : read.startNanos;
        long ageNanos = loop.nanoTime() - poll.operationStartNanos;
        setPhase(poll, ageNanos < SLOW_OPERATION_NANOS ? Phase.AWAITED : Phase.LAGGING);
        poll.reservedBytes = ageNanos < FeedFences.INTERVAL_NANOS ? query.getMaxBytes() : 0;
        reservedBytes += poll.reservedBytes;
        poll.subscription = read.addListener((readQuery, result) -> {
            releaseBytes(poll);
            setPhase(poll, Phase.IDLE);
            hasBusyReplicas |= result.isOverloaded();
            if (result.pages().isEmpty() || isFull()) {
                return false;
            }
            poll.isCaughtUp = false;
            onPages.accept(readQuery, result.pages());
            return true;
        });
    }

    private void finishTurn(GroupPoll poll, boolean isAtFence) {
        hasReadGroup = true;
        poll.readCount++;
        poll.isCaughtUp = isAtFence && poll.hasRecentFence;
        setPhase(poll, Phase.IDLE);
        if (!poll.isCaughtUp) {
            closeGroup(poll);
        }
    }

    private void finish() {
        isFinished = true;
        timer.cancel();
        pollByGroupId.values().forEach(poll -> poll.subscription.cancel());
        if (hasReadGroup || page.getByteCount() > 0 || pollByGroupId.isEmpty()) {
            onResponse.accept(page.takeResponse(services.topologySource().get(), presentNanos)
                    .setIsCaughtUp(isCaughtUp())
                    .build());
        } else if (hasBusyReplicas) {
            onFailure.accept(GroupReader.createOverloadFailure());
        } else {
            onFailure.accept(Failures.create(
                    ErrorCode.INPUT_UNAVAILABLE,
                    "no replica group has answered with a write quorum and a read quorum in time"));
        }
    }
}
