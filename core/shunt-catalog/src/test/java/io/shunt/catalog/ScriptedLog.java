package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One replica's view of a shared list of committed commands. A test decides who leads and how far each applies. */
final class ScriptedLog implements ReplicatedLog {
    private static final long DELAY_NANOS = MILLISECONDS.toNanos(1);

    private final Shared shared;
    private final NodeContext context;
    private final int startIndex;
    private final WitnessQuorum witnesses;
    private final Map<Integer, Consumer<Boolean>> callbackByIndex = new HashMap<>();
    private StateMachine stateMachine;
    private Runnable onStatusChanged;
    private int appliedCount;
    private int applyLimit = Integer.MAX_VALUE;

    /** Set to keep a former leader unaware of its successor. */
    String staleLeaderId;

    int stepDownCount;
    String haltReason;

    static final class Shared {
        final List<ByteString> commands = new ArrayList<>();
        final Map<String, ScriptedLog> logById = new TreeMap<>();
        final List<String> recoveryTokens = new ArrayList<>();
        String leaderId = "catalog-0";
        List<String> trustedIds = List.of();
        long term;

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
        startIndex = shared.commands.size();
        witnesses = new WitnessQuorum(
                context,
                () -> stateMachine.getHeadVersion(),
                () -> context.nodeId().equals(shared.leaderId)
                        ? LogPositions.create(shared.term, shared.term, appliedCount)
                        : null);
        shared.logById.put(context.nodeId(), this);
    }

    /** Applies no more than the first {@code commandCount} commands. */
    void setApplyLimit(int commandCount) {
        applyLimit = commandCount;
        scheduleApply();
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
        witnesses.setVersionRangeSource(attached::listVersionRanges);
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
        callbackByIndex.put(shared.commands.size(), onFinished);
        shared.commands.add(command);
        shared.logById.values().forEach(ScriptedLog::scheduleApply);
    }

    @Override
    public void writeRecoveryToken(String token) {
        shared.recoveryTokens.add(token);
    }

    @Override
    public void halt(String reason) {
        haltReason = reason;
        scheduleApply();
    }

    @Override
    public long getAppliedTerm() {
        return shared.term;
    }

    @Override
    public boolean isDiskTrusted() {
        return shared.trustedIds.contains(context.nodeId());
    }

    @Override
    public void transferLeadership(Runnable onFinished) {
        stepDownCount++;
        onFinished.run();
    }

    @Override
    public String getUnreadyReason() {
        return appliedCount >= startIndex ? haltReason : "catching up";
    }

    private void scheduleApply() {
        context.loop().schedule(DELAY_NANOS, () -> {
            while (appliedCount < Math.min(applyLimit, shared.commands.size())) {
                stateMachine.apply(shared.commands.get(appliedCount));
                Consumer<Boolean> callback = callbackByIndex.remove(appliedCount++);
                if (callback != null) {
                    callback.accept(true);
                }
            }
            onStatusChanged.run();
        });
    }
}
