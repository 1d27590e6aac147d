package io.shunt.workload.profile;

import io.shunt.api.Explanation;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.workload.generator.Query;
import io.shunt.workload.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * An answered query with the trace that it asked for.
 *
 * @param latencyMs at the client, from the scheduled send time
 * @param elapsedMs at the coordinator that answered
 * @param tasks the last task of each phase on each node
 */
public record TracedQuery(
        int classIndex,
        boolean isSweep,
        long scheduledNanos,
        double sendLagMs,
        double latencyMs,
        double elapsedMs,
        List<Task> tasks) {
    private static final Comparator<Task> BY_END = Comparator.comparingDouble(Task::endMs);

    /** Times count from the query's arrival at its coordinator. */
    public record Task(
            Phase phase,
            String nodeId,
            double startMs,
            double endMs,
            double cpuMs,
            int rowCount,
            boolean isReplanned) {}

    static TracedQuery fromExplanation(Event.QuerySent sent, long answeredNanos, Explanation explanation) {
        double elapsedMs = explanation.elapsedMs();
        String coordinatorId = LoopIds.getNodeId(explanation.coordinator());
        Map<Phase, Double> endMsByPhase = new LinkedHashMap<>();
        endMsByPhase.put(Phase.PIN, explanation.pinnedMs());
        explanation.attempts().forEach(attempt -> endMsByPhase.merge(Phase.DISPATCH, attempt.startMs(), Math::min));
        endMsByPhase.put(Phase.ANSWER, elapsedMs);
        List<Task> tasks = new ArrayList<>();
        endMsByPhase.forEach((phase, endMs) -> tasks.add(new Task(phase, coordinatorId, 0, endMs, 0, 0, false)));
        tasks.addAll(explanation.attempts().stream()
                .filter(attempt ->
                        attempt.committedRowCount() > 0 || attempt.outcome().equals("completed"))
                .map(attempt -> new Task(
                        Phase.fromOperator(attempt.operator()),
                        LoopIds.getNodeId(attempt.node()),
                        attempt.startMs(),
                        Math.min(attempt.endMs(), elapsedMs),
                        attempt.actualCpuMs(),
                        attempt.rowCount(),
                        attempt.revision() > 0))
                .collect(Collectors.toMap(
                        task -> Map.entry(task.phase(), task.nodeId()),
                        task -> task,
                        BinaryOperator.maxBy(BY_END),
                        LinkedHashMap::new))
                .values());
        long scheduledNanos = sent.query().scheduledNanos();
        return new TracedQuery(
                sent.query().classIndex(),
                sent.query() instanceof Query.Sweep,
                scheduledNanos,
                (sent.timeNanos() - scheduledNanos) / 1e6,
                (answeredNanos - scheduledNanos) / 1e6,
                elapsedMs,
                tasks);
    }

    List<Task> selectTasks(Phase phase) {
        return tasks.stream().filter(task -> task.phase() == phase).toList();
    }

    Optional<Task> findLastTask(Phase phase) {
        return selectTasks(phase).stream().max(BY_END);
    }

    /**
     * Divides the latency among what the query awaited. Each phase has the time from the end of all phases before it in
     * {@code order} to its own end. Of that, {@code task_cpu} has the CPU time of the phase's last task.
     */
    Map<String, Double> divideLatency(List<Phase> order) {
        Map<String, Double> millisByWait = new LinkedHashMap<>();
        millisByWait.put("send_lag", sendLagMs);
        millisByWait.put("transit", latencyMs - sendLagMs - elapsedMs);
        double reachedMs = 0;
        double totalCpuMs = 0;
        for (Phase phase : order) {
            Optional<Task> last = findLastTask(phase);
            double waitMs = Math.max(0, last.map(Task::endMs).orElse(0.0) - reachedMs);
            double cpuMs = Math.min(waitMs, last.map(Task::cpuMs).orElse(0.0));
            millisByWait.put(phase.getLabel(), waitMs - cpuMs);
            reachedMs += waitMs;
            totalCpuMs += cpuMs;
        }
        millisByWait.put("task_cpu", totalCpuMs);
        return millisByWait;
    }
}
