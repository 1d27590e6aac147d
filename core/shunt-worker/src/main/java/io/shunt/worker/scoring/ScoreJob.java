package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The rows of one call of {@link ScorerExecutor#submit}, for one scorer. Only the event loop uses it, but any thread may read a row's payload. */
final class ScoreJob {
    static final Comparator<ScoreJob> EARLIEST_DUE_FIRST =
            Comparator.<ScoreJob>comparingLong(job -> job.dueNanos).thenComparingLong(job -> job.sequence);

    /** One row of a job. */
    record Row(ScoreJob job, int index) {
        ByteString getPayload() {
            return job.payloads.get(index);
        }

        int getQueryHash() {
            return job.queryHashes.applyAsInt(index);
        }
    }

    final List<ByteString> payloads;
    final long deadlineNanos;
    final ScoreListener listener;
    final BitSet unstartedRows = new BitSet();
    /** An isolated call is evidence against its row only after this own time. */
    long minOwnNanos;

    boolean cancelled;
    boolean needsFlush;

    private final IntUnaryOperator queryHashes;
    private final long dueNanos;
    private final long sequence;

    ScoreJob(
            List<ByteString> payloads,
            IntUnaryOperator queryHashes,
            long dueNanos,
            long deadlineNanos,
            ScoreListener listener,
            long sequence) {

        this.payloads = payloads;
        this.queryHashes = queryHashes;
        this.dueNanos = dueNanos;
        this.deadlineNanos = deadlineNanos;
        this.listener = listener;
        this.sequence = sequence;
        unstartedRows.set(0, payloads.size());
    }

    ScoreJob setMinOwnNanos(long nanos) {
        minOwnNanos = nanos;
        return this;
    }

    Row takeRow() {
        int index = unstartedRows.nextSetBit(0);
        unstartedRows.clear(index);
        return new Row(this, index);
    }
}
