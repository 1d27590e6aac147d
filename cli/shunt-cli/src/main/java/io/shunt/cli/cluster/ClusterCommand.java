package io.shunt.cli.cluster;

import io.shunt.api.Limits;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.query.StatusCommand;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.ClusterInitializer;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.server.StatusFile;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.Quorums;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.workload.WorkloadClusters;
import io.shunt.workload.WorkloadParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt cluster}. */
@Command(
        name = "cluster",
        subcommands = {RestartCommand.class, UpgradeCommand.class, SetCommand.class, RebalanceCommand.class},
        description = "Runs a cluster on this machine, or prepares, configures and restarts a production cluster.")
public final class ClusterCommand {
    static final Duration READY_TIMEOUT = Duration.ofMinutes(10);
    /** An invalid JVM flag, cluster file or data directory ends a node within this time. */
    static final Duration LAUNCH_TIMEOUT = Duration.ofSeconds(2);

    @Spec
    private CommandSpec spec;

    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "D", description = "The cluster's directory.")
        private Path path;
    }

    @Command(
            name = "up",
            description = "Starts the nodes that are not running, in the background, and waits until all are ready.")
    void startCluster(
            @Mixin DirectoryOption directoryOption,
            @Option(
                            names = "--workload",
                            paramLabel = "FILE",
                            description = "Sizes a new cluster by this workload's cluster and cost. Default: 14 nodes.")
                    @Nullable
                    Path workloadFile,
            @Option(names = "--tls", description = "Uses TLS in a new cluster.") boolean tls)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        ClusterSpec clusterSpec = workloadFile == null
                ? new ClusterSpec()
                : WorkloadClusters.createSpec(WorkloadParser.parse(workloadFile));
        ClusterDirectory directory = ClusterDirectory.exists(directoryOption.path)
                ? ClusterDirectory.open(directoryOption.path)
                : ClusterDirectory.create(directoryOption.path, clusterSpec.setTls(tls));
        if (tls && !directory.getConfig().tls()) {
            throw new IllegalArgumentException(
                    "--tls: " + directory.getRoot() + " already holds a cluster without TLS");
        }
        try (var cluster = new LocalCluster(directory, LaunchOptions.DETACHED)) {
            int startedCount = cluster.start(directory.getNodeIds()).size();
            cluster.awaitReady(directory.getNodeIds(), READY_TIMEOUT);
            getOut().printf(
                            "%d nodes are ready; started %d in %.1f s%n",
                            directory.getNodeIds().size(), startedCount, (System.nanoTime() - startNanos) / 1e9);
            for (String nodeId : directory.getNodeIds()) {
                String status = cluster.readStatus(nodeId);
                if (!status.equals(StatusFile.READY)) {
                    getOut().printf(
                                    "%s serves, and is still %s; stop no other replica until shunt status shows it as ready%n",
                                    nodeId, status);
                }
            }
        }
        getOut().println("HTTP API and console: "
                + directory
                        .getConfig()
                        .getMembers(NodeRole.COORDINATOR)
                        .getFirst()
                        .toMember(directory.getConfig().tls())
                        .getHttpUrl());
        getOut().println("Token and processes:  " + directory.getProcessFile());
    }

    @Command(name = "start", description = "Starts one stopped node, without waiting for it to be ready.")
    void startNode(@Parameters(paramLabel = "NODE") String nodeId, @Mixin DirectoryOption directoryOption)
            throws IOException, InterruptedException {
        try (var cluster = openCluster(directoryOption.path)) {
            boolean wasRunning = cluster.start(List.of(nodeId)).isEmpty();
            cluster.awaitFirstStatus(nodeId, LAUNCH_TIMEOUT);
            getOut().println(nodeId + (wasRunning ? " is already running" : " is starting"));
        }
    }

    @Command(name = "stop", description = "Drains and stops one node.")
    void stopNode(@Parameters(paramLabel = "NODE") String nodeId, @Mixin DirectoryOption directoryOption)
            throws IOException, InterruptedException {
        try (var cluster = openCluster(directoryOption.path)) {
            cluster.stop(
                    List.of(cluster.getDirectory().getConfig().getMember(nodeId).id()));
        }
        getOut().println(nodeId + " is stopped");
    }

    @Command(name = "down", description = "Stops every node and keeps the data.")
    void stopCluster(@Mixin DirectoryOption directoryOption) throws IOException, InterruptedException {
        try (var cluster = openCluster(directoryOption.path)) {
            cluster.stopAll();
            getOut().println("The cluster is stopped; its data stays in "
                    + cluster.getDirectory().getRoot());
        }
    }

    @Command(
            name = "init",
            description = {
                "Validates a cluster file and creates what it lacks: the replica groups, which it appends to the file, and the secrets and certificates, which it writes to the directory secrets beside the file.",
                "Run it again to issue the certificates of new members, and to renew those whose names changed or that expire within 90 days."
            })
    void initializeFile(
            @Parameters(paramLabel = "FILE") Path path,
            @Option(
                            names = "--quorum",
                            paramLabel = "N,W,R",
                            description =
                                    "Copies of a scan, fsyncs that confirm it, and copies that a sweep reads. Default: 4,3,2.")
                    @Nullable
                    String quorum)
            throws IOException {
        ClusterFile file = ClusterInitializer.initialize(
                path,
                quorum == null ? null : parseQuorums(quorum),
                certificate -> getOut().println("Wrote the certificate " + certificate));
        getOut().printf(
                        "%s is valid: %d members in %d replica groups%n",
                        path,
                        file.config().members().size(),
                        file.config().replicaGroups().size());
        getOut().println("Secrets: " + file.getSecretsDirectory());
        getOut().println(
                        "At its first start, the catalog's leader writes the admin token to catalog/recovery.token in its data directory");
        getOut().printf(
                        "For the first start only: %s. Change them later with: shunt cluster set%n",
                        Stream.of(ClusterSetting.values())
                                .filter(setting -> !setting.governsApproval())
                                .map(setting -> setting.getKey() + "="
                                        + setting.formatValue(file.config().toClusterState()))
                                .collect(Collectors.joining(", ")));
    }

    @Command(
            name = "revoke",
            description =
                    "Revokes the certificate of a lost machine's node, and issues another if the node is still in the cluster file.")
    void revokeCertificate(
            @Parameters(paramLabel = "NODE") String nodeId,
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster file.")
                    Path path)
            throws IOException {
        Path revocationFile = ClusterInitializer.revokeCertificate(ClusterFile.read(path), nodeId);
        getOut().printf("Copy %s beside the ca.pem of every node and client%n", revocationFile);
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Raises the cluster version to what every member supports, which ends the option to roll back.")
    void finalizeUpgrade(@Mixin ConnectionOptions connection) throws IOException {
        try (ShuntClient client = connection.createClient()) {
            FleetStatus status = StatusCommand.readStatus(client);
            int version = client.getAdmin().finalizeUpgrade(Limits.MAX_DEADLINE).join();
            if (version > status.getClusterVersion()) {
                getOut().printf("Raised the cluster version from %d to %d%n", status.getClusterVersion(), version);
                if (status.getRuleVersion() > 0) {
                    getOut().println("To find the parcels that a new matcher flags, run: shunt recall --since-version "
                            + status.getRuleVersion());
                }
            } else {
                getOut().printf("The cluster version stays %d; no upgrade is pending%n", version);
            }
        }
    }

    private static Quorums parseQuorums(String text) {
        if (!text.matches("\\d{1,2},\\d{1,2},\\d{1,2}")) {
            throw new IllegalArgumentException("--quorum=" + text + ", expected three numbers such as 4,3,2");
        }
        int[] counts =
                Arrays.stream(text.split(",", -1)).mapToInt(Integer::parseInt).toArray();
        return new Quorums(counts[0], counts[1], counts[2]);
    }

    static LocalCluster openCluster(Path directory) throws IOException {
        return new LocalCluster(ClusterDirectory.open(directory), LaunchOptions.DETACHED);
    }

    private PrintWriter getOut() {
        return spec.commandLine().getOut();
    }
}
