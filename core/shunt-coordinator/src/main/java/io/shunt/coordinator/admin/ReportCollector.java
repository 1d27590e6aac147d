package io.shunt.coordinator.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminMessage;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.NodeProbe;
import io.shunt.protocol.wire.NodeReport;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Sends a probe to a set of nodes and gathers their reports. Only the event loop calls it. */
final class ReportCollector {
    /** How long a node has to reply before it counts as unreachable. */
    static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);

    // A probe may open a connection, with a TLS handshake, so a large fleet is probed in paced batches.
    private static final int BATCH_SIZE = 8;
    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

    /** A node's report, and the time from the probe to it. */
    record Reply(NodeReport report, long roundTripNanos) {}

    private final NodeContext context;
    private final BiConsumer<NodeProbe, Consumer<NodeReport>> localReporter;
    private final Map<Long, Round> roundById = new LinkedHashMap<>();

    ReportCollector(NodeContext context, BiConsumer<NodeProbe, Consumer<NodeReport>> localReporter) {
        this.context = context;
        this.localReporter = localReporter;
    }

    /** Calls {@code onCollected} exactly once with the replies by node id, which lack the unreachable nodes. */
    void collectReports(AdminRequest request, List<String> nodeIds, Consumer<Map<String, Reply>> onCollected) {
        NodeProbe probe = NodeProbe.newBuilder()
                .setId(context.loop().random().nextLong())
                .setRequest(request)
                .build();
        Round round = new Round(probe, nodeIds.iterator(), onCollected);
        roundById.put(probe.getId(), round);
        round.sendBatch();
    }

    void onReport(Peer sender, NodeReport report) {
        Round round = roundById.get(report.getProbeId());
        if (round != null) {
            round.recordReport(sender.getId(), report);
        }
    }

    void onDisconnect(Peer peer) {
        for (Round round : List.copyOf(roundById.values())) {
            if (round.sendNanosByNode.containsKey(peer.getId())
                    && context.network().getPeer(peer.getId()).equals(peer)) {
                round.sendNanosByNode.remove(peer.getId());
                round.finishIfComplete();
            }
        }
    }

    private final class Round {
        private final NodeProbe probe;
        private final Iterator<String> unprobedNodes;
        private final Consumer<Map<String, Reply>> onCollected;
        private final Map<String, Long> sendNanosByNode = new HashMap<>();
        private final Map<String, Reply> replyByNode = new LinkedHashMap<>();
        private Cancellable timer = () -> {};

        Round(NodeProbe probe, Iterator<String> unprobedNodes, Consumer<Map<String, Reply>> onCollected) {
            this.probe = probe;
            this.unprobedNodes = unprobedNodes;
            this.onCollected = onCollected;
        }

        void sendBatch() {
            Envelope envelope = Envelope.newBuilder()
                    .setAdmin(AdminMessage.newBuilder().setProbe(probe))
                    .build();
            for (int count = 0; count < BATCH_SIZE && unprobedNodes.hasNext(); count++) {
                String nodeId = unprobedNodes.next();
                sendNanosByNode.put(nodeId, context.loop().nanoTime());
                if (nodeId.equals(LoopIds.getNodeId(context.nodeId()))) {
                    localReporter.accept(probe, report -> context.loop().execute(() -> recordReport(nodeId, report)));
                } else {
                    context.network().getPeer(nodeId).send(envelope);
                }
            }
            timer = unprobedNodes.hasNext()
                    ? context.loop().schedule(BATCH_INTERVAL_NANOS, this::sendBatch)
                    : context.loop().schedule(PROBE_TIMEOUT_NANOS, this::finish);
            finishIfComplete();
        }

        void recordReport(String nodeId, NodeReport report) {
            Long sendNanos = sendNanosByNode.remove(nodeId);
            if (sendNanos != null) {
                replyByNode.put(nodeId, new Reply(report, context.loop().nanoTime() - sendNanos));
                finishIfComplete();
            }
        }

        void finishIfComplete() {
            if (sendNanosByNode.isEmpty() && !unprobedNodes.hasNext()) {
                finish();
            }
        }

        private void finish() {
            timer.cancel();
            if (roundById.remove(probe.getId()) != null) {
                onCollected.accept(replyByNode);
            }
        }
    }
}
