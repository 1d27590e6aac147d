package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.Component;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ScorerReport;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** On the leader, replaces the digest of the scorers' settings by the digest with their code that most workers report. */
public final class ScorerAdoption implements Component {
    /** How long the first report waits for those of a majority of the workers. */
    private static final long MAX_WAIT_NANOS = SECONDS.toNanos(3);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final Map<String, Long> digestByWorkerId = new TreeMap<>();
    private ClusterState topology = ClusterState.getDefaultInstance();
    private long firstReportNanos;
    private boolean isAppending;

    public ScorerAdoption(NodeContext context, ReplicatedLog log) {
        this.context = context;
        this.log = log;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology.getState();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (message.hasScorerReport()) {
            onReport(sender.getId(), message.getScorerReport());
        }
    }

    private void onReport(String workerId, ScorerReport report) {
        if (!context.nodeId().equals(log.getLeaderId())
                || log.getUnreadyReason() != null
                || topology.getEpoch() == 0
                || isAppending
                || !ScorerRegistration.isPending(report, topology)) {
            return;
        }
        long nowNanos = context.loop().nanoTime();
        if (digestByWorkerId.isEmpty()) {
            firstReportNanos = nowNanos;
        }
        digestByWorkerId.put(workerId, report.getConfiguredDigest());
        Map.Entry<Long, Long> commonest = Collections.max(
                digestByWorkerId.values().stream()
                        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                        .entrySet(),
                Map.Entry.comparingByValue());
        if (2 * commonest.getValue() > new Topology(topology).getWorkers().size()
                || nowNanos - firstReportNanos >= MAX_WAIT_NANOS) {
            isAppending = true;
            // The command has no effect if another has taken its epoch. The workers then report again.
            log.append(
                    CatalogState.createCommand()
                            .setBaseState(CatalogState.identifyTopology(topology))
                            .setTopology(topology.toBuilder()
                                    .setEpoch(topology.getEpoch() + 1)
                                    .setScorerDigest(commonest.getKey()))
                            .build()
                            .toByteString(),
                    _ -> isAppending = false);
        }
    }
}
