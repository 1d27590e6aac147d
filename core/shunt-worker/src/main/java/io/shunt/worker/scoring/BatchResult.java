package io.shunt.worker.scoring;

import io.shunt.protocol.wire.ScoreFailure;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of a batch's rows from {@link #getStartIndex} to {@link #getEndIndex}. The other rows must run again: the later ones
 * have not started, and the outcomes of the earlier ones are in a process that has ended or stalled.
 */
public final class BatchResult {
    /** The result of a batch that has not started. */
    public static final BatchResult EMPTY = createLost(0);

    final int[] scores;
    final @Nullable ScoreFailure[] failures;
    final long[] rowCpuNanos;
    int endIndex;
    long cpuNanos;
    long wallNanos;
    private int startIndex;

    BatchResult(int rowCount) {
        scores = new int[rowCount];
        failures = new ScoreFailure[rowCount];
        rowCpuNanos = new long[rowCount];
    }

    /** Returns a result without outcomes, whose batch has reached {@code rowIndex}. */
    public static BatchResult createLost(int rowIndex) {
        var result = new BatchResult(rowIndex + 1);
        result.startIndex = rowIndex;
        result.endIndex = rowIndex;
        return result;
    }

    /** Returns a result whose only outcome is the failure of the call that began at {@code rowIndex}. */
    public static BatchResult createFailed(int rowIndex, ScoreFailure failure) {
        BatchResult result = createLost(rowIndex);
        result.failures[result.endIndex++] = failure;
        return result;
    }

    BatchResult copyOutcomes() {
        var copy = new BatchResult(endIndex);
        copy.endIndex = endIndex;
        System.arraycopy(scores, 0, copy.scores, 0, endIndex);
        System.arraycopy(failures, 0, copy.failures, 0, endIndex);
        System.arraycopy(rowCpuNanos, 0, copy.rowCpuNanos, 0, endIndex);
        return copy;
    }

    public int getStartIndex() {
        return startIndex;
    }

    public int getEndIndex() {
        return endIndex;
    }

    public int getScore(int rowIndex) {
        return scores[rowIndex];
    }

    public @Nullable ScoreFailure findFailure(int rowIndex) {
        return failures[rowIndex];
    }

    /** Returns null only if the batch's first row has a score. */
    public @Nullable ScoreFailure findFirstRowFailure() {
        return startIndex == 0 && endIndex > 0 ? failures[0] : ScoreException.UNAVAILABLE_FAILURE;
    }

    @Nullable
    ScoreFailure findLastFailure() {
        return startIndex == endIndex ? null : failures[endIndex - 1];
    }

    boolean hasFailure() {
        for (ScoreFailure failure : failures) {
            if (failure != null) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the last call exited, ran out of memory or ended its process. */
    public boolean isFatal() {
        ScoreFailure failure = findLastFailure();
        return failure != null && failure.getCause() == ScoreFailure.Cause.FATAL;
    }

    public long getCpuNanos() {
        return cpuNanos;
    }

    public void writeTo(DataOutputStream output) throws IOException {
        output.writeInt(endIndex);
        output.writeInt(startIndex);
        output.writeLong(cpuNanos);
        output.writeLong(wallNanos);
        for (int index = startIndex; index < endIndex; index++) {
            ScoreFailure failure = failures[index];
            output.writeLong(failure == null ? rowCpuNanos[index] : -1);
            if (failure == null) {
                output.writeInt(scores[index]);
            } else {
                failure.writeDelimitedTo(output);
            }
        }
    }

    public static BatchResult readFrom(DataInputStream input) throws IOException {
        var result = new BatchResult(input.readInt());
        result.endIndex = result.scores.length;
        result.startIndex = input.readInt();
        result.cpuNanos = input.readLong();
        result.wallNanos = input.readLong();
        for (int index = result.startIndex; index < result.endIndex; index++) {
            long cpuNanos = input.readLong();
            if (cpuNanos >= 0) {
                result.rowCpuNanos[index] = cpuNanos;
                result.scores[index] = input.readInt();
            } else {
                result.failures[index] = ScoreFailure.parseDelimitedFrom(input);
                if (result.failures[index] == null) {
                    throw new EOFException("the failure of row_index=" + index + " is missing");
                }
            }
        }
        return result;
    }
}
