package io.shunt.node.fault;

import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds every message that carries a rule version until that version's delay, counted from its first arrival, ends. */
final class DelayedRuleSubscription implements Component {
    private static final int MAX_REMEMBERED_VERSIONS = 1_024;

    private final Component delegate;
    private final NodeContext context;
    private final Supplier<FaultSettings> settings;
    private final TreeMap<Long, Long> releaseNanosByVersion = new TreeMap<>();

    DelayedRuleSubscription(Component delegate, NodeContext context, Supplier<FaultSettings> settings) {
        this.delegate = delegate;
        this.context = context;
        this.settings = settings;
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.CATALOG;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        long version = RuleSubscription.getCarriedVersion(envelope);
        long holdNanos =
                version == 0 ? 0 : getReleaseNanos(version) - context.loop().nanoTime();
        if (holdNanos > 0) {
            context.loop().schedule(holdNanos, () -> delegate.onMessage(sender, envelope, delayNanos));
        } else {
            delegate.onMessage(sender, envelope, delayNanos);
        }
    }

    private long getReleaseNanos(long version) {
        if (releaseNanosByVersion.size() > MAX_REMEMBERED_VERSIONS) {
            releaseNanosByVersion.pollFirstEntry();
        }
        return releaseNanosByVersion.computeIfAbsent(version, _ -> {
            FaultSettings faults = settings.get();
            var random = new SplittableRandom(
                    faults.seed() ^ ((long) context.nodeId().hashCode() << 32) ^ version);
            return context.loop().nanoTime()
                    + random.nextLong(faults.minRuleDelayNanos(), faults.maxRuleDelayNanos() + 1);
        });
    }

    @Override
    public void start() {
        delegate.start();
    }

    @Override
    public void onDisconnect(Peer peer) {
        delegate.onDisconnect(peer);
    }

    @Override
    public void onTopology(Topology topology) {
        delegate.onTopology(topology);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        return delegate.getUnreadyReason();
    }
}
