package io.shunt.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleChange;
import io.shunt.api.SweepRequest;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.GetRules;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The versions of catalog calls are ordered with those of queries. */
class CatalogVersionOrderTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final TestCluster cluster = new TestCluster(4);
    private final List<Long> deliveredVersions = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "screen, changeRules", "screen, getActiveVersion", "screen, getRules",
        "getActiveVersion, screen", "getRules, screen", "getRules, changeRules",
        "screen, getRuleHistory", "getRuleHistory, screen"
    })
    void deliversNoLowerVersionAfterAHigherOne(String slowCall, String fastCall) {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.ruleVersion == 1 ? 25 : 1));
        startCall(slowCall);
        cluster.runFor(5);
        cluster.ruleVersion = 2;
        startCall(fastCall);

        cluster.runFor(140);

        assertThat(deliveredVersions).hasSize(2).isSorted();
    }

    @Test
    void acknowledgesAChangeWithoutWaitingForALongSweep() {
        cluster.setHandler(exchange -> exchange.answerAfter(exchange.request.hasSweep() ? 5_000 : 1));
        var sweep =
                cluster.client.sweep(new SweepRequest(Instant.EPOCH, Instant.EPOCH, null, null, true, TIMEOUT, false));
        cluster.runFor(5);
        cluster.ruleVersion = 2;

        startCall("changeRules");
        cluster.runFor(3);

        assertThat(deliveredVersions).containsExactly(2L);
        cluster.waitFor(sweep);
        assertThat(sweep.resultNow().ruleVersion()).isEqualTo(2);
    }

    private void startCall(String name) {
        CompletableFuture<Long> version = switch (name) {
            case "screen" ->
                cluster.screen(0).thenApply(screened -> screened.result().ruleVersion());
            case "changeRules" -> cluster.client.changeRules(RuleChange.of(List.of(), List.of()), TIMEOUT);
            case "getRules" ->
                WireClient.of(cluster.client)
                        .callCatalog(
                                CatalogRequest.newBuilder()
                                        .setGetRules(GetRules.getDefaultInstance())
                                        .build(),
                                TIMEOUT)
                        .thenApply(CatalogResponse::getVersion);
            case "getRuleHistory" ->
                cluster.client
                        .getRuleHistory(0, 1, TIMEOUT)
                        .thenApply(history -> history.getFirst().version());
            default -> cluster.client.getActiveVersion(TIMEOUT);
        };
        var _ = version.thenAccept(deliveredVersions::add);
    }
}
