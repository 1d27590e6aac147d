package io.shunt.query.execution.pipeline;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.reuse.ReusingPipeline;
import io.shunt.rules.DeltaIndex;

/** Lets the results of other queries move the rows of a {@link RowPipeline} past their stages. */
final class PipelineReuse implements ReusingPipeline<Row> {
    private final RowPipeline pipeline;

    PipelineReuse(RowPipeline pipeline) {
        this.pipeline = pipeline;
    }

    @Override
    public Snapshot getSnapshot() {
        return pipeline.getPlan().getSnapshot();
    }

    @Override
    public long getDeadlineNanos() {
        return pipeline.getDeadlineNanos();
    }

    @Override
    public RowKey getKey(Row row) {
        return row.getKey();
    }

    @Override
    public ByteString getPayload(Row row) {
        return row.payload;
    }

    @Override
    public boolean isScored(Row row) {
        return row.stageIndex == row.scores.length;
    }

    @Override
    public int[] getScores(Row row) {
        return row.scores;
    }

    @Override
    public boolean isQueued(Row row) {
        return row.state == Row.State.QUEUED;
    }

    @Override
    public boolean isParked(Row row) {
        return row.state == Row.State.PARKED;
    }

    @Override
    public void parkRow(Row row) {
        pipeline.getLedger().parkRow(row);
    }

    @Override
    public void resumeRow(Row row) {
        pipeline.getLedger().holdRow(row);
        if (isScored(row)) {
            pipeline.getLedger().queueRow(row, null, nanoTime());
        } else {
            pipeline.startRow(row, nanoTime());
        }
    }

    @Override
    public void skipScoring(Row row, int[] scores) {
        // A replaced attempt may still deliver a verdict for the scores that the row has.
        System.arraycopy(scores, row.stageIndex, row.scores, row.stageIndex, scores.length - row.stageIndex);
        pipeline.getLedger().holdRow(row);
        pipeline.getLedger().advanceRow(row, scores.length, nanoTime());
    }

    @Override
    public void finishRow(Row row, int[] scores, DeltaIndex.CountedMatch match) {
        System.arraycopy(scores, 0, row.scores, 0, scores.length);
        pipeline.getCommitter().finishRow(row, match, getSnapshot().ruleVersion());
    }

    @Override
    public void runStep(Runnable step) {
        pipeline.runStep(nanoTime(), step);
    }

    private long nanoTime() {
        return pipeline.getDeltaService().nanoTime();
    }
}
