package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static io.shunt.storage.TestCluster.COORDINATOR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.TestCluster.Listing;
import io.shunt.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private static final String OLD_ADDRESS = "old-host:1";
    private static final String NEW_ADDRESS = "new-host:1";

    private final TestCluster cluster = TestCluster.startDefault();

    @Test
    void storesAnAddedStationInItsOwnGroup() {
        List<RowKey> oldKeys = cluster.store(cluster.createScans(2));

        cluster.addStation(4, 0, 1, 2);
        List<RowKey> newKeys = cluster.store(List.of(cluster.createScan(4, cluster.getTime())));
        cluster.waitUntilAllReady();
        cluster.restart(0, new MemoryDisk());
        cluster.waitUntilAllReady();

        ScanRange newRange = cluster.createRetainedRange().toBuilder()
                .setGroupId(1)
                .clearStations()
                .addStations("intake-4")
                .build();
        assertThat(cluster.readKeys(0, newRange)).isEqualTo(newKeys);
        assertThat(cluster.readKeys(0)).isEqualTo(Set.copyOf(oldKeys));
        assertThat(cluster.read(3, newRange).status).isEqualTo(UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void answersReadsOfAnAddedStationBeforeItsNodeStarts(int peerCount) {
        cluster.addStoppedStation(4, IntStream.range(0, peerCount).toArray());
        ScanRange range =
                cluster.createRange(1, cluster.getTime(), cluster.getTime().plusSeconds(60));

        cluster.runFor(Duration.ofMillis(20));

        assertThat(cluster.readKeys(0, range)).isEmpty();
        assertThat(cluster.readKeys(1, range)).isEmpty();
        cluster.start(4, new MemoryDisk());
        List<RowKey> keys = cluster.storeWithout(4, List.of(cluster.createScan(4, cluster.getTime())));
        assertThat(cluster.readKeys(0, range)).isEqualTo(keys);
    }

    @Test
    void mergesAnAddedGroupThatItsOldDiskAndItsClusterFileLack() {
        MemoryDisk oldDisk = cluster.get(0).disk.copy();
        Topology oldTopology = cluster.topology;
        cluster.addStation(4, 0, 1, 2);
        ScanRange range =
                cluster.createRange(1, cluster.getTime(), cluster.getTime().plusSeconds(60));
        List<RowKey> keys = cluster.store(List.of(cluster.createScan(4, cluster.getTime())));
        Topology startedTopology = cluster.topology;
        cluster.topology = oldTopology;
        Intake intake = cluster.restart(0, oldDisk);
        cluster.waitUntilAllReady();

        intake.replica.onTopology(startedTopology);

        assertThat(intake.isReady()).isFalse();
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(0, range)).isEqualTo(keys);
    }

    /** The node gets the topology from a stale catalog replica. */
    @Test
    void omitsNoRowOfAnAddedGroupThatItsOldDiskLacksAndItsTopologyCallsEmpty() {
        MemoryDisk oldDisk = cluster.get(0).disk.copy();
        Topology oldTopology = cluster.topology;
        cluster.addStation(4, 0, 1, 2);
        Topology staleTopology = cluster.topology;
        ScanRange range =
                cluster.createRange(1, cluster.getTime(), cluster.getTime().plusSeconds(60));
        List<RowKey> keys = cluster.store(List.of(cluster.createScan(4, cluster.getTime())));
        cluster.topology = oldTopology;
        Intake intake = cluster.restart(0, oldDisk);
        cluster.waitUntilAllReady();

        intake.replica.onTopology(staleTopology);

        List<Listing> listings = new ArrayList<>();
        cluster.waitUntil(() -> {
            listings.add(cluster.startRead(intake, range, Duration.ZERO));
            return intake.replica.isGroupReady(1);
        });
        assertThat(cluster.readKeys(0, range)).isEqualTo(keys);
        assertThat(listings).allMatch(listing -> listing.status == UNAVAILABLE || listing.keys.equals(keys));
    }

    @Test
    void doesNotCountAReplacedNodeThatAStaleCoordinatorStillReaches() {
        List<RowKey> keys = cluster.store(cluster.createScans(2));
        Intake predecessor = replaceFirstNode();
        assertThat(cluster.readKeys(0)).containsAll(keys);
        cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-3"));

        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("OUTCOME_UNKNOWN");

        assertThat(predecessor.getMetric("storage_written_rows_total")).isEqualTo(3);
        cluster.coordinator.setAddress("intake-0", NEW_ADDRESS);
        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("CONFIRMED");
    }

    @Test
    void stopsAReplacedNodeFromAnsweringOnceItLearnsTheTopology() {
        Intake predecessor = replaceFirstNode();

        predecessor.replica.onTopology(cluster.topology);
        cluster.runFor(Duration.ofSeconds(60));

        Listing listing = cluster.startRead(predecessor, cluster.createRetainedRange(), Duration.ZERO);
        assertThat(listing.status).isEqualTo(UNAVAILABLE);
        assertThat(cluster.get(0).isReady()).isTrue();
    }

    @Test
    void stopsAReplacedNodeFromAnsweringForAnAddedStation() {
        cluster.addStation(4, 0, 1, 2);
        cluster.waitUntilAllReady();
        Intake predecessor = replaceFirstNode();

        predecessor.replica.onTopology(cluster.topology);
        cluster.runFor(Duration.ofSeconds(60));

        ScanRange range =
                cluster.createRange(1, cluster.getTime(), cluster.getTime().plusSeconds(60));
        assertThat(cluster.startRead(predecessor, range, Duration.ZERO).status).isEqualTo(UNAVAILABLE);
    }

    @Test
    void staysReadyWhileAnAddedGroupCannotStart() {
        cluster.get(2).node.crash();

        cluster.addStoppedStation(4, 0, 1, 2);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(0, 1, 3)).allMatch(index -> cluster.get(index).isReady());
        assertThat(cluster.topology.isGroupEmpty(1)).isTrue();
        cluster.start(4, new MemoryDisk());
        assertThat(cluster.write(List.of(cluster.createScan(4, cluster.getTime()))))
                .isEqualTo("CONFIRMED");
    }

    @Test
    void confirmsNoWriteToAGroupThatSweepsSkip() {
        ClusterState started = cluster.topology.getState();
        cluster.writer.onTopology(
                new Topology(started.toBuilder().addEmptyGroupIds(0).build()));

        TestCluster.Write write = cluster.startWrite(cluster.createScans(1), Duration.ofSeconds(10));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(write.outcome).isNull();
        cluster.publishTopology(started.toBuilder());
        cluster.waitUntil(() -> write.outcome != null);
        assertThat(write.outcome).isEqualTo("CONFIRMED");
    }

    @Test
    void startsNoGroupThatCannotStoreWithoutItsStation() {
        cluster.addStoppedStation(4, 0, 1);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.topology.isGroupEmpty(1)).isTrue();
        cluster.waitUntil(cluster.restart(0, new MemoryDisk())::isReady);
        cluster.start(4, new MemoryDisk());
        cluster.waitUntilAllReady();
    }

    /** Replaces intake-0 and leaves it running. The coordinator and the predecessor keep the old topology. */
    private Intake replaceFirstNode() {
        Intake predecessor = cluster.get(0);
        predecessor.node.listen(OLD_ADDRESS);
        cluster.coordinator.setAddress("intake-0", OLD_ADDRESS);
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(2);
        state.getMembersBuilder(0).setAddress(NEW_ADDRESS);
        cluster.topology = new Topology(state.build());
        for (int index = 1; index < cluster.getIntakes().size(); index++) {
            cluster.get(index).node.setAddress("intake-0", OLD_ADDRESS);
            cluster.get(index).node.setAddress("intake-0", NEW_ADDRESS);
            cluster.get(index).replica.onTopology(cluster.topology);
        }
        cluster.startAt(NEW_ADDRESS, 0, new MemoryDisk());
        cluster.waitUntilAllReady();
        return predecessor;
    }
}
