package io.shunt.query.execution.task;

import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.SchedulerConfig;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds workers of other shards to the join pool while the shard's own leave a backlog. It probes a worker first, and takes
 * only one with idle time: in a full fleet, more workers would only move the queue from the coordinators to them.
 */
public final class WorkerBorrower {
    private static final double MAX_LENDER_UTILIZATION = 0.8;

    /** A backlog of this many batch times is well below that at which a screen is shed. */
    private static final int BACKLOG_BATCH_COUNT = 3;

    private static final int MAX_PROBE_COUNT = 8;

    private final SchedulerConfig config;
    private final NodePool pool;
    private final HealthMonitor health;
    private final Map<NodeModel, Long> probedAtNanosByCandidate = new LinkedHashMap<>();
    private int nextIndex;
    private long probeIntervalNanos;
    private long nextProbeNanos;
    private long neededUntilNanos;
    private long growingUntilNanos;

    public WorkerBorrower(SchedulerConfig config, NodePool pool, HealthMonitor health) {
        this.config = config;
        this.pool = pool;
        this.health = health;
    }

    /** {@code backlogNanos} is the time that the pool needs for the queued rows. */
    public void review(double backlogNanos, long nowNanos) {
        boolean hasBacklog = backlogNanos > BACKLOG_BATCH_COUNT * config.maxBatchNanos;
        int borrowedCount = borrowCandidates(hasBacklog, nowNanos);
        if (hasBacklog) {
            boolean isNewBacklog = nowNanos >= neededUntilNanos;
            neededUntilNanos = nowNanos + 4 * config.memoryNanos;
            if (isNewBacklog || borrowedCount > 0 || nowNanos >= nextProbeNanos) {
                // In a full fleet, probes find nothing and take the workers' time.
                probeIntervalNanos = isNewBacklog || borrowedCount > 0
                        ? 2 * config.maxBatchNanos
                        : Math.min(2 * probeIntervalNanos, config.memoryNanos);
                nextProbeNanos = nowNanos + probeIntervalNanos;
                probeCandidates(Math.clamp(2L * borrowedCount, 2, MAX_PROBE_COUNT), nowNanos);
            }
            if ((isNewBacklog || borrowedCount > 0) && !probedAtNanosByCandidate.isEmpty()) {
                growingUntilNanos = nowNanos + 2 * config.maxBatchNanos;
            }
        } else if (nowNanos >= neededUntilNanos) {
            pool.returnNode();
        }
        pool.setGrowing(nowNanos < growingUntilNanos);
    }

    /** Returns how many of the candidates that have answered were borrowed. */
    private int borrowCandidates(boolean hasBacklog, long nowNanos) {
        int borrowedCount = 0;
        for (Iterator<Map.Entry<NodeModel, Long>> entries =
                        probedAtNanosByCandidate.entrySet().iterator();
                entries.hasNext(); ) {
            Map.Entry<NodeModel, Long> entry = entries.next();
            NodeModel node = entry.getKey();
            boolean hasAnswered = node.getReportedAtNanos() > entry.getValue();
            if (hasAnswered || nowNanos - entry.getValue() > config.memoryNanos) {
                entries.remove();
            }
            if (hasAnswered
                    && hasBacklog
                    && node.isUsable()
                    && node.getLoad().getUtilization() < MAX_LENDER_UTILIZATION) {
                pool.borrowNode(node);
                borrowedCount++;
            }
        }
        return borrowedCount;
    }

    private void probeCandidates(int count, long nowNanos) {
        List<NodeModel> nodes = pool.getOtherNodes();
        for (int index = 0; index < Math.min(count, nodes.size()); index++) {
            nextIndex = (nextIndex + 1) % nodes.size();
            NodeModel node = nodes.get(nextIndex);
            if (probedAtNanosByCandidate.putIfAbsent(node, nowNanos) == null) {
                health.probe(node, nowNanos);
            }
        }
    }
}
