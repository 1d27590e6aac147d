package io.shunt.decisionlog.history;

import com.google.protobuf.ByteString;
import io.shunt.api.DecisionHistory.Gap;
import io.shunt.api.Limits;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RemovedCoordinator;
import io.shunt.protocol.wire.ReplicaGroup;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gaps that the topology and the pages of a replica group show. Every reader of records takes them from here. */
public final class HistoryGaps {
    /** A removed coordinator still answers the queries that it accepted before it learned of that. */
    private static final Duration REMOVAL_MARGIN = Limits.MAX_DEADLINE.multipliedBy(2);

    private HistoryGaps() {}

    public static Instant getGapEnd(RemovedCoordinator removal) {
        return Instant.ofEpochMilli(removal.getRemovedAtMillis()).plus(REMOVAL_MARGIN);
    }

    /** Returns the gaps of removed coordinators, and of a recovery of the catalog. */
    static List<Gap> listCatalogGaps(Topology topology) {
        return Stream.concat(
                        topology.getState().getRemovedCoordinatorsList().stream()
                                .map(HistoryGaps::createRemovalGap),
                        listRecoveryGaps(topology).stream())
                .toList();
    }

    static Gap createRemovalGap(RemovedCoordinator removal) {
        return new Gap(
                removal.getId(),
                null,
                getGapEnd(removal),
                "the coordinator was removed; search its data directory with --log for records that it has not replicated");
    }

    /** A recovery whose loss is not yet accepted can have an earlier time than the last accepted one. */
    private static List<Gap> listRecoveryGaps(Topology topology) {
        return LongStream.of(
                        topology.getLastLossMillis(),
                        topology.getState().getLineage().getStationsLostAtMillis())
                .filter(lossMillis -> lossMillis > 0)
                .distinct()
                .mapToObj(HistoryGaps::createRecoveryGap)
                .toList();
    }

    static Gap createRecoveryGap(long lossMillis) {
        return new Gap(
                "catalog",
                null,
                Instant.ofEpochMilli(lossMillis),
                "a recovery of the catalog may have lost replica groups or coordinators, whose records are then only on their disks");
    }

    /** Returns the catalog's gaps, and one for each coordinator that joined after {@code reports} were requested. */
    static List<Gap> listLookupGaps(Topology topology, DecisionReports reports) {
        Set<String> askedIds = reports.getReportsList().stream()
                .map(DecisionReport::getCoordinator)
                .collect(Collectors.toSet());
        return Stream.concat(
                        listCatalogGaps(topology).stream(),
                        topology.getMembers(NodeRole.COORDINATOR).stream()
                                .filter(member -> !askedIds.contains(member.getId()))
                                .map(member -> new Gap(
                                        member.getId(),
                                        null,
                                        null,
                                        "the coordinator has just been added; search again")))
                .toList();
    }

    /** Returns the gaps of a group for a lookup that starts at {@code fromNanos}, or at the oldest record if that is 0. */
    static List<Gap> listGroupGaps(ReplicaGroup group, List<HistoryPage> pages, long fromNanos) {
        if (pages.isEmpty()) {
            return List.of(new Gap(
                    formatName(group),
                    null,
                    null,
                    "fewer than read_quorum=%d replicas answered in time".formatted(group.getReadQuorum())));
        }
        return Stream.of(
                        findExpiryGap(group, pages, fromNanos),
                        findEarlyPurgeGap(group, pages, null, null),
                        findAcceptedLossGap(group, pages))
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns the span from {@code fromNanos}, unless that is 0, to the highest purge watermark of the pages. */
    static Optional<Gap> findExpiryGap(ReplicaGroup group, List<HistoryPage> pages, long fromNanos) {
        long watermarkNanos = findMaximum(pages, HistoryPage::getFromNanos);
        return fromNanos == 0 || watermarkNanos <= fromNanos
                ? Optional.empty()
                : Optional.of(new Gap(
                        formatName(group),
                        Instant.EPOCH.plusNanos(fromNanos),
                        Instant.EPOCH.plusNanos(watermarkNanos),
                        "the retention of these records has ended"));
    }

    static Optional<Gap> findEarlyPurgeGap(
            ReplicaGroup group, List<HistoryPage> pages, @Nullable Instant from, @Nullable Instant to) {
        return pages.stream()
                .filter(HistoryPage::getLacksPurgedRows)
                .findAny()
                .map(_ -> new Gap(
                        formatName(group),
                        from,
                        to,
                        "rows were purged before the end of their retention, because clocks were wrong"));
    }

    static Optional<Gap> findAcceptedLossGap(ReplicaGroup group, List<HistoryPage> pages) {
        return Optional.of(findMaximum(pages, HistoryPage::getAcceptedLossNanos))
                .filter(lossNanos -> lossNanos > 0)
                .map(lossNanos -> new Gap(
                        formatName(group),
                        null,
                        Instant.EPOCH.plusNanos(lossNanos),
                        "an operator accepted the loss of the group's rows with accept-loss"));
    }

    static Gap createRewindGap(ReplicaGroup group) {
        return new Gap(
                formatName(group), null, null, "the clocks were wrong, so the feed starts again at the oldest record");
    }

    /** Returns a time before which every replica with a page has purged its rows at the end of their retention, or 0. */
    static long findExpiredNanos(List<HistoryPage> pages) {
        return pages.stream()
                .mapToLong(page -> page.getLacksPurgedRows() ? 0 : page.getFromNanos())
                .min()
                .orElse(0);
    }

    static long findMaximum(List<HistoryPage> pages, ToLongFunction<HistoryPage> field) {
        return pages.stream().mapToLong(field).max().orElseThrow();
    }

    static String formatName(ReplicaGroup group) {
        return "group-" + group.getId();
    }

    static DecisionGap encodeGap(Gap gap) {
        return DecisionCodec.encodeGap(gap.from(), gap.to(), gap.reason());
    }

    static ByteString encodeBatch(Gap gap) {
        return DecisionBatches.encodeGapBatch(gap.coordinator(), encodeGap(gap));
    }
}
