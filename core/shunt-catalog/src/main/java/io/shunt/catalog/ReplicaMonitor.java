package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ShuntException;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Knows which replicas, members or not, could start the next generation. It follows each heartbeat with a check at the sender's
 * address, because a heartbeat shows neither that the sender is reachable nor that it can write.
 */
final class ReplicaMonitor {
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** A replica counts as running for this long after its last report. */
    private static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(2);

    /** What a new log needs beside its seed. */
    private static final long MIN_SPARE_BYTES = 8 << 20;

    private final NodeContext context;
    private final ReplicatedLog log;
    private final int processId;
    private final AtomicInteger nextSealId;
    private final Map<String, Long> checkNanosById = new HashMap<>();
    private final Map<String, ReceivedReport> reportById = new ConcurrentHashMap<>();

    /** The generation in each replica's last heartbeat. Its id is 0 after a comparison, and for an empty log. */
    private final Map<String, CatalogGeneration> probedGenerationById = new ConcurrentHashMap<>();

    /** When each peer has last announced a generation of another catalog than that of this replica's log. */
    private final Map<String, Long> foreignAnnouncementNanosById = new HashMap<>();

    private String ownAddress = "";

    /** The report of a replica of 0.5.0 stands for its heartbeat, and has no address and no process id. */
    private record ReceivedReport(ReplicaReport report, long receivedNanos) {}

    ReplicaMonitor(NodeContext context, ReplicatedLog log) {
        this.context = context;
        this.log = log;
        long randomBits = context.loop().random().nextLong();
        processId = (int) randomBits | 1;
        nextSealId = new AtomicInteger((int) (randomBits >> Integer.SIZE));
    }

    void setOwnAddress(String address) {
        ownAddress = address;
    }

    /** A running replica sends either probes or comparisons of its state. {@code topology} is the newest known one. */
    void onHeartbeat(Peer sender, CatalogMessage heartbeat, Topology topology) {
        probedGenerationById.put(sender.getId(), heartbeat.getGenerationProbe());
        String senderAddress = heartbeat.getSenderAddress();
        long nowNanos = context.loop().nanoTime();
        if (!FeatureGate.V0_6.isOpen(sender)) {
            onReport(
                    sender,
                    ReplicaReport.newBuilder().setWritableBytes(Long.MAX_VALUE).build());
            return;
        }
        boolean isMember = topology.findMember(sender.getId()) != null;
        Long checkNanos = checkNanosById.get(sender.getId());
        if ((checkNanos != null && nowNanos - checkNanos < CHECK_INTERVAL_NANOS)
                || (!isMember && senderAddress.isEmpty())) {
            return;
        }
        checkNanosById.put(sender.getId(), nowNanos);
        if (!isMember) {
            context.network().setAddress(sender.getId(), senderAddress);
        }
        Peer peer = context.network().getPeer(sender.getId());
        if (peer.isWritable()) {
            CatalogMessages.send(peer, CatalogMessage.newBuilder().setReplicaCheck(true));
        }
    }

    void onForeignAnnouncement(Peer sender) {
        foreignAnnouncementNanosById.put(sender.getId(), context.loop().nanoTime());
    }

    void onCheck(Peer sender) {
        ReplicaReport.Builder report = createOwnReport().toBuilder();
        Long announcementNanos = foreignAnnouncementNanosById.get(sender.getId());
        if (announcementNanos != null && context.loop().nanoTime() - announcementNanos < REPORT_TIMEOUT_NANOS) {
            // This replica would not follow the sender's next generation either.
            report.clearWritableBytes();
        }
        CatalogMessages.send(sender, CatalogMessage.newBuilder().setReplicaReport(report));
    }

    void onReport(Peer sender, ReplicaReport report) {
        reportById.put(sender.getId(), new ReceivedReport(report, context.loop().nanoTime()));
    }

    private ReplicaReport createOwnReport() {
        return ReplicaReport.newBuilder()
                .setAddress(ownAddress)
                .setWritableBytes(log.getWritableBytes())
                .setProcessId(processId)
                .build();
    }

    /**
     * Returns the generation that a seal of {@code state} starts with the replicas of {@code next}. Each call gives another id, because
     * a deposed leader may have stored the seal of the same request after other entries. Any thread may call it.
     *
     * @throws ShuntException unless most of those replicas could start it
     */
    CatalogGeneration createNextGeneration(CatalogState state, ClusterState next) {
        long requiredBytes = state.history().getByteCount() + MIN_SPARE_BYTES;
        Topology current = new Topology(state.topology());
        List<Member> replicas = new Topology(next).getMembers(NodeRole.CATALOG);
        List<String> silentIds = new ArrayList<>();
        List<String> unwritableIds = new ArrayList<>();
        int idSuffix = ~processId | 1;
        for (Member replica : replicas) {
            ReplicaReport report = findRecentReport(replica);
            if (report == null) {
                silentIds.add(replica.getId());
            } else if (report.getWritableBytes() < requiredBytes || hasForeignGeneration(replica, state.topology())) {
                unwritableIds.add(replica.getId());
            } else if (current.findMember(replica.getId()) == null && report.getProcessId() != 0) {
                idSuffix = report.getProcessId();
            }
        }
        if (2 * (silentIds.size() + unwritableIds.size()) >= replicas.size()) {
            throw ShuntException.invalidArgument("the catalog replicas %s would have no running majority%s%s"
                    .formatted(
                            replicas.stream().map(Member::getId).toList(),
                            silentIds.isEmpty()
                                    ? ""
                                    : "; start %s first, and check their addresses and ports".formatted(silentIds),
                            unwritableIds.isEmpty()
                                    ? ""
                                    : "; %s need a working log, no data of another cluster, and %d free bytes"
                                            .formatted(unwritableIds, requiredBytes)));
        }
        return Generations.createSealSuccessor(
                state.topology(),
                (long) nextSealId.getAndIncrement() << Integer.SIZE | Integer.toUnsignedLong(idSuffix));
    }

    /** A replica with a lower generation number gets an announcement, and compares the catalogs itself. */
    private boolean hasForeignGeneration(Member replica, ClusterState topology) {
        CatalogGeneration probed = probedGenerationById.get(replica.getId());
        CatalogGeneration current = Generations.getGeneration(topology);
        return probed != null
                && probed.getId() != 0
                && probed.getNumber() >= current.getNumber()
                && !probed.equals(current);
    }

    private @Nullable ReplicaReport findRecentReport(Member replica) {
        if (replica.getId().equals(context.nodeId())) {
            return createOwnReport();
        }
        ReceivedReport received = reportById.get(replica.getId());
        return received != null
                        && context.loop().nanoTime() - received.receivedNanos() < REPORT_TIMEOUT_NANOS
                        && (received.report().getAddress().isEmpty()
                                || received.report().getAddress().equals(replica.getAddress()))
                ? received.report()
                : null;
    }

    /** Returns whether {@code generation} names this process. No earlier process can then have answered a pin in it. */
    boolean isProcessOlderThan(CatalogGeneration generation) {
        return (int) generation.getId() == processId;
    }

    /** Returns whether {@code generation} names the process that has last reported as {@code nodeId}. */
    boolean isProcessOlderThan(String nodeId, CatalogGeneration generation) {
        ReceivedReport received = reportById.get(nodeId);
        return received != null && (int) generation.getId() == received.report().getProcessId();
    }
}
