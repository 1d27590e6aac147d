package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Journal;
import io.shunt.storage.store.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The group of a cluster's first station gains a replica with each added station. */
class GroupGrowthTest {
    private final Set<RowKey> keys = new HashSet<>();
    private TestCluster cluster;

    /** The nodes learn of each step in random order, while scans arrive. A disk is lost after each step. */
    @ParameterizedTest
    @MethodSource("io.shunt.storage.RandomFaultTest#listSeeds")
    void confirmsWritesAndAnswersReadsWhileItGrowsFromOneReplicaToFour(int seed) {
        var random = new SplittableRandom(seed);
        startCluster(seed);
        for (int index = 1; index < 4; index++) {
            addStation(index);
            cluster.growFirstGroup(index);
            long maxDelayNanos = MILLISECONDS.toNanos(300);
            cluster.coordinator
                    .getLoop()
                    .schedule(random.nextLong(maxDelayNanos), () -> cluster.writer.onTopology(cluster.topology));
            cluster.getIntakes()
                    .forEach(intake -> intake.node
                            .getLoop()
                            .schedule(
                                    random.nextLong(maxDelayNanos), () -> intake.replica.onTopology(cluster.topology)));
            List<Write> writes = new ArrayList<>();
            for (int count = 0; count < 100; count++) {
                List<EncodedScan> scans = cluster.createScans(1);
                keys.addAll(TestCluster.getKeys(scans));
                writes.add(cluster.startWrite(scans, Duration.ofSeconds(2)));
                cluster.runFor(Duration.ofMillis(5));
                assertThat(cluster.readStatus(random.nextInt(index))).isEqualTo(COMPLETE);
            }
            cluster.waitUntil(() -> writes.stream().allMatch(write -> write.outcome != null));
            assertThat(writes).extracting(write -> write.outcome).containsOnly("CONFIRMED");
            cluster.waitUntilAllReady();
            assertEveryReadQuorumIsComplete();

            cluster.restart(index - 1, new MemoryDisk());
            cluster.waitUntilAllReady();

            assertEveryReadQuorumIsComplete();
        }
    }

    /** The new replica is copying, and has confirmed a write with the lost disk. It may restart meanwhile. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void recoversFromTheLossOfOneDiskWhileTheThirdReplicaCopies(int lostIndex, boolean restartsNewReplica) {
        startCopyToThirdReplica();
        keys.addAll(cluster.storeWithout(1 - lostIndex, cluster.createScans(5)));

        cluster.restart(lostIndex, new MemoryDisk());
        if (restartsNewReplica) {
            cluster.restart(2, cluster.get(2).disk);
        }
        cluster.get(1 - lostIndex).readNanos = MILLISECONDS.toNanos(1);
        cluster.waitUntilAllReady();

        assertEveryReadQuorumIsComplete();
    }

    @Test
    void hasAReadQuorumIfOneOfTwoReplicasStopsBeforeTheThirdHasRegistered() {
        growToTwoReplicas();
        cluster.get(0).node.crash();

        cluster.publishTopology(cluster.growFirstGroup(2).getState().toBuilder());
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(1, 2)).allMatch(index -> cluster.readKeys(index).equals(keys));
    }

    /** Its disk may be old, and only the stopped replica would have the rows that it has lost. */
    @Test
    void refusesReadsOnARestartedThirdReplicaUntilBothPeersHaveAnswered() {
        startCopyToThirdReplica();

        cluster.get(0).node.crash();
        cluster.restart(2, cluster.get(2).disk);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.readStatus(2)).isEqualTo(UNAVAILABLE);
    }

    /** Two disks had the only copies of a write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesReadsIfTheThirdReplicaLosesRowsTooWhileItCopies(boolean keepsState) {
        startCopyToThirdReplica();
        cluster.storeWithout(1, cluster.createScans(5));
        MemoryDisk disk = keepsState ? cluster.get(2).disk : new MemoryDisk();

        cluster.restart(0, new MemoryDisk());
        disk.delete(Segment.formatFileName(1));
        disk.delete(Journal.FILE_NAME);
        cluster.restart(2, disk);
        cluster.get(1).readNanos = MILLISECONDS.toNanos(1);
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(List.of(0, 2)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void refusesReadsIfBothEarlierDisksAreLostWhileTheThirdReplicaCopies() {
        startCopyToThirdReplica();

        cluster.restart(0, new MemoryDisk());
        cluster.restart(1, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(List.of(0, 1, 2)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
    }

    @Test
    void confirmsNoSingleCopyForAStaleCoordinatorAfterARestartWithAStaleTopology() {
        startCluster(1);
        addStation(1);
        Topology stale = cluster.topology;
        cluster.publishTopology(cluster.growFirstGroup(1).getState().toBuilder());
        cluster.waitUntilAllReady();
        Topology grown = cluster.topology;

        cluster.restartWithTopology(stale.getState().toBuilder(), 0);

        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("group 0 had more replicas");
        cluster.publishTopology(grown.getState().toBuilder());
        cluster.waitUntilAllReady();
        assertEveryReadQuorumIsComplete();
    }

    @Test
    void servesAGroupThatTheCatalogHasShrunkOnceTheLossIsAccepted() throws IOException {
        startCluster(1);
        addStation(1);
        Topology small = cluster.topology;
        cluster.publishTopology(cluster.growFirstGroup(1).getState().toBuilder());
        cluster.waitUntilAllReady();
        for (TestCluster.Intake intake : cluster.getIntakes()) {
            intake.disk.write("accept-loss", 0, new byte[0]);
        }

        cluster.restartWithTopology(small.getState().toBuilder(), 0, 1);
        cluster.waitUntilAllReady();
        cluster.publishTopology(cluster.growFirstGroup(1).getState().toBuilder());
        cluster.runFor(Duration.ofSeconds(5));

        assertEveryReadQuorumIsComplete();
    }

    private void startCluster(int seed) {
        cluster = new TestCluster(seed, 1, 1);
        cluster.addWitness();
        cluster.restartAll();
        keys.addAll(cluster.store(cluster.createScans(5)));
    }

    private void growToTwoReplicas() {
        startCluster(1);
        addStation(1);
        cluster.publishTopology(cluster.growFirstGroup(1).getState().toBuilder());
        cluster.waitUntilAllReady();
        keys.addAll(cluster.store(cluster.createScans(5)));
        addStation(2);
    }

    /** The restart empties the caches, so that the slow reads delay the copy. */
    private void startCopyToThirdReplica() {
        growToTwoReplicas();
        cluster.restartAll();
        List.of(0, 1).forEach(index -> cluster.get(index).readNanos = MILLISECONDS.toNanos(400));
        cluster.publishTopology(cluster.growFirstGroup(2).getState().toBuilder());
        cluster.runFor(Duration.ofMillis(100));
        assertThat(cluster.readStatus(2)).isEqualTo(UNAVAILABLE);
    }

    private void addStation(int index) {
        cluster.addStation(index, IntStream.range(0, index).toArray());
        cluster.waitUntilAllReady();
    }

    private void assertEveryReadQuorumIsComplete() {
        var group = cluster.topology.getState().getGroups(0);
        List<List<RowKey>> listings = IntStream.range(0, group.getReplicasCount())
                .mapToObj(index -> cluster.readKeys(index, cluster.createRetainedRange()))
                .toList();
        assertThat(keys)
                .allMatch(key -> listings.stream()
                                .filter(listing -> !listing.contains(key))
                                .count()
                        < group.getReadQuorum());
    }
}
