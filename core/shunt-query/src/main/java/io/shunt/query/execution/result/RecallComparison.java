package io.shunt.query.execution.result;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.rules.DeltaIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a recall's joined candidates its result lists. Thread-safe. */
public final class RecallComparison {
    private final DeltaIndex index;
    private final long sinceVersion;
    private final long pinnedVersion;
    private final long resultVersion;
    private final long readRowCount;
    private final @Nullable JoinDelta joinDelta;
    private final DeltaService deltas;

    /** A row is listed unless it has the match that it had under the first version, and no version since was milder. */
    record Difference(boolean isListed, RuleMatcher.Match match, Verdict previousVerdict, int comparedRuleCount) {}

    /** The changes from the pinned version to the newer one under which the rows were joined. */
    public record JoinDelta(DeltaIndex index, long joinedVersion) {}

    public RecallComparison(
            DeltaService deltas,
            DeltaIndex index,
            RecallQuery query,
            long pinnedVersion,
            @Nullable JoinDelta joinDelta,
            long readRowCount) {
        this.deltas = deltas;
        this.index = index;
        this.sinceVersion = query.getSinceVersion();
        this.pinnedVersion = pinnedVersion;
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
        List<DeltaIndex.Form> joinForms =
                joinDelta == null ? List.of() : joinDelta.index().findForms(scan, scores);
        DeltaIndex.CountedMatch pinned =
                joinDelta == null ? joined : joined.translate(joinForms, joinDelta.joinedVersion(), pinnedVersion);
        List<DeltaIndex.Form> forms = index.findForms(scan, scores);
        RuleMatcher.Match match =
                pinned.translate(forms, pinnedVersion, resultVersion).match();
        RuleMatcher.Match previousMatch =
                pinned.translate(forms, pinnedVersion, sinceVersion).match();
        boolean isListed = !match.withoutShadowRules().equals(previousMatch.withoutShadowRules())
                || pinned.findMildestVerdict(forms, pinnedVersion, sinceVersion, resultVersion) != match.verdict();
        return new Difference(
                isListed,
                match,
                previousMatch.verdict(),
                joinForms.size() + forms.size() + match.ruleIds().size());
    }
}
