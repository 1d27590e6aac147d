package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One replica's view of a shared list of committed commands. A test decides who leads and how far each applies. */
final class ScriptedLog implements ReplicatedLog {
    private static final long DELAY_NANOS = MILLISECONDS.toNanos(1);

    private static final long SWITCH_NANOS = MILLISECONDS.toNanos(500);

    private final Shared shared;
    private final NodeContext context;

    private final Map<Integer, Consumer<Boolean>> callbackByIndex = new HashMap<>();
    private Generation generation;
    private boolean hasSeed;
    private int startIndex;
    WitnessQuorum witnesses;
    private StateMachine stateMachine;
    private Runnable onStatusChanged;
    private int appliedCount;
    private int applyLimit = Integer.MAX_VALUE;

    /** Set to keep a former leader unaware of its successor. */
    String staleLeaderId;

    /** The end of this log alone. */
    final List<ByteString> uncommittedCommands = new ArrayList<>();

    /** Whether this disk lacks the committed commands that it has not applied. */
    boolean lacksUnappliedCommands;

    /** While set, reading the unapplied commands fails. */
    boolean isUnreadable;

    long writableBytes = Long.MAX_VALUE;
    int stepDownCount;
    String haltReason;

    /** The log of one generation. {@code seed} is empty in the first, and otherwise until a replica supplies it. */
    record Generation(CatalogGeneration id, List<ByteString> seed, List<ByteString> commands) {}

    static final class Shared {
        /** Of the first generation. */
        final List<ByteString> commands = new ArrayList<>();

        final Map<String, ScriptedLog> logById = new TreeMap<>();
        final List<String> firstTokens = new ArrayList<>();
        final Map<CatalogGeneration, Generation> generationById = new HashMap<>();

        /** The disks that have left the first generation. */
        final Map<String, Generation> generationByNodeId = new TreeMap<>();

        String leaderId = "catalog-0";

        /** Whether a replica that starts from now on reports to the witnesses in the background. */
        boolean refreshesWitnesses;

        /** If set, it receives the leader's commands, which are then not committed. */
        Consumer<ByteString> onUncommitted;

        void setLeader(String nodeId) {
            leaderId = nodeId;
            logById.values().forEach(ScriptedLog::scheduleApply);
        }
    }

    ScriptedLog(Shared shared, NodeContext context) {
        this.shared = shared;
        this.context = context;
        generation = shared.generationByNodeId.getOrDefault(
                context.nodeId(), new Generation(null, List.of(), shared.commands));
        hasSeed = generation.id() == null;
        startIndex = generation.commands().size();
        shared.logById.put(context.nodeId(), this);
    }

    /** Applies no more than the first {@code commandCount} commands. */
    void setApplyLimit(int commandCount) {
        applyLimit = commandCount;
        scheduleApply();
    }

    /** Gives a new replica an empty log of its own, until it starts the next generation. */
    void excludeFromFirstGeneration() {
        generation = new Generation(null, List.of(), new ArrayList<>());
        hasSeed = false;
    }

    /** Gives a new replica the first generation's log of another cluster, which has no majority and never becomes ready. */
    void setForeignLog(List<ByteString> commands) {
        generation = new Generation(null, List.of(), new ArrayList<>(commands));
        startIndex = Integer.MAX_VALUE;
    }

    void holdApply() {
        setApplyLimit(appliedCount);
    }

    void releaseApply() {
        setApplyLimit(Integer.MAX_VALUE);
    }

    StateMachine getStateMachine() {
        return stateMachine;
    }

    @Override
    public void attach(StateMachine attached, Runnable statusListener) {
        stateMachine = attached;
        witnesses = new WitnessQuorum(context, this, attached);
        onStatusChanged = statusListener;
    }

    @Override
    public void start() {
        scheduleApply();
        if (shared.refreshesWitnesses) {
            witnesses.start();
        }
    }

    @Override
    public void onTopology(Topology topology) {
        witnesses.onTopology(topology);
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        witnesses.onMessage(sender, envelope, delayNanos);
    }

    @Override
    public String getLeaderId() {
        return staleLeaderId != null ? staleLeaderId : shared.leaderId;
    }

    @Override
    public void append(ByteString command, Consumer<Boolean> onFinished) {
        if (!context.nodeId().equals(shared.leaderId)) {
            context.loop().schedule(DELAY_NANOS, () -> onFinished.accept(false));
            return;
        }
        if (shared.onUncommitted != null) {
            shared.onUncommitted.accept(command);
            context.loop().schedule(DELAY_NANOS, () -> onFinished.accept(false));
            return;
        }
        callbackByIndex.put(generation.commands().size(), onFinished);
        generation.commands().add(command);
        shared.logById.values().forEach(ScriptedLog::scheduleApply);
    }

    @Override
    public void writeFirstToken(String token) {
        shared.firstTokens.add(token);
    }

    @Override
    public void halt(String reason) {
        haltReason = reason;
        scheduleApply();
    }

    @Override
    public LogPosition getCommittedPosition() {
        return LogPositions.create(1, 1, appliedCount);
    }

    @Override
    public CatalogGeneration getGeneration(long catalogId) {
        return generation.id() == null ? ReplicatedLog.super.getGeneration(catalogId) : generation.id();
    }

    @Override
    public long getWritableBytes() {
        return writableBytes;
    }

    @Override
    public boolean isLoadingSnapshot() {
        return !hasSeed && !generation.seed().isEmpty();
    }

    @Override
    public List<ByteString> readUnappliedCommands() throws IOException {
        if (isUnreadable) {
            throw new IOException("Input/output error");
        }
        List<ByteString> commands = lacksUnappliedCommands ? List.of() : generation.commands();
        return Stream.concat(commands.stream().skip(appliedCount), uncommittedCommands.stream())
                .toList();
    }

    @Override
    public void startGeneration(ClusterState topology, List<ByteString> seed, Runnable onStarted) {
        haltReason = "starting the next generation";
        context.loop().schedule(SWITCH_NANOS, () -> {
            generation = shared.generationById.computeIfAbsent(
                    topology.getGeneration(), id -> new Generation(id, new ArrayList<>(), new ArrayList<>()));
            if (generation.seed().isEmpty()) {
                generation.seed().addAll(seed);
            }
            shared.generationByNodeId.put(context.nodeId(), generation);
            stateMachine.restoreSnapshot(seed);
            hasSeed = false;
            haltReason = null;
            appliedCount = 0;
            startIndex = generation.commands().size();
            uncommittedCommands.clear();
            callbackByIndex.values().forEach(callback -> context.loop().execute(() -> callback.accept(false)));
            callbackByIndex.clear();
            onStarted.run();
            shared.logById.values().forEach(ScriptedLog::scheduleApply);
        });
    }

    @Override
    public void transferLeadership(Runnable onFinished) {
        stepDownCount++;
        onFinished.run();
    }

    @Override
    public String getUnreadyReason() {
        return hasSeed && appliedCount >= startIndex ? haltReason : "catching up";
    }

    private void scheduleApply() {
        context.loop().schedule(DELAY_NANOS, () -> {
            if (!hasSeed && !generation.seed().isEmpty()) {
                hasSeed = true;
                stateMachine.restoreSnapshot(generation.seed());
            }
            while (hasSeed
                    && appliedCount < Math.min(applyLimit, generation.commands().size())) {
                stateMachine.apply(generation.commands().get(appliedCount));
                Consumer<Boolean> callback = callbackByIndex.remove(appliedCount++);
                if (callback != null) {
                    callback.accept(true);
                }
            }
            onStatusChanged.run();
        });
    }
}
