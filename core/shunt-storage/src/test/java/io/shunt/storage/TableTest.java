package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.SliceSource;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanColumns;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Segment;
import io.shunt.storage.store.StateFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables replace old segments without changing what any read returns. */
class TableTest {
    private static final Duration RETENTION = Duration.ofHours(2);
    /** These take a little more than the segments of one table. */
    private static final int SCAN_COUNT = 40_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<EncodedScan> scans = new ArrayList<>();
    private TestCluster cluster;

    @Test
    void tableHasColumnsAndTheStateTheirFormat() throws IOException {
        storeScans(1);
        compact();
        MemoryDisk disk = cluster.get(0).disk;
        Set<RowKey> columnKeys = new HashSet<>();
        var visitor = new SliceSource.RowVisitor() {
            @Override
            public void visitRow(long keyHigh, long keyLow, byte[] bytes, int payloadOffset, int payloadLength) {}

            @Override
            public int visitColumns(ScanColumns columns, int[] rowIndexes, int count) {
                Arrays.stream(rowIndexes, 0, count)
                        .forEach(index ->
                                columnKeys.add(new RowKey(columns.getKeyHigh(index), columns.getKeyLow(index))));
                return 0;
            }
        };

        ScanRange range =
                cluster.createRange(0, scans.get(10).scannedAt(), scans.get(400).scannedAt());
        cluster.get(0).replica.readPage(ScanSlice.newBuilder().setRange(range).build(), visitor, _ -> {});
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(columnKeys).isEqualTo(Set.copyOf(TestCluster.getKeys(scans.subList(10, 400))));
        assertThat(new StateFiles(disk).read()).hasSize(2).allMatch(state -> state.getFormatVersion() == 4);
    }

    @Test
    void tableTakesLessSpaceAndAStartReadsOnlyItsSummary() {
        storeScans(2);
        long segmentBytes = cluster.get(0).disk.getUsedBytes();

        compact();
        assertThat(cluster.get(0).disk.getUsedBytes()).isLessThan(segmentBytes / 2);
        assertHasEveryScan(0);
        cluster.restart(0, cluster.get(0).disk);
        cluster.waitUntilAllReady();

        assertThat(cluster.get(0).readBytes).isLessThan(countSegmentBytes(cluster.get(0).disk) + (1 << 20));
        assertThat(cluster.get(0).getMetric("storage_rows")).isEqualTo(SCAN_COUNT);
        assertThat(cluster.get(0).getMetric("storage_repaired_rows_total")).isZero();
        assertHasEveryScan(0);
    }

    @Test
    void sweepOfOneStationReadsNoRowOfItsNeighbor() {
        storeScans(2);
        compact();
        TestCluster.Intake intake = cluster.get(0);
        List<EncodedScan> compacted = scans.subList(0, SCAN_COUNT / 2);
        ScanRange range = cluster.createRange(
                0, scans.getFirst().scannedAt(), scans.get(compacted.size()).scannedAt());
        long startBytes = intake.readBytes;
        assertThat(cluster.readKeys(0, range)).hasSameSizeAs(compacted);
        long allBytes = intake.readBytes - startBytes;

        List<RowKey> keys = cluster.readKeys(
                0, range.toBuilder().clearStations().addStations("intake-1").build());

        assertThat(keys)
                .isEqualTo(TestCluster.getKeys(compacted.stream()
                        .filter(scan -> scan.station().equals("intake-1"))
                        .toList()));
        assertThat(intake.readBytes - startBytes - allBytes).isLessThan(allBytes / 20);
    }

    @Test
    void sweepOfAQuietStationReadsOnlyThePartsOfSegmentsAroundItsRows() {
        startCluster(2);
        addScans(5_000, 1);
        EncodedScan quietScan = EncodedScan.of(
                Scan.builder("intake-1", "1", cluster.getTime(), "LF").build());
        cluster.store(List.of(quietScan));
        addScans(10_000, 1);
        cluster.runFor(Duration.ofMinutes(1));
        TestCluster.Intake intake = cluster.get(0);
        long startBytes = intake.readBytes;

        List<RowKey> keys = cluster.readKeys(
                0,
                createRange().toBuilder()
                        .clearStations()
                        .addStations("intake-1")
                        .build());

        assertThat(keys).containsExactly(quietScan.key());
        assertThat(intake.readBytes - startBytes).isBetween(1L, 128L << 10);
    }

    @Test
    void readThatStartedInTheSegmentsContinuesInTheTable() {
        storeScans(2);
        TestCluster.Listing listing = cluster.startRead(cluster.get(0), createRange(), Duration.ofSeconds(5));

        compact();
        assertThat(listing.status).isEqualTo(ScanPage.Status.PARTIAL);
        cluster.runFor(Duration.ofMinutes(40));

        assertThat(listing.status).isEqualTo(ScanPage.Status.COMPLETE);
        assertThat(new HashSet<>(listing.keys).size()).isEqualTo(SCAN_COUNT);
    }

    @Test
    void emptyDiskRecoversFromATable() {
        storeScans(2);
        compact();

        cluster.restart(1, new MemoryDisk());
        cluster.waitUntilAllReady();

        assertHasEveryScan(1);
    }

    /** The only replica loses power at a later point of the job each time, and last while it deletes the segments. */
    @Test
    void powerLossDuringCompactionLosesNoScan() {
        storeScans(1);
        cluster.runFor(Duration.ofMinutes(9));
        for (int delayMillis : new int[] {0, 1, 2, 3, 50, 100, 150, 160, 170, 1_000, 10_165, 10_170, 10_175, 11_000}) {
            MemoryDisk disk = cluster.get(0).disk;
            cluster.scheduler.runUntil(() -> !listTables(disk).isEmpty(), Duration.ofMinutes(2));
            cluster.runFor(Duration.ofMillis(delayMillis));
            cluster.get(0).node.powerOff();
            disk.losePower(random);
            cluster.start(0, disk);
            cluster.waitUntilAllReady();

            assertThat(cluster.get(0).getMetric("storage_rows"))
                    .as("delay_ms=%d", delayMillis)
                    .isEqualTo(SCAN_COUNT);
            assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
        }
        assertThat(cluster.get(0).disk.listFiles()).doesNotContain(Segment.formatFileName(1));
        assertHasEveryScan(0);
    }

    @Test
    void failedWriteKeepsTheSegmentsAndIsRetried() {
        storeScans(1);
        TestCluster.Intake intake = cluster.get(0);
        cluster.scheduler.runUntil(() -> !listTables(intake.disk).isEmpty(), Duration.ofMinutes(15));
        intake.unwritableFileName = listTables(intake.disk).getFirst();

        cluster.runFor(Duration.ofSeconds(30));
        assertThat(listTables(intake.disk)).isEmpty();
        assertHasEveryScan(0);
        intake.unwritableFileName = "";
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(listTables(intake.disk)).hasSize(1);
        assertHasEveryScan(0);
    }

    /** The retry starts at a later segment, because the first has expired. */
    @Test
    void failedTableThatCannotBeDeletedIsNotLeftBesideItsReplacement() {
        startCluster(1);
        addScans(2_500, 1);
        cluster.runFor(Duration.ofMinutes(6));
        addScans(SCAN_COUNT + 5_000, 1);
        TestCluster.Intake intake = cluster.get(0);
        cluster.scheduler.runUntil(() -> !listTables(intake.disk).isEmpty(), Duration.ofMinutes(15));
        intake.unwritableFileName = listTables(intake.disk).getFirst();
        intake.undeletableFileName = intake.unwritableFileName;
        cluster.scheduler.runUntil(
                () -> !intake.disk.listFiles().contains(Segment.formatFileName(1)), RETENTION.multipliedBy(2));
        cluster.runFor(Duration.ofMinutes(2));
        long rowCount = intake.getMetric("storage_rows");

        cluster.restart(0, intake.disk);
        cluster.waitUntilAllReady();

        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
        assertThat(cluster.get(0).getMetric("storage_rows")).isPositive().isEqualTo(rowCount);
    }

    /** The damage is in the rows, the index, the summary or the seal, or the file is truncated or missing. */
    @ParameterizedTest
    @ValueSource(strings = {"1000", "-100000", "-100", "-1", "truncated", "missing"})
    void damagedTableIsFoundAndRepairedOnce(String damage) throws IOException {
        storeScans(2);
        compact();
        MemoryDisk disk = cluster.get(0).disk;
        String name = listTables(disk).getFirst();
        byte[] content = disk.read(name, 0, disk.getLength(name));
        disk.delete(name);
        if (damage.equals("truncated")) {
            disk.write(name, 0, Arrays.copyOf(content, content.length / 2));
        } else if (!damage.equals("missing")) {
            content[Math.floorMod(Integer.parseInt(damage), content.length)] ^= 1;
            disk.write(name, 0, content);
        }

        cluster.restart(0, disk);
        cluster.runFor(Duration.ofMinutes(5));
        cluster.waitUntilAllReady();

        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isPositive();
        assertHasEveryScan(0);
        cluster.restart(0, disk);
        cluster.waitUntilAllReady();
        assertHasEveryScan(0);
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
    }

    @Test
    void nodeServesWhileItVerifiesItsTablesAndNoChangeEndsBeforeThat() {
        storeScans(2);
        compact();
        List<RowKey> newKeys = cluster.store(cluster.createScans(1));

        TestCluster.Intake intake = cluster.restart(0, cluster.get(0).disk);
        intake.scrubNanos = Duration.ofSeconds(10).toNanos();
        cluster.addSpareNode(2);
        cluster.startChange(2, 0, 2);
        cluster.announceTopology();
        cluster.runFor(Duration.ofSeconds(8));

        assertThat(intake.replica.getUnreadyReason()).isEqualTo("verifying scans: 1 tables remain");
        assertThat(intake.replica.describeHealth().getBytesByReadyGroupIdMap()).isEmpty();
        assertThat(cluster.readKeys(0)).isEqualTo(Set.copyOf(newKeys));
        assertThat(cluster.getGroup().hasChange()).isTrue();

        cluster.waitUntilAllReady();
    }

    @Test
    void nodeIsReadyOnlyAfterItHasRepairedItsTables() throws IOException {
        storeScans(2);
        compact();
        damageTable(0);
        cluster.waitUntil(cluster.restart(0, cluster.get(0).disk)::isReady);

        cluster.restart(1, new MemoryDisk());
        cluster.waitUntilAllReady();

        assertHasEveryScan(1);
    }

    @Test
    void acceptedLossIncludesTheDamageOfTables() throws IOException {
        storeScans(1);
        compact();
        damageTable(0);
        MemoryDisk disk = cluster.get(0).disk;
        cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("scans/accept-loss");

        disk.write("accept-loss", 0, new byte[0]);
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.restartAll();
            assertThat(cluster.readKeys(0, createRange()).size()).isBetween(SCAN_COUNT - 2_048, SCAN_COUNT - 1);
        }
    }

    private void damageTable(int index) throws IOException {
        MemoryDisk disk = cluster.get(index).disk;
        disk.write(listTables(disk).getFirst(), 1_000, new byte[64]);
    }

    @Test
    void readOfADamagedBlockFailsInsteadOfOmittingRows() throws IOException {
        storeScans(2);
        compact();
        damageTable(0);

        assertThat(cluster.read(0, createRange()).status).isEqualTo(ScanPage.Status.UNAVAILABLE);
        cluster.waitUntilAllReady();
        assertHasEveryScan(0);
    }

    @Test
    void tableExpiresAndLeavesNoMissingSegment() {
        storeScans(1);
        compact();

        cluster.runFor(RETENTION);
        cluster.restartAll();

        assertThat(listTables(cluster.get(0).disk)).isEmpty();
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
    }

    private void storeScans(int replicaCount) {
        startCluster(replicaCount);
        addScans(SCAN_COUNT, replicaCount);
    }

    private void startCluster(int replicaCount) {
        cluster = new TestCluster(1, replicaCount, replicaCount);
        cluster.waitUntilAllReady();
        cluster.setRetention(RETENTION);
        cluster.setClusterVersion(ProtocolVersions.V0_5);
    }

    /** Every hundredth scan is of the second station, if there is one. */
    private void addScans(int totalCount, int replicaCount) {
        while (scans.size() < totalCount) {
            List<EncodedScan> batch = IntStream.range(scans.size(), scans.size() + 500)
                    .mapToObj(index -> EncodedScan.of(Scan.builder(
                                    TestCluster.getId(index % 100 == 0 ? replicaCount - 1 : 0),
                                    "1",
                                    cluster.getTime().plusNanos(index),
                                    "LF" + index)
                            // A block with such a value cannot have columns.
                            .valueCents(index == SCAN_COUNT / 4 ? Long.MAX_VALUE : index)
                            .description(Long.toString(random.nextLong()).repeat(100))
                            .build()))
                    .toList();
            cluster.store(batch);
            scans.addAll(batch);
            cluster.runFor(Duration.ofMillis(100));
        }
    }

    private void compact() {
        cluster.runFor(Duration.ofMinutes(11));
        assertThat(cluster.getIntakes())
                .allMatch(intake -> listTables(intake.disk).size() == 1);
    }

    private ScanRange createRange() {
        return cluster.createRange(0, scans.getFirst().scannedAt(), cluster.getTime());
    }

    private void assertHasEveryScan(int index) {
        assertThat(new HashSet<>(cluster.readKeys(index, createRange())).size()).isEqualTo(SCAN_COUNT);
    }

    private static List<String> listTables(MemoryDisk disk) {
        return disk.listFiles().stream().filter(name -> name.endsWith(".table")).toList();
    }

    private static long countSegmentBytes(MemoryDisk disk) {
        MemoryDisk copy = disk.copy();
        listTables(disk).forEach(copy::delete);
        return copy.getUsedBytes();
    }
}
