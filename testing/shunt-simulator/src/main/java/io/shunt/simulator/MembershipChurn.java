package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.client.WireClient;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.SetDraining;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** An operator who drains, removes and adds one spare worker or coordinator, so that the topology changes under load. */
final class MembershipChurn {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final SimulatedCluster.Client client;
    private final List<CatalogRequest> cycle;
    private boolean stopped;

    private MembershipChurn(SimulatedCluster.Client client, Member member) {
        this.client = client;
        cycle = List.of(
                createDrainRequest(member, true),
                CatalogRequest.newBuilder().setRemoveMember(member.getId()).build(),
                CatalogRequest.newBuilder().setAddMember(member).build(),
                createDrainRequest(member, false));
    }

    /** Starts on a random member that has a sibling, if there is one. Cancellation restores the member. */
    static Cancellable start(SimulatedCluster cluster, RandomGenerator random) {
        Topology topology = cluster.getInitialTopology();
        List<Member> spares = Stream.of(NodeRole.RULE, NodeRole.MIXED, NodeRole.COORDINATOR)
                .flatMap(role -> topology.getMembers(role).stream().skip(1))
                .toList();
        if (spares.isEmpty()) {
            return () -> {};
        }
        MembershipChurn churn = new MembershipChurn(cluster.startClient(), spares.get(random.nextInt(spares.size())));
        churn.scheduleStep(0);
        return () -> churn.stopped = true;
    }

    private void scheduleStep(int step) {
        if (stopped && step % cycle.size() == 0) {
            return;
        }
        client.loop().schedule(stopped ? 0 : client.loop().random().nextLong(MAX_INTERVAL_NANOS), () -> sendStep(step));
    }

    /** Repeats a step until its outcome is known. A refusal means that an earlier attempt took effect. */
    private void sendStep(int step) {
        var _ = WireClient.of(client.api())
                .callCatalog(cycle.get(step % cycle.size()), REQUEST_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null
                            || (failure instanceof ShuntException refusal
                                    && refusal.getCode() == ErrorCode.INVALID_ARGUMENT)) {
                        scheduleStep(step + 1);
                    } else {
                        client.loop().schedule(MILLISECONDS.toNanos(100), () -> sendStep(step));
                    }
                });
    }

    private static CatalogRequest createDrainRequest(Member member, boolean isDraining) {
        return CatalogRequest.newBuilder()
                .setSetDraining(
                        SetDraining.newBuilder().setNodeId(member.getId()).setDraining(isDraining))
                .build();
    }
}
