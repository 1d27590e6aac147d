package io.shunt.launcher;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.node.fault.FaultSettings;
import io.shunt.node.fault.SlowRequest;
import io.shunt.node.server.FaultChannel;
import io.shunt.node.server.SlowRequestLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Injects faults into the nodes that run with {@link LaunchOptions#faultsEnabled}, and reads their metrics. */
public final class FaultControl {
    private final ClusterDirectory directory;

    public FaultControl(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Replaces the node's settings without waiting for it. They can be set before it starts, and outlast a restart. */
    public void set(String nodeId, FaultSettings settings) throws IOException {
        getChannel(nodeId).sendSettings(settings);
    }

    /**
     * Returns the node's {@link io.shunt.protocol.metrics.Metrics}, once it has applied its latest settings. The future fails if
     * the node is not running, or is paused for longer than {@code timeout}.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only interrupts the reader.
    public CompletableFuture<Map<String, Double>> readMetrics(String nodeId, Duration timeout) {
        var metrics = new CompletableFuture<Map<String, Double>>();
        Thread reader = Thread.startVirtualThread(() -> {
            try {
                metrics.complete(getChannel(nodeId).readMetrics());
            } catch (IOException | RuntimeException e) {
                metrics.completeExceptionally(e);
            }
        });
        metrics.orTimeout(timeout.toNanos(), NANOSECONDS).whenComplete((_, _) -> reader.interrupt());
        return metrics;
    }

    public List<SlowRequest> readSlowRequests(String nodeId) throws IOException {
        return new SlowRequestLog(directory.getFaultFile(nodeId)).readRequests();
    }

    private FaultChannel getChannel(String nodeId) {
        return new FaultChannel(directory.getFaultFile(nodeId));
    }
}
