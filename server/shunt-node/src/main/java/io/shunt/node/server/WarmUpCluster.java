package io.shunt.node.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.decisionlog.spool.FileSpool;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.node.NodeAssembly;
import io.shunt.node.config.Address;
import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.MemberConfig;
import io.shunt.node.fault.FaultDecorators;
import io.shunt.node.fault.FaultSettings;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.query.execution.QueryObserver;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.transport.CertificateAuthority;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.NettyNetwork;
import io.shunt.transport.NodeCredentials;
import io.shunt.transport.TlsFiles;
import io.shunt.transport.TransportFaults;
import io.shunt.worker.ThreadProcessor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A small cluster inside this process, made of the production components on loopback sockets. It shares no state,
 * secret or file with the real node.
 */
public final class WarmUpCluster implements AutoCloseable {
    private static final String ANY_PORT = "127.0.0.1:0";
    private static final double STAND_IN_COST_US = 1;

    /** Lets the warm-up activate scorers. */
    private static final FaultDecorators SCORER_ALIASES = new FaultDecorators() {
        @Override
        public boolean isScorerAlias(long digest) {
            return FaultDecorators.isInjectedDigest(digest);
        }
    };

    private final Path directory = Files.createTempDirectory("shunt-warm-up-");
    private final String secret = Tokens.generateToken();
    private final NettyEventLoop loop = new NettyEventLoop("warm-up", new Metrics());
    private final Resources resources = new Resources();
    private final TransportFaults faults = new TransportFaults();
    private final Map<String, NettyNetwork> networkByNodeId = new HashMap<>();
    private final List<NodeAssembly> nodes = new ArrayList<>();
    private final List<FileSpool> spools = new ArrayList<>();
    private ReplicaGroup firstGroup = ReplicaGroup.getDefaultInstance();
    private final NodeRole role;
    private final boolean enablesFaults;

    /** What a client needs to connect. {@code caCertificate} is null without TLS. */
    public record Endpoint(
            List<String> seedAddresses,
            String token,
            @Nullable Path caCertificate) {}

    /** The cluster has what the code of {@code role} needs, and with {@code enablesFaults} the hooks of a benchmark. */
    public WarmUpCluster(NodeRole role, boolean enablesFaults) throws IOException {
        this.role = role;
        this.enablesFaults = enablesFaults;
    }

    /** Returns the group as it is at the start. */
    ReplicaGroup getFirstGroup() {
        return firstGroup;
    }

    List<String> getStations() {
        return networkByNodeId.keySet().stream()
                .filter(id -> id.startsWith("intake-"))
                .sorted()
                .toList();
    }

    /** Starts a cluster with the policy and the TLS setting of {@code realConfig}. */
    public Endpoint start(ClusterConfig realConfig) throws IOException {
        var placeholderPort = new AtomicInteger();
        Map<String, String> tuning = new HashMap<>(realConfig.tuning());
        // Short batches keep the rounds short.
        tuning.put("batch_ms", "2");
        int groupCount = role == NodeRole.COORDINATOR ? 2 : 1;
        ClusterConfig layout = new ClusterSpec()
                .setNodeCounts(4 * groupCount, 1, 1, groupCount, 1)
                .setStandInCosts(STAND_IN_COST_US, STAND_IN_COST_US)
                .setPolicy(realConfig.policy(), tuning)
                .createConfig(secret, _ -> new Address("localhost", placeholderPort.incrementAndGet()));
        CertificateAuthority authority = realConfig.tls() ? CertificateAuthority.openOrCreate(directory) : null;
        List<MemberConfig> members = new ArrayList<>();
        for (MemberConfig member : layout.members()) {
            members.add(listen(member, authority == null ? null : authority.issue(member.id(), List.of("127.0.0.1"))));
        }
        var file = new ClusterFile(directory.resolve("cluster.yaml"), layout.withMembers(members));
        firstGroup = file.config().toClusterState().getGroups(0);
        EventLoops.call(loop, () -> {
            for (MemberConfig member : file.config().members()) {
                NettyNetwork network = requireNonNull(networkByNodeId.get(member.id()));
                var node = new NodeAssembly(
                        file,
                        new NodeContext(member.id(), loop, network, new Metrics()),
                        resources,
                        enablesFaults ? FaultDecorators.create(() -> FaultSettings.NONE) : SCORER_ALIASES);
                network.addComponent(node);
                nodes.add(node);
            }
            nodes.forEach(NodeAssembly::start);
            return nodes;
        });
        String seedAddress = String.valueOf(
                file.config().getMembers(NodeRole.COORDINATOR).getFirst().clientAddress());
        return new Endpoint(
                List.of(seedAddress),
                secret,
                authority == null ? null : directory.resolve(TlsFiles.CA_CERTIFICATE_NAME));
    }

    /** Opens the member's listeners, and returns it with their addresses. */
    private MemberConfig listen(MemberConfig member, @Nullable TlsFiles tls) {
        boolean isCoordinator = member.role() == NodeRole.COORDINATOR;
        var credentials = new NodeCredentials(member.id(), secret, tls);
        NettyNetwork network = resources.register(NettyNetwork.createForNode(
                loop, new Metrics(), credentials, isCoordinator || enablesFaults ? faults : null));
        networkByNodeId.put(member.id(), network);
        ByteString tokenHash = Tokens.hashToken(secret);
        return new MemberConfig(
                member.id(),
                member.role(),
                member.rack(),
                member.zone(),
                new Address("127.0.0.1", network.listenForNodes(ANY_PORT)),
                isCoordinator ? new Address("127.0.0.1", network.listenForClients(ANY_PORT, tokenHash::equals)) : null,
                member.httpAddress(),
                null,
                1.0);
    }

    boolean isReady() throws IOException {
        return EventLoops.call(loop, () -> nodes.stream().allMatch(node -> node.getUnreadyReason() == null));
    }

    /** Delays what the coordinator sends to these workers, so that it replans. */
    void delayWorkers(List<String> nodeIds, Duration delay) {
        faults.setRoundTrip(peerId -> nodeIds.contains(peerId) ? delay.toNanos() : 0);
    }

    @Override
    public void close() throws IOException {
        resources.close();
        loop.close();
        spools.forEach(FileSpool::unmapFiles);
        DirectoryTrees.delete(directory);
    }

    private final class Resources extends ThreadResources {
        private int diskCount;

        Resources() {
            super(WarmUpCluster.this.loop);
        }

        @Override
        public Spool openDecisionSpool(NodeContext context) throws IOException {
            FileSpool spool = new SpoolDirectory(
                            directory.resolve(context.nodeId()), 4 << 20, /* isUpgrade= */ false, 0)
                    .openSpool(loop, createExecutor("decision-spool"));
            spools.add(spool);
            return spool;
        }

        @Override
        public List<QueryObserver> createQueryObservers(NodeContext context) {
            return enablesFaults && role == NodeRole.COORDINATOR
                    ? List.of(new SlowRequestLog(directory.resolve("faults"))
                            .createObserver(context.nodeId(), createExecutor("slow-requests")))
                    : List.of();
        }

        @Override
        public Processor createProcessor(double cores) {
            return new ThreadProcessor(loop, 0);
        }

        /** A write quorum does not need the one replica with files, so a slow disk does not lengthen the warm-up. */
        @Override
        public Disk openDisk() throws IOException {
            return role == NodeRole.INTAKE && diskCount++ == 0
                    ? new FileDisk(directory.resolve("scans"))
                    : new MemoryDisk();
        }

        @Override
        public ReplicatedLog openLog(NodeContext context) {
            return new SingleReplicaLog(context);
        }
    }

    /** The log of a catalog with one replica and no disk. */
    private static final class SingleReplicaLog implements ReplicatedLog {
        private final NodeContext context;
        private @Nullable StateMachine stateMachine;

        SingleReplicaLog(NodeContext context) {
            this.context = context;
        }

        @Override
        public void attach(StateMachine attached, Runnable onStatusChanged) {
            stateMachine = attached;
            context.loop().execute(onStatusChanged);
        }

        @Override
        public String getLeaderId() {
            return context.nodeId();
        }

        @Override
        public void append(ByteString command, Consumer<Boolean> onFinished) {
            context.loop().execute(() -> {
                requireNonNull(stateMachine).apply(command);
                context.loop().execute(() -> onFinished.accept(true));
            });
        }
    }
}
