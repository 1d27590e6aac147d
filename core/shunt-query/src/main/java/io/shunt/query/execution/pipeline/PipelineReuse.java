package io.shunt.query.execution.pipeline;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.protocol.ScorerSet;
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
        return row.knownScorers.containsAll(pipeline.getPlan().getAlwaysScorers());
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
        pipeline.startRow(row, nanoTime());
    }

    @Override
    public void deferJoin(Row row) {
        row.defersJoin = true;
    }

    @Override
    public void skipScoring(Row row, int[] scores, ScorerSet onDemandScorers) {
        // A replaced attempt may still deliver a verdict for the scores that the row has.
        copyScores(
                scores,
                pipeline.getPlan().getAlwaysScorers().plus(onDemandScorers).minus(row.knownScorers),
                row);
        resumeRow(row);
    }

    @Override
    public void finishRow(Row row, int[] scores, DeltaIndex.CountedMatch match) {
        copyScores(
                scores,
                pipeline.getPlan().getAlwaysScorers().plus(match.demand().scorers()),
                row);
        if (row.visibleScorers != null) {
            row.visibleScorers = match.demand().scorers();
        }
        pipeline.getCommitter().finishRow(row, match, getSnapshot());
    }

    private void copyScores(int[] scores, ScorerSet scorers, Row row) {
        for (int position = 0; position < scorers.size(); position++) {
            row.scores[scorers.get(position)] = scores[scorers.get(position)];
        }
        pipeline.getLedger().addKnownScorers(row, scorers);
    }

    @Override
    public void runStep(Runnable step) {
        pipeline.runStep(nanoTime(), step);
    }

    private long nanoTime() {
        return pipeline.getDeltaService().nanoTime();
    }
}
