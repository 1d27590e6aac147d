package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScriptedCoordinator.Exchange;
import io.shunt.protocol.Assignment;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.GroupMoves;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** A client and scripted coordinators, two in each rack, on a virtual clock. Each station has a group, and the home of {@code sN} is coordinator N modulo their count. */
final class TestCluster {
    static final int STATION_COUNT = 24;

    final VirtualScheduler scheduler = new VirtualScheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final List<ScriptedCoordinator> coordinators = new ArrayList<>();
    final List<Exchange> exchanges = new ArrayList<>();
    final SimulatedNode clientNode = network.addClient("client", ByteString.copyFromUtf8("hash"));
    final SimulatedNode watchdogNode = network.addNode("watchdog");
    final ClientEngine engine;
    final ShuntClient client;
    ClusterState topology = ClusterState.getDefaultInstance();
    GroupMoves moves = GroupMoves.getDefaultInstance();
    float peerLoad;
    long ruleVersion = 1;
    LongSupplier clockOffsetNanos = () -> 0;

    TestCluster(int coordinatorCount) {
        this(coordinatorCount, 1 << 30);
    }

    TestCluster(int coordinatorCount, long clientHeapBytes) {
        this(coordinatorCount, clientHeapBytes, new ActionExecutor.Inline());
    }

    TestCluster(int coordinatorCount, long clientHeapBytes, ActionExecutor actionExecutor) {
        for (int index = 0; index < STATION_COUNT; index++) {
            topology = topology.toBuilder()
                    .addGroups(ReplicaGroup.newBuilder().setId(index))
                    .build();
        }
        IntStream.range(0, coordinatorCount).forEach(_ -> addCoordinator());
        topology = nameStations(topology);
        engine = ClientEngine.createForCluster(
                new OffsetEventLoop(clientNode.getLoop(), () -> clockOffsetNanos.getAsLong()),
                clientNode,
                clientNode.getContext().metrics(),
                List.of("host-0:1"),
                new DeadlineWatchdog(watchdogNode.getLoop()),
                actionExecutor,
                clientHeapBytes);
        clientNode.start(engine);
        client = new ShuntClient(engine);
        runFor(10);
    }

    static ClusterState nameStations(ClusterState state) {
        var assignment = new Assignment(state);
        ClusterState.Builder builder = state.toBuilder();
        List<ReplicaGroup.Builder> unnamedGroups = new ArrayList<>(builder.getGroupsBuilderList());
        for (int index = 0; !unnamedGroups.isEmpty(); index++) {
            Member home = state.getMembers(index % state.getMembersCount());
            ReplicaGroup.Builder group = unnamedGroups.stream()
                    .filter(candidate ->
                            assignment.getDefaultHome(candidate.getId()).equals(home))
                    .findFirst()
                    .orElse(unnamedGroups.getLast());
            unnamedGroups.removeIf(candidate -> candidate.getId() == group.getId());
            group.clearStations().addStations("s" + index);
        }
        return builder.build();
    }

    static Scan createScan(int stationIndex) {
        return Scan.builder("s" + stationIndex, "1", Instant.EPOCH, "LF1").build();
    }

    static ErrorCode getErrorCode(CompletableFuture<?> future) {
        return ((ShuntException) future.exceptionNow()).getCode();
    }

    ScriptedCoordinator addCoordinator() {
        int index = coordinators.size();
        ScriptedCoordinator coordinator = new ScriptedCoordinator(this, network.addNode("coordinator-" + index));
        coordinator.node.listen("host-" + index + ":1");
        coordinator.node.start(coordinator);
        coordinators.add(coordinator);
        topology = topology.toBuilder()
                .setEpoch(topology.getEpoch() + 1)
                .addMembers(Member.newBuilder()
                        .setId("coordinator-" + index)
                        .setRole(NodeRole.COORDINATOR)
                        .setRack(index / 2)
                        .setClientAddress("host-" + index + ":1"))
                .build();
        return coordinator;
    }

    ScriptedCoordinator get(int index) {
        return coordinators.get(index);
    }

    void setHandler(Consumer<Exchange> handler) {
        coordinators.forEach(coordinator -> coordinator.handler = handler);
    }

    CompletableFuture<ScreenResult> screen(int stationIndex) {
        return client.screen(new ScreenRequest(List.of(createScan(stationIndex)), Duration.ofMillis(150)));
    }

    CompletableFuture<QueryResult> sweep() {
        return client.sweep(
                new SweepRequest(Instant.EPOCH, Instant.EPOCH, null, null, true, Duration.ofMillis(300), false));
    }

    /** Sends one screen each millisecond, and waits until all have ended. */
    List<CompletableFuture<ScreenResult>> runScreens(int count, IntUnaryOperator stationByIndex) {
        List<CompletableFuture<ScreenResult>> futures = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            futures.add(screen(stationByIndex.applyAsInt(index)));
            runFor(1);
        }
        futures.forEach(this::waitFor);
        return futures;
    }

    void runFor(long millis) {
        scheduler.runFor(Duration.ofMillis(millis));
    }

    void runAfter(long millis, Runnable task) {
        scheduler.schedule(MILLISECONDS.toNanos(millis), task);
    }

    /** Runs until {@code future} completes, and returns the elapsed milliseconds. */
    long waitFor(CompletableFuture<?> future) {
        long startNanos = scheduler.nanoTime();
        scheduler.runUntil(future::isDone, Duration.ofMinutes(20));
        return NANOSECONDS.toMillis(scheduler.nanoTime() - startNanos);
    }

    long countAttempts(String reason) {
        return client.getMetrics()
                .getCounter("client_attempts_total{reason=\"" + reason + "\"}")
                .sum();
    }
}
