package io.shunt.query.execution;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScanFields;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.rules.DeltaIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a recall's joined candidates its result lists. Not thread-safe. */
final class RecallComparison {
    private final DeltaIndex index;
    private final long sinceVersion;
    private final long pinnedVersion;
    private final long resultVersion;
    private final long readRowCount;
    private final @Nullable JoinDelta joinDelta;
    private final ScanParser parser = new ScanParser();

    record Difference(RuleMatcher.Match match, Verdict previousVerdict) {}

    /** The changes from the pinned version to the newer one under which the rows were joined. */
    record JoinDelta(DeltaIndex index, long joinedVersion) {}

    RecallComparison(
            DeltaIndex index, RecallQuery query, long pinnedVersion, @Nullable JoinDelta joinDelta, long readRowCount) {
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

    /** Returns null if the row has the match that it had under the first version, and no version since was milder. */
    @Nullable
    Difference findDifference(Row row) {
        ScanFields scan = parser.locateFields(row.payload);
        DeltaIndex.CountedMatch pinned = joinDelta == null
                ? row.getCountedMatch()
                : row.getCountedMatch()
                        .translate(
                                joinDelta.index().findForms(scan, row.scores),
                                joinDelta.joinedVersion(),
                                pinnedVersion);
        List<DeltaIndex.Form> forms = index.findForms(scan, row.scores);
        RuleMatcher.Match match = computeMatch(pinned, forms, resultVersion);
        RuleMatcher.Match previousMatch = computeMatch(pinned, forms, sinceVersion);
        // A verdict becomes milder only where a form ends.
        boolean isListed = !match.equals(previousMatch)
                || forms.stream()
                        .filter(form -> form.lastVersion() < resultVersion)
                        .anyMatch(form -> computeMatch(pinned, forms, form.lastVersion() + 1)
                                        .verdict()
                                        .compareTo(match.verdict())
                                < 0);
        return isListed ? new Difference(match, previousMatch.verdict()) : null;
    }

    private RuleMatcher.Match computeMatch(DeltaIndex.CountedMatch pinned, List<DeltaIndex.Form> forms, long version) {
        return pinned.translate(forms, pinnedVersion, version).match();
    }
}
