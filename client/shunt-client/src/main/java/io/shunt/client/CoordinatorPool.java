package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.client.CoordinatorLink.Health;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Failures;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.Network;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.Pong;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The coordinators of a cluster: it discovers them, checks their health while they have work, and routes to them. */
final class CoordinatorPool implements Coordinators {
    private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

    /** A longer gap between two checks is a pause of the client, and counts as this much silence. */
    private static final long MAX_CHECK_STEP_NANOS = MILLISECONDS.toNanos(6);

    /** A round trip that spans a longer gap between two checks says nothing about the coordinator. */
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(20);

    /** One coordinator is pinged this often, so that an idle client learns of a new topology. */
    private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(2);

    private final CallContext context;
    private final EventLoop loop;
    private final Network network;
    private final Metrics metrics;
    private final List<String> seedAddresses;
    private final int partGroupCount;
    private final Router router;
    private final RoundTripEstimator roundTrip = new RoundTripEstimator();
    private final Map<String, LinkMonitor> monitorByPeerId = new LinkedHashMap<>();
    private Cancellable refreshTimer = () -> {};
    private volatile SweepSplitter sweepSplitter = SweepSplitter.NONE;
    private long topologyEpoch = -1;
    private boolean discovering;
    private boolean checkScheduled;
    private long lastCheckNanos;
    private long lastPauseEndNanos;
    private int refreshCount;

    CoordinatorPool(
            CallContext context, Network network, Metrics metrics, List<String> seedAddresses, int partGroupCount) {
        this.context = context;
        this.network = network;
        this.metrics = metrics;
        this.seedAddresses = seedAddresses;
        this.partGroupCount = partGroupCount;
        loop = context.getLoop();
        router = new Router(loop);
    }

    @Override
    public void start() {
        if (topologyEpoch < 0) {
            updateLinks(ClusterState.getDefaultInstance());
        }
        refreshTimer = loop.schedule(REFRESH_INTERVAL_NANOS, this::refresh);
    }

    @Override
    public void close() {
        refreshTimer.cancel();
        monitorByPeerId.values().forEach(LinkMonitor::stopProbing);
        monitorByPeerId.clear();
    }

    @Override
    public void onTopology(Topology topology) {
        applyTopology(topology.getState());
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        LinkMonitor monitor = monitorByPeerId.get(sender.getId());
        if (monitor == null) {
            return;
        }
        monitor.onMessage(delayNanos);
        ClientMessage message = envelope.getClient();
        if (message.hasPong()) {
            onPong(monitor, message.getPong());
        } else if (message.getResponse().hasFailure() && message.getResponse().getRequestId() == 0) {
            monitor.onRefusal(message.getResponse().getFailure());
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        LinkMonitor monitor = monitorByPeerId.get(peer.getId());
        if (monitor != null) {
            monitor.onDisconnect();
        }
    }

    @Override
    public @Nullable CoordinatorLink select(RoutedCall<?> call) {
        return router.select(call, false);
    }

    @Override
    public @Nullable CoordinatorLink selectAlternative(RoutedCall<?> call) {
        return router.select(call, true);
    }

    @Override
    public SweepSplitter getSweepSplitter() {
        return sweepSplitter;
    }

    @Override
    public boolean allowsResends() {
        return true;
    }

    @Override
    public @Nullable Failure findConnectionFailure() {
        Failure refusal = null;
        for (LinkMonitor monitor : monitorByPeerId.values()) {
            if (monitor.getLink().getHealth() != Health.DISCONNECTED) {
                return null;
            }
            refusal = refusal == null ? monitor.getRefusal() : refusal;
        }
        return refusal != null
                ? refusal
                : Failures.create(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        "cannot connect to any of coordinators=" + monitorByPeerId.keySet()
                                + "; check the addresses, and whether the cluster uses TLS");
    }

    @Override
    public void onAttemptStarted() {
        if (!checkScheduled) {
            lastCheckNanos = loop.nanoTime();
            scheduleCheck();
        }
    }

    private void scheduleCheck() {
        checkScheduled = true;
        loop.schedule(CHECK_INTERVAL_NANOS, this::checkLinks);
    }

    private void checkLinks() {
        long nowNanos = loop.nanoTime();
        detectPause(nowNanos);
        long gapNanos = nowNanos - lastCheckNanos;
        lastCheckNanos = nowNanos;
        boolean busy = false;
        for (LinkMonitor monitor : monitorByPeerId.values()) {
            busy |= monitor.check(Math.min(gapNanos, MAX_CHECK_STEP_NANOS));
        }
        checkScheduled = false;
        if (busy) {
            scheduleCheck();
        }
    }

    private void onPong(LinkMonitor monitor, Pong pong) {
        CoordinatorLink link = monitor.getLink();
        // A slow coordinator must not raise the timeout that judges it, unless all of them are slow.
        boolean isRepresentative = link.isHealthy() || (link.getHealth() == Health.UNRESPONSIVE && !hasHealthyLink());
        detectPause(loop.nanoTime());
        if (isRepresentative && pong.getPing() >= lastPauseEndNanos) {
            roundTrip.addSample(loop.nanoTime() - pong.getPing());
        }
        monitor.onPong(pong);
        context.resumeWaitingCalls();
        if (pong.getTopologyEpoch() > topologyEpoch && !discovering) {
            discover();
        }
    }

    private void detectPause(long nowNanos) {
        if (checkScheduled && nowNanos - lastCheckNanos > MIN_PAUSE_NANOS) {
            lastPauseEndNanos = nowNanos;
        }
    }

    private boolean hasHealthyLink() {
        return monitorByPeerId.values().stream()
                .anyMatch(monitor -> monitor.getLink().isHealthy());
    }

    private void refresh() {
        refreshTimer = loop.schedule(REFRESH_INTERVAL_NANOS, this::refresh);
        List<LinkMonitor> monitors = List.copyOf(monitorByPeerId.values());
        if (!monitors.isEmpty()) {
            monitors.get(Math.floorMod(refreshCount++, monitors.size())).sendPing();
        }
    }

    /** A failed or stale discovery is repeated on the next pong that reports a newer epoch. */
    private void discover() {
        discovering = true;
        Call<ClusterState> call =
                ReadCall.createForDiscovery(context, Deadline.after(loop.nanoTime(), DISCOVERY_TIMEOUT));
        var _ = call.getFuture()
                .whenComplete((state, error) -> loop.execute(() -> {
                    discovering = false;
                    if (error == null) {
                        applyTopology(state);
                    }
                }));
        call.start();
    }

    private void applyTopology(ClusterState state) {
        if (state.getEpoch() > topologyEpoch && !context.isClosed()) {
            topologyEpoch = state.getEpoch();
            updateLinks(state);
        }
    }

    /** Seeds are kept as a last resort. A coordinator at a seed's address uses that seed's connection. */
    private void updateLinks(ClusterState state) {
        Map<String, LinkMonitor> removedMonitors = new LinkedHashMap<>(monitorByPeerId);
        for (String address : seedAddresses) {
            removedMonitors.remove(address);
            openLink(address, address).setMember(null);
        }
        int coordinatorCount = 0;
        for (Member member : state.getMembersList()) {
            if (member.getRole() == NodeRole.COORDINATOR) {
                coordinatorCount++;
                String address = member.getClientAddress();
                String peerId = seedAddresses.contains(address) ? address : member.getId();
                removedMonitors.remove(peerId);
                openLink(peerId, address).setMember(member);
            }
        }
        removedMonitors.keySet().forEach(monitorByPeerId::remove);
        router.update(
                monitorByPeerId.values().stream().map(LinkMonitor::getLink).toList(), state.getGroupsList());
        sweepSplitter = new SweepSplitter(state.getGroupsList(), coordinatorCount, partGroupCount);
        for (LinkMonitor monitor : removedMonitors.values()) {
            monitor.onDisconnect();
            monitor.stopProbing();
        }
    }

    private CoordinatorLink openLink(String peerId, String address) {
        network.setAddress(peerId, address);
        LinkMonitor monitor = monitorByPeerId.get(peerId);
        if (monitor == null) {
            monitor = new LinkMonitor(new CoordinatorLink(network.getPeer(peerId)), loop, roundTrip, metrics);
            monitorByPeerId.put(peerId, monitor);
            monitor.startProbing();
        }
        return monitor.getLink();
    }
}
