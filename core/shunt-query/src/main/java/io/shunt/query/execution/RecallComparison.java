package io.shunt.query.execution;

import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.ScanParser;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.rules.DeltaIndex;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which of a recall's joined candidates its result lists. Not thread-safe. */
final class RecallComparison {
    private final DeltaIndex index;
    private final long sinceVersion;
    private final long joinedVersion;
    private final long resultVersion;
    private final long readRowCount;
    private final ScanParser parser = new ScanParser();

    record Difference(RuleMatcher.Match match, Verdict previousVerdict) {}

    RecallComparison(DeltaIndex index, RecallQuery query, long joinedVersion, long readRowCount) {
        this.index = index;
        this.sinceVersion = query.getSinceVersion();
        this.joinedVersion = joinedVersion;
        this.resultVersion = query.getProposal().isEmpty() ? joinedVersion : joinedVersion + 1;
        this.readRowCount = readRowCount;
    }

    /** Returns whether the result has the verdicts of a proposed change, which no rule version has given. */
    boolean isPreview() {
        return resultVersion != joinedVersion;
    }

    long getReadRowCount() {
        return readRowCount;
    }

    /** Returns null if the row has the match that it had under the first version, and no version since was milder. */
    @Nullable
    Difference findDifference(Row row) {
        List<DeltaIndex.Form> forms = index.findForms(parser.locateFields(row.payload), row.scores);
        RuleMatcher.Match match = computeMatch(row, forms, resultVersion);
        RuleMatcher.Match previousMatch = computeMatch(row, forms, sinceVersion);
        // A verdict becomes milder only where a form ends.
        boolean isListed = !match.equals(previousMatch)
                || forms.stream()
                        .filter(form -> form.lastVersion() < resultVersion)
                        .anyMatch(form -> computeMatch(row, forms, form.lastVersion() + 1)
                                        .verdict()
                                        .compareTo(match.verdict())
                                < 0);
        return isListed ? new Difference(match, previousMatch.verdict()) : null;
    }

    private RuleMatcher.Match computeMatch(Row row, List<DeltaIndex.Form> forms, long version) {
        return row.getCountedMatch().translate(forms, joinedVersion, version).match();
    }
}
