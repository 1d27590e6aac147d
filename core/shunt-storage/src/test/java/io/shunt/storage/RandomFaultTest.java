package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.storage.TestCluster.Intake;
import io.shunt.storage.TestCluster.Listing;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.disk.MemoryDisk;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks P8 under random faults: any R complete lists hold every retained scan that was confirmed before they were
 * requested. At most one disk is bad at a time. {@code -Dstorage.seedCount=N} runs more seeds.
 */
class RandomFaultTest {
    private static final int[][] QUORUMS = {{4, 3}, {4, 3}, {3, 2}, {5, 3}};
    private static final int[][] CHANGED_QUORUMS = {{4, 3}, {4, 3}, {6, 4}, {3, 2}, {5, 3}, {2, 2}};
    private static final Duration STEP = Duration.ofMillis(50);
    private static final int STEP_COUNT = 4_000;

    private record PendingWrite(Write write, List<EncodedScan> scans) {}

    private record Sweep(Set<RowKey> expectedKeys, List<Listing> listings, int readQuorum, Instant startTime) {}

    private final List<EncodedScan> confirmedScans = new ArrayList<>();
    private final List<PendingWrite> pendingWrites = new ArrayList<>();
    private final List<Sweep> sweeps = new ArrayList<>();
    private final Map<Integer, MemoryDisk> oldDisks = new HashMap<>();
    private final Map<Integer, MemoryDisk> stoppedDisks = new TreeMap<>();
    private final List<Cancellable> transientFaults = new ArrayList<>();
    private SplittableRandom random;
    private TestCluster cluster;
    private int stationCount;
    private int nodeCount;
    private boolean abandonsMembers;
    /** The node whose disk lost rows and that has not recovered since, or -1. */
    private int badDiskIndex = -1;

    private int checkedSweepCount;

    static IntStream listSeeds() {
        return IntStream.range(Integer.getInteger("storage.firstSeed", 0), Integer.getInteger("storage.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadQuorumHoldsEveryConfirmedScan(int seed) {
        runFaults(seed, /* changesMembers= */ false);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadQuorumHoldsEveryConfirmedScanWhileTheMembersChange(int seed) {
        runFaults(seed, /* changesMembers= */ true);
        assertThat(cluster.getGroup().getEpoch()).isPositive();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReadQuorumHoldsEveryConfirmedScanWhileChangesAreCompletedWithoutJoiningMembers(int seed) {
        abandonsMembers = true;
        runFaults(seed, /* changesMembers= */ true);
    }

    private void runFaults(int seed, boolean changesMembers) {
        random = new SplittableRandom(seed);
        int[] quorum = QUORUMS[seed % QUORUMS.length];
        stationCount = quorum[0];
        nodeCount = changesMembers ? 7 : stationCount;
        cluster = new TestCluster(seed, quorum[0], quorum[1]);
        IntStream.range(stationCount, nodeCount).forEach(cluster::addSpareNode);
        cluster.network.setLossProbability(random.nextDouble(0.2));
        cluster.network.setDuplicationProbability(random.nextDouble(0.1));
        cluster.network.setReordering(random.nextDouble(0.2), Duration.ofMillis(random.nextInt(1, 3_000)));

        for (int step = 0; step < STEP_COUNT; step++) {
            startWrite();
            if (random.nextInt(20) == 0) {
                injectFault();
            }
            if (random.nextInt(10) == 0) {
                startSweep(Duration.ofMillis(random.nextLong(random.nextBoolean() ? 5_000 : 100_000)));
            }
            if (changesMembers && random.nextInt(30) == 0) {
                changeMembers();
            }
            cluster.runFor(STEP);
            collectOutcomes();
        }
        assertThat(checkedSweepCount).as("sweeps with a read quorum").isPositive();

        assertRecoveryAfterFaultsEnd();
    }

    private void assertRecoveryAfterFaultsEnd() {
        cluster.network.setLossProbability(0);
        cluster.network.setReordering(0, Duration.ZERO);
        endTransientFaults();
        startStoppedNodes();
        cluster.runFor(Duration.ofSeconds(15));
        collectOutcomes();
        assertThat(pendingWrites).isEmpty();
        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("CONFIRMED");
        cluster.runFor(Duration.ofSeconds(60));
        ScanRange range = cluster.createRetainedRange();
        Set<RowKey> expectedKeys = getConfirmedKeys(ScanCodec.decodeTime(range.getFrom()));
        assertThat(cluster.getGroup().hasChange())
                .as(() -> "a pending change of %s, whose nodes report %s"
                        .formatted(
                                cluster.getGroup(),
                                cluster.getIntakes().stream()
                                        .map(intake ->
                                                intake.replica.getUnreadyReason() + " " + intake.replica.listCopies())
                                        .toList()))
                .isFalse();
        for (int index : streamMemberIndexes().toArray()) {
            assertThat(new HashSet<>(cluster.readKeys(index, range)))
                    .as("intake-%d after repair", index)
                    .containsAll(expectedKeys);
        }
    }

    private void startWrite() {
        List<EncodedScan> scans = new ArrayList<>();
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            long ageMillis = random.nextInt(10) == 0 ? random.nextLong(-10_000, 90_000) : 0;
            scans.add(cluster.createScan(
                    random.nextInt(stationCount), cluster.getTime().minusMillis(ageMillis)));
        }
        if (!pendingWrites.isEmpty() && random.nextInt(10) == 0) {
            scans = pendingWrites.get(random.nextInt(pendingWrites.size())).scans();
        }
        pendingWrites.add(new PendingWrite(cluster.startWrite(scans, Duration.ofSeconds(10)), scans));
    }

    private void startSweep(Duration window) {
        Instant from = cluster.getTime().minus(window);
        ScanRange range = cluster.createRange(0, from, cluster.getTime().plusSeconds(60));
        List<Listing> listings = streamMemberIndexes()
                .mapToObj(cluster::get)
                .filter(intake -> !intake.node.getLoop().isStopped()
                        && !intake.node.getLoop().isPaused())
                .map(intake -> cluster.startRead(intake, range, STEP))
                .toList();
        sweeps.add(
                new Sweep(getConfirmedKeys(from), listings, cluster.getGroup().getReadQuorum(), cluster.getTime()));
    }

    private Set<RowKey> getConfirmedKeys(Instant from) {
        return confirmedScans.stream()
                .filter(scan -> !scan.scannedAt().isBefore(from))
                .map(EncodedScan::key)
                .collect(Collectors.toSet());
    }

    private void collectOutcomes() {
        pendingWrites.removeIf(pending -> {
            if ("CONFIRMED".equals(pending.write().outcome)) {
                confirmedScans.addAll(pending.scans());
            }
            return pending.write().outcome != null;
        });
        while (!sweeps.isEmpty() && sweeps.getFirst().startTime().plusSeconds(1).isBefore(cluster.getTime())) {
            checkSweep(sweeps.removeFirst());
        }
        if (badDiskIndex >= 0 && cluster.get(badDiskIndex).isReady()) {
            badDiskIndex = -1;
        }
    }

    /** Every choice of R complete lists covers a key if and only if fewer than R of them lack it. */
    private void checkSweep(Sweep sweep) {
        assertThat(sweep.listings()).noneMatch(listing -> listing.status == ScanPage.Status.OUTSIDE_RETENTION);
        List<HashSet<RowKey>> lists = sweep.listings().stream()
                .filter(listing -> listing.status == ScanPage.Status.COMPLETE)
                .map(listing -> new HashSet<>(listing.keys))
                .toList();
        if (lists.size() >= sweep.readQuorum()) {
            checkedSweepCount++;
            assertThat(sweep.expectedKeys().stream()
                            .filter(key -> lists.stream()
                                            .filter(list -> !list.contains(key))
                                            .count()
                                    >= sweep.readQuorum()))
                    .as("confirmed keys that a read quorum lacks at %s", sweep.startTime())
                    .isEmpty();
        }
    }

    private IntStream streamMemberIndexes() {
        return IntStream.range(0, nodeCount)
                .filter(index -> cluster.getGroup().getReplicasList().contains(TestCluster.getId(index)));
    }

    /** Replaces up to two members, draws new quorums, and cuts one node off from the catalog. */
    private void changeMembers() {
        ReplicaGroup group = cluster.getGroup();
        int[] quorum = CHANGED_QUORUMS[random.nextInt(CHANGED_QUORUMS.length)];
        List<String> sourceIds = GroupChanges.listCompleteMembers(group);
        int minKeptCount = Math.max(group.getReadQuorum(), quorum[0] - quorum[1] + 1);
        // Superseding a change without a spare source counts as the loss of a disk.
        if (minKeptCount > Math.min(quorum[0], sourceIds.size())
                || (group.hasChange() && (sourceIds.size() == group.getReadQuorum() || random.nextInt(8) != 0))) {
            return;
        }
        List<Integer> indexes = IntStream.range(0, nodeCount).boxed().collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(indexes, random);
        Stream<Integer> keptIndexes = indexes.stream()
                .filter(index -> sourceIds.contains(TestCluster.getId(index)))
                .limit(Math.max(minKeptCount, quorum[0] - random.nextInt(3)));
        cluster.startChange(
                quorum[1],
                Stream.concat(keptIndexes, indexes.stream())
                        .distinct()
                        .limit(quorum[0])
                        .mapToInt(Integer::intValue)
                        .toArray());
        String staleId =
                random.nextInt(8) == 0 ? TestCluster.COORDINATOR_ID : TestCluster.getId(random.nextInt(nodeCount));
        cluster.nodeIdsWithoutCatalog.add(staleId);
        if (abandonsMembers) {
            cluster.failedNodeIds.addAll(List.of(staleId, TestCluster.getId(random.nextInt(nodeCount))));
        }
        cluster.announceTopology();
        transientFaults.add(() -> {
            cluster.nodeIdsWithoutCatalog.remove(staleId);
            cluster.failedNodeIds.clear();
            cluster.announceTopology();
        });
    }

    private void injectFault() {
        int index = random.nextInt(nodeCount);
        Intake intake = cluster.get(index);
        String id = TestCluster.getId(index);
        switch (random.nextInt(20)) {
            case 0 -> stopNode(index);
            case 1 -> {
                IntStream.range(0, nodeCount).forEach(this::stopNode);
                stoppedDisks.values().forEach(disk -> disk.losePower(random));
                startStoppedNodes();
            }
            case 2, 3, 4 -> damageDisk(index);
            case 5 -> oldDisks.put(index, intake.disk.copy());
            case 6, 7 ->
                transientFaults.add(cluster.network.partition(List.of(id), List.of(TestCluster.COORDINATOR_ID)));
            case 8 ->
                transientFaults.add(
                        cluster.network.partition(List.of(id), List.of(TestCluster.getId(random.nextInt(nodeCount)))));
            case 9 -> transientFaults.add(cluster.network.hold((sender, _, _) -> sender.equals(id)));
            case 10 -> {
                intake.node.getLoop().pause();
                transientFaults.add(intake.node.getLoop()::resume);
            }
            case 11 -> {
                intake.syncFails = random.nextBoolean();
                intake.syncNanos = MILLISECONDS.toNanos(random.nextInt(1, 500));
                transientFaults.add(() -> {
                    intake.syncFails = false;
                    intake.syncNanos = MILLISECONDS.toNanos(1);
                });
            }
            case 12 -> {
                intake.disk.setCapacity(intake.disk.getUsedBytes());
                transientFaults.add(() -> intake.disk.setCapacity(Long.MAX_VALUE));
            }
            case 13 -> {
                long offsetMillis = random.nextLong(-86_400_000, 86_400_000);
                intake.node.getLoop().stepWallClock(offsetMillis);
                transientFaults.add(() -> intake.node.getLoop().stepWallClock(-offsetMillis));
            }
            case 14, 15 -> startStoppedNodes();
            default -> endTransientFaults();
        }
    }

    private void damageDisk(int index) {
        if (badDiskIndex >= 0 && badDiskIndex != index) {
            return;
        }
        badDiskIndex = index;
        stopNode(index);
        MemoryDisk disk = stoppedDisks.remove(index);
        switch (random.nextInt(3)) {
            case 0 -> disk = new MemoryDisk();
            case 1 -> disk = oldDisks.getOrDefault(index, disk).copy();
            default -> disk.corrupt(random);
        }
        cluster.start(index, disk);
    }

    private void stopNode(int index) {
        cluster.get(index).node.crash();
        stoppedDisks.put(index, cluster.get(index).disk);
    }

    private void startStoppedNodes() {
        stoppedDisks.forEach(cluster::start);
        stoppedDisks.clear();
    }

    private void endTransientFaults() {
        transientFaults.forEach(Cancellable::cancel);
        transientFaults.clear();
    }
}
