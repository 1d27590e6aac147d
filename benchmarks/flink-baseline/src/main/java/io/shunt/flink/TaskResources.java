package io.shunt.flink;

import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the operators of one task manager share. Flink creates operators by deserialization, so they look it up. */
record TaskResources(ScreenServer server, ScreenStages stages, RuleLog ruleLog, int slotCount) {
    private static final CompletableFuture<TaskResources> INSTANCE = new CompletableFuture<>();

    static TaskResources create(
            ClusterConfig config,
            MemberConfig member,
            NettyEventLoop loop,
            Metrics metrics,
            Supplier<FaultSettings> faults,
            RuleLog ruleLog)
            throws IOException {
        var stages = new ScreenStages(config, member, loop, metrics, faults);
        var server = new ScreenServer(loop, faults, () -> stages.getRuleVersion() > 0);
        server.bind(member.address());
        INSTANCE.complete(new TaskResources(server, stages, ruleLog, FlinkCluster.countSlots(member)));
        return getInstance();
    }

    static TaskResources getInstance() {
        return INSTANCE.join();
    }
}
