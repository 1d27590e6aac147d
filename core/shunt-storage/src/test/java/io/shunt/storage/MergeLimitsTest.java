package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.DigestPage;
import io.shunt.protocol.wire.DigestQuery;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.protocol.wire.RowDigest;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.row.Bytes;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.store.GroupBuckets;
import io.shunt.storage.store.ScanIndex;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergeLimitsTest {
    private final TestCluster cluster = TestCluster.startDefault();

    @Test
    void copiesRowsOfOnlyAFewGroupsAtATime() {
        for (int station = 4; station < 12; station++) {
            cluster.addStation(station, 0, 1, 2);
            cluster.waitUntilAllReady();
            cluster.store(List.of(cluster.createScan(station, cluster.getTime())));
        }
        Set<Integer> copyingGroupIds = new HashSet<>();
        var heldRequests = cluster.network.hold((sender, _, envelope) -> {
            RepairRequest request = envelope.getStorage().getRepairRequest();
            boolean isHeld = sender.equals("intake-0") && request.hasRowQuery();
            if (isHeld) {
                copyingGroupIds.add(request.getGroupId());
            }
            return isHeld;
        });

        Intake intake = cluster.restart(0, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(copyingGroupIds).hasSize(2);
        heldRequests.cancel();
        cluster.waitUntilAllReady();
        assertThat(intake.getMetric("storage_rows")).isEqualTo(8);
    }

    @Test
    void recoversFromPeersWhoseSlowDisksAreSaturatedBySweeps() {
        cluster.store(cluster.createScans(3_000));
        cluster.runFor(Duration.ofNanos(ScanIndex.MAX_CACHE_IDLE_NANOS).plusSeconds(2));
        List<Intake> peers = List.of(cluster.get(1), cluster.get(2), cluster.get(3));
        peers.forEach(peer -> peer.readNanos = MILLISECONDS.toNanos(50));
        Intake intake = cluster.restart(0, new MemoryDisk());

        for (int step = 0; step < 100 && !intake.isReady(); step++) {
            for (int count = 0; count < 200; count++) {
                peers.forEach(peer -> peer.replica.read(cluster.createRetainedRange(), _ -> {}));
            }
            cluster.runFor(Duration.ofMillis(100));
        }

        assertThat(cluster.readKeys(0)).hasSize(3_000);
    }

    /** Each replica copies from another, so a row that arrives meanwhile is in each log again and again. */
    @Test
    void copiesNoRowAroundACycleOfReplicasThatRestartTogether() {
        Instant time = cluster.getTime();
        Set<RowKey> keys = new HashSet<>();
        for (int index = 0; index < 4; index++) {
            keys.addAll(cluster.storeWithout(index, createScans(time, 3_000)));
        }

        for (int index = 0; index < 4; index++) {
            cluster.restart(index, cluster.get(index).disk).readNanos = MILLISECONDS.toNanos(20);
        }
        for (int count = 0; count < 20; count++) {
            keys.addAll(cluster.store(createScans(time, 2_000)));
        }
        cluster.runFor(Duration.ofSeconds(5));

        for (int index = 0; index < 4; index++) {
            assertThat(cluster.get(index).getMetric("storage_rows")).isLessThanOrEqualTo(2L * keys.size());
            assertThat(cluster.readKeys(index).equals(keys)).isTrue();
        }
    }

    @Test
    void recoversWhileThePeersLogsGrowFasterThanTheyAreRead() {
        Instant time = cluster.getTime();
        cluster.store(createScans(time, 10_000));
        cluster.restartAll();
        cluster.storeWithout(0, createScans(time, 1));
        List.of(1, 2, 3).forEach(index -> cluster.get(index).readNanos = MILLISECONDS.toNanos(100));

        Intake intake = cluster.restart(0, cluster.get(0).disk);
        for (int count = 0; count < 60 && !intake.isReady(); count++) {
            cluster.storeWithout(0, createScans(time, 5_000));
            cluster.runFor(Duration.ofMillis(100));
        }

        assertThat(intake.isReady()).isTrue();
    }

    /** Each query of a merge reads every block with one of its late rows. See journal/bugs/late-scans-slow-recovery.md. */
    @Test
    void readsALogWithLateScansOnceToLoadItAndOnceForEachMergedPeer() {
        for (int batchIndex = 0; batchIndex < 300; batchIndex++) {
            if (batchIndex == 260) {
                cluster.get(0).node.crash();
            }
            Instant now = cluster.getTime();
            cluster.store(IntStream.range(0, 2_000)
                    .mapToObj(index -> cluster.createScan(0, now.minusSeconds(index % 17 == 0 ? index % 60 : 0)))
                    .toList());
            cluster.runFor(Duration.ofMillis(100));
        }

        Intake intake = cluster.start(0, cluster.get(0).disk);
        cluster.waitUntil(intake::isReady);

        assertThat(intake.getMetric("storage_rows")).isEqualTo(600_000);
        double passCount = (double) intake.readBytes / intake.getMetric("storage_disk_bytes");
        assertThat(passCount).as("passes over the log").isLessThanOrEqualTo(3);
    }

    @Test
    void comparesALongRetentionInPagesOfBoundedSize() {
        var peerBuckets = new GroupBuckets();
        var localBuckets = new GroupBuckets();
        List<Long> missingSeconds = new ArrayList<>();
        for (long second = 5; second < Duration.ofDays(30).toSeconds(); second += 50) {
            peerBuckets.openBucket(second).rowCount = 1;
            if (second % 7 == 0 || second / 100_000 % 3 == 1) {
                missingSeconds.add(second);
            } else {
                localBuckets.openBucket(second).rowCount = 1;
            }
        }
        List<Long> differingSeconds = new ArrayList<>();

        for (long fromSecond = 0; fromSecond != Long.MAX_VALUE; ) {
            DigestQuery query = Digests.createQuery(localBuckets, fromSecond, Long.MAX_VALUE, false);
            DigestPage page = Digests.answerQuery(peerBuckets, query, 0);
            assertThat(query.getSerializedSize()).isLessThan(4 << 10);
            page.getSecondDigestsList().stream()
                    .map(RowDigest::getFirstSecond)
                    .filter(second -> localBuckets.findBucket(second) == null)
                    .forEach(differingSeconds::add);
            fromSecond = page.getToSecond();
        }

        assertThat(differingSeconds).isEqualTo(missingSeconds);
    }

    @Test
    void countsFreeChunksAgainstTheLimitOfTheCache() {
        var index = new ScanIndex(cluster.get(0).node.getLoop());
        var row = new RowBuffer();
        row.reserve(1_000);
        Bytes.putInt(row.getArray(), 0, 1_000);
        for (int count = 0; count < 60_000; count++) {
            if (count == 30_000) {
                index.removeBefore(1);
            }
            // A burst in one second, and then a backfill of one row a second.
            Bytes.putLong(row.getArray(), 20, count);
            index.addRow(index.openBucket(0, count < 30_000 ? 0 : count, /* mayCache= */ true), row.getArray(), 0);
        }

        assertThat(index.getCacheBytes() + index.memory.getFreeBytes()).isLessThan(ScanIndex.MAX_CACHE_BYTES * 9 / 8);
    }

    private List<EncodedScan> createScans(Instant time, int count) {
        return Stream.generate(() -> cluster.createScan(0, time)).limit(count).toList();
    }
}
