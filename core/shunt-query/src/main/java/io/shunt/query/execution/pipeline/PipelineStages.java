package io.shunt.query.execution.pipeline;

import io.shunt.protocol.ScorerSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The stages at which the rows of one {@link RowPipeline} wait. A row's stage follows from its scores and the current plan. */
final class PipelineStages {
    private final RowPipeline pipeline;
    private final RowScheduler scheduler;
    /** In order of creation. */
    private final List<StageExecution> stages = new ArrayList<>(2);

    PipelineStages(RowPipeline pipeline, RowScheduler scheduler) {
        this.pipeline = pipeline;
        this.scheduler = scheduler;
    }

    /** Queueing a row may append to the list. */
    List<StageExecution> getAll() {
        return stages;
    }

    List<Row> listQueuedRows() {
        return stages.stream().flatMap(stage -> stage.getRows().stream()).toList();
    }

    StageExecution getOrCreateStage(Row row) {
        ScorerSet pendingScorers = listPendingScorers(row);
        boolean defersJoin = row.defersJoin && !pendingScorers.isEmpty();
        for (int index = 0; index < stages.size(); index++) {
            StageExecution stage = stages.get(index);
            if (stage.knownScorers.equals(row.knownScorers)
                    && Objects.equals(stage.visibleScorers, row.visibleScorers)
                    && stage.pendingScorers.equals(pendingScorers)
                    && stage.defersJoin == defersJoin) {
                return stage;
            }
        }
        stages.add(new StageExecution(
                pipeline,
                stages.size(),
                row.knownScorers,
                pendingScorers,
                row.visibleScorers,
                defersJoin,
                scheduler.getQueue(pendingScorers),
                scheduler.getCostModel()));
        return stages.getLast();
    }

    /** Returns the scorers that run before the row's next join. Once its demand is known, the plan's order no longer applies. */
    private ScorerSet listPendingScorers(Row row) {
        ScorerSet scorers = row.listRequiredScorers(pipeline.getPlan());
        if (row.demand == null) {
            scorers = scorers.plus(
                    pipeline.getPhysicalPlan().shape().scorersBeforeJoin().minus(row.failedScorers));
        }
        return scorers.minus(row.knownScorers);
    }
}
