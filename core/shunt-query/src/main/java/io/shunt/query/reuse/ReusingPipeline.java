package io.shunt.query.reuse;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.protocol.ScorerSet;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;

/** What a {@link ReuseSession} needs of its pipeline, whose rows have the type {@code R}. */
public interface ReusingPipeline<R> {
    /** A rebase changes its rule version, but never its scorers. */
    Snapshot getSnapshot();

    long getDeadlineNanos();

    RowKey getKey(R row);

    ByteString getPayload(R row);

    /** Returns whether the row has the score of every {@code always} scorer. */
    boolean isScored(R row);

    /** Returns the row's own array, which later stages may modify. */
    int[] getScores(R row);

    /** Returns whether the row waits for a worker. */
    boolean isQueued(R row);

    boolean isParked(R row);

    /** Takes a new or queued row out of the pipeline's work, until {@link #resumeRow} or {@link #finishRow}. */
    void parkRow(R row);

    /** Has the pipeline compute a parked row itself. */
    void resumeRow(R row);

    /** Has a row that is not queued yet scored without a join, and then passed to {@link ReuseSession#finishWithEarlierVerdict}. */
    void deferJoin(R row);

    /** Queues a new or parked row with those of {@code scores} that it lacks. They are valid for the {@code always} scorers and {@code onDemandScorers}. */
    void skipScoring(R row, int[] scores, ScorerSet onDemandScorers);

    /** Finishes an unfinished row. {@code match} holds for {@code scores} under {@link #getSnapshot}. */
    void finishRow(R row, int[] scores, DeltaIndex.CountedMatch match);

    /** Applies one event, unless the pipeline has closed. An exception fails this pipeline and no other. */
    void runStep(Runnable step);
}
