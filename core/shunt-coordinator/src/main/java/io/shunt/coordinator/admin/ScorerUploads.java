package io.shunt.coordinator.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.coordinator.AdminHandler;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.PackageChunks;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.PackageMessage;
import io.shunt.protocol.wire.PackageStatus;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Forwards each chunk of a scorer package to one worker, and passes other requests on. The package's hash selects that worker, so an
 * upload continues through any coordinator. If the worker fails, the next one reports that it has no bytes, and the client starts again.
 */
public final class ScorerUploads implements Component, AdminHandler {
    private static final long REPLY_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final long AVOIDANCE_NANOS = SECONDS.toNanos(60);
    private static final int MAX_CALL_COUNT = 16;

    private final NodeContext context;
    private final AdminHandler next;
    private final Map<Long, Call> callById = new HashMap<>();
    private final Map<String, Long> avoidanceEndNanosByWorkerId = new HashMap<>();
    private Topology topology = new Topology(ClusterState.getDefaultInstance());

    public ScorerUploads(NodeContext context, AdminHandler next) {
        this.context = context;
        this.next = next;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
    }

    @Override
    public void handle(
            AdminRequest request,
            TokenGrant grant,
            long timeoutNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure) {
        if (!request.hasScorerUpload()) {
            next.handle(request, grant, timeoutNanos, onResponse, onFailure);
            return;
        }
        try {
            checkAdmission(request.getScorerUpload(), grant);
        } catch (ShuntException e) {
            onFailure.accept(Failures.fromException(e));
            return;
        }
        new Call(request.getScorerUpload(), context.loop().nanoTime() + timeoutNanos, onResponse, onFailure)
                .sendToNextWorker("the cluster has no worker");
    }

    private void checkAdmission(PackageChunk chunk, TokenGrant grant) {
        if (!grant.getRolesList().contains(TokenRole.OPERATOR)) {
            throw new ShuntException(
                    ErrorCode.PERMISSION_DENIED, "token name=" + grant.getName() + " lacks role=operator");
        }
        PackageChunks.validateChunk(chunk);
        if (callById.size() >= MAX_CALL_COUNT) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED, "cause=coordinator: " + callById.size() + " scorer uploads are waiting");
        }
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.SCORER_PACKAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        PackageMessage message = envelope.getScorerPackage();
        Call call = message.hasUploadStatus() ? callById.remove(message.getId()) : null;
        if (call != null) {
            call.onStatus(message.getUploadStatus());
        }
    }

    private final class Call {
        private final PackageChunk chunk;
        private final long deadlineNanos;
        private final Consumer<AdminResponse> onResponse;
        private final Consumer<Failure> onFailure;
        private String workerId = "";
        private Cancellable timer = () -> {};

        Call(PackageChunk chunk, long deadlineNanos, Consumer<AdminResponse> onResponse, Consumer<Failure> onFailure) {
            this.chunk = chunk;
            this.deadlineNanos = deadlineNanos;
            this.onResponse = onResponse;
            this.onFailure = onFailure;
        }

        void sendToNextWorker(String lastCause) {
            long nowNanos = context.loop().nanoTime();
            avoidanceEndNanosByWorkerId.values().removeIf(endNanos -> endNanos <= nowNanos);
            List<Member> workers = topology.getWorkers();
            int firstIndex = chunk.getSha256().asReadOnlyByteBuffer().getInt() >>> 2;
            for (int offset = 0; offset < workers.size() && nowNanos < deadlineNanos; offset++) {
                workerId = workers.get((firstIndex + offset) % workers.size()).getId();
                if (!avoidanceEndNanosByWorkerId.containsKey(workerId)) {
                    sendChunk(Math.min(REPLY_TIMEOUT_NANOS, deadlineNanos - nowNanos));
                    return;
                }
            }
            if (nowNanos < deadlineNanos) {
                // The next call tries every worker again.
                avoidanceEndNanosByWorkerId.clear();
            }
            onFailure.accept(
                    Failures.create(ErrorCode.INPUT_UNAVAILABLE, "no worker has stored the package: " + lastCause));
        }

        private void sendChunk(long timeoutNanos) {
            long id = context.loop().random().nextLong();
            callById.put(id, this);
            timer = context.loop().schedule(timeoutNanos, () -> {
                callById.remove(id);
                avoidWorker("it did not answer");
            });
            context.network()
                    .getPeer(workerId)
                    .send(Envelope.newBuilder()
                            .setScorerPackage(
                                    PackageMessage.newBuilder().setId(id).setUpload(chunk))
                            .build());
        }

        void onStatus(PackageStatus status) {
            timer.cancel();
            if (!status.hasFailure()) {
                onResponse.accept(
                        AdminResponse.newBuilder().setScorerUpload(status).build());
            } else if (status.getFailure().getCode().equals(ErrorCode.INPUT_UNAVAILABLE.name())) {
                avoidWorker(status.getFailure().getMessage());
            } else {
                onFailure.accept(status.getFailure());
            }
        }

        private void avoidWorker(String cause) {
            avoidanceEndNanosByWorkerId.put(workerId, context.loop().nanoTime() + AVOIDANCE_NANOS);
            sendToNextWorker(workerId + ": " + cause);
        }
    }
}
