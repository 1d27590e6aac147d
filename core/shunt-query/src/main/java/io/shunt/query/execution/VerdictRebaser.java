package io.shunt.query.execution;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanParser;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings the verdicts of a pipeline's joined rows to its newest rule version, by joining the rows with the changed
 * rules alone. Each row is tested from the version of its own verdict. See journal/version-rebase.md.
 */
final class VerdictRebaser {
    /** A larger delta takes longer to fetch and compile than most queries take to join again. */
    private static final int MAX_DELTA_BYTES = 1 << 20;

    private static final int MAX_COHORT_ROW_COUNT = 4_096;

    private final RowPipeline pipeline;
    private final DeltaService deltas;
    private final List<Cohort> cohorts = new ArrayList<>(1);

    /** The cohort that may grow, because no pass has taken it. */
    private @Nullable Cohort openCohort;

    /** The background thread reads it, to abandon a pass that is no longer needed. */
    private volatile @Nullable Pass runningPass;

    /** Joined rows whose verdicts have the same version. */
    private static final class Cohort {
        int[] rowIndexes = new int[4];
        int rowCount;
        long version;

        Cohort(long version) {
            this.version = version;
        }

        void addRow(Row row) {
            if (rowCount == rowIndexes.length) {
                rowIndexes = Arrays.copyOf(rowIndexes, 2 * rowCount);
            }
            rowIndexes[rowCount++] = row.index;
        }
    }

    private record Change(Row row, DeltaIndex.CountedMatch match) {}

    VerdictRebaser(RowPipeline pipeline, DeltaService deltas) {
        this.pipeline = pipeline;
        this.deltas = deltas;
    }

    /** Adds a row that was joined under {@code version}, which a rebase may have replaced meanwhile. */
    void addRow(Row row, long version) {
        Cohort cohort = openCohort;
        if (cohort == null || cohort.version != version || cohort.rowCount == MAX_COHORT_ROW_COUNT) {
            cohort = new Cohort(version);
            cohorts.add(cohort);
            openCohort = cohort;
        }
        cohort.addRow(row);
        if (version != pipeline.getPlan().getSnapshot().ruleVersion()) {
            startPass();
        }
    }

    /** Returns whether every verdict has the pipeline's version. */
    boolean isCurrent() {
        return runningPass == null;
    }

    /** Forgets all rows. */
    void clear() {
        runningPass = null;
        cohorts.clear();
        openCohort = null;
    }

    /** Rebases the stale rows. One pass runs at a time, and the next covers all the versions that arrived during it. */
    void startPass() {
        if (runningPass != null) {
            return;
        }
        Snapshot target = pipeline.getPlan().getSnapshot();
        List<Cohort> staleCohorts = cohorts.stream()
                .filter(cohort -> cohort.version != target.ruleVersion())
                .toList();
        if (!staleCohorts.isEmpty()) {
            openCohort = null;
            var pass = new Pass(staleCohorts, target);
            runningPass = pass;
            pass.start();
        }
    }

    private final class Pass {
        private final List<Cohort> staleCohorts;
        private final Snapshot target;

        Pass(List<Cohort> staleCohorts, Snapshot target) {
            this.staleCohorts = staleCohorts;
            this.target = target;
        }

        void start() {
            deltas.loadDelta(
                    staleCohorts.stream()
                            .mapToLong(cohort -> cohort.version)
                            .min()
                            .orElseThrow(),
                    target,
                    ByteString.EMPTY,
                    MAX_DELTA_BYTES,
                    // A silent catalog must leave time to join again.
                    (pipeline.getDeadlineNanos() - deltas.nanoTime()) / 4,
                    delta -> runStep(() -> onDelta(delta)),
                    _ -> runStep(() -> pipeline.rejoinRows(deltas.nanoTime())));
        }

        private void onDelta(DeltaService.Delta delta) {
            double joinCount = staleCohorts.stream()
                    .mapToDouble(cohort -> cohort.rowCount * computeShare(delta, cohort))
                    .sum();
            if (pipeline.predictLocalJoinNanos(joinCount) > pipeline.predictRejoinNanos()) {
                pipeline.rejoinRows(deltas.nanoTime());
            } else {
                deltas.runInBackground(
                        () -> findChangesUnlessAbandoned(delta),
                        changes -> runStep(() -> commitChanges(changes)),
                        failure -> runStep(() -> pipeline.fail(failure)));
            }
        }

        /** Returns the share of the catalog with which the rows of {@code cohort} are joined. */
        private double computeShare(DeltaService.Delta delta, Cohort cohort) {
            return (double) delta.index().countDifferences(cohort.version, target.ruleVersion())
                    / Math.max(1, delta.ruleCount());
        }

        private List<Change> findChangesUnlessAbandoned(DeltaService.Delta delta) {
            try {
                return findChanges(delta);
            } catch (IllegalStateException e) {
                if (!pipeline.isClosed()) {
                    throw e;
                }
                // The archived rows were freed.
                return List.of();
            }
        }

        /** Runs in the background. The event loop changes no joined row until the pass ends or is abandoned. */
        private List<Change> findChanges(DeltaService.Delta delta) {
            List<Change> changes = new ArrayList<>();
            var parser = new ScanParser();
            for (Cohort cohort : staleCohorts) {
                if (!equals(runningPass)) {
                    break;
                }
                double costFactorSum = 0;
                for (int position = 0; position < cohort.rowCount; position++) {
                    Row row = pipeline.getLedger().getRows().get(cohort.rowIndexes[position]);
                    ScanFields scan = parser.locateFields(row.payload);
                    costFactorSum += scan.getCostFactor();
                    List<DeltaIndex.Form> forms = delta.index().findForms(scan, row.scores);
                    if (!forms.isEmpty()) {
                        changes.add(new Change(
                                row, row.getCountedMatch().translate(forms, cohort.version, target.ruleVersion())));
                    }
                }
                deltas.burnJoinCost(costFactorSum * computeShare(delta, cohort));
            }
            return changes;
        }

        private void commitChanges(List<Change> changes) {
            for (Change change : changes) {
                pipeline.setMatch(change.row(), change.match());
                pipeline.getLedger().saveVerdict(change.row());
            }
            staleCohorts.forEach(cohort -> cohort.version = target.ruleVersion());
            runningPass = null;
            startPass();
        }

        private void runStep(Runnable step) {
            if (equals(runningPass)) {
                pipeline.runStep(deltas.nanoTime(), step);
            }
        }
    }
}
