package io.shunt.launcher;

import io.shunt.client.ShuntClient;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.config.TokenConfig;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The files of a launched cluster: {@code cluster.yaml}, {@code secrets}, {@code processes.json}, and each node's files
 * under {@code data}, {@code logs} and {@code run}. A directory in which no node has started can be copied to other hosts.
 */
public final class ClusterDirectory {
    private static final String CLUSTER_FILE_NAME = "cluster.yaml";
    private static final String LOOPBACK = "127.0.0.1";

    private final Path root;
    private volatile ClusterFile file;

    private ClusterDirectory(Path root, ClusterFile file) throws IOException {
        this.root = root;
        this.file = file;
        DurableFiles.createDirectories(root.resolve("run"));
        DurableFiles.createDirectories(root.resolve("logs"));
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(CLUSTER_FILE_NAME));
    }

    public static ClusterDirectory open(Path directory) throws IOException {
        if (!exists(directory)) {
            throw new IOException(
                    directory + " holds no cluster; create one with: shunt cluster up --dir " + directory);
        }
        Path root = directory.toRealPath();
        return new ClusterDirectory(root, ClusterFile.read(root.resolve(CLUSTER_FILE_NAME)));
    }

    /** Creates a cluster on loopback ports that no other cluster uses. */
    public static ClusterDirectory create(Path directory, ClusterSpec spec) throws IOException {
        Path root = createRoot(directory);
        Deque<Integer> ports = PortRegistry.openDefault().reservePorts(root, spec.countAddresses());
        return create(root, spec, _ -> new Address(LOOPBACK, ports.remove()));
    }

    /** Creates a cluster of several hosts, each of which uses consecutive ports from {@code firstPort}. */
    public static ClusterDirectory create(
            Path directory, ClusterSpec spec, UnaryOperator<String> hostByNodeId, int firstPort) throws IOException {
        Map<String, Integer> portCountByHost = new HashMap<>();
        return create(createRoot(directory), spec, nodeId -> {
            String host = hostByNodeId.apply(nodeId);
            return new Address(host, firstPort + portCountByHost.merge(host, 1, Integer::sum) - 1);
        });
    }

    private static ClusterDirectory create(Path root, ClusterSpec spec, ClusterSpec.AddressAllocator allocator)
            throws IOException {
        if (exists(root)) {
            throw new IOException(root + " already holds a cluster");
        }
        String token = Tokens.generateToken();
        var directory = new ClusterDirectory(
                root, new ClusterFile(root.resolve(CLUSTER_FILE_NAME), spec.createConfig(token, allocator)));
        DurableFiles.createDirectories(directory.file.getSecretsDirectory());
        DurableFiles.replace(directory.file.getAdminTokenFile(), token + "\n");
        directory.saveMembers(directory.getConfig().members());
        return directory;
    }

    private static Path createRoot(Path directory) throws IOException {
        DurableFiles.createDirectories(directory);
        return directory.toRealPath();
    }

    /** Adds the member to the cluster file, or replaces the one with its id, and issues its certificate. */
    public void putMember(MemberConfig member) throws IOException {
        FileLocks.callLocked(getLockFile(), () -> {
            List<MemberConfig> members = new ArrayList<>(reloadConfig().members());
            int index = getNodeIds().indexOf(member.id());
            if (index < 0) {
                members.add(member);
            } else {
                members.set(index, member);
            }
            saveMembers(members);
            return member;
        });
    }

    /** Another command may have edited the file since it was opened. The caller holds the lock until it has saved its edit. */
    private ClusterConfig reloadConfig() throws IOException {
        file = ClusterFile.read(file.path());
        return getConfig();
    }

    void removeMember(String nodeId) throws IOException {
        saveMembers(reloadConfig().members().stream()
                .filter(member -> !member.id().equals(nodeId))
                .toList());
    }

    /** Gives a token to a directory that {@code cluster init} prepared, before its first node starts. The caller holds the lock. */
    void createFirstToken() throws IOException {
        if (getConfig().localTokens().isEmpty()
                && (Files.notExists(root.resolve("data")) || Files.notExists(file.getAdminTokenFile()))) {
            replaceToken(Tokens.generateToken());
        }
    }

    void replaceToken(String token) throws IOException {
        DurableFiles.replace(file.getAdminTokenFile(), token + "\n");
        saveConfig(reloadConfig().withLocalTokens(List.of(TokenConfig.createAdmin(token))));
    }

    /** Returns the file with a new token, if the cluster file would otherwise have no operator. */
    @Nullable
    Path removeToken(String name) throws IOException {
        List<TokenConfig> tokens = new ArrayList<>(reloadConfig().localTokens());
        if (!tokens.removeIf(token -> token.name().equals(name))) {
            return null;
        }
        Path tokenFile = null;
        if (tokens.stream().noneMatch(token -> token.roles().contains(TokenRole.OPERATOR))) {
            // The admin token's file may hold its successor by now.
            tokenFile = file.getSecretsDirectory().resolve("recovery.token");
            String token = Tokens.generateToken();
            DurableFiles.replace(tokenFile, token + "\n");
            tokens.add(TokenConfig.fromToken("recovery", token, TokenConfig.ADMIN_ROLES));
        }
        saveConfig(getConfig().withLocalTokens(tokens));
        return tokenFile;
    }

    private void saveMembers(List<MemberConfig> members) throws IOException {
        saveConfig(getConfig().withMembers(members));
    }

    private void saveConfig(ClusterConfig config) throws IOException {
        var updated = new ClusterFile(file.path(), config);
        Secrets.createMissing(updated);
        DurableFiles.replace(updated.path(), ClusterFile.formatYaml(updated.config()));
        file = updated;
    }

    /** Returns a member on newly reserved loopback ports, in the zone of {@code rack}. It is not saved. */
    public MemberConfig allocateMember(String nodeId, NodeRole role, int rack, @Nullable Double cores)
            throws IOException {
        Deque<Integer> ports = PortRegistry.openDefault().reservePorts(root, 3);
        return MemberConfig.create(nodeId, role, rack, cores, () -> new Address(LOOPBACK, ports.remove()))
                .withZone(getConfig().members().stream()
                        .filter(other -> other.rack() == rack)
                        .findFirst()
                        .map(MemberConfig::zone)
                        .orElse(null));
    }

    public Path getRoot() {
        return root;
    }

    public ClusterFile getClusterFile() {
        return file;
    }

    public ClusterConfig getConfig() {
        return file.config();
    }

    public List<String> getNodeIds() {
        return getConfig().members().stream().map(MemberConfig::id).toList();
    }

    /** Returns the token that has every role. */
    public String readToken() throws IOException {
        return Files.readString(file.getAdminTokenFile()).strip();
    }

    /** Returns the coordinators' addresses for the Java client. */
    public List<String> getSeedAddresses() {
        return getConfig().getMembers(NodeRole.COORDINATOR).stream()
                .map(member -> String.valueOf(member.clientAddress()))
                .toList();
    }

    /** Returns the certificate that clients trust, or null if the cluster has no TLS. */
    public @Nullable Path getCaCertificate() {
        return getConfig().tls() ? file.getSecretsDirectory().resolve(TlsFiles.CA_CERTIFICATE_NAME) : null;
    }

    /** Returns a client with every role, which connects in the background. The caller closes it. */
    public ShuntClient connectClient() throws IOException {
        return ShuntClient.connect(getSeedAddresses(), readToken(), getCaCertificate());
    }

    public Path getProcessFile() {
        return root.resolve("processes.json");
    }

    public Path getDataDirectory(String nodeId) {
        return root.resolve("data").resolve(nodeId);
    }

    public Path getLogFile(String nodeId) {
        return root.resolve("logs").resolve(nodeId + ".log");
    }

    /** Holds what the latest process of the node printed, which is normally nothing. */
    public Path getOutputFile(String nodeId) {
        return root.resolve("logs").resolve(nodeId + ".out");
    }

    /** It exists from the erasure of a replaced node's data until the replacement is ready. */
    public Path getReplacementFile(String nodeId) {
        return getStatusFile(nodeId).resolveSibling(nodeId + ".replacing");
    }

    public Path getStatusFile(String nodeId) {
        return root.resolve("run").resolve(nodeId + ".status");
    }

    Path getFaultFile(String nodeId) {
        return root.resolve("run").resolve(nodeId);
    }

    Path getLockFile() {
        return root.resolve("run").resolve(".lock");
    }
}
