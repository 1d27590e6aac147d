package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.wire.GroupState;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.StoreState;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Segment;
import io.shunt.storage.store.StateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The files in format-1 are those of a real intake node of release 0.1.0. It stored 20 commits of 2 scans, was killed, and
 * then stored 180 scans in a second segment.
 */
class FormatCompatibilityTest {
    private static final Instant WRITE_TIME = Instant.parse("2027-01-08T09:34:23Z");

    @ParameterizedTest
    @CsvSource({"false, 220", "true, 180"})
    void opensVersion1WholeAndAppendsToIt(boolean isFirstSegmentPurged, int expectedRowCount) throws IOException {
        var cluster = new TestCluster(1, 4, 3);
        cluster.setRetention(Duration.ofHours(1));
        cluster.clockOffsetMillis =
                Duration.between(cluster.getTime(), WRITE_TIME).toMillis();
        cluster.coordinator.getLoop().stepWallClock(cluster.clockOffsetMillis);
        MemoryDisk fixture = loadFixture();
        if (isFirstSegmentPurged) {
            fixture.delete(Segment.formatFileName(1));
        }
        for (int index = 0; index < 4; index++) {
            cluster.restart(index, fixture.copy());
        }
        cluster.waitUntilAllReady();
        ScanRange range = cluster.createRange(0, WRITE_TIME.minusSeconds(600), WRITE_TIME.plusSeconds(600));

        List<RowKey> keys = new ArrayList<>(cluster.readKeys(0, range));

        assertThat(keys).hasSize(expectedRowCount).doesNotHaveDuplicates();
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
        keys.addAll(cluster.store(List.of(cluster.createScan(0, WRITE_TIME))));
        cluster.restartAll();
        assertThat(cluster.readKeys(0, range)).isEqualTo(keys);
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
    }

    /**
     * format-2.zip has the disks of four real intake nodes of release 0.2.0. They restarted, purged one scan, stored 10
     * commits of 4 scans, and were killed.
     */
    @Test
    void opensVersion2WholeAndAppendsToIt() throws IOException {
        Instant writeTime = Instant.parse("2027-01-08T18:52:48Z");
        var cluster = TestCluster.startDefault();
        cluster.setRetention(Duration.ofMinutes(1));
        cluster.clockOffsetMillis =
                Duration.between(cluster.getTime(), writeTime).toMillis();
        cluster.coordinator.getLoop().stepWallClock(cluster.clockOffsetMillis);
        cluster.getIntakes().forEach(intake -> intake.node.crash());
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 4; index++) {
            cluster.start(index, loadZippedFixture("/format-2.zip", TestCluster.getId(index) + "/"));
        }
        cluster.waitUntilAllReady();

        List<RowKey> keys = cluster.readUnexpiredRows(0).keys;

        assertThat(keys).hasSize(40).doesNotHaveDuplicates();
        assertThat(cluster.get(0).getMetric("storage_watermark_seconds")).isPositive();
        keys.addAll(cluster.storeWithout(3, List.of(cluster.createScan(0, writeTime))));
        cluster.restartAll();
        assertThat(cluster.readUnexpiredRows(0).keys).isEqualTo(keys);
        assertThat(cluster.getIntakes()).allMatch(intake -> intake.getMetric("storage_corruptions_total") == 0);
    }

    /** Format 2 names no peers. intake-0 first opens it after the group has changed, when its indexes no longer hold. */
    @Test
    void opensVersion2WholeAfterAChangeOfMembers() throws IOException {
        var cluster = TestCluster.startDefault();
        cluster.setRetention(Duration.ofMinutes(1));
        cluster.clockOffsetMillis = Duration.between(cluster.getTime(), Instant.parse("2027-01-08T18:52:48Z"))
                .toMillis();
        cluster.getIntakes().forEach(intake -> intake.node.crash());
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 1; index < 4; index++) {
            cluster.start(index, loadZippedFixture("/format-2.zip", TestCluster.getId(index) + "/"));
        }
        cluster.addSpareNode(4);
        cluster.startChange(3, 4, 2, 1, 0);
        cluster.announceTopology();
        cluster.waitUntil(() -> !cluster.getGroup().hasChange());

        cluster.start(0, loadZippedFixture("/format-2.zip", "intake-0/"));
        cluster.waitUntilAllReady();

        assertThat(List.of(0, 4))
                .allMatch(index -> cluster.readUnexpiredRows(index).keys.size() == 40);
        assertThat(cluster.get(0).getMetric("storage_repaired_rows_total")).isZero();
    }

    /**
     * format-3.zip has the disks of four real intake nodes of release 0.4.0, with 20 screened scans and their decision rows.
     * intake-0 and intake-3 have two further scans, which were not confirmed.
     */
    @Test
    void opensVersion3WholeAndAppendsToIt() throws IOException {
        Instant writeTime = Instant.parse("2027-01-09T23:30:39Z");
        var cluster = TestCluster.startDefault();
        cluster.setRetention(Duration.ofHours(2));
        cluster.clockOffsetMillis =
                Duration.between(cluster.getTime(), writeTime).toMillis();
        cluster.coordinator.getLoop().stepWallClock(cluster.clockOffsetMillis);
        cluster.getIntakes().forEach(intake -> intake.node.crash());
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 4; index++) {
            cluster.start(index, loadZippedFixture("/format-3.zip", TestCluster.getId(index) + "/"));
        }
        cluster.waitUntilAllReady();

        List<RowKey> keys = cluster.readUnexpiredRows(0).keys;
        assertThat(keys).hasSize(22).doesNotHaveDuplicates();

        keys.addAll(cluster.storeWithout(3, List.of(cluster.createScan(0, writeTime))));
        cluster.restartAll();
        assertThat(cluster.readUnexpiredRows(0).keys).isEqualTo(keys);
        assertThat(cluster.getIntakes()).allMatch(intake -> intake.getMetric("storage_corruptions_total") == 0);
    }

    /** Release 0.4.0 wrote the disk on the virtual clock: one table and five segments, with 2,650 scans. */
    @Test
    void opensATableOfVersion3() throws IOException {
        var cluster = new TestCluster(1, 1, 1);
        cluster.setRetention(Duration.ofHours(2));
        Instant startTime = cluster.getTime();
        cluster.get(0).node.crash();
        cluster.runFor(Duration.ofMinutes(45));

        cluster.start(0, loadZippedFixture("/format-3.zip", "table/"));
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0, cluster.createRange(0, startTime.minusSeconds(60), cluster.getTime())))
                .hasSize(2_650)
                .doesNotHaveDuplicates();
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
    }

    /** The state of 0.2.0 has no {@code rollback} field, and needs fewer pages. */
    @Test
    void answersReadsAndPurgesAfterAnUpgradeOnAFullDiskWithManyGroups() throws IOException {
        var cluster = TestCluster.startDefault();
        for (int index = 4; index < 13; index++) {
            cluster.addStation(index, 0, 1, 2);
        }
        cluster.waitUntilAllReady();
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.get(0).node.crash();
        MemoryDisk disk = cluster.get(0).disk;
        StoreState.Builder state = new StateFiles(disk).read().getFirst().toBuilder();
        List<GroupState> groups = state.getGroupsList().stream()
                .map(group -> group.toBuilder().clearRollback().build())
                .toList();
        List.of("state-0", "state-1").forEach(disk::delete);
        new StateFiles(disk).write(state.clearGroups().addAllGroups(groups).build());
        disk.setCapacity(disk.getUsedBytes());

        for (int startCount = 0; startCount < 10; startCount++) {
            cluster.restart(0, disk);
            cluster.runFor(Duration.ofSeconds(2));

            assertThat(cluster.readKeys(0)).containsExactlyElementsOf(keys);
            assertThat(new StateFiles(disk).read())
                    .hasSize(2)
                    .allMatch(copy -> copy.getGroups(9).hasRollback());
        }
        cluster.runFor(TestCluster.RETENTION.multipliedBy(2));
        assertThat(disk.listFiles()).doesNotContain(Segment.formatFileName(1));
    }

    private static MemoryDisk loadZippedFixture(String resource, String prefix) throws IOException {
        var disk = new MemoryDisk();
        try (var input = new ZipInputStream(FormatCompatibilityTest.class.getResourceAsStream(resource))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                if (entry.getName().startsWith(prefix)) {
                    disk.write(entry.getName().substring(prefix.length()), 0, input.readAllBytes());
                }
            }
        }
        return disk;
    }

    private static MemoryDisk loadFixture() throws IOException {
        var disk = new MemoryDisk();
        for (String name : List.of(Segment.formatFileName(1), Segment.formatFileName(2), "state-0", "state-1")) {
            try (InputStream input = FormatCompatibilityTest.class.getResourceAsStream("/format-1/" + name)) {
                disk.write(name, 0, input.readAllBytes());
            }
        }
        return disk;
    }
}
