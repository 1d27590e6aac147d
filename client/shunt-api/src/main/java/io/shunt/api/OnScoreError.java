package io.shunt.api;

/** What a query does with a row on which a scorer fails on every worker that tries it. */
public enum OnScoreError {
    /** The query fails with {@link ErrorCode#SCORER_FAILED}. */
    FAIL,
    /** The query succeeds, and lists the row in {@link QueryResult#failedRows} without a verdict. */
    LIST
}
