package io.shunt.simulator;

import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.EventLoop;
import java.util.function.Supplier;

/** Charges an event loop for each topology that its node adopts. */
final class EpochCharger {
    private final EventLoop loop;
    private final Supplier<Topology> getTopology;
    private final CostProfile costs;
    private long chargedEpoch;

    EpochCharger(EventLoop loop, Supplier<Topology> getTopology, CostProfile costs) {
        this.loop = loop;
        this.getTopology = getTopology;
        this.costs = costs;
    }

    /** Called after each event, so the messages that the event sent are flushed after the charge. */
    void chargeNewEpoch() {
        Topology topology = getTopology.get();
        if (topology.getEpoch() == chargedEpoch) {
            return;
        }
        chargedEpoch = topology.getEpoch();
        long cpuNanos = costs.getEpochNanos(topology.getState().getMembersCount());
        if (cpuNanos > 0) {
            loop.consumeCpu(cpuNanos);
        }
    }
}
