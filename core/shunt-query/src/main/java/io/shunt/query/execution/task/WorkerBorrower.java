package io.shunt.query.execution.task;

import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.query.cost.SchedulerConfig;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds workers of other shards to the join pool, after probing them. For a backlog it takes only those with idle time: in
 * a full fleet, more workers would only move the queue from the coordinators to them. A <i>hot</i> shard, which causes more
 * than its fair share of its workers' load, takes any worker until it no longer does.
 */
public final class WorkerBorrower {
    private static final double MAX_LENDER_UTILIZATION = 0.8;

    /** A backlog of this many batch times is well below that at which a screen is shed. */
    private static final int BACKLOG_BATCH_COUNT = 3;

    private static final int MAX_PROBE_COUNT = 8;

    /** A shard is hot above this multiple of its fair share, and returns workers only below its fair share. */
    private static final double HOT_SHARE_RATIO = 1.2;
    // Workers that are less busy absorb a burst, whichever shard causes it. The gap prevents oscillation.
    private static final double MIN_HOT_UTILIZATION = 0.4;
    private static final double MAX_RETURN_UTILIZATION = 0.3;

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

    /**
     * Borrows or returns workers.
     *
     * @param backlogNanos the time that the pool needs for the queued rows
     * @param demand the utilization that the pool would have if every shard used as much of it as this one
     */
    public void review(double backlogNanos, double demand, long nowNanos) {
        double utilization = pool.getUtilization();
        boolean isHot = utilization > MIN_HOT_UTILIZATION && demand > HOT_SHARE_RATIO * utilization;
        boolean hasBacklog = backlogNanos > BACKLOG_BATCH_COUNT * config.maxBatchNanos;
        int borrowedCount =
                borrowCandidates(isHot ? Double.POSITIVE_INFINITY : hasBacklog ? MAX_LENDER_UTILIZATION : 0, nowNanos);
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
        } else if (isHot) {
            if (nowNanos >= nextProbeNanos) {
                nextProbeNanos = nowNanos + 2 * config.maxBatchNanos;
                probeCandidates(2, nowNanos);
            }
        } else if (nowNanos >= neededUntilNanos && (utilization < MAX_RETURN_UTILIZATION || demand < utilization)) {
            pool.returnNode();
            // The workers that were returned last are probed first, because their connections are open.
            nextIndex = 0;
        }
        pool.setGrowing(nowNanos < growingUntilNanos);
    }

    /** Returns how many of the candidates that have answered were borrowed. */
    private int borrowCandidates(double maxLenderUtilization, long nowNanos) {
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
            if (hasAnswered && node.isUsable() && node.getLoad().getUtilization() < maxLenderUtilization) {
                pool.borrowNode(node);
                borrowedCount++;
            }
        }
        return borrowedCount;
    }

    private void probeCandidates(int count, long nowNanos) {
        List<NodeModel> nodes = pool.getOtherNodes();
        for (int index = 0; index < Math.min(count, nodes.size()); index++) {
            nextIndex %= nodes.size();
            NodeModel node = nodes.get(nextIndex++);
            if (probedAtNanosByCandidate.putIfAbsent(node, nowNanos) == null) {
                health.probe(node, nowNanos);
            }
        }
    }
}
