package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.Limits;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.FeedCursor;
import io.shunt.protocol.wire.FeedFilter;
import io.shunt.protocol.wire.FeedQuery;
import io.shunt.protocol.wire.FeedRequest;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.RemovedCoordinator;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.storage.store.FeedHorizon;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One request for the feed. In each round it closes every group, and unites the pages of a read quorum. It ends after the first round
 * that finds a record or a gap, or when its wait ends. Only the event loop calls it.
 */
final class FeedPoll {
    static final String PURGED_EARLY_REASON =
            "rows were purged before the end of their retention, because clocks were wrong";

    static final String ACCEPTED_LOSS_REASON = "an operator accepted the loss of the group's rows with accept-loss";
    static final String RECOVERY_REASON =
            "a recovery of the catalog may have lost replica groups or coordinators, whose records are then only on their disks";
    static final String CATALOG_NAME = "catalog";

    /** A row less far beyond the fence waits for a later fence. */
    private static final long MIN_FUTURE_NANOS = SECONDS.toNanos(30);

    private static final int MAX_PAGE_BYTES = 2 << 20;
    private static final int MIN_GROUP_PAGE_BYTES = 64 << 10;
    private static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(2);
    /** A removed coordinator still answers the queries that it accepted before it learned of that. */
    private static final Duration REMOVAL_MARGIN = Limits.MAX_DEADLINE.multipliedBy(2);

    private final EventLoop loop;
    private final FeedFences fences;
    private final GroupReader reader;
    private final Supplier<Topology> topologySource;
    private final FeedFilter filter;
    private final FeedCursor.Builder cursor;
    private final long waitEndNanos;
    private final long deadlineNanos;
    private final Consumer<@Nullable FeedResponse> onFinished;
    private final FeedResponse.Builder response = FeedResponse.newBuilder();
    private int pendingCount;
    private boolean hasReadGroup;
    /** Some group's page of this round ended before its fence. */
    private boolean hasMore;

    private int caughtUpCount;
    private int groupCount;

    /** {@code onFinished} gets null if no group could be read. */
    FeedPoll(
            EventLoop loop,
            FeedFences fences,
            GroupReader reader,
            Supplier<Topology> topologySource,
            FeedRequest request,
            long deadlineNanos,
            Consumer<@Nullable FeedResponse> onFinished) {
        this.loop = loop;
        this.fences = fences;
        this.reader = reader;
        this.topologySource = topologySource;
        this.filter = request.getFilter();
        this.cursor = FeedCursors.decode(request).toBuilder();
        this.waitEndNanos = Math.min(deadlineNanos, loop.nanoTime() + MILLISECONDS.toNanos(request.getWaitMillis()));
        this.deadlineNanos = deadlineNanos;
        this.onFinished = onFinished;
    }

    /** Returns the earliest position in any group that has one, or 0. */
    long getPositionNanos() {
        return topologySource.get().getState().getGroupsList().stream()
                .filter(group -> cursor.containsPositionNanosByGroupId(group.getId()))
                .mapToLong(group -> cursor.getPositionNanosByGroupIdOrThrow(group.getId()))
                .min()
                .orElse(0);
    }

    void startRound() {
        Topology topology = topologySource.get();
        reportRemovals(topology);
        reportRecovery(topology);
        List<ReplicaGroup> groups = topology.getState().getGroupsList().stream()
                .filter(group -> !topology.isGroupEmpty(group.getId()))
                .toList();
        hasReadGroup |= groups.isEmpty();
        hasMore = false;
        caughtUpCount = 0;
        groupCount = groups.size();
        pendingCount = groups.size() + 1;
        int maxBytes = Math.max(MIN_GROUP_PAGE_BYTES, MAX_PAGE_BYTES / pendingCount);
        groups.forEach(group -> fences.closeGroup(group, closedNanos -> {
            if (closedNanos.isPresent()) {
                readGroup(group, closedNanos.getAsLong(), maxBytes);
            } else {
                finishGroup();
            }
        }));
        finishGroup();
    }

    private void reportRemovals(Topology topology) {
        long reportedMillis = cursor.getRemovalsThroughMillis();
        for (RemovedCoordinator removal : topology.getState().getRemovedCoordinatorsList()) {
            if (removal.getRemovedAtMillis() > reportedMillis) {
                cursor.setRemovalsThroughMillis(
                        Math.max(cursor.getRemovalsThroughMillis(), removal.getRemovedAtMillis()));
                addGap(
                        removal.getId(),
                        null,
                        Instant.ofEpochMilli(removal.getRemovedAtMillis()).plus(REMOVAL_MARGIN),
                        "the coordinator was removed; any records that it had not replicated are in its data directory");
            }
        }
    }

    private void reportRecovery(Topology topology) {
        long lossMillis = topology.getLastLossMillis();
        if (lossMillis > cursor.getRecoveriesThroughMillis()) {
            cursor.setRecoveriesThroughMillis(lossMillis);
            addGap(CATALOG_NAME, null, Instant.ofEpochMilli(lossMillis), RECOVERY_REASON);
        }
    }

    private void reportAcceptedLoss(ReplicaGroup group, List<HistoryPage> pages) {
        long lossNanos = findMaximum(pages, HistoryPage::getAcceptedLossNanos);
        if (lossNanos > cursor.getAcceptedLossNanosByGroupIdOrDefault(group.getId(), 0)) {
            cursor.putAcceptedLossNanosByGroupId(group.getId(), lossNanos);
            addGap(GroupReader.formatName(group), null, Instant.EPOCH.plusNanos(lossNanos), ACCEPTED_LOSS_REASON);
        }
    }

    static long findMaximum(List<HistoryPage> pages, ToLongFunction<HistoryPage> field) {
        return pages.stream().mapToLong(field).max().orElseThrow();
    }

    /** Reads in the epoch that confirmed the fence, or a later one. */
    private void readGroup(ReplicaGroup fencedGroup, long closedNanos, int maxBytes) {
        ReplicaGroup group =
                Objects.requireNonNullElse(topologySource.get().findGroup(fencedGroup.getStations(0)), fencedGroup);
        long fromNanos = cursor.getPositionNanosByGroupIdOrDefault(group.getId(), 0);
        if (fromNanos > closedNanos + FeedHorizon.MAX_LEAD_NANOS) {
            rewindGroup(group);
            fromNanos = 0;
        }
        if (fromNanos > closedNanos) {
            checkGeneration(group, closedNanos);
            return;
        }
        if (fromNanos == closedNanos) {
            caughtUpCount++;
            hasReadGroup = true;
            finishGroup();
            return;
        }
        FeedQuery query = FeedQuery.newBuilder()
                .setFromNanos(fromNanos)
                .setToNanos(closedNanos)
                .setFilter(filter)
                .setMaxBytes(maxBytes)
                .build();
        read(group, query, pages -> {
            if (pages.isEmpty()) {
                finishGroup();
            } else if (!rewindAfterReset(group, query, pages) && addPages(group, query, pages)) {
                readFutureRows(group, query, pages);
            } else {
                hasMore = true;
                finishGroup();
            }
        });
    }

    /** A cursor is ahead of {@code closedNanos} after another coordinator's later fence, or after a reset. Only a page shows which. */
    private void checkGeneration(ReplicaGroup group, long closedNanos) {
        FeedQuery query = FeedQuery.newBuilder()
                .setFromNanos(closedNanos - 1)
                .setToNanos(closedNanos)
                .setFilter(filter)
                .setMaxBytes(MIN_GROUP_PAGE_BYTES)
                .build();
        read(group, query, pages -> {
            if (!pages.isEmpty()) {
                hasReadGroup = true;
                if (rewindAfterReset(group, query, pages)) {
                    hasMore = true;
                } else {
                    caughtUpCount++;
                }
            }
            finishGroup();
        });
    }

    /** Returns whether the group has accepted rows behind the cursor, which then starts again. */
    private boolean rewindAfterReset(ReplicaGroup group, FeedQuery query, List<HistoryPage> pages) {
        long generation = findMaximum(pages, HistoryPage::getFeedGeneration);
        if (generation <= cursor.getGenerationByGroupIdOrDefault(group.getId(), 0)) {
            return false;
        }
        cursor.putGenerationByGroupId(group.getId(), generation);
        if (query.getFromNanos() != 0) {
            rewindGroup(group);
        }
        return query.getFromNanos() != 0;
    }

    private void rewindGroup(ReplicaGroup group) {
        cursor.removePositionNanosByGroupId(group.getId()).removeFutureNanosByGroupId(group.getId());
        addGap(
                GroupReader.formatName(group),
                null,
                null,
                "the clocks were wrong, so the feed starts again at the oldest record");
    }

    /** Clocks that were all wrong can have left rows far in the future. The feed has them now, and again when their time comes. */
    private void readFutureRows(ReplicaGroup group, FeedQuery fencedQuery, List<HistoryPage> fencedPages) {
        long loadedNanos = findMaximum(fencedPages, HistoryPage::getFutureRowsLoadedNanos);
        if (loadedNanos > cursor.getFutureRowsLoadedNanosByGroupIdOrDefault(group.getId(), 0)) {
            cursor.putFutureRowsLoadedNanosByGroupId(group.getId(), loadedNanos)
                    .removeFutureNanosByGroupId(group.getId());
        }
        long endNanos = findMaximum(fencedPages, HistoryPage::getEndNanos);
        long fromNanos = Math.max(
                fencedQuery.getToNanos() + MIN_FUTURE_NANOS, cursor.getFutureNanosByGroupIdOrDefault(group.getId(), 0));
        if (fromNanos >= endNanos) {
            caughtUpCount++;
            finishGroup();
            return;
        }
        FeedQuery query = fencedQuery.toBuilder()
                .setFromNanos(fromNanos)
                .setToNanos(endNanos)
                .setIsUnfenced(true)
                .build();
        read(group, query, pages -> {
            pages.stream().mapToLong(HistoryPage::getToNanos).min().ifPresent(toNanos -> {
                addRows(pages, toNanos);
                cursor.putFutureNanosByGroupId(group.getId(), toNanos);
                hasMore = true;
            });
            finishGroup();
        });
    }

    private void read(ReplicaGroup group, FeedQuery query, Consumer<List<HistoryPage>> onPages) {
        reader.read(
                group,
                HistoryRequest.newBuilder().setFeed(query),
                Math.min(deadlineNanos, loop.nanoTime() + READ_TIMEOUT_NANOS),
                onPages);
    }

    /** Returns whether the pages reach the end of the query. */
    private boolean addPages(ReplicaGroup group, FeedQuery query, List<HistoryPage> pages) {
        reportAcceptedLoss(group, pages);
        long fromNanos = findMaximum(pages, HistoryPage::getFromNanos);
        long toNanos = pages.stream().mapToLong(HistoryPage::getToNanos).min().orElseThrow();
        String name = GroupReader.formatName(group);
        Instant from = Instant.EPOCH.plusNanos(query.getFromNanos());
        if (fromNanos > query.getFromNanos() && query.getFromNanos() != 0) {
            addGap(
                    name,
                    from,
                    Instant.EPOCH.plusNanos(fromNanos),
                    "the retention ended before the cursor reached these records");
        } else if (pages.stream().anyMatch(HistoryPage::getLacksPurgedRows)) {
            addGap(name, from, Instant.EPOCH.plusNanos(toNanos), PURGED_EARLY_REASON);
        }
        // The page passes all that has expired, so that one gap covers it.
        long endNanos = Math.max(toNanos, Math.min(fromNanos, query.getToNanos()));
        addRows(pages, endNanos);
        cursor.putPositionNanosByGroupId(group.getId(), endNanos);
        hasReadGroup = true;
        return endNanos == query.getToNanos();
    }

    private void addRows(List<HistoryPage> pages, long endNanos) {
        Set<Long> keys = new HashSet<>();
        pages.stream()
                .flatMap(page -> page.getRowsList().stream())
                .filter(row -> row.getFeedNanos() < endNanos && keys.add(row.getKeyHigh()))
                .sorted(Comparator.comparingLong(HistoryPage.Row::getFeedNanos))
                .forEach(row -> response.addBatches(row.getBatch()));
    }

    private void addGap(String source, @Nullable Instant from, @Nullable Instant to, String reason) {
        response.addBatches(DecisionBatches.encodeGapBatch(source, DecisionCodec.encodeGap(from, to, reason)));
    }

    /** An empty page that is not at the end of the feed is returned only near the deadline. */
    private void finishGroup() {
        if (--pendingCount > 0) {
            return;
        }
        long nowNanos = loop.nanoTime();
        boolean isEmpty = response.getBatchesCount() == 0;
        if (isEmpty && hasMore && nowNanos + READ_TIMEOUT_NANOS < deadlineNanos) {
            loop.execute(this::startRound);
        } else if (isEmpty && nowNanos < waitEndNanos) {
            loop.schedule(Math.min(FeedFences.INTERVAL_NANOS, waitEndNanos - nowNanos), this::startRound);
        } else if (isEmpty && !hasReadGroup) {
            onFinished.accept(null);
        } else {
            Topology topology = topologySource.get();
            boolean hasUnreadGroup = topology.getState().getGroupsList().stream()
                    .anyMatch(group -> !topology.isGroupEmpty(group.getId())
                            && !cursor.containsPositionNanosByGroupId(group.getId()));
            onFinished.accept(response.setCursor(FeedCursors.encode(cursor.build()))
                    .setIsCaughtUp(caughtUpCount == groupCount)
                    .setPositionNanos(hasUnreadGroup ? 0 : getPositionNanos())
                    .build());
        }
    }
}
