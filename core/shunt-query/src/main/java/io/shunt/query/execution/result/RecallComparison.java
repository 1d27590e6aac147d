package io.shunt.query.execution.result;

import static java.util.Objects.requireNonNull;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.FailedRowRecord;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a recall's joined candidates its result lists. Thread-safe. */
public final class RecallComparison {
    /** No form is in this version. */
    private static final long NO_VERSION = 0;

    private final DeltaIndex index;
    private final ScorerSet onDemandScorers;
    private final long sinceVersion;
    private final long pinnedVersion;
    private final long resultVersion;
    private final long readRowCount;
    private final @Nullable JoinDelta joinDelta;
    private final DeltaService deltas;

    /** Has the rows as the scorers of {@code since_scorer_digest} have scored them, or is null without that. */
    private final @Nullable RowPipeline previousPipeline;

    /** A row is listed unless it has the match that it had under the first version, and no version since was milder. */
    record Difference(
            boolean isListed,
            RuleMatcher.Match match,
            ScorerDemand demand,
            Verdict previousVerdict,
            int comparedRuleCount) {}

    /**
     * The {@code on_demand} scorers that a row needs.
     *
     * @param resultScorers under the result's rule version
     * @param comparedScorers under that or any earlier version that the recall compares
     */
    public record NeededScores(ScorerSet resultScorers, ScorerSet comparedScorers) {}

    /** The changes from the pinned version to the newer one under which the rows were joined. */
    public record JoinDelta(DeltaIndex index, long joinedVersion) {}

    public RecallComparison(
            DeltaService deltas,
            DeltaIndex index,
            RecallQuery query,
            Snapshot pinned,
            @Nullable JoinDelta joinDelta,
            @Nullable RowPipeline previousPipeline,
            long readRowCount) {
        this.previousPipeline = previousPipeline;
        this.deltas = deltas;
        this.index = index;
        this.sinceVersion = query.getSinceVersion();
        this.onDemandScorers = pinned.onDemandScorers();
        this.pinnedVersion = pinned.ruleVersion();
        this.resultVersion = query.getProposal().isEmpty() ? pinnedVersion : pinnedVersion + 1;
        this.joinDelta = joinDelta;
        this.readRowCount = readRowCount;
    }

    /** Returns whether the result has the verdicts of a proposed change, which no rule version has given. */
    boolean isPreview() {
        return resultVersion != pinnedVersion;
    }

    long getReadRowCount() {
        return readRowCount;
    }

    RecallDifferences createDifferences(List<Row> rows) {
        return new RecallDifferences(this, deltas, rows);
    }

    @Nullable
    Row findPreviousRow(int rowIndex) {
        return previousPipeline == null
                ? null
                : previousPipeline.getLedger().getRows().get(rowIndex);
    }

    /** Returns null unless the previous scorers have failed on the row, whose previous verdict is then unknown. */
    @Nullable
    FailedRowRecord findPreviousFailure(int rowIndex) {
        Row row = findPreviousRow(rowIndex);
        if (row == null || row.state != Row.State.FAILED) {
            return null;
        }
        FailedRowRecord failure =
                requireNonNull(previousPipeline).getScoreFailures().getFailure(row);
        return failure.toBuilder()
                .setMessage("under since_scorer_digest: " + failure.getMessage())
                .build();
    }

    /** Returns the scores that {@code scan} needs, given its demand under the version of the joins. */
    public NeededScores findNeededScores(ScanFields scan, ScorerDemand joined, StepCounter steps) {
        ScorerSet resultScorers = translateDemand(scan, joined, steps).scorers();
        return new NeededScores(
                resultScorers, resultScorers.plus(index.findNeededScorers(scan, onDemandScorers, steps)));
    }

    /** The rules of {@code joined} must have seen exactly the {@link NeededScores#resultScorers} among the {@code on_demand} scores. */
    Difference compareRow(
            ScanFields scan,
            int[] scores,
            DeltaIndex.CountedMatch joined,
            @Nullable Row previousRow,
            StepCounter steps) {
        ScorerDemand demand = translateDemand(scan, joined.demand(), steps);
        int[] resultScores = demand.maskScores(scores, onDemandScorers);
        List<DeltaIndex.Form> joinForms =
                joinDelta == null ? List.of() : joinDelta.index().findForms(scan, resultScores, steps);
        DeltaIndex.CountedMatch pinned =
                joinDelta == null ? joined : joined.translate(joinForms, joinDelta.joinedVersion(), pinnedVersion);
        List<DeltaIndex.Form> resultForms = index.findForms(scan, resultScores, steps);
        DeltaIndex.CountedMatch result = pinned.translate(resultForms, pinnedVersion, resultVersion);
        // An enforcing rule of the result's version matches alike with either array. One of an earlier version needs
        // all scores.
        List<DeltaIndex.Form> forms =
                Arrays.equals(scores, resultScores) ? resultForms : index.findForms(scan, scores, steps);
        RuleMatcher.Match match = result.match();
        DeltaIndex.CountedMatch previous = result.translate(forms, resultVersion, sinceVersion);
        boolean wasMilder =
                result.findMildestVerdict(forms, resultVersion, sinceVersion, resultVersion) != match.verdict();
        if (previousRow != null) {
            // The delta has every rule that tests a score. If the previous scorers fail on the scan, none of those has
            // matched it.
            List<DeltaIndex.Form> previousForms = index.findForms(
                    scan,
                    previousRow.state == Row.State.FAILED ? createLowestScores(scores.length) : previousRow.scores,
                    steps);
            previous = previous.translate(forms, sinceVersion, NO_VERSION)
                    .translate(previousForms, NO_VERSION, sinceVersion);
            wasMilder |= previous.findMildestVerdict(previousForms, sinceVersion, sinceVersion, resultVersion)
                            .compareTo(match.verdict())
                    < 0;
        }
        RuleMatcher.Match previousMatch = previous.match();
        boolean isListed = wasMilder || !match.withoutShadowRules().equals(previousMatch.withoutShadowRules());
        return new Difference(
                isListed,
                match,
                demand,
                previousMatch.verdict(),
                joinForms.size() + forms.size() + match.ruleIds().size());
    }

    private static int[] createLowestScores(int scorerCount) {
        var scores = new int[scorerCount];
        Arrays.fill(scores, Integer.MIN_VALUE);
        return scores;
    }

    /** Returns the demand under the result's version. */
    private ScorerDemand translateDemand(ScanFields scan, ScorerDemand joined, StepCounter steps) {
        ScorerDemand pinned = joinDelta == null
                ? joined
                : joinDelta
                        .index()
                        .translateDemand(
                                joined, scan, onDemandScorers, joinDelta.joinedVersion(), pinnedVersion, steps);
        return isPreview()
                ? index.translateDemand(pinned, scan, onDemandScorers, pinnedVersion, resultVersion, steps)
                : pinned;
    }
}
