package io.shunt.checker;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the order of versions in real time: P2, P3, P4 and P7. */
final class VersionOrder {
    private static final Set<ErrorCode> OUTAGE_CODES = Set.of(
            ErrorCode.CATALOG_UNAVAILABLE,
            ErrorCode.INPUT_UNAVAILABLE,
            ErrorCode.DEADLINE_EXCEEDED,
            ErrorCode.OUTCOME_UNKNOWN);

    private final ClientClocks clocks;
    private final boolean ordersDeliveries;
    private final List<CatalogOutage> outages;
    private final ViolationLog violations;
    private final VersionFloor acknowledged = new VersionFloor();
    private final VersionFloor returned = new VersionFloor();
    private final Map<Integer, Long> deliveredVersionByClient = new HashMap<>();

    VersionOrder(
            CheckerSettings settings,
            List<ChangeRecord> changes,
            List<CatalogOutage> outages,
            ViolationLog violations) {
        clocks = settings.clocks();
        ordersDeliveries = settings.ordersDeliveries();
        this.outages = outages;
        this.violations = violations;
        Set<Long> versions = new HashSet<>();
        changes.stream()
                .filter(ChangeRecord::isAcknowledged)
                .sorted(Comparator.comparingLong(ChangeRecord::endNanos))
                .forEach(change -> checkChange(change, !versions.add(change.version())));
    }

    private void checkChange(ChangeRecord change, boolean isVersionTaken) {
        String label = "the change sent at " + Times.format(change.startNanos());
        long floor = acknowledged.getVersionBefore(clocks.createTimestamp(ChangeRecord.CLIENT_ID, change.startNanos()));
        if (isVersionTaken) {
            violations.add(
                    Promise.P2, "%s got version=%d, which another change has".formatted(label, change.version()));
        } else if (change.version() <= floor) {
            violations.add(
                    Promise.P2,
                    "%s got version=%d, expected more than the acknowledged version=%d"
                            .formatted(label, change.version(), floor));
        }
        checkAvailability(label, "was answered", change.startNanos(), change.endNanos());
        acknowledged.raise(clocks.createTimestamp(ChangeRecord.CLIENT_ID, change.endNanos()), change.version());
    }

    /** Checks a result at the time of its delivery. */
    void checkResult(PendingQuery query, long version) {
        checkRead(query, query.getStart(), query.getEnd().nanos(), version);
        long returnedFloor = returned.getVersionBefore(query.getStart());
        long floor = Math.max(returnedFloor, deliveredVersionByClient.getOrDefault(query.getClientId(), 0L));
        if (version < floor) {
            violations.add(
                    Promise.P4,
                    "%s has rule_version=%d, expected at least the returned version=%d"
                            .formatted(query, version, floor));
        }
        returned.raise(query.getEnd(), version);
        if (ordersDeliveries) {
            deliveredVersionByClient.merge(query.getClientId(), version, Math::max);
        }
    }

    /** Checks an answer that claims {@code version} to be the active one; 0 stands for an empty catalog. */
    void checkRead(Object label, Timestamp start, long endNanos, long version) {
        long floor = acknowledged.getVersionBefore(start);
        if (version < floor) {
            violations.add(
                    Promise.P3,
                    "%s has rule_version=%d, expected at least the acknowledged version=%d"
                            .formatted(label, version, floor));
        }
        checkAvailability(label, "was answered", start.nanos(), endNanos);
    }

    /** Checks the error of a valid query, which without a catalog majority must be 503 or 504. */
    void checkError(PendingQuery query, ErrorCode code) {
        if (!OUTAGE_CODES.contains(code)) {
            checkAvailability(
                    query,
                    "got " + code,
                    query.getStart().nanos(),
                    query.getEnd().nanos());
        }
    }

    private void checkAvailability(Object label, String outcome, long startNanos, long endNanos) {
        long uncertaintyNanos = clocks.uncertainty().toNanos();
        for (CatalogOutage outage : outages) {
            if (startNanos - uncertaintyNanos > outage.startNanos()
                    && endNanos + uncertaintyNanos < outage.endNanos()) {
                violations.add(
                        Promise.P7,
                        "%s %s, but the catalog had no majority from %s to %s"
                                .formatted(
                                        label,
                                        outcome,
                                        Times.format(outage.startNanos()),
                                        Times.format(outage.endNanos())));
            }
        }
    }

    /** The highest version as a function of each host's time. It is raised in order of time. */
    private final class VersionFloor {
        private final Map<Integer, NavigableMap<Long, Long>> versionByTimeByHost = new HashMap<>();

        void raise(Timestamp time, long version) {
            NavigableMap<Long, Long> versionByTime = versionByTimeByHost.computeIfAbsent(
                    time.hostIndex(), _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, 0L)));
            if (version > versionByTime.lastEntry().getValue()) {
                versionByTime.put(time.nanos(), version);
            }
        }

        long getVersionBefore(Timestamp time) {
            long version = 0;
            for (Map.Entry<Integer, NavigableMap<Long, Long>> host : versionByTimeByHost.entrySet()) {
                long timeNanos = clocks.getEarliestNanos(time, host.getKey());
                version = Math.max(
                        version,
                        requireNonNull(host.getValue().lowerEntry(timeNanos)).getValue());
            }
            return version;
        }
    }
}
