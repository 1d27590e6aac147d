package io.shunt.coordinator.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionReports;
import io.shunt.protocol.wire.Member;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Polls every coordinator's search for a parcel until all have finished or the deadline nears. The last report of each
 * names what it has not searched. Only the event loop calls it.
 */
final class DecisionCollector {
    private static final long MAX_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(150);
    /** The first poll only starts a search, so a short timeout must leave time for further ones. */
    private static final int MIN_POLL_INTERVALS_PER_TIMEOUT = 10;

    private static final int MAX_MISSED_POLL_COUNT = 3;
    private static final int MAX_LOOKUP_COUNT = 32;

    private final EventLoop loop;
    private final ReportCollector collector;
    private final Set<Lookup> lookups = new HashSet<>();

    DecisionCollector(EventLoop loop, ReportCollector collector) {
        this.loop = loop;
        this.collector = collector;
    }

    /** Calls {@code onResponse} once within {@code timeoutNanos}, or throws {@link ShuntException}. */
    void collectDecisions(
            AdminRequest request, List<Member> coordinators, long timeoutNanos, Consumer<AdminResponse> onResponse) {
        int parcelLength = request.getDecisions().getParcel().length();
        if ((parcelLength == 0 && !request.getDecisions().getSelectsMatches())
                || parcelLength > Limits.MAX_SCAN_FIELD_LENGTH) {
            throw ShuntException.invalidArgument(
                    "parcel has length=%d, expected 1 to %d".formatted(parcelLength, Limits.MAX_SCAN_FIELD_LENGTH));
        }
        if (lookups.size() == MAX_LOOKUP_COUNT) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED, "cause=coordinator: " + lookups.size() + " decision searches are running");
        }
        Lookup lookup = new Lookup(request, coordinators, timeoutNanos, onResponse);
        lookups.add(lookup);
        lookup.deadlineTimer =
                loop.schedule(timeoutNanos - Math.min(timeoutNanos / 4, SECONDS.toNanos(1)), lookup::finish);
        coordinators.forEach(member -> lookup.pollCoordinator(member.getId(), 0));
    }

    private final class Lookup {
        private final AdminRequest request;
        private final Consumer<AdminResponse> onResponse;
        private final Map<String, DecisionReport> reportByNode = new LinkedHashMap<>();

        private final long pollIntervalNanos;
        private int endedCount;

        private Cancellable deadlineTimer = () -> {};

        Lookup(AdminRequest request, List<Member> coordinators, long timeoutNanos, Consumer<AdminResponse> onResponse) {

            this.pollIntervalNanos = Math.min(MAX_POLL_INTERVAL_NANOS, timeoutNanos / MIN_POLL_INTERVALS_PER_TIMEOUT);
            this.request = request;

            this.onResponse = onResponse;
            for (Member member : coordinators) {
                reportByNode.put(
                        member.getId(),
                        DecisionCodec.createEmptyReport(member.getId(), "the coordinator did not answer")
                                .build());
            }
        }

        /** Each coordinator has rounds of its own, so that a silent one delays no other's report. */
        void pollCoordinator(String nodeId, int missCount) {
            if (!lookups.contains(this)) {
                return;
            }
            collector.collectReports(request, List.of(nodeId), replyByNode -> {
                ReportCollector.Reply reply = replyByNode.get(nodeId);
                if (reply != null) {
                    putReport(nodeId, reply.report().getDecisions());
                }
                int newMissCount = reply == null ? missCount + 1 : 0;
                if (reply == null
                        ? newMissCount < (request.getDecisions().getIsParcelLookup() ? 1 : MAX_MISSED_POLL_COUNT)
                        : !reply.report().getDecisions().getFinished()) {
                    loop.schedule(pollIntervalNanos, () -> pollCoordinator(nodeId, newMissCount));
                } else if (++endedCount == reportByNode.size()) {
                    finish();
                }
            });
        }

        /** All reports must fit into one message, so one that does not becomes a gap. */
        private void putReport(String nodeId, DecisionReport report) {
            reportByNode.put(nodeId, report);
            long sizeBytes = reportByNode.values().stream()
                    .mapToLong(DecisionReport::getSerializedSize)
                    .sum();
            if (sizeBytes > Limits.MAX_REQUEST_BYTES) {
                String reason =
                        "with this log, the findings have size_bytes=%d, expected at most %d; search from a later time, or with --log"
                                .formatted(sizeBytes, Limits.MAX_REQUEST_BYTES);
                reportByNode.put(
                        nodeId, DecisionCodec.createEmptyReport(nodeId, reason).build());
            }
        }

        void finish() {
            deadlineTimer.cancel();
            if (lookups.remove(this)) {
                onResponse.accept(AdminResponse.newBuilder()
                        .setDecisions(DecisionReports.newBuilder().addAllReports(reportByNode.values()))
                        .build());
            }
        }
    }
}
