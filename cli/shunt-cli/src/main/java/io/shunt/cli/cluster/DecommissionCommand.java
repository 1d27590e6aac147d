package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ClusterAdmin;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.LocalCluster;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt node decommission}. */
@Command(
        name = "decommission",
        description = {
            "Moves a node's scans to other nodes, whether it is running or not, and removes it. Its station stays open.",
            "The cluster continues if this command is interrupted; repeat it to wait again. With --dir, it also stops the node."
        })
final class DecommissionCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "NODE")
    private String nodeId;

    @Option(
            names = "--undo",
            description = "Cancels an unfinished decommission. Replicas that have moved do not move back.")
    private boolean undo;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Path directory = connection.getDirectory();
        try (ShuntClient client = connection.createClient();
                LocalCluster cluster = directory == null ? null : ClusterCommand.openCluster(directory)) {
            ClusterAdmin admin = client.getAdmin();
            if (undo) {
                admin.cancelDecommission(nodeId, PlacementProgress.REQUEST_TIMEOUT)
                        .join();
                out.println(nodeId + " stays a member");
                return 0;
            }
            // An interrupted command can have removed the node from the catalog alone.
            if (cluster == null || !cluster.hasNode(nodeId) || NodeCommand.findMember(connection, nodeId) != null) {
                long epoch = admin.decommissionNode(nodeId, PlacementProgress.REQUEST_TIMEOUT)
                        .join();
                FleetStatus finalStatus = PlacementProgress.awaitCompletion(
                        client,
                        epoch,
                        status -> findNode(status)
                                .filter(NodeStatus::getDecommissioning)
                                .isEmpty(),
                        out);
                if (findNode(finalStatus).isPresent()) {
                    throw new IOException("the decommission of " + nodeId + " was cancelled");
                }
            }
            if (cluster != null && cluster.hasNode(nodeId)) {
                cluster.remove(nodeId);
            }
        }
        out.println(nodeId + " is removed");
        return 0;
    }

    private Optional<NodeStatus> findNode(FleetStatus status) {
        return status.getNodesList().stream()
                .filter(node -> node.getId().equals(nodeId))
                .findFirst();
    }
}
