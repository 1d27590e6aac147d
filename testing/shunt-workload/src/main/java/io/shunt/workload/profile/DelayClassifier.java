package io.shunt.workload.profile;

import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.profile.HostSamples.MachineSample;
import io.shunt.workload.profile.TracedQuery.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the {@link DelayCause} of a task from its trace, the injected faults and its machine's samples. */
final class DelayClassifier {
    /** These kinds do not delay a node's tasks. */
    private static final Set<String> IGNORED_KINDS = Set.of("rule_delay", "clock_skew", "drain");

    private static final double MIN_STOLEN_SHARE = 0.2;
    private static final double MAX_BUSY_IDLE_SHARE = 0.1;

    /** The medians of a phase's tasks. */
    record TypicalTask(double startMs, double endMs, double cpuMs, double rowCount) {
        static TypicalTask of(List<Task> tasks) {
            return new TypicalTask(
                    Distribution.of(tasks.stream().mapToDouble(Task::startMs)).p50(),
                    Distribution.of(tasks.stream().mapToDouble(Task::endMs)).p50(),
                    Distribution.of(tasks.stream().mapToDouble(Task::cpuMs)).p50(),
                    Distribution.of(tasks.stream().mapToDouble(Task::rowCount)).p50());
        }
    }

    private final Map<String, ProfiledHost> hostByNodeId = new HashMap<>();
    private final Map<String, List<FaultMark>> faultsByNodeId = new HashMap<>();

    DelayClassifier(List<ProfiledHost> hosts, List<FaultMark> faults) {
        hosts.forEach(host -> host.nodeIds().forEach(nodeId -> hostByNodeId.put(nodeId, host)));
        faults.stream()
                .filter(mark -> !IGNORED_KINDS.contains(mark.kind()))
                .forEach(mark -> mark.nodes()
                        .forEach(nodeId -> faultsByNodeId
                                .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                                .add(mark)));
    }

    /** Returns {@code unknown} if the task's host left no result. */
    String getHostName(Task task) {
        ProfiledHost host = hostByNodeId.get(task.nodeId());
        return host == null ? "unknown" : host.name();
    }

    DelayCause classifyTask(TracedQuery query, Task task, TypicalTask typical) {
        // The client's clock bounds the query's arrival at its coordinator from both sides.
        double scheduledSeconds = query.scheduledNanos() / 1e9;
        double startSeconds = scheduledSeconds + (query.sendLagMs() + task.startMs()) / 1e3;
        double endSeconds = scheduledSeconds + (query.latencyMs() - query.elapsedMs() + task.endMs()) / 1e3;
        if (faultsByNodeId.getOrDefault(task.nodeId(), List.of()).stream()
                .anyMatch(mark -> mark.startS() < endSeconds && startSeconds < mark.endS())) {
            return DelayCause.FAULT;
        }
        if (task.isReplanned()) {
            return DelayCause.REPLANNED;
        }
        double halfDelayMs = (task.endMs() - typical.endMs()) / 2;
        if (halfDelayMs > 0 && task.startMs() - typical.startMs() > halfDelayMs) {
            return DelayCause.LATE_START;
        }
        if ((halfDelayMs > 0 && task.cpuMs() - typical.cpuMs() > halfDelayMs)
                || task.rowCount() > 2 * Math.max(1, typical.rowCount())) {
            return DelayCause.MORE_WORK;
        }
        ProfiledHost host = hostByNodeId.get(task.nodeId());
        Map<String, Double> shares = host == null
                ? Map.of()
                : host.measureMachine(startSeconds, endSeconds).cpuShares();
        if (shares.getOrDefault(MachineSample.STEAL, 0.0) >= MIN_STOLEN_SHARE) {
            return DelayCause.STOLEN_TIME;
        }
        return shares.getOrDefault(MachineSample.IDLE, 1.0) + shares.getOrDefault(MachineSample.IO_WAIT, 0.0)
                        < MAX_BUSY_IDLE_SHARE
                ? DelayCause.BUSY_MACHINE
                : DelayCause.OTHER;
    }
}
