package io.shunt.catalog.scorer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScorerReport;
import org.jspecify.annotations.Nullable;

/**
 * Tells the catalog the digest of a worker's scorers, until the catalog has adopted one. Only workers have the code, so a
 * catalog starts with the digest of the settings alone.
 */
public final class ScorerRegistration implements Component {
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final NodeContext context;
    private final ScorerReport report;
    private Cancellable timer = () -> {};
    private boolean pending;

    public ScorerRegistration(NodeContext context, ScorerReport report) {
        this.context = context;
        this.report = report;
    }

    /** Returns whether {@code topology} has the settings of the reported scorers, but no digest of their code yet. */
    public static boolean isPending(ScorerReport report, ClusterState topology) {
        return topology.getScorerDigest() == report.getSettingsDigest()
                && topology.getScorerDigest() != report.getConfiguredDigest();
    }

    @Override
    public void onTopology(Topology topology) {
        timer.cancel();
        pending = isPending(report, topology.getState());
        if (pending) {
            for (String replicaId : CatalogMessages.getReplicaIds(topology)) {
                CatalogMessages.send(
                        context.network().getPeer(replicaId),
                        CatalogMessage.newBuilder().setScorerReport(report));
            }
            timer = context.loop().schedule(REPORT_INTERVAL_NANOS, () -> onTopology(topology));
        }
    }

    @Override
    public @Nullable String getUnreadyReason() {
        return pending
                ? "waiting for most workers to report one scorer digest; start them, or choose with: shunt scorers activate DIGEST"
                : null;
    }
}
