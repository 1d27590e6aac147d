package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.COMPLETE;
import static io.shunt.protocol.wire.ScanPage.Status.OUTSIDE_RETENTION;
import static io.shunt.protocol.wire.ScanPage.Status.PURGED_EARLY;
import static io.shunt.storage.TestCluster.RETENTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.retention.RetentionWindow;
import io.shunt.storage.store.Segment;
import io.shunt.storage.store.StateFiles;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrongClockTest {
    private TestCluster cluster = TestCluster.startDefault();

    /** A node that starts with a fast clock has no correct one of its own. */
    @ParameterizedTest
    @CsvSource({"4, 3, 1, false", "4, 3, 4, false", "4, 3, 1, true", "2, 2, 1, true", "1, 1, 1, true"})
    void purgesNoScanEarlyAfterAFastClockHasStoredAScanDatedAhead(
            int replicaCount, int writeQuorum, int fastClockCount, boolean startsFast) {
        startCluster(replicaCount, writeQuorum);
        for (int index = 0; index < fastClockCount; index++) {
            if (startsFast) {
                cluster.clockOffsetMillis = 100_000;
                cluster.restart(index, cluster.get(index).disk);
                cluster.clockOffsetMillis = 0;
            } else {
                cluster.get(index).node.getLoop().stepWallClock(600_000);
            }
        }
        cluster.waitUntilAllReady();
        List<RowKey> keys =
                cluster.store(List.of(cluster.createScan(0, cluster.getTime().plusSeconds(90))));

        cluster.runFor(RETENTION.plusSeconds(30));
        cluster.restartAll();

        for (int index = 0; index < replicaCount; index++) {
            assertThat(cluster.readKeys(index)).isEqualTo(Set.copyOf(keys));
        }
    }

    @Test
    void purgesAfterABoundedDelayBesideAPeerWithASlowClock() {
        startCluster(2, 2);
        cluster.store(cluster.createScans(1));
        cluster.get(1).node.getLoop().stepWallClock(-Duration.ofDays(1).toMillis());

        cluster.runFor(RETENTION.plusMillis(RetentionWindow.MAX_FUTURE_MILLIS).plusSeconds(5));

        assertThat(Segment.parseIds(cluster.get(0).disk.listFiles())).isEmpty();
    }

    /** Release 0.2.0 can have left such a watermark. */
    @ParameterizedTest
    @ValueSource(ints = {-10, 300})
    void neitherSpreadsNorVouchesForOneReplicasPrematureWatermark(int leadSeconds) throws IOException {
        List<RowKey> keys =
                cluster.store(List.of(cluster.createScan(0, cluster.getTime().minusSeconds(20))));
        cluster.get(0).node.crash();
        var files = new StateFiles(cluster.get(0).disk);
        files.write(files.read().getFirst().toBuilder()
                .setWatermarkSecond(cluster.getTime().getEpochSecond() + leadSeconds)
                .build());

        for (int index : List.of(0, 3, 2, 1)) {
            cluster.restart(index, cluster.get(index).disk);
            cluster.waitUntil(() -> cluster.get(index).replica.isGroupReady(0));
        }

        for (int index = 1; index < 4; index++) {
            assertThat(cluster.readUnexpiredRows(index).keys).isEqualTo(keys);
        }
        assertThat(cluster.readUnexpiredRows(0).status).isEqualTo(PURGED_EARLY);
    }

    @ParameterizedTest
    @CsvSource({"4, 3, P365D, true", "4, 3, P365D, false", "4, 3, PT30M, false", "1, 1, P1D, true", "1, 1, P1D, false"})
    void storesAndReadsScansAfterTheSiteTimeWasCorrected(
            int replicaCount, int writeQuorum, Duration error, boolean restarts) {
        startCluster(replicaCount, writeQuorum);
        cluster.store(cluster.createScans(1));
        setSiteError(error, true);
        Instant wrongTime = cluster.getTime().plus(error);
        cluster.store(List.of(cluster.createScan(0, wrongTime)));
        cluster.runFor(RETENTION.plusSeconds(10));
        assertThat(cluster.get(0).getMetric("storage_rows")).isZero();

        setSiteError(Duration.ZERO, restarts);
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(40));

        for (int startCount = 0; startCount < 2; startCount++) {
            for (int index = 0; index < replicaCount; index++) {
                assertThat(cluster.readKeys(index, createRecentRange(cluster.getTime())))
                        .isEqualTo(keys);
                assertThat(cluster.readUnexpiredRows(index).keys).isEqualTo(keys);
                assertThat(cluster.read(index, createRecentRange(wrongTime)).status)
                        .isEqualTo(PURGED_EARLY);
            }
            cluster.restartAll();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesReadsOfAPurgedPresentUntilItHasExpiredOrTheLossIsAccepted(boolean acceptsLoss) throws IOException {
        Duration error = Duration.ofMinutes(30);
        setSiteError(error, true);
        for (int minute = 0; minute < 40; minute++) {
            cluster.store(List.of(cluster.createScan(0, cluster.getTime().plus(error))));
            cluster.runFor(Duration.ofMinutes(minute < 8 ? 2 : 1));
        }

        setSiteError(Duration.ZERO, false);
        cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(cluster.read(0, createRecentRange(cluster.getTime().plusSeconds(59))).status)
                .isEqualTo(PURGED_EARLY);
        assertThat(cluster.readUnexpiredRows(0).status).isEqualTo(PURGED_EARLY);
        assertThat(cluster.get(0).replica.getUnreadyReason()).contains("were purged", "scans/accept-loss");
        if (acceptsLoss) {
            for (int index = 0; index < 4; index++) {
                cluster.get(index).disk.write("accept-loss", 0, new byte[0]);
                cluster.waitUntil(cluster.restart(index, cluster.get(index).disk)::isReady);
            }
            cluster.restartAll();
        } else {
            cluster.runFor(RETENTION.plusMillis(RetentionWindow.MAX_FUTURE_MILLIS));
        }
        List<RowKey> keys = cluster.storeWithout(3, cluster.createScans(1));
        assertThat(cluster.readKeys(0)).containsAll(keys);
        assertThat(cluster.readUnexpiredRows(0).status).isEqualTo(COMPLETE);
        assertThat(cluster.get(0).isReady()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4, 3", "1, 1"})
    void stillRefusesAnExpiredRangeAfterAStartWithASlowClock(int replicaCount, int writeQuorum) {
        startCluster(replicaCount, writeQuorum);
        cluster.store(cluster.createScans(1));
        ScanRange range = createRecentRange(cluster.getTime());
        cluster.runFor(RETENTION.plusSeconds(10));
        cluster.clockOffsetMillis = -Duration.ofDays(1).toMillis();
        cluster.restart(0, cluster.get(0).disk);
        cluster.waitUntilAllReady();

        assertThat(cluster.read(0, range).status).isIn(OUTSIDE_RETENTION, PURGED_EARLY);
        cluster.get(0).node.getLoop().stepWallClock(-cluster.clockOffsetMillis);
        assertThat(cluster.read(0, range).status).isEqualTo(OUTSIDE_RETENTION);
        assertThat(cluster.readUnexpiredRows(0).status).isEqualTo(COMPLETE);
    }

    @Test
    void refusalOfAResendByTheReplicasClocksIsTemporary() {
        startCluster(2, 2);
        cluster.clockOffsetMillis = -Duration.ofMinutes(20).toMillis();
        cluster.restartAll();
        List<Failure> failures = new ArrayList<>();

        cluster.coordinator.getLoop().execute(() -> {
            cluster.writer.writeWithinRetention(
                    cluster.createScans(1), Duration.ofSeconds(1).toNanos(), failures::add);
            cluster.writer.flush(0);
        });
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(failures).singleElement().satisfies(failure -> {
            assertThat(failure.getCode()).isEqualTo("OUTSIDE_RETENTION");
            assertThat(failure.getIsTemporary()).isTrue();
        });
    }

    @Test
    void formerPeersClockDelaysNoLoweringOfTheWatermark() {
        startCluster(2, 2);
        Duration error = Duration.ofDays(1);
        setSiteError(error, true);
        cluster.store(List.of(cluster.createScan(0, cluster.getTime().plus(error))));
        cluster.runFor(RETENTION.plusSeconds(10));
        for (int index : List.of(2, 3)) {
            cluster.addSpareNode(index);
            cluster.startChange(2, 0, index);
            cluster.announceTopology();
            cluster.waitUntilAllReady();
        }

        setSiteError(Duration.ZERO, false);

        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.waitUntil(cluster.get(0)::isReady);
        assertThat(cluster.readUnexpiredRows(0).keys).isEqualTo(keys);
    }

    @Test
    void lossThatExpiresOnAFastClockDropsNoNewScan() {
        startCluster(2, 2);
        cluster.store(cluster.createScans(1));
        cluster.restart(1, new MemoryDisk());
        cluster.clockOffsetMillis = 100_000;
        cluster.restart(0, new MemoryDisk());
        cluster.runFor(RETENTION.plusMillis(RetentionWindow.MAX_FUTURE_MILLIS).minusSeconds(10));
        List<RowKey> keys = cluster.store(cluster.createScans(1));
        cluster.runFor(Duration.ofSeconds(9));
        Instant expiredBefore = cluster.getTime().minus(RETENTION).plusSeconds(5);

        cluster.waitUntilAllReady();

        assertThat(cluster.get(0).getMetric("storage_watermark_seconds")).isBetween(1L, expiredBefore.getEpochSecond());
        assertThat(cluster.readUnexpiredRows(0).keys).isEqualTo(keys);
    }

    private void startCluster(int replicaCount, int writeQuorum) {
        cluster = new TestCluster(1, replicaCount, writeQuorum);
        cluster.waitUntilAllReady();
    }

    private ScanRange createRecentRange(Instant time) {
        return cluster.createRange(0, time.minusSeconds(60), time.plusSeconds(1));
    }

    private void setSiteError(Duration error, boolean restarts) {
        long stepMillis = error.toMillis() - cluster.clockOffsetMillis;
        cluster.clockOffsetMillis = error.toMillis();
        cluster.coordinator.getLoop().stepWallClock(stepMillis);
        cluster.getIntakes().forEach(intake -> intake.node.getLoop().stepWallClock(stepMillis));
        if (restarts) {
            cluster.restartAll();
        }
    }
}
