package io.shunt.catalog;

import static io.shunt.catalog.TestCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleSet;
import io.shunt.protocol.Pin;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetBackupPage;
import io.shunt.protocol.wire.GetHistory;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.GroupReport;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RestoreOptions;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas restart with the operator's override, on a log that the catalog had left. Other nodes keep running. */
class TrustedDiskTest {
    private static final long OVERRIDE_TERM = 1_800_000_000_000L;
    private static final List<String> REPLICA_IDS = List.of("catalog-0", "catalog-1", "catalog-2");

    private final TestCluster cluster = new TestCluster(3, 1);

    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "1, false"})
    void uncommittedVersionDoesNotTakeTheNumberOfALostOne(int lostCount, boolean isLeaderTrusted) {
        cluster.upsert("ivory");
        List<ByteString> disk = copyLogWith(createUpsert("amber"));
        for (int index = 0; index < lostCount; index++) {
            cluster.upsert("coral");
        }
        // The surveys now take 10 s, in which a leader without the override activates its head.
        cluster.nodeById.get("intake-0").crash();

        restartReplicas(disk, REPLICA_IDS.subList(isLeaderTrusted ? 0 : 1, 3));

        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setGetRules(GetRules.newBuilder().setVersion(2))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "version=2 was lost");
        assertThat(cluster.upsert("jade")).isEqualTo(1_003 + lostCount);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .containsExactly("ivory", "jade");
        Pin pin = cluster.pin("coordinator-1");
        assertThat(cluster.workerById.get("rule-0").findMatcher(pin.ruleVersion(), pin.contentHash()))
                .isNotNull();
    }

    @Test
    void uncommittedTopologyDoesNotUndoARevocationOfTheSameEpoch() {
        cluster.callSuccessfully(createTokenRequest("jade"));
        List<ByteString> disk = copyLogWith(createTokenRequest("amber"));
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("jade").build());

        restartReplicas(disk, REPLICA_IDS);
        cluster.restart("coordinator-1");

        assertThat(cluster.pin("coordinator-1").topology().getState().getTokensList())
                .containsExactly(TestCluster.ADMIN);
    }

    @Test
    void servesAboveSkippedNumbersWhileMostOtherNodesAreDead() {
        cluster.upsert("ivory");
        List.of("intake-0", "intake-1", "intake-2", "intake-3")
                .forEach(id -> cluster.nodeById.get(id).crash());

        restartReplicas(List.copyOf(cluster.log.commands), REPLICA_IDS);
        cluster.scheduler.runFor(Duration.ofSeconds(20));

        assertThat(cluster.upsert("jade")).isEqualTo(1_003);
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .containsExactly("ivory", "jade");
    }

    @Test
    void lateNodeThatAloneRecordedARevocationStopsTheCatalogUntilTheNextRecovery() {
        cluster.callSuccessfully(createTokenRequest("jade"));
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("jade").build());
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.witnessStoreById.keySet().retainAll(List.of("intake-0"));
        cluster.start("coordinator-1");
        restartReplicas(disk, REPLICA_IDS);
        cluster.runUntil(() -> cluster.replicaById.get("catalog-1").getUnreadyReason() == null);
        // A second recovery that misses the node too must not hide its record.
        cluster.start("coordinator-0");
        cluster.nodeById.get("coordinator-1").crash();
        restartReplicas(List.copyOf(cluster.log.commands), REPLICA_IDS);
        cluster.runUntil(() -> cluster.replicaById.get("catalog-1").getUnreadyReason() == null);

        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("recovered without [intake-0]");
        cluster.start("coordinator-1");
        restartReplicas(List.copyOf(cluster.log.commands), REPLICA_IDS);

        assertThat(cluster.pin("coordinator-1").topology().getState().getTokensList())
                .containsExactly(TestCluster.ADMIN);
    }

    /** A new epoch would hide that the other nodes have recorded a later one than the disk. */
    @Test
    void leaderCreatesNoEpochDuringItsSurvey() {
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.network.drop((_, _, envelope) -> envelope.getWitness().hasSurveyReply());
        restartReplicas(disk, REPLICA_IDS);

        for (String id : List.of("intake-0", "intake-1")) {
            cluster.getLoop(id)
                    .execute(() -> CatalogMessages.send(
                            cluster.nodeById.get(id).getPeer("catalog-0"),
                            CatalogMessage.newBuilder()
                                    .setGroupReport(GroupReport.newBuilder().addReadyGroupIds(0))));
        }
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.log.commands).isEqualTo(disk);
    }

    /** The trusted replica has passed its log on, and has stopped or lost its override since. */
    @Test
    void replicasWithoutTheOverrideServeItsLogOnlyAfterARecovery() {
        cluster.upsert("ivory");
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.upsert("coral");
        List.of("intake-0", "coordinator-0", "coordinator-1")
                .forEach(id -> cluster.nodeById.get(id).crash());
        cluster.log.term = OVERRIDE_TERM;

        restartReplicas(disk, List.of());
        cluster.start("coordinator-0");

        assertThat(cluster.pin("coordinator-0").ruleVersion()).isEqualTo(1_003);
    }

    @Test
    void laterStartsNeedNoSurvey() {
        cluster.upsert("ivory");
        cluster.log.term = OVERRIDE_TERM;
        restartReplicas(List.copyOf(cluster.log.commands), REPLICA_IDS);
        cluster.log.term++;
        cluster.network.drop((_, _, envelope) -> envelope.getWitness().hasSurveyReply());

        restartReplicas(List.copyOf(cluster.log.commands), List.of());

        assertThat(cluster.upsert("jade")).isEqualTo(2);
    }

    @Test
    void currentDisksSkipNoNumber() {
        cluster.upsert("ivory");

        restartReplicas(List.copyOf(cluster.log.commands), REPLICA_IDS);

        assertThat(cluster.upsert("jade")).isEqualTo(2);
    }

    @Test
    void keepsAnInactiveHeadThatOtherNodesSawActive() {
        cluster.upsert("ivory");
        List<ByteString> disk = new ArrayList<>(cluster.log.commands);
        disk.removeLast();

        restartReplicas(disk, REPLICA_IDS);

        assertThat(cluster.getRules(GetRules.newBuilder().setVersion(1)).rules())
                .map(Rule::id)
                .containsExactly("ivory");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksWithoutVersionsAcceptARestoreOrAChange(boolean isRestore) {
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        cluster.upsert("ivory");
        ByteString backup = cluster.callSuccessfully(CatalogRequest.newBuilder()
                        .setGetBackupPage(GetBackupPage.getDefaultInstance())
                        .build())
                .getPayload();
        cluster.upsert("coral");
        restartReplicas(disk, REPLICA_IDS);
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setGetRules(GetRules.getDefaultInstance())
                        .build(),
                ErrorCode.NO_RULE_VERSION,
                "no rule version");

        cluster.callSuccessfully(
                isRestore
                        ? CatalogRequest.newBuilder()
                                .setRestoreBackupPage(RestoreOptions.getDefaultInstance())
                                .setPayload(backup)
                                .build()
                        : TestCluster.editOptions(createUpsert("ivory"), options -> options.setBaseVersion(0)));

        RuleSet rules = cluster.getRules(GetRules.newBuilder());
        assertThat(rules.version()).isEqualTo(1_003);
        assertThat(rules.rules()).map(Rule::id).containsExactly("ivory");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void committedVersionsGetNewNumbersIfOldDisksUsedTheirs(int changeCount) {
        cluster.upsert("ivory");
        List<String> ruleIds = List.of("amber", "coral", "jade").subList(0, changeCount);
        List<ByteString> currentDisk = serveFromOldDisks(() -> ruleIds.forEach(cluster::upsert));
        cluster.upsert("lost");
        startLateNodes();

        restartReplicas(currentDisk, REPLICA_IDS);

        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .hasSize(changeCount + 1)
                .containsAll(ruleIds)
                .contains("ivory");
        cluster.assertRefused(
                CatalogRequest.newBuilder()
                        .setGetRules(GetRules.newBuilder().setVersion(2))
                        .build(),
                ErrorCode.INVALID_ARGUMENT,
                "version=2 was lost");
        for (int count = 0; count < 2; count++) {
            Pin pin = cluster.pin("coordinator-1");
            assertThat(pin.ruleVersion()).isEqualTo(1_002 + 2 * changeCount + count);
            cluster.runUntil(
                    () -> cluster.workerById.get("rule-0").findMatcher(pin.ruleVersion(), pin.contentHash()) != null);
            cluster.upsert("next" + count);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"current", "old", "empty"})
    void revocationSurvivesTheHigherEpochOfOldDisks(String recoveredDisk) {
        cluster.callSuccessfully(createTokenRequest("jade"));
        List<ByteString> currentDisk = serveFromOldDisks(() -> cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("jade").build()));
        cluster.callSuccessfully(createTokenRequest("amber"));
        cluster.callSuccessfully(createTokenRequest("coral"));
        startLateNodes();
        List<ByteString> disk = switch (recoveredDisk) {
            case "current" -> currentDisk;
            case "old" -> List.copyOf(cluster.log.commands);
            default -> List.of();
        };

        restartReplicas(disk, REPLICA_IDS);
        cluster.restart("coordinator-1");

        assertThat(cluster.pin("coordinator-1").topology().getState().getTokensList())
                .map(TokenGrant::getName)
                .containsExactly("admin", "amber", "coral");
    }

    @Test
    void overrideKeepsTheOperatorOfTheCurrentDisk() {
        assertThat(recoverRotatedTokens(true)).contains("successor").doesNotContain("admin");
    }

    @Test
    void overrideKeepsAnOperatorWithoutTheCurrentDisk() {
        assertThat(recoverRotatedTokens(false)).contains("successor").doesNotContain("admin");
    }

    @ParameterizedTest
    @CsvSource({"current, true", "old, true", "empty, true", "current, false", "old, false", "empty, false"})
    void overrideDropsTokensThatARevokedOperatorCreatedOnOldDisks(String recoveredDisk, boolean startsNodesFirst) {
        cluster.callSuccessfully(createTokenRequest("belt"));
        List<ByteString> currentDisk = serveFromOldDisks(() -> replaceAdmin("successor"));
        cluster.callSuccessfully(createOperatorRequest("intruder"));
        List.of("amber", "coral").forEach(name -> cluster.callSuccessfully(createTokenRequest(name)));
        List<ByteString> disk = switch (recoveredDisk) {
            case "current" -> currentDisk;
            case "old" -> List.copyOf(cluster.log.commands);
            default -> List.of();
        };
        if (!startsNodesFirst) {
            // The late nodes then answer the survey with the topology of the current disks.
            cluster.scheduler.runFor(Duration.ofSeconds(3));
            REPLICA_IDS.forEach(id -> cluster.nodeById.get(id).crash());
            cluster.restart("coordinator-0");
        }
        startLateNodes();

        restartReplicas(disk, REPLICA_IDS);
        cluster.restart("coordinator-1");

        assertThat(listTokenNames()).containsExactly("belt", "successor");
    }

    /** Nothing shows which history had the rightful holder of admin, so neither successor stays. */
    @ParameterizedTest
    @CsvSource({"current, true", "old, true", "empty, true", "current, false", "old, false", "empty, false"})
    void overrideDropsTheTokenOfAnOperatorThatBothHistoriesRevoked(String recoveredDisk, boolean hasHigherEpoch) {
        List<ByteString> currentDisk = serveFromOldDisks(() -> replaceAdmin("successor"));
        if (hasHigherEpoch) {
            cluster.callSuccessfully(createTokenRequest("amber"));
        }
        cluster.callSuccessfully(createOperatorRequest("intruder"));
        revokeUnconfirmed("admin");

        overrideWithAllNodes(recoveredDisk, currentDisk);

        assertThat(listTokenNames()).containsExactly("recovery:catalog-0");
        TokenGrant grant = cluster.pin("coordinator-1").topology().getState().getTokens(0);
        assertThat(grant.getTokenHash()).isEqualTo(Tokens.hashToken(cluster.log.recoveryTokens.getLast()));
        assertThat(grant.getRolesList()).containsExactly(TokenRole.OPERATOR);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void knownIssueNoRecoveryReplacesALostRecoveryToken(boolean hasEmptyDisks) {
        List<ByteString> currentDisk = serveFromOldDisks(() -> replaceAdmin("successor"));
        cluster.callSuccessfully(createOperatorRequest("intruder"));
        revokeUnconfirmed("admin");
        overrideWithAllNodes("current", currentDisk);
        assertThat(listTokenNames()).containsExactly("recovery:catalog-0");
        cluster.log.recoveryTokens.clear();

        restartReplicas(hasEmptyDisks ? List.of() : List.copyOf(cluster.log.commands), REPLICA_IDS);

        assertThat(cluster.replicaById.values()).allMatch(replica -> replica.getUnreadyReason() == null);
        KnownIssue.expectFailure(
                "written recovery tokens",
                () -> assertThat(cluster.log.recoveryTokens)
                        .as("written recovery tokens")
                        .isNotEmpty());
    }

    /** The old disks end with a superset of the current disk's tokens and revocations. */
    @ParameterizedTest
    @ValueSource(strings = {"current", "old", "empty"})
    void overrideFollowsTheCreatorsOfRevokedTokens(String recoveredDisk) {
        cluster.callSuccessfully(createOperatorRequest("owner"));
        List<ByteString> currentDisk = serveFromOldDisks(() -> revokeUnconfirmed("admin"));
        cluster.await(cluster.startCall(
                "coordinator-0", createTokenRequest("intruder"), TestCluster.createGrant("proxy", TokenRole.OPERATOR)));
        List.of("proxy", "admin").forEach(this::revokeUnconfirmed);

        overrideWithAllNodes(recoveredDisk, currentDisk);

        assertThat(listTokenNames()).containsExactly("owner");
    }

    @ParameterizedTest
    @ValueSource(strings = {"current", "old", "empty"})
    void overrideDropsTheTokenOfARevokedOperatorThatRevokedTheOther(String recoveredDisk) {
        cluster.callSuccessfully(createOperatorRequest("owner"));
        List<ByteString> currentDisk = serveFromOldDisks(() -> revokeUnconfirmed("admin"));
        cluster.callSuccessfully(createOperatorRequest("intruder"));
        revokeUnconfirmed("owner");

        overrideWithAllNodes(recoveredDisk, currentDisk);

        assertThat(listTokenNames()).containsExactly("recovery:catalog-0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokensOutlastTheirCreatorInASingleHistory(boolean isDiskOld) {
        enableWitnessRefresh();
        List<ByteString> oldDisk = List.copyOf(cluster.log.commands);
        cluster.nodeById.get("intake-0").crash();
        cluster.await(cluster.startCall(
                "coordinator-0",
                createOperatorRequest("third"),
                TestCluster.createGrant("second", TokenRole.OPERATOR)));
        revokeUnconfirmed("second");
        cluster.nodeById.get("intake-1").crash();
        revokeUnconfirmed("admin");
        List.of("intake-0", "intake-1").forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(listTokenNames()).containsExactly("third");

        restartReplicas(isDiskOld ? oldDisk : List.copyOf(cluster.log.commands), REPLICA_IDS);

        assertThat(listTokenNames()).containsExactly("third");
    }

    /** Too few nodes may run to confirm the revocation, but the log has it. */
    private void revokeUnconfirmed(String name) {
        cluster.call(CatalogRequest.newBuilder().setRevokeToken(name).build());
    }

    private void overrideWithAllNodes(String recoveredDisk, List<ByteString> currentDisk) {
        startLateNodes();
        restartReplicas(
                switch (recoveredDisk) {
                    case "current" -> currentDisk;
                    case "old" -> List.copyOf(cluster.log.commands);
                    default -> List.of();
                },
                REPLICA_IDS);
        cluster.restart("coordinator-1");
    }

    private void replaceAdmin(String successorName) {
        cluster.callSuccessfully(createOperatorRequest(successorName));
        cluster.callSuccessfully(
                CatalogRequest.newBuilder().setRevokeToken("admin").build());
    }

    private static CatalogRequest createOperatorRequest(String name) {
        return CatalogRequest.newBuilder()
                .setCreateToken(TestCluster.createGrant(name, TokenRole.OPERATOR))
                .build();
    }

    /** Returns the names of the tokens after the override. Old disks have passed the epoch in which admin was replaced. */
    private List<String> recoverRotatedTokens(boolean hasCurrentDisk) {
        List<ByteString> currentDisk = serveFromOldDisks(() -> replaceAdmin("successor"));
        List.of("amber", "coral", "jade").forEach(name -> cluster.callSuccessfully(createTokenRequest(name)));
        startLateNodes();
        restartReplicas(hasCurrentDisk ? currentDisk : List.copyOf(cluster.log.commands), REPLICA_IDS);
        return listTokenNames();
    }

    private List<String> listTokenNames() {
        return cluster.pin("coordinator-1").topology().getState().getTokensList().stream()
                .map(TokenGrant::getName)
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"3, 2, true", "2, 3, true", "3, 2, false", "2, 3, false"})
    void everyNumberThatOldDisksUsedBecomesUnreadable(int currentCount, int oldCount, boolean hasCurrentDisk) {
        recoverDivergedVersions(currentCount, oldCount, hasCurrentDisk);

        for (long version = 2; version <= 1 + Math.max(currentCount, oldCount); version++) {
            assertThat(readFailureMessage(version)).contains("version=%d was lost".formatted(version));
        }
        assertThat(readFailureMessage(1)).isEmpty();
        assertThat(cluster.getRules(GetRules.newBuilder()).rules())
                .map(Rule::id)
                .hasSize(1 + (hasCurrentDisk ? currentCount : oldCount))
                .contains("ivory", hasCurrentDisk ? "current0" : "old0");
    }

    @ParameterizedTest
    @CsvSource({"3, 70, true", "70, 3, true", "3, 70, false", "70, 3, false"})
    void numberBeforeTheRecordedVersionsBecomesUnreadable(int currentCount, int oldCount, boolean hasCurrentDisk) {
        enableWitnessRefresh();

        everyNumberThatOldDisksUsedBecomesUnreadable(currentCount, oldCount, hasCurrentDisk);
    }

    @Test
    void lateNodeKnowsWhereTheHistoriesSplit() {
        List<ByteString> currentDisk = divergeAcrossRestarts();
        cluster.nodeById.get("coordinator-0").crash();
        startLateNodes();

        recoverWithEmptyCoordinator(currentDisk);

        assertThat(readFailureMessage(2)).contains("version=2 was lost");
        assertThat(readFailureMessage(1)).isEmpty();
    }

    @Test
    void lateNodeStopsOldDisksThatHavePassedItsVersion() {
        divergeAcrossRestarts();
        // The nodes learn of the higher version before the leader asks them.
        var dropRule =
                cluster.network.drop((_, _, envelope) -> envelope.getWitness().hasRequest());
        startLateNodes();
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        dropRule.cancel();
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("disks are old");
    }

    /** Returns the active version. The only witness of the discarded history starts after the override. */
    private long overrideBeforeWitnessReturns() {
        List<ByteString> currentDisk = divergeAcrossRestarts();
        cluster.nodeById.get("coordinator-0").crash();
        restartReplicas(currentDisk, REPLICA_IDS);
        startLateNodes();
        long version = cluster.pin("coordinator-1").ruleVersion();

        cluster.start("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        return version;
    }

    @Test
    void numberBecomesUnreadableWhenTheOnlyWitnessOfTheOtherHistoryReturns() {
        long version = overrideBeforeWitnessReturns();

        assertThat(readFailureMessage(2)).contains("version=2 was lost");
        assertThat(readFailureMessage(1)).isEmpty();
        assertThat(cluster.upsert("next")).isEqualTo(version + 1);
    }

    @Test
    void laterOverrideKeepsTheVersionsAfterAnAmbiguousOne() {
        overrideBeforeWitnessReturns();
        long version = cluster.upsert("sound");

        restartReplicas(List.copyOf(cluster.log.commands), REPLICA_IDS);

        assertThat(readFailureMessage(version)).isEmpty();
        assertThat(readFailureMessage(2)).contains("version=2 was lost");
    }

    /** An import reads the versions that the history lists. */
    @Test
    void historyListsOnlyReadableVersions() {
        overrideBeforeWitnessReturns();

        assertThat(cluster.callSuccessfully(CatalogRequest.newBuilder()
                                .setGetHistory(GetHistory.getDefaultInstance())
                                .build())
                        .getHistory()
                        .getVersionsList())
                .isNotEmpty()
                .allMatch(info -> readFailureMessage(info.getVersion()).isEmpty());
    }

    @Test
    void lateNodeStopsOldDisksThatRepeatedOnlyItsNewestRevocation() {
        enableWitnessRefresh();
        List.of("jade", "coral").forEach(name -> cluster.callSuccessfully(createTokenRequest(name)));
        serveFromOldDisks(() -> List.of("jade", "coral").forEach(this::revokeUnconfirmed));
        cluster.callSuccessfully(createTokenRequest("amber"));
        revokeUnconfirmed("coral");

        startLateNodes();
        cluster.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("disks are old");
    }

    @Test
    void numberOfAHistoryThatNoRemainingNodeSawBecomesUnreadable() {
        recoverWithEmptyCoordinator(divergeAcrossRestarts());
        startLateNodes();

        String message = readFailureMessage(2);

        assertThat(readFailureMessage(1)).isEmpty();
        KnownIssue.expectFailure("version=2 was lost", () -> assertThat(message).contains("version=2 was lost"));
    }

    @Test
    void oldDisksServeNoOlderVersionWhileEveryWitnessOfTheNewerIsDown() {
        cluster.upsert("ivory");
        serveFromOldDisks(() -> cluster.upsert("coral"));

        var pin = cluster.startPin("coordinator-0");
        cluster.scheduler.runFor(Duration.ofSeconds(10));

        KnownIssue.expectFailure(
                "serves version 1",
                () -> assertThat(pin.isDone() && pin.join().ruleVersion() == 1)
                        .as("serves version 1")
                        .isFalse());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateNodeStopsOldDisksThatLackAWorkerOrToken(boolean isWorkerLost) {
        loseWorkerOrToken(isWorkerLost);

        startLateNodes();
        cluster.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("disks are old");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateNodeStopsOldDisksThatReusedTheEpochOfAWorkerOrToken(boolean isWorkerLost) {
        loseWorkerOrToken(isWorkerLost);
        cluster.callSuccessfully(createTokenRequest("amber"));

        startLateNodes();
        cluster.scheduler.runFor(Duration.ofSeconds(30));

        String reason = cluster.replicaById.get("catalog-1").getUnreadyReason();
        KnownIssue.expectFailure(
                "report of old disks",
                () -> assertThat(reason).as("report of old disks").isNotNull());
    }

    private void loseWorkerOrToken(boolean isWorkerLost) {
        enableWitnessRefresh();
        CatalogRequest request = isWorkerLost
                ? CatalogRequest.newBuilder()
                        .setAddMember(TestCluster.createMember("rule-1", NodeRole.RULE, 0))
                        .build()
                : createTokenRequest("jade");
        serveFromOldDisks(() -> cluster.callSuccessfully(request));
    }

    @ParameterizedTest
    @CsvSource({"current, 1", "current, 2", "old, 1", "old, 2", "empty, 2"})
    void addedStationSurvivesOldDisksThatHaveReachedItsEpoch(String recoveredDisk, int oldChangeCount) {
        Member station = TestCluster.createMember("intake-4", NodeRole.INTAKE, 0);
        List<ByteString> currentDisk = serveFromOldDisks(() -> cluster.callSuccessfully(
                CatalogRequest.newBuilder().setAddMember(station).build()));
        IntStream.range(0, oldChangeCount)
                .forEach(index -> cluster.callSuccessfully(createTokenRequest("old" + index)));
        cluster.start("intake-0");
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(cluster.replicaById.get("catalog-1").getUnreadyReason()).contains("disks are old", "[intake-0]");
        cluster.nodeById.get("intake-0").crash();

        overrideWithAllNodes(recoveredDisk, currentDisk);

        assertThat(cluster.pin("coordinator-1").topology().findGroup("intake-4"))
                .isNotNull();
        assertThat(listTokenNames()).contains("admin", "old0");
    }

    @Test
    void diskThatIsOnlyOldKeepsItsNumbers() {
        enableWitnessRefresh();
        List.of("ivory", "jade").forEach(cluster::upsert);
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        IntStream.range(0, 70).forEach(index -> cluster.upsert("lost" + index));

        restartReplicas(disk, REPLICA_IDS);

        assertThat(readFailureMessage(2)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoredNumberThatOldDisksUsedBecomesUnreadable(boolean isWitnessLate) {
        enableWitnessRefresh();
        cluster.upsert("ivory");
        CatalogRequest.Builder restore =
                CatalogRequest.newBuilder().setRestoreBackupPage(RestoreOptions.getDefaultInstance());
        serveFromOldDisks(() -> {
            cluster.upsert("current");
            restore.setPayload(cluster.callSuccessfully(CatalogRequest.newBuilder()
                            .setGetBackupPage(GetBackupPage.getDefaultInstance())
                            .build())
                    .getPayload());
        });
        cluster.upsert("old");
        if (isWitnessLate) {
            cluster.scheduler.runFor(Duration.ofSeconds(3));
            cluster.nodeById.get("coordinator-0").crash();
            restartReplicas(List.of(), List.of());
            startLateNodes();
            cluster.scheduler.runFor(Duration.ofSeconds(15));
        } else {
            startLateNodes();
            restartReplicas(List.of(), List.of());
        }
        List.copyOf(cluster.nodeById.keySet()).forEach(cluster::restart);

        cluster.callSuccessfully(restore.build());
        if (isWitnessLate) {
            cluster.scheduler.runFor(Duration.ofSeconds(3));
        }

        assertThat(readFailureMessage(2)).contains("version=2 was lost");
        assertThat(readFailureMessage(1)).isEmpty();
        RuleSet rules = cluster.getRules(GetRules.newBuilder());
        assertThat(rules.version()).isEqualTo(1_003);
        assertThat(rules.rules()).map(Rule::id).containsExactly("current", "ivory");
    }

    private void enableWitnessRefresh() {
        cluster.log.refreshesWitnesses = true;
        restartReplicas(List.copyOf(cluster.log.commands), List.of());
    }

    /** Returns the current disk, which has version 2. Old disks have used that number and five more, each after a restart. */
    private List<ByteString> divergeAcrossRestarts() {
        enableWitnessRefresh();
        cluster.upsert("ivory");
        List<ByteString> currentDisk = serveFromOldDisks(() -> cluster.upsert("current"));
        for (int index = 0; index < 6; index++) {
            cluster.upsert("old" + index);
            restartReplicas(List.copyOf(cluster.log.commands), List.of());
        }
        return currentDisk;
    }

    private void recoverWithEmptyCoordinator(List<ByteString> disk) {
        cluster.nodeById.get("coordinator-0").crash();
        cluster.witnessStoreById.remove("coordinator-0");
        restartReplicas(disk, REPLICA_IDS);
        cluster.start("coordinator-0");
    }

    /** Both histories share version 1, and then add the given counts of rules, one per version. */
    private void recoverDivergedVersions(int currentCount, int oldCount, boolean hasCurrentDisk) {
        cluster.upsert("ivory");
        List<ByteString> currentDisk = serveFromOldDisks(
                () -> IntStream.range(0, currentCount).forEach(index -> cluster.upsert("current" + index)));
        IntStream.range(0, oldCount).forEach(index -> cluster.upsert("old" + index));
        startLateNodes();
        restartReplicas(hasCurrentDisk ? currentDisk : List.copyOf(cluster.log.commands), REPLICA_IDS);
    }

    private String readFailureMessage(long version) {
        return cluster.call(CatalogRequest.newBuilder()
                        .setGetRules(GetRules.newBuilder().setVersion(version))
                        .build())
                .getFailure()
                .getMessage();
    }

    /** Runs {@code changes}, and restarts only the replicas and an empty coordinator on the earlier log. Returns the later one. */
    private List<ByteString> serveFromOldDisks(Runnable changes) {
        List<ByteString> oldDisk = List.copyOf(cluster.log.commands);
        changes.run();
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        List<ByteString> currentDisk = List.copyOf(cluster.log.commands);
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        cluster.witnessStoreById.remove("coordinator-0");
        cluster.start("coordinator-0");
        restartReplicas(oldDisk, List.of());
        return currentDisk;
    }

    private void startLateNodes() {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        List.of("coordinator-1", "rule-0", "intake-0", "intake-1", "intake-2", "intake-3")
                .forEach(cluster::start);
    }

    /** Returns the log of a leader that has appended {@code request} without committing it. */
    private List<ByteString> copyLogWith(CatalogRequest request) {
        ByteString command = cluster.proposeWithoutCommit(request);
        return Stream.concat(cluster.log.commands.stream(), Stream.of(command)).toList();
    }

    private void restartReplicas(List<ByteString> disk, List<String> trustedIds) {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        REPLICA_IDS.forEach(id -> cluster.nodeById.get(id).crash());
        cluster.log.commands.clear();
        cluster.log.commands.addAll(disk);
        cluster.log.trustedIds = trustedIds;
        if (cluster.log.refreshesWitnesses) {
            cluster.log.term++;
        }
        REPLICA_IDS.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(15));
    }

    private static CatalogRequest createTokenRequest(String name) {
        return CatalogRequest.newBuilder()
                .setCreateToken(TestCluster.createGrant(name, TokenRole.MONITOR))
                .build();
    }

    @Test
    void numberThatOnlyASilentMinorityRecordedIsNotUsedAgain() {
        cluster.upsert("ivory");
        List<ByteString> disk = List.copyOf(cluster.log.commands);
        List<String> staleIds = List.of("coordinator-1", "intake-0", "intake-1", "intake-2", "intake-3");
        staleIds.forEach(id -> cluster.nodeById.get(id).crash());
        cluster.upsert("coral");
        cluster.nodeById.values().forEach(SimulatedNode::crash);
        restartReplicas(disk, REPLICA_IDS);

        staleIds.forEach(cluster::start);
        cluster.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(cluster.await(cluster.startCall("coordinator-1", createUpsert("jade"), TestCluster.ADMIN))
                        .getVersion())
                .isEqualTo(1_003);
    }
}
