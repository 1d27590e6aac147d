package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupConfiguration;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReconfigureGroup;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RetentionIncrease;
import io.shunt.protocol.wire.RetentionReport;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.store.FileThresholds;
import io.shunt.storage.write.QuorumWriter;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Intake nodes and one coordinator on a virtual clock. Node N is "intake-N", and group 0 has the first nodes. */
final class TestCluster {
    static final Duration RETENTION = Duration.ofMinutes(2);
    static final String COORDINATOR_ID = "coordinator-0";

    /** One intake process. */
    final class Intake {
        final SimulatedNode node;
        final MemoryDisk disk;
        final ScanReplica replica;
        long syncNanos = MILLISECONDS.toNanos(1);
        long readNanos = MILLISECONDS.toNanos(1);
        long scrubNanos = MILLISECONDS.toNanos(1);
        long readBytes;
        int submittedReadCount;
        int pinCount;
        /** Makes every sync fail, which leaves unsynced writes on the disk. */
        boolean syncFails;

        /** Makes the syncs of segments fail as on Linux, where the pages then count as written. */
        boolean writeBackFails;

        /** The syncs that succeed before all others fail. It is negative once one has failed. */
        long remainingSyncCount = Long.MAX_VALUE;

        boolean nextReadFails;
        boolean uncachedReadFails;
        String unreadableFilePattern = "";
        String unwritableFileName = "";
        String undeletableFileName = "";

        Intake(SimulatedNode node, MemoryDisk disk) {
            this.node = node;
            this.disk = disk;
            this.replica = new ScanReplica(
                    node.getContext(),
                    this::pinTopology,
                    new ObservedDisk(),
                    FileThresholds.DEFAULT,
                    new SimulatedBackgroundExecutor(node.getLoop(), () -> syncNanos),
                    new ObservedReadExecutor(),
                    new SimulatedBackgroundExecutor(node.getLoop(), () -> scrubNanos));
        }

        /** The pin at the start takes no time if the node reaches the catalog. */
        private void pinTopology(Runnable onPinned) {
            if (pinCount++ == 0
                    && !nodeIdsWithoutCatalog.contains(node.getContext().nodeId())) {
                onPinned.run();
            } else {
                TestCluster.this.pinTopology(node, replica, onPinned);
            }
        }

        boolean isReady() {
            return !node.getLoop().isStopped() && replica.getUnreadyReason() == null;
        }

        long getMetric(String name) {
            return node.getContext().metrics().takeSnapshot().get(name).longValue();
        }

        private final class ObservedReadExecutor implements BackgroundExecutor {
            private final BackgroundExecutor delegate =
                    new SimulatedBackgroundExecutor(node.getLoop(), () -> readNanos);

            @Override
            public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
                submittedReadCount++;
                delegate.submit(work, onSuccess, onFailure);
            }
        }

        private final class ObservedDisk implements Disk {
            @Override
            public List<String> listFiles() {
                return disk.listFiles();
            }

            @Override
            public byte[] read(String name, int offset, int length) throws IOException {
                if (nextReadFails) {
                    nextReadFails = false;
                    throw new IOException("Too many open files");
                }
                checkReadable(name);
                byte[] content = disk.read(name, offset, length);
                readBytes += content.length;
                return content;
            }

            @Override
            public int readUncachedInto(String name, int offset, int length, byte[] buffer) throws IOException {
                checkReadable(name);
                if (uncachedReadFails) {
                    throw new IOException("Input/output error");
                }
                return disk.readUncachedInto(name, offset, length, buffer);
            }

            private void checkReadable(String name) throws IOException {
                if (!unreadableFilePattern.isEmpty() && name.matches(unreadableFilePattern)) {
                    throw new IOException("Input/output error");
                }
            }

            @Override
            public long getUsableBytes() {
                return disk.getUsableBytes();
            }

            @Override
            public int getLength(String name) throws IOException {
                return disk.getLength(name);
            }

            @Override
            public void write(String name, int offset, byte[] content) throws IOException {
                if (name.equals(unwritableFileName)) {
                    throw new IOException("Input/output error");
                }
                disk.write(name, offset, content);
            }

            @Override
            public void sync(String name) throws IOException {
                if (writeBackFails && name.endsWith(".segment") && disk.failWriteBack(name)) {
                    throw new IOException("Input/output error");
                }
                if (syncFails || remainingSyncCount-- <= 0) {
                    throw new IOException("Input/output error");
                }
                disk.sync(name);
            }

            @Override
            public void delete(String name) throws IOException {
                if (name.equals(undeletableFileName)) {
                    throw new IOException("Input/output error");
                }
                disk.delete(name);
            }
        }
    }

    /** The outcome of a write: null while pending, "CONFIRMED", or an error code. */
    static final class Write {
        String outcome;
    }

    /** The pages of one range from one replica. The status is PARTIAL until the last page. */
    static final class Listing {
        final List<RowKey> keys = new ArrayList<>();
        ScanPage.Status status = ScanPage.Status.PARTIAL;
        int pageCount;
        int maxPageBytes;
    }

    final VirtualScheduler scheduler;
    final SimulatedNetwork network;
    SimulatedNode coordinator;
    QuorumWriter writer;
    long writeIntervalNanos;
    Topology topology;
    /** The error of the wall clock of the nodes that start from now on. */
    long clockOffsetMillis;
    /** The nodes that cannot reach the catalog: their pins wait, and they learn of no change of group 0. */
    final Set<String> nodeIdsWithoutCatalog = new HashSet<>();

    /** The joining members for which no change waits. */
    final Set<String> failedNodeIds = new HashSet<>();

    boolean completesChanges = true;

    private final Map<Integer, Intake> intakeByIndex = new TreeMap<>();
    private final List<MemoryDisk> witnessDisks = new ArrayList<>();
    private int nextScanId;
    private boolean hasUnstartedGroup;

    TestCluster(long seed, int replicaCount, int writeQuorum) {
        scheduler = new VirtualScheduler(seed);
        network = new SimulatedNetwork(scheduler);
        ClusterState.Builder state = ClusterState.newBuilder().setEpoch(1).setRetentionMillis(RETENTION.toMillis());
        List<String> ids =
                IntStream.range(0, replicaCount).mapToObj(TestCluster::getId).toList();
        ids.forEach(id -> state.addMembers(createMember(id)));
        state.addMembers(createMember(COORDINATOR_ID).toBuilder().setRole(NodeRole.COORDINATOR));
        topology = new Topology(
                state.addGroups(createGroup(0, ids, ids, writeQuorum)).build());
        startCoordinator();
        recordStartWhenReady(0);
        for (int index = 0; index < replicaCount; index++) {
            start(index, new MemoryDisk());
        }
    }

    /** Returns a ready cluster with N=4, W=3 and R=2. */
    static TestCluster startDefault() {
        var cluster = new TestCluster(1, 4, 3);
        cluster.waitUntilAllReady();
        return cluster;
    }

    static String getId(int index) {
        return "intake-" + index;
    }

    static List<RowKey> getKeys(List<EncodedScan> scans) {
        return scans.stream().map(EncodedScan::key).toList();
    }

    Intake get(int index) {
        return intakeByIndex.get(index);
    }

    Collection<Intake> getIntakes() {
        return intakeByIndex.values();
    }

    Intake start(int index, MemoryDisk disk) {
        return startAt(getId(index), index, disk);
    }

    Intake startAt(String address, int index, MemoryDisk disk) {
        SimulatedNode node = network.addNode(getId(index));
        node.getLoop().stepWallClock(clockOffsetMillis);
        var intake = new Intake(node, disk);
        intakeByIndex.put(index, intake);
        intake.replica.onTopology(topology);
        node.startAt(address, intake.replica);
        return intake;
    }

    Intake restart(int index, MemoryDisk disk) {
        get(index).node.crash();
        return start(index, disk);
    }

    void restartAll() {
        List.copyOf(intakeByIndex.keySet()).forEach(index -> restart(index, get(index).disk));
        waitUntilAllReady();
    }

    /** Restarts the coordinator and some intake nodes with a topology of which the other nodes do not learn. */
    void restartWithTopology(ClusterState.Builder state, int... indexes) {
        topology = new Topology(state.build());
        coordinator.crash();
        startCoordinator();
        IntStream.of(indexes).forEach(index -> restart(index, get(index).disk));
    }

    /** Adds a catalog replica that only witnesses the disks' progress. The intake nodes learn of it with their next topology. */
    SimulatedNode addWitness() {
        String id = "catalog-" + witnessDisks.size();
        topology = new Topology(topology.getState().toBuilder()
                .addMembers(createMember(id).toBuilder().setRole(NodeRole.CATALOG))
                .build());
        writer.onTopology(topology);
        witnessDisks.add(new MemoryDisk());
        return startWitness(witnessDisks.size() - 1);
    }

    SimulatedNode startWitness(int index) {
        SimulatedNode witness = network.addNode("catalog-" + index);
        var executor = new SimulatedBackgroundExecutor(witness.getLoop(), () -> MILLISECONDS.toNanos(1));
        witness.start(topology, new ProgressWitness(witness.getLoop(), witnessDisks.get(index), executor));
        return witness;
    }

    private void startCoordinator() {
        coordinator = network.addNode(COORDINATOR_ID);
        writer = new QuorumWriter(coordinator.getContext(), onPinned -> pinTopology(coordinator, writer, onPinned));
        coordinator.start(topology, writer);
    }

    /** Does what the catalog does once a read quorum of a group is ready. */
    private void recordStartWhenReady(int groupId) {
        long readyCount = getIntakes().stream()
                .filter(intake -> intake.replica.isGroupReady(groupId))
                .count();
        hasUnstartedGroup = readyCount < topology.getState().getGroups(groupId).getReadQuorum();
        if (!hasUnstartedGroup) {
            publishTopology(topology.getState().toBuilder().clearEmptyGroupIds().addStartedGroupIds(groupId));
        } else {
            coordinator.getLoop().schedule(MILLISECONDS.toNanos(1), () -> recordStartWhenReady(groupId));
        }
    }

    /** As in the catalog, the increase ends once every node has reported, or half of them after 5 s. */
    void increaseRetention(Duration retention) {
        ClusterState state = topology.getState();
        commitTopology(state.toBuilder()
                .setRetentionMillis(retention.toMillis())
                .setRetentionIncrease(RetentionIncreases.startIncrease(state)));
        completeIncreaseWhenReported(topology.getState().getRetentionIncrease(), 0);
    }

    /** Ends an increase, if one has been pending for {@code roundCount} seconds, as {@link #increaseRetention} does. */
    void completeIncrease(int roundCount) {
        RetentionIncrease increase = topology.getState().getRetentionIncrease();
        if (increase.hasPending()) {
            completeIncreaseWhenReported(increase, roundCount);
        }
    }

    private void completeIncreaseWhenReported(RetentionIncrease increase, int roundCount) {
        if (!increase.equals(topology.getState().getRetentionIncrease())) {
            return;
        }
        List<RetentionReport> reports = getIntakes().stream()
                .filter(intake -> !intake.node.getLoop().isStopped())
                .map(intake -> intake.replica.describeHealth().getRetention())
                .filter(report ->
                        report.getTopologyEpoch() >= increase.getPending().getEpoch())
                .toList();
        boolean hasSilentNodes = reports.size() < getIntakes().size();
        if (!hasSilentNodes
                || (roundCount >= 5 && 2 * reports.size() >= getIntakes().size())) {
            commitTopology(topology.getState().toBuilder()
                    .setRetentionIncrease(RetentionIncreases.completeIncrease(
                            topology.getState(), reports, hasSilentNodes, 1_000L * roundCount)));
        } else {
            coordinator
                    .getLoop()
                    .schedule(SECONDS.toNanos(1), () -> completeIncreaseWhenReported(increase, roundCount + 1));
        }
    }

    /** Passes {@code state} under the next epoch to the nodes that reach the catalog. */
    void commitTopology(ClusterState.Builder state) {
        topology = new Topology(state.setEpoch(topology.getEpoch() + 1).build());
        announceTopology();
    }

    void setClusterVersion(int clusterVersion) {
        publishTopology(topology.getState().toBuilder().setClusterVersion(clusterVersion));
    }

    void setRetention(Duration retention) {
        publishTopology(topology.getState().toBuilder().setRetentionMillis(retention.toMillis()));
    }

    void addStation(int index, int... otherIndexes) {
        addStoppedStation(index, otherIndexes);
        start(index, new MemoryDisk());
    }

    /** Adds a stopped node with a new group of itself and {@code otherIndexes}, and tells every running node. */
    void addStoppedStation(int index, int... otherIndexes) {
        List<String> ids = IntStream.concat(IntStream.of(index), IntStream.of(otherIndexes))
                .mapToObj(TestCluster::getId)
                .toList();
        ClusterState state = topology.getState();
        publishTopology(state.toBuilder()
                .setEpoch(state.getEpoch() + 1)
                .addMembers(createMember(getId(index)))
                .addGroups(createGroup(state.getGroupsCount(), ids, List.of(getId(index)), ids.size() / 2 + 1))
                .addEmptyGroupIds(state.getGroupsCount()));
        recordStartWhenReady(state.getGroupsCount());
    }

    /** Starts a node that is in no group. */
    void addSpareNode(int index) {
        publishTopology(topology.getState().toBuilder().addMembers(createMember(getId(index))));
        start(index, new MemoryDisk());
    }

    ReplicaGroup getGroup() {
        return topology.getState().getGroups(0);
    }

    /** Adds a node to group 0, as the catalog does. Returns the new topology, of which no node has learned. */
    Topology growFirstGroup(int index) {
        return startChange((index + 1) / 2 + 1, IntStream.rangeClosed(0, index).toArray());
    }

    /** Commits a change of group 0. The nodes learn of it only through their pins, or {@link #announceTopology}. */
    Topology startChange(int writeQuorum, int... indexes) {
        ClusterState.Builder state = topology.getState().toBuilder().setEpoch(topology.getEpoch() + 1);
        GroupChanges.startChange(
                state,
                ReconfigureGroup.newBuilder()
                        .setBaseGroupEpoch(getGroup().getEpoch())
                        .setConfiguration(GroupConfiguration.newBuilder()
                                .addAllReplicas(IntStream.of(indexes)
                                        .mapToObj(TestCluster::getId)
                                        .toList())
                                .setWriteQuorum(writeQuorum)
                                .setReadQuorum(indexes.length - writeQuorum + 1))
                        .build());
        topology = new Topology(state.build());
        completeChangeWhenCopied(getGroup(), new HashSet<>());
        return topology;
    }

    /** As in the catalog, a report still counts after its sender has stopped or lost its disk. */
    private void completeChangeWhenCopied(ReplicaGroup group, Set<String> reportedIds) {
        if (!group.equals(getGroup())) {
            return;
        }
        if (completesChanges && GroupChanges.canCompleteChange(group, reportedIds::contains, failedNodeIds::contains)) {
            topology = new Topology(topology.getState().toBuilder()
                    .setEpoch(topology.getEpoch() + 1)
                    .setGroups(0, GroupChanges.completeChange(group))
                    .build());
            announceTopology();
            return;
        }
        intakeByIndex.forEach((index, intake) -> {
            if (intake.replica.listCopies().stream()
                    .anyMatch(copy -> copy.getGroupEpoch() == group.getEpoch() && copy.getIsComplete())) {
                reportedIds.add(getId(index));
            }
        });
        coordinator.getLoop().schedule(MILLISECONDS.toNanos(10), () -> completeChangeWhenCopied(group, reportedIds));
    }

    /** Passes the topology to the running nodes that reach the catalog. */
    void announceTopology() {
        if (!nodeIdsWithoutCatalog.contains(COORDINATOR_ID)) {
            writer.onTopology(topology);
        }
        intakeByIndex.forEach((index, intake) -> {
            if (!nodeIdsWithoutCatalog.contains(getId(index))) {
                intake.node.getLoop().execute(() -> intake.replica.onTopology(topology));
            }
        });
    }

    private void pinTopology(SimulatedNode node, Component component, Runnable onPinned) {
        node.getLoop().schedule(MILLISECONDS.toNanos(2), () -> {
            if (nodeIdsWithoutCatalog.contains(node.getContext().nodeId())) {
                pinTopology(node, component, onPinned);
            } else {
                component.onTopology(topology);
                onPinned.run();
            }
        });
    }

    void publishTopology(ClusterState.Builder state) {
        topology = new Topology(state.build());
        writer.onTopology(topology);
        getIntakes().forEach(intake -> intake.replica.onTopology(topology));
    }

    /** Returns the true time, which no clock step affects. */
    Instant getTime() {
        return Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).plusNanos(scheduler.nanoTime());
    }

    EncodedScan createScan(int stationIndex, Instant scannedAt) {
        int id = nextScanId++;
        return EncodedScan.of(Scan.builder(getId(stationIndex), Integer.toString(id), scannedAt, "LF" + id)
                .build());
    }

    /** Returns scans of station 0 at the present. */
    List<EncodedScan> createScans(int count) {
        return Stream.generate(() -> createScan(0, getTime())).limit(count).toList();
    }

    Write startWrite(List<EncodedScan> scans, Duration timeout) {
        var write = new Write();
        coordinator.getLoop().execute(() -> {
            writer.write(scans, timeout.toNanos(), failure -> {
                assertThat(write.outcome).as("an earlier outcome").isNull();
                write.outcome = failure == null ? "CONFIRMED" : failure.getCode();
            });
            writer.flush(writeIntervalNanos);
        });
        return write;
    }

    String write(List<EncodedScan> scans) {
        Write write = startWrite(scans, Duration.ofSeconds(5));
        waitUntil(() -> write.outcome != null);
        return write.outcome;
    }

    /** Writes scans that must be confirmed, and returns their keys. */
    List<RowKey> store(List<EncodedScan> scans) {
        assertThat(write(scans)).isEqualTo("CONFIRMED");
        return getKeys(scans);
    }

    /** Stores scans on every replica of group 0 but one. */
    List<RowKey> storeWithout(int index, List<EncodedScan> scans) {
        Cancellable partition = network.partition(List.of(COORDINATOR_ID), List.of(getId(index)));
        List<RowKey> keys = store(scans);
        partition.cancel();
        return keys;
    }

    ScanRange createRange(int groupId, Instant from, Instant to) {
        return GroupChanges.createRange(topology.getState().getGroups(groupId))
                .setGroupId(groupId)
                .addAllStations(topology.getState().getGroups(groupId).getStationsList())
                .setFrom(ScanCodec.encodeTime(from))
                .setTo(ScanCodec.encodeTime(to))
                .build();
    }

    /** Returns the range of group 0 from almost the start of retention to the far future. */
    ScanRange createRetainedRange() {
        return createRange(
                0, getTime().minus(RETENTION).plusSeconds(5), getTime().plusSeconds(3_600));
    }

    /** Reads the first page now, and each later one after {@code pageInterval}. */
    Listing startRead(Intake intake, ScanRange range, Duration pageInterval) {
        var listing = new Listing();
        readPage(intake, range, pageInterval, listing);
        return listing;
    }

    Listing read(int index, ScanRange range) {
        Listing listing = startRead(get(index), range, Duration.ZERO);
        waitUntil(() -> listing.status != ScanPage.Status.PARTIAL);
        return listing;
    }

    ScanPage.Status readStatus(int index) {
        return read(index, createRetainedRange()).status;
    }

    /** Returns the keys of a range that the replica must list completely. */
    List<RowKey> readKeys(int index, ScanRange range) {
        Listing listing = read(index, range);
        assertThat(listing.status).isEqualTo(ScanPage.Status.COMPLETE);
        return listing.keys;
    }

    Set<RowKey> readKeys(int index) {
        return new HashSet<>(readKeys(index, createRetainedRange()));
    }

    /** Reads as a recall without a window does. */
    Listing readUnexpiredRows(int index) {
        var listing = new Listing();
        readUnexpiredPage(get(index), createRange(0, Instant.MIN, Instant.MAX), listing);
        waitUntil(() -> listing.status != ScanPage.Status.PARTIAL);
        return listing;
    }

    private void readUnexpiredPage(Intake intake, ScanRange range, Listing listing) {
        ScanSlice slice =
                ScanSlice.newBuilder().setRange(range).setSkipsExpiredRows(true).build();
        intake.replica.readPage(slice, null, page -> {
            page.getRowsList().forEach(row -> listing.keys.add(new RowKey(row.getKeyHigh(), row.getKeyLow())));
            listing.status = page.getStatus();
            if (page.getStatus() == ScanPage.Status.PARTIAL) {
                readUnexpiredPage(
                        intake,
                        range.toBuilder().setCursor(page.getNextCursor()).build(),
                        listing);
            }
        });
    }

    void runFor(Duration duration) {
        scheduler.runFor(duration);
    }

    void waitUntil(BooleanSupplier condition) {
        scheduler.runUntil(condition, Duration.ofSeconds(60));
    }

    void waitUntilAllReady() {
        waitUntil(() -> !hasUnstartedGroup
                && !getGroup().hasChange()
                && getIntakes().stream().allMatch(Intake::isReady));
    }

    private void readPage(Intake intake, ScanRange range, Duration pageInterval, Listing listing) {
        intake.replica.read(range, page -> {
            page.getRowsList().forEach(row -> {
                var key = new RowKey(row.getKeyHigh(), row.getKeyLow());
                if (!ScanCodec.computeKey(row.getPayload()).equals(key)) {
                    throw new AssertionError("the payload of key=" + key + " is corrupt");
                }
                listing.keys.add(key);
            });
            listing.status = page.getStatus();
            listing.pageCount++;
            listing.maxPageBytes = Math.max(listing.maxPageBytes, page.getSerializedSize());
            if (page.getStatus() == ScanPage.Status.PARTIAL) {
                ScanRange nextRange =
                        range.toBuilder().setCursor(page.getNextCursor()).build();
                intake.node
                        .getLoop()
                        .schedule(pageInterval.toNanos(), () -> readPage(intake, nextRange, pageInterval, listing));
            }
        });
    }

    private static Member createMember(String id) {
        return Member.newBuilder()
                .setId(id)
                .setRole(NodeRole.INTAKE)
                .setAddress(id)
                .build();
    }

    private static ReplicaGroup createGroup(int id, List<String> replicas, List<String> stations, int writeQuorum) {
        return ReplicaGroup.newBuilder()
                .setId(id)
                .addAllReplicas(replicas)
                .addAllStations(stations)
                .setWriteQuorum(writeQuorum)
                .setReadQuorum(replicas.size() - writeQuorum + 1)
                .build();
    }
}
