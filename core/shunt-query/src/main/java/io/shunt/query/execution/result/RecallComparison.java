package io.shunt.query.execution.result;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.plan.Snapshot;
import io.shunt.rules.DeltaIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a recall's joined candidates its result lists. Thread-safe. */
public final class RecallComparison {
    private final DeltaIndex index;
    private final ScorerSet onDemandScorers;
    private final long sinceVersion;
    private final long pinnedVersion;
    private final long resultVersion;
    private final long readRowCount;
    private final @Nullable JoinDelta joinDelta;
    private final DeltaService deltas;

    /** A row is listed unless it has the match that it had under the first version, and no version since was milder. */
    record Difference(
            boolean isListed,
            RuleMatcher.Match match,
            ScorerDemand demand,
            Verdict previousVerdict,
            int comparedRuleCount) {}

    /** The changes from the pinned version to the newer one under which the rows were joined. */
    public record JoinDelta(DeltaIndex index, long joinedVersion) {}

    public RecallComparison(
            DeltaService deltas,
            DeltaIndex index,
            RecallQuery query,
            Snapshot pinned,
            @Nullable JoinDelta joinDelta,
            long readRowCount) {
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

    Difference compareRow(ScanFields scan, int[] scores, DeltaIndex.CountedMatch joined) {
        ScorerDemand demand = translateDemand(scan, joined.demand());
        int[] shadowScores = demand.maskScores(scores, onDemandScorers);
        List<DeltaIndex.Form> joinForms =
                joinDelta == null ? List.of() : joinDelta.index().findForms(scan, scores, shadowScores);
        DeltaIndex.CountedMatch pinned =
                joinDelta == null ? joined : joined.translate(joinForms, joinDelta.joinedVersion(), pinnedVersion);
        List<DeltaIndex.Form> forms = index.findForms(scan, scores, shadowScores);
        RuleMatcher.Match match =
                pinned.translate(forms, pinnedVersion, resultVersion).match();
        RuleMatcher.Match previousMatch =
                pinned.translate(forms, pinnedVersion, sinceVersion).match();
        boolean isListed = !match.withoutShadowRules().equals(previousMatch.withoutShadowRules())
                || pinned.findMildestVerdict(forms, pinnedVersion, sinceVersion, resultVersion) != match.verdict();
        return new Difference(
                isListed,
                match,
                demand,
                previousMatch.verdict(),
                joinForms.size() + forms.size() + match.ruleIds().size());
    }

    /** Returns the demand under the result's version. */
    private ScorerDemand translateDemand(ScanFields scan, ScorerDemand joined) {
        ScorerDemand pinned = joinDelta == null
                ? joined
                : joinDelta
                        .index()
                        .translateDemand(joined, scan, onDemandScorers, joinDelta.joinedVersion(), pinnedVersion);
        return isPreview()
                ? index.translateDemand(pinned, scan, onDemandScorers, pinnedVersion, resultVersion)
                : pinned;
    }
}
