package io.shunt.flink;

import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.wire.NodeRole;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.configuration.Configuration;

/** Maps the members of a Shunt cluster to Flink's processes, and configures those. */
final class FlinkCluster {
    private static final Set<NodeRole> WORKER_ROLES = Set.of(NodeRole.INTAKE, NodeRole.RULE, NodeRole.MIXED);

    private static final Map<String, String> TUNED_OPTIONS = Map.ofEntries(
            Map.entry("pipeline.object-reuse", "true"),
            Map.entry("execution.buffer-timeout.interval", "0 ms"),
            Map.entry("heartbeat.interval", "250 ms"),
            Map.entry("heartbeat.timeout", "3 s"),
            Map.entry("restart-strategy.exponential-delay.initial-backoff", "100 ms"),
            Map.entry("restart-strategy.exponential-delay.max-backoff", "200 ms"),
            // Small buffers make a slow task's backlog visible to the partitioner early.
            Map.entry("taskmanager.memory.segment-size", "4 kb"),
            Map.entry("taskmanager.network.memory.buffer-debloat.enabled", "true"),
            Map.entry("taskmanager.network.memory.buffer-debloat.target", "20 ms"),
            Map.entry("taskmanager.network.memory.buffer-debloat.period", "100 ms"),
            Map.entry("taskmanager.network.adaptive-partitioner.enabled", "true"),
            Map.entry("taskmanager.network.adaptive-partitioner.max-traverse-size", "8"));

    private FlinkCluster() {}

    static MemberConfig getJobManager(ClusterConfig config) {
        return config.getMembers(NodeRole.CATALOG).getFirst();
    }

    /** Returns every member on which Shunt scores or joins, so that both systems have the same CPU for those stages. */
    static List<MemberConfig> listTaskManagers(ClusterConfig config) {
        return config.members().stream()
                .filter(member -> WORKER_ROLES.contains(member.role()))
                .toList();
    }

    /** A member without a CPU limit counts as one core. */
    static double getCores(MemberConfig member) {
        return member.cores() == null ? 1 : member.cores();
    }

    static int countSlots(MemberConfig member) {
        return (int) Math.ceil(getCores(member));
    }

    static Configuration createConfiguration(ClusterConfig config, MemberConfig member, Path temporaryDirectory) {
        Address jobManager = getJobManager(config).address();
        Map<String, String> options = new HashMap<>();
        for (String key :
                List.of("jobmanager.rpc.address", "jobmanager.bind-host", "rest.address", "rest.bind-address")) {
            options.put(key, jobManager.host());
        }
        options.put("jobmanager.rpc.port", Integer.toString(jobManager.port()));
        // No coordinator runs, so its port is free.
        options.put(
                "rest.port",
                Integer.toString(config.getMembers(NodeRole.COORDINATOR)
                        .getFirst()
                        .address()
                        .port()));
        options.put("taskmanager.host", member.address().host());
        options.put("taskmanager.bind-host", member.address().host());
        options.put("taskmanager.numberOfTaskSlots", Integer.toString(countSlots(member)));
        options.put("io.tmp.dirs", temporaryDirectory.toString());
        options.put("web.tmpdir", temporaryDirectory.toString());
        // The default of a job with checkpoints. This job has none, so its first failure would end it.
        options.put("restart-strategy.type", "exponential-delay");
        JobLayout layout = JobLayout.fromEnvironment();
        if (layout.isTuned()) {
            options.putAll(TUNED_OPTIONS);
        }
        if (layout == JobLayout.CHAINED) {
            // Clients avoid a silent task manager by themselves, and its loss affects no other chain.
            options.put("heartbeat.interval", "2 s");
            options.put("heartbeat.timeout", "6 s");
        }
        if (layout == JobLayout.REBALANCED) {
            // The job is one failover region, which would otherwise wait for a lost task manager to return.
            options.put("jobmanager.scheduler", "adaptive");
            options.put("jobmanager.adaptive-scheduler.submission.resource-stabilization-timeout", "500 ms");
            options.put("jobmanager.adaptive-scheduler.executing.cooldown-after-rescaling", "1 s");
            options.put("jobmanager.adaptive-scheduler.executing.resource-stabilization-timeout", "1 s");
        }
        return Configuration.fromMap(options);
    }
}
