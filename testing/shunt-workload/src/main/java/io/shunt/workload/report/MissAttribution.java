package io.shunt.workload.report;

import io.shunt.api.ErrorCode;
import io.shunt.checker.CatalogOutage;
import io.shunt.node.fault.SlowRequest;
import io.shunt.workload.Role;
import io.shunt.workload.fault.FaultMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Explains misses from the coordinators' records of slow requests, and from the injected faults. */
final class MissAttribution {
    private static final Set<String> STALL_KINDS = Set.of("pause", "kill", "partition", "delay");
    private static final Set<String> SLOWDOWN_KINDS = Set.of("slow_cpu", "slow_instructions");

    /** A time counts as the end of a span from this share of it, because timers expire a little early. */
    private static final double END_SHARE = 0.9;

    private final List<CatalogOutage> outages;
    private final Map<String, List<SlowRequest>> requestsBySubject;
    private final Map<String, List<FaultMark>> faultsByNode = new TreeMap<>();

    MissAttribution(List<SlowRequest> requests, List<FaultMark> faults, List<CatalogOutage> outages) {
        this.outages = outages;
        requestsBySubject = requests.stream().collect(Collectors.groupingBy(SlowRequest::subject));
        faults.forEach(mark -> mark.nodes()
                .forEach(nodeId -> faultsByNode
                        .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(mark)));
    }

    Report.Attribution explainMiss(Report.Miss miss) {
        SlowRequest request = findDecisiveRequest(miss);
        var timeline = new MissTimeline(
                request == null ? MissCause.UNTRACED : MissCause.RERUN, Math.min(miss.latencyMs(), miss.deadlineMs()));
        if (request != null) {
            assignPhases(timeline, miss, request);
        } else {
            // A coordinator that is dead or partitioned leaves no record.
            faultsByNode.keySet().stream()
                    .filter(nodeId -> nodeId.startsWith(Role.COORDINATOR.getLabel()))
                    .forEach(nodeId -> assignStalls(timeline, miss, nodeId, STALL_KINDS, 0));
        }
        timeline.assign(MissCause.CLIENT, 0, miss.sendLagMs());
        SequencedMap<String, Double> millisByCause = timeline.sumMillis();
        return new Report.Attribution(
                chooseCause(miss, millisByCause),
                millisByCause,
                request == null ? null : request.coordinator(),
                request == null ? null : request.awaitedNode());
    }

    private String chooseCause(Report.Miss miss, SequencedMap<String, Double> millisByCause) {
        double startNanos = miss.atS() * 1e9;
        double endNanos = startNanos + miss.latencyMs() * 1e6;
        if (outages.stream().anyMatch(outage -> startNanos < outage.endNanos() && outage.startNanos() < endNanos)) {
            return MissCause.NO_CATALOG_MAJORITY.getLabel();
        }
        return isRefusal(miss)
                ? MissCause.REFUSAL.getLabel()
                : millisByCause.sequencedKeySet().getFirst();
    }

    /** Another error at the deadline, such as {@code CATALOG_UNAVAILABLE}, ends a wait in some phase. */
    private static boolean isRefusal(Report.Miss miss) {
        return miss.code().equals(ErrorCode.OVERLOADED.name())
                || (!miss.code().equals(ErrorCode.DEADLINE_EXCEEDED.name())
                        && miss.latencyMs() < END_SHARE * miss.deadlineMs());
    }

    /** Of the attempts and parts that lasted longest, returns the unanswered one that started first, if there is one. */
    private @Nullable SlowRequest findDecisiveRequest(Report.Miss miss) {
        List<SlowRequest> requests = requestsBySubject.getOrDefault(miss.subject(), List.of());
        ToDoubleFunction<SlowRequest> getEndMs =
                request -> Math.min(miss.deadlineMs(), getStartMs(miss, request) + request.endMs());
        double lastEndMs = requests.stream().mapToDouble(getEndMs).max().orElse(0);
        return requests.stream()
                .filter(request -> getEndMs.applyAsDouble(request) >= END_SHARE * lastEndMs)
                .min(Comparator.comparing(SlowRequest::isAnswered)
                        .thenComparingDouble(request -> getStartMs(miss, request)))
                .orElse(null);
    }

    /** A request carries the remaining time, which places it within its query without comparing two clocks. */
    private static double getStartMs(Report.Miss miss, SlowRequest request) {
        return miss.deadlineMs() - request.timeoutMs();
    }

    private void assignPhases(MissTimeline timeline, Report.Miss miss, SlowRequest request) {
        double startMs = getStartMs(miss, request);
        if (request.isAnswered()) {
            timeline.assign(MissCause.CLIENT, startMs, miss.deadlineMs());
        }
        // Where phases overlap, the earlier one has the time.
        timeline.assign(MissCause.RESPONSE, startMs, startMs + request.endMs());
        timeline.assign(MissCause.JOIN_QUEUE, startMs, startMs + request.joinedMs());
        timeline.assign(MissCause.SCORE, startMs, startMs + request.scoredMs());
        timeline.assign(MissCause.READ, startMs, startMs + request.readMs());
        timeline.assign(MissCause.PIN, startMs, startMs + request.pinnedMs());
        timeline.assign(MissCause.COORDINATOR_QUEUE, startMs, startMs + request.receivedMs());
        assignStalls(timeline, miss, request.coordinator(), STALL_KINDS, startMs);
        if (request.awaitedNode() != null) {
            assignStalls(timeline, miss, request.awaitedNode(), STALL_KINDS, startMs + request.awaitedSinceMs());
            assignStalls(timeline, miss, request.awaitedNode(), SLOWDOWN_KINDS, startMs + request.awaitedSinceMs());
        }
    }

    private void assignStalls(
            MissTimeline timeline, Report.Miss miss, String nodeId, Set<String> kinds, double sinceMs) {
        for (FaultMark mark : faultsByNode.getOrDefault(nodeId, List.of())) {
            if (kinds.contains(mark.kind())) {
                timeline.assign(
                        MissCause.STALLED_NODE,
                        Math.max(sinceMs, (mark.startS() - miss.atS()) * 1e3),
                        (mark.endS() - miss.atS()) * 1e3);
            }
        }
    }
}
