package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.OUTSIDE_RETENTION;
import static io.shunt.storage.TestCluster.RETENTION;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Segment;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final TestCluster cluster = TestCluster.startDefault();

    @Test
    void keepsDiskUseFlatAndEveryRetainedRow() {
        Deque<List<RowKey>> retainedKeys = new ArrayDeque<>();
        List<Long> usedBytes = new ArrayList<>();
        for (int second = 0; second < 5 * RETENTION.toSeconds(); second++) {
            retainedKeys.addLast(cluster.store(cluster.createScans(10)));
            cluster.runFor(Duration.ofSeconds(1));
            usedBytes.add(cluster.get(0).disk.getUsedBytes());
            if (retainedKeys.size() > RETENTION.toSeconds() - 10) {
                retainedKeys.removeFirst();
            }
        }

        assertThat(Collections.max(usedBytes)).isLessThan(usedBytes.get((int) RETENTION.toSeconds()) * 5 / 4);
        assertThat(cluster.readKeys(0))
                .containsAll(retainedKeys.stream().flatMap(List::stream).toList());
        assertThat(cluster.get(0).getMetric("storage_rows")).isLessThan(12 * RETENTION.toSeconds());
    }

    @Test
    void longerRetentionKeepsStoredScansAndRefusesTheRangeOfPurgedOnes() {
        Instant purgedAt = cluster.getTime();
        cluster.store(cluster.createScans(10));
        cluster.runFor(RETENTION.plusSeconds(30));
        Instant retainedAt = cluster.getTime();
        List<RowKey> retainedKeys = cluster.store(cluster.createScans(10));

        cluster.increaseRetention(Duration.ofHours(1));
        cluster.runFor(RETENTION.multipliedBy(2));
        cluster.restart(1, new MemoryDisk());
        cluster.waitUntilAllReady();

        for (int index : List.of(0, 1)) {
            assertThat(cluster.read(index, cluster.createRange(0, purgedAt, cluster.getTime())).status)
                    .isEqualTo(OUTSIDE_RETENTION);
            assertThat(cluster.readKeys(index, cluster.createRange(0, retainedAt, cluster.getTime())))
                    .hasSameElementsAs(retainedKeys);
            assertThat(cluster.readUnexpiredRows(index).keys).hasSameElementsAs(retainedKeys);
        }
        assertThat(cluster.write(List.of(cluster.createScan(0, purgedAt)))).isEqualTo("OUTSIDE_RETENTION");
    }

    @Test
    void replicaThatMissedAnIncreaseSkipsNoRows() {
        List<ScanPage> pages = new ArrayList<>();
        ScanSlice slice = ScanSlice.newBuilder()
                .setRange(cluster.createRetainedRange())
                .setSkipsExpiredRows(true)
                .setRetentionMillis(DAY_MILLIS)
                .build();

        cluster.get(0).node.getLoop().execute(() -> cluster.get(0).replica.readPage(slice, null, pages::add));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(pages).extracting(ScanPage::getStatus).containsExactly(ScanPage.Status.UNAVAILABLE);
    }

    @Test
    void shorterRetentionPurgesOlderScans() {
        cluster.store(cluster.createScans(10));

        cluster.setRetention(Duration.ofSeconds(10));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.get(0).getMetric("storage_rows")).isZero();
        assertThat(cluster.readStatus(0)).isEqualTo(OUTSIDE_RETENTION);
    }

    @Test
    void refusesARangeThatStartsBeforeRetention() {
        ScanRange range =
                cluster.createRange(0, cluster.getTime().minus(RETENTION).minusSeconds(1), cluster.getTime());

        assertThat(cluster.read(0, range).status).isEqualTo(OUTSIDE_RETENTION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-PT121S", "PT16M", "P200000D", "-P200000D"})
    void storesNothingOfAWriteWithAnExpiredOrFarFutureScan(Duration offset) {
        List<EncodedScan> scans = List.of(
                cluster.createScan(0, cluster.getTime()),
                cluster.createScan(0, cluster.getTime().plus(offset)));

        assertThat(cluster.write(scans)).isEqualTo("OUTSIDE_RETENTION");
        assertThat(cluster.readKeys(0)).isEmpty();
    }

    @Test
    void storesTheOtherScansOfAScreenWithAnExpiredScan() {
        EncodedScan valid = cluster.createScan(0, cluster.getTime());
        EncodedScan expired = cluster.createScan(0, cluster.getTime().minus(Duration.ofHours(1)));
        List<String> outcomes = new ArrayList<>();

        cluster.coordinator.getLoop().execute(() -> {
            cluster.writer.writeWithinRetention(
                    List.of(valid, expired), SECONDS.toNanos(1), failure -> outcomes.add(failure.getCode()));
            cluster.writer.flush(0);
        });
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(outcomes).containsExactly("OUTSIDE_RETENTION");
        assertThat(cluster.readKeys(0)).containsExactly(valid.key());
    }

    @Test
    void reportsTheUnconfirmedOtherScansOfAScreenWithAnExpiredScan() {
        EncodedScan valid = cluster.createScan(0, cluster.getTime());
        EncodedScan expired = cluster.createScan(0, cluster.getTime().minus(Duration.ofHours(1)));
        List<String> outcomes = new ArrayList<>();
        cluster.network.isolate(TestCluster.COORDINATOR_ID);

        cluster.coordinator.getLoop().execute(() -> {
            cluster.writer.writeWithinRetention(
                    List.of(valid, expired), SECONDS.toNanos(1), failure -> outcomes.add(failure.getCode()));
            cluster.writer.flush(0);
        });
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(outcomes).containsExactly("OUTCOME_UNKNOWN");
    }

    /** The valid scan is in the same group, or in another. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void doesNotRefuseAWriteThatReplicasHaveStoredInPart(int validStationIndex) {
        cluster.addStation(4, 0, 1, 2);
        cluster.waitUntilAllReady();
        cluster.coordinator.getLoop().stepWallClock(-DAY_MILLIS);

        TestCluster.Write write = cluster.startWrite(
                List.of(
                        cluster.createScan(0, cluster.getTime().minus(Duration.ofHours(1))),
                        cluster.createScan(validStationIndex, cluster.getTime())),
                Duration.ofMinutes(1));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(write.outcome).isEqualTo("OUTCOME_UNKNOWN");
    }

    @Test
    void doesNotRefuseAScanThatOneReplicaHasStored() {
        cluster.coordinator.getLoop().stepWallClock(DAY_MILLIS);
        cluster.get(3).node.getLoop().stepWallClock(DAY_MILLIS);

        assertThat(cluster.write(List.of(cluster.createScan(0, cluster.getTime().plus(Duration.ofHours(1))))))
                .isEqualTo("OUTCOME_UNKNOWN");
    }

    @Test
    void replicasRefuseAnExpiredScanThatACoordinatorWithASlowClockAccepts() {
        cluster.coordinator.getLoop().stepWallClock(-DAY_MILLIS);
        List<String> outcomes = new ArrayList<>();

        cluster.coordinator.getLoop().execute(() -> {
            for (Duration age : List.of(Duration.ofHours(1), Duration.ZERO)) {
                cluster.writer.write(
                        List.of(cluster.createScan(0, cluster.getTime().minus(age))),
                        SECONDS.toNanos(1),
                        failure -> outcomes.add(age + " " + (failure == null ? "CONFIRMED" : failure.getCode())));
            }
            cluster.writer.flush(0);
        });
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(outcomes).containsExactlyInAnyOrder("PT1H OUTSIDE_RETENTION", "PT0S CONFIRMED");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void neitherPurgesNorRefusesAfterEveryClockSteps(int direction) {
        Set<RowKey> keys = new HashSet<>(cluster.store(cluster.createScans(5)));
        cluster.coordinator.getLoop().stepWallClock(direction * DAY_MILLIS);
        cluster.getIntakes().forEach(intake -> intake.node.getLoop().stepWallClock(direction * DAY_MILLIS));

        cluster.runFor(RETENTION.minusSeconds(10));
        keys.addAll(cluster.store(cluster.createScans(5)));

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @Test
    void keepsAFutureScanUntilItsOwnRetentionEndsDespiteAFastClock() {
        Duration lead = Duration.ofMinutes(5);
        List<RowKey> keys =
                cluster.store(List.of(cluster.createScan(0, cluster.getTime().plus(lead))));
        cluster.getIntakes().forEach(intake -> intake.node.getLoop().stepWallClock(DAY_MILLIS));

        cluster.runFor(lead.plus(RETENTION).minusSeconds(10));

        assertThat(cluster.readKeys(0)).containsAll(keys);
    }

    @Test
    void purgesNothingAfterStartingWithAFastClock() {
        Set<RowKey> keys = Set.copyOf(cluster.store(cluster.createScans(5)));
        cluster.runFor(Duration.ofMillis(20));
        cluster.clockOffsetMillis = DAY_MILLIS;
        Intake intake = cluster.restart(0, cluster.get(0).disk);
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(cluster.readStatus(0)).isEqualTo(OUTSIDE_RETENTION);
        intake.node.getLoop().stepWallClock(-DAY_MILLIS);
        assertThat(cluster.readKeys(0)).isEqualTo(keys);
        assertThat(intake.getMetric("storage_watermark_seconds")).isZero();
    }

    @Test
    void refusesAPurgedRangeAfterARestartWithASlowClockAndAfterAMerge() {
        ScanRange range =
                cluster.createRange(0, cluster.getTime(), cluster.getTime().plusSeconds(1));
        List<EncodedScan> scans = cluster.createScans(5);
        cluster.store(scans);
        cluster.runFor(RETENTION.plusSeconds(5));
        cluster.clockOffsetMillis = -RETENTION.toMillis();
        cluster.coordinator.getLoop().stepWallClock(cluster.clockOffsetMillis);

        for (int index = 0; index < 4; index++) {
            cluster.get(index).disk.losePower(new SplittableRandom(1));
            cluster.restart(index, index == 0 ? new MemoryDisk() : cluster.get(index).disk);
        }
        cluster.waitUntilAllReady();

        assertThat(List.of(0, 1, 2, 3)).allMatch(index -> cluster.read(index, range).status == OUTSIDE_RETENTION);
        assertThat(cluster.write(scans)).isEqualTo("OUTSIDE_RETENTION");
    }

    @Test
    void purgesNothingByTheShorterRetentionOfAnEditedClusterFile() {
        Set<RowKey> keys = Set.copyOf(cluster.store(cluster.createScans(5)));
        Topology catalogTopology = cluster.topology;
        cluster.topology = new Topology(catalogTopology.getState().toBuilder()
                .setEpoch(0)
                .setRetentionMillis(1_000)
                .build());
        List.of(0, 1, 2, 3).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        // No node is ready with epoch=0, so the window starts once every store has loaded its rows.
        cluster.waitUntil(() ->
                cluster.getIntakes().stream().allMatch(intake -> intake.getMetric("storage_rows") == keys.size()));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getIntakes())
                .extracting(intake -> intake.getMetric("storage_rows"))
                .containsOnly((long) keys.size());
        cluster.publishTopology(catalogTopology.getState().toBuilder());
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @Test
    void deletesNoSegmentBeforeTheWatermarkIsDurable() {
        cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(1));
        Intake intake = cluster.get(0);
        intake.syncFails = true;

        cluster.runFor(RETENTION.plusSeconds(10));

        assertThat(Segment.parseIds(intake.disk.listFiles())).hasSize(1);
        intake.syncFails = false;
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(Segment.parseIds(intake.disk.listFiles())).isEmpty();
    }

    @Test
    void purgesOnANodeThatRestartsMoreOftenThanItsRetention() {
        for (int second = 0; second < 3 * RETENTION.toSeconds(); second++) {
            cluster.store(cluster.createScans(1));
            cluster.runFor(Duration.ofSeconds(1));
            if (second % 20 == 0) {
                cluster.restart(0, cluster.get(0).disk);
            }
        }

        assertThat(cluster.get(0).disk.listFiles()).doesNotContain(Segment.formatFileName(10));
    }
}
