package io.shunt.query.execution;

import io.shunt.protocol.wire.Failure;
import io.shunt.query.plan.PlanNode;
import java.util.random.RandomGenerator;

/** Adds the stored scans of one part to its pipeline. Each method may throw {@link io.shunt.api.ShuntException}. */
sealed interface PartInput permits ScanExecution, RecallScan {
    void start(PlanNode.QuorumScan scan, RandomGenerator random, long nowNanos);

    /** Called on each tick. */
    void continueReads(long nowNanos);

    /** Returns the failure of a query whose deadline passed before its input was known. */
    Failure describeMissingInput();
}
