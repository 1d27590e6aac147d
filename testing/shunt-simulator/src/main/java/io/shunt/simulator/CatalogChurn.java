package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.client.WireClient;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** An operator who starts catalog generations: by removing a replica and adding it again, or by a recovery that is not forced. */
final class CatalogChurn {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(2);
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final SimulatedCluster cluster;
    private final SimulatedCluster.Client client;
    private final RandomGenerator random;
    private final List<Member> replicas;
    private boolean isStopped;

    private CatalogChurn(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        client = cluster.startClient();
        replicas = cluster.getInitialTopology().getMembers(NodeRole.CATALOG);
    }

    /** After its cancellation, it still finishes the current operation. */
    static Cancellable start(SimulatedCluster cluster, RandomGenerator random) {
        var churn = new CatalogChurn(cluster, random);
        churn.scheduleOperation();
        return () -> churn.isStopped = true;
    }

    private void scheduleOperation() {
        client.loop().schedule(random.nextLong(MAX_INTERVAL_NANOS), () -> {
            if (isStopped) {
                return;
            }
            if (replicas.size() == 1 || random.nextInt(3) == 0) {
                recoverCatalog();
            } else {
                removeAndAddReplica(drawReplica());
            }
        });
    }

    private Member drawReplica() {
        return replicas.get(random.nextInt(replicas.size()));
    }

    /** A recovery that fails may leave the witnesses waiting for its generation, so it is repeated. */
    private void recoverCatalog() {
        cluster.getMachine(drawReplica().getId())
                .recoverCatalog(isRecovered -> client.loop()
                        .schedule(RETRY_DELAY_NANOS, isRecovered ? this::scheduleOperation : this::recoverCatalog));
    }

    private void removeAndAddReplica(Member replica) {
        sendRequest(
                CatalogRequest.newBuilder().setRemoveMember(replica.getId()).build(),
                () -> client.loop()
                        .schedule(
                                isStopped ? 0 : random.nextLong(MAX_INTERVAL_NANOS),
                                () -> sendRequest(
                                        CatalogRequest.newBuilder()
                                                .setAddMember(replica)
                                                .build(),
                                        this::scheduleOperation)));
    }

    /** Repeats the request until it has taken effect, or is refused for any other reason than a lack of running replicas. */
    private void sendRequest(CatalogRequest request, Runnable onFinished) {
        var _ = WireClient.of(client.api())
                .callCatalog(request, REQUEST_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null
                            || (failure instanceof ShuntException refusal
                                    && refusal.getCode() == ErrorCode.INVALID_ARGUMENT
                                    && !String.valueOf(refusal.getMessage()).contains("no running majority"))) {
                        onFinished.run();
                    } else {
                        client.loop().schedule(RETRY_DELAY_NANOS, () -> sendRequest(request, onFinished));
                    }
                });
    }
}
