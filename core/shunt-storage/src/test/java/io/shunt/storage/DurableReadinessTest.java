package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ready replica has every row that it vouches for on its device. */
class DurableReadinessTest {
    /** The commit of this many scans is too large for the journal. */
    private static final int LARGE_SCAN_COUNT = 1_500;

    private final Set<RowKey> keys = new HashSet<>();
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void restartTrustsNoPageWhoseWriteBackHasFailed(boolean failsAfterRestart, boolean uncachedReadFails) {
        startCluster(1);
        keys.addAll(cluster.store(cluster.createScans(LARGE_SCAN_COUNT)));
        recoverWithFailedWriteBack(0, failsAfterRestart, uncachedReadFails);

        loseAllButDeviceOf(0, new SplittableRandom(1));

        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*", "journal|.*segment"})
    void refusesReadsAfterFilesAreDeletedUnderEveryReplica(String filePattern) {
        startCluster(1);
        cluster.store(cluster.createScans(5));
        cluster.runFor(Duration.ofSeconds(32));
        cluster.getIntakes().forEach(intake -> deleteFiles(intake.disk, filePattern));

        for (int round = 0; round < 3; round++) {
            assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
            assertThat(cluster.readStatus(1)).isEqualTo(UNAVAILABLE);
            cluster.runFor(Duration.ofSeconds(5));
        }
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("scans/accept-loss");
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("readiness.seeds", 15));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void readyReplicaSurvivesTheLossOfItsPeerAfterRandomDiskFaults(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        startCluster(seed);
        for (int step = 0; step < 8; step++) {
            keys.addAll(cluster.store(cluster.createScans(random.nextBoolean() ? 3 : LARGE_SCAN_COUNT)));
            int index = random.nextInt(2);
            MemoryDisk disk = cluster.get(index).disk;
            switch (random.nextInt(4)) {
                case 0 -> recoverWithFailedWriteBack(index, random.nextBoolean(), random.nextBoolean());
                case 1 -> {
                    cluster.runFor(Duration.ofSeconds(32));
                    deleteFiles(disk, random.nextBoolean() ? ".*" : "journal|.*segment");
                    assertThat(readAllRows(index).status).isEqualTo(UNAVAILABLE);
                }
                case 2 -> {
                    cluster.runFor(Duration.ofSeconds(32));
                    String name = Segment.formatFileName(
                            Segment.parseIds(disk.listFiles()).getLast());
                    deleteFiles(disk, "journal|" + name);
                    disk.write(name, 0, new byte[0]);
                    assertThat(readAllRows(index).status).isEqualTo(UNAVAILABLE);
                }
                default -> {
                    disk.corrupt(random);
                    cluster.restart(index, disk);
                }
            }
            cluster.waitUntilAllReady();
            loseAllButDeviceOf(index, random);
            assertThat(new HashSet<>(readAllRows(index).keys).equals(keys))
                    .as("has every row after step=%d", step)
                    .isTrue();
        }
    }

    private void startCluster(long seed) {
        cluster = new TestCluster(seed, 2, 2);
        cluster.waitUntilAllReady();
        cluster.setRetention(Duration.ofMinutes(20));
    }

    private void recoverWithFailedWriteBack(int index, boolean failsAfterRestart, boolean uncachedReadFails) {
        Intake intake = cluster.restart(index, new MemoryDisk());
        intake.writeBackFails = true;
        cluster.runFor(Duration.ofSeconds(3));
        Intake restarted = cluster.restart(index, intake.disk);
        restarted.writeBackFails = failsAfterRestart;
        restarted.uncachedReadFails = uncachedReadFails;
        cluster.runFor(Duration.ofSeconds(3));
        restarted.writeBackFails = false;
        restarted.uncachedReadFails = false;
        cluster.waitUntilAllReady();
    }

    private void loseAllButDeviceOf(int index, SplittableRandom random) {
        cluster.get(index).node.powerOff();
        cluster.get(index).disk.losePower(random);
        cluster.restart(1 - index, new MemoryDisk());
        cluster.start(index, cluster.get(index).disk);
        cluster.waitUntilAllReady();
    }

    private TestCluster.Listing readAllRows(int index) {
        return cluster.read(
                index,
                cluster.createRange(
                        0,
                        cluster.getTime().minus(Duration.ofMinutes(19)),
                        cluster.getTime().plusSeconds(1)));
    }

    private static void deleteFiles(MemoryDisk disk, String filePattern) {
        disk.listFiles().stream().filter(name -> name.matches(filePattern)).forEach(disk::delete);
    }
}
