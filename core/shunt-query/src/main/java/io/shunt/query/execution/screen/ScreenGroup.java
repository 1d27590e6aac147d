package io.shunt.query.execution.screen;

import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.trace.PlanHistory;
import io.shunt.query.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/**
 * Screens that share one {@link RowPipeline}, because all their rows cost less than one exchange with a worker. They
 * wait for the same pin round, so they get the same version. A costly screen is a group by itself.
 *
 * <p>Each screen keeps its own deadline, write and result. If the pipeline of several screens fails, each runs again
 * alone, so only a screen that causes the failure gets it. See journal/decisions/engine-overhead.md.
 */
public final class ScreenGroup implements RowPipeline.Listener {
    private final PipelineFactory pipelines;
    private final RowPipeline pipeline;
    private final long pinRound;
    /** Includes those that have left. */
    private final List<ScreenExecution> screens = new ArrayList<>();

    private final List<ClientRequest> requestByRowIndex = new ArrayList<>();
    private int memberCount;

    ScreenGroup(PipelineFactory pipelines, Plan plan, ClientRequest firstRequest, PlanHistory history, long pinRound) {
        this.pipelines = pipelines;
        this.pinRound = pinRound;
        this.pipeline = pipelines.createPipeline(plan, firstRequest, history, this);
    }

    RowPipeline getPipeline() {
        return pipeline;
    }

    boolean canAdd(ClientRequest request, int rowCount, Plan plan, long requestPinRound) {
        return requestPinRound == pinRound && plan.equals(pipeline.getPlan()) && pipeline.canShare(request, rowCount);
    }

    /** {@code screen} receives the pipeline's events until it is {@linkplain #removeScreen removed}. */
    void addScreen(ScreenExecution screen) {
        screens.add(screen);
        memberCount++;
        if (screens.size() == 2) {
            pipeline.getDeadlines().share(row -> requestByRowIndex.get(row.index));
        }
        pipeline.getDeadlines().addDeadline(screen.request.deadlineNanos());
    }

    /** Queues a row for each of {@code scans}, and appends it to {@code rows}. */
    void addRows(ClientRequest request, List<EncodedScan> scans, List<Row> rows, long nowNanos) {
        pipeline.runStep(nowNanos, () -> {
            for (EncodedScan scan : scans) {
                Row row = pipeline.addRow(scan.key(), scan.payload());
                rows.add(row);
                requestByRowIndex.add(request);
                pipeline.startRow(row, nowNanos);
            }
            if (!pipeline.isInputKnown()) {
                pipeline.closeInput(nowNanos);
            }
        });
    }

    /** The rows of {@code screen}, which has ended or has another group, stay in the pipeline until that closes. */
    void removeScreen(ScreenExecution screen) {
        if (--memberCount == 0) {
            pipeline.close();
            if (equals(pipelines.findOpenGroup())) {
                pipelines.setOpenGroup(null);
            }
        } else if (screen.request.deadlineNanos() == pipeline.getDeadlineNanos()) {
            long earliestNanos = Long.MAX_VALUE;
            for (ScreenExecution other : screens) {
                if (other.isMemberOf(this)) {
                    earliestNanos = Math.min(earliestNanos, other.request.deadlineNanos());
                }
            }
            pipeline.getDeadlines().setEarliestNanos(earliestNanos);
        }
    }

    @Override
    public void onRowsFinished(long nowNanos) {
        for (ScreenExecution screen : screens) {
            if (screen.isMemberOf(this)) {
                screen.runTick(nowNanos);
            }
        }
    }

    @Override
    public void onPipelineFailed(Failure failure) {
        for (ScreenExecution screen : screens) {
            if (!screen.isMemberOf(this)) {
                continue;
            }
            if (pipeline.isShared()) {
                screen.runStep(screen::restartAlone);
            } else {
                screen.onPipelineFailed(failure);
            }
        }
    }
}
