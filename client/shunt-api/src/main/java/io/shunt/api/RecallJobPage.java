package io.shunt.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recall job, and one page of its result. Only a job that has succeeded has rows.
 *
 * @param cursor selects the next page; null on the last
 */
public record RecallJobPage(
        RecallJob job,
        List<ResultRow> rows,
        List<FailedRow> failedRows,
        @Nullable String cursor) {}
