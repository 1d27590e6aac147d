package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Blocks;
import io.shunt.storage.store.Journal;
import io.shunt.storage.store.ScanIndex;
import io.shunt.storage.store.Segment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadErrorTest {
    private static final String FIRST_SEGMENT = Segment.formatFileName(1);

    private final Set<RowKey> keys = new HashSet<>();
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({
        "1, 1, .*segment",
        "4, 3, .*segment",
        "1, 1, .*segment|journal",
        "4, 3, .*segment|journal",
        "2, 2, .*segment|journal",
        "4, 3, .*"
    })
    void answersAgainAfterAPassingReadErrorOnEveryReplica(int replicaCount, int writeQuorum, String filePattern) {
        startCluster(replicaCount, writeQuorum);
        cluster.runFor(Duration.ofNanos(ScanIndex.MAX_CACHE_IDLE_NANOS).plusSeconds(2));
        cluster.getIntakes().forEach(intake -> intake.unreadableFilePattern = filePattern);
        for (int index = 0; index < replicaCount; index++) {
            assertThat(cluster.readStatus(index)).isEqualTo(UNAVAILABLE);
            cluster.runFor(Duration.ofSeconds(5));
        }

        cluster.getIntakes().forEach(intake -> intake.unreadableFilePattern = "");
        cluster.waitUntilAllReady();

        for (int index = 0; index < replicaCount; index++) {
            assertThat(cluster.readKeys(index)).isEqualTo(keys);
        }
    }

    @ParameterizedTest
    @CsvSource({"4, 3, journal", "2, 2, journal", "4, 3, state-0", "1, 1, state-1"})
    void recoversWithOneUnreadableFile(int replicaCount, int writeQuorum, String fileName) throws IOException {
        startCluster(replicaCount, writeQuorum);
        loseUnsyncedPage();

        cluster.restart(0, cluster.get(0).disk).unreadableFilePattern = fileName;
        cluster.waitUntilAllReady();
        keys.addAll(cluster.storeWithout(3, cluster.createScans(1)));

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @Test
    void keepsTheOnlyReplicasUnreadableJournalUntilTheLossIsAccepted() throws IOException {
        startCluster(1, 1);
        loseUnsyncedPage();

        Intake intake = cluster.restart(0, cluster.get(0).disk);
        intake.unreadableFilePattern = Journal.FILE_NAME;
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(intake.replica.getUnreadyReason()).contains("cannot read file journal", "scans/accept-loss");
        assertThat(intake.disk.listFiles()).contains(Journal.FILE_NAME);
        intake.disk.write("accept-loss", 0, new byte[0]);
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(0)).isEmpty();
    }

    /** The second merge finds the rows in the first segment again, and copies nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noticesNewDamageToASegmentThatHasRegainedItsRows(boolean wasMissing) throws IOException {
        startCluster(4, 3);
        cluster.runFor(Duration.ofSeconds(8));
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(1));
        MemoryDisk disk = cluster.get(0).disk;
        byte[] content = disk.read(FIRST_SEGMENT, 0, disk.getLength(FIRST_SEGMENT));
        if (wasMissing) {
            disk.delete(FIRST_SEGMENT);
        }
        for (int segmentId : new int[] {1, 3, 1}) {
            cluster.restart(0, disk).unreadableFilePattern = Segment.formatFileName(segmentId);
            cluster.waitUntilAllReady();
            cluster.runFor(Duration.ofSeconds(1));
            disk.write(FIRST_SEGMENT, 0, content);

            assertThat(cluster.get(0).getMetric("storage_corruptions_total")).isEqualTo(1);
        }
    }

    /** The blocks have one size. The first becomes readable again, and the second is lost. */
    @Test
    void noticesOtherDamageOfTheSameSizeInARepairedSegment() throws IOException {
        cluster = new TestCluster(1, 1, 1);
        cluster.waitUntilAllReady();
        Instant time = cluster.getTime();
        for (int index = 0; index < 3; index++) {
            cluster.store(List.of(cluster.createScan(0, time)));
        }
        cluster.runFor(Duration.ofSeconds(8));
        cluster.store(cluster.createScans(1));
        MemoryDisk disk = cluster.get(0).disk;
        byte[] content = disk.read(FIRST_SEGMENT, 0, disk.getLength(FIRST_SEGMENT));
        disk.write(FIRST_SEGMENT, Blocks.HEADER_BYTES, new byte[8]);
        disk.write("accept-loss", 0, new byte[0]);
        cluster.restartAll();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.restartAll();
        assertThat(cluster.readKeys(0)).hasSize(3);

        disk.write(FIRST_SEGMENT, 0, content);
        disk.write(FIRST_SEGMENT, Blocks.getLength(content, 0) + Blocks.HEADER_BYTES, new byte[8]);
        cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
    }

    private void startCluster(int replicaCount, int writeQuorum) {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        cluster.waitUntilAllReady();
        keys.addAll(cluster.store(cluster.createScans(5)));
        cluster.runFor(Duration.ofSeconds(1));
    }

    /** Leaves the journal with the first replica's only copy of the rows. */
    private void loseUnsyncedPage() throws IOException {
        cluster.get(0).disk.write(FIRST_SEGMENT, 0, new byte[cluster.get(0).disk.getLength(FIRST_SEGMENT)]);
    }
}
