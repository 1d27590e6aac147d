package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every replica has been replaced, and the whole cluster then restarts from the updated cluster file. */
class TopologySubscriptionTest {
    private final TestCluster cluster = new TestCluster(3, 1);
    private final int firstCommandCount = cluster.log.commands.size();

    @BeforeEach
    void replaceReplicasAndRestart() {
        for (int index = 0; index < 3; index++) {
            Member.Builder replacement =
                    cluster.clusterFile.getMembersBuilder(index).setAddress("new-" + index + ":7000");
            cluster.callSuccessfully(
                    CatalogRequest.newBuilder().setReplaceMember(replacement).build());
            cluster.restart(replacement.getId());
        }
        List.copyOf(cluster.nodeById.keySet()).forEach(cluster::restart);
    }

    @Test
    void nodesKeepTheirAddressesWhileReplicasReplayTheLog() {
        cluster.log.logById.values().forEach(log -> log.setApplyLimit(firstCommandCount));
        cluster.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(cluster.topologyById.values())
                .extracting(topology -> CatalogMessages.getAddress(topology, "catalog-0"))
                .containsOnly("new-0:7000");
        cluster.log.logById.values().forEach(ScriptedLog::releaseApply);
        cluster.runUntil(() -> cluster.topologyById.values().stream().allMatch(topology -> topology.getEpoch() == 4));
    }

    @Test
    void replicaThatReachesNoPeerLearnsTheirAddressesOnTheirConnections() {
        cluster.getLog(0).setApplyLimit(firstCommandCount + 1);
        AtomicBoolean hasPeerMessage = new AtomicBoolean();
        cluster.network.drop((sender, receiver, envelope) -> {
            if (receiver.equals("catalog-0")
                    && sender.startsWith("catalog")
                    && envelope.getCatalog().hasSubscribe()) {
                hasPeerMessage.set(true);
                cluster.scheduler.schedule(MILLISECONDS.toNanos(1), () -> hasPeerMessage.set(false));
            }
            return sender.equals("catalog-0")
                    && (!hasPeerMessage.get()
                            || cluster.topologyById.get(sender).getEpoch() == 0);
        });
        cluster.nodeById.get("catalog-2").crash();

        cluster.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(CatalogMessages.getAddress(cluster.topologyById.get("catalog-0"), "catalog-1"))
                .isEqualTo("new-1:7000");
    }
}
