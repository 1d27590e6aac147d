package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Ratis server, from the opening of its log through its rejoin to its failure. Only the event loop calls it. */
final class RatisSession {
    private static final Logger LOG = LoggerFactory.getLogger(RatisSession.class);
    private static final long REJOIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long WATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** Gives precedence to a marker, whose safety depends on no witness's disk. */
    private static final long WITNESS_DELAY_NANOS = MILLISECONDS.toNanos(200);

    private static final long CHECK_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long MAX_IDLE_CANDIDACY_NANOS = MILLISECONDS.toNanos(Elections.MAX_TIMEOUT_MILLIS + 1_000);
    private static final long MIN_LEADERSHIP_NANOS = SECONDS.toNanos(2);
    private static final long REWRITE_INTERVAL_NANOS = SECONDS.toNanos(3);

    private final Environment environment;
    private final EventLoop loop;
    private final RaftChannel channel;
    private final RejoinGuard guard;
    private final RequestSequencer sequencer;
    private final Elections elections;
    private final QuorumGates gates;
    private final GuardedService service;
    private final GuardedRpc rpc;
    private final RatisStateMachine stateMachine;
    private final Consumer<String> onFailure;
    private final CompletableFuture<RatisServer> server = new CompletableFuture<>();

    /** A failed server may never complete them. */
    private final Map<Long, Future<LogPosition>> appendByCommandId = new HashMap<>();

    private final Set<String> replicaIdsWithPendingMarker = new HashSet<>();

    /** Tells the answers to this session from those to an earlier one. */
    private final long rejoinId;

    private Cancellable witnessRead = () -> {};
    private long leaderChangeNanos;

    private boolean isRewritingSnapshot;
    private boolean hasFailed;

    /** The unapplied commands of a server that is closed as soon as it has opened. */
    private volatile @Nullable List<ByteString> finalCommands;

    /** What the sessions of one generation share. {@code isSeeded} is false for the first, whose log starts empty. */
    record Environment(
            NodeContext node,
            List<String> replicaIds,
            boolean isSeeded,
            RatisDirectory directory,
            long snapshotIntervalBytes,
            RaftChannel channel,
            WitnessQuorum witnesses,
            ReplicatedLog.StateMachine catalog,
            Runnable onStatusChanged,
            Consumer<String> onDivergence,
            ReplicaMismatchListener onReplicaMismatch) {}

    /** The first generation starts with the replicas of the cluster file, which may differ from those of its log. */
    interface ReplicaMismatchListener {
        /** The session has ended. {@code isLogBlank} tells that the log was opened with these replicas, and has no command. */
        void onReplicaMismatch(List<String> replicaIdsOfLog, boolean isLogBlank);
    }

    /**
     * @param catalogIndex the last entry that an earlier session applied to the catalog
     * @param onFailure runs at most once, on the event loop
     */
    RatisSession(Environment environment, long catalogIndex, Consumer<String> onFailure) {
        this.environment = environment;
        this.onFailure = onFailure;
        loop = environment.node().loop();
        channel = environment.channel();
        rejoinId = loop.random().nextLong();
        guard = new RejoinGuard(channel.getPeerIds(), environment.isSeeded());
        elections = new Elections(channel.getPeerIds().size());
        gates = new QuorumGates(loop, channel.getPeerIds().size(), environment.witnesses(), elections);
        RatisListener listener = new RatisListener();
        stateMachine = new RatisStateMachine(
                environment.catalog(),
                catalogIndex,
                environment.directory(),
                environment.snapshotIntervalBytes(),
                listener);
        sequencer = new RequestSequencer(
                stateMachine,
                environment.directory(),
                this::fail,
                cause -> loop.execute(() -> environment.onDivergence().accept(cause)));
        service = new GuardedService(channel, guard, environment.directory(), sequencer, elections);
        rpc = new GuardedRpc(channel, guard, environment.directory(), sequencer, elections, gates, listener);
    }

    void start() {
        // The group tells this server's threads from those of others.
        Thread.ofPlatform()
                .daemon()
                .group(new ThreadGroup("raft-session"))
                .name("raft-start")
                .start(this::openServer);
    }

    @Nullable
    String getLeaderId() {
        RatisServer running = getRunningServer();
        return running == null ? null : running.getLeaderId();
    }

    @Nullable
    LogPosition getCommittedPosition() {
        TermIndex entry = stateMachine.getCommittedEntry();
        return entry == null ? null : LogPositions.create(entry.getTerm(), entry.getTerm(), entry.getIndex());
    }

    /** It blocks. Any thread may call it, after {@link #start}. */
    List<ByteString> readUnappliedCommands() throws IOException {
        var _ = server.join();
        List<ByteString> commands = finalCommands;
        return commands == null ? stateMachine.readUnappliedCommands() : commands;
    }

    boolean isLoadingSnapshot() {
        return getRunningServer() != null && stateMachine.isInstallingSnapshot();
    }

    long getCatalogIndex() {
        return stateMachine.getCatalogIndex();
    }

    @Nullable
    String getUnreadyReason() {
        return getRunningServer() == null
                ? "opening the catalog log"
                : guard.getUnreadyReason(environment.witnesses()::describeWait);
    }

    void append(ByteString command, Consumer<@Nullable LogPosition> onFinished) {
        long commandId = loop.random().nextLong();
        CompletableFuture<LogPosition> result = server.thenCompose(running -> running.append(commandId, command));
        appendByCommandId.put(commandId, result);
        var _ = result.whenComplete((position, _) -> loop.execute(() -> {
            appendByCommandId.remove(commandId);
            onFinished.accept(position);
        }));
    }

    void transferLeadership(Runnable onFinished) {
        transferLeadership(rpc.findSuccessor(), onFinished);
    }

    /** A transfer would restart a change in progress, and coordinators may disagree on which replica they cannot reach. */
    private void answerLeadershipRequest(String peerId) {
        if (isLeader() && appendByCommandId.isEmpty() && loop.nanoTime() - leaderChangeNanos >= MIN_LEADERSHIP_NANOS) {
            LOG.warn("a coordinator reaches {}, but not this leader", peerId);
            leaderChangeNanos = loop.nanoTime();
            transferLeadership(RaftPeerId.valueOf(peerId), () -> {});
        }
    }

    private void transferLeadership(@Nullable RaftPeerId successorId, Runnable onFinished) {
        RatisServer running = getRunningServer();
        if (running == null || successorId == null) {
            onFinished.run();
            return;
        }
        Thread.startVirtualThread(() -> {
            try {
                running.transferLeadership(successorId);
                LOG.info("transferred the catalog's leadership to {}", successorId);
            } catch (IOException | RuntimeException e) {
                LOG.warn("cannot transfer the catalog's leadership to {}: {}", successorId, e.toString());
            } finally {
                loop.execute(onFinished);
            }
        });
    }

    void onMessage(Peer sender, RaftMessage message) {
        if (getRunningServer() == null) {
            return;
        }
        if (message.hasLogEnd() && message.getCallId() == rejoinId) {
            guard.onLogEnd(sender.getId(), message.getLogEnd());
        } else if (message.hasMarker() && message.getCallId() == rejoinId) {
            onMarker(message.getMarker());
        } else if (message.hasRequestLeadership()) {
            answerLeadershipRequest(sender.getId());
        } else if (message.hasRejoin()) {
            answerRejoin(sender, message);
        } else {
            service.serve(sender, message);
        }
    }

    /** Blocks until Ratis has stopped. Any thread may call it, after {@link #start}. */
    void closeServer() throws IOException {
        RatisServer opened = server.exceptionally(_ -> null).join();
        if (opened != null) {
            opened.close();
        }
    }

    private void openServer() {
        try {
            RatisServer opened = new RatisServer(
                    environment.node().nodeId(),
                    environment.replicaIds(),
                    environment.directory(),
                    environment.snapshotIntervalBytes(),
                    stateMachine,
                    rpc);
            elections.attach(stateMachine.getDivision());
            awaitCatalogId(opened);
            if (hasOtherReplicas(opened)) {
                endBeforeRejoin(opened);
                return;
            }
            server.complete(opened);
            LogPosition logEnd = sequencer.readLogEnd();
            loop.execute(() -> startRejoin(logEnd));
        } catch (IOException | RuntimeException e) {
            LOG.error(
                    "cannot open the catalog log in {}", environment.directory().getRoot(), e);
            server.completeExceptionally(e);
            fail(e.toString());
        }
    }

    private boolean hasOtherReplicas(RatisServer running) {
        return !environment.isSeeded()
                && !Set.copyOf(running.getReplicaIds()).equals(Set.copyOf(environment.replicaIds()));
    }

    /** It blocks. */
    private void endBeforeRejoin(RatisServer opened) throws IOException {
        try {
            List<ByteString> commands = stateMachine.readUnappliedCommands();
            finalCommands = commands;
            boolean isLogBlank = environment.catalog().getCatalogId() == 0
                    && commands.stream().allMatch(ByteString::isEmpty);
            loop.execute(() -> reportReplicaMismatch(opened, isLogBlank));
        } finally {
            server.complete(opened);
        }
    }

    private void reportReplicaMismatch(RatisServer running, boolean isLogBlank) {
        endSession(() -> environment.onReplicaMismatch().onReplicaMismatch(running.getReplicaIds(), isLogBlank));
    }

    /** Blocks until the entries that this disk knows to be committed have identified its catalog, if they can. */
    private void awaitCatalogId(RatisServer opened) throws IOException {
        RaftServer.Division division = stateMachine.getDivision();
        while (environment.catalog().getCatalogId() == 0
                && opened.isAlive()
                && division.getInfo().getLastAppliedIndex()
                        < division.getRaftLog().getLastCommittedIndex()) {
            LockSupport.parkNanos(MILLISECONDS.toNanos(1));
        }
    }

    private void startRejoin(LogPosition logEnd) {
        guard.onOwnLogEnd(logEnd);
        if (guard.needsWitnesses()) {
            witnessRead = loop.schedule(WITNESS_DELAY_NANOS, this::readWitnesses);
        }
        loop.schedule(CHECK_TIMEOUT_NANOS, guard::onCheckTimeout);
        requestRejoin();
        watchServer(0, 0);
        environment.onStatusChanged().run();
    }

    private void readWitnesses() {
        Cancellable read = environment.witnesses().readPosition(guard::onWitnessPosition);
        Cancellable survey = environment
                .witnesses()
                .surveyWitnesses(replyById -> guard.onWitnessSurvey(LogPositions.mergeReplies(replyById.values())));
        witnessRead = () -> {
            read.cancel();
            survey.cancel();
        };
    }

    /**
     * Without a notification, Ratis closes itself when one of its threads throws an unchecked exception, and stays a
     * candidate that requests no votes when it cannot store its new term.
     */
    private void watchServer(long previousRequestCount, long idleCandidacyNanos) {
        RatisServer running = server.resultNow();
        long requestCount = elections.getRequestCount();
        boolean isIdleCandidate = running.isCandidate() && requestCount == previousRequestCount;
        if (hasOtherReplicas(running)) {
            reportReplicaMismatch(running, false);
        } else if (running.isAlive() && idleCandidacyNanos < MAX_IDLE_CANDIDACY_NANOS) {
            loop.schedule(
                    WATCH_INTERVAL_NANOS,
                    () -> watchServer(requestCount, isIdleCandidate ? idleCandidacyNanos + WATCH_INTERVAL_NANOS : 0));
        } else {
            fail("the Raft server stopped (the node's log has the cause)");
        }
    }

    private void requestRejoin() {
        if (guard.hasMarker() || hasFailed) {
            return;
        }
        boolean needsMarker = guard.needsMarker();
        for (String peerId : channel.getPeerIds()) {
            channel.send(
                    environment.node().network().getPeer(peerId),
                    RaftMessage.newBuilder().setCallId(rejoinId).setRejoin(needsMarker));
        }
        if (needsMarker) {
            commitMarkerIfLeader(environment.node().nodeId(), this::onMarker);
        }
        loop.schedule(REJOIN_INTERVAL_NANOS, this::requestRejoin);
    }

    private void answerRejoin(Peer sender, RaftMessage request) {
        RaftMessage.Builder reply = RaftMessage.newBuilder().setCallId(request.getCallId());
        channel.runOffLoop(sender, () -> {
            try {
                LogPosition logEnd = sequencer.readLogEnd();
                loop.execute(() -> channel.send(sender, reply.setLogEnd(logEnd)));
            } catch (IOException | RuntimeException e) {
                // The server has closed since the request arrived. The peer asks again.
                LOG.debug("cannot read the log's end for {}", sender.getId(), e);
            }
        });
        if (request.getRejoin()) {
            commitMarkerIfLeader(sender.getId(), marker -> channel.send(sender, reply.setMarker(marker)));
        }
    }

    /** Each flush postpones Ratis's check for a majority, so a partitioned leader must not append one for each request. */
    private void commitMarkerIfLeader(String replicaId, Consumer<LogPosition> onCommitted) {
        if (isLeader() && replicaIdsWithPendingMarker.add(replicaId)) {
            append(ByteString.EMPTY, position -> {
                replicaIdsWithPendingMarker.remove(replicaId);
                if (position != null) {
                    onCommitted.accept(position);
                }
            });
        }
    }

    private void onMarker(LogPosition marker) {
        guard.onMarker(marker);
        checkCaughtUp();
    }

    private void checkCaughtUp() {
        TermIndex applied = stateMachine.getLastAppliedTermIndex();
        if (applied != null && guard.onApplied(applied.getTerm(), applied.getIndex())) {
            LOG.info("caught up with the catalog log at {}", applied);
            witnessRead.cancel();
            environment.onStatusChanged().run();
        }
    }

    /** A new snapshot of the state in memory supersedes every file. It waits for no commit, which may need its receiver. */
    private void rewriteSnapshot(String cause) {
        if (isRewritingSnapshot || getRunningServer() == null) {
            return;
        }
        LOG.error("writing a new catalog snapshot; check the disk: {}", cause);
        isRewritingSnapshot = true;
        // If this attempt does not suffice, the next one has a new index.
        append(ByteString.EMPTY, _ -> {});
        Thread.startVirtualThread(() -> {
            try {
                stateMachine.rewriteSnapshotIfCurrent();
            } catch (IOException | RuntimeException e) {
                LOG.warn(
                        "cannot rewrite the snapshot in {}",
                        environment.directory().getRoot(),
                        e);
            }
            takeSnapshot();
            loop.execute(() -> loop.schedule(REWRITE_INTERVAL_NANOS, () -> isRewritingSnapshot = false));
        });
    }

    /** It blocks. */
    private void takeSnapshot() {
        try {
            server.join().takeSnapshot();
        } catch (IOException | RuntimeException e) {
            LOG.warn("cannot write a snapshot in {}", environment.directory().getRoot(), e);
        }
    }

    private boolean isLeader() {
        return environment.node().nodeId().equals(getLeaderId());
    }

    private @Nullable RatisServer getRunningServer() {
        return server.state() == Future.State.SUCCESS && !hasFailed ? server.resultNow() : null;
    }

    /** Any thread may call it. */
    void fail(String cause) {
        loop.execute(() -> endSession(() -> onFailure.accept(cause)));
    }

    private void endSession(Runnable onEnded) {
        if (!hasFailed) {
            hasFailed = true;
            witnessRead.cancel();
            appendByCommandId.values().forEach(append -> append.cancel(false));
            onEnded.run();
        }
    }

    private final class RatisListener implements RatisStateMachine.Listener, GuardedRpc.Listener {
        @Override
        public void onApplied() {
            loop.execute(RatisSession.this::checkCaughtUp);
        }

        @Override
        public void onLeaderChanged() {
            try {
                // A single replica acts on its term without an RPC, which would sync it.
                environment.directory().syncLog();
            } catch (IOException e) {
                fail(e.toString());
            }
            loop.execute(() -> {
                leaderChangeNanos = loop.nanoTime();
                environment.onStatusChanged().run();
            });
        }

        @Override
        public void onSnapshotDue() {
            Thread.startVirtualThread(RatisSession.this::takeSnapshot);
        }

        @Override
        public void onSnapshotRefused() {
            stateMachine.verifyLatestSnapshot();
        }

        @Override
        public void onUnreadableFile(String cause) {
            loop.execute(() -> rewriteSnapshot(cause));
        }

        @Override
        public void onFailure(String cause) {
            fail(cause);
        }
    }
}
