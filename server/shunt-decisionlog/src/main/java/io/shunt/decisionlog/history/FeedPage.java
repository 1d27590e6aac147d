package io.shunt.decisionlog.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.DecisionHistory.Gap;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.FeedCursor;
import io.shunt.protocol.wire.FeedQuery;
import io.shunt.protocol.wire.FeedResponse;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.RemovedCoordinator;
import io.shunt.protocol.wire.ReplicaGroup;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One page of the feed under construction. Its cursor advances only with the records or gaps that it passes. */
final class FeedPage {
    /** Exceeds the number of gaps that a topology can have. */
    private static final int MAX_REPORTED_GAP_COUNT = 64;

    private final FeedCursor.Builder cursor;
    private final List<ByteString> batches = new ArrayList<>();
    private long byteCount;

    FeedPage(FeedCursor startCursor) {
        cursor = startCursor.toBuilder();
        if (cursor.getGroupsKnownThroughNanos() == 0) {
            // The cursor is new, or of 0.5.0.
            cursor.setGroupsKnownThroughNanos(cursor.getPositionNanosByGroupIdMap().values().stream()
                    .min(Long::compare)
                    .orElse(0L));
        }
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns 0 if the group starts at its oldest record. */
    long getPositionNanos(int groupId) {
        return cursor.getPositionNanosByGroupIdOrDefault(groupId, 0);
    }

    /** Returns the earliest position in any group that has one, or 0. */
    long getPositionNanos(Topology topology) {
        return topology.getState().getGroupsList().stream()
                .mapToLong(group -> getPositionNanos(group.getId()))
                .filter(nanos -> nanos != 0)
                .min()
                .orElse(0);
    }

    /** Returns how far the rows have been read that wrong clocks have put far into the future. */
    long getFutureNanos(int groupId) {
        return cursor.getFutureNanosByGroupIdOrDefault(groupId, 0);
    }

    /** Adds each gap of the catalog once. Their times come from wall clocks, so they say nothing about their order. */
    void addCatalogGaps(Topology topology) {
        List<RemovedCoordinator> removals = topology.getState().getRemovedCoordinatorsList();
        if (cursor.getReportedGapChecksumsCount() == 0) {
            adoptReportedTimes(removals);
        }
        HistoryGaps.listCatalogGaps(topology).stream()
                .filter(this::markReported)
                .forEach(this::addGap);
        removals.forEach(removal -> cursor.setRemovalsThroughMillis(
                Math.max(cursor.getRemovalsThroughMillis(), removal.getRemovedAtMillis())));
        cursor.setRecoveriesThroughMillis(Math.max(cursor.getRecoveriesThroughMillis(), topology.getLastLossMillis()));
    }

    /** A cursor of 0.5.0 has only the highest times. It has certainly passed the removals that precede that one in the list. */
    private void adoptReportedTimes(List<RemovedCoordinator> removals) {
        int lastIndex = removals.stream()
                .map(RemovedCoordinator::getRemovedAtMillis)
                .toList()
                .indexOf(cursor.getRemovalsThroughMillis());
        removals.subList(0, lastIndex + 1).forEach(removal -> markReported(HistoryGaps.createRemovalGap(removal)));
        if (cursor.getRecoveriesThroughMillis() != 0) {
            markReported(HistoryGaps.createRecoveryGap(cursor.getRecoveriesThroughMillis()));
        }
    }

    /** Returns false if the gap has been reported before. */
    private boolean markReported(Gap gap) {
        int checksum =
                FeedCursors.computeChecksum((gap.coordinator() + " " + gap.to()).getBytes(StandardCharsets.UTF_8));
        if (cursor.getReportedGapChecksumsList().contains(checksum)) {
            return false;
        }
        List<Integer> checksums =
                List.copyOf(cursor.addReportedGapChecksums(checksum).getReportedGapChecksumsList());
        cursor.clearReportedGapChecksums()
                .addAllReportedGapChecksums(
                        checksums.subList(Math.max(0, checksums.size() - MAX_REPORTED_GAP_COUNT), checksums.size()));
        return true;
    }

    /** Returns whether the group has accepted rows behind the cursor, which then starts again. */
    boolean rewindAfterReset(ReplicaGroup group, List<HistoryPage> pages) {
        long generation = HistoryGaps.findMaximum(pages, HistoryPage::getFeedGeneration);
        if (generation <= cursor.getGenerationByGroupIdOrDefault(group.getId(), 0)) {
            return false;
        }
        cursor.putGenerationByGroupId(group.getId(), generation);
        boolean hasPosition = getPositionNanos(group.getId()) != 0;
        if (hasPosition) {
            rewindGroup(group);
        }
        return hasPosition;
    }

    void rewindGroup(ReplicaGroup group) {
        cursor.putPositionNanosByGroupId(group.getId(), 0).removeFutureNanosByGroupId(group.getId());
        addGap(HistoryGaps.createRewindGap(group));
    }

    /** Adds the pages of a read quorum for {@code query}, which starts at the group's position. */
    void addFencedPages(ReplicaGroup group, FeedQuery query, List<HistoryPage> pages) {
        int groupId = group.getId();
        long lossNanos = HistoryGaps.findMaximum(pages, HistoryPage::getAcceptedLossNanos);
        if (lossNanos > cursor.getAcceptedLossNanosByGroupIdOrDefault(groupId, 0)) {
            cursor.putAcceptedLossNanosByGroupId(groupId, lossNanos);
            HistoryGaps.findAcceptedLossGap(group, pages).ifPresent(this::addGap);
        }
        long toNanos = findEndNanos(pages);
        HistoryGaps.findExpiryGap(
                        group,
                        pages,
                        cursor.getPositionNanosByGroupIdOrDefault(groupId, cursor.getGroupsKnownThroughNanos()))
                .or(() -> HistoryGaps.findEarlyPurgeGap(
                        group, pages, Instant.EPOCH.plusNanos(query.getFromNanos()), Instant.EPOCH.plusNanos(toNanos)))
                // A record can wait in its spool for any time, so its verdict can precede the position.
                .ifPresent(gap -> addGap(new Gap(gap.coordinator(), null, gap.to(), gap.reason())));
        // The page passes all that has expired, so that one gap covers it.
        long endNanos = Math.max(
                toNanos, Math.min(HistoryGaps.findMaximum(pages, HistoryPage::getFromNanos), query.getToNanos()));
        addRows(pages, endNanos);
        cursor.putPositionNanosByGroupId(groupId, endNanos);
        long loadedNanos = HistoryGaps.findMaximum(pages, HistoryPage::getFutureRowsLoadedNanos);
        if (loadedNanos > cursor.getFutureRowsLoadedNanosByGroupIdOrDefault(groupId, 0)) {
            cursor.putFutureRowsLoadedNanosByGroupId(groupId, loadedNanos).removeFutureNanosByGroupId(groupId);
        }
    }

    void addFuturePages(ReplicaGroup group, List<HistoryPage> pages) {
        addRows(pages, findEndNanos(pages));
        cursor.putFutureNanosByGroupId(group.getId(), findEndNanos(pages));
    }

    /**
     * Moves the batches into a response. No clock of the groups that this page has closed was behind {@code presentNanos}, so a group
     * that {@code topology} lacks has no earlier record.
     */
    FeedResponse.Builder takeResponse(Topology topology, long presentNanos) {
        boolean hasUnreadGroup = topology.getState().getGroupsList().stream()
                .anyMatch(group -> !topology.isGroupEmpty(group.getId()) && getPositionNanos(group.getId()) == 0);
        long positionNanos = hasUnreadGroup ? 0 : getPositionNanos(topology);
        long knownNanos = cursor.getGroupsKnownThroughNanos();
        if (knownNanos != 0) {
            cursor.setGroupsKnownThroughNanos(Math.max(knownNanos, Math.min(presentNanos, positionNanos)));
        } else {
            // A new cursor must pass every record of an unread group that is still retained.
            cursor.setGroupsKnownThroughNanos(
                    hasUnreadGroup ? computeRetainedFromNanos(topology, presentNanos) : presentNanos);
        }
        FeedResponse.Builder response = FeedResponse.newBuilder()
                .addAllBatches(batches)
                .setCursor(FeedCursors.encode(cursor.build(), FeatureGate.V0_6.isOpen(topology.getState())))
                .setPositionNanos(positionNanos);
        batches.clear();
        return response;
    }

    private static long computeRetainedFromNanos(Topology topology, long presentNanos) {
        long retainedFromMillis = Topology.computeExpiredBeforeMillis(
                topology.getState().getRetentionMillis(),
                topology.getState().getRetentionIncrease(),
                NANOSECONDS.toMillis(presentNanos));
        return Math.max(1, MILLISECONDS.toNanos(retainedFromMillis));
    }

    private static long findEndNanos(List<HistoryPage> pages) {
        return pages.stream().mapToLong(HistoryPage::getToNanos).min().orElseThrow();
    }

    private void addRows(List<HistoryPage> pages, long endNanos) {
        Set<Long> keys = new HashSet<>();
        pages.stream()
                .flatMap(page -> page.getRowsList().stream())
                .filter(row -> row.getFeedNanos() < endNanos && keys.add(row.getKeyHigh()))
                .sorted(Comparator.comparingLong(HistoryPage.Row::getFeedNanos))
                .forEach(row -> addBatch(row.getBatch()));
    }

    private void addGap(Gap gap) {
        addBatch(HistoryGaps.encodeBatch(gap));
    }

    private void addBatch(ByteString batch) {
        batches.add(batch);
        byteCount += batch.size();
    }
}
