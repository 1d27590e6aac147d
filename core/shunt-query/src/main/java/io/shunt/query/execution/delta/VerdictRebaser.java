package io.shunt.query.execution.delta;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.pipeline.VersionSwitch;
import io.shunt.query.execution.result.PackedRuleIds;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Brings the verdicts of a pipeline's joined rows to its newest rule version, by joining the rows with the changed
 * rules alone. Each row is tested from the version of its own verdict. See journal/decisions/version-rebase.md.
 */
public final class VerdictRebaser {
    /** A larger delta takes longer to fetch and compile than most queries take to join again. */
    private static final int MAX_DELTA_BYTES = 1 << 20;

    /** Rows that workers join again within this time are not worth a delta that is too large to be shared. */
    private static final long MIN_OWN_DELTA_REJOIN_NANOS = MILLISECONDS.toNanos(250);

    private static final int MAX_COHORT_ROW_COUNT = 4_096;

    /** In a cohort, stands for a row that is joined again, and then enters another. */
    private static final int RELEASED_INDEX = -1;

    /** Bounds the changed rows and their rule ids that the event loop commits in one step. */
    private static final int MAX_BATCH_SIZE = 20_000;

    private final RowPipeline pipeline;
    private final DeltaService deltas;
    private final DeltaCache deltaCache;
    private final List<Cohort> cohorts = new ArrayList<>(1);

    /** The cohort that may grow, because no pass has taken it. */
    private @Nullable Cohort openCohort;

    /** The background thread reads it, to abandon a pass that is no longer needed. */
    private volatile @Nullable Pass runningPass;

    /** Joined rows whose verdicts have the same version. */
    private static final class Cohort {
        int[] rowIndexes = new int[4];
        int rowCount;
        Snapshot snapshot;

        Cohort(Snapshot snapshot) {
            this.snapshot = snapshot;
        }

        long getVersion() {
            return snapshot.ruleVersion();
        }

        void addRow(Row row) {
            if (rowCount == rowIndexes.length) {
                rowIndexes = Arrays.copyOf(rowIndexes, 2 * rowCount);
            }
            rowIndexes[rowCount++] = row.index;
        }
    }

    /** {@code match} is null if the row needs other {@code on_demand} scores under the new version, and so is joined again. */
    private record Change(Row row, DeltaIndex.@Nullable CountedMatch match, Cohort cohort, int position) {}

    public VerdictRebaser(RowPipeline pipeline, DeltaService deltas, DeltaCache deltaCache) {
        this.deltaCache = deltaCache;
        this.pipeline = pipeline;
        this.deltas = deltas;
    }

    /** Adds a row that was joined under {@code snapshot}, which a rebase may have replaced meanwhile. */
    public void addRow(Row row, Snapshot snapshot) {
        long version = snapshot.ruleVersion();
        Cohort cohort = openCohort;
        if (cohort == null || cohort.getVersion() != version || cohort.rowCount == MAX_COHORT_ROW_COUNT) {
            cohort = new Cohort(snapshot);
            cohorts.add(cohort);
            openCohort = cohort;
        }
        cohort.addRow(row);
        if (version != pipeline.getPlan().getSnapshot().ruleVersion()) {
            startPass();
        }
    }

    /** Returns whether every verdict has the pipeline's version. */
    public boolean isCurrent() {
        return runningPass == null;
    }

    /** Forgets the rows with {@code rowIndexes}. No pass may be running. */
    public void releaseRows(Set<Integer> rowIndexes) {
        for (Cohort cohort : cohorts) {
            for (int position = 0; position < cohort.rowCount; position++) {
                if (rowIndexes.contains(cohort.rowIndexes[position])) {
                    cohort.rowIndexes[position] = RELEASED_INDEX;
                }
            }
        }
    }

    /** Forgets all rows. */
    public void clear() {
        runningPass = null;
        cohorts.clear();
        openCohort = null;
    }

    /** Rebases the stale rows. One pass runs at a time, and the next covers all the versions that arrived during it. */
    public void startPass() {
        if (runningPass != null) {
            return;
        }
        Snapshot target = pipeline.getPlan().getSnapshot();
        List<Cohort> staleCohorts = cohorts.stream()
                .filter(cohort -> cohort.getVersion() != target.ruleVersion())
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

        /** The share of the catalog with which the rows of each version are joined. */
        private final Map<Long, Double> shareByVersion = new HashMap<>();

        /** A single row with damaged text can take longer than the rest of its query. */
        private final StepCounter abortIfAbandoned = StepCounter.abortWhen(this::isAbandoned);

        private long deltaBytes;

        // The next row to test.
        private int cohortIndex;
        private int position;

        Pass(List<Cohort> staleCohorts, Snapshot target) {
            this.staleCohorts = staleCohorts;
            this.target = target;
        }

        /** All running sweeps need the same delta at the same time, so they share it. */
        void start() {
            Snapshot origin = staleCohorts.getFirst().snapshot;
            boolean hasOneOrigin =
                    staleCohorts.stream().allMatch(cohort -> cohort.getVersion() == origin.ruleVersion());
            deltaCache.awaitDelta(
                    hasOneOrigin ? deltaCache.findOrLoadDelta(origin, target) : null,
                    getDeltaTimeoutNanos(),
                    delta -> runStep(() -> {
                        if (delta != null) {
                            onDelta(delta);
                        } else if (prefersRejoin(origin)) {
                            pipeline.getVersionSwitch().rejoinRows(deltas.nanoTime());
                        } else {
                            loadOwnDelta();
                        }
                    }));
        }

        private boolean prefersRejoin(Snapshot origin) {
            VersionSwitch versionSwitch = pipeline.getVersionSwitch();
            return deltaCache.isTooLarge(origin.ruleVersion(), target.ruleVersion())
                    ? versionSwitch.predictRejoinNanos() < MIN_OWN_DELTA_REJOIN_NANOS
                    : versionSwitch.isRejoinBrief();
        }

        /** A silent catalog must leave time to join again. */
        private long getDeltaTimeoutNanos() {
            return (pipeline.getDeadlineNanos() - deltas.nanoTime()) / 6;
        }

        private void loadOwnDelta() {
            deltas.loadDelta(
                    pipeline,
                    staleCohorts.stream()
                            .mapToLong(cohort -> cohort.getVersion())
                            .min()
                            .orElseThrow(),
                    target,
                    ByteString.EMPTY,
                    MAX_DELTA_BYTES,
                    getDeltaTimeoutNanos(),
                    delta -> {
                        deltaBytes = delta.reservedBytes();
                        runStep(() -> onDelta(delta));
                    },
                    _ -> runStep(() -> pipeline.getVersionSwitch().rejoinRows(deltas.nanoTime())));
        }

        private void onDelta(DeltaService.Delta delta) {
            double joinCount = staleCohorts.stream()
                    .mapToDouble(cohort -> cohort.rowCount * computeShare(delta, cohort))
                    .sum();
            if (pipeline.getVersionSwitch().predictLocalJoinNanos(joinCount)
                    > pipeline.getVersionSwitch().predictRejoinNanos()) {
                pipeline.getVersionSwitch().rejoinRows(deltas.nanoTime());
            } else {
                startBatch(delta);
            }
        }

        private void startBatch(DeltaService.Delta delta) {
            deltas.runInBackground(
                    () -> findChangesUnlessAbandoned(delta),
                    changes -> runStep(() -> commitChanges(changes, delta)),
                    failure -> runStep(() -> pipeline.fail(failure)));
        }

        private double computeShare(DeltaService.Delta delta, Cohort cohort) {
            return shareByVersion.computeIfAbsent(
                    cohort.getVersion(), version -> delta.computeCatalogShare(version, target.ruleVersion()));
        }

        private boolean isAbandoned() {
            return !equals(runningPass) || pipeline.isClosed();
        }

        private List<Change> findChangesUnlessAbandoned(DeltaService.Delta delta) {
            try {
                return findChanges(delta);
            } catch (StepCounter.AbortException _) {
                return List.of();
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
            int batchSize = 0;
            while (cohortIndex < staleCohorts.size() && batchSize < MAX_BATCH_SIZE && !isAbandoned()) {
                Cohort cohort = staleCohorts.get(cohortIndex);
                double costFactorSum = 0;
                while (position < cohort.rowCount && batchSize < MAX_BATCH_SIZE) {
                    int rowIndex = cohort.rowIndexes[position++];
                    if (rowIndex == RELEASED_INDEX) {
                        continue;
                    }
                    Row row = pipeline.getLedger().getRows().get(rowIndex);
                    ScanFields scan = parser.locateFields(row.payload);
                    costFactorSum += scan.getCostFactor();
                    DeltaIndex.CountedMatch previous = row.getCountedMatch();
                    DeltaIndex.CountedMatch match =
                            rebaseMatch(delta.index(), row, previous, scan, cohort.getVersion());
                    if (!previous.equals(match)) {
                        changes.add(new Change(
                                row, match == null ? null : PackedRuleIds.packIfLarge(match), cohort, position - 1));
                        batchSize += 1
                                + (match == null ? previous : match)
                                        .match()
                                        .ruleIds()
                                        .size();
                    }
                }
                deltas.burnJoinCost(costFactorSum * computeShare(delta, cohort));
                if (position == cohort.rowCount) {
                    cohortIndex++;
                    position = 0;
                }
            }
            return changes;
        }

        private DeltaIndex.@Nullable CountedMatch rebaseMatch(
                DeltaIndex index, Row row, DeltaIndex.CountedMatch match, ScanFields scan, long fromVersion) {
            ScorerSet onDemandScorers = target.onDemandScorers();
            if (row.visibleScorers == null) {
                return index.rebaseMatch(
                        match, scan, row.scores, onDemandScorers, fromVersion, target.ruleVersion(), abortIfAbandoned);
            }
            int[] maskedScores = onDemandScorers.minus(row.visibleScorers).maskScores(row.scores);
            return index.rebaseMaskedMatch(
                    match, scan, maskedScores, onDemandScorers, fromVersion, target.ruleVersion(), abortIfAbandoned);
        }

        private void commitChanges(List<Change> changes, DeltaService.Delta delta) {
            for (Change change : changes) {
                if (change.match() == null) {
                    change.cohort().rowIndexes[change.position()] = RELEASED_INDEX;
                    pipeline.getVersionSwitch().rejoinRow(change.row().index, deltas.nanoTime());
                } else {
                    pipeline.getCommitter().setMatch(change.row(), change.match());
                    pipeline.getLedger().saveVerdict(change.row());
                }
            }
            if (cohortIndex < staleCohorts.size()) {
                startBatch(delta);
                return;
            }
            staleCohorts.forEach(cohort -> cohort.snapshot = target);
            runningPass = null;
            startPass();
        }

        private void runStep(Runnable step) {
            if (equals(runningPass)) {
                pipeline.runStep(deltas.nanoTime(), step);
            }
            if (!equals(runningPass) && !pipeline.isClosed()) {
                pipeline.reserveMemory(-deltaBytes);
                deltaBytes = 0;
            }
        }
    }
}
