package io.shunt.worker.scoring;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.ScoreReply;
import io.shunt.protocol.wire.ScoreRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Scores the single rows that coordinators retry after a failure on another worker. */
public final class ScoreRequestServer implements Component {
    private static final long MAX_HELD_BYTES = 8 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 600;

    private final EventLoop loop;
    private final ScorerExecutor executor;
    private final Map<RequestKey, OpenRequest> jobByKey = new HashMap<>();
    private long heldBytes;

    private record OpenRequest(ScoreStage stage, ByteString payload, Cancellable job) {}

    private record RequestKey(Peer coordinator, long requestId, boolean isIsolated) {}

    public ScoreRequestServer(NodeContext context, ScorerExecutor executor) {
        this.loop = context.loop();
        this.executor = executor;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (!envelope.getExecution().hasScoreRequest()) {
            return;
        }
        ScoreRequest request = envelope.getExecution().getScoreRequest();
        long sentAtNanos = loop.nanoTime() - delayNanos;
        // The rest of the time is for further attempts and for the join.
        long dueNanos = sentAtNanos + request.getTimeoutNanos() / 4;
        long deadlineNanos = sentAtNanos + request.getTimeoutNanos();
        var stage = new ScoreStage(request.getScorerDigest(), request.getScorerIndexesList());
        var key = new RequestKey(sender, request.getId(), request.getIsIsolated());
        if (key.isIsolated() && jobByKey.containsKey(key)) {
            return;
        }
        // A repeat takes the place of the earlier request, whose reply may have been lost.
        endRequest(key);
        var replier = new Replier(key, request.hasReportAfterNanos());
        int byteCount = request.getPayload().size() + REQUEST_OVERHEAD_BYTES;
        if (heldBytes + byteCount > MAX_HELD_BYTES) {
            replier.onFailure(
                    0,
                    ScoreException.createFailure(ScoreFailure.Cause.UNAVAILABLE, "the worker holds too many retries"));
            return;
        }
        heldBytes += byteCount;
        // In order of deadline, a row that only ran beside a fatal one overtakes the many rows of a long query.
        Cancellable job = key.isIsolated()
                ? executor.submitIsolated(
                        stage,
                        request.getPayload(),
                        request.getQueryHash(),
                        deadlineNanos,
                        request.getMinOwnNanos(),
                        replier)
                : executor.submit(
                        stage,
                        List.of(request.getPayload()),
                        _ -> request.getQueryHash(),
                        executor.isCongested() ? deadlineNanos : dueNanos,
                        deadlineNanos,
                        replier);
        Cancellable timer = loop.schedule(deadlineNanos - loop.nanoTime(), () -> endRequest(key));
        Cancellable reportTimer = !request.hasReportAfterNanos()
                ? () -> {}
                : loop.schedule(
                        sentAtNanos + request.getReportAfterNanos() - loop.nanoTime(),
                        () -> replier.reportOwnTime(
                                executor.sampleOwnNanos(stage, request.getPayload()),
                                executor.getExclusiveNanos(stage, request.getPayload())));
        jobByKey.put(key, new OpenRequest(stage, request.getPayload(), () -> {
            reportTimer.cancel();
            heldBytes -= byteCount;
            job.cancel();
            timer.cancel();
        }));
    }

    public void cancelRequest(Peer coordinator, long requestId) {
        endRequest(new RequestKey(coordinator, requestId, /* isIsolated= */ true));
        var sharedKey = new RequestKey(coordinator, requestId, /* isIsolated= */ false);
        OpenRequest shared = jobByKey.get(sharedKey);
        if (shared != null) {
            endRequest(sharedKey);
            executor.releaseCalls(shared.stage(), shared.payload());
        }
    }

    private void endRequest(RequestKey key) {
        OpenRequest request = jobByKey.remove(key);
        if (request != null) {
            request.job().cancel();
        }
    }

    private final class Replier implements ScoreListener {
        private final RequestKey key;

        /** A coordinator that has not asked for it would take a report for scores. */
        private final boolean reportsOwnTime;

        Replier(RequestKey key, boolean reportsOwnTime) {
            this.reportsOwnTime = reportsOwnTime;
            this.key = key;
        }

        @Override
        public void onScores(int rowIndex, int[] scores, long[] cpuNanos) {
            sendReply(ScoreReply.newBuilder()
                    .addAllScores(Arrays.stream(scores).boxed().toList()));
        }

        @Override
        public void onFailure(int rowIndex, ScoreFailure failure) {
            // The row has already failed elsewhere, in a query that harms processes, so it continues in isolation.
            sendReply(ScoreReply.newBuilder()
                    .setFailure(
                            failure.getCause() == ScoreFailure.Cause.QUERY_PAUSED
                                    ? failure.toBuilder()
                                            .setCause(ScoreFailure.Cause.SUSPECTED)
                                            .build()
                                    : failure));
        }

        @Override
        public void onCallEnded(long ownNanos) {
            reportOwnTime(ownNanos, 0);
        }

        void reportOwnTime(long ownNanos, long exclusiveNanos) {
            if (reportsOwnTime && ownNanos > 0) {
                sendReply(ScoreReply.newBuilder().setOwnNanos(ownNanos).setExclusiveNanos(exclusiveNanos));
            }
        }

        private void sendReply(ScoreReply.Builder reply) {
            if (!reply.hasOwnNanos()
                    && reply.getFailure().getCause() != ScoreFailure.Cause.OVERDUE
                    && reply.getFailure().getCause() != ScoreFailure.Cause.SUSPECTED) {
                endRequest(key);
            }
            key.coordinator()
                    .send(Envelope.newBuilder()
                            .setExecution(ExecutionMessage.newBuilder().setScoreReply(reply.setId(key.requestId())))
                            .build());
        }
    }
}
