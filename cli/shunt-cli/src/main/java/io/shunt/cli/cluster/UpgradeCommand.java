package io.shunt.cli.cluster;

import io.shunt.node.server.BuildId;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt cluster upgrade}. Repeating it resumes it, because it skips the nodes that have the build. */
@Command(
        name = "upgrade",
        description = {
            "Restarts every node that runs another build than this command, in batches that keep every quorum.",
            "It stops if a node fails, returns with another build, or if the miss rate rises. Repeat it to resume.",
            "To roll back, run the previous release's command, at any time before finalize-upgrade."
        })
final class UpgradeCommand implements Callable<Integer> {
    @Option(
            names = "--build",
            paramLabel = "BUILD",
            description = "The build that the nodes must run. Default: that of this command.")
    private @Nullable String build;

    @Mixin
    private RollingRestart restart;

    @Spec
    private CommandSpec spec;

    /** {@code versions} is null for the build of another archive. */
    record TargetBuild(String build, @Nullable ProtocolVersions versions) implements RollingRestart.Goal {
        @Override
        public boolean isReached(NodeStatus node) {
            return node.getBuild().equals(build);
        }

        @Override
        public void checkCluster(FleetStatus status) {
            if (versions == null) {
                return;
            }
            versions.checkClusterVersion(status.getClusterVersion());
            if (status.getClusterVersion() < versions.minVersion()) {
                throw new IllegalArgumentException(
                        "cluster_version=%d, and build=%s needs at least %d; upgrade one release at a time, and finalize each"
                                .formatted(status.getClusterVersion(), build, versions.minVersion()));
            }
        }

        @Override
        public Optional<String> findProblem(NodeStatus node) {
            return isReached(node)
                    ? Optional.empty()
                    : Optional.of("%s has build=%s after its restart, expected %s; install that archive on its machine"
                            .formatted(node.getId(), node.getBuild(), build));
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var target = build == null
                ? new TargetBuild(BuildId.compute(), ProtocolVersions.RELEASE)
                : new TargetBuild(build, null);
        FleetStatus status = restart.run(target);
        if (status != null) {
            printSummary(status, target);
        }
        return 0;
    }

    private void printSummary(FleetStatus status, TargetBuild target) {
        PrintWriter output = spec.commandLine().getOut();
        List<String> remainingIds = status.getNodesList().stream()
                .filter(node -> !target.isReached(node))
                .map(NodeStatus::getId)
                .toList();
        output.printf(
                "%d of %d nodes run %s%n",
                status.getNodesCount() - remainingIds.size(), status.getNodesCount(), target.build());
        if (!remainingIds.isEmpty()) {
            output.println("Repeat the command for " + String.join(" ", remainingIds));
        } else if (!status.getUpgradeNotice().isEmpty()) {
            output.println("Note: " + status.getUpgradeNotice());
        }
    }
}
