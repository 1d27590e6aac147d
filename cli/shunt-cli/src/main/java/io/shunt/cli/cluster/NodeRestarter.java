package io.shunt.cli.cluster;

import io.shunt.launcher.LocalCluster;
import io.shunt.node.config.Address;
import io.shunt.protocol.wire.NodeStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Stops the processes of some nodes and starts them again. It need not wait until they are ready. */
@FunctionalInterface
interface NodeRestarter {
    void restartNodes(List<NodeStatus> nodes) throws IOException, InterruptedException;

    static NodeRestarter createForDirectory(Path directory) {
        return nodes -> {
            List<String> nodeIds = nodes.stream().map(NodeStatus::getId).toList();
            try (LocalCluster cluster = ClusterCommand.openCluster(directory)) {
                cluster.stop(nodeIds);
                cluster.start(nodeIds);
                for (String nodeId : nodeIds) {
                    cluster.awaitFirstStatus(nodeId, ClusterCommand.LAUNCH_TIMEOUT);
                }
            }
        };
    }

    /** Runs {@code shellCommand} for all nodes in parallel. Values reach it as variables, so the shell parses none. */
    static NodeRestarter createForCommand(String shellCommand, Duration timeout) {
        return nodes -> {
            long deadlineNanos = System.nanoTime() + timeout.toNanos();
            Map<String, Process> processByNodeId = new LinkedHashMap<>();
            for (NodeStatus node : nodes) {
                processByNodeId.put(node.getId(), startCommand(shellCommand, node));
            }
            List<String> failures = new ArrayList<>();
            for (Map.Entry<String, Process> entry : processByNodeId.entrySet()) {
                Process process = entry.getValue();
                if (!process.waitFor(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
                    process.destroy();
                    failures.add("did not end within %d s for %s".formatted(timeout.toSeconds(), entry.getKey()));
                } else if (process.exitValue() != 0) {
                    failures.add("exited with status %d for %s".formatted(process.exitValue(), entry.getKey()));
                }
            }
            if (!failures.isEmpty()) {
                throw new IOException("--command " + String.join("; ", failures));
            }
        };
    }

    private static Process startCommand(String shellCommand, NodeStatus node) throws IOException {
        ProcessBuilder command =
                new ProcessBuilder("sh", "-c", shellCommand).inheritIO().redirectInput(new File("/dev/null"));
        command.environment().put("SHUNT_NODE", node.getId());
        command.environment()
                .put("SHUNT_HOST", Address.parse(node.getAddress()).host().replaceAll("[\\[\\]]", ""));
        return command.start();
    }
}
