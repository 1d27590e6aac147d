package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.client.WireClient;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An operator who gives random groups other members and quorums, whether or not those nodes are running. */
final class PlacementChurn {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(800);
    private static final List<Quorums> QUORUMS = List.of(
            new Quorums(2, 2, 1),
            new Quorums(3, 2, 2),
            new Quorums(4, 3, 2),
            new Quorums(5, 3, 3),
            new Quorums(6, 4, 3));

    private final SimulatedCluster.Client client;
    private final RandomGenerator random;
    private boolean isStopped;

    private PlacementChurn(SimulatedCluster.Client client, RandomGenerator random) {
        this.client = client;
        this.random = random;
    }

    static Cancellable start(SimulatedCluster cluster, RandomGenerator random) {
        if (cluster.getInitialTopology().getMembers(NodeRole.INTAKE).size() < 2) {
            return () -> {};
        }
        var churn = new PlacementChurn(cluster.startClient(), random);
        churn.scheduleChange();
        return () -> churn.isStopped = true;
    }

    private void scheduleChange() {
        client.loop().schedule(random.nextLong(MAX_INTERVAL_NANOS), () -> {
            if (!isStopped) {
                var _ = WireClient.of(client.api())
                        .callCatalog(
                                CatalogRequest.newBuilder().setGetTopology(true).build(), REQUEST_TIMEOUT)
                        .thenCompose(response -> requestChange(response.getTopology()))
                        .whenComplete((_, _) -> scheduleChange());
            }
        });
    }

    /** The catalog refuses the configurations that keep too few members. */
    private CompletableFuture<?> requestChange(ClusterState topology) {
        ReplicaGroup group = topology.getGroups(random.nextInt(topology.getGroupsCount()));
        List<String> sourceIds = GroupChanges.listCompleteMembers(group);
        // Superseding a change without a spare source counts as the loss of a disk, and the faults already include one.
        if (group.hasChange() && sourceIds.size() == group.getReadQuorum()) {
            return CompletableFuture.allOf();
        }
        List<String> nodeIds = new Topology(topology)
                .getMembers(NodeRole.INTAKE).stream()
                        .map(Member::getId)
                        .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(nodeIds, random);
        Quorums quorums = QUORUMS.get(random.nextInt(Math.min(QUORUMS.size(), nodeIds.size() - 1)));
        Stream<String> keptIds = nodeIds.stream()
                .filter(sourceIds::contains)
                .limit(Math.max(group.getReadQuorum(), quorums.readQuorum()) + random.nextLong(2));
        ReconfigureGroup.Builder request = ReconfigureGroup.newBuilder()
                .setGroupId(group.getId())
                .setBaseGroupEpoch(group.getEpoch())
                .setConfiguration(GroupConfiguration.newBuilder()
                        .addAllReplicas(Stream.concat(keptIds, nodeIds.stream())
                                .distinct()
                                .limit(quorums.replicaCount())
                                .toList())
                        .setWriteQuorum(quorums.writeQuorum())
                        .setReadQuorum(quorums.readQuorum()));
        return WireClient.of(client.api())
                .callCatalog(
                        CatalogRequest.newBuilder().setReconfigureGroup(request).build(), REQUEST_TIMEOUT);
    }
}
