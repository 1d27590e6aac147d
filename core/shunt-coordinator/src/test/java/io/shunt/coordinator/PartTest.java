package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.PartQuery;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.Task;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted roots request parts of sweeps from a real coordinator. A part of these rows is one page, and takes about 40 ms. */
class PartTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final List<EncodedScan> laterScans = createScans(300);
    private final List<EncodedScan> scans = laterScans.subList(0, 299);
    private final List<Task> tasks = new ArrayList<>();
    private final Root firstRoot = new Root("coordinator-1");
    private final Root secondRoot = new Root("coordinator-2");

    private final class Root implements Component {
        private final SimulatedNode node;
        private Response response;

        Root(String nodeId) {
            node = cluster.network.addNode(nodeId);
            node.start(cluster.topology, this);
        }

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            response = envelope.getClient().getResponse();
        }

        void requestPart(Request.Builder request) {
            sendMessage(ClientMessage.newBuilder().setRequest(request));
        }

        void sendMessage(ClientMessage.Builder message) {
            node.getLoop()
                    .execute(() -> node.getPeer("coordinator-0")
                            .send(Envelope.newBuilder().setClient(message).build()));
            cluster.scheduler.runFor(Duration.ofMillis(5));
        }

        Response awaitResponse() {
            cluster.scheduler.runUntil(() -> response != null, Duration.ofSeconds(30));
            return response;
        }
    }

    /** Only a part that reads again sees the scan that is stored after the first part's reads. */
    @BeforeEach
    void startPartAndStoreAnotherScan() {
        cluster.storeEverywhere(scans);
        cluster.network.observe(
                (_, _, envelope) -> tasks.add(envelope.getExecution().getTask()));
        firstRoot.requestPart(createRequest());
        cluster.storeEverywhere(List.of(laterScans.getLast()));
    }

    @Test
    void secondRootAttachesWithoutRunningThePartAgain() {
        secondRoot.requestPart(createRequest());

        assertExactResult(firstRoot.awaitResponse(), scans, 1);
        assertExactResult(secondRoot.awaitResponse(), scans, 1);
        assertPartRanOnce();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5, 20})
    void laterCallWithTheSameQueryIdGetsNewerScansAndJoinsNoRowTwice(int delayMillis) {
        cluster.scheduler.runFor(Duration.ofMillis(delayMillis));
        Request.Builder request = createRequest();
        request.getPartBuilder().setCallId(1);
        secondRoot.requestPart(request);

        assertExactResult(secondRoot.awaitResponse(), laterScans, 1);
        assertExactResult(firstRoot.awaitResponse(), laterScans, 1);
        assertThat(countJoinedRows()).isEqualTo(laterScans.size());
    }

    @Test
    void reportsTheProgressOfALongPartToAProbe() {
        cluster.workers.values().forEach(worker -> worker.node.getLoop().pause());
        cluster.scheduler.runFor(Duration.ofMillis(300));
        List<Long> progress = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> progress.addAll(
                envelope.getExecution().getProbeReply().getProgressByTaskIdMap().values()));

        Envelope probe = Envelope.newBuilder()
                .setExecution(ExecutionMessage.newBuilder().setProbe(1))
                .build();
        firstRoot
                .node
                .getLoop()
                .execute(() -> firstRoot.node.getPeer("coordinator-0").send(probe));
        cluster.scheduler.runFor(Duration.ofMillis(5));

        assertThat(progress).singleElement(LONG).isBetween((long) scans.size(), 2L * scans.size());
    }

    @Test
    void logsNoVerdictBecauseItsSweepMayStillFail() {
        assertExactResult(firstRoot.awaitResponse(), scans, 1);

        assertThat(cluster.loggedDecisions).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondRootAttachesUnderAnEpochThatKeepsThePartsGroup(boolean isFirstCancelledDuringThePin) {
        cluster.pinDelayNanos = 10_000_000;
        cluster.topology =
                new Topology(cluster.topology.getState().toBuilder().setEpoch(1).build());
        Request.Builder request = createRequest();
        request.getPartBuilder().setTopologyEpoch(1);
        secondRoot.requestPart(request);
        if (isFirstCancelledDuringThePin) {
            firstRoot.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));
        }

        assertExactResult(secondRoot.awaitResponse(), scans, 1);
        assertPartRanOnce();
    }

    @Test
    void partOutlivesTheCrashOfItsRoot() {
        firstRoot.node.crash();
        cluster.scheduler.runFor(Duration.ofMillis(5));
        secondRoot.requestPart(createRequest());

        assertExactResult(secondRoot.awaitResponse(), scans, 1);
        assertPartRanOnce();
    }

    @Test
    void partOutlivesTheCancellationByOneOfItsRoots() {
        secondRoot.requestPart(createRequest());
        firstRoot.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));

        assertExactResult(secondRoot.awaitResponse(), scans, 1);
        assertThat(firstRoot.response).isNull();
        assertPartRanOnce();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "query_id",
                "token",
                "window",
                "stations",
                "deadline",
                "scorer_digest",
                "group",
                "retention",
                "cluster_version",
                "catalog_id",
                "lineage",
                "matching_version"
            })
    void requestThatDiffersNeverAttaches(String difference) {
        Request.Builder request = createRequest();
        switch (difference) {
            case "query_id" -> request.getSweepBuilder().setQueryId(8);
            case "token" -> request.getPartBuilder().setTokenHash(ByteString.copyFromUtf8("other"));
            case "matching_version" -> request.getPartBuilder().setMatchingVersion(3);
            case "window" -> request.getSweepBuilder().getToBuilder().setNano(1);
            case "stations" -> request.getSweepBuilder().addStations("intake-1");
            case "deadline" -> request.setTimeoutMicros(2 * request.getTimeoutMicros());
            case "scorer_digest" -> {
                cluster.workers
                        .values()
                        .forEach(worker -> worker.scorerByDigest.put(1L, worker.scorerByDigest.get(0L)));
                request.getPartBuilder().setScorerDigest(1);
            }
            default -> {
                ClusterState.Builder state =
                        cluster.topology.getState().toBuilder().setEpoch(1);
                switch (difference) {
                    case "group" -> state.getGroupsBuilder(0).setEpoch(1);
                    case "retention" -> state.setRetentionMillis(state.getRetentionMillis() + 1);
                    case "cluster_version" -> state.setClusterVersion(state.getClusterVersion() + 1);
                    case "catalog_id" -> state.setCatalogId(state.getCatalogId() + 1);
                    default -> state.getLineageBuilder().setVersionFloor(1);
                }
                cluster.topology = new Topology(state.build());
                request.getPartBuilder().setTopologyEpoch(1);
            }
        }
        secondRoot.requestPart(request);

        assertExactResult(firstRoot.awaitResponse(), scans, 1);
        assertExactResult(secondRoot.awaitResponse(), laterScans, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void finishedPartReadsAgainForAnotherCallAndJoinsOnlyNewRows(boolean isSameCall) {
        firstRoot.awaitResponse();
        Request.Builder request = createRequest();
        request.getPartBuilder().setCallId(isSameCall ? 0 : 1);
        secondRoot.requestPart(request);

        assertExactResult(secondRoot.awaitResponse(), isSameCall ? scans : laterScans, 1);
        assertThat(countJoinedRows()).isEqualTo((isSameCall ? scans : laterScans).size());
    }

    @Test
    void rootWithANewerVersionGetsNoOlderVerdict() {
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        cluster.runUntilMessage(message -> message.getOutput().getJoinedRowCount() > 0);
        Request.Builder request = createRequest();
        request.getPartBuilder().setRuleVersion(2).setContentHash(ByteString.copyFromUtf8("hash-2"));
        secondRoot.requestPart(request);

        assertExactResult(secondRoot.awaitResponse(), scans, 2);
        assertExactResult(firstRoot.awaitResponse(), scans, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesTheRowsOfAnAbandonedPartLongBeforeItsDeadline(boolean crashes) {
        cluster.scheduler.runUntil(() -> getBufferedBytes() > 0, Duration.ofSeconds(1));
        if (crashes) {
            firstRoot.node.crash();
        } else {
            firstRoot.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));
        }
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(getBufferedBytes()).isZero();
    }

    @Test
    void startsNoPartThatItsCancellationOvertook() {
        firstRoot.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));
        secondRoot.sendMessage(ClientMessage.newBuilder().setCancelRequestId(1));
        secondRoot.requestPart(createRequest());
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(getBufferedBytes()).isZero();
    }

    private double getBufferedBytes() {
        return cluster.coordinatorNode.getContext().metrics().takeSnapshot().get("buffered_row_bytes");
    }

    private void assertPartRanOnce() {
        assertThat(tasks)
                .filteredOn(
                        task -> task.hasRange() && task.getRange().getCursor().isEmpty())
                .hasSize(2);
        assertThat(countJoinedRows()).isEqualTo(scans.size());
    }

    private int countJoinedRows() {
        return tasks.stream()
                .filter(task -> task.getRuleVersion() != 0)
                .mapToInt(Task::getPayloadsCount)
                .sum();
    }

    private static Request.Builder createRequest() {
        return Request.newBuilder()
                .setId(1)
                .setTimeoutMicros(10_000_000)
                .setSweep(TestCluster.createSweep()
                        .setQueryId(7)
                        .setAllStations(false)
                        .addStations("intake-0"))
                .setPart(PartQuery.newBuilder()
                        .setRuleVersion(1)
                        .setContentHash(ByteString.copyFromUtf8("hash-1"))
                        .addScorerNames("risk")
                        .setTokenHash(ByteString.copyFromUtf8("token")));
    }
}
