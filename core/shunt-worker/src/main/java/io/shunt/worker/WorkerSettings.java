package io.shunt.worker;

import io.shunt.api.Scorer;
import java.util.List;

/**
 * The configuration of a worker.
 *
 * @param scorers in the order of the topology's scorer names
 * @param joinCostNanos stand-in CPU time for each joined row, on top of real matching
 * @param cpuCores the cores that the stages may use
 */
public record WorkerSettings(List<Scorer> scorers, long scorerFingerprint, long joinCostNanos, double cpuCores) {}
