package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.decisionlog.spool.SpoolRun;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiskProgress;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupProgress;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.WitnessClockSample;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the number of a coordinator's latest run outside its disk, with the {@code ProgressWitness} of each catalog replica. A disk
 * with another number is a copy from before a later run. A few intake nodes and join workers keep it too, and no run waits for those.
 * Their replies also set the {@code RecordClock}. Only the first event loop calls it.
 */
final class RunRegistration {
    private static final long RETRY_NANOS = MILLISECONDS.toNanos(100);

    /** Informs a witness that was down, or has lost its disk. */
    private static final long REFRESH_NANOS = SECONDS.toNanos(5);

    /** A witness stores an incarnation for each node and replica group. A coordinator is in no group, and uses this entry. */
    private static final int ENTRY_ID = 0;

    private static final int WORKER_WITNESSES_PER_KIND = 3;

    private final NodeContext context;
    private final SpoolRun run;
    private final long diskNumber;
    private final Consumer<String> onMismatch;

    /** The latest reply of each witness. None gets a report before its first reply, which would hide an earlier run. */
    private final Map<String, Long> numberByWitnessId = new HashMap<>();

    private ClusterState clusterState = ClusterState.getDefaultInstance();
    private List<String> catalogIds = List.of();
    private List<String> witnessIds = List.of();
    private Cancellable timer = () -> {};
    private boolean isClosed;

    /** {@code onMismatch} gets the reason, possibly more than once, if the disk may lack a run. */
    RunRegistration(NodeContext context, SpoolRun run, Consumer<String> onMismatch) {
        this.context = context;
        this.run = run;
        this.diskNumber = run.getNumber();
        this.onMismatch = onMismatch;
    }

    /** Returns whether the disk has been compared with a majority of the catalog replicas. */
    boolean hasComparedDisk() {
        return run.getNumber() != diskNumber;
    }

    void setTopology(Topology topology) {
        catalogIds = topology.getMembers(NodeRole.CATALOG).stream()
                .map(Member::getId)
                .toList();
        clusterState = topology.getState();
        run.getClock().setClusterState(clusterState);
        // Records stay unreplicated above all while the intake nodes are down, but a verdict needs a join worker.
        List<String> newWitnessIds = Stream.of(
                        catalogIds.stream(),
                        selectWorkerIds(topology, role -> role == NodeRole.INTAKE),
                        selectWorkerIds(topology, role -> role != NodeRole.INTAKE))
                .flatMap(ids -> ids)
                .toList();
        if (!newWitnessIds.equals(witnessIds)) {
            witnessIds = newWitnessIds;
            numberByWitnessId.keySet().retainAll(witnessIds);
            pollWitnesses();
        }
    }

    private static Stream<String> selectWorkerIds(Topology topology, Predicate<NodeRole> hasRole) {
        return topology.getWorkers().stream()
                .filter(worker -> hasRole.test(worker.getRole()))
                .limit(WORKER_WITNESSES_PER_KIND)
                .map(Member::getId);
    }

    void recordReply(String witnessId, StorageMessage reply) {
        if (isClosed || !witnessIds.contains(witnessId)) {
            return;
        }
        if (reply.hasClockSample()) {
            WitnessClockSample sample = reply.getClockSample();
            run.getClock()
                    .addSample(
                            witnessId,
                            sample.getWallTimeMillis(),
                            sample.getSentNanos(),
                            context.loop().nanoTime());
        }
        long number = ClusterIdentities.discardForeignProgress(clusterState, reply.getProgressReply())
                .getProgressByGroupIdOrDefault(ENTRY_ID, GroupProgress.getDefaultInstance())
                .getIncarnation();
        boolean isFirstReply = numberByWitnessId.put(witnessId, number) == null;
        if (number > diskNumber && number != run.getNumber()) {
            onMismatch.accept(
                    "the coordinator started on an empty or old disk, so the unreplicated records of its later runs are lost");
        }
        if (hasComparedDisk() ? number > run.getNumber() : hasCatalogMajority(numberByWitnessId::containsKey)) {
            chooseNumber();
        } else if (hasComparedDisk() && isFirstReply) {
            pollWitness(witnessId);
        }
        if (hasComparedDisk() && hasCatalogMajority(id -> numberByWitnessId.getOrDefault(id, 0L) == run.getNumber())) {
            run.markRegistered();
        }
    }

    void close() {
        isClosed = true;
        timer.cancel();
    }

    /** The wall time only makes it unlikely that a number is used again after the loss of the witnesses' disks. */
    private void chooseNumber() {
        long witnessedNumber = Collections.max(numberByWitnessId.values());
        if (catalogIds.stream().allMatch(id -> numberByWitnessId.getOrDefault(id, 0L) < diskNumber)) {
            onMismatch.accept(
                    "the catalog replicas have no record of the coordinator's last run, so its disk may be old");
        }
        run.setNumber(Math.max(
                Math.max(witnessedNumber, run.getNumber()) + 1, context.loop().wallTimeMillis()));
        pollWitnesses();
    }

    private boolean hasCatalogMajority(Predicate<String> condition) {
        return catalogIds.stream().filter(condition).count() > catalogIds.size() / 2;
    }

    private void pollWitnesses() {
        timer.cancel();
        if (!isClosed) {
            timer = context.loop().schedule(run.isRegistered() ? REFRESH_NANOS : RETRY_NANOS, this::pollWitnesses);
            witnessIds.forEach(this::pollWitness);
        }
    }

    private void pollWitness(String witnessId) {
        Peer witness = context.network().getPeer(witnessId);
        if (hasComparedDisk() && numberByWitnessId.containsKey(witnessId)) {
            DiskProgress.Builder report = DiskProgress.newBuilder()
                    .setNodeId(context.nodeId())
                    .setClusterId(ClusterIdentities.getClusterId(clusterState))
                    .putProgressByGroupId(
                            ENTRY_ID,
                            GroupProgress.newBuilder()
                                    .setIncarnation(run.getNumber())
                                    .build());
            witness.send(Envelope.newBuilder()
                    .setStorage(StorageMessage.newBuilder().setProgressReport(report))
                    .build());
        }
        witness.send(Envelope.newBuilder()
                .setStorage(StorageMessage.newBuilder()
                        .setProgressQuery(true)
                        .setClockSample(WitnessClockSample.newBuilder()
                                .setSentNanos(context.loop().nanoTime())))
                .build());
    }
}
