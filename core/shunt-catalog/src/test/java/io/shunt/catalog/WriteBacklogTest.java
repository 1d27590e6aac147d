package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single replica whose writes wait, because four of the seven other nodes are down. */
class WriteBacklogTest {
    private static final TokenGrant LEAKED = TestCluster.createGrant("leaked", TokenRole.ANALYST);

    private final TestCluster cluster = new TestCluster(1, 1);

    @BeforeEach
    void stopMostNodes() {
        cluster.await(cluster.startCall("coordinator-0", TestCluster.createUpsert("ivory"), LEAKED));
        IntStream.range(0, 4)
                .forEach(index -> cluster.nodeById.get("intake-" + index).crash());
    }

    /** 256 changes are also the limit of the coordinator and of the leader. */
    @ParameterizedTest
    @ValueSource(ints = {17, 256})
    void revocationOvertakesRuleChangesAndVoidsThoseThatAreNotCommitted(int changeCount) {
        List<CompletableFuture<CatalogResponse>> changes = IntStream.range(0, changeCount)
                .mapToObj(index -> cluster.startCall("coordinator-0", TestCluster.createUpsert("rule" + index), LEAKED))
                .toList();
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        CompletableFuture<CatalogResponse> revocation = assertRevocationApplies();

        cluster.start("intake-0");
        assertThat(cluster.await(revocation).hasFailure()).isFalse();
        assertThat(changes.stream().map(cluster::await).filter(CatalogResponse::hasFailure))
                .hasSize(changeCount - 16)
                .allMatch(response -> response.getFailure().getCode().equals("UNAUTHENTICATED"));
    }

    @Test
    void revocationAppliesAfterTheLimitOfTopologyChangesHasTimedOut() {
        CatalogRequest resume = CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId("rule-0"))
                .build();
        for (int index = 0; index < 256; index++) {
            var _ = cluster.startCall(resume);
            cluster.scheduler.runFor(Duration.ofMillis(5));
        }
        cluster.restart("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        var _ = assertRevocationApplies();
    }

    private CompletableFuture<CatalogResponse> assertRevocationApplies() {
        CompletableFuture<CatalogResponse> revocation = cluster.startCall(
                CatalogRequest.newBuilder().setRevokeToken(LEAKED.getName()).build());
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(cluster.pin("coordinator-1").topology().getState().getTokensList())
                .containsExactly(TestCluster.ADMIN);
        return revocation;
    }
}
