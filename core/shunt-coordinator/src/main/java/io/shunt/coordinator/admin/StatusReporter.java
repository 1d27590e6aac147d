package io.shunt.coordinator.admin;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.AdminMessage;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.NodeProbe;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.StatusRequest;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a coordinator's probes with this node's readiness and metrics. It sets no timer and sends nothing unasked. */
public final class StatusReporter implements Component {
    private final NodeContext context;
    private final Supplier<@Nullable String> unreadyReason;
    private final BiConsumer<AdminRequest, NodeReport.Builder> reportExtension;
    private final long startNanos;
    private long topologyEpoch;

    /** Reports the node as ready whenever {@code unreadyReason}, which runs on the event loop, returns null. */
    public StatusReporter(NodeContext context, Supplier<@Nullable String> unreadyReason) {
        this(context, unreadyReason, (_, _) -> {});
    }

    /** {@code reportExtension} adds what is particular to the node's role. */
    public StatusReporter(
            NodeContext context,
            Supplier<@Nullable String> unreadyReason,
            BiConsumer<AdminRequest, NodeReport.Builder> reportExtension) {
        this.context = context;
        this.unreadyReason = unreadyReason;
        this.reportExtension = reportExtension;
        this.startNanos = context.loop().nanoTime();
        context.metrics().registerGauge("ready", () -> unreadyReason.get() == null ? 1 : 0);
    }

    /** Loads the classes of a report before the node is ready, so that the first probe delays no query. */
    @Override
    public void start() {
        NodeProbe probe = NodeProbe.newBuilder()
                .setRequest(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()))
                .build();
        var _ = createReply(buildReport(probe)).toByteString();
    }

    @Override
    public void onTopology(Topology topology) {
        topologyEpoch = topology.getEpoch();
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.ADMIN;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.hasAdmin() && envelope.getAdmin().hasProbe() && sender.getTokenHash() == null) {
            sender.send(createReply(buildReport(envelope.getAdmin().getProbe())));
        }
    }

    static Envelope createReply(NodeReport report) {
        return Envelope.newBuilder()
                .setAdmin(AdminMessage.newBuilder().setReport(report))
                .build();
    }

    NodeReport buildReport(NodeProbe probe) {
        AdminRequest request = probe.getRequest();
        NodeReport.Builder report = NodeReport.newBuilder()
                .setProbeId(probe.getId())
                .setUnreadyReason(Objects.requireNonNullElse(unreadyReason.get(), ""))
                .setTopologyEpoch(topologyEpoch)
                .setMaxClusterVersion(ProtocolVersions.RELEASE.maxVersion())
                .setUptimeMillis(NANOSECONDS.toMillis(context.loop().nanoTime() - startNanos));
        if (request.hasStatus() || request.hasMetrics()) {
            context.metrics().takeSnapshot().forEach((name, value) -> {
                if (request.hasMetrics() || FleetStatusBuilder.isStatusMetric(name)) {
                    report.addMetrics(Metric.newBuilder().setName(name).setValue(value));
                }
            });
        }
        reportExtension.accept(request, report);
        return report.build();
    }
}
