package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.catalog.distribution.IndexCache;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScorerReport;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScorerActivationTest {
    private static final List<String> WORKER_IDS =
            List.of("rule-0", "rule-1", "rule-2", "intake-0", "intake-1", "intake-2", "intake-3");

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
    void recordsTheLastVersionUnderWhichOtherScorersDecidedVerdicts() {
        cluster.change(List.of(TestCluster.createRule("ivory", "ivory")), List.of());
        activateScorers(7, "risk");
        assertThat(getScorerChangeVersion()).as("no rule has tested a score").isZero();

        publishScoreRule("risk");
        activateScorers(7, "risk");
        assertThat(getScorerChangeVersion()).as("the digest is unchanged").isZero();

        activateScorers(8, "risk");
        activateScorers(7, "risk");
        cluster.change(List.of(), List.of("ivory"));
        assertThat(getScorerChangeVersion()).isEqualTo(2);
    }

    private long getScorerChangeVersion() {
        return cluster.pin("coordinator-1").topology().getState().getScorerChangeVersion();
    }

    @Test
    void adoptsTheCommonestDigestOnce() {
        reportDigest("rule-0", 5);
        List.of("rule-1", "rule-2", "intake-0", "intake-1").forEach(workerId -> reportDigest(workerId, 9));
        reportDigest("rule-0", 5);
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(9);

        WORKER_IDS.forEach(workerId -> reportDigest(workerId, 5));
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(9);
    }

    @Test
    void adoptsNoDigestWhileSilentWorkersCanChangeTheOutcome() {
        for (int count = 0; count < 10; count++) {
            reportDigest("rule-0", 5);
        }
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isZero();

        long[] digests = {5, 5, 6, 9, 9, 9, 7};
        for (int index = 0; index < digests.length; index++) {
            assertThat(cluster.pin("coordinator-1").getScorerDigest()).isZero();
            reportDigest(WORKER_IDS.get(index), digests[index]);
        }
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"route,risk", "risk,route,density", "other"})
    void indexesRulesWithTheScorersOfTheCatalogBeforeItsTopologyArrives(String clusterFileNames) {
        activateScorers(7, "risk", "route");
        cluster.clusterFile.clearScorerNames().addAllScorerNames(List.of(clusterFileNames.split(",")));
        var worker = startWorkerAtEpochZero();

        publishScoreRule("risk");

        assertThat(matchScores(worker, 900, 100)).containsExactly("risk");
        assertThat(matchScores(worker, 100, 900)).isEmpty();
    }

    @Test
    void rollsBackAnAddedScorerThatNoRuleUses() {
        RuleSubscription worker = cluster.workerById.get("rule-0");
        activateScorers(7, "risk", "density");
        publishScoreRule("risk");

        assertThat(activateScorers(0, "risk").getFailure().getMessage()).isEmpty();
        assertThat(matchScores(worker, 900)).containsExactly("risk");

        activateScorers(8, "risk", "route");
        publishScoreRule("route");
        assertThat(matchScores(worker, 100, 900)).containsExactly("route");
    }

    @Test
    void refusesToRemoveAScorerThatAnEarlierVersionUses() {
        activateScorers(7, "risk", "density");
        publishScoreRule("density");
        cluster.change(List.of(TestCluster.createRule("ivory", "ivory")), List.of("density"));

        assertThat(activateScorers(0, "risk").getFailure().getMessage()).contains("scorer=density", "version=1");
        assertThat(cluster.pin("coordinator-1").getScorerDigest()).isEqualTo(7);
    }

    @Test
    void ignoresARemovalThatWasCheckedAgainstAnotherHeadVersion() {
        CatalogState state = CatalogState.createEmpty();
        var command = CatalogState.createCommand()
                .setTopology(ClusterState.newBuilder().setEpoch(1));

        assertThat(state.apply(command.setBaseHeadVersion(1).build()).topology().getEpoch())
                .isZero();
        assertThat(state.apply(command.setBaseHeadVersion(0).build()).topology().getEpoch())
                .isOne();
    }

    /** Restarts rule-0 with a subscription that gets no topology but the cluster file's. */
    private RuleSubscription startWorkerAtEpochZero() {
        cluster.nodeById.get("rule-0").crash();
        SimulatedNode node = cluster.network.addNode("rule-0");
        cluster.clusterFile.getMembersList().forEach(member -> node.setAddress(member.getId(), member.getAddress()));
        var executor = new SimulatedBackgroundExecutor(node.getLoop(), () -> 100_000);
        var rules = new RuleSubscription(node.getContext(), executor, executor, IndexCache.NONE);
        var topologies = new TopologySubscription(node.getContext(), _ -> {});
        List.of(rules, topologies)
                .forEach(component -> component.onTopology(new Topology(cluster.clusterFile.build())));
        node.start(rules, topologies);
        return rules;
    }

    private void publishScoreRule(String scorer) {
        cluster.change(
                List.of(new Rule(
                        scorer,
                        Action.BLOCK,
                        "",
                        Conditions.builder().scorer(scorer).minScore(500).build())),
                List.of());
    }

    private List<String> matchScores(RuleSubscription worker, int... scores) {
        Pin pin = cluster.pin("coordinator-1");
        cluster.runUntil(() -> worker.findMatcher(pin.ruleVersion(), pin.contentHash()) != null);
        return worker.findMatcher(pin.ruleVersion(), pin.contentHash())
                .match(Scan.builder("intake-0", "1", Instant.EPOCH, "P1").build(), scores)
                .ruleIds();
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
