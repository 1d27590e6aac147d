package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.Assignment;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.LoopGroup;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Journal;
import io.shunt.storage.store.Segment;
import io.shunt.storage.store.StateFiles;
import io.shunt.storage.write.QuorumWriter;
import io.shunt.testkit.KnownIssue;
import io.shunt.testkit.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A whole write quorum of disks loses rows. Reads must then be refused. */
class LostDisksTest {
    private static final List<Integer> LOST_INDEXES = List.of(0, 1, 2);

    private TestCluster cluster = TestCluster.startDefault();
    private List<MemoryDisk> snapshots = List.of();

    @ParameterizedTest
    @CsvSource({"4, 3, 3", "4, 3, 4", "2, 2, 2", "1, 1, 1"})
    void refusesReadsOnEmptyDisksThatNoPeerRemembers(int replicaCount, int writeQuorum, int emptiedCount)
            throws IOException {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        cluster.waitUntilAllReady();
        cluster.store(cluster.createScans(1));
        cluster.getIntakes().forEach(intake -> intake.node.crash());

        for (int index = 0; index < emptiedCount; index++) {
            cluster.start(index, new MemoryDisk());
        }
        cluster.runFor(Duration.ofSeconds(10));

        for (int index = 0; index < emptiedCount; index++) {
            assertThat(cluster.readStatus(index)).isEqualTo(UNAVAILABLE);
            assertThat(cluster.get(index).replica.getUnreadyReason()).contains("may have lost confirmed scans");
        }
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.get(0).disk.write("accept-loss", 0, new byte[0]);
        cluster.waitUntil(cluster.restart(0, cluster.get(0).disk)::isReady);
        assertThat(cluster.readKeys(0)).isEqualTo(Set.copyOf(keys));
    }

    /** The intact replica reaches only one of the others, and only after they have restarted again. */
    @ParameterizedTest
    @MethodSource("io.shunt.storage.RandomFaultTest#listSeeds")
    void refusesReadsOnceAPeerRemembersAnIncarnationThatTheDisksNeverHad(int seed) {
        cluster = new TestCluster(seed, 4, 3);
        cluster.waitUntilAllReady();
        List<MemoryDisk> oldDisks = LOST_INDEXES.stream()
                .map(index -> cluster.get(index).disk.copy())
                .toList();
        cluster.restartAll();
        cluster.get(3).node.crash();
        cluster.store(cluster.createScans(1));
        for (int startCount = 0; startCount < 2; startCount++) {
            LOST_INDEXES.forEach(index -> cluster.restart(index, oldDisks.get(index)));
            cluster.runFor(Duration.ofSeconds(5));
        }

        cluster.network.partition(List.of("intake-3"), List.of("intake-1", "intake-2"));
        cluster.start(3, cluster.get(3).disk);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void suspectsNoDiskThatHasRecoveredWhileAPeerWasDown() {
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        List<MemoryDisk> oldDisks =
                List.of(new MemoryDisk(), cluster.get(1).disk.copy(), new MemoryDisk());
        cluster.restartAll();
        cluster.get(3).node.crash();
        for (int startCount = 0; startCount < 3; startCount++) {
            LOST_INDEXES.forEach(index -> cluster.waitUntil(cluster.restart(index, oldDisks.get(index))::isReady));
        }

        cluster.start(3, cluster.get(3).disk);
        cluster.waitUntil(() -> {
            assertThat(LOST_INDEXES).allMatch(index -> cluster.get(index).isReady());
            return cluster.get(3).isReady();
        });

        assertThat(cluster.readKeys(0)).isEqualTo(Set.copyOf(keys));
    }

    /** The nodes start with a topology without the added group: the cluster file's, or that of a stale catalog replica. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void remembersDamageForAGroupThatItLearnsLater(int firstEpoch) throws IOException {
        ScanRange range = damageAddedGroup(firstEpoch, false);

        assertThat(LOST_INDEXES).allMatch(index -> cluster.read(index, range).status == UNAVAILABLE);
    }

    @Test
    void acceptsTheLossOfAGroupThatTheClusterFileLacks() throws IOException {
        ScanRange range = damageAddedGroup(0, true);

        assertThat(LOST_INDEXES)
                .allMatch(index -> cluster.readKeys(index, range).isEmpty());
    }

    @ParameterizedTest
    @CsvSource({"4, 3, false", "4, 3, true", "1, 1, false", "1, 1, true"})
    void refusesReadsAfterAllDisksWereRolledBack(int replicaCount, int writeQuorum, boolean restartsBeforeWrite) {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        cluster.addWitness();

        rollBackAllDisks(restartsBeforeWrite ? cluster::restartAll : () -> {}, () -> {});

        for (int index = 0; index < replicaCount; index++) {
            assertThat(cluster.readStatus(index)).isEqualTo(UNAVAILABLE);
            assertThat(cluster.get(index).replica.getUnreadyReason()).contains("this disk is empty or old");
        }
    }

    @Test
    void refusesReadsAfterAllDisksWereRolledBackWhileTheCatalogRestarted() {
        SimulatedNode witness = cluster.addWitness();

        rollBackAllDisks(() -> {}, () -> {
            witness.crash();
            cluster.startWitness(0);
        });

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
    }

    @Test
    void refusesReadsAfterAllDisksLostOnlyTheLastCommitUnderLoad() {
        List.of(0, 1, 2).forEach(_ -> cluster.addWitness());

        rollBackAllDisks(() -> storeSeparately(50), () -> {}, () -> {
            cluster.getIntakes().forEach(intake -> intake.node.crash());
            cluster.runFor(Duration.ofMillis(20));
        });

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    /** The catalog stops before the coordinator's report, or has received it and loses it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesReadsAfterAllDisksLostTheLastCommitUnderLoadAndTheCatalogCrashed(boolean receivesReport) {
        SimulatedNode witness = cluster.addWitness();

        rollBackAllDisks(() -> storeSeparately(50), witness.getLoop()::pause, () -> {
            cluster.getIntakes().forEach(intake -> intake.node.crash());
            cluster.runFor(Duration.ofMillis(receivesReport ? 20 : 0));
            witness.crash();
            cluster.runFor(Duration.ofSeconds(5));
            cluster.startWitness(0);
            cluster.runFor(Duration.ofMillis(200));
        });

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    /** Only the coordinator has a record of the last commit. */
    @Test
    void refusesReadsAfterAllDisksLostTheLastCommitUnderLoadAndItsCoordinatorCannotReachTheCatalog() {
        cluster.addWitness();
        cluster.network.partition(List.of(TestCluster.COORDINATOR_ID), List.of("catalog-0"));

        rollBackAllDisks(() -> storeSeparately(50), () -> {}, () -> {
            cluster.getIntakes().forEach(intake -> intake.node.crash());
            cluster.runFor(Duration.ofSeconds(5));
        });

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void refusesReadsAfterARollbackThatOnlyAnAddedCatalogReplicaKnows() {
        Runnable addWitness = () -> {
            cluster.addWitness();
            cluster.announceTopology();
            cluster.runFor(Duration.ofSeconds(2));
        };

        rollBackAllDisks(addWitness, () -> {}, () -> cluster.coordinator.crash());

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void waitsForNoCatalogReplicaThatIsRemovedDuringItsStart() {
        cluster.addWitness();
        ClusterState withOneWitness = cluster.topology.getState();
        cluster.addWitness().crash();
        cluster.restart(0, cluster.get(0).disk);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.get(0).isReady()).isFalse();

        cluster.publishTopology(withOneWitness.toBuilder());
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.get(0).isReady()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void firstWriteNeedsAReportOfItsWriterOnlyIfThatIsUnlikely(boolean isWriterLikely, int expectedReportCount) {
        addIdleCoordinators(isWriterLikely);
        cluster.addWitness();
        cluster.restartAll();
        cluster.runFor(Duration.ofMillis(3_300));
        List<String> reporterIds = new ArrayList<>();
        cluster.network.observe((senderId, _, envelope) -> {
            if (envelope.getStorage().hasProgressReport()) {
                reporterIds.add(senderId);
            }
        });

        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofMillis(50));

        assertThat(reporterIds).filteredOn(TestCluster.getId(0)::equals).hasSize(expectedReportCount);
    }

    /** Adds 20 coordinators, and returns the leading ones of the group. */
    private List<String> addIdleCoordinators(boolean isWriterLikely) {
        ClusterState.Builder state = cluster.topology.getState().toBuilder();
        IntStream.range(0, 20)
                .forEach(index -> state.addMembersBuilder(isWriterLikely ? state.getMembersCount() : 0)
                        .setId("idle-" + index)
                        .setAddress("idle-" + index)
                        .setRole(NodeRole.COORDINATOR));
        cluster.publishTopology(state);
        for (int index = 0; index < 20; index++) {
            SimulatedNode node = cluster.network.addNode("idle-" + index);
            node.start(cluster.topology, new QuorumWriter(node.getContext(), Runnable::run));
        }
        List<String> likelyIds = new Assignment(state.build())
                .listLoops(cluster.getGroup().getId()).stream()
                        .limit(4)
                        .map(Member::getId)
                        .toList();
        assertThat(likelyIds.contains(TestCluster.COORDINATOR_ID)).isEqualTo(isWriterLikely);
        return likelyIds;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void asksOnlyTheLikelyAndTheActualWritersInALargeCluster(boolean isWriterLikely) {
        Set<String> expectedIds = new HashSet<>(addIdleCoordinators(isWriterLikely));
        expectedIds.addAll(List.of("catalog-0", TestCluster.COORDINATOR_ID));
        cluster.addWitness();
        cluster.network.partition(List.of(TestCluster.COORDINATOR_ID), List.of("catalog-0"));
        Set<String> askedIds = new HashSet<>();

        rollBackAllDisks(() -> storeSeparately(50), () -> {}, () -> {
            cluster.getIntakes().forEach(intake -> intake.node.crash());
            cluster.runFor(Duration.ofSeconds(5));
            cluster.network.observe((_, receiverId, envelope) -> {
                if (envelope.getStorage().hasProgressQuery()) {
                    askedIds.add(receiverId);
                }
            });
        });

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        assertThat(askedIds).isEqualTo(expectedIds);
    }

    /** The witness misses the report that lists the writer. The probes arrive before the witness's reply, or after the recovery. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void asksAnUnlistedWriterOnItsOwnConnection(boolean isRolledBack, boolean isProbeLate) {
        addIdleCoordinators(/* isWriterLikely= */ false);
        SimulatedNode witness = cluster.addWitness();
        cluster.restartAll();
        cluster.runFor(Duration.ofSeconds(3));
        cluster.network.partition(List.of(TestCluster.COORDINATOR_ID), List.of("catalog-0"));
        List<MemoryDisk> oldDisks = copyDisks();
        witness.crash();
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofMillis(20));
        List<MemoryDisk> disks = isRolledBack ? oldDisks : copyDisks();
        IntStream.range(0, disks.size()).forEach(index -> cluster.restart(index, disks.get(index)));
        cluster.runFor(Duration.ofSeconds(1));

        if (!isProbeLate) {
            probeIntakeNodes();
        }
        cluster.startWitness(0);
        cluster.runFor(Duration.ofSeconds(10));
        if (isProbeLate) {
            assertThat(cluster.getIntakes()).allMatch(TestCluster.Intake::isReady);
            probeIntakeNodes();
        }

        assertThat(LOST_INDEXES)
                .allMatch(index -> cluster.readStatus(index) == (isRolledBack ? UNAVAILABLE : COMPLETE));
    }

    /** The writer stands for a further loop of the coordinator "other", and reaches no node after its write. */
    @Test
    void firstLoopOfACoordinatorAnswersForAnIdleWriter() {
        SimulatedNode firstLoop = cluster.network.addNode("other");
        var loopWriters = new LoopGroup<QuorumWriter>();
        loopWriters.add(cluster.coordinator.getLoop(), cluster.writer);
        ClusterState.Builder state = cluster.topology.getState().toBuilder();
        state.addMembersBuilder().setId("other").setAddress("other").setRole(NodeRole.COORDINATOR);
        cluster.publishTopology(state);
        firstLoop.start(cluster.topology, new QuorumWriter(firstLoop.getContext(), Runnable::run, loopWriters));
        cluster.addWitness();

        rollBackAllDisks(
                () -> storeSeparately(50), () -> {}, () -> cluster.network.isolate(TestCluster.COORDINATOR_ID));

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void ignoresTheProgressOfAnotherClusterOnAWitness() {
        cluster.publishTopology(cluster.topology.getState().toBuilder().setCatalogId(1));
        cluster.addWitness();
        cluster.restartAll();
        cluster.runFor(Duration.ofSeconds(2));
        List<MemoryDisk> disks = copyDisks();
        cluster.restartAll();
        storeSeparately(3);
        cluster.getIntakes().forEach(intake -> intake.node.crash());

        cluster.restartWithTopology(cluster.topology.getState().toBuilder().setCatalogId(2));
        IntStream.range(0, disks.size()).forEach(index -> cluster.start(index, disks.get(index)));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getIntakes()).allMatch(TestCluster.Intake::isReady);
    }

    /** Sends a message that is no storage request, as a coordinator's HealthMonitor does after a closed connection. */
    private void probeIntakeNodes() {
        cluster.coordinator
                .getLoop()
                .execute(() -> cluster.getGroup()
                        .getReplicasList()
                        .forEach(nodeId -> cluster.coordinator
                                .getContext()
                                .network()
                                .getPeer(nodeId)
                                .send(Envelope.getDefaultInstance())));
        cluster.runFor(Duration.ofMillis(200));
    }

    /** The nodes are ready before the coordinator returns, and it has their next acknowledgements before their queries. */
    @ParameterizedTest
    @CsvSource({"4, 3", "3, 2", "2, 2", "1, 1"})
    void refusesReadsOnceTheCoordinatorOfTheLostCommitIsReachableAgain(int replicaCount, int writeQuorum)
            throws IOException {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        Cancellable isolation = loseLastCommitWithoutCoordinator(writeQuorum);
        IntStream.range(0, writeQuorum).forEach(index -> cluster.start(index, snapshots.get(index)));
        cluster.waitUntilAllReady();

        isolation.cancel();
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(5));

        for (int index = 0; index < writeQuorum; index++) {
            assertThat(cluster.readStatus(index)).isEqualTo(UNAVAILABLE);
            cluster.get(index).disk.write("accept-loss", 0, new byte[0]);
        }
        cluster.restartAll();
        cluster.restartAll();
    }

    @Test
    void refusesReadsIfTheCoordinatorOfTheLostCommitReturnsBeforeTheLastNode() {
        Cancellable isolation = loseLastCommitWithoutCoordinator(3);
        List.of(0, 1).forEach(index -> cluster.start(index, snapshots.get(index)));
        cluster.waitUntil(() -> cluster.get(0).isReady() && cluster.get(1).isReady());

        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.start(2, snapshots.get(2));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void refusesReadsIfTheCoordinatorOfTheLostCommitReturnsAfterOneNodeHasRestartedAgain() {
        restartAgainWithoutCoordinator(List.of(2), 1);

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void refusesReadsIfTheCoordinatorOfTheLostCommitReturnsAfterEveryNodeHasRestartedAgain() {
        restartAgainWithoutCoordinator(LOST_INDEXES, 6);

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void refusesReadsIfTheCoordinatorOfTheLostCommitReturnsAfterSevenFurtherRestarts() {
        restartAgainWithoutCoordinator(LOST_INDEXES, 7);
        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
    }

    @Test
    void refusesReadsIfTheCoordinatorOfTheLostCommitReturnsAfterOneNodeHasStopped() {
        stopNodesWithoutCoordinator(3, List.of(2));

        assertThat(List.of(0, 1)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        List.of(0, 1).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        cluster.start(2, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void refusesReadsIfTheCoordinatorOfTheLostCommitReturnsAfterTwoNodesHaveStopped() {
        stopNodesWithoutCoordinator(3, List.of(1, 2));
        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"4, 3", "6, 4"})
    void refusesReadsIfAllButOneRolledBackNodeStopAsSoonAsItIsReady(int replicaCount, int writeQuorum) {
        for (int seed = 0; seed < 12; seed++) {
            cluster = new TestCluster(seed, replicaCount, writeQuorum);
            cluster.waitUntilAllReady();
            Cancellable isolation = loseLastCommitWithoutCoordinator(writeQuorum);
            IntStream.range(0, writeQuorum).forEach(index -> cluster.start(index, snapshots.get(index)));
            int runningIndex = seed % writeQuorum;
            cluster.waitUntil(cluster.get(runningIndex)::isReady);
            IntStream.range(0, writeQuorum)
                    .filter(index -> index != runningIndex)
                    .forEach(index -> cluster.get(index).node.crash());

            isolation.cancel();
            cluster.runFor(Duration.ofSeconds(5));

            assertThat(cluster.readStatus(runningIndex)).as("seed=%d", seed).isEqualTo(UNAVAILABLE);
        }
    }

    @Test
    void remembersTheLogPositionsOfStoppedPeersAcrossRestarts() throws IOException {
        Cancellable isolation = loseLastCommitWithoutCoordinator(3);
        LOST_INDEXES.forEach(index -> cluster.start(index, snapshots.get(index)));
        cluster.runFor(Duration.ofSeconds(45));
        cluster.get(2).node.crash();
        for (int restartCount = 0; restartCount < 20; restartCount++) {
            cluster.waitUntil(cluster.restart(0, cluster.get(0).disk)::isReady);
        }
        cluster.get(1).node.crash();

        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(new StateFiles(cluster.get(0).disk).read())
                .allMatch(state -> state.getGroups(0).getLostRows());
    }

    @Test
    void answersReadsOfOneRolledBackDiskAfterTwoNodesHaveStopped() {
        stopNodesWithoutCoordinator(1, List.of(1, 2));

        assertThat(cluster.readKeys(0)).hasSize(51);
    }

    @Test
    void answersReadsOfTwoRolledBackDisksOnceTheStoppedNodeReturnsIntact() {
        stopNodesWithoutCoordinator(2, List.of(2));

        cluster.start(2, cluster.get(2).disk);
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(List.of(0, 1)).allMatch(index -> cluster.readKeys(index).size() == 51);
    }

    /** The writes replace the coordinator's record of the lost commit. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsRefusingReadsOfTwoRolledBackDisksAfterARestartWhileTheThirdIsDown(boolean fillsDisks) {
        detectTwoRollbacksWhileTheThirdNodeIsDown();
        var random = new SplittableRandom(1);

        for (int restartCount = 0; restartCount < 10; restartCount++) {
            cluster.write(cluster.createScans(1));
            for (int index : List.of(0, 1)) {
                MemoryDisk disk = cluster.get(index).disk;
                disk.losePower(random);
                disk.setCapacity(fillsDisks ? disk.getUsedBytes() : Long.MAX_VALUE);
                cluster.restart(index, disk);
            }
            cluster.runFor(Duration.ofSeconds(10));

            assertThat(List.of(0, 1)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        }
        cluster.start(2, snapshots.get(2));
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsRefusingReadsOfTwoRolledBackDisksAfterANodeStartsOnAnEmptyDisk(int emptiedIndex) {
        detectTwoRollbacksWhileTheThirdNodeIsDown();

        cluster.restart(emptiedIndex, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(List.of(0, 1, emptiedIndex)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"accept-loss", "retention", "intact disk"})
    void resumesNoEndedRefusalAtARestart(String resolution) throws IOException {
        detectTwoRollbacksWhileTheThirdNodeIsDown();
        for (int index : List.of(0, 1)) {
            if (resolution.equals("accept-loss")) {
                cluster.get(index).disk.write("accept-loss", 0, new byte[0]);
            }
            cluster.restart(index, cluster.get(index).disk);
        }
        if (resolution.equals("retention")) {
            cluster.runFor(TestCluster.RETENTION.plusMinutes(16));
        } else if (resolution.equals("intact disk")) {
            cluster.start(2, cluster.get(2).disk);
        }
        cluster.waitUntil(() -> cluster.get(0).isReady() && cluster.get(1).isReady());
        Set<RowKey> expectedKeys = cluster.readKeys(0);

        cluster.get(2).node.crash();
        List.of(0, 1).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(0, 1)).allMatch(index -> cluster.readKeys(index).equals(expectedKeys));
    }

    /** A longer retention would otherwise bring back the range of the lost scans. */
    @Test
    void raisesTheWatermarkBeforeItAnswersAgainAfterTheLostScansHaveExpired() {
        detectTwoRollbacksWhileTheThirdNodeIsDown();
        cluster.runFor(TestCluster.RETENTION.plusMinutes(14));

        cluster.scheduler.runUntil(cluster.get(0)::isReady, Duration.ofMinutes(2));

        assertThat(cluster.get(0).getMetric("storage_watermark_seconds"))
                .isGreaterThanOrEqualTo(
                        cluster.getTime().minus(TestCluster.RETENTION).getEpochSecond() - 1);
    }

    @Test
    void refusesReadsOfTwoRolledBackDisksOnlyUntilTheThirdReturnsIntact() {
        detectTwoRollbacksWhileTheThirdNodeIsDown();

        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("waiting for the other replicas");
        cluster.start(2, cluster.get(2).disk);
        cluster.waitUntil(cluster.get(0)::isReady);
        assertThat(cluster.readKeys(0)).hasSize(51);
    }

    @ParameterizedTest
    @CsvSource({"4, 3", "3, 2", "2, 2"})
    void takesNoSuccessiveRollbacksForTheLossOfAWriteQuorum(int replicaCount, int writeQuorum) {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        Cancellable isolation = loseLastCommitWithoutCoordinator(0);
        for (int index = 0; index < writeQuorum; index++) {
            cluster.waitUntil(cluster.restart(index, snapshots.get(index))::isReady);
        }

        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readKeys(0)).hasSize(51);
    }

    /** A second recovery of the first disk would overlap the loss of the second. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takesNoLateReplyOfACoordinatorForASecondLoss(boolean restartsPeers) {
        cluster = new TestCluster(1, 3, 2);
        Cancellable isolation = loseLastCommitWithoutCoordinator(1);
        cluster.start(0, snapshots.getFirst());
        if (restartsPeers) {
            List.of(1, 2).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        }
        cluster.waitUntilAllReady();
        cluster.runFor(Duration.ofSeconds(2));
        cluster.get(1).node.crash();

        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.start(1, snapshots.get(1));
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(1)).hasSize(51);
    }

    /** The coordinator has crashed, and the nodes load for longer than they would wait for a silent peer. */
    @Test
    void restoresTheLostCommitFromTheFourthReplica() {
        cluster.addWitness();
        cluster.restartAll();
        storeSeparately(50);
        List<MemoryDisk> oldDisks = copyDisks();
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.coordinator.crash();

        LOST_INDEXES.forEach(index -> cluster.restart(index, oldDisks.get(index)).readNanos = Recovery.GRACE_NANOS);
        cluster.runFor(Duration.ofSeconds(1));
        LOST_INDEXES.forEach(index -> cluster.get(index).readNanos = cluster.get(3).readNanos);
        cluster.waitUntilAllReady();

        assertThat(LOST_INDEXES)
                .filteredOn(index -> !cluster.readKeys(index).containsAll(keys))
                .hasSizeLessThan(cluster.topology.getState().getGroups(0).getReadQuorum());
    }

    /** The first witness has missed the write. The nodes restart once before the others answer. */
    @Test
    void answersNoReadUntilAMajorityOfTheWitnessesHasAnswered() {
        List<SimulatedNode> witnesses =
                Stream.generate(cluster::addWitness).limit(3).toList();

        rollBackAllDisks(witnesses.getFirst()::crash, () -> {
            witnesses.get(1).crash();
            witnesses.get(2).crash();
            cluster.startWitness(0);
        });

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("silent: catalog-1, catalog-2");
        storeSeparately(3);
        List.of(0, 1, 2, 3).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        cluster.startWitness(1);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("this disk is empty or old");
    }

    @Test
    void takesNoRestartWithoutWitnessesForARollback() {
        SimulatedNode witness = cluster.addWitness();
        cluster.restartAll();
        storeSeparately(3);
        cluster.runFor(Duration.ofSeconds(1));
        witness.crash();
        for (int startCount = 0; startCount < 3; startCount++) {
            List.of(0, 1, 2, 3).forEach(index -> cluster.restart(index, cluster.get(index).disk));
            storeSeparately(3);
        }

        cluster.startWitness(0);
        cluster.waitUntilAllReady();
        storeSeparately(3);
        cluster.restartAll();

        assertThat(cluster.readKeys(0)).hasSize(15);
    }

    /** Outside the assumptions of docs/guarantees.md: nothing but the disks had a record of the last commit. See journal/bugs/rolled-back-disks.md. */
    @Test
    void refusesReadsAfterAllDisksLostTheLastCommitUnderLoadAndItsCoordinatorCrashed() {
        cluster.addWitness();

        rollBackAllDisks(() -> storeSeparately(50), () -> {}, () -> cluster.coordinator.crash());

        KnownIssue.expectFailure(
                "COMPLETE", () -> assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE));
    }

    /** The late witness has heard of the present process from the coordinator. */
    @Test
    void takesNoLateReplyForARollback() throws IOException {
        List.of(0, 1, 2).forEach(_ -> cluster.addWitness());
        Cancellable partition = cluster.network.partition(List.of("intake-0"), List.of("catalog-2"));
        cluster.restartAll();
        storeSeparately(3);
        long incarnation = readIncarnation();
        cluster.coordinator
                .getLoop()
                .execute(() -> cluster.writer.onDisconnect(
                        cluster.coordinator.getContext().network().getPeer("intake-0")));
        cluster.runFor(Duration.ofSeconds(1));

        partition.cancel();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(readIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void refusesReadsAfterEveryReplicaLostBothCopiesOfItsLastCommit() throws IOException {
        SimulatedNode witness = cluster.addWitness();
        cluster.restartAll();
        storeSeparately(2);
        cluster.runFor(Duration.ofSeconds(1));
        witness.crash();
        for (int index = 0; index < 4; index++) {
            MemoryDisk disk = cluster.get(index).disk;
            Journal.Entry entry = new Journal(disk).readEntries().getLast();
            disk.write(Journal.FILE_NAME, entry.fileEndOffset() - 8, new byte[8]);
            disk.write(Segment.formatFileName(1), entry.segmentOffset(), new byte[entry.blocks().length]);
            cluster.restart(index, disk);
        }

        cluster.startWitness(0);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(LOST_INDEXES).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    /** Power fails after commits of any size, during a commit, and after the purge of the last segment. */
    @ParameterizedTest
    @MethodSource("io.shunt.storage.RandomFaultTest#listSeeds")
    void takesNoPowerLossForARollback(int seed) {
        var random = new SplittableRandom(seed);
        cluster = new TestCluster(seed, 1, 1);
        cluster.addWitness();
        cluster.setRetention(Duration.ofSeconds(2));
        cluster.restartAll();
        for (int round = 0; round < 60; round++) {
            cluster.get(0).remainingSyncCount = random.nextInt(12);
            for (int count = random.nextInt(4); count > 0 && cluster.get(0).remainingSyncCount >= 0; count--) {
                cluster.startWrite(cluster.createScans(random.nextInt(8) == 0 ? 1_000 : 2), Duration.ofMillis(50));
                Instant end = cluster.getTime().plusMillis(random.nextInt(random.nextBoolean() ? 50 : 6_000));
                cluster.waitUntil(() -> cluster.get(0).remainingSyncCount < 0
                        || cluster.getTime().isAfter(end));
            }
            cluster.get(0).disk.losePower(random);

            TestCluster.Intake intake = cluster.restart(0, cluster.get(0).disk);
            cluster.runFor(Duration.ofMillis(100));

            assertThat(intake.replica.getUnreadyReason()).isNull();
        }
    }

    /**
     * Confirms a write on only a write quorum, after taking the {@link #snapshots}. Then stops the first {@code nodeCount}
     * nodes, and returns the isolation of the coordinator.
     */
    private Cancellable loseLastCommitWithoutCoordinator(int nodeCount) {
        cluster.addWitness();
        cluster.restartAll();
        storeSeparately(50);
        snapshots = copyDisks();
        cluster.storeWithout(cluster.topology.getState().getGroups(0).getWriteQuorum(), cluster.createScans(1));
        cluster.network.partition(List.of(TestCluster.COORDINATOR_ID), List.of("catalog-0"));
        IntStream.range(0, nodeCount).forEach(index -> cluster.get(index).node.crash());
        cluster.runFor(Duration.ofMillis(20));
        return cluster.network.isolate(TestCluster.COORDINATOR_ID);
    }

    private void detectTwoRollbacksWhileTheThirdNodeIsDown() {
        Cancellable isolation = loseLastCommitWithoutCoordinator(3);
        List.of(0, 1).forEach(index -> cluster.start(index, snapshots.get(index)));
        cluster.waitUntil(() -> cluster.get(0).isReady() && cluster.get(1).isReady());
        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(List.of(0, 1)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    private void stopNodesWithoutCoordinator(int rolledBackCount, List<Integer> stoppedIndexes) {
        Cancellable isolation = loseLastCommitWithoutCoordinator(3);
        LOST_INDEXES.forEach(index ->
                cluster.start(index, index < rolledBackCount ? snapshots.get(index) : cluster.get(index).disk));
        cluster.runFor(Duration.ofSeconds(45));
        stoppedIndexes.forEach(index -> cluster.get(index).node.crash());
        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));
    }

    private void restartAgainWithoutCoordinator(List<Integer> indexes, int restartCount) {
        Cancellable isolation = loseLastCommitWithoutCoordinator(3);
        LOST_INDEXES.forEach(index -> cluster.start(index, snapshots.get(index)));
        cluster.runFor(Duration.ofSeconds(5));
        for (int count = 0; count < restartCount; count++) {
            indexes.forEach(index -> cluster.restart(index, cluster.get(index).disk));
            cluster.waitUntilAllReady();
        }
        isolation.cancel();
        cluster.runFor(Duration.ofSeconds(5));
    }

    private List<MemoryDisk> copyDisks() {
        return cluster.getIntakes().stream().map(intake -> intake.disk.copy()).toList();
    }

    private long readIncarnation() throws IOException {
        return new StateFiles(cluster.get(0).disk)
                .read()
                .getFirst()
                .getGroups(0)
                .getIncarnations(0);
    }

    private void storeSeparately(int scanCount) {
        for (int count = 0; count < scanCount; count++) {
            cluster.store(cluster.createScans(1));
            cluster.runFor(Duration.ofMillis(5));
        }
    }

    private void rollBackAllDisks(Runnable beforeWrite, Runnable beforeStart) {
        rollBackAllDisks(() -> {}, beforeWrite, beforeStart);
    }

    private void rollBackAllDisks(Runnable beforeSnapshot, Runnable beforeWrite, Runnable beforeStart) {
        cluster.restartAll();
        beforeSnapshot.run();
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofMillis(20));
        List<MemoryDisk> oldDisks =
                cluster.getIntakes().stream().map(intake -> intake.disk.copy()).toList();
        beforeWrite.run();
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofMillis(20));
        beforeStart.run();
        for (int index = 0; index < oldDisks.size(); index++) {
            cluster.restart(index, oldDisks.get(index));
        }
        cluster.runFor(Duration.ofSeconds(10));
    }

    private ScanRange damageAddedGroup(int firstEpoch, boolean acceptsLoss) throws IOException {
        var firstTopology = new Topology(
                cluster.topology.getState().toBuilder().setEpoch(firstEpoch).build());
        cluster.addStation(4, 0, 1, 2);
        cluster.waitUntilAllReady();
        ScanRange range =
                cluster.createRange(1, cluster.getTime(), cluster.getTime().plusSeconds(60));
        Cancellable isolation = cluster.network.isolate("intake-4");
        cluster.store(List.of(cluster.createScan(4, cluster.getTime())));
        cluster.runFor(Duration.ofSeconds(8));
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(1));
        Topology currentTopology = cluster.topology;
        cluster.topology = firstTopology;
        for (int index : LOST_INDEXES) {
            MemoryDisk disk = acceptsLoss ? new MemoryDisk() : cluster.get(index).disk;
            disk.delete(Segment.formatFileName(1));
            if (acceptsLoss) {
                disk.write("accept-loss", 0, new byte[0]);
            }
            cluster.restart(index, disk);
            cluster.runFor(Duration.ofSeconds(5));
        }
        isolation.cancel();
        cluster.publishTopology(currentTopology.getState().toBuilder());
        cluster.runFor(Duration.ofSeconds(10));
        return range;
    }
}
