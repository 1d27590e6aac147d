package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.TransportFaults;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Applies {@link FaultSettings} to a real process. It exists only in a node that was started with a fault file. */
public final class FaultInjector {
    private static final long SLOWDOWN_PERIOD_NANOS = MILLISECONDS.toNanos(1);

    private final MemberConfig member;
    private final EventLoop loop;
    private final TransportFaults transportFaults = new TransportFaults();
    private volatile FaultSettings settings = FaultSettings.NONE;
    private boolean slowingLoop;

    public FaultInjector(ClusterConfig config, MemberConfig member, EventLoop loop) {
        this.member = member;
        this.loop = loop;
        Set<String> rackNodeIds = config.members().stream()
                .filter(other -> other.rack() == member.rack())
                .map(MemberConfig::id)
                .collect(Collectors.toSet());
        transportFaults.setRoundTrip(
                peerId -> rackNodeIds.contains(peerId) ? settings.sameRackRttNanos() : settings.crossRackRttNanos());
        transportFaults.setSendDelay(() -> settings.drawSendDelayNanos(loop.random()));
        transportFaults.setPartition(
                peerId -> containsPeer(settings.dropTo(), peerId), peerId -> containsPeer(settings.dropFrom(), peerId));
    }

    private static boolean containsPeer(Set<String> peerIds, String peerId) {
        return peerIds.contains(peerId.startsWith(NettyNetwork.CLIENT_ID_PREFIX) ? FaultSettings.CLIENTS : peerId);
    }

    public TransportFaults getTransportFaults() {
        return transportFaults;
    }

    public FaultSettings getSettings() {
        return settings;
    }

    public void applySettings(FaultSettings newSettings) {
        settings = newSettings;
        // These roles have no stages to throttle: all their work is on the event loop.
        if (newSettings.cpuSlowdown() > 1
                && (member.role() == NodeRole.COORDINATOR || member.role() == NodeRole.CATALOG)) {
            loop.execute(() -> {
                if (!slowingLoop) {
                    slowLoop(getCpuTimeNanos());
                }
            });
        }
    }

    /** Blocks the event loop in proportion to the CPU time that it has used since {@code startCpuNanos}. */
    private void slowLoop(long startCpuNanos) {
        double slowdown = settings.cpuSlowdown();
        slowingLoop = slowdown > 1;
        if (slowingLoop) {
            sleep((long) ((getCpuTimeNanos() - startCpuNanos) * (slowdown - 1)));
            long cpuNanos = getCpuTimeNanos();
            loop.schedule(SLOWDOWN_PERIOD_NANOS, () -> slowLoop(cpuNanos));
        }
    }

    private static long getCpuTimeNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Blocks the calling thread for the delay of {@code slow_disk}. */
    void delayFsync() {
        sleep(settings.fsyncDelayNanos());
    }

    private static void sleep(long nanos) {
        long endNanos = System.nanoTime() + nanos;
        for (long remainingNanos = nanos; remainingNanos > 0; remainingNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(remainingNanos);
        }
    }
}
