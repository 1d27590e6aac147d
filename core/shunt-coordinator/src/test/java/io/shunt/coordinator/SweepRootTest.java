package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ProbeReply;
import io.shunt.protocol.wire.Progress;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultPage;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A real coordinator is the root of sweeps whose three parts run on scripted coordinators. */
class SweepRootTest {
    private static final long CALL_ID = 7;

    private TestCluster cluster = createCluster("adaptive");
    private final List<Part> parts = new ArrayList<>();
    private final Set<Long> cancelledIds = new HashSet<>();
    private final Map<Long, Long> progressByTaskId = new HashMap<>();
    private long requestId;
    private boolean reportsDraining;
    private int unlistedPartIndex = Integer.MAX_VALUE;

    private record Part(SimulatedNode node, Peer root, Request request) {
        void sendResponse(Response.Builder response) {
            sendMessage(ClientMessage.newBuilder().setResponse(response.setRequestId(request.getId())));
        }

        void sendMessage(ClientMessage.Builder message) {
            node.getLoop()
                    .execute(() ->
                            root.send(Envelope.newBuilder().setClient(message).build()));
        }

        void sendResult(ResultSummary.Builder result) {
            sendResponse(Response.newBuilder().setResult(result));
        }

        void sendProgress(Progress.Builder progress) {
            sendMessage(ClientMessage.newBuilder().setProgress(progress.setRequestId(request.getId())));
        }

        void sendResult() {
            sendResult(createResult());
        }

        ResultSummary.Builder createResult() {
            return ResultSummary.newBuilder()
                    .setRuleVersion(request.getPart().getRuleVersion())
                    .setRowCount(5)
                    .setBlockCount(1)
                    .setReplanCount(2)
                    .putRuleCounts("ivory", 1)
                    .addRows(RowVerdict.newBuilder()
                            .setStation(request.getSweep().getStations(0))
                            .build()
                            .toByteString());
        }
    }

    @BeforeEach
    void startSweep() {
        sendSweep();
        runMillis(5);
        assertThat(parts).map(Part::node).hasSize(3).doesNotHaveDuplicates();
    }

    private void sendSweep() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        for (int groupId = 1; groupId < 3; groupId++) {
            state.addGroups(state.getGroups(0).toBuilder()
                    .setId(groupId)
                    .clearStations()
                    .addStations("station-" + groupId));
        }
        addCoordinators(state, 9);
        requestId = cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep().setCallId(CALL_ID)), 2_000);
    }

    private void addCoordinators(ClusterState.Builder state, int totalCount) {
        for (int index = 1; index < totalCount; index++) {
            state.addMembers(Member.newBuilder()
                    .setId("coordinator-" + index)
                    .setRole(NodeRole.COORDINATOR)
                    .setRack(index));
            startCoordinator(cluster.network.addNode("coordinator-" + index));
        }
        // As the last spare, the root is no group's home or substitute.
        int rootIndex = state.getMembersList().indexOf(cluster.topology.findMember("coordinator-0"));
        state.addMembers(state.getMembers(rootIndex).toBuilder().setRack(1)).removeMembers(rootIndex);
        cluster.topology = new Topology(state.build());
        cluster.await(cluster.screen(createScans(1), 300));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
    }

    private static TestCluster createCluster(String policy) {
        return new TestCluster(1, policy, Map.of());
    }

    private void startCoordinator(SimulatedNode node) {
        node.start(cluster.topology, new Component() {
            @Override
            public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
                if (envelope.getClient().hasRequest()) {
                    parts.add(new Part(node, sender, envelope.getClient().getRequest()));
                } else if (envelope.getClient().hasCancelRequestId()) {
                    cancelledIds.add(envelope.getClient().getCancelRequestId());
                } else if (envelope.getExecution().hasProbe()) {
                    ProbeReply.Builder reply = ProbeReply.newBuilder()
                            .setProbe(envelope.getExecution().getProbe())
                            .putAllProgressByTaskId(progressByTaskId)
                            .setLoad(WorkerLoad.newBuilder().setDraining(reportsDraining));
                    parts.stream()
                            .limit(unlistedPartIndex)
                            .forEach(part -> reply.addTaskIds(part.request().getId()));
                    sender.send(Envelope.newBuilder()
                            .setExecution(ExecutionMessage.newBuilder().setProbeReply(reply))
                            .build());
                }
            }
        });
    }

    @Test
    void mergesRowsAndCountsOnlyOnceEveryPartHasAnswered() {
        parts.subList(0, 2).forEach(Part::sendResult);
        runMillis(1_500);
        assertThat(cluster.findResponse(requestId)).isEmpty();
        parts.getLast().sendResult();

        ResultSummary result = awaitWholeResult();
        assertThat(result.getReplanCount()).isEqualTo(6);
        assertThat(parts)
                .map(part -> part.request().getSweep().getQueryId())
                .hasSize(3)
                .containsOnly(result.getQueryId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsOnlyThePartOfAFailedCoordinator(boolean crashes) {
        parts.subList(1, 3).forEach(Part::sendResult);
        if (crashes) {
            parts.getFirst().node().crash();
        } else {
            parts.getFirst().node().getLoop().pause();
        }
        runMillis(700);
        assertThat(parts)
                .map(part -> part.request().getSweep())
                .hasSize(4)
                .endsWith(parts.getFirst().request().getSweep());
        parts.getLast().sendResult();

        awaitWholeResult();
    }

    @Test
    void avoidsACoordinatorWhileItAnswersEveryProbeLate() {
        SimulatedNode delayedNode = parts.getFirst().node();
        cluster.network.setLinkModel((sender, _, _) -> sender.equals(delayedNode) ? 40_000_000 : 100_000);
        runMillis(700);
        assertThat(listNodesOfNextSweep()).hasSize(3).doesNotContain(delayedNode);

        cluster.network.setLinkModel((_, _, _) -> 100_000);
        runMillis(700);
        assertThat(listNodesOfNextSweep()).hasSize(3).contains(delayedNode);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void racesAPartThatIsLateBesideTheOthersAndTakesTheFirstResult(boolean isCopyFirst) {
        startShortSweep();
        parts.getFirst().node().getLoop().pause();
        parts.subList(1, 3).forEach(Part::sendResult);
        runMillis(10);

        assertThat(parts).hasSize(4);
        assertThat(parts.getLast().node()).isNotEqualTo(parts.getFirst().node());
        assertThat(parts.getLast().request().getSweep())
                .isEqualTo(parts.getFirst().request().getSweep());
        parts.getFirst().node().getLoop().resume();
        runMillis(2);
        parts.get(isCopyFirst ? 3 : 0).sendResult();
        assertThat(awaitWholeResult().getTrace().getRevisions(1).getTrigger()).isEqualTo("time");
        runMillis(5);
        assertThat(cancelledIds)
                .contains(parts.get(isCopyFirst ? 0 : 3).request().getId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheCopyThatIsAheadOfAResumedHome(boolean isRaced) {
        startSweepWithTimeout(4_000);
        Part original = parts.getFirst();
        original.node().getLoop().pause();
        if (isRaced) {
            parts.subList(1, 3).forEach(Part::sendResult);
        }
        runMillis(800);
        assertThat(parts).hasSize(4);
        original.node().getLoop().resume();
        runMillis(200);
        assertThat(cancelledIds).as("a cached part has time to finish").isEmpty();
        runMillis(200);

        assertThat(cancelledIds).containsExactly(original.request().getId());
        assertThat(parts).hasSize(4);
        parts.subList(isRaced ? 3 : 1, 4).forEach(Part::sendResult);
        awaitWholeResult();
    }

    /** To the root, a home that is cut off from it alone looks paused. */
    @Test
    void keepsAHomeThatReportsMoreProgressThanItsCopyAfterASilence() {
        startSweepWithTimeout(4_000);
        Part original = parts.getFirst();
        original.node().getLoop().pause();
        runMillis(800);
        progressByTaskId.put(original.request().getId(), 900L);
        progressByTaskId.put(parts.get(3).request().getId(), 100L);
        original.node().getLoop().resume();
        runMillis(1_000);

        assertThat(cancelledIds).doesNotContain(original.request().getId());
        parts.subList(0, 3).forEach(Part::sendResult);
        awaitWholeResult();
    }

    @Test
    void movesARacedPartThatLacksReplicasAfterItsCopyHasFailed() {
        Part original = racePart();
        parts.getLast().sendResponse(Response.newBuilder().setFailure(Failures.create(ErrorCode.OVERLOADED, "")));
        runMillis(10);

        original.sendProgress(Progress.newBuilder().setLacksReplicas(true));
        runMillis(10);

        assertThat(parts).hasSize(5);
        assertThat(parts.getLast().node()).isNotEqualTo(original.node());
    }

    @Test
    void rebasesARacedPartThatLacksItsRuleVersion() {
        Part original = racePart();
        parts.getLast().sendResponse(Response.newBuilder().setFailure(Failures.create(ErrorCode.OVERLOADED, "")));
        cluster.activeVersion = 2;

        original.sendProgress(Progress.newBuilder().setLacksRuleVersion(true));
        runMillis(600);

        assertThat(parts.getLast().request().getPart().getRuleVersion()).isEqualTo(2);
    }

    @Test
    void releasesARacedPartThatFinishesSecond() {
        parts.getFirst().node().getLoop().pause();
        runMillis(700);
        parts.getFirst().node().getLoop().resume();
        runMillis(5);
        List<Part> copies = List.of(parts.get(0), parts.get(3));
        copies.forEach(Part::sendResult);
        runMillis(5);
        parts.subList(1, 3).forEach(Part::sendResult);
        awaitWholeResult();
        runMillis(600);

        assertThat(copies).allMatch(part -> cancelledIds.contains(part.request().getId()));
    }

    /** Returns the first task of a part whose copy is the last of {@link #parts}. */
    private Part racePart() {
        startSweepWithTimeout(4_000);
        Part original = parts.getFirst();
        original.node().getLoop().pause();
        parts.subList(1, 3).forEach(Part::sendResult);
        for (int count = 0; count < 400 && parts.size() < 4; count++) {
            runMillis(1);
        }
        original.node().getLoop().resume();
        runMillis(10);
        assertThat(parts).hasSize(4);
        return original;
    }

    @Test
    void cancelsARebasedPartOnlyOnceItsLargeRequestHasArrived() {
        parts.forEach(Part::sendResult);
        awaitWholeResult();
        parts.clear();
        var recall = RecallQuery.newBuilder().setSinceVersion(1).setProposal(ByteString.copyFrom(new byte[200_000]));
        cluster.submit(Request.newBuilder().setSweep(TestCluster.createSweep().setRecall(recall)), 4_000);
        runMillis(20);
        Part original = parts.getFirst();
        // A coordinator neither lists nor reports a request that it is still parsing.
        unlistedPartIndex = 3;
        cluster.activeVersion = 2;
        parts.getLast().sendResult(parts.getLast().createResult().setRuleVersion(2));
        runMillis(100);

        assertThat(parts).hasSize(6);
        assertThat(cancelledIds).doesNotContain(original.request().getId());
        unlistedPartIndex = Integer.MAX_VALUE;
        runMillis(300);
        assertThat(cancelledIds).contains(original.request().getId());
    }

    @Test
    void keepsTheProgressOfAHomeThatIsAheadOfItsCopyAcrossTwoPauses() {
        startSweepWithTimeout(8_000);
        SimulatedNode home = parts.getFirst().node();
        runMillis(3_000);
        for (int pauseCount = 1; pauseCount <= 2; pauseCount++) {
            int copyIndex = parts.size();
            home.getLoop().pause();
            runMillis(1_700);
            home.getLoop().resume();
            runMillis(300);

            assertThat(cancelledIds).contains(parts.get(copyIndex).request().getId());
            assertThat(parts).hasSize(copyIndex + 2);
            assertThat(parts.getLast().node()).isEqualTo(home);
        }
    }

    @Test
    void keepsTheCopyOfAShortPartWhenItsDelayedCoordinatorAnswersAProbe() {
        startShortSweep();
        SimulatedNode delayedNode = parts.getFirst().node();
        cluster.network.setLinkModel((sender, _, _) -> sender.equals(delayedNode) ? 17_000_000 : 100_000);
        runMillis(70);

        assertThat(parts).hasSize(4);
        assertThat(cancelledIds).isEmpty();
    }

    @Test
    void movesNoPartWhileItsOwnMessagesAreDelayed() {
        startShortSweep();
        cluster.network.setLinkModel((sender, _, _) -> sender.equals(cluster.coordinatorNode) ? 30_000_000 : 100_000);
        runMillis(80);

        assertThat(parts).hasSize(3);
    }

    @Test
    void movesAllPartsIfTheirCoordinatorsAreSilentWhileWorkersAnswer() {
        startShortSweep();
        parts.forEach(part -> part.node().getLoop().pause());
        runMillis(50);

        assertThat(parts).map(Part::node).hasSize(6).doesNotHaveDuplicates();
    }

    /** Replaces the running sweep by one that has run for 2 ms of its 100. */
    private void startShortSweep() {
        startSweepWithTimeout(100);
    }

    private void startSweepWithTimeout(int timeoutMillis) {
        parts.forEach(Part::sendResult);
        awaitWholeResult();
        runMillis(10);
        parts.clear();
        cancelledIds.clear();
        requestId = cluster.sweep(timeoutMillis);
        runMillis(2);
        assertThat(parts).hasSize(3);
    }

    @Test
    void failsOverToACoordinatorWhoseLastReportSaidThatItDrains() {
        cluster = new TestCluster(1, "adaptive", Map.of());
        parts.clear();
        reportsDraining = true;
        addCoordinators(cluster.topology.getState().toBuilder().setEpoch(1), 3);
        cluster.coordinator.drain(() -> {});
        cluster.await(cluster.sweep(2_000));
        reportsDraining = false;

        SimulatedNode firstNode = listNodesOfNextSweep().getFirst();
        firstNode.getLoop().pause();
        runMillis(700);

        assertThat(parts).map(Part::node).hasSize(2).doesNotHaveDuplicates();
    }

    private List<SimulatedNode> listNodesOfNextSweep() {
        int previousCount = parts.size();
        cluster.sweep(2_000);
        runMillis(5);
        return parts.stream().skip(previousCount).map(Part::node).toList();
    }

    @Test
    void hedgeBaselineCopiesOnlyThePartOfASilentCoordinator() {
        cluster = createCluster("hedge");
        parts.clear();
        startSweep();
        runMillis(200);
        assertThat(parts).hasSize(3);

        parts.getFirst().node().getLoop().pause();
        runMillis(700);

        assertThat(parts).hasSize(4);
    }

    @Test
    void keepsTheCopyOfAPartWhoseCoordinatorIsHealthy() {
        cluster = createCluster("replan-at-input");
        parts.clear();
        sendSweep();
        runMillis(200);

        assertThat(parts).hasSize(6);
        assertThat(cancelledIds).isEmpty();
    }

    @Test
    void countsAPartOnceWhenBothItsCopiesAnswer() {
        parts.getFirst().node().getLoop().pause();
        runMillis(700);
        parts.getFirst().node().getLoop().resume();
        List.of(parts.get(0), parts.get(3)).forEach(Part::sendResult);
        runMillis(5);
        parts.subList(1, 3).forEach(Part::sendResult);

        awaitWholeResult();
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "1, 9"})
    void mergesNoPartWithAnotherVersionOrOtherScorers(long ruleVersion, long scorerDigest) {
        cluster.activeVersion = ruleVersion;
        parts.subList(0, 2).forEach(Part::sendResult);
        parts.getLast()
                .sendResult(parts.getLast()
                        .createResult()
                        .setRuleVersion(ruleVersion)
                        .setScorerDigest(scorerDigest));
        runMillis(100);

        assertThat(cluster.findResponse(requestId)).isEmpty();
        assertThat(parts.subList(3, parts.size()))
                .hasSize(3)
                .allMatch(part -> part.request().getPart().getCallId() == CALL_ID
                        && part.request().getSweep().getCallId() == 0);
        parts.subList(3, 6).forEach(Part::sendResult);
        assertThat(awaitWholeResult().getRuleVersion()).isEqualTo(ruleVersion);
    }

    @Test
    void failsAndCancelsTheOtherPartsWhenOneIsRefused() {
        parts.getLast().sendResponse(Response.newBuilder().setFailure(Failures.create(ErrorCode.OVERLOADED, "")));

        assertPromptFailure(ErrorCode.OVERLOADED, parts.subList(0, 2));
    }

    @Test
    void cancelsEveryPartWithTheCall() {
        cluster.send(ClientMessage.newBuilder().setCancelRequestId(requestId));
        runMillis(10);

        assertThat(parts).allMatch(part -> cancelledIds.contains(part.request().getId()));
    }

    @Test
    void appliesTheRowLimitToTheWholeSweepWithoutWaitingForTheLastPart() {
        parts.subList(0, 2)
                .forEach(part -> part.sendResult(part.createResult().setRowCount(Limits.MAX_ROWS_PER_SWEEP / 2 + 1)));

        assertPromptFailure(ErrorCode.LIMIT_EXCEEDED, parts);
    }

    @Test
    void countsMoreRowsInARecallThanASweepMayHave() {
        parts.clear();
        long recallId = cluster.submit(
                Request.newBuilder()
                        .setSweep(TestCluster.createSweep()
                                .setRecall(RecallQuery.newBuilder().setSinceVersion(1))),
                2_000);
        runMillis(5);
        parts.forEach(part -> part.sendResult(part.createResult().setRowCount(Limits.MAX_ROWS_PER_SWEEP)));

        assertThat(cluster.await(recallId).getResult().getRowCount()).isEqualTo(3L * Limits.MAX_ROWS_PER_SWEEP);
    }

    @Test
    void refusesResultsThatTogetherExceedItsHeap() {
        // The simulated network passes the row by reference.
        List<ByteString> rows = List.of(ByteString.copyFrom(new byte[16 << 20]));
        for (int index = 0; index < TestCluster.MAX_HEAP_BYTES / rows.getFirst().size(); index++) {
            Part part = parts.get(index % 3);
            part.sendMessage(ClientMessage.newBuilder()
                    .setResultPage(ResultPage.newBuilder()
                            .setRequestId(part.request().getId())
                            .setPageIndex(index / 3)
                            .addAllRows(rows)));
        }

        assertPromptFailure(ErrorCode.LIMIT_EXCEEDED, parts);
        assertThat(cluster.coordinatorNode.getContext().metrics().takeSnapshot())
                .containsEntry("buffered_row_bytes", 0.0);
    }

    @Test
    void releasesThePartResultsThatARebaseSupersedes() {
        List<ByteString> rows = List.of(ByteString.copyFrom(new byte[16 << 20]));
        for (int version = 2; version < 10; version++) {
            cluster.activeVersion = version;
            Part part = parts.getLast();
            part.sendMessage(ClientMessage.newBuilder()
                    .setResultPage(ResultPage.newBuilder()
                            .setRequestId(part.request().getId())
                            .addAllRows(rows)));
            runMillis(10);
            Part rebasedPart = parts.get(parts.size() - 2);
            rebasedPart.sendResult(rebasedPart.createResult().setRuleVersion(version));
            runMillis(100);
        }

        assertThat(cluster.findResponse(requestId)).isEmpty();
        parts.subList(parts.size() - 3, parts.size()).forEach(Part::sendResult);
        assertThat(awaitWholeResult().getRuleVersion()).isEqualTo(9);
    }

    /** A probe can overtake a large request, so a part that counts as lost may start later, and hold its memory until the deadline. */
    @Test
    void cancelsAPartThatAProbeDidNotList() {
        Part unlistedPart = parts.removeFirst();
        runMillis(700);
        assertThat(parts).hasSize(3);
        cluster.send(ClientMessage.newBuilder().setCancelRequestId(requestId));
        runMillis(10);

        assertThat(cancelledIds)
                .as("cancelled parts")
                .contains(unlistedPart.request().getId());
    }

    @Test
    void cancelsALostPartOnceItsReplacementRuns() {
        Part unlistedPart = parts.removeFirst();

        runMillis(700);

        assertThat(cluster.findResponse(requestId)).isEmpty();
        assertThat(cancelledIds).containsExactly(unlistedPart.request().getId());
    }

    @Test
    void repeatsALargeRequestOnlyAfterItsCoordinatorHadTimeToParseIt() {
        parts.forEach(Part::sendResult);
        awaitWholeResult();
        parts.clear();
        RecallQuery preview = RecallQuery.newBuilder()
                .setSinceVersion(1)
                .setProposal(ByteString.copyFrom(new byte[1 << 20]))
                .build();
        cluster.submit(Request.newBuilder().setSweep(TestCluster.createSweep().setRecall(preview)), 8_000);
        runMillis(2);
        assertThat(parts).hasSize(3);
        parts.removeFirst();

        runMillis(900);
        assertThat(parts).hasSize(2);
        runMillis(200);
        assertThat(parts).hasSize(3);
    }

    @Test
    void movesAPartThatFailsWithoutTheCatalog() {
        parts.getFirst()
                .sendResponse(Response.newBuilder()
                        .setFailure(Failures.create(ErrorCode.CATALOG_UNAVAILABLE, "no majority")));
        runMillis(10);

        assertThat(parts).hasSize(4);
        assertThat(parts.getLast().node()).isNotEqualTo(parts.getFirst().node());
        parts.subList(1, 4).forEach(Part::sendResult);
        awaitWholeResult();
    }

    private void assertPromptFailure(ErrorCode expectedCode, List<Part> cancelledParts) {
        runMillis(10);
        assertThat(cluster.findResponse(requestId)
                        .map(response -> response.getFailure().getCode()))
                .contains(expectedCode.name());
        assertThat(cancelledParts)
                .allMatch(part -> cancelledIds.contains(part.request().getId()));
    }

    private ResultSummary awaitWholeResult() {
        ResultSummary result = cluster.await(requestId).getResult();
        assertThat(result.getRowCount()).isEqualTo(15);
        assertThat(result.getBlockCount()).isEqualTo(3);
        assertThat(result.getRuleCountsMap()).isEqualTo(Map.of("ivory", 3L));
        assertThat(TestCluster.decodeRows(result))
                .map(RowVerdict::getStation)
                .containsExactly("intake-0", "station-1", "station-2");
        return result;
    }

    private void runMillis(long millis) {
        cluster.scheduler.runFor(Duration.ofMillis(millis));
    }
}
