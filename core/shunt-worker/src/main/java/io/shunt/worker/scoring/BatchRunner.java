package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Processor;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs batches of one scorer, in the worker or in a child process. Only the event loop calls it. */
@FunctionalInterface
public interface BatchRunner {
    /** Starts a {@link ScoreRun}. {@code onResult} runs once on the event loop, and never within this call. */
    RunningBatch startBatch(List<ByteString> payloads, long maxCpuNanos, Consumer<BatchResult> onResult);

    /** A batch whose result has not been delivered. */
    interface RunningBatch extends Processor.IsolatedThread {
        /** Returns the latest time at which the running call may have started, or {@link Long#MAX_VALUE} if none is running. */
        long getCallStartNanos();

        /** Returns what the thread of a truncated batch was last seen to do. */
        CallState getCallState();

        /** If the running call started by {@code maxStartNanos}, makes it the last one and returns it. */
        @Nullable
        RunningCall truncateIfStartedBy(long maxStartNanos);
    }

    /** The state of a call's thread, as its JVM reports it. */
    enum CallState {
        /** It computes or waits for a core, or has not been sampled yet. */
        RUNNABLE,
        /** It sleeps, or waits for input or for a lock that no call is known to hold. */
        WAITING,
        /** It waits for a Java lock that another call holds. */
        BLOCKED,
        /** Another call waits for a Java lock that it holds. */
        HOLDS_AWAITED_LOCK
    }

    /** A call that has not returned. Its first row follows {@code earlierRows}. */
    record RunningCall(long startNanos, BatchResult earlierRows) {}
}
