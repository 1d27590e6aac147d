package io.shunt.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.recovery.SingleReplicaCheck;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.OldLogReport;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's log on Apache Ratis. It needs no port of its own, and no flag to tell a first start from a lost disk.
 * Ratis never writes again after an I/O error, so a failed server is replaced by a new one, which checks the disk again.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
    private static final long DEFAULT_SNAPSHOT_INTERVAL_BYTES = 16 << 20;
    private static final long REOPEN_DELAY_NANOS = SECONDS.toNanos(3);

    private final NodeContext context;
    private final Path directory;
    private final boolean trustDisk;
    private final long snapshotIntervalBytes;
    private final WitnessQuorum witnesses;
    private @Nullable StateMachine catalog;
    private Runnable onStatusChanged = () -> {};
    private RatisSession.@Nullable Environment environment;
    private volatile @Nullable RatisSession session;
    private volatile boolean isClosed;
    private ClusterState knownTopology = ClusterState.getDefaultInstance();
    private @Nullable SingleReplicaCheck singleReplicaCheck;
    private @Nullable OldLog oldLog;
    private boolean hasMissedReport;

    /** Why the previous session ended, until the current one has caught up. */
    private @Nullable String failure;

    /** Why this replica takes no part until its process ends. */
    private @Nullable String haltReason;

    /**
     * @param trustDisk the operator's override: takes part without checking the disk against the other nodes, which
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
        witnesses = new WitnessQuorum(
                context,
                () -> requireNonNull(catalog).getHeadVersion(),
                () -> requireNonNull(session).getLeaderPosition());
    }

    @Override
    public void attach(StateMachine stateMachine, Runnable statusListener) {
        catalog = stateMachine;
        witnesses.setVersionRangeSource(stateMachine::listVersionRanges);
        onStatusChanged = statusListener;
    }

    @Override
    public void onTopology(Topology topology) {
        if (environment == null) {
            environment = new RatisSession.Environment(
                    context,
                    CatalogMessages.getReplicaIds(topology),
                    new RatisDirectory(directory),
                    snapshotIntervalBytes,
                    new RaftChannel(context, topology, requireNonNull(catalog)::getCatalogId),
                    witnesses,
                    requireNonNull(catalog),
                    this::onSessionStatusChanged,
                    cause -> halt(
                            "%s, and may have changes that the others lack; to discard them, keep a copy of %s, empty it and restart"
                                    .formatted(cause, directory)));
        }
        environment.channel().setTopology(topology);
        witnesses.onTopology(topology);
        knownTopology = topology.getState();
    }

    @Override
    public void start() {
        oldLog = new OldLog(
                context, requireNonNull(environment).channel(), directory, trustDisk, this::openFirstSession);
        oldLog.start();
    }

    private void openFirstSession() {
        openSession(RaftLog.INVALID_LOG_INDEX, trustDisk);
        witnesses.start();
    }

    @Override
    public long getAppliedTerm() {
        return session == null ? 0 : session.getAppliedTerm();
    }

    @Override
    public boolean isDiskTrusted() {
        return trustDisk;
    }

    @Override
    public @Nullable String getLeaderId() {
        return session == null || haltReason != null ? null : session.getLeaderId();
    }

    @Override
    public void append(ByteString command, Consumer<Boolean> onFinished) {
        requireNonNull(session).append(command, position -> onFinished.accept(position != null));
    }

    @Override
    public void transferLeadership(Runnable onFinished) {
        requireNonNull(session).transferLeadership(onFinished);
    }

    @Override
    public void requestLeadership() {
        String leaderId = getLeaderId();
        if (leaderId != null && !leaderId.equals(context.nodeId())) {
            requireNonNull(environment)
                    .channel()
                    .send(
                            context.network().getPeer(leaderId),
                            RaftMessage.newBuilder().setRequestLeadership(true));
        }
    }

    @Override
    public void onUnansweredPin() {
        if (session != null) {
            session.startWitnessTimeout();
        }
    }

    @Override
    public void writeRecoveryToken(String token) throws IOException {
        Path file = directory.resolve("recovery.token");
        DurableFiles.replace(file, token + "\n");
        LOG.warn("every operator token may have been revoked; use the token in {}", file);
    }

    @Override
    public void halt(String reason) {
        if (haltReason == null && session != null) {
            LOG.error("this catalog replica has stopped: {}", reason);
            haltReason = reason;
            session.fail(reason);
        }
    }

    @Override
    public void haltOldLog(String reason, boolean hasOwnChanges) {
        if (haltReason == null
                && session != null
                && requireNonNull(environment).replicaIds().size() > 1) {
            OldLogReport report = requireNonNull(oldLog)
                    .createReport()
                    .setState(requireNonNull(catalog).summarizeState())
                    .setHasOwnChanges(hasOwnChanges)
                    .setLastTerm(session.getAppliedTerm())
                    .build();
            oldLog.writeMarker(report);
            if (context.nodeId().equals(session.getLeaderId())) {
                if (!hasOwnChanges) {
                    session.retractPositions();
                }
                witnesses.storeOldLogReport(report);
            }
        }
        halt(reason);
    }

    /** The state machine already has the old log's entries, so only the next process can set that log aside. */
    private void onOldLogReport(OldLogReport report) {
        ByteString diskState = session != null && session.hasAppliedCommittedEntries()
                ? requireNonNull(catalog).summarizeState()
                : ByteString.EMPTY;
        if (haltReason == null && oldLog != null && oldLog.onReport(report, diskState)) {
            oldLog.writeMarker(report);
            hasMissedReport = true;
            halt("this disk is old, as the other replicas found while it was down; restart this replica");
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (envelope.getWitness().hasOldLogReport()) {
            onOldLogReport(envelope.getWitness().getOldLogReport());
        }
        if (hasMissedReport) {
            return;
        }
        witnesses.onMessage(sender, envelope, delayNanos);
        if (singleReplicaCheck != null && envelope.getWitness().hasSurveyReply()) {
            singleReplicaCheck.onRecord(sender.getId(), envelope.getWitness().getSurveyReply());
        }
        RaftMessage message =
                requireNonNull(environment).channel().receive(sender, CatalogMessages.unwrap(sender, envelope));
        if (message != null && message.hasOldLogReport()) {
            onOldLogReport(message.getOldLogReport());
            return;
        }
        if (message != null && message.hasRejoin() && oldLog != null) {
            oldLog.onRejoin(sender, message.getCallId());
        }
        if (message != null && session != null) {
            session.onMessage(sender, message);
        } else if (message != null && oldLog != null) {
            oldLog.onMessage(sender.getId(), message);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        witnesses.onDisconnect(peer);
        requireNonNull(environment).channel().onDisconnect(peer);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (haltReason != null) {
            return haltReason;
        }
        if (session == null && oldLog != null) {
            return oldLog.describeWait();
        }
        if (singleReplicaCheck != null && !singleReplicaCheck.isFinished()) {
            return "this disk may be old, and checking it needs most nodes outside the catalog (override: --trust-catalog-disk)";
        }
        String reason = session == null ? "starting" : session.getUnreadyReason();
        if (reason != null
                && environment != null
                && !environment.channel().getForeignPeerIds().isEmpty()) {
            return "%s have the log of another catalog; empty the disks from before the last recovery"
                    .formatted(environment.channel().getForeignPeerIds());
        }
        return reason == null || failure == null
                ? reason
                : "%s, after a failure: %s; if it persists and the other replicas are intact, empty %s and restart"
                        .formatted(reason, failure, directory);
    }

    /** Blocks until Ratis has stopped. */
    @Override
    public void close() throws IOException {
        synchronized (this) {
            isClosed = true;
        }
        if (session != null) {
            requireNonNull(environment).channel().close();
            session.closeServer();
        }
    }

    private synchronized void openSession(long catalogIndex, boolean isTrusted) {
        if (!isClosed && haltReason == null) {
            RatisSession opened = new RatisSession(requireNonNull(environment), catalogIndex, this::replaceSession);
            session = opened;
            if (isTrusted) {
                opened.trustDisk();
            }
            opened.start();
        }
    }

    private void onSessionStatusChanged() {
        if (requireNonNull(session).getUnreadyReason() == null) {
            failure = null;
            requireNonNull(oldLog).onCaughtUp(session.getRejoinId());
            if (singleReplicaCheck == null
                    && !trustDisk
                    && requireNonNull(environment).replicaIds().size() == 1) {
                singleReplicaCheck = new SingleReplicaCheck(
                        context, knownTopology, requireNonNull(catalog).getHeadVersion(), onStatusChanged, this::halt);
            }
        }
        onStatusChanged.run();
    }

    private void replaceSession(String cause) {
        if (isClosed) {
            return;
        }
        if (haltReason == null) {
            LOG.error("the catalog log in {} has failed, and will be opened again: {}", directory, cause);
        }
        failure = cause;
        onStatusChanged.run();
        RatisSession failed = requireNonNull(session);
        EventLoop loop = context.loop();
        Thread.startVirtualThread(() -> {
            try {
                failed.closeServer();
            } catch (IOException | RuntimeException e) {
                LOG.warn("cannot close the catalog log in {}", directory, e);
            }
            loop.execute(() -> loop.schedule(
                    REOPEN_DELAY_NANOS, () -> openSession(failed.getCatalogIndex(), /* isTrusted= */ false)));
        });
    }
}
