package io.shunt.api;

import java.time.Instant;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The state of a recall job at its last checkpoint.
 *
 * @param recallId also the {@code query_id} of the job's decision records
 * @param progress from 0 to 1: the share of the window that has been read, which is 1 only after success
 * @param author the name of the token that started the job
 * @param ruleVersion with {@code scorerDigest}, what every row of the result is computed against
 * @param rowCount the scans that have been read
 * @param listedRowCount those of them that the result lists, with or without a verdict
 * @param errorCode present if the job has failed
 * @param message why the job has failed, or why a running one makes no progress; otherwise empty
 */
public record RecallJob(
        String recallId,
        State state,
        double progress,
        String author,
        Instant createdAt,
        RecallJobRequest request,
        long ruleVersion,
        String scorerDigest,
        long rowCount,
        long listedRowCount,
        @Nullable ErrorCode errorCode,
        String message) {
    /** Returns the id of the job that the change which created {@code version} has {@linkplain RuleChange#recall started}. */
    public static String formatIdOfChange(long version) {
        return HexFormat.of().toHexDigits(version);
    }

    /** Only {@link #RUNNING} changes. */
    public enum State {
        RUNNING,
        SUCCEEDED,
        FAILED,
        CANCELLED
    }
}
