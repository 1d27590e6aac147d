package io.shunt.query.execution.read;

import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Failure;

/** Adds the stored scans of one part to its pipeline. Each method may throw {@link io.shunt.api.ShuntException}. */
public sealed interface PartInput permits ScanExecution, RecallScan {
    void start(long nowNanos);

    /** Reads every group again, so that the input has every scan that is confirmed by now. Known rows keep their scores and verdicts. */
    void restartReads(long nowNanos);

    /** Moves unfinished reads to the members that their groups have in {@code newest}. Called on each tick. */
    void followMembers(Topology newest, long nowNanos);

    /** Called on each tick. */
    void continueReads(long nowNanos);

    /** Returns the failure of a query whose deadline passed before its input was known. */
    Failure describeMissingInput();
}
