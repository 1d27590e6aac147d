package io.shunt.catalog;

import static io.shunt.protocol.wire.PinScope.PIN_SCOPE_ALL;
import static io.shunt.protocol.wire.PinScope.PIN_SCOPE_SCREENS;
import static io.shunt.protocol.wire.PinScope.PIN_SCOPE_SWEEPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Pin;
import io.shunt.protocol.PinListener;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.PinScope;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobSpec;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinator 48 pins through coordinator 0. Coordinator 1 makes the changes. */
class PartialPinTest {
    private static final String ROOT_ID = "coordinator-0";
    private static final String LEAF_ID = "coordinator-48";
    private static final String WRITER_ID = "coordinator-1";
    private static final TokenGrant CONTROLLER = TestCluster.createGrant("belt", TokenRole.CONTROLLER);

    private TestCluster cluster = new TestCluster(3, 0, 70, 1);
    private Cancellable transferDelay = () -> {};
    private long initialEpoch;

    @BeforeEach
    void startGroupAndDelayTransfers() {
        cluster.restartWithStations(4);
        for (int index = 0; index < 4; index++) {
            cluster.readyGroupIdsByNodeId.put("intake-" + index, Set.of(0));
        }
        cluster.upsert("first");
        // The first use of a token creates it.
        cluster.await(cluster.startCall(WRITER_ID, TestCluster.createUpsert("refused"), CONTROLLER));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        initialEpoch = cluster.pin(LEAF_ID).topology().getEpoch();
        transferDelay = cluster.network.hold((_, receiver, envelope) ->
                receiver.matches("coordinator-(0|48)") && envelope.getCatalog().hasTopologyTransfer());
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID})
    void screensDoNotWaitForAChangeOfAGroup(String coordinatorId) {
        changeGroup();

        Map<PinScope, Pin> pinByScope = runRound(coordinatorId);

        assertThat(pinByScope).containsOnlyKeys(PIN_SCOPE_SCREENS);
        assertThat(pinByScope.get(PIN_SCOPE_SCREENS).topology().getEpoch()).isEqualTo(initialEpoch);
        transferDelay.cancel();
        cluster.runUntil(() -> pinByScope.containsKey(PIN_SCOPE_ALL));
        assertThat(pinByScope
                        .get(PIN_SCOPE_ALL)
                        .topology()
                        .getState()
                        .getGroups(0)
                        .getEpoch())
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID})
    void sweepsDoNotWaitForAChangeOfARecallJob(String coordinatorId) {
        startRecallJob();

        assertThat(runRound(coordinatorId)).containsOnlyKeys(PIN_SCOPE_SWEEPS);
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID})
    void everyQueryWaitsForARevocationThatOtherEpochsHaveFollowed(String coordinatorId) {
        startRecallJob();
        callWriter(
                CatalogRequest.newBuilder().setRevokeToken(CONTROLLER.getName()).build(), TestCluster.ADMIN);
        changeGroup();

        assertThat(runRound(coordinatorId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID})
    void noPartialPinLacksAnAcknowledgedRuleVersion(String coordinatorId) {
        startRecallJob();
        callWriter(TestCluster.createUpsert("ban"), TestCluster.ADMIN);

        Map<PinScope, Pin> pinByScope = runRound(coordinatorId);
        transferDelay.cancel();
        cluster.runUntil(() -> pinByScope.containsKey(PIN_SCOPE_ALL));

        assertThat(pinByScope.values()).allMatch(pin -> pin.ruleVersion() == 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {ROOT_ID, LEAF_ID})
    void givesNoPartialPinWithoutAMajority(String coordinatorId) {
        startRecallJob();
        runRound(coordinatorId);
        cluster.getLoop("catalog-0").pause();
        cluster.getLoop("catalog-1").pause();

        assertThat(runRound(coordinatorId)).isEmpty();
    }

    @Test
    void relaysKeepAnsweringWhileTheirRoundsWaitForATopology() {
        changeGroup();
        cluster.getLoop("catalog-2").pause();

        for (int index = 0; index < 20; index++) {
            assertThat(runRound(LEAF_ID)).containsOnlyKeys(PIN_SCOPE_SCREENS);
        }
    }

    private void changeGroup() {
        ReplicaGroup group = cluster.pin(WRITER_ID).topology().getState().getGroups(0);
        callWriter(
                CatalogRequest.newBuilder()
                        .setReconfigureGroup(ReconfigureGroup.newBuilder()
                                .setConfiguration(GroupConfiguration.newBuilder()
                                        .addAllReplicas(group.getReplicasList())
                                        .setWriteQuorum(3)
                                        .setReadQuorum(3)))
                        .build(),
                TestCluster.ADMIN);
        cluster.runUntil(() ->
                cluster.topologyById.get(WRITER_ID).getState().getGroups(0).getEpoch() > 0);
    }

    private void startRecallJob() {
        callWriter(
                CatalogRequest.newBuilder()
                        .setChangeRecallJob(RecallJobChange.newBuilder()
                                .setJobId(-1)
                                .setStart(RecallJobSpec.newBuilder().setSinceVersion(1)))
                        .build(),
                CONTROLLER);
    }

    private void callWriter(CatalogRequest request, TokenGrant grant) {
        assertThat(cluster.await(cluster.startCall(WRITER_ID, request, grant)).hasFailure())
                .isFalse();
    }

    /** Returns the pins of one round after 20 ms. The map gets the later ones too. */
    private Map<PinScope, Pin> runRound(String coordinatorId) {
        Map<PinScope, Pin> pinByScope = new EnumMap<>(PinScope.class);
        cluster.getLoop(coordinatorId)
                .execute(() -> cluster.clientById.get(coordinatorId).requestPin(new PinListener() {
                    @Override
                    public void onPinned(Pin pin) {
                        pinByScope.put(PIN_SCOPE_ALL, pin);
                    }

                    @Override
                    public void onPartialPin(Pin pin, PinScope scope) {
                        pinByScope.put(scope, pin);
                    }
                }));
        cluster.scheduler.runFor(Duration.ofMillis(20));
        return pinByScope;
    }
}
