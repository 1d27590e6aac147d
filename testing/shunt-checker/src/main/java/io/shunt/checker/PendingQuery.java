package io.shunt.checker;

import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.SweepRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that was sent. It must get exactly one outcome. */
public final class PendingQuery {
    private final HistoryChecker checker;
    private final int clientId;
    private final Timestamp start;
    private final Duration deadline;
    private final List<Row> screenedRows;
    private final @Nullable SweepRequest sweep;
    private final OnScoreError onScoreError;
    private long endNanos;
    private long sinceVersion;

    PendingQuery(
            HistoryChecker checker,
            int clientId,
            Timestamp start,
            Duration deadline,
            List<Row> screenedRows,
            @Nullable SweepRequest sweep,
            OnScoreError onScoreError) {
        this.checker = checker;
        this.clientId = clientId;
        this.start = start;
        this.deadline = deadline;
        this.screenedRows = screenedRows;
        this.sweep = sweep;
        this.onScoreError = onScoreError;
    }

    /** Records a result. The calls for one client must be in its order of delivery. */
    public void complete(long timeNanos, QueryResult result) {
        endNanos = timeNanos;
        checker.recordResult(this, result);
    }

    public void fail(long timeNanos, ErrorCode code) {
        endNanos = timeNanos;
        checker.recordError(this, code);
    }

    /** Records that the client was told that the scans of this screen are stored, before or after its outcome. */
    public void confirmStore(long timeNanos) {
        new PendingStore(start.hostIndex(), screenedRows).confirm(timeNanos);
    }

    void setSinceVersion(long version) {
        sinceVersion = version;
    }

    /** Returns 0 unless the query is a recall. */
    long getSinceVersion() {
        return sinceVersion;
    }

    int getClientId() {
        return clientId;
    }

    Timestamp getStart() {
        return start;
    }

    Timestamp getEnd() {
        return new Timestamp(start.hostIndex(), endNanos);
    }

    long getDeadlineNanos() {
        return start.nanos() + deadline.toNanos();
    }

    boolean allowsFailedRows() {
        return onScoreError == OnScoreError.LIST;
    }

    List<Row> getScreenedRows() {
        return screenedRows;
    }

    @Nullable
    SweepRequest getSweep() {
        return sweep;
    }

    @Override
    public String toString() {
        return "the %s of client=%d sent at %s"
                .formatted(
                        sweep == null ? "screen" : sinceVersion == 0 ? "sweep" : "recall",
                        clientId,
                        Times.format(start.nanos()));
    }
}
