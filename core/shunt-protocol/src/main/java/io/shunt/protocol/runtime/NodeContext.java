package io.shunt.protocol.runtime;

import io.shunt.protocol.metrics.Metrics;

/** What a server or the simulator supplies to the state machines of one node. */
public record NodeContext(String nodeId, EventLoop loop, Network network, Metrics metrics) {}
