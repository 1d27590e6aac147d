package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ScorerReport;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScorerActivationTest {
    private final TestCluster cluster = new TestCluster(3, 3);

    @Test
    void laterPinsHaveTheActivatedScorers() {
        assertThat(activateScorers(7, "risk", "density").hasFailure()).isFalse();

        Pin pin = cluster.pin("coordinator-1");
        assertThat(pin.getScorerDigest()).isEqualTo(7);
        assertThat(pin.topology().getState().getScorerNamesList()).containsExactly("risk", "density");
    }

    @ParameterizedTest
    @ValueSource(strings = {"density", "density,risk", "risk,risk", "risk,a b"})
    void refusesToRemoveReorderOrRepeatNames(String names) {
        assertThat(activateScorers(7, names.split(",")).getFailure().getCode()).isEqualTo("INVALID_ARGUMENT");
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isZero();
    }

    @Test
    void adoptsTheCommonestDigestOnce() {
        reportDigest("rule-0", 5);
        reportDigest("rule-1", 9);
        reportDigest("rule-2", 9);
        reportDigest("rule-0", 5);
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(9);

        List.of("rule-0", "rule-1", "rule-2").forEach(workerId -> reportDigest(workerId, 5));
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(9);
    }

    private void reportDigest(String workerId, long digest) {
        SimulatedNode worker = cluster.nodeById.get(workerId);
        for (String replicaId : List.of("catalog-0", "catalog-1", "catalog-2")) {
            worker.getLoop()
                    .execute(() -> CatalogMessages.send(
                            worker.getPeer(replicaId),
                            CatalogMessage.newBuilder()
                                    .setScorerReport(ScorerReport.newBuilder().setConfiguredDigest(digest))));
        }
        cluster.scheduler.runFor(Duration.ofMillis(1_100));
    }

    private CatalogResponse activateScorers(long digest, String... names) {
        return cluster.call(CatalogRequest.newBuilder()
                .setActivateScorers(
                        ActivateScorers.newBuilder().setDigest(digest).addAllNames(List.of(names)))
                .build());
    }
}
