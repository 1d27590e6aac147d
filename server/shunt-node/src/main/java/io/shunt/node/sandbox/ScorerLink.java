package io.shunt.node.sandbox;

import com.google.protobuf.ByteString;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.worker.scoring.BatchResult;
import io.shunt.worker.scoring.BatchRunner;
import io.shunt.worker.scoring.ScoreException;
import io.shunt.worker.scoring.ScoreRun;
import io.shunt.worker.scoring.ScorerSandbox;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a worker's event loop to the processes of one scorer. Only that loop calls it. */
final class ScorerLink implements ScorerSandbox {
    private final ScorerSupervisor supervisor;
    private final EventLoop loop;
    private final Processor processor;
    private final FaultDecorators faults;
    private final Metrics metrics;

    ScorerLink(ScorerSupervisor supervisor, NodeContext context, Processor processor, FaultDecorators faults) {
        this.supervisor = supervisor;
        this.processor = processor;
        this.faults = faults;
        loop = context.loop();
        metrics = context.metrics();
    }

    BatchRunner getSharedRunner() {
        return (payloads, maxCpuNanos, onResult) -> new RemoteBatch(
                supervisor.selectSharedProcess(), payloads, maxCpuNanos, onResult, /* isShared= */ true);
    }

    @Override
    public BatchRunner getIsolatedRunner() {
        return (payloads, maxCpuNanos, onResult) -> new RemoteBatch(
                supervisor.findIsolatedProcess(), payloads, maxCpuNanos, onResult, /* isShared= */ false);
    }

    @Override
    public void replaceSharedProcess() {
        supervisor.replaceSharedProcess();
    }

    @Override
    public boolean failOver() {
        return supervisor.failOver();
    }

    @Override
    public boolean isStandbyPending() {
        return supervisor.isStandbyPending();
    }

    @Override
    public boolean prepareIsolatedProcess() {
        return supervisor.prepareIsolatedProcess();
    }

    @Override
    public boolean tryIsolateStandby() {
        return supervisor.tryIsolateStandby();
    }

    @Override
    public void killIsolatedProcess() {
        supervisor.killIsolatedProcess();
    }

    private final class RemoteBatch implements BatchRunner.RunningBatch {
        private final long startNanos = loop.nanoTime();
        private final ScorerProcess.@Nullable PendingBatch pending;
        private final Consumer<BatchResult> onResult;
        private volatile boolean hasResult;

        /** A row with which a new process can be tested if it is scored. It is null for a row that may be slow or harmful. */
        private @Nullable ByteString warmUpPayload;

        RemoteBatch(
                @Nullable ScorerProcess process,
                List<ByteString> payloads,
                long maxCpuNanos,
                Consumer<BatchResult> onResult,
                boolean isShared) {
            this.onResult = onResult;
            warmUpPayload = isShared ? payloads.getFirst() : null;
            pending = process == null
                    ? null
                    : process.trySendBatch(
                            new BatchRequest(payloads, maxCpuNanos, faults.findScorerFaults()), this::deliverResult);
            if (pending == null) {
                deliverResult(BatchResult.createFailed(0, ScoreException.UNAVAILABLE_FAILURE), 0);
            }
        }

        /** Any thread may call it. */
        private void deliverResult(BatchResult result, long burnedNanos) {
            hasResult = true;
            if (burnedNanos > 0) {
                metrics.getCounter("stand_in_process_cpu_nanos_total").add(burnedNanos);
            }
            loop.execute(() -> {
                if (warmUpPayload != null && result.findFirstRowFailure() == null) {
                    supervisor.recordScoredRow(warmUpPayload);
                }
                processor.chargeChildCpu(
                        startNanos,
                        pending == null || pending.isAbandoned() ? 0 : result.getCpuNanos(),
                        () -> onResult.accept(result));
            });
        }

        @Override
        public long getCallStartNanos() {
            return pending == null || hasResult ? Long.MAX_VALUE : computeCallStartNanos(pending.getRowIndex());
        }

        private long computeCallStartNanos(int rowIndex) {
            return startNanos + (rowIndex == 0 ? 0 : ScoreRun.MAX_WALL_NANOS);
        }

        @Override
        public BatchRunner.@Nullable RunningCall truncateIfStartedBy(long maxStartNanos) {
            OptionalInt rowIndex = pending == null || getCallStartNanos() > maxStartNanos
                    ? OptionalInt.empty()
                    : pending.truncateBatch();
            if (rowIndex.isEmpty()) {
                return null;
            }
            warmUpPayload = null;
            return new BatchRunner.RunningCall(startNanos, BatchResult.createLost(rowIndex.getAsInt()));
        }

        @Override
        public BatchRunner.CallState getCallState() {
            return pending == null || hasResult ? BatchRunner.CallState.RUNNABLE : pending.getCallState();
        }

        /** The scorer's process takes the samples. */
        @Override
        public long sampleOwnNanos() {
            return pending == null || hasResult ? 0 : pending.getOwnNanos();
        }

        @Override
        public void setThrottled(boolean throttled) {
            if (pending != null) {
                pending.setAbandoned(throttled);
            }
        }
    }
}
