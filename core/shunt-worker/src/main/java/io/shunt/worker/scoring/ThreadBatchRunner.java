package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;
import io.shunt.api.BatchScorer;
import io.shunt.protocol.runtime.Processor;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs each batch on a thread of the worker. */
public record ThreadBatchRunner(Processor processor, BatchScorer scorer, ScorerLimits limits) implements BatchRunner {
    @Override
    public RunningBatch startBatch(List<ByteString> payloads, long maxCpuNanos, Consumer<BatchResult> onResult) {
        var run = new ScoreRun(processor, scorer::scoreBatch, limits, payloads, maxCpuNanos);
        Processor.IsolatedThread thread = processor.runIsolated(run, () -> onResult.accept(run.getResult()));
        return new RunningBatch() {
            @Override
            public long getCallStartNanos() {
                return run.getCallStartNanos();
            }

            @Override
            public @Nullable RunningCall truncateIfStartedBy(long maxStartNanos) {
                return run.truncateIfStartedBy(maxStartNanos);
            }

            @Override
            public long sampleOwnNanos() {
                return thread.sampleOwnNanos();
            }

            // These threads share no lock.
            @Override
            public CallState getCallState() {
                return CallState.WAITING;
            }

            @Override
            public void setThrottled(boolean throttled) {
                thread.setThrottled(throttled);
            }
        };
    }
}
