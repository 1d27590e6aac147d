package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Task;
import io.shunt.testkit.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each sweep has 250 rows, whose join takes the four workers 25 ms. */
class AdmissionTest {

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @BeforeEach
    void learnSizeOfSweeps() {
        cluster.storeEverywhere(createScans(250));
        assertThat(runSweeps(10, 100)).allMatch(id -> cluster.await(id).hasResult());
    }

    @Test
    void refusesTheExcessOfABurstBeforeReadingIt() {
        List<Task> reads = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().getTask().hasRange()) {
                reads.add(envelope.getExecution().getTask());
            }
        });
        List<Long> requestIds = runSweeps(30, 0);

        assertThat(requestIds).filteredOn(id -> cluster.await(id).hasResult()).hasSizeGreaterThanOrEqualTo(8);
        assertThat(requestIds.subList(15, 30)).allSatisfy(id -> {
            assertThat(getFailure(id).getCode()).isEqualTo("OVERLOADED");
        });
        assertThat(reads).hasSizeLessThanOrEqualTo(2 * 15);
    }

    @Test
    void refusesAsUnavailableWhileTheCatalogHasNoMajority() {
        cluster.catalogAvailable = false;

        List<Long> requestIds = runSweeps(30, 0);

        assertThat(requestIds).extracting(id -> getFailure(id).getCode()).containsOnly("CATALOG_UNAVAILABLE");
    }

    @ParameterizedTest
    @CsvSource({"true, OVERLOADED", "false, DEADLINE_EXCEEDED"})
    void reportsFullMemoryOnlyWithACatalogMajority(boolean hasMajority, String expectedCode) {
        cluster.catalogAvailable = hasMajority;
        cluster.occupyMemory(/* freeBytes= */ 1 << 20);

        long requestId = cluster.screen(createScans(10_000), 400);
        cluster.scheduler.runFor(Duration.ofMillis(hasMajority ? 20 : 390));

        assertThat(cluster.findResponse(requestId)
                        .map(response -> response.getFailure().getCode()))
                .contains(expectedCode);
        assertThat(cluster.writtenScans).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void answersItsCapacityInOverloadAndRefusesNothingAfterIt(int competingCoordinatorCount) {
        addCompetingCoordinators(competingCoordinatorCount);
        runSweeps(100, 5);
        List<Long> requestIds = runSweeps(400, 5);
        List<Failure> failures = requestIds.stream().map(this::getFailure).toList();

        assertThat(failures).extracting(Failure::getCode).containsOnly("", "OVERLOADED");
        // A sweep reports its version when its reads start.
        assertThat(requestIds)
                .as("sweeps that were refused before they cost a read")
                .filteredOn(id -> cluster.await(id).hasFailure()
                        && cluster.getReportedVersions(id).isEmpty())
                .hasSizeGreaterThan(20);

        // The capacity is 80 sweeps in these 2 s.
        assertThat(failures).filteredOn(failure -> failure.getCode().isEmpty()).hasSizeGreaterThan(65);

        runSweeps(10, 100);
        assertThat(runSweeps(5, 0)).allMatch(id -> cluster.await(id).hasResult());
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 30_000})
    void keepsAShareForSweepsWhileScreensSaturateTheWorkers(long sweepTimeoutMillis) {
        List<EncodedScan> scans = createScans(15);
        List<Long> screenIds = new ArrayList<>();
        List<Long> sweepIds = new ArrayList<>();
        // The screens need 150% of the join workers, and the sweeps 5%.
        for (int millis = 0; millis < 3_000; millis++) {
            screenIds.add(cluster.screen(scans, 150));
            if (millis % 500 == 499 && millis < 2_500) {
                sweepIds.add(cluster.sweep(sweepTimeoutMillis));
            }
            cluster.scheduler.runFor(Duration.ofMillis(1));
        }

        assertThat(sweepIds).allMatch(id -> cluster.findResponse(id).isPresent());
        assertThat(screenIds.subList(2_000, 2_300))
                .extracting(id -> getFailure(id).getCode())
                .containsOnly("", "OVERLOADED");
        assertThat(sweepIds).extracting(id -> getFailure(id).getMessage()).containsOnly("");
    }

    @Test
    void answersASweepWhileAnotherCoordinatorKeepsScreensQueuedOnEveryWorker() {
        SimulatedNode other = cluster.network.addNode("coordinator-1");
        other.start(cluster.topology, new Component() {});
        Task.Builder task = Task.newBuilder()
                .setRuleVersion(1)
                .setRowJoinWorkNanos(400_000)
                .setTimeoutNanos(Long.MAX_VALUE / 2)
                .setTimeLimitNanos(Long.MAX_VALUE / 2);
        task.addShippedScorerIndexes(0);
        createScans(25).forEach(scan -> task.addPayloads(scan.payload()).addScores(0));
        // Each worker gets 3 s of work that is due at once.
        other.getLoop()
                .execute(() -> TestCluster.JOIN_IDS.forEach(workerId -> {
                    for (int taskId = 0; taskId < 300; taskId++) {
                        other.getPeer(workerId)
                                .send(Envelope.newBuilder()
                                        .setExecution(
                                                ExecutionMessage.newBuilder().setTask(task.setId(taskId)))
                                        .build());
                    }
                }));

        assertThat(getFailure(cluster.sweep(2_000)).getMessage()).isEmpty();
        assertThat(cluster.workers.get("rule-0").getTaskCount()).isGreaterThan(100);
    }

    @Test
    void shedsARequestThatWaitedForMostOfItsTimeout() {
        long burnedNanos = cluster.getBurnedNanos();
        cluster.coordinatorNode.getLoop().pause();
        long requestId = cluster.screen(createScans(2), 1_000);
        cluster.scheduler.runFor(Duration.ofMillis(950));
        cluster.coordinatorNode.getLoop().resume();

        assertThat(getFailure(requestId).getMessage()).startsWith("cause=coordinator");
        assertThat(cluster.getBurnedNanos()).isEqualTo(burnedNanos);
        assertThat(cluster.writtenScans).isEmpty();
    }

    /** Adds coordinators, each with a group that prefers it. */
    private void addCompetingCoordinators(int count) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        for (int index = 1; index <= count; index++) {
            state.addMembers(Member.newBuilder().setId("coordinator-" + index).setRole(NodeRole.COORDINATOR));
            state.addGroups(state.getGroups(0).toBuilder().setId(index).clearStations());
        }
        cluster.topology = new Topology(state.build());
    }

    private List<Long> runSweeps(int count, long intervalMillis) {
        List<Long> requestIds = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            requestIds.add(cluster.sweep(400));
            cluster.scheduler.runFor(Duration.ofMillis(intervalMillis));
        }
        return requestIds;
    }

    private Failure getFailure(long requestId) {
        return cluster.await(requestId).getFailure();
    }
}
