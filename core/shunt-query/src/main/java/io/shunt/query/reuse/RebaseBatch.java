package io.shunt.query.reuse;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.query.execution.delta.DeltaCache;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.reuse.RowResult.VersionedMatch;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one event of one pipeline whose cached verdicts one delta brings to the pipeline's version, off the event loop. */
final class RebaseBatch<R> {
    /** About 10 ms, which all rows of a batch share beyond their own steps. */
    private static final long SHARED_STEP_COUNT = 10L * StepBudget.MAX_STEP_COUNT;

    /** An ordinary row takes a few hundred. */
    private static final int STEP_COUNT_PER_ROW = 2_000;

    private final ResultReuse reuse;
    private final ReuseSession<R> session;
    private final DeltaCache.Entry delta;
    private final Snapshot target;
    private final List<R> rows = new ArrayList<>();
    private final List<ByteString> payloads = new ArrayList<>();
    private final List<RowResult> cachedResults = new ArrayList<>();
    private final Cancellable timeout;
    private State state = State.COLLECTING;

    private enum State {
        COLLECTING,
        WAITING_FOR_DELTA,
        STARTED
    }

    RebaseBatch(ResultReuse reuse, ReuseSession<R> session, DeltaCache.Entry delta) {
        this.reuse = reuse;
        this.session = session;
        this.delta = delta;
        this.target = session.pipeline.getSnapshot();
        // A silent catalog must leave time to join again.
        long remainingNanos = session.pipeline.getDeadlineNanos() - reuse.loop.nanoTime();
        timeout = reuse.loop.schedule(reuse.config.getStepNanos(remainingNanos), this::start);
        reuse.loop.execute(() -> {
            if (state == State.COLLECTING) {
                state = State.WAITING_FOR_DELTA;
                delta.runWhenLoaded(this::start);
            }
        });
    }

    boolean canAdd(DeltaCache.Entry otherDelta, Snapshot otherTarget) {
        return state == State.COLLECTING && delta.equals(otherDelta) && target.equals(otherTarget);
    }

    void addRow(R row, RowResult cachedResult) {
        rows.add(row);
        payloads.add(session.pipeline.getPayload(row));
        cachedResults.add(cachedResult);
    }

    private void start() {
        if (state == State.STARTED) {
            return;
        }
        state = State.STARTED;
        timeout.cancel();
        DeltaService.Delta loaded = delta.findDelta();
        session.pipeline.runStep(() -> {
            if (loaded == null) {
                commitResults(dropVerdicts());
            } else {
                reuse.deltaService.runInBackground(
                        () -> rebaseRows(loaded),
                        results -> session.pipeline.runStep(() -> commitResults(results)),
                        _ -> session.pipeline.runStep(() -> commitResults(dropVerdicts())));
            }
        });
    }

    private List<RowResult> dropVerdicts() {
        return cachedResults.stream()
                .map(result -> new RowResult(result.scores(), null))
                .toList();
    }

    /** Runs in the background. */
    private List<RowResult> rebaseRows(DeltaService.Delta loaded) {
        var parser = new ScanParser();
        List<RowResult> results = new ArrayList<>(rows.size());
        double costFactorSum = 0;
        long remainingStepCount = SHARED_STEP_COUNT;
        for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
            ScanFields scan = parser.locateFields(payloads.get(rowIndex));
            costFactorSum += scan.getCostFactor();
            int[] scores = cachedResults.get(rowIndex).scores();
            VersionedMatch verdict = requireNonNull(cachedResults.get(rowIndex).verdict());
            remainingStepCount = Math.max(0, remainingStepCount) + STEP_COUNT_PER_ROW;
            var budget = new StepBudget(Math.min(StepBudget.MAX_STEP_COUNT, remainingStepCount));
            DeltaIndex.CountedMatch match = tryRebaseMatch(loaded.index(), verdict, scan, scores, budget);
            remainingStepCount -= budget.resetSteps();
            // A truncated list of shadow rules would stay so in the cache, even once few of them are left.
            boolean needsJoin = match == null || match.match().isShadowTruncated();
            results.add(
                    needsJoin ? new RowResult(scores, null) : RowResult.create(scores, target, requireNonNull(match)));
        }
        reuse.deltaService.burnJoinCost(costFactorSum * delta.getCatalogShare());
        return results;
    }

    /**
     * Returns null if a worker must join the row again. That includes a row that exceeds {@code budget}: its rebase could
     * outlast every sweep, whereas a worker shares such a join among queries and caches its result.
     */
    private DeltaIndex.@Nullable CountedMatch tryRebaseMatch(
            DeltaIndex index, VersionedMatch verdict, ScanFields scan, int[] scores, StepBudget budget) {
        try {
            return index.rebaseMatch(
                    verdict.match(),
                    scan,
                    scores,
                    target.onDemandScorers(),
                    verdict.snapshot().ruleVersion(),
                    target.ruleVersion(),
                    budget);
        } catch (StepCounter.AbortException _) {
            return null;
        }
    }

    private void commitResults(List<RowResult> results) {
        for (int index = 0; index < rows.size(); index++) {
            session.onRebased(rows.get(index), target, results.get(index));
        }
    }
}
