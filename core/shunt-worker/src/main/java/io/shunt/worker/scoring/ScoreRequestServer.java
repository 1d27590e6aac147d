package io.shunt.worker.scoring;

import io.shunt.protocol.Component;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.ScoreReply;
import io.shunt.protocol.wire.ScoreRequest;
import java.util.Arrays;
import java.util.List;

/** Scores the single rows that coordinators retry after a failure on another worker. */
public final class ScoreRequestServer implements Component {
    private final EventLoop loop;
    private final ScorerExecutor executor;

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
        executor.submit(
                new ScoreStage(request.getScorerDigest(), request.getFirstScorerIndex(), request.getScorerCount()),
                List.of(request.getPayload()),
                dueNanos,
                sentAtNanos + request.getTimeoutNanos(),
                new Replier(sender, request.getId()));
    }

    private record Replier(Peer coordinator, long requestId) implements ScoreListener {
        @Override
        public void onScores(int rowIndex, int[] scores, long cpuNanos) {
            sendReply(ScoreReply.newBuilder()
                    .addAllScores(Arrays.stream(scores).boxed().toList()));
        }

        @Override
        public void onFailure(int rowIndex, ScoreFailure failure) {
            sendReply(ScoreReply.newBuilder().setFailure(failure));
        }

        private void sendReply(ScoreReply.Builder reply) {
            coordinator.send(Envelope.newBuilder()
                    .setExecution(ExecutionMessage.newBuilder().setScoreReply(reply.setId(requestId)))
                    .build());
        }
    }
}
