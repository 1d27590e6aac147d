package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.disk.MemoryDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster file, or a catalog that has lost its state, defines other groups than those that stored the rows. */
class GroupDefinitionTest {
    private final TestCluster cluster = TestCluster.startDefault();

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void writesAndReadsByTheNewestGroups(int firstEpoch) {
        ClusterState current = cluster.topology.getState();
        ClusterState.Builder first = current.toBuilder().setEpoch(firstEpoch);
        first.getGroupsBuilder(0).setStations(0, "intake-1").setStations(1, "intake-0");
        cluster.restartWithTopology(first, 0);
        cluster.runFor(Duration.ofSeconds(1));

        cluster.publishTopology(current.toBuilder());
        cluster.waitUntilAllReady();
        List<RowKey> keys = cluster.storeWithout(3, cluster.createScans(1));

        ScanRange range = cluster.createRetainedRange().toBuilder()
                .clearStations()
                .addStations("intake-0")
                .build();
        assertThat(cluster.readKeys(0, range)).isEqualTo(keys);
        assertThat(cluster.readKeys(1, range)).isEqualTo(keys);
    }

    /** intake-3 has no row of the added station, and refuses because its peers do. */
    @ParameterizedTest
    @ValueSource(strings = {"missing", "renumbered", "shared"})
    void refusesReadsUntilTheCatalogPlacesAStationWhereItsRowsAre(String difference) {
        List<RowKey> keys = storeInAddedStation();
        ClusterState original = cluster.topology.getState();
        ClusterState.Builder guess = original.toBuilder();
        switch (difference) {
            case "missing" -> guess.removeGroups(1);
            case "renumbered" -> guess.getGroupsBuilder(1).setId(2);
            default -> guess.getGroupsBuilder(1).setStations(0, "intake-5").addStations("intake-4");
        }

        cluster.restartWithTopology(guess, 0, 1, 2, 3, 4);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(0, 1, 2, 3)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        assertThat(cluster.get(0).isReady()).as("ready for a restore").isTrue();
        announceRuleVersion();
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("station=intake-4 in group 1");

        cluster.publishTopology(original.toBuilder());
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(0, 1, 2, 3)).allMatch(index -> cluster.readStatus(index) == COMPLETE);
        assertThat(cluster.readKeys(0, cluster.createRange(1, cluster.getTime().minusSeconds(60), cluster.getTime())))
                .isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersOnceMisplacedRowsHaveExpiredOrTheirLossIsAccepted(boolean acceptsLoss) throws IOException {
        storeInAddedStation();
        cluster.publishTopology(cluster.topology.getState().toBuilder().removeGroups(1));
        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);

        if (acceptsLoss) {
            for (TestCluster.Intake intake : cluster.getIntakes()) {
                intake.disk.write("accept-loss", 0, new byte[0]);
            }
            cluster.restartAll();
            cluster.restartAll();
        } else {
            cluster.runFor(TestCluster.RETENTION.plusSeconds(5));
        }

        assertThat(List.of(0, 1, 2, 3)).allMatch(index -> cluster.readStatus(index) == COMPLETE);
    }

    @Test
    void answersBesideAPeerWhoseTopologyIsStale() {
        Topology staleTopology = cluster.topology;
        storeInAddedStation();

        cluster.topology = staleTopology;
        cluster.restart(0, cluster.get(0).disk);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(List.of(1, 2, 3)).allMatch(index -> cluster.readStatus(index) == COMPLETE);
    }

    @Test
    void neitherListsNorCopiesRowsOfAnotherStationAfterTheirLossIsAccepted() throws IOException {
        List<RowKey> keys = cluster.store(List.of(cluster.createScan(2, cluster.getTime())));
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(1));
        ClusterState.Builder guess = cluster.topology.getState().toBuilder();
        guess.getGroupsBuilder(0).setStations(0, "intake-1").setStations(1, "intake-0");
        for (TestCluster.Intake intake : cluster.getIntakes()) {
            intake.disk.write("accept-loss", 0, new byte[0]);
        }

        cluster.restartWithTopology(guess, 0, 1, 2, 3);
        cluster.waitUntilAllReady();
        cluster.restart(1, new MemoryDisk());
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0)).containsExactlyElementsOf(keys);
        assertThat(cluster.readKeys(1)).containsExactlyElementsOf(keys);
    }

    private List<RowKey> storeInAddedStation() {
        cluster.addStation(4, 0, 1, 2);
        cluster.waitUntilAllReady();
        List<RowKey> keys = cluster.store(List.of(cluster.createScan(4, cluster.getTime())));
        cluster.runFor(Duration.ofSeconds(1));
        return keys;
    }

    private void announceRuleVersion() {
        Envelope.Builder envelope = Envelope.newBuilder();
        envelope.getCatalogBuilder()
                .getAnnouncementBuilder()
                .getPositionBuilder()
                .setActiveVersion(1);
        cluster.coordinator
                .getLoop()
                .execute(() -> cluster.coordinator
                        .getContext()
                        .network()
                        .getPeer("intake-0")
                        .send(envelope.build()));
        cluster.runFor(Duration.ofMillis(10));
    }
}
