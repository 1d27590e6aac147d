package io.shunt.cli.cluster;

import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ReplacementCheck;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LocalCluster;
import io.shunt.launcher.NodeCommandLine;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.server.NodeOptions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.SetDraining;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt node}. */
@Command(
        name = "node",
        description = "Runs one node, or changes the members of a running cluster.",
        subcommands = {NodeStatusCommand.class, DecommissionCommand.class})
public final class NodeCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @Spec
    private CommandSpec spec;

    /** Names the cluster, and the file that describes a member that is new or has moved. */
    static final class MemberOptions {
        @Mixin
        private ConnectionOptions connection;

        @Option(
                names = "--config",
                paramLabel = "FILE",
                description = "The cluster file, which has the node's new entry. Required without --dir.")
        private @Nullable Path clusterFile;

        Member readMember(String nodeId) throws IOException {
            if (clusterFile == null) {
                throw new IllegalArgumentException("pass --dir for a local cluster, or else --config");
            }
            ClusterConfig config = ClusterFile.read(clusterFile).config();
            return config.getMember(nodeId).toMember(config.tls());
        }
    }

    @Command(
            name = "run",
            description = "Runs one node in the foreground until SIGTERM, on which it drains. It logs JSON Lines.")
    void runNode(
            @Parameters(paramLabel = "NODE") String nodeId,
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster file.")
                    Path clusterFile,
            @Option(
                            names = "--data",
                            required = true,
                            paramLabel = "DIRECTORY",
                            description = "Where the node stores its data.")
                    Path dataDirectory,
            @Option(
                            names = "--log-file",
                            paramLabel = "FILE",
                            description = "Logs to this file, with rotation. Default: standard output.")
                    @Nullable
                    Path logFile)
            throws IOException {
        ClusterConfig config = ClusterFile.read(clusterFile).config();
        NodeCommandLine.exec(new NodeOptions(clusterFile, nodeId, dataDirectory, logFile, null, null, false), config);
    }

    @Command(
            name = "add",
            description = {
                "Adds a worker, a coordinator or a catalog replica. A new intake node is a new station.",
                "For a member, it publishes a change of its cores, or of its rack's zone.",
                "With --dir, it also starts the node, whose role follows from an id such as rule-3."
            })
    void addNode(
            @Parameters(paramLabel = "NODE") String nodeId,
            @Mixin MemberOptions options,
            @Option(names = "--rack", paramLabel = "N", description = "With --dir: the node's rack. Default: 0.")
                    int rack,
            @Option(names = "--zone", paramLabel = "N", description = "With --dir: the zone of a new rack. Default: 0.")
                    @Nullable
                    Integer zone)
            throws IOException, InterruptedException {
        Path directory = options.connection.getDirectory();
        MemberChange addition = member -> changeMembers(
                options.connection, CatalogRequest.newBuilder().setAddMember(member), nodeId + " is a member");
        if (directory == null) {
            addition.apply(options.readMember(nodeId));
            return;
        }
        try (LocalCluster cluster = ClusterCommand.openCluster(directory)) {
            Member added = findMember(options.connection, nodeId);
            launchMember(cluster, findOrAllocateMember(cluster.getDirectory(), nodeId, rack, zone, added), member -> {
                addition.apply(member);
                if (added == null) {
                    // An interrupted removal can have left a process with this id.
                    cluster.stop(List.of(nodeId));
                }
            });
        }
    }

    /** An interrupted command can have left the member in the cluster file, or in the catalog alone. */
    private static MemberConfig findOrAllocateMember(
            ClusterDirectory directory, String nodeId, int rack, @Nullable Integer zone, @Nullable Member added)
            throws IOException {
        NodeRole role = parseRole(nodeId);
        if (directory.getNodeIds().contains(nodeId)) {
            return directory.getConfig().getMember(nodeId);
        }
        List<MemberConfig> siblings = directory.getConfig().getMembers(role);
        Double cores = siblings.isEmpty() ? null : siblings.getFirst().cores();
        if (added != null) {
            return createMemberConfig(added, cores);
        }
        MemberConfig member = directory.allocateMember(nodeId, role, rack, cores);
        return zone == null ? member : member.withZone(zone);
    }

    @Command(
            name = "replace",
            description = {
                "Gives a dead node's id to a machine at a new address, which starts on an empty disk and catches up.",
                "With --dir, it erases the stopped node's data and starts it on new ports."
            })
    void replaceNode(
            @Parameters(paramLabel = "NODE") String nodeId,
            @Mixin MemberOptions options,
            @Option(
                            names = "--allow-data-loss",
                            description =
                                    "Replaces an intake node although it may have the only copy of a confirmed scan.")
                    boolean allowsDataLoss)
            throws IOException, InterruptedException {
        Path directory = options.connection.getDirectory();
        if (directory != null && resumeReplacement(directory, nodeId)) {
            return;
        }
        CatalogRequest.Builder request = CatalogRequest.newBuilder();
        if (!allowsDataLoss) {
            try (ShuntClient client = options.connection.createClient()) {
                request.setCopiesCheckedEpoch(
                        ReplacementCheck.checkOtherCopies(client, nodeId, "--allow-data-loss", TIMEOUT)
                                .join());
            }
        }
        MemberChange replacement = member -> changeMembers(
                options.connection, request.setReplaceMember(member), nodeId + " is at " + member.getAddress());
        if (directory == null) {
            replacement.apply(options.readMember(nodeId));
            return;
        }
        try (LocalCluster cluster = ClusterCommand.openCluster(directory)) {
            MemberConfig previous = cluster.getDirectory().getConfig().getMember(nodeId);
            if (cluster.findProcess(nodeId).isPresent()) {
                throw new IllegalArgumentException(
                        nodeId + " is running; stop it first with: shunt cluster stop " + nodeId);
            }
            Path replacementFile = cluster.getDirectory().getReplacementFile(nodeId);
            launchMember(
                    cluster,
                    cluster.getDirectory().allocateMember(nodeId, previous.role(), previous.rack(), previous.cores()),
                    member -> {
                        replacement.apply(member);
                        DirectoryTrees.delete(cluster.getDirectory().getDataDirectory(nodeId));
                        Files.writeString(replacementFile, member.getAddress());
                    });
            Files.deleteIfExists(replacementFile);
        }
    }

    /** Waits for the process that an interrupted replacement has started, and returns whether there is one. */
    private boolean resumeReplacement(Path directory, String nodeId) throws IOException, InterruptedException {
        try (LocalCluster cluster = ClusterCommand.openCluster(directory)) {
            MemberConfig member = cluster.getDirectory().getConfig().getMember(nodeId);
            Path replacementFile = cluster.getDirectory().getReplacementFile(nodeId);
            boolean isStarted = Files.exists(replacementFile)
                    && Files.readString(replacementFile).equals(member.address().toString())
                    && cluster.findProcess(nodeId).isPresent();
            if (isStarted) {
                spec.commandLine().getOut().println("Continuing the interrupted replacement of " + nodeId);
                awaitMember(cluster, nodeId);
                Files.deleteIfExists(replacementFile);
            }
            return isStarted;
        }
    }

    @Command(name = "drain", description = "Gives a node no new work, while it finishes what it has.")
    void drainNode(
            @Parameters(paramLabel = "NODE") String nodeId,
            @Mixin ConnectionOptions connection,
            @Option(names = "--undo", description = "Gives the node work again.") boolean undo)
            throws IOException, InterruptedException {
        var draining = SetDraining.newBuilder().setNodeId(nodeId).setDraining(!undo);
        changeMembers(
                connection,
                CatalogRequest.newBuilder().setSetDraining(draining),
                nodeId + (undo ? " takes work" : " is draining"));
    }

    @Command(
            name = "remove",
            description = {
                "Removes a rule worker, a mixed worker, a coordinator or a catalog replica.",
                "With --dir, it also stops the node."
            })
    void removeNode(@Parameters(paramLabel = "NODE") String nodeId, @Mixin ConnectionOptions connection)
            throws IOException, InterruptedException {
        Path directory = connection.getDirectory();
        try (LocalCluster cluster = directory == null ? null : ClusterCommand.openCluster(directory)) {
            if (cluster != null && cluster.hasNode(nodeId) && findMember(connection, nodeId) == null) {
                // An interrupted command has removed it from the catalog alone.
                spec.commandLine().getOut().println(nodeId + " is removed");
            } else {
                changeMembers(connection, CatalogRequest.newBuilder().setRemoveMember(nodeId), nodeId + " is removed");
            }
            if (cluster != null) {
                cluster.remove(nodeId);
            }
        }
    }

    static @Nullable Member findMember(ConnectionOptions connection, String nodeId) throws IOException {
        try (ShuntClient client = connection.createClient()) {
            CatalogRequest request =
                    CatalogRequest.newBuilder().setGetTopology(true).build();
            return new Topology(WireClient.of(client)
                            .callCatalog(request, TIMEOUT)
                            .join()
                            .getTopology())
                    .findMember(nodeId);
        }
    }

    private static MemberConfig createMemberConfig(Member member, @Nullable Double cores) {
        Iterator<String> addresses = List.of(
                        member.getAddress(),
                        member.getClientAddress(),
                        member.getHttpUrl().replaceFirst("^https?://", ""))
                .iterator();
        return MemberConfig.create(
                        member.getId(),
                        member.getRole(),
                        member.getRack(),
                        cores,
                        () -> Address.parse(addresses.next()))
                .withZone(member.hasZone() ? member.getZone() : null);
    }

    @FunctionalInterface
    private interface MemberChange {
        void apply(Member member) throws IOException, InterruptedException;
    }

    /** Commits the change first, so that a refusal leaves the directory as it was. */
    private void launchMember(LocalCluster cluster, MemberConfig member, MemberChange change)
            throws IOException, InterruptedException {
        change.apply(member.toMember(cluster.getDirectory().getConfig().tls()));
        cluster.getDirectory().putMember(member);
        cluster.start(member.id());
        awaitMember(cluster, member.id());
    }

    private void awaitMember(LocalCluster cluster, String nodeId) throws IOException, InterruptedException {
        cluster.awaitReady(List.of(nodeId), ClusterCommand.READY_TIMEOUT);
        spec.commandLine().getOut().println(nodeId + " is ready");
    }

    private void changeMembers(ConnectionOptions connection, CatalogRequest.Builder request, String outcome)
            throws IOException, InterruptedException {
        try (ShuntClient client = connection.createClient()) {
            ToLongFunction<CatalogRequest> callCatalog = change ->
                    WireClient.of(client).callCatalog(change, TIMEOUT).join().getEpoch();
            var topology = new Topology(BatchRestart.readTopology(client));
            CatalogRequest change = request.setBaseEpoch(topology.getEpoch()).build();
            long epoch = changesReplicas(change, topology)
                    ? new ReplicaChange(change, callCatalog, () -> StatusCommand.readStatus(client), RETRY_DELAY)
                            .execute(spec.commandLine().getOut())
                    : callCatalog.applyAsLong(change);
            spec.commandLine().getOut().println(outcome + " (topology epoch " + epoch + ")");
        }
    }

    private static boolean changesReplicas(CatalogRequest request, Topology topology) {
        Member removed = topology.findMember(request.getRemoveMember());
        return request.hasAddMember()
                ? request.getAddMember().getRole() == NodeRole.CATALOG
                        && topology.findMember(request.getAddMember().getId()) == null
                : removed != null && removed.getRole() == NodeRole.CATALOG;
    }

    private static NodeRole parseRole(String nodeId) {
        return MemberConfig.ROLES.stream()
                .filter(role -> nodeId.matches(MemberConfig.formatRole(role) + "-\\d+"))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "NODE=" + nodeId + ", expected intake-N, rule-N, mixed-N, coordinator-N or catalog-N"));
    }
}
