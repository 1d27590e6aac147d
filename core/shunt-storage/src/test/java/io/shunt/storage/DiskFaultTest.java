package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.StoreState;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.store.Blocks;
import io.shunt.storage.store.FileThresholds;
import io.shunt.storage.store.Journal;
import io.shunt.storage.store.ScanIndex;
import io.shunt.storage.store.Segment;
import io.shunt.storage.store.StateFiles;
import io.shunt.testkit.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFaultTest {
    private static final String FIRST_SEGMENT = Segment.formatFileName(1);
    /** After this time, a commit starts another segment. */
    private static final Duration SEGMENT_AGE = Duration.ofSeconds(8);

    enum PeerState {
        DOWN,
        FULL,
        HEALTHY
    }

    private TestCluster cluster = TestCluster.startDefault();

    @Test
    void ignoresATornLastCommit() throws IOException {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = new HashSet<>(single.store(single.createScans(5)));
        var journal = new Journal(single.get(0).disk);
        int entryCount = journal.readEntries().size();
        single.get(0).syncFails = true;
        assertThat(single.write(single.createScans(5))).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(journal.readEntries()).hasSize(entryCount + 2);
        single.get(0).disk.losePower(new SplittableRandom(1));
        assertThat(journal.readEntries()).hasSize(entryCount + 1);
        // Tears the second copy of the commit's journal entry too.
        single.get(0).disk.write("journal", 3 * Disk.PAGE_BYTES + 100, new byte[100]);
        assertThat(journal.readEntries()).hasSize(entryCount);

        Intake intake = single.restart(0, single.get(0).disk);
        single.waitUntilAllReady();
        keys.addAll(single.store(single.createScans(5)));

        assertThat(single.readKeys(0)).isEqualTo(keys);
        assertThat(intake.getMetric("storage_corruptions_total")).isZero();
    }

    @Test
    void restoresATornLastCommitFromItsSecondJournalCopy() {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = new HashSet<>(single.store(single.createScans(5)));
        single.get(0).syncFails = true;
        List<EncodedScan> unconfirmedScans = single.createScans(5);
        assertThat(single.write(unconfirmedScans)).isEqualTo("OUTCOME_UNKNOWN");
        keys.addAll(TestCluster.getKeys(unconfirmedScans));
        single.get(0).disk.losePower(new SplittableRandom(1));

        Intake intake = single.restart(0, single.get(0).disk);
        single.waitUntilAllReady();
        keys.addAll(single.store(single.createScans(5)));

        assertThat(single.readKeys(0)).isEqualTo(keys);
        assertThat(intake.getMetric("storage_corruptions_total")).isZero();
    }

    @Test
    void ignoresALastCommitWhosePagesReachedTheDiskOutOfOrder() throws IOException {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        List<RowKey> keys = single.store(single.createScans(5));
        single.get(0).syncFails = true;
        assertThat(single.write(single.createScans(1_000))).isEqualTo("OUTCOME_UNKNOWN");
        corruptSecondBlock(single.get(0).disk);

        Intake intake = single.restart(0, single.get(0).disk);
        single.waitUntilAllReady();

        assertThat(single.readKeys(0)).containsAll(keys).hasSizeLessThan(1_005);
        assertThat(intake.getMetric("storage_torn_commits_total")).isEqualTo(1);
        assertThat(intake.getMetric("storage_corruptions_total")).isZero();
    }

    @Test
    void keepsTheIntactBlocksOfACorruptSegmentAndMergesTheRest() throws IOException {
        Set<RowKey> keys = storeThreeBlocks(cluster);
        corruptSecondBlock(cluster.get(0).disk);

        Intake intake = cluster.restart(0, cluster.get(0).disk);
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
        assertThat(intake.getMetric("storage_repaired_rows_total")).isEqualTo(5);
        assertThat(intake.getMetric("storage_corruptions_total")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAReadThatFindsDamageAndThenRecovers(boolean deleted) throws IOException {
        Set<RowKey> keys = storeThreeBlocks(cluster);
        cluster.runFor(Duration.ofNanos(ScanIndex.MAX_CACHE_IDLE_NANOS).plusSeconds(2));
        damageFirstSegment(cluster.get(0).disk, deleted);

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        keys.addAll(cluster.store(cluster.createScans(5)));
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repairsAnIdleSegmentAndDoesNotCountItsDamageAtLaterStarts(boolean deleted) throws IOException {
        Set<RowKey> keys = storeThreeBlocks(cluster);
        MemoryDisk disk = cluster.get(0).disk;
        damageFirstSegment(disk, deleted);

        cluster.runFor(FileThresholds.DEFAULT.scrubInterval().multipliedBy(2));

        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isEqualTo(1);
        assertThat(cluster.get(0).getMetric("storage_repaired_rows_total")).isEqualTo(deleted ? 15 : 5);
        cluster.restartAll();
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
        disk.write(Segment.formatFileName(deleted ? 2 : 1), 50, new byte[8]);
        cluster.restartAll();
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isEqualTo(1);
        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @ParameterizedTest
    @CsvSource({"0000000001.segment, 0", "journal, 19"})
    void keepsEveryCommitWhenTheLastWrittenPageOfAFileIsLostOnEveryReplica(String fileName, int pageIndex)
            throws IOException {
        Set<RowKey> keys = new HashSet<>();
        for (int commit = 0; commit < 20; commit++) {
            keys.addAll(cluster.store(cluster.createScans(1)));
            cluster.runFor(Duration.ofMillis(20));
        }
        for (Intake intake : cluster.getIntakes()) {
            intake.disk.write(fileName, pageIndex * Disk.PAGE_BYTES, new byte[Disk.PAGE_BYTES]);
        }

        cluster.restartAll();

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesReadsUntilTheRowsExpireWhenEveryReplicaLostTheEndOfASegment(boolean sealed) throws IOException {
        cluster.store(cluster.createScans(1_000));
        cluster.runFor(SEGMENT_AGE);
        if (sealed) {
            cluster.store(cluster.createScans(1));
            cluster.runFor(Duration.ofMillis(20));
        }
        for (int index = 0; index < 4; index++) {
            MemoryDisk disk = cluster.get(index).disk;
            disk.write(FIRST_SEGMENT, 40_000, new byte[disk.getLength(FIRST_SEGMENT) - 40_000]);
            cluster.restart(index, disk);
        }

        cluster.runFor(Duration.ofSeconds(10));

        assertThat(List.of(0, 1, 2, 3)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("CONFIRMED");
        cluster.runFor(TestCluster.RETENTION.plusMillis(RetentionWindow.MAX_FUTURE_MILLIS));
        assertThat(cluster.readKeys(0)).isEmpty();
        assertThat(cluster.get(0).disk.listFiles()).containsExactly("state-0", "state-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void staysUnavailableWhenTheOnlyReplicaIsDamagedUntilTheLossIsAccepted(boolean deleted) throws IOException {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = storeThreeBlocks(single);
        MemoryDisk disk = single.get(0).disk;
        damageFirstSegment(disk, deleted);

        single.restart(0, disk);
        single.runFor(Duration.ofSeconds(10));

        assertThat(single.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(single.get(0).replica.getUnreadyReason())
                .contains(FIRST_SEGMENT + " is corrupt", "scans/accept-loss");
        disk.write("accept-loss", 0, new byte[0]);
        single.restartAll();
        assertThat(disk.listFiles()).doesNotContain("accept-loss");
        single.runFor(Duration.ofMillis(20));
        single.restartAll();
        assertThat(single.readKeys(0)).isSubsetOf(keys).hasSize(keys.size() - (deleted ? 15 : 5));
    }

    @Test
    void answersAgainAfterATransientReadErrorOnTheOnlyReplica() {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = storeThreeBlocks(single);
        single.runFor(Duration.ofNanos(ScanIndex.MAX_CACHE_IDLE_NANOS).plusSeconds(2));
        single.get(0).nextReadFails = true;

        assertThat(single.readStatus(0)).isEqualTo(UNAVAILABLE);
        single.waitUntilAllReady();

        assertThat(single.readKeys(0)).isEqualTo(keys);
    }

    @Test
    void recoversWithBothStateFilesCorrupt() throws IOException {
        Set<RowKey> keys = storeThreeBlocks(cluster);
        cluster.get(0).disk.write("state-0", 0, new byte[64]);
        cluster.get(0).disk.write("state-1", 0, new byte[64]);

        cluster.restart(0, cluster.get(0).disk);
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @Test
    void leavesADiskOfANewerFormatUntouched() throws IOException {
        var disk = new MemoryDisk();
        new StateFiles(disk).write(StoreState.newBuilder().setFormatVersion(5).build());
        byte[] content = disk.read("state-0", 0, 4096);

        Intake intake = cluster.restart(0, disk);
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(intake.replica.getUnreadyReason()).contains("format_version=5, expected at most 4");
        assertThat(disk.listFiles()).containsExactly("state-0", "state-1");
        assertThat(disk.read("state-0", 0, 4096)).isEqualTo(content);
    }

    @Test
    void confirmsNothingOnFullDisksUntilRetentionFreesSpace() {
        Set<RowKey> keys = Set.copyOf(cluster.store(cluster.createScans(100)));
        cluster.runFor(Duration.ofSeconds(100));
        cluster.getIntakes().forEach(intake -> intake.disk.setCapacity(intake.disk.getUsedBytes()));
        List<EncodedScan> scans = cluster.createScans(5);

        Write write = cluster.startWrite(scans, Duration.ofSeconds(60));
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(write.outcome).isNull();
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("No space left on device");
        assertThat(cluster.readKeys(0)).containsAll(keys);
        cluster.waitUntil(() -> write.outcome != null);
        assertThat(write.outcome).isEqualTo("CONFIRMED");
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(0)).isEqualTo(Set.copyOf(TestCluster.getKeys(scans)));
    }

    @Test
    void isUnreadyWhileASyncIsBlocked() {
        Intake intake = cluster.get(0);
        intake.syncNanos = SECONDS.toNanos(30);
        cluster.store(cluster.createScans(5));

        cluster.runFor(Duration.ofSeconds(5));
        assertThat(intake.replica.getUnreadyReason()).isNull();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(intake.replica.getUnreadyReason()).contains("the disk does not answer");

        intake.syncNanos = MILLISECONDS.toNanos(1);
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(intake.replica.getUnreadyReason()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"write, write", "probe, read", "sweep, read"})
    void isUnreadyAndNoSourceWhileAnIdleDiskBlocks(String blockedWork, String operation) {
        cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(1));
        Intake intake = cluster.get(0);
        switch (blockedWork) {
            case "write" -> intake.syncNanos = SECONDS.toNanos(120);
            case "probe" -> intake.scrubNanos = SECONDS.toNanos(120);
            default -> {
                cluster.runFor(Duration.ofSeconds(2).plusNanos(ScanIndex.MAX_CACHE_IDLE_NANOS));
                intake.readNanos = SECONDS.toNanos(120);
                cluster.startRead(intake, cluster.createRetainedRange(), Duration.ZERO);
            }
        }

        cluster.runFor(Duration.ofSeconds(21));

        assertThat(intake.replica.getUnreadyReason())
                .isEqualTo("cannot " + operation + " scans: the disk does not answer");
        assertThat(intake.replica.describeHealth().getBytesByReadyGroupIdMap()).isEmpty();
        intake.syncNanos = MILLISECONDS.toNanos(1);
        intake.readNanos = MILLISECONDS.toNanos(1);
        intake.scrubNanos = MILLISECONDS.toNanos(1);
        cluster.runFor(Duration.ofMinutes(2));
        assertThat(intake.replica.getUnreadyReason()).isNull();
        assertThat(intake.replica.describeHealth().getBytesByReadyGroupIdMap()).containsOnlyKeys(0);
    }

    @Test
    void boundsItsMemoryWhileASyncIsBlockedAndRepairsWhatItDropped() {
        Intake intake = cluster.get(0);
        intake.syncNanos = SECONDS.toNanos(20);
        int rowCount = 0;
        while (intake.getMetric("storage_dropped_batches_total") < 3) {
            rowCount += cluster.store(cluster.createScans(5_000)).size();
        }

        assertThat(intake.getMetric("storage_written_rows_total")).isLessThan(rowCount);
        intake.syncNanos = MILLISECONDS.toNanos(1);
        cluster.runFor(Duration.ofSeconds(60));
        assertThat(intake.getMetric("storage_rows")).isEqualTo(rowCount);
    }

    @Test
    void answersReadsAfterStartingOnAFullDiskThatLacksRows() {
        Set<RowKey> keys = restartOnFullDiskWithout(10_000);

        assertThat(cluster.readKeys(0).equals(keys)).isTrue();
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("No space left on device");
        TestCluster.Listing listing = cluster.startRead(
                cluster.get(0),
                cluster.createRange(0, cluster.getTime().minusSeconds(60), cluster.getTime()),
                Duration.ofSeconds(2));
        cluster.get(0).disk.setCapacity(Long.MAX_VALUE);
        cluster.waitUntil(() -> listing.status == COMPLETE);
        assertThat(Set.copyOf(listing.keys).equals(keys)).isTrue();
        assertThat(cluster.get(0).getMetric("storage_rows")).isEqualTo(keys.size());
    }

    /** The witness reveals that the disk is old. */
    @Test
    void answersReadsOnAFullOldDiskButVouchesForNoPeerUntilItHasWrittenTheRows() {
        cluster.addWitness();
        cluster.restartAll();
        Set<RowKey> keys = restartOnFullDiskWithout(10_000);
        assertThat(cluster.readKeys(0).equals(keys)).isTrue();

        cluster.get(3).node.crash();
        cluster.restart(1, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(cluster.readStatus(1)).isEqualTo(UNAVAILABLE);
        cluster.get(0).disk.setCapacity(Long.MAX_VALUE);
        cluster.waitUntil(cluster.get(1)::isReady);
        assertThat(cluster.readKeys(1).equals(keys)).isTrue();
    }

    /** The disk is old, so its answer and that of the stopped peer would omit confirmed rows. See journal/bugs/full-disk-handoff.md. */
    @Test
    void leavesReadsToItsPeersWhileAFullDiskLacksMoreRowsThanItsMemoryHolds() {
        cluster.get(3).node.crash();
        Set<RowKey> keys = restartOnFullDiskWithout(100_000);

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("No space left on device");
        assertThat(List.of(1, 2)).allMatch(index -> cluster.readKeys(index).equals(keys));
        cluster.get(0).disk.setCapacity(Long.MAX_VALUE);
        cluster.waitUntil(cluster.get(0)::isReady);
        assertThat(cluster.readKeys(0).equals(keys)).isTrue();
    }

    @Test
    void answersReadsAfterStartingOnAFullDiskThatLacksMoreRowsThanItsMemoryHolds() {
        Set<RowKey> keys = restartOnFullDiskWithout(100_000);

        assertThat(cluster.readStatus(0)).isEqualTo(COMPLETE);
        assertThat(List.of(1, 2, 3)).allMatch(index -> cluster.readKeys(index).equals(keys));
        cluster.get(0).disk.setCapacity(Long.MAX_VALUE);
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(cluster.get(0).isReady()).isTrue();
        assertThat(cluster.readKeys(0).equals(keys)).isTrue();
    }

    /** The last peer has missed the rows that the old disk has lost, and the two are a read quorum. */
    @ParameterizedTest
    @CsvSource({"4, 3, false", "4, 3, true", "3, 2, true"})
    void answersReadsOnAFullOldDiskOnlyOnceEveryPeerHasWrittenItsRows(
            int replicaCount, int writeQuorum, boolean isPeerFull) {
        var group = new TestCluster(1, replicaCount, writeQuorum);
        group.waitUntilAllReady();
        MemoryDisk oldDisk = group.get(0).disk.copy();
        oldDisk.setCapacity(oldDisk.getUsedBytes());
        Intake peer = group.get(writeQuorum);
        List<RowKey> keys = new ArrayList<>(group.store(group.createScans(100_000)));
        group.runFor(Duration.ofSeconds(30));
        peer.disk.setCapacity(isPeerFull ? peer.disk.getUsedBytes() : Long.MAX_VALUE);
        keys.addAll(group.storeWithout(writeQuorum, group.createScans(1_000)));

        group.restart(0, oldDisk);
        if (isPeerFull) {
            group.runFor(Duration.ofSeconds(20));
            assertThat(group.readStatus(0)).isEqualTo(UNAVAILABLE);
            peer.disk.setCapacity(Long.MAX_VALUE);
        }
        group.waitUntil(() -> group.get(0).getMetric("storage_recovering_groups") == 0);

        assertThat(peer.getMetric("storage_rows")).isEqualTo(keys.size());
        assertThat(group.readStatus(0)).isEqualTo(COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersReadsAfterStartingOnAFullDiskWithADamagedSegment(boolean deleted) throws IOException {
        Cancellable isolation = cluster.network.isolate("intake-3");
        Set<RowKey> keys = restartOnFullDamagedDisk(deleted);
        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);

        isolation.cancel();
        cluster.waitUntil(() -> cluster.get(0).getMetric("storage_recovering_groups") == 0);

        assertThat(cluster.readKeys(3)).isEqualTo(keys);
        assertThat(cluster.readStatus(0)).isEqualTo(COMPLETE);
        cluster.waitUntil(cluster.restart(3, new MemoryDisk())::isReady);
        assertThat(cluster.readKeys(3)).isEqualTo(keys);
    }

    /** Known issue: a stopped or full peer may have missed the rows, so the node must not answer without them. */
    @ParameterizedTest
    @CsvSource({"4, 3, DOWN, true", "4, 3, DOWN, false", "4, 3, FULL, false", "2, 2, HEALTHY, false"})
    void answersReadsAfterStartingOnAFullDiskThatLacksRowsWhileAPeerIsDown(
            int replicaCount, int writeQuorum, PeerState peerState, boolean isDamaged) throws IOException {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        cluster.waitUntilAllReady();
        Intake peer = cluster.get(replicaCount - 1);
        switch (peerState) {
            case DOWN -> peer.node.crash();
            case FULL -> peer.disk.setCapacity(peer.disk.getUsedBytes());
            case HEALTHY -> {}
        }
        if (isDamaged) {
            restartOnFullDamagedDisk(/* deleted= */ false);
        } else {
            restartOnFullDiskWithout(100_000);
        }
        var status = cluster.readStatus(0);

        KnownIssue.expectFailure("UNAVAILABLE", () -> assertThat(status).isEqualTo(COMPLETE));
    }

    @Test
    void hasAReadQuorumAfterStartingOnFullDisksOfVeryDifferentSizes() {
        List<RowKey> keys = cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < 4; index++) {
            cluster.get(index).disk.setCapacity(cluster.get(index).disk.getUsedBytes() + (index == 3 ? 8 << 20 : 0));
        }
        assertThat(cluster.write(cluster.createScans(100_000))).isEqualTo("OUTCOME_UNKNOWN");

        List.of(0, 1, 2, 3).forEach(index -> cluster.restart(index, cluster.get(index).disk));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(List.of(0, 1, 2, 3))
                .allMatch(index -> cluster.readKeys(index).containsAll(keys));
    }

    @Test
    void keepsTheOnlyReplicasLastCommitWhenItsJournalPageAndItsUnsyncedPageAreLost() throws IOException {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = new HashSet<>(single.store(single.createScans(1)));
        keys.addAll(single.store(single.createScans(1)));
        MemoryDisk disk = single.get(0).disk;
        int journalEndOffset = new Journal(disk).readEntries().getLast().fileEndOffset();
        disk.write("journal", Blocks.alignToPage(journalEndOffset) - Disk.PAGE_BYTES, new byte[Disk.PAGE_BYTES]);
        disk.write(FIRST_SEGMENT, 0, new byte[disk.getLength(FIRST_SEGMENT)]);

        single.restartAll();

        assertThat(single.readKeys(0)).isEqualTo(keys);
    }

    /** The journal has the only copy of the rows. They must survive a restart at each stage. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersReadsAfterPowerLossOnAFullDisk(boolean freesSpace) {
        var single = new TestCluster(1, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = new HashSet<>(single.store(single.createScans(5)));
        keys.addAll(single.store(single.createScans(5)));
        MemoryDisk disk = single.get(0).disk;
        disk.delete(FIRST_SEGMENT);
        disk.setCapacity(disk.getUsedBytes());

        for (int startCount = 0; startCount < 2; startCount++) {
            single.restartAll();
            single.runFor(FileThresholds.DEFAULT.scrubInterval().plusSeconds(1));
            assertThat(single.readKeys(0)).isEqualTo(keys);
        }

        if (!freesSpace) {
            single.runFor(TestCluster.RETENTION.plusMillis(RetentionWindow.MAX_FUTURE_MILLIS));
            keys.clear();
            assertThat(disk.listFiles()).containsExactly("state-0", "state-1");
        }
        disk.setCapacity(Long.MAX_VALUE);
        keys.addAll(single.store(single.createScans(5)));
        disk.losePower(new SplittableRandom(1));
        single.restartAll();
        assertThat(single.readKeys(0)).isEqualTo(keys);
        assertThat(single.get(0).getMetric("storage_corruptions_total")).isZero();
    }

    /** The checkpoint of a start needs space if the journal is truncated, or was copied as a sparse file. */
    @Test
    void answersReadsAfterStartingOnAFullDiskWithATruncatedJournal() throws IOException {
        Set<RowKey> keys = new HashSet<>(cluster.store(cluster.createScans(5)));
        cluster.runFor(Duration.ofMillis(20));
        MemoryDisk disk = cluster.get(0).disk;
        byte[] firstPage = disk.read(Journal.FILE_NAME, 0, Disk.PAGE_BYTES);
        disk.delete(Journal.FILE_NAME);
        disk.write(Journal.FILE_NAME, 0, firstPage);
        disk.sync(Journal.FILE_NAME);
        disk.setCapacity(disk.getUsedBytes());

        cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
        disk.setCapacity(Long.MAX_VALUE);
        keys.addAll(cluster.storeWithout(1, cluster.createScans(5)));
        disk.losePower(new SplittableRandom(1));
        cluster.restartAll();
        assertThat(cluster.readKeys(0)).isEqualTo(keys);
        assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isZero();
    }

    /** A process is killed before it syncs a journal entry. The next cannot write the segment, and its merges skip the rows that it lists. */
    @ParameterizedTest
    @MethodSource("io.shunt.storage.RandomFaultTest#listSeeds")
    void keepsRowsThatWereRestoredInMemoryThroughPowerLoss(int seed) {
        var single = new TestCluster(seed, 1, 1);
        single.waitUntilAllReady();
        Set<RowKey> keys = new HashSet<>(single.store(single.createScans(5)));
        List<EncodedScan> scans = single.createScans(5);
        single.get(0).syncFails = true;
        assertThat(single.write(scans)).isEqualTo("OUTCOME_UNKNOWN");
        MemoryDisk disk = single.get(0).disk;

        single.restart(0, disk).unwritableFileName = FIRST_SEGMENT;
        single.waitUntilAllReady();
        keys.addAll(TestCluster.getKeys(scans));
        assertThat(single.readKeys(0)).isEqualTo(keys);
        disk.losePower(new SplittableRandom(seed));
        single.restartAll();

        assertThat(single.readKeys(0)).isEqualTo(keys);
    }

    private Set<RowKey> restartOnFullDamagedDisk(boolean deleted) throws IOException {
        Set<RowKey> keys = storeThreeBlocks(cluster);
        MemoryDisk disk = cluster.get(0).disk;
        damageFirstSegment(disk, deleted);
        disk.setCapacity(disk.getUsedBytes());
        cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(20));
        return keys;
    }

    /** The missing rows share their second with rows on the disk, so the cache cannot hold them. */
    private Set<RowKey> restartOnFullDiskWithout(int rowCount) {
        Instant time = cluster.getTime();
        Set<RowKey> keys = new HashSet<>(cluster.storeWithout(3, cluster.createScans(5)));
        MemoryDisk disk = cluster.get(0).disk.copy();
        disk.setCapacity(disk.getUsedBytes());
        keys.addAll(cluster.store(Stream.generate(() -> cluster.createScan(0, time))
                .limit(rowCount)
                .toList()));
        cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(5));
        return keys;
    }

    /** Stores three commits in the first segment, and one in the second, so that the journal cannot restore the first. */
    private static Set<RowKey> storeThreeBlocks(TestCluster cluster) {
        Set<RowKey> keys = new HashSet<>();
        for (int index = 0; index < 3; index++) {
            keys.addAll(cluster.store(cluster.createScans(5)));
            cluster.runFor(Duration.ofMillis(20));
        }
        cluster.runFor(SEGMENT_AGE);
        keys.addAll(cluster.store(cluster.createScans(5)));
        cluster.runFor(Duration.ofMillis(20));
        return keys;
    }

    private static void damageFirstSegment(MemoryDisk disk, boolean deleted) throws IOException {
        if (deleted) {
            disk.delete(FIRST_SEGMENT);
        } else {
            corruptSecondBlock(disk);
        }
    }

    private static void corruptSecondBlock(MemoryDisk disk) throws IOException {
        int offset = Blocks.getLength(disk.read(FIRST_SEGMENT, 0, Blocks.HEADER_BYTES), 0);
        disk.write(FIRST_SEGMENT, offset + 100, new byte[] {1, 2, 3});
    }
}
