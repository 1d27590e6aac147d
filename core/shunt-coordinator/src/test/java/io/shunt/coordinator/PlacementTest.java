package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which workers get reads and batches, and how many at a time. */
class PlacementTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private final List<String> joinWorkerIds = new ArrayList<>();
    private final List<String> readWorkerIds = new ArrayList<>();
    private final List<Task> tasks = new ArrayList<>();

    @BeforeEach
    void observeTasks() {
        cluster.network.observe((_, receiverId, envelope) -> {
            Task task = envelope.getExecution().getTask();
            tasks.add(task);
            if (task.getRuleVersion() != 0) {
                joinWorkerIds.add(receiverId);
            } else if (task.hasRange()) {
                readWorkerIds.add(receiverId);
            }
        });
    }

    @Test
    void keepsABacklogOnTheCoordinatorAndOneBatchAheadOnTheWorker() {
        List<EncodedScan> scans = createScans(3_000);
        cluster.storeEverywhere(scans);
        long requestId = cluster.sweep(5_000);

        int maxTaskCount = 0;
        while (cluster.findResponse(requestId).isEmpty()) {
            cluster.scheduler.runFor(Duration.ofMillis(1));
            maxTaskCount = Math.max(maxTaskCount, cluster.workers.get("rule-0").getTaskCount());
        }

        assertExactResult(cluster.await(requestId), scans, 1);
        assertThat(maxTaskCount).isBetween(2, 3);
    }

    @Test
    void spreadsALargeJoinOverTheWorkersThatCanRunIt() {
        cluster.workers.get("rule-0").node.crash();
        cluster.workers.get("rule-1").versions.add(2L);
        cluster.workers.get("rule-1").versions.remove(1L);
        runScreens(1, 600);

        assertThat(runScreens(1, 600)).containsOnly("rule-2", "mixed-0");
    }

    @Test
    void givesAFarSlowerWorkerOnlyRowsThatWouldWaitAnyway() {
        cluster.workers.get("rule-0").cores = 0.05;
        assertThat(runScreens(2, 8_000)).contains("rule-0");
        assertThat(runScreens(1, 8_000)).contains("rule-0");

        assertThat(runScreens(3, 150)).doesNotContain("rule-0");
    }

    /** With stale views, many coordinators that all chose the best worker would overload it. */
    @Test
    void prefersTheBestWorkerWithoutAlwaysChoosingIt() {
        cluster.network.setLinkModel((sender, receiver, _) ->
                sender.getId().equals("rule-0") || receiver.getId().equals("rule-0") ? 50_000 : 300_000);
        runScreens(5, 600);

        assertThat(Collections.frequency(runScreens(200, 1), "rule-0")).isBetween(80, 180);
    }

    /** Screens overtake sweeps on a worker, so a sweep's batch would starve on one that all screens prefer. */
    @Test
    void doesNotPreferAWorkerForBeingFasterThanTheMedian() {
        var uneven = new TestCluster(1, "adaptive", Map.of(), 200_000, /* ruleWorkerCores= */ 0.5);
        // The fast worker is farther away, by less than its speed would save.
        uneven.network.setLinkModel((sender, receiver, _) ->
                sender.getId().equals("mixed-0") || receiver.getId().equals("mixed-0") ? 300_000 : 100_000);
        for (int count = 0; count < 5; count++) {
            uneven.await(uneven.screen(createScans(600), 5_000));
        }
        uneven.network.observe((_, receiverId, envelope) -> {
            if (envelope.getExecution().getTask().getRuleVersion() != 0) {
                joinWorkerIds.add(receiverId);
            }
        });

        for (int count = 0; count < 200; count++) {
            assertExactResult(uneven.await(uneven.screen(createScans(1), 5_000)), createScans(1), 1);
        }

        assertThat(Collections.frequency(joinWorkerIds, "mixed-0")).isLessThan(50);
    }

    @Test
    void movesRowsOutOfTheRackOfAFailedWorker() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(1);
        state.getMembersBuilderList().forEach(member -> member.setRack(member.getRack() % 2));
        cluster.topology = new Topology(state.build());
        runScreens(5, 600);

        for (int count = 0; count < 20; count++) {
            joinWorkerIds.clear();
            long requestId = cluster.screen(createScans(1), 1_000);
            Cancellable loss = cluster.network.drop((_, _, envelope) ->
                    joinWorkerIds.size() == 1 && envelope.getExecution().hasOutput());
            cluster.await(requestId);
            loss.cancel();

            assertThat(joinWorkerIds)
                    .map(id -> cluster.topology.findMember(id).getRack())
                    .containsExactlyInAnyOrder(0, 1);
        }
    }

    @Test
    void readsOnlyFromReplicasThatAreKnownToWork() {
        cluster.storeEverywhere(createScans(10));
        cluster.workers.get("intake-0").node.crash();
        cluster.scheduler.runFor(Duration.ofMillis(100));

        for (int count = 0; count < 20; count++) {
            assertExactResult(cluster.await(cluster.sweep(300)), createScans(10), 1);
        }

        assertThat(readWorkerIds).hasSize(2 * 20).doesNotContain("intake-0");
    }

    @Test
    void addsASpareReadAfterOneFails() {
        long requestId = cluster.sweep(300);
        cluster.runUntilTask(Task::hasRange).refusal = ScanPage.Status.UNAVAILABLE;

        assertExactResult(cluster.await(requestId), List.of(), 1);
        assertThat(readWorkerIds).containsExactlyInAnyOrderElementsOf(TestCluster.INTAKE_IDS);
    }

    @Test
    void readsNoFurtherPageWhileManyRowsAreUnfinished() {
        TestCluster paced = TestCluster.createWarm("adaptive", Map.of("max_unfinished_rows", "500"));
        paced.storeEverywhere(createScans(3_000));
        paced.network.observe(
                (_, _, envelope) -> tasks.add(envelope.getExecution().getTask()));
        long requestId = paced.sweep(5_000);
        paced.scheduler.runFor(Duration.ofMillis(30));

        // Each of the two replicas has ten pages.
        assertThat(tasks).filteredOn(Task::hasRange).hasSizeBetween(2, 8);
        assertExactResult(paced.await(requestId), createScans(3_000), 1);
    }

    /** Runs the screens one at a time, and returns the worker of each of their joins. */
    private List<String> runScreens(int screenCount, int scanCount) {
        joinWorkerIds.clear();
        List<EncodedScan> scans = createScans(scanCount);
        for (int index = 0; index < screenCount; index++) {
            assertExactResult(cluster.await(cluster.screen(scans, 5_000)), scans, 1);
        }
        return List.copyOf(joinWorkerIds);
    }
}
