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

        /** If the running call started by {@code maxStartNanos}, makes it the last one and returns it. */
        @Nullable
        RunningCall truncateIfStartedBy(long maxStartNanos);
    }

    /** A call that has not returned. Its first row follows {@code earlierRows}. */
    record RunningCall(long startNanos, BatchResult earlierRows) {}
}
