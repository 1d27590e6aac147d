package io.shunt.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A complete answer, computed against exactly {@code ruleVersion}. The counts cover all rows, listed or not.
 *
 * @param explanation present if the request asked for it
 */
public record QueryResult(
        String queryId,
        long ruleVersion,
        long rowCount,
        int replanCount,
        Map<Verdict, Long> verdictCounts,
        Map<String, Long> ruleCounts,
        List<ResultRow> rows,
        @Nullable Explanation explanation) {}
