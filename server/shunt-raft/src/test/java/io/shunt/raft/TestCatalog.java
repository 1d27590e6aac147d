package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.catalog.CatalogClient;
import io.shunt.catalog.CatalogReplica;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.catalog.witness.CatalogWitness;
import io.shunt.catalog.witness.WitnessFile;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Catalog replicas on Ratis in this JVM, on real disks and sockets. Replicas are named by index. There are three witnesses. */
final class TestCatalog implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final long SNAPSHOT_INTERVAL_BYTES = 128 << 10;
    private static final TokenGrant GRANT = TokenGrant.newBuilder()
            .setName("test")
            .addRoles(TokenRole.ANALYST)
            .addRoles(TokenRole.OPERATOR)
            .build();

    private final Path root;
    private final ClusterState.Builder clusterFile =
            ClusterState.newBuilder().addScorerNames("risk").addTokens(GRANT);
    private final Map<Integer, Replica> replicaByIndex = new ConcurrentSkipListMap<>();
    private final List<Replica> replacedReplicas = new ArrayList<>();
    private final List<Socket> portReservations = new ArrayList<>();
    private final List<TestNode> witnesses = new ArrayList<>();
    private TestNode coordinator;
    private CatalogClient client;

    private record Replica(TestNode node, RatisLog log, CatalogReplica catalog) {
        void close() throws IOException {
            node.faults.setPartition(_ -> true, _ -> true);
            log.close();
            node.close();
        }
    }

    TestCatalog(Path root, int replicaCount) throws IOException {
        this.root = root;
        for (int index = 0; index < replicaCount; index++) {
            clusterFile.addMembers(Member.newBuilder()
                    .setId(getId(index))
                    .setRole(NodeRole.CATALOG)
                    .setAddress(reserveAddress(portReservations)));
        }
        for (int index = 0; index < 3; index++) {
            clusterFile.addMembers(Member.newBuilder()
                    .setId("witness-" + index)
                    .setRole(NodeRole.COORDINATOR)
                    .setAddress(reserveAddress(portReservations)));
        }
        startWitnesses();
        restartCoordinator();
    }

    void startWitnesses() throws IOException {
        Topology topology = new Topology(clusterFile.build());
        for (Member member : topology.getMembers(NodeRole.COORDINATOR)) {
            TestNode node = new TestNode(member.getId());
            witnesses.add(node);
            node.start(
                    topology,
                    new TopologySubscription(node.context, node::setTopology),
                    new CatalogWitness(node.context, getWitnessFile(node), node.background));
        }
    }

    void startEmptyWitnesses() throws IOException {
        for (Member member : new Topology(clusterFile.build()).getMembers(NodeRole.COORDINATOR)) {
            new WitnessFile(root.resolve(member.getId())).writeRecord(WitnessRecord.getDefaultInstance());
        }
        startWitnesses();
    }

    /** Waits until every witness has recorded {@code version}, and some entry of the log. */
    void waitUntilWitnessed(long version) {
        waitForRecords(record -> hasEntry(record) && record.getHighestVersion() >= version);
    }

    /** A vote alone also creates a position, which confirms no log. */
    private static boolean hasEntry(WitnessRecord record) {
        return record.getPosition().getEntryTerm() > 0;
    }

    void waitForRecords(Predicate<WitnessRecord> condition) {
        waitUntil(() -> witnesses.stream().allMatch(node -> {
            try {
                return condition.test(getWitnessFile(node).readRecord());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }));
    }

    private WitnessFile getWitnessFile(TestNode node) {
        return new WitnessFile(root.resolve(node.context.nodeId()));
    }

    void stopWitnesses() {
        witnesses.forEach(TestNode::close);
        witnesses.clear();
    }

    void restartWitnesses(UnaryOperator<WitnessRecord> editRecord) throws IOException {
        List<WitnessFile> files = witnesses.stream().map(this::getWitnessFile).toList();
        stopWitnesses();
        for (WitnessFile file : files) {
            file.writeRecord(editRecord.apply(file.readRecord()));
        }
        startWitnesses();
    }

    static String getId(int index) {
        return "catalog-" + index;
    }

    /** A new coordinator remembers no version, so it cannot hide a replica's loss. */
    void restartCoordinator() {
        stopCoordinator();
        coordinator = new TestNode("coordinator-0");
        client = new CatalogClient(coordinator.context, coordinator::setTopology);
        coordinator.start(new Topology(clusterFile.build()), client);
    }

    void stopCoordinator() {
        if (coordinator != null) {
            coordinator.close();
            coordinator = null;
        }
    }

    void start(int... indexes) {
        Arrays.stream(indexes).forEach(this::startReplica);
    }

    /** Runs {@code shunt catalog recover} on the replica. A forced recovery keeps this class's token. */
    RecoveryResult recoverCatalog(int index, boolean isForced) {
        RecoveryRequest request = isForced
                ? RecoveryRequest.newBuilder().setNewToken(GRANT).build()
                : RecoveryRequest.getDefaultInstance();
        CompletableFuture<RecoveryResult> result = new CompletableFuture<>();
        getNode(index)
                .context
                .loop()
                .execute(() -> replicaByIndex.get(index).catalog().recoverCatalog(request, result::complete));
        waitUntil(result::isDone);
        return result.join();
    }

    private void startReplica(int index) {
        startReplica(index, clusterFile.build());
    }

    /** Starts a replica with a cluster file that lists no other replica. */
    void startAsOnlyReplica(int index) {
        List<Member> members = clusterFile.getMembersList().stream()
                .filter(member ->
                        member.getRole() != NodeRole.CATALOG || member.getId().equals(getId(index)))
                .toList();
        startReplica(
                index,
                clusterFile.build().toBuilder()
                        .clearMembers()
                        .addAllMembers(members)
                        .build());
    }

    /** Edits only the cluster file, whose replicas precede its witnesses. */
    void enterReplicaInClusterFile(int index) throws IOException {
        clusterFile.addMembers(
                index,
                Member.newBuilder()
                        .setId(getId(index))
                        .setRole(NodeRole.CATALOG)
                        .setAddress(reserveAddress(portReservations)));
    }

    /** Starts a replica that loads no snapshot until {@code load} is complete. */
    void startWithBlockedSnapshotLoad(int index, CompletableFuture<Boolean> load) {
        UnaryOperator<ReplicatedLog.StateMachine> blockLoad = catalog ->
                interceptCalls(ReplicatedLog.StateMachine.class, catalog, "restoreSnapshot", _ -> load.join());
        startReplica(
                index,
                clusterFile.build(),
                log -> interceptCalls(
                        ReplicatedLog.class,
                        log,
                        "attach",
                        arguments -> arguments[0] = blockLoad.apply((ReplicatedLog.StateMachine) arguments[0])));
    }

    private static <T> T interceptCalls(Class<T> type, T target, String methodName, Consumer<Object[]> beforeCall) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().equals(methodName)) {
                        beforeCall.accept(arguments);
                    }
                    try {
                        return method.invoke(target, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private void startReplica(int index, ClusterState file) {
        startReplica(index, file, UnaryOperator.identity());
    }

    private void startReplica(int index, ClusterState file, UnaryOperator<ReplicatedLog> wrapLog) {
        TestNode node = new TestNode(getId(index));
        RatisLog log =
                new RatisLog(node.context, getDirectory(index), root.resolve("admin.token"), SNAPSHOT_INTERVAL_BYTES);
        var catalog = new CatalogReplica(
                node.context, wrapLog.apply(log), node.background, node.background, node::setTopology);
        replicaByIndex.put(index, new Replica(node, log, catalog));
        node.start(new Topology(file), catalog);
    }

    RatisLog getLog(int index) {
        return replicaByIndex.get(index).log();
    }

    void stop(int... indexes) throws IOException {
        for (int index : indexes) {
            replicaByIndex.remove(index).close();
        }
    }

    /** Moves the replica to a new address and an empty disk, and returns its old machine, which keeps running. */
    TestNode replace(int index) throws IOException {
        Replica previous = replicaByIndex.remove(index);
        replacedReplicas.add(previous);
        Member member = assignNewAddress(index);
        callUntilAnswered(CatalogRequest.newBuilder().setReplaceMember(member).build());
        start(index);
        return previous.node();
    }

    /** The leader refuses until it has heard from a majority of the next generation. */
    void addReplica(int index) {
        waitUntil(() -> !call(
                        CatalogRequest.newBuilder()
                                .setAddMember(clusterFile.getMembers(index))
                                .build(),
                        TIMEOUT)
                .hasFailure());
    }

    void removeReplica(int index) {
        callUntilAnswered(
                CatalogRequest.newBuilder().setRemoveMember(getId(index)).build());
    }

    /** Edits only the cluster file. The new address has an empty disk. */
    Member assignNewAddress(int index) throws IOException {
        return clusterFile
                .getMembersBuilder(index)
                .setAddress(reserveAddress(portReservations))
                .build();
    }

    /** Raises the topology's epoch by one. */
    void createToken(String name) {
        callUntilAnswered(CatalogRequest.newBuilder()
                .setCreateToken(
                        GRANT.toBuilder().setName(name).setTokenHash(Sha256.hash(ByteString.copyFromUtf8(name))))
                .build());
    }

    void stopReplacedMachines() throws IOException {
        while (!replacedReplicas.isEmpty()) {
            replacedReplicas.removeLast().close();
        }
    }

    void transferLeadership(int index) {
        var finished = new CompletableFuture<Boolean>();
        getNode(index)
                .context
                .loop()
                .execute(() -> replicaByIndex.get(index).log().transferLeadership(() -> finished.complete(true)));
        waitUntil(finished::isDone);
    }

    TestNode getNode(int index) {
        return replicaByIndex.get(index).node();
    }

    Path getDirectory(int index) {
        return root.resolve(clusterFile.getMembers(index).getAddress().replace(':', '-'));
    }

    /** It renames the directory, because a thread of the stopped replica may still create a file during a deletion. */
    void eraseDisk(int index) throws IOException {
        if (Files.exists(getDirectory(index))) {
            Files.move(
                    getDirectory(index),
                    Files.createTempDirectory(root, "erased-").resolve("disk"));
        }
    }

    void saveDisk(int index) throws IOException {
        copyTree(getDirectory(index), root.resolve("saved-" + index));
    }

    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    boolean hasSavedDisk(int index) {
        return Files.exists(root.resolve("saved-" + index));
    }

    void restoreSavedDisk(int index) throws IOException {
        eraseDisk(index);
        Files.move(root.resolve("saved-" + index), getDirectory(index));
    }

    int findLeader() {
        Supplier<Optional<Integer>> leader = () -> replicaByIndex.keySet().stream()
                .filter(index -> getNode(index).readMetric("catalog_leader") == 1)
                .findFirst();
        AtomicReference<Optional<Integer>> result = new AtomicReference<>();
        waitUntil(() -> result.updateAndGet(_ -> leader.get()).isPresent());
        return result.get().orElseThrow();
    }

    void waitUntilReady(int... indexes) {
        waitUntil(() -> Arrays.stream(indexes).allMatch(index -> getNode(index).getUnreadyReason() == null));
    }

    /** Adds {@code ruleCount} rules as one version. A repeat with the same name is the same change. */
    long addRules(String name, int ruleCount) {
        RuleChange change = new RuleChange(createRules(name, ruleCount), List.of(), false, "", null, name, false);
        return callUntilAnswered(CatalogCodec.encodeChange(change)).getVersion();
    }

    /** Starts a new history with one rule. */
    long importRule(String name) {
        RuleChange change = new RuleChange(createRules(name, 1), List.of(), true, "", 0L, name, false);
        return callUntilAnswered(CatalogCodec.encodeChange(change)).getVersion();
    }

    static List<Rule> createRules(String name, int ruleCount) {
        return IntStream.range(0, ruleCount)
                .mapToObj(index -> new Rule(
                        name + "-" + index,
                        Action.BLOCK,
                        "",
                        Conditions.builder().keyword(name + index).build()))
                .toList();
    }

    RuleSet getRules() {
        return CatalogCodec.decodeRuleSet(callUntilAnswered(createRead()));
    }

    static CatalogRequest createRead() {
        return CatalogRequest.newBuilder()
                .setGetRules(GetRules.getDefaultInstance())
                .build();
    }

    CatalogResponse call(CatalogRequest request, Duration timeout) {
        CompletableFuture<CatalogResponse> response = new CompletableFuture<>();
        coordinator.context.loop().execute(() -> client.forward(request, GRANT, timeout.toNanos(), response::complete));
        return response.join();
    }

    private CatalogResponse callUntilAnswered(CatalogRequest request) {
        Set<String> retryableCodes = Set.of("CATALOG_UNAVAILABLE", "OUTCOME_UNKNOWN");
        AtomicReference<CatalogResponse> response = new AtomicReference<>();
        waitUntil(() -> !retryableCodes.contains(
                response.updateAndGet(_ -> call(request, TIMEOUT)).getFailure().getCode()));
        assertThat(response.get().getFailure().getMessage()).isEmpty();
        return response.get();
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("timeout; unready reasons: "
                        + replicaByIndex.keySet().stream()
                                .map(index -> index + "=" + getNode(index).getUnreadyReason())
                                .toList());
            }
            LockSupport.parkNanos(MILLISECONDS.toNanos(10));
        }
    }

    /**
     * Binds a socket that never listens, and keeps it until {@link #close}. With SO_REUSEADDR the replica can listen on
     * that port, but Linux assigns it to no other socket in any process, even while the replica is stopped.
     */
    static String reserveAddress(List<Socket> portReservations) throws IOException {
        Socket reservation = new Socket();
        portReservations.add(reservation);
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return "127.0.0.1:" + reservation.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        stopCoordinator();
        replacedReplicas.addAll(replicaByIndex.values());
        stopReplacedMachines();
        stopWitnesses();
        for (Socket reservation : portReservations) {
            reservation.close();
        }
    }
}
