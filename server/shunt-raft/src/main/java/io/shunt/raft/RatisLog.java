package io.shunt.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The catalog's log on Apache Ratis. It needs no port of its own, and no flag to tell a first start from a lost disk. */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
    private static final long DEFAULT_SNAPSHOT_INTERVAL_BYTES = 16 << 20;
    private static final long REJOIN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** After it steps down, a replica requests no votes for over twice the election timeout of the others. */
    private static final long CANDIDACY_SUSPENSION_NANOS = MILLISECONDS.toNanos(1_500);

    private final NodeContext context;
    private final EventLoop loop;
    private final Path directory;
    private final boolean trustDisk;
    private final long snapshotIntervalBytes;
    private final CompletableFuture<RatisServer> server = new CompletableFuture<>();
    private @Nullable RatisStateMachine stateMachine;
    private Runnable onStatusChanged = () -> {};
    private @Nullable Session session;
    private volatile boolean isStarted;
    private volatile @Nullable String failure;

    /**
     * @param trustDisk the operator's override: takes part without checking the disk against the other replicas, which
     *     loses acknowledged changes if the disk is old
     */
    public RatisLog(NodeContext context, Path directory, boolean trustDisk) {
        this(context, directory, trustDisk, DEFAULT_SNAPSHOT_INTERVAL_BYTES);
    }

    RatisLog(NodeContext context, Path directory, boolean trustDisk, long snapshotIntervalBytes) {
        this.context = context;
        this.directory = directory;
        this.trustDisk = trustDisk;
        this.snapshotIntervalBytes = snapshotIntervalBytes;
        loop = context.loop();
    }

    @Override
    public void attach(StateMachine catalog, Runnable statusListener) {
        stateMachine = new RatisStateMachine(catalog, snapshotIntervalBytes, new RatisListener());
        onStatusChanged = statusListener;
    }

    @Override
    public void onTopology(Topology topology) {
        if (session == null) {
            session = new Session(topology);
        }
        session.channel.setTopology(topology);
    }

    @Override
    public void start() {
        Session started = requireNonNull(session);
        isStarted = true;
        Thread.ofPlatform().daemon().name("raft-start").start(started::startServer);
        started.requestRejoin();
    }

    @Override
    public @Nullable String getLeaderId() {
        RatisServer running = getRunningServer();
        return running == null ? null : running.getLeaderId();
    }

    @Override
    public void append(ByteString command, Consumer<Boolean> onFinished) {
        appendEntry(command, position -> onFinished.accept(position != null));
    }

    @Override
    public void stepDown() {
        RatisServer running = getRunningServer();
        if (running == null || requireNonNull(session).peerIds.isEmpty()) {
            return;
        }
        LOG.warn("stepping down as catalog leader, because this replica is slow");
        session.rpc.setCandidacySuspended(true);
        loop.schedule(
                CANDIDACY_SUSPENSION_NANOS, () -> requireNonNull(session).rpc.setCandidacySuspended(false));
        Thread.startVirtualThread(() -> {
            try {
                running.stepDown();
            } catch (IOException e) {
                LOG.warn("cannot step down as catalog leader", e);
            }
        });
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        requireNonNull(session).onMessage(sender, CatalogMessages.unwrap(sender, envelope));
    }

    @Override
    public void onDisconnect(Peer peer) {
        requireNonNull(session).channel.onDisconnect(peer);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (failure != null) {
            return failure;
        }
        return session == null || !server.isDone() ? "opening the catalog log" : session.guard.getUnreadyReason();
    }

    /** Blocks until Ratis has stopped. */
    @Override
    public void close() throws IOException {
        if (isStarted) {
            requireNonNull(session).channel.close();
            RatisServer opened = server.exceptionally(_ -> null).join();
            if (opened != null) {
                opened.close();
            }
        }
    }

    private @Nullable RatisServer getRunningServer() {
        return server.state() == Future.State.SUCCESS && failure == null ? server.resultNow() : null;
    }

    private void appendEntry(ByteString command, Consumer<@Nullable LogPosition> onFinished) {
        long commandId = loop.random().nextLong();
        var _ = server.thenCompose(running -> running.append(commandId, command))
                .whenComplete((position, _) -> loop.execute(() -> onFinished.accept(position)));
    }

    private void fail(String reason) {
        failure = reason;
        loop.execute(onStatusChanged);
    }

    /** The parts that need the list of replicas. */
    private final class Session {
        private final List<String> replicaIds;
        private final List<String> peerIds;
        private final RaftChannel channel;
        private final RejoinGuard guard;
        private final GuardedRpc rpc;

        /** Tells the answers to this process from those to an earlier one. */
        private final long rejoinId = loop.random().nextLong();

        Session(Topology topology) {
            replicaIds = CatalogMessages.getReplicaIds(topology);
            peerIds = replicaIds.stream()
                    .filter(id -> !id.equals(context.nodeId()))
                    .toList();
            channel = new RaftChannel(context, topology, peerIds);
            guard = new RejoinGuard(peerIds, trustDisk);
            rpc = new GuardedRpc(channel, guard);
        }

        void startServer() {
            try {
                server.complete(new RatisServer(
                        context.nodeId(),
                        replicaIds,
                        directory,
                        snapshotIntervalBytes,
                        requireNonNull(stateMachine),
                        rpc));
                loop.execute(onStatusChanged);
            } catch (IOException | RuntimeException e) {
                LOG.error("cannot open the catalog log in {}", directory, e);
                fail("cannot open the catalog log: %s; if the other replicas are intact, empty %s and restart"
                        .formatted(e.getMessage(), directory));
                server.completeExceptionally(e);
            }
        }

        void requestRejoin() {
            if (guard.hasMarker() || failure != null) {
                return;
            }
            boolean needsMarker = guard.needsMarker() && server.isDone();
            for (String peerId : peerIds) {
                channel.send(
                        context.network().getPeer(peerId),
                        RaftMessage.newBuilder().setCallId(rejoinId).setRejoin(needsMarker));
            }
            if (needsMarker) {
                commitMarkerIfLeader(this::onMarker);
            }
            loop.schedule(REJOIN_INTERVAL_NANOS, this::requestRejoin);
        }

        void onMessage(Peer sender, CatalogMessage received) {
            RaftMessage message = channel.receive(sender, received);
            RatisServer running = getRunningServer();
            if (message == null) {
                return;
            }
            if (message.hasLogEnd() && message.getCallId() == rejoinId) {
                guard.onLogEnd(sender.getId(), message.getLogEnd());
            } else if (message.hasMarker() && message.getCallId() == rejoinId) {
                onMarker(message.getMarker());
            } else if (running != null && message.hasRejoin()) {
                answerRejoin(running, sender, message);
            } else if (running != null) {
                rpc.serve(running.getRaftServer(), sender, message);
            }
        }

        void answerRejoin(RatisServer running, Peer sender, RaftMessage request) {
            RaftMessage.Builder reply = RaftMessage.newBuilder().setCallId(request.getCallId());
            channel.runOffLoop(sender, () -> {
                LogPosition logEnd = running.readLogEnd();
                loop.execute(() -> channel.send(sender, reply.setLogEnd(logEnd)));
            });
            if (request.getRejoin()) {
                commitMarkerIfLeader(marker -> channel.send(sender, reply.setMarker(marker)));
            }
        }

        void commitMarkerIfLeader(Consumer<LogPosition> onCommitted) {
            if (context.nodeId().equals(getLeaderId())) {
                appendEntry(ByteString.EMPTY, position -> {
                    if (position != null) {
                        onCommitted.accept(position);
                    }
                });
            }
        }

        void onMarker(LogPosition marker) {
            guard.onMarker(marker);
            checkCaughtUp();
        }

        void checkCaughtUp() {
            TermIndex applied = requireNonNull(stateMachine).getLastAppliedTermIndex();
            if (applied != null && guard.onApplied(applied.getIndex())) {
                LOG.info("caught up with the catalog log at {}", applied);
                onStatusChanged.run();
            }
        }
    }

    private final class RatisListener implements RatisStateMachine.Listener {
        @Override
        public void onApplied() {
            loop.execute(() -> requireNonNull(session).checkCaughtUp());
        }

        @Override
        public void onLeaderChanged() {
            loop.execute(onStatusChanged);
        }

        @Override
        public void onSnapshotDue() {
            Thread.startVirtualThread(() -> {
                try {
                    server.join().takeSnapshot();
                } catch (IOException e) {
                    LOG.warn("cannot write a snapshot in {}", directory, e);
                }
            });
        }

        @Override
        public void onShutdown() {
            fail("the catalog log has stopped; see the node's log for the cause, and restart the node");
        }
    }
}
