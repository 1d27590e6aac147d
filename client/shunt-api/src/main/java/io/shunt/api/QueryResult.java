package io.shunt.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A complete answer, computed against exactly {@code ruleVersion}. The counts cover all rows, listed or not.
 * A recall has no {@code verdictCounts} or {@code ruleCounts}, because it evaluates only the rows that may have changed.
 *
 * @param rowCount the sum of {@code verdictCounts} and the number of {@code failedRows}
 * @param explanation present if the request asked for it
 * @param scorerDigest identifies the code and settings of the scorers that computed every score, as 16 hexadecimal digits
 * @param failedRows the rows without a verdict; empty unless the request has {@link OnScoreError#LIST}
 */
public record QueryResult(
        String queryId,
        long ruleVersion,
        long rowCount,
        int replanCount,
        Map<Verdict, Long> verdictCounts,
        Map<String, Long> ruleCounts,
        List<ResultRow> rows,
        @Nullable Explanation explanation,
        String scorerDigest,
        List<FailedRow> failedRows) {
    /** Creates a result with an empty {@code scorerDigest} and no {@code failedRows}. */
    public QueryResult(
            String queryId,
            long ruleVersion,
            long rowCount,
            int replanCount,
            Map<Verdict, Long> verdictCounts,
            Map<String, Long> ruleCounts,
            List<ResultRow> rows,
            @Nullable Explanation explanation) {
        this(queryId, ruleVersion, rowCount, replanCount, verdictCounts, ruleCounts, rows, explanation, "", List.of());
    }
}
