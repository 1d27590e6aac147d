package io.shunt.catalog.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.IntakeHealth;
import io.shunt.protocol.wire.ProbeResults;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** On a coordinator, probes the intake nodes that the catalog leader's {@link FailureDetector} names. */
public final class IntakeProber implements Component {
    /** Shorter than the interval between requests. A later reply counts for the next request. */
    private static final long PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(700);

    private final NodeContext context;
    private final Map<String, IntakeHealth> replyByNodeId = new LinkedHashMap<>();

    public IntakeProber(NodeContext context) {
        this.context = context;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (message.hasIntakeHealth()) {
            replyByNodeId.put(sender.getId(), message.getIntakeHealth());
        } else if (message.hasProbeAssignment()) {
            List<String> nodeIds = message.getProbeAssignment().getNodeIdsList();
            for (String nodeId : nodeIds) {
                CatalogMessages.send(
                        context.network().getPeer(nodeId),
                        CatalogMessage.newBuilder().setIntakeProbe(true));
            }
            context.loop().schedule(PROBE_TIMEOUT_NANOS, () -> sendResults(sender, nodeIds));
        }
    }

    private void sendResults(Peer leader, List<String> probedIds) {
        ProbeResults.Builder results = ProbeResults.newBuilder().addAllReplies(replyByNodeId.values());
        probedIds.stream().filter(nodeId -> !replyByNodeId.containsKey(nodeId)).forEach(results::addUnreachableNodeIds);
        replyByNodeId.clear();
        CatalogMessages.send(leader, CatalogMessage.newBuilder().setProbeResults(results));
    }
}
