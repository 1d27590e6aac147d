package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.OUTSIDE_RETENTION;
import static io.shunt.protocol.wire.ScanPage.Status.PURGED_EARLY;
import static io.shunt.storage.TestCluster.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Segment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A confirmed scan is dropped only when the catalog's retention has ended, and a purged range is never answered as empty. */
class RetentionBoundTest {
    private static final Duration LONG_RETENTION = Duration.ofHours(1);

    private TestCluster cluster = TestCluster.startDefault();

    @Test
    void refusesALateScanThatAnotherGroupsPurgeWouldDrop() {
        cluster.addStation(4, 0);
        cluster.waitUntilAllReady();
        Instant scannedAt = cluster.getTime();
        cluster.store(List.of(cluster.createScan(4, scannedAt.plusSeconds(1))));
        cluster.runFor(RETENTION.plusSeconds(10));

        cluster.increaseRetention(LONG_RETENTION);
        assertThat(cluster.write(List.of(cluster.createScan(0, scannedAt)))).isEqualTo("OUTSIDE_RETENTION");
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.write(List.of(cluster.createScan(0, scannedAt)))).isEqualTo("OUTSIDE_RETENTION");

        List<RowKey> keys = cluster.store(List.of(cluster.createScan(0, scannedAt.plusSeconds(2))));
        restartInTurn(1, 2, 3, 1, 2, 3);
        assertThat(cluster.readUnexpiredRows(1).keys).isEqualTo(keys);
    }

    @Test
    void storesScansOfTheWholeNewRetentionIfNoNodeHasPurged() {
        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(Duration.ofSeconds(2));

        List<RowKey> keys =
                cluster.store(List.of(cluster.createScan(0, cluster.getTime().minus(Duration.ofMinutes(50)))));

        restartInTurn(0, 1, 2, 3);
        assertThat(cluster.readUnexpiredRows(0).keys).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void purgesNothingWhileReplicasMissAnIncrease(int staleCount) {
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        IntStream.range(0, staleCount).forEach(index -> cluster.nodeIdsWithoutCatalog.add(TestCluster.getId(index)));

        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(RETENTION.plusSeconds(30));
        cluster.nodeIdsWithoutCatalog.clear();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.getIntakes()).allMatch(intake -> intake.getMetric("storage_watermark_seconds") == 0);
        assertThat(cluster.readUnexpiredRows(0).keys).hasSameElementsAs(keys);
    }

    @Test
    void fullDiskPurgesWithoutTheCatalogAndItsWatermarkDoesNotSpread() {
        List<RowKey> keys = missIncreaseOnFullDisk();

        assertThat(Segment.parseIds(cluster.get(0).disk.listFiles())).isEmpty();
        assertThat(cluster.readUnexpiredRows(0).status).isEqualTo(PURGED_EARLY);
        restartInTurn(1, 2, 3);
        assertThat(cluster.readUnexpiredRows(1).keys).hasSameElementsAs(keys);
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "3, 2", "4, 3"})
    void restartedPeersKeepTheRowsThatAFullDiskHasPurgedAndItCopiesThemAgain(int replicaCount, int writeQuorum) {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        cluster.waitUntilAllReady();
        List<RowKey> keys = missIncreaseOnFullDisk();
        MemoryDisk disk = cluster.get(0).disk;
        disk.setCapacity(disk.getUsedBytes());
        assertThat(cluster.get(0).isReady()).isFalse();
        if (replicaCount == 4) {
            cluster.get(3).node.crash();
        }

        for (int index = 1; index < Math.min(3, replicaCount); index++) {
            restartInTurn(index);
            assertThat(cluster.readUnexpiredRows(index).keys).hasSameElementsAs(keys);
        }
        cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(5));
        disk.setCapacity(Long.MAX_VALUE);
        cluster.waitUntil(cluster.get(0)::isReady);

        TestCluster.Listing listing = cluster.readUnexpiredRows(0);
        assertThat(listing.status).isEqualTo(COMPLETE);
        assertThat(listing.keys).hasSameElementsAs(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFullDisksThatMissedAnIncreaseStayUnreadyUntilTheLossIsAccepted(boolean hasPeerStaleRetention)
            throws IOException {
        // The increase ends only if half of the nodes report, so node 3 stays as a spare.
        changeMembers(2, 0, 1, 2);
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 2; index++) {
            MemoryDisk disk = cluster.get(index).disk;
            disk.setCapacity(disk.getUsedBytes());
            cluster.nodeIdsWithoutCatalog.add(TestCluster.getId(index));
        }
        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(RETENTION.plusSeconds(30));

        for (int index = 0; index < 2; index++) {
            if (!hasPeerStaleRetention) {
                reconnectCatalog();
            }
            cluster.nodeIdsWithoutCatalog.remove(TestCluster.getId(index));
            cluster.announceTopology();
            cluster.get(index).disk.setCapacity(Long.MAX_VALUE);
            cluster.runFor(Duration.ofSeconds(10));
        }

        for (int index = 0; index < 2; index++) {
            assertThat(cluster.get(index).isReady()).isFalse();
            assertThat(cluster.get(index).replica.getUnreadyReason()).contains("scans/accept-loss");
        }
        for (int index = 0; index < 2; index++) {
            cluster.get(index).disk.write("accept-loss", 0, new byte[0]);
            restartInTurn(index);
        }
        for (int index = 0; index < 3; index++) {
            assertThat(cluster.readUnexpiredRows(index).keys).hasSameElementsAs(keys);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"current catalog", "catalog before the increase", "second increase", "pending increase"})
    void unpinnedPurgeAfterAnIncreaseDoesNotBecomeTheBound(String scenario) {
        changeMembers(2, 0, 1, 2);
        ClusterState earlierState = cluster.topology.getState();
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        fillAndIsolate(0);
        if (scenario.equals("pending increase")) {
            cluster.commitTopology(earlierState.toBuilder()
                    .setRetentionMillis(LONG_RETENTION.toMillis())
                    .setRetentionIncrease(RetentionIncreases.startIncrease(earlierState)));
        } else {
            cluster.increaseRetention(LONG_RETENTION);
        }
        cluster.runFor(RETENTION.plusSeconds(30));
        assertThat(cluster.get(0).getMetric("storage_rows")).isZero();

        switch (scenario) {
            case "current catalog" -> forceRecovery(cluster.topology.getState());
            case "catalog before the increase" -> {
                forceRecovery(earlierState);
                adoptRecordedRetention();
            }
            case "second increase" -> {
                cluster.commitTopology(cluster.topology.getState().toBuilder().setIsRetentionUnconfirmed(true));
                reconnectCatalog();
                cluster.increaseRetention(LONG_RETENTION.multipliedBy(2));
            }
            default -> {}
        }
        reconnectCatalog();
        cluster.restart(1, cluster.get(1).disk);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.restart(2, cluster.get(2).disk);
        cluster.runFor(Duration.ofSeconds(5));
        // The catalog counts the rounds since the commit of the increase.
        cluster.completeIncrease(scenario.equals("pending increase") ? (int) RETENTION.toSeconds() + 30 : 0);
        cluster.get(0).disk.setCapacity(Long.MAX_VALUE);
        cluster.runFor(Duration.ofSeconds(20));

        for (int index = 0; index < 3; index++) {
            assertThat(cluster.get(index).isReady()).isTrue();
            assertThat(cluster.readUnexpiredRows(index).keys).hasSameElementsAs(keys);
        }
    }

    @Test
    void nodeThatMissedAnIncreaseDoesNotPurgeByARecoveredRetention() {
        ClusterState earlierState = cluster.topology.getState();
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.nodeIdsWithoutCatalog.add(TestCluster.getId(0));
        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(RETENTION.plusSeconds(30));

        forceRecovery(earlierState);
        reconnectCatalog();
        cluster.runFor(Duration.ofSeconds(3));
        adoptRecordedRetention();
        cluster.completeIncrease(0);
        restartInTurn(1, 2, 3);

        for (int index = 0; index < 4; index++) {
            assertThat(cluster.readUnexpiredRows(index).keys).hasSameElementsAs(keys);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeOfEveryFullDiskBecomesTheBound(boolean isRecovered) {
        cluster.store(cluster.createScans(5));
        IntStream.range(0, 4).forEach(this::fillAndIsolate);
        cluster.runFor(RETENTION.plusSeconds(30));
        assertThat(cluster.getIntakes()).allMatch(intake -> intake.getMetric("storage_rows") == 0);

        if (isRecovered) {
            forceRecovery(cluster.topology.getState().toBuilder()
                    .setRetentionMillis(LONG_RETENTION.toMillis())
                    .build());
            cluster.completeIncrease(0);
        } else {
            cluster.increaseRetention(LONG_RETENTION);
        }
        cluster.getIntakes().forEach(intake -> intake.disk.setCapacity(Long.MAX_VALUE));
        reconnectCatalog();
        cluster.runFor(Duration.ofSeconds(10));

        for (int index = 0; index < 4; index++) {
            assertThat(cluster.get(index).isReady()).isTrue();
            assertThat(cluster.readUnexpiredRows(index).status).isEqualTo(COMPLETE);
        }
    }

    private void fillAndIsolate(int index) {
        cluster.runFor(Duration.ofSeconds(1));
        MemoryDisk disk = cluster.get(index).disk;
        disk.setCapacity(disk.getUsedBytes());
        cluster.nodeIdsWithoutCatalog.add(TestCluster.getId(index));
    }

    private void forceRecovery(ClusterState recoveredState) {
        ClusterState.Builder state = recoveredState.toBuilder()
                .setClusterVersion(ProtocolVersions.V0_6)
                .setEpoch(cluster.topology.getEpoch() + 1);
        RetentionIncreases.markUnconfirmed(state);
        cluster.commitTopology(state);
    }

    /** The catalog's step after a node has reported {@link #LONG_RETENTION}. */
    private void adoptRecordedRetention() {
        ClusterState state = cluster.topology.getState();
        cluster.commitTopology(state.toBuilder()
                .setRetentionMillis(LONG_RETENTION.toMillis())
                .setRetentionIncrease(RetentionIncreases.startIncrease(state)));
    }

    @Test
    void recordsAnIncreaseWhileADeadNodeKeepsTheRetentionUnconfirmed() {
        cluster.commitTopology(cluster.topology.getState().toBuilder().setIsRetentionUnconfirmed(true));

        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.get(0).replica.describeHealth().getRetention().getRecordedRetentionMillis())
                .isEqualTo(LONG_RETENTION.toMillis());
    }

    @Test
    void nodeWithAPrematureWatermarkJoinsAgainAfterItHasLeft() {
        List<RowKey> keys = missIncreaseOnFullDisk();

        changeMembers(2, 1, 2, 3);
        cluster.runFor(Duration.ofSeconds(2));
        changeMembers(3, 0, 1, 2, 3);

        assertThat(cluster.readUnexpiredRows(0).keys).hasSameElementsAs(keys);
    }

    @Test
    void keepsTheRecordedRetentionAfterARecoveryToClusterVersion6() {
        cluster.increaseRetention(LONG_RETENTION);
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getIntakes().forEach(intake -> intake.node.crash());

        ClusterState.Builder recovered = cluster.topology.getState().toBuilder()
                .setClusterVersion(ProtocolVersions.V0_5)
                .setRetentionMillis(RETENTION.toMillis())
                .clearRetentionIncrease();
        recovered.getLineageBuilder().setAcceptedLossAtMillis(cluster.getTime().toEpochMilli());
        cluster.commitTopology(recovered);
        cluster.restartAll();
        cluster.runFor(RETENTION.plusSeconds(30));
        cluster.restartAll();

        assertThat(cluster.readUnexpiredRows(0).keys).hasSameElementsAs(keys);
    }

    @Test
    void keepsTheRecordedRetentionWhileTheCatalogsIsUnconfirmed() {
        cluster.increaseRetention(LONG_RETENTION);
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getIntakes().forEach(intake -> intake.node.crash());

        cluster.commitTopology(cluster.topology.getState().toBuilder()
                .setRetentionMillis(RETENTION.toMillis())
                .setIsRetentionUnconfirmed(true));
        cluster.restartAll();
        cluster.runFor(RETENTION.plusSeconds(30));
        cluster.restartAll();

        assertThat(cluster.readUnexpiredRows(0).keys).hasSameElementsAs(keys);
        assertThat(cluster.get(0).replica.describeHealth().getRetention().getRecordedRetentionMillis())
                .isEqualTo(LONG_RETENTION.toMillis());
        assertThat(cluster.get(0).replica.describeHealth().getRetention().getShortestRetentionMillis())
                .isEqualTo(RETENTION.toMillis());
    }

    @Test
    void replacedDiskRecoversAfterAnIncreaseAndACorrectionOfTheClocks() {
        Duration retention = RETENTION.multipliedBy(10);
        Duration error = RETENTION.multipliedBy(5);
        cluster.increaseRetention(retention);
        cluster.runFor(Duration.ofSeconds(5));
        setClockError(error);
        cluster.restartAll();
        cluster.store(List.of(cluster.createScan(0, cluster.getTime().plus(error))));
        cluster.runFor(retention.plusMinutes(3));
        setClockError(Duration.ZERO);
        cluster.store(cluster.createScans(1));

        cluster.restart(0, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.get(0).replica.getUnreadyReason()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"disk before the correction", "disk after the correction", "member after the correction"})
    void replacementRefusesTheRangeThatFastClocksHavePurged(String replacement) {
        Duration error = Duration.ofMinutes(10);
        setClockError(error);
        cluster.restartAll();
        Instant wrongTime = cluster.getTime().plus(error);
        cluster.store(List.of(cluster.createScan(0, wrongTime)));
        cluster.runFor(RETENTION.plusSeconds(10));
        if (replacement.equals("disk before the correction")) {
            cluster.waitUntil(cluster.restart(0, new MemoryDisk())::isReady);
        }
        setClockError(Duration.ZERO);
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.waitUntilAllReady();
        int index = replacement.startsWith("member") ? 4 : 0;
        if (index == 4) {
            cluster.addSpareNode(4);
            changeMembers(3, 4, 1, 2, 3);
        } else if (replacement.equals("disk after the correction")) {
            cluster.waitUntil(cluster.restart(0, new MemoryDisk())::isReady);
        }
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.read(index, createRangeAround(wrongTime)).status).isEqualTo(PURGED_EARLY);
        assertThat(cluster.readUnexpiredRows(index).status).isEqualTo(PURGED_EARLY);
        assertThat(cluster.readKeys(index, createRangeAround(cluster.getTime().minusSeconds(30))))
                .isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAPurgedRangeAfterStartsWithSlowClocksAndAnIncrease(boolean purgesInBetween) {
        ScanRange range = createRangeAround(cluster.getTime());
        cluster.store(cluster.createScans(1));
        cluster.runFor(RETENTION.plusSeconds(10));
        cluster.store(cluster.createScans(1));
        restartWithSlowClocks();
        cluster.runFor(purgesInBetween ? RETENTION.plusSeconds(10) : Duration.ZERO);
        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(Duration.ofSeconds(2));
        restartWithSlowClocks();

        assertThat(cluster.read(0, range).status).isEqualTo(OUTSIDE_RETENTION);
        assertThat(cluster.readUnexpiredRows(0).status).isEqualTo(COMPLETE);
    }

    @Test
    void refusesAPurgedRangeAfterAnIncreaseUnderSlowClocks() {
        ScanRange range = createRangeAround(cluster.getTime());
        cluster.store(cluster.createScans(1));
        cluster.runFor(RETENTION.plusSeconds(10));
        setClockError(Duration.ofHours(-2));
        cluster.restartAll();
        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(Duration.ofSeconds(10));

        setClockError(Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(cluster.topology.getState().getRetentionIncrease().hasPending())
                .isFalse();
        assertThat(cluster.read(0, range).status).isEqualTo(OUTSIDE_RETENTION);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("retention.seeds", 40));
    }

    /** The model forgets a scan once the catalog's retention at any step has expired it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryUnexpiredScanAndOmitsNoPurgedOneUnderRandomSequences(int seed) {
        var random = new SplittableRandom(seed);
        cluster = new TestCluster(seed, 4, 3);
        cluster.waitUntilAllReady();
        cluster.addStation(4, 0);
        cluster.waitUntilAllReady();
        Map<RowKey, Instant> timeByKey = new HashMap<>();
        Set<RowKey> unexpiredKeys = new HashSet<>();
        for (int step = 0; step < 60; step++) {
            int index = random.nextInt(4);
            switch (random.nextInt(16)) {
                case 0, 1, 2, 3, 4 -> {
                    int station = random.nextInt(3) == 0 ? 4 : 0;
                    Instant time = cluster.getTime().minusSeconds(random.nextInt(2) * (long) random.nextInt(400));
                    EncodedScan scan = cluster.createScan(station, time);
                    if (cluster.write(List.of(scan)).equals("CONFIRMED") && station == 0) {
                        timeByKey.put(scan.key(), time);
                        unexpiredKeys.add(scan.key());
                    }
                }
                case 5, 6, 7 -> {
                    Duration retention = Duration.ofSeconds(random.nextBoolean() ? 20 : 20L << random.nextInt(6));
                    if (retention.toMillis() > cluster.topology.getState().getRetentionMillis()) {
                        cluster.increaseRetention(retention);
                    } else {
                        cluster.commitTopology(
                                cluster.topology.getState().toBuilder().setRetentionMillis(retention.toMillis()));
                    }
                }
                case 8, 9 -> cluster.nodeIdsWithoutCatalog.add(TestCluster.getId(index));
                case 10 -> {
                    reconnectCatalog();
                    cluster.restart(index, random.nextInt(3) == 0 ? new MemoryDisk() : cluster.get(index).disk);
                    cluster.waitUntilAllReady();
                }
                case 11 -> {
                    reconnectCatalog();
                    restartWithSlowClocks();
                }
                default -> cluster.runFor(Duration.ofSeconds(random.nextInt(90)));
            }
            Instant retainedFrom =
                    cluster.getTime().minusMillis(cluster.topology.getState().getRetentionMillis());
            unexpiredKeys.removeIf(key -> timeByKey.get(key).isBefore(retainedFrom.plusSeconds(1)));
            long watermarkSecond = IntStream.range(0, 4)
                    .mapToLong(member -> cluster.get(member).getMetric("storage_watermark_seconds"))
                    .max()
                    .orElseThrow();
            assertThat(unexpiredKeys)
                    .as("scans that a watermark covers after step=%d", step)
                    .noneMatch(key -> timeByKey.get(key).getEpochSecond() < watermarkSecond);
        }
        reconnectCatalog();
        cluster.runFor(Duration.ofSeconds(7));
        restartInTurn(0, 1, 2, 3);

        Instant retainedFrom =
                cluster.getTime().minusMillis(cluster.topology.getState().getRetentionMillis());
        unexpiredKeys.removeIf(key -> timeByKey.get(key).isBefore(retainedFrom.plusSeconds(2)));
        for (int index = 0; index < 4; index++) {
            TestCluster.Listing recall = cluster.readUnexpiredRows(index);
            assertThat(recall.status).isEqualTo(COMPLETE);
            assertThat(recall.keys).containsAll(unexpiredKeys);
        }
        timeByKey.forEach((key, time) -> {
            List<TestCluster.Listing> listings = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                listings.add(cluster.read(index, cluster.createRange(0, time, time.plusNanos(1))));
            }
            assertThat(listings)
                    .as("sweeps of scanned_at=%s that omit its scan", time)
                    .filteredOn(listing -> listing.status == COMPLETE && !listing.keys.contains(key))
                    .hasSizeLessThan(cluster.getGroup().getReadQuorum());
        });
    }

    private List<RowKey> missIncreaseOnFullDisk() {
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(1));
        MemoryDisk disk = cluster.get(0).disk;
        disk.setCapacity(disk.getUsedBytes());
        cluster.nodeIdsWithoutCatalog.add(TestCluster.getId(0));
        cluster.increaseRetention(LONG_RETENTION);
        cluster.runFor(RETENTION.plusSeconds(30));
        disk.setCapacity(Long.MAX_VALUE);
        reconnectCatalog();
        return keys;
    }

    private void reconnectCatalog() {
        cluster.nodeIdsWithoutCatalog.clear();
        cluster.announceTopology();
        cluster.runFor(Duration.ofMillis(10));
    }

    private void changeMembers(int writeQuorum, int... indexes) {
        cluster.startChange(writeQuorum, indexes);
        cluster.announceTopology();
        cluster.waitUntilAllReady();
    }

    private void restartInTurn(int... indexes) {
        for (int index : indexes) {
            cluster.waitUntil(cluster.restart(index, cluster.get(index).disk)::isReady);
        }
    }

    /** The clocks are corrected once the stores have opened. */
    private void restartWithSlowClocks() {
        cluster.clockOffsetMillis = -Duration.ofHours(2).toMillis();
        for (int index = 0; index < cluster.getIntakes().size(); index++) {
            cluster.restart(index, cluster.get(index).disk);
        }
        cluster.runFor(Duration.ofMillis(100));
        cluster.getIntakes().forEach(intake -> intake.node.getLoop().stepWallClock(-cluster.clockOffsetMillis));
        cluster.clockOffsetMillis = 0;
        cluster.waitUntilAllReady();
    }

    private void setClockError(Duration error) {
        long stepMillis = error.toMillis() - cluster.clockOffsetMillis;
        cluster.clockOffsetMillis = error.toMillis();
        cluster.coordinator.getLoop().stepWallClock(stepMillis);
        cluster.getIntakes().forEach(intake -> intake.node.getLoop().stepWallClock(stepMillis));
    }

    private ScanRange createRangeAround(Instant time) {
        return cluster.createRange(0, time.minusSeconds(10), time.plusSeconds(1));
    }
}
