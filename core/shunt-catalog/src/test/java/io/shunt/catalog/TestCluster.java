package io.shunt.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.ErrorCode;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.catalog.distribution.IndexCache;
import io.shunt.catalog.distribution.RuleSubscription;
import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.catalog.placement.GroupAdoption;
import io.shunt.catalog.placement.GroupRegistration;
import io.shunt.catalog.placement.ReplicaPlacement;
import io.shunt.catalog.scorer.ScorerAdoption;
import io.shunt.catalog.witness.CatalogWitness;
import io.shunt.catalog.witness.WitnessStore;
import io.shunt.protocol.Pin;
import io.shunt.protocol.ProtocolVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangeRules;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.SimulatedBackgroundExecutor;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Catalog replicas, coordinators, four intake nodes and rule workers on a virtual clock. */
public final class TestCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final TokenGrant ADMIN = createGrant("admin", TokenRole.ANALYST, TokenRole.OPERATOR);

    final VirtualScheduler scheduler;
    final SimulatedNetwork network;
    final ScriptedLog.Shared log = new ScriptedLog.Shared();
    final Map<String, SimulatedNode> nodeById = new TreeMap<>();
    final Map<String, Topology> topologyById = new TreeMap<>();
    final Map<String, RuleSubscription> workerById = new TreeMap<>();
    final Map<String, TopologySubscription> subscriptionById = new TreeMap<>();
    final Map<String, CatalogClient> clientById = new TreeMap<>();
    final Map<String, CatalogReplica> replicaById = new TreeMap<>();
    final Map<String, CatalogWitness> witnessById = new TreeMap<>();
    final Map<String, WitnessStore> witnessStoreById = new TreeMap<>();
    final Map<String, Set<Integer>> readyGroupIdsByNodeId = new TreeMap<>();
    final ClusterState.Builder clusterFile =
            ClusterState.newBuilder().addScorerNames("risk").addTokens(ADMIN);

    /** The duration of each step on a replica's executor. */
    long evaluationNanos = 100_000;

    /** The time that a replica takes to compile a large rule change. */
    long compilationNanos = 100_000;

    /** The time that a worker takes to index a staged change. */
    long stagingNanos = 100_000;

    /** Applies from a replica's next start. */
    long replicaHeapBytes = 4L << 30;

    /** The location of the witnesses' stores. It applies from a node's next start. */
    String directory;

    private TokenGrant defaultGrant = ADMIN;

    /** What the pins of this class request. */
    private final Set<TokenGrant> usedGrants = new HashSet<>(Set.of(ADMIN));

    private final Map<ByteString, RuleIndex> indexByHash = new HashMap<>();
    /** Applies from a worker's next start. */
    IndexCache indexCache = (hash, build) -> indexByHash.computeIfAbsent(hash, _ -> build.get());

    TestCluster(int replicaCount, int workerCount) {
        this(replicaCount, workerCount, 1);
    }

    TestCluster(int replicaCount, int workerCount, long seed) {
        this(replicaCount, workerCount, 2, seed);
    }

    TestCluster(int replicaCount, int workerCount, int coordinatorCount, long seed) {
        this(replicaCount, workerCount, coordinatorCount, seed, ProtocolVersions.RELEASE.maxVersion());
    }

    private TestCluster(int replicaCount, int workerCount, int coordinatorCount, long seed, int clusterVersion) {
        clusterFile.setClusterVersion(clusterVersion);
        directory = "/cluster-" + seed;
        scheduler = new VirtualScheduler(seed);
        network = new SimulatedNetwork(scheduler);
        addMembers("catalog", NodeRole.CATALOG, replicaCount);
        addMembers("coordinator", NodeRole.COORDINATOR, coordinatorCount);
        addMembers("rule", NodeRole.RULE, workerCount);
        addMembers("intake", NodeRole.INTAKE, 4);
        clusterFile.addAllGroups(ReplicaPlacement.createGroups(clusterFile.getMembersList()));
        clusterFile.getMembersList().forEach(member -> start(member.getId()));
        runUntil(() -> topologyById.values().stream().allMatch(topology -> topology.getEpoch() == 1));
    }

    /** Returns a cluster at the previous release's cluster version, until {@link #finalizeUpgrade}. */
    static TestCluster createUnfinalized(int replicaCount, int workerCount) {
        return new TestCluster(replicaCount, workerCount, 2, 1, ProtocolVersions.RELEASE.minVersion());
    }

    /** Returns a cluster whose stored state is that of a release before 0.5.0. */
    static TestCluster createWithoutClusterVersion() {
        return new TestCluster(1, 0, 2, 1, 0);
    }

    void finalizeUpgrade() {
        callSuccessfully(CatalogRequest.newBuilder()
                .setFinalizeUpgrade(ProtocolVersions.RELEASE.maxVersion())
                .build());
    }

    /** Replaces the cluster by a new one whose only intake node is intake-0. */
    void restartWithOneStation() {
        restartWithStations(1);
    }

    /** Replaces the cluster by a new one with {@code stationCount} intake nodes. */
    void restartWithStations(int stationCount) {
        List<Member> otherMembers = clusterFile.getMembersList().stream()
                .filter(member -> member.getRole() != NodeRole.INTAKE)
                .toList();
        clusterFile.clearMembers().addAllMembers(otherMembers);
        addMembers("intake", NodeRole.INTAKE, stationCount);
        List<Member> members = clusterFile.getMembersList();
        clusterFile.clearGroups().addAllGroups(ReplicaPlacement.createGroups(members));
        nodeById.values().forEach(SimulatedNode::crash);
        log.commands.clear();
        witnessStoreById.clear();
        readyGroupIdsByNodeId.clear();
        members.forEach(member -> start(member.getId()));
        scheduler.runFor(Duration.ofSeconds(2));
    }

    void addStation(String nodeId) {
        Member member = createMember(nodeId, NodeRole.INTAKE, 0);
        callSuccessfully(CatalogRequest.newBuilder().setAddMember(member).build());
        clusterFile.addMembers(member);
        start(nodeId);
    }

    public static Member createMember(String id, NodeRole role, int rack) {
        return Member.newBuilder()
                .setId(id)
                .setRole(role)
                .setRack(rack)
                .setAddress(id + ":7000")
                .build();
    }

    static TokenGrant createGrant(String name, TokenRole... roles) {
        return TokenGrant.newBuilder()
                .setName(name)
                .setTokenHash(Sha256.hash(ByteString.copyFromUtf8(name)))
                .addAllRoles(List.of(roles))
                .build();
    }

    static Rule createRule(String id, String keyword) {
        return new Rule(
                id, Action.BLOCK, "", Conditions.builder().keyword(keyword).build());
    }

    static List<Rule> createRules(String idPrefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> createRule(idPrefix + index, "word" + index))
                .toList();
    }

    static CatalogRequest createUpsert(String id) {
        return CatalogCodec.encodeChange(RuleChange.of(List.of(createRule(id, id)), List.of()));
    }

    static CatalogRequest editOptions(CatalogRequest request, Consumer<ChangeRules.Builder> edit) {
        CatalogRequest.Builder builder = request.toBuilder();
        edit.accept(builder.getChangeRulesBuilder());
        return builder.build();
    }

    private void addMembers(String prefix, NodeRole role, int count) {
        IntStream.range(0, count)
                .forEach(index -> clusterFile.addMembers(createMember(prefix + "-" + index, role, index)));
    }

    /** Starts a node with no state but its witness record, from the cluster file. */
    void start(String nodeId) {
        Topology initial = new Topology(clusterFile.build());
        SimulatedNode node = network.addNode(nodeId);
        NodeContext context = node.getContext();
        List<Component> components = new ArrayList<>();
        Consumer<Topology> onTopology = topology -> {
            topologyById.put(nodeId, topology);
            topology.getState()
                    .getMembersList()
                    .forEach(member -> node.setAddress(member.getId(), member.getAddress()));
            components.forEach(component -> component.onTopology(topology));
        };
        BackgroundExecutor background = new SimulatedBackgroundExecutor(node.getLoop(), () -> 100_000);
        NodeRole role = initial.findMember(LoopIds.getNodeId(nodeId)).getRole();
        switch (role) {
            case CATALOG -> {
                var replicaLog = new ScriptedLog(log, context);
                replicaById.put(
                        nodeId,
                        new CatalogReplica(
                                context,
                                replicaLog,
                                new SimulatedBackgroundExecutor(node.getLoop(), () -> evaluationNanos),
                                new SimulatedBackgroundExecutor(node.getLoop(), () -> compilationNanos),
                                onTopology,
                                replicaHeapBytes));
                components.add(replicaById.get(nodeId));
                components.add(new GroupAdoption(
                        context, replicaLog, replicaById.get(nodeId).getTurns()));
                components.add(new ScorerAdoption(context.loop(), replicaLog, replicaById.get(nodeId)::canPropose));
            }
            case COORDINATOR -> {
                clientById.put(nodeId, new CatalogClient(context, onTopology));
                components.add(clientById.get(nodeId));
            }
            default -> {
                subscriptionById.put(nodeId, new TopologySubscription(context, onTopology));
                components.add(subscriptionById.get(nodeId));
            }
        }
        if (role != NodeRole.CATALOG) {
            CatalogWitness witness = createWitness(context);
            components.add(witness);
            witnessById.put(nodeId, witness);
            if (role == NodeRole.COORDINATOR) {
                clientById.get(nodeId).setAnnouncementListener(witness::recordAnnouncedTopology);
            }
        }
        if (role == NodeRole.INTAKE) {
            components.add(new GroupRegistration(
                    context,
                    groupId ->
                            readyGroupIdsByNodeId.getOrDefault(nodeId, Set.of()).contains(groupId),
                    () -> topologyById.get(nodeId).getState().getGroupsList().stream()
                            .filter(group -> group.hasChange()
                                    && readyGroupIdsByNodeId
                                            .getOrDefault(nodeId, Set.of())
                                            .contains(group.getId()))
                            .map(group -> GroupCopyProgress.newBuilder()
                                    .setGroupId(group.getId())
                                    .setGroupEpoch(group.getEpoch())
                                    .setIsComplete(true)
                                    .build())
                            .toList()));
        }
        if (role == NodeRole.RULE) {
            workerById.put(
                    nodeId,
                    new RuleSubscription(
                            context,
                            background,
                            new SimulatedBackgroundExecutor(node.getLoop(), () -> stagingNanos),
                            indexCache));
            components.add(workerById.get(nodeId));
        }
        nodeById.put(nodeId, node);
        onTopology.accept(initial);
        node.start(components.toArray(Component[]::new));
    }

    private CatalogWitness createWitness(NodeContext context) {
        WitnessStore store = witnessStoreById.computeIfAbsent(context.nodeId(), _ -> new WitnessStore.InMemory());
        if (store instanceof WitnessStore.InMemory inMemory) {
            inMemory.setLocation(ByteString.copyFromUtf8(directory + "/" + context.nodeId()));
        }
        try {
            return new CatalogWitness(
                    context,
                    store,
                    new SimulatedBackgroundExecutor((SimulatedEventLoop) context.loop(), () -> 100_000));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Restarts every node apart from {@code deadIds}, with {@code commands} as the first generation's log on every replica. */
    void restartOnLog(List<ByteString> commands, List<String> deadIds) {
        nodeById.values().forEach(SimulatedNode::crash);
        log.generationByNodeId.clear();
        log.commands.clear();
        log.commands.addAll(commands);
        clusterFile.getMembersList().stream()
                .map(Member::getId)
                .filter(id -> !deadIds.contains(id))
                .forEach(this::start);
        scheduler.runFor(Duration.ofSeconds(15));
    }

    /** A {@code newToken} forces the recovery. */
    CompletableFuture<RecoveryResult> startRecovery(String replicaId, TokenGrant newToken) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder();
        if (newToken != null) {
            request.setNewToken(newToken);
        }
        CompletableFuture<RecoveryResult> result = new CompletableFuture<>();
        getLoop(replicaId).execute(() -> replicaById.get(replicaId).recoverCatalog(request.build(), result::complete));
        return result;
    }

    /** Returns the recovered version. Later calls use {@code newToken}. */
    long forceRecovery(TokenGrant newToken) {
        RecoveryResult result = await(startRecovery("catalog-0", newToken));
        assertThat(result.getFailure().getMessage()).isEmpty();
        setDefaultGrant(newToken);
        scheduler.runFor(Duration.ofSeconds(15));
        return result.getVersion();
    }

    void restart(String nodeId) {
        nodeById.get(nodeId).crash();
        start(nodeId);
    }

    ScriptedLog getLog(int replicaIndex) {
        return log.logById.get("catalog-" + replicaIndex);
    }

    SimulatedEventLoop getLoop(String nodeId) {
        return nodeById.get(nodeId).getLoop();
    }

    double readMetric(String nodeId, String name) {
        return nodeById.get(nodeId).getContext().metrics().takeSnapshot().get(name);
    }

    CompletableFuture<Pin> startPin(String coordinatorId) {
        CompletableFuture<Pin> pin = new CompletableFuture<>();
        getLoop(coordinatorId).execute(() -> clientById.get(coordinatorId).requestPin(pin::complete));
        return pin;
    }

    Pin pin(String coordinatorId) {
        return await(startPin(coordinatorId));
    }

    /** Makes later calls use {@code grant}, which the catalog already has. */
    void setDefaultGrant(TokenGrant grant) {
        usedGrants.add(grant);
        defaultGrant = grant;
    }

    /** The first use of a token creates it. */
    CompletableFuture<CatalogResponse> startCall(String coordinatorId, CatalogRequest request, TokenGrant grant) {
        if (usedGrants.add(grant)) {
            callSuccessfully(CatalogRequest.newBuilder().setCreateToken(grant).build());
        }
        CompletableFuture<CatalogResponse> response = new CompletableFuture<>();
        getLoop(coordinatorId)
                .execute(() ->
                        clientById.get(coordinatorId).forward(request, grant, TIMEOUT.toNanos(), response::complete));
        return response;
    }

    CompletableFuture<CatalogResponse> startCall(CatalogRequest request) {
        return startCall("coordinator-0", request, defaultGrant);
    }

    CatalogResponse call(CatalogRequest request) {
        return await(startCall(request));
    }

    CatalogResponse callSuccessfully(CatalogRequest request) {
        CatalogResponse response = call(request);
        assertThat(response.getFailure().getMessage()).isEmpty();
        return response;
    }

    /** Asserts that the request fails, and commits no more than empty commands. */
    void assertRefused(CatalogRequest request, ErrorCode code, String messagePart) {
        int commandCount = log.commands.size();
        Failure failure = call(request).getFailure();
        assertThat(failure.getCode()).isEqualTo(code.name());
        assertThat(failure.getMessage()).contains(messagePart);
        assertThat(log.commands.subList(commandCount, log.commands.size())).allMatch(ByteString::isEmpty);
    }

    /** Returns the leader's command for {@code request}, which is not committed. Its coordinator restarts. */
    ByteString proposeWithoutCommit(CatalogRequest request) {
        CompletableFuture<ByteString> command = new CompletableFuture<>();
        log.onUncommitted = command::complete;
        var _ = startCall(request);
        await(command);
        restart("coordinator-0");
        scheduler.runFor(Duration.ofSeconds(1));
        log.onUncommitted = null;
        return command.join();
    }

    long upsert(String ruleId) {
        return callSuccessfully(createUpsert(ruleId)).getVersion();
    }

    long change(List<Rule> upserts, List<String> deletedIds) {
        return callSuccessfully(CatalogCodec.encodeChange(RuleChange.of(upserts, deletedIds)))
                .getVersion();
    }

    RuleSet getRules(GetRules.Builder request) {
        return CatalogCodec.decodeRuleSet(callSuccessfully(
                CatalogRequest.newBuilder().setGetRules(request).build()));
    }

    <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        return future.join();
    }

    void runUntil(BooleanSupplier condition) {
        scheduler.runUntil(condition, TIMEOUT.multipliedBy(2));
    }

    /** Returns the virtual time that {@code action} takes. */
    Duration measure(Runnable action) {
        long startNanos = scheduler.nanoTime();
        action.run();
        return Duration.ofNanos(scheduler.nanoTime() - startNanos);
    }
}
