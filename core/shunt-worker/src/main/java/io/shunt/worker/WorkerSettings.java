package io.shunt.worker;

import io.shunt.worker.scoring.ScorerSource;

/**
 * The configuration of a worker.
 *
 * @param joinCostNanos stand-in CPU time for each joined row, on top of real matching
 * @param cpuCores the cores that the stages may use
 */
public record WorkerSettings(ScorerSource scorers, long joinCostNanos, double cpuCores) {}
