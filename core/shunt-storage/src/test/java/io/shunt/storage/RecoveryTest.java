package io.shunt.storage;

import static io.shunt.protocol.wire.ScanPage.Status.UNAVAILABLE;
import static io.shunt.storage.TestCluster.COORDINATOR_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.RepairReply;
import io.shunt.protocol.wire.RepairRequest;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.ScanIndex;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final Duration REPAIR_ROUNDS = Duration.ofNanos(5 * GroupReplica.REPAIR_INTERVAL_NANOS);

    private final TestCluster cluster = TestCluster.startDefault();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void answersNoReadUntilItHasMergedAfterAnEmptyOrOldDisk(boolean empty) {
        Set<RowKey> keys = new HashSet<>(cluster.store(cluster.createScans(5)));
        MemoryDisk disk = empty ? new MemoryDisk() : cluster.get(0).disk.copy();
        keys.addAll(cluster.storeWithout(1, cluster.createScans(5)));
        Cancellable partition = cluster.network.partition(List.of("intake-0"), List.of("intake-2", "intake-3"));

        Intake intake = cluster.restart(0, disk);
        cluster.runFor(Duration.ofSeconds(4));

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        assertThat(intake.replica.getUnreadyReason()).contains("group 0: 1 of 3 peers have answered and 1 are merged");
        assertThat(intake.getMetric("storage_recovering_groups")).isEqualTo(1);
        partition.cancel();
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(0)).isEqualTo(keys);
        assertThat(intake.getMetric("storage_repaired_rows_total")).isEqualTo(empty ? 10 : 5);
    }

    @Test
    void acknowledgesWritesWhileItIsStillMerging() {
        Set<RowKey> keys = new HashSet<>(cluster.store(cluster.createScans(5)));
        cluster.get(3).node.crash();
        Cancellable heldPages = cluster.network.hold(
                (_, _, envelope) -> envelope.getStorage().getRepairReply().hasRowPage());
        cluster.restart(0, new MemoryDisk());
        cluster.runFor(Duration.ofMillis(20));
        assertThat(cluster.get(0).replica.getUnreadyReason()).endsWith("0 rows are copied and about 5 remain");

        keys.addAll(cluster.store(cluster.createScans(5)));

        assertThat(cluster.readStatus(0)).isEqualTo(UNAVAILABLE);
        heldPages.cancel();
        cluster.waitUntil(cluster.get(0)::isReady);
        assertThat(cluster.readKeys(0)).isEqualTo(keys);
    }

    @Test
    void discardsAnAcknowledgementWhoseSenderHasSinceRecoveredWithoutTheRow() {
        assertLostAcknowledgementIsDiscarded(() -> {});
    }

    @Test
    void remembersAPeersIncarnationThroughPowerLoss() {
        assertLostAcknowledgementIsDiscarded(() -> {
            // Only intake-1 and intake-2 know the incarnation now.
            cluster.get(0).node.powerOff();
            for (int index = 1; index <= 2; index++) {
                cluster.get(index).disk.losePower(new SplittableRandom(1));
                cluster.restart(index, cluster.get(index).disk);
            }
        });
    }

    /** Node 0 acknowledges, loses its disk and merges from 1 and 2; the write then reaches 1 and 3. */
    private void assertLostAcknowledgementIsDiscarded(Runnable afterMerge) {
        cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-2"));
        cluster.network.partition(List.of("intake-0"), List.of("intake-3"));
        Cancellable delay = cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-1", "intake-3"));
        List<EncodedScan> scans = cluster.createScans(1);
        Write write = cluster.startWrite(scans, Duration.ofSeconds(30));
        cluster.runFor(Duration.ofMillis(20));
        Cancellable retriesDropped = cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-0"));
        cluster.restart(0, new MemoryDisk());
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(0)).isEmpty();
        afterMerge.run();

        delay.cancel();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(cluster.readKeys(1)).hasSize(1);
        assertThat(cluster.readKeys(3)).hasSize(1);
        assertThat(write.outcome).isNull();
        cluster.restart(0, cluster.get(0).disk);
        retriesDropped.cancel();
        cluster.waitUntil(() -> write.outcome != null);
        assertThat(write.outcome).isEqualTo("CONFIRMED");
    }

    @Test
    void acknowledgesADuplicateOnlyAfterTheFirstCopyIsSynced() {
        cluster.getIntakes().forEach(intake -> intake.syncNanos = MILLISECONDS.toNanos(500));
        List<EncodedScan> scans = cluster.createScans(1);
        cluster.startWrite(scans, Duration.ofSeconds(5));
        cluster.runFor(Duration.ofMillis(50));

        Write duplicate = cluster.startWrite(scans, Duration.ofSeconds(5));

        cluster.runFor(Duration.ofMillis(440));
        assertThat(duplicate.outcome).isNull();
        cluster.runFor(Duration.ofMillis(30));
        assertThat(duplicate.outcome).isEqualTo("CONFIRMED");
    }

    @Test
    void recoversAWholeGroupAfterPowerLossWithOneMachineDeadAndOneDiskEmpty() {
        Set<RowKey> keys = new HashSet<>();
        for (int index = 0; index < 4; index++) {
            keys.addAll(cluster.storeWithout(index, cluster.createScans(3)));
        }
        for (Intake intake : cluster.getIntakes()) {
            intake.node.powerOff();
            intake.disk.losePower(new SplittableRandom(1));
        }

        List<Intake> survivors = List.of(
                cluster.start(0, new MemoryDisk()),
                cluster.start(1, cluster.get(1).disk),
                cluster.start(2, cluster.get(2).disk));
        cluster.waitUntil(() -> survivors.stream().allMatch(Intake::isReady));

        assertThat(List.of(0, 1, 2))
                .allSatisfy(index -> assertThat(cluster.readKeys(index)).isEqualTo(keys));
        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("CONFIRMED");
    }

    @Test
    void waitsForTheOnlyCopyWhenTwoDisksAreEmpty() {
        List<RowKey> keys = cluster.storeWithout(2, cluster.createScans(1));
        Cancellable partition = cluster.network.isolate("intake-3");
        cluster.restart(0, new MemoryDisk());
        cluster.restart(1, new MemoryDisk());
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(List.of(cluster.readStatus(0), cluster.readStatus(1))).containsOnly(UNAVAILABLE);
        partition.cancel();
        cluster.waitUntilAllReady();
        assertThat(cluster.readKeys(0)).containsAll(keys);
        assertThat(cluster.readKeys(1)).containsAll(keys);
    }

    @Test
    void refusesReadsAfterThreeEmptyDisksAlsoAfterAnotherRestart() {
        cluster.storeWithout(3, cluster.createScans(1));
        List<MemoryDisk> disks = List.of(new MemoryDisk(), new MemoryDisk(), new MemoryDisk());

        for (int startCount = 0; startCount < 2; startCount++) {
            IntStream.range(0, 3).forEach(index -> cluster.restart(index, disks.get(index)));
            cluster.runFor(Duration.ofSeconds(10));

            assertThat(List.of(0, 1, 2)).allMatch(index -> cluster.readStatus(index) == UNAVAILABLE);
            assertThat(cluster.get(0).replica.getUnreadyReason()).contains("this disk is empty or old");
        }
    }

    @Test
    void startsANewGroupWithOneMachineDead() {
        var newCluster = new TestCluster(1, 4, 3);
        newCluster.get(3).node.crash();

        newCluster.waitUntil(() ->
                IntStream.range(0, 3).allMatch(index -> newCluster.get(index).isReady()));

        List<RowKey> keys = newCluster.store(newCluster.createScans(1));
        assertThat(newCluster.readKeys(0)).containsExactlyElementsOf(keys);
    }

    @Test
    void refusesAMergesCursorAfterARestart() {
        Set<RowKey> keys = Set.copyOf(cluster.store(cluster.createScans(10_000)));
        List<Long> heldRequestIds = new ArrayList<>();
        Cancellable heldRequests = cluster.network.hold((sender, _, envelope) -> {
            RepairRequest request = envelope.getStorage().getRepairRequest();
            return sender.equals("intake-0")
                    && request.getRowQuery().hasCursor()
                    && heldRequestIds.add(request.getRequestId());
        });
        cluster.restart(0, new MemoryDisk());
        cluster.waitUntil(() -> !heldRequestIds.isEmpty());
        cluster.restart(1, cluster.get(1).disk);
        cluster.waitUntil(() -> heldRequestIds.size() == 3);
        List<RepairReply> replies = new ArrayList<>();
        cluster.network.observe(
                (_, _, envelope) -> replies.add(envelope.getStorage().getRepairReply()));

        heldRequests.cancel();
        cluster.waitUntilAllReady();

        assertThat(replies.stream()
                        .filter(reply -> heldRequestIds.contains(reply.getRequestId()))
                        .map(RepairReply::getResultCase))
                .containsOnly(RepairReply.ResultCase.RESULT_NOT_SET);
        assertThat(cluster.readKeys(0).equals(keys)).isTrue();
    }

    @Test
    void repairsMissedRowsInTheBackground() {
        List<RowKey> keys = cluster.storeWithout(0, cluster.createScans(5));
        assertThat(cluster.readKeys(0)).isEmpty();

        cluster.runFor(REPAIR_ROUNDS);

        assertThat(cluster.readKeys(0)).isEqualTo(Set.copyOf(keys));
    }

    @Test
    void stopsFetchingASecondThatDiffersOnlyByADuplicate() {
        List<EncodedScan> scans = cluster.createScans(5);
        cluster.store(scans);
        cluster.runFor(Duration.ofNanos(ScanIndex.MAX_CACHE_IDLE_NANOS).plusSeconds(2));
        cluster.storeWithout(0, scans);
        cluster.runFor(REPAIR_ROUNDS);
        List<String> fetchers = new ArrayList<>();
        cluster.network.drop((sender, _, envelope) ->
                envelope.getStorage().getRepairRequest().hasRowQuery() && !fetchers.add(sender));

        cluster.runFor(Duration.ofSeconds(35));

        assertThat(fetchers).isEmpty();
        assertThat(cluster.getIntakes())
                .extracting(intake -> intake.getMetric("storage_rows"))
                .containsExactly(5L, 10L, 10L, 10L);
    }

    @Test
    void repairsAFewRowsOfEverySecondWithoutReadingThoseSeconds() {
        Instant now = cluster.getTime();
        for (int age = 100; age > 0; age--) {
            Instant time = now.minusSeconds(age);
            cluster.store(IntStream.range(0, 500)
                    .mapToObj(id -> EncodedScan.of(Scan.builder("intake-0", "" + id, time, "P".repeat(700))
                            .build()))
                    .toList());
        }
        cluster.runFor(Duration.ofMillis(50));
        List<RowKey> missedKeys = cluster.storeWithout(
                0,
                IntStream.rangeClosed(1, 100)
                        .mapToObj(age -> cluster.createScan(0, now.minusSeconds(age)))
                        .toList());
        long loadedBytes = cluster.get(1).disk.getUsedBytes();

        cluster.restartAll();

        assertThat(cluster.getIntakes()).allMatch(intake -> intake.readBytes - loadedBytes < loadedBytes);
        assertThat(cluster.getIntakes()).allMatch(intake -> intake.getMetric("storage_rows") == 50_100);
        assertThat(cluster.readKeys(0).containsAll(missedKeys)).isTrue();
    }

    /** The missed rows are too far from the end of the log for a {@link TailComparison}. */
    @Test
    void mergesASecondWithMoreRowsThanItsKeySetHolds() {
        Instant time = cluster.getTime();
        Supplier<EncodedScan> scanSource = () -> cluster.createScan(0, time);
        List<RowKey> missedKeys =
                cluster.storeWithout(0, Stream.generate(scanSource).limit(20).toList());
        cluster.store(
                Stream.generate(scanSource).limit(Merge.MAX_LOCAL_KEY_COUNT + 1).toList());
        cluster.runFor(Duration.ofSeconds(1));

        Intake intake = cluster.restart(0, cluster.get(0).disk);
        cluster.waitUntilAllReady();

        assertThat(cluster.readKeys(0).containsAll(missedKeys)).isTrue();
        assertThat(intake.getMetric("storage_rows")).isEqualTo(Merge.MAX_LOCAL_KEY_COUNT + 21);
    }

    @Test
    void mergesMoreSecondsThanOneDigestPageHolds() {
        cluster.setRetention(Duration.ofDays(1));
        cluster.store(IntStream.range(0, 10_000)
                .mapToObj(age -> cluster.createScan(0, cluster.getTime().minusSeconds(age)))
                .toList());

        Intake intake = cluster.restart(0, new MemoryDisk());
        cluster.waitUntilAllReady();

        assertThat(intake.getMetric("storage_rows")).isEqualTo(10_000);
    }
}
