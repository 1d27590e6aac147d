package io.shunt.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.Generations;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.Topology;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.RaftMessage;
import io.shunt.raft.GenerationDirectories.LogDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's log on Apache Ratis, with one Raft group for each generation. It needs no port of its own, and no flag to tell a first start from a lost disk.
 * Ratis never writes again after an I/O error, so a failed server is replaced by a new one, which checks the disk again.
 */
public final class RatisLog implements ReplicatedLog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
    private static final long DEFAULT_SNAPSHOT_INTERVAL_BYTES = 16 << 20;
    private static final long REOPEN_DELAY_NANOS = SECONDS.toNanos(3);
    private static final long FREE_SPACE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final Path directory;
    private final Path adminTokenFile;
    private final GenerationDirectories generationDirectories;
    private final long snapshotIntervalBytes;

    /** Closes servers and creates directories, in order. */
    private final ExecutorService fileExecutor =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

    private @Nullable WitnessQuorum witnesses;
    private @Nullable StateMachine catalog;
    private Runnable onStatusChanged = () -> {};
    private @Nullable Topology clusterFile;
    private @Nullable Topology topology;

    /** Why the latest generation on the disk is unknown, or null once it is known. */
    private volatile @Nullable String openFailure;

    /** Null in the first generation. */
    private @Nullable CatalogGeneration generation;

    /** The first topology of the open generation, until the logs that it replaces are deleted. */
    private @Nullable Topology supersedingTopology;

    private RatisSession.@Nullable Environment environment;
    private volatile @Nullable RatisSession session;
    private volatile boolean isClosed;
    private volatile long freeBytes;

    /** Why the previous session ended, until the current one has caught up. */
    private volatile @Nullable String failure;

    /** Why this replica takes no part until its process ends or the next generation starts. */
    private volatile @Nullable String haltReason;

    /** {@code adminTokenFile} gets a copy of a generated first token, unless its directory is read-only. */
    public RatisLog(NodeContext context, Path directory, Path adminTokenFile) {
        this(context, directory, adminTokenFile, DEFAULT_SNAPSHOT_INTERVAL_BYTES);
    }

    RatisLog(NodeContext context, Path directory, Path adminTokenFile, long snapshotIntervalBytes) {
        this.context = context;
        this.directory = directory;
        this.adminTokenFile = adminTokenFile;
        this.snapshotIntervalBytes = snapshotIntervalBytes;
        generationDirectories = new GenerationDirectories(directory);
    }

    @Override
    public void attach(StateMachine stateMachine, Runnable statusListener) {
        catalog = stateMachine;
        witnesses = new WitnessQuorum(context, this, stateMachine);
        onStatusChanged = statusListener;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        if (environment != null) {
            environment.channel().setTopology(newTopology);
        }
        requireNonNull(witnesses).onTopology(newTopology);
    }

    @Override
    public void start() {
        clusterFile = topology;
        openLatestGeneration();
        requireNonNull(witnesses).start();
        measureFreeSpace();
    }

    private void openLatestGeneration() {
        if (isClosed) {
            return;
        }
        try {
            openGeneration(generationDirectories.findLatestDirectory(), RaftLog.INVALID_LOG_INDEX);
            openFailure = null;
        } catch (IOException | UncheckedIOException e) {
            openFailure =
                    "cannot open the catalog log: %s; if it persists and the other replicas are intact, empty %s and restart"
                            .formatted(e, directory);
            LOG.error("retrying: {}", openFailure);
            scheduleRetry(this::openLatestGeneration);
        }
    }

    private void measureFreeSpace() {
        fileExecutor.execute(() -> {
            freeBytes = directory.toFile().getUsableSpace();
            if (!isClosed) {
                context.loop()
                        .execute(() -> context.loop().schedule(FREE_SPACE_INTERVAL_NANOS, this::measureFreeSpace));
            }
        });
    }

    @Override
    public long getWritableBytes() {
        return getHealth() == Health.WORKING ? freeBytes : 0;
    }

    @Override
    public Health getHealth() {
        if (openFailure != null) {
            return Health.UNOPENED;
        }
        if (haltReason != null) {
            return Health.HALTED;
        }
        return failure == null ? Health.WORKING : Health.FAILED;
    }

    @Override
    public CatalogGeneration getGeneration(long catalogId) {
        return generation == null ? ReplicatedLog.super.getGeneration(catalogId) : generation;
    }

    @Override
    public void startGeneration(ClusterState nextTopology, List<ByteString> seed, Runnable onStarted) {
        RatisSession previous = session;
        boolean isOpen = nextTopology.getGeneration().equals(generation);
        haltReason = "starting the next catalog generation";
        if (previous != null) {
            previous.fail(haltReason);
            requireNonNull(environment).channel().close();
        }
        fileExecutor.execute(() -> {
            closeSession(previous);
            createGeneration(nextTopology, seed, isOpen, onStarted);
        });
    }

    /** It blocks. {@code isOpen} tells that the closed session was of that generation, and may have received a snapshot. */
    private void createGeneration(
            ClusterState nextTopology, List<ByteString> seed, boolean isOpen, Runnable onStarted) {
        if (isClosed) {
            return;
        }
        try {
            LogDirectory created = isOpen
                    ? generationDirectories.getDirectory(nextTopology)
                    : generationDirectories.createDirectory(nextTopology, seed);
            boolean isSeedStored =
                    !seed.isEmpty() && (!isOpen || new RatisDirectory(created.path()).addSeedIfEmpty(seed));
            requireNonNull(catalog).restoreSnapshot(isSeedStored ? seed : List.of());
            context.loop().execute(() -> {
                haltReason = null;
                failure = null;
                openGeneration(
                        created, isSeedStored ? Generations.SEED_POSITION.getEntryIndex() : RaftLog.INVALID_LOG_INDEX);
                onStarted.run();
            });
        } catch (IOException e) {
            LOG.error("cannot create the log of the next generation in {}; retrying", directory, e);
            scheduleRetry(() -> fileExecutor.execute(() -> createGeneration(nextTopology, seed, isOpen, onStarted)));
        }
    }

    @Override
    public boolean isLoadingSnapshot() {
        RatisSession current = session;
        return current != null && haltReason == null && current.isLoadingSnapshot();
    }

    @Override
    public List<ByteString> readUnappliedCommands() throws IOException {
        RatisSession current = session;
        return current == null ? List.of() : current.readUnappliedCommands();
    }

    @Override
    public @Nullable LogPosition getCommittedPosition() {
        return session == null ? null : session.getCommittedPosition();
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
    public void writeFirstToken(String token) throws IOException {
        Path file = directory.resolve("recovery.token");
        DurableFiles.replace(file, token + "\n");
        if (Files.isWritable(adminTokenFile.resolveSibling("."))) {
            DurableFiles.replace(adminTokenFile, token + "\n");
        }
        LOG.warn("the catalog's first token is in {}", file);
    }

    @Override
    public void halt(String reason) {
        if (haltReason == null) {
            LOG.error("this catalog replica has stopped: {}", reason);
            haltReason = reason;
            if (session != null) {
                session.fail(reason);
            }
            // A session that has failed before reports nothing more.
            context.loop().execute(onStatusChanged);
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        requireNonNull(witnesses).onMessage(sender, envelope, delayNanos);
        if (session != null) {
            RaftMessage message =
                    requireNonNull(environment).channel().receive(sender, CatalogMessages.unwrap(sender, envelope));
            if (message != null) {
                session.onMessage(sender, message);
            }
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        requireNonNull(witnesses).onDisconnect(peer);
        if (environment != null) {
            environment.channel().onDisconnect(peer);
        }
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (openFailure != null) {
            return openFailure;
        }
        if (haltReason != null) {
            return haltReason;
        }
        String reason = session == null ? "starting" : session.getUnreadyReason();
        if (reason != null
                && environment != null
                && !environment.channel().getForeignPeerIds().isEmpty()) {
            return "%s have the log of another catalog or generation; if that persists, empty the disks from before the last recovery"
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

    private void openGeneration(LogDirectory log, long catalogIndex) {
        openGeneration(log, CatalogMessages.getReplicaIds(getMembers(log)), catalogIndex);
    }

    private Topology getMembers(LogDirectory log) {
        return Objects.requireNonNullElse(log.topology(), requireNonNull(clusterFile));
    }

    private void openGeneration(LogDirectory log, List<String> replicaIds, long catalogIndex) {
        generation = log.topology() == null ? null : log.topology().getState().getGeneration();
        supersedingTopology = log.topology();
        Topology members = getMembers(log);
        var channel = new RaftChannel(
                context,
                members,
                replicaIds,
                () -> getGeneration(requireNonNull(catalog).getCatalogId()).getId());
        if (requireNonNull(topology).getEpoch() == 0 || topology.getEpoch() > members.getEpoch()) {
            channel.setTopology(topology);
        }
        environment = new RatisSession.Environment(
                context,
                replicaIds,
                log.topology() != null,
                new RatisDirectory(log.path()),
                snapshotIntervalBytes,
                channel,
                requireNonNull(witnesses),
                requireNonNull(catalog),
                this::onSessionStatusChanged,
                cause -> halt(
                        "%s, and may have changes that the others lack; to discard them, keep a copy of %s, empty it and restart"
                                .formatted(cause, directory)),
                this::reopenFirstGeneration);
        openSession(catalogIndex);
    }

    /** Quorums must count the replicas that Raft counts. A blank log of another cluster file would elect an empty catalog. */
    private void reopenFirstGeneration(List<String> replicaIdsOfLog, boolean isLogBlank) {
        RatisSession ended = requireNonNull(session);
        RatisSession.Environment previous = requireNonNull(environment);
        List<String> replicaIds =
                isLogBlank ? CatalogMessages.getReplicaIds(requireNonNull(clusterFile)) : replicaIdsOfLog;
        LOG.warn("the cluster file and the catalog log list other replicas; continuing with {}", replicaIds);
        previous.channel().close();
        onStatusChanged.run();
        fileExecutor.execute(() -> {
            closeSession(ended);
            try {
                if (isLogBlank) {
                    previous.directory().discardLog();
                }
            } catch (IOException e) {
                context.loop()
                        .execute(() ->
                                halt("cannot discard a blank log: %s; empty %s and restart".formatted(e, directory)));
            }
            long catalogIndex = isLogBlank ? RaftLog.INVALID_LOG_INDEX : ended.getCatalogIndex();
            context.loop().execute(() -> {
                if (ended.equals(session) && haltReason == null) {
                    openGeneration(new LogDirectory(directory, null), replicaIds, catalogIndex);
                }
            });
        });
    }

    private synchronized void openSession(long catalogIndex) {
        if (!isClosed && haltReason == null) {
            RatisSession opened = new RatisSession(requireNonNull(environment), catalogIndex, this::replaceSession);
            session = opened;
            opened.start();
        }
    }

    private void onSessionStatusChanged() {
        if (requireNonNull(session).getUnreadyReason() == null) {
            failure = null;
            deleteSealedLogs();
        }
        onStatusChanged.run();
    }

    /** This replica has caught up, so it and most others have the seed. */
    private void deleteSealedLogs() {
        Topology superseding = supersedingTopology;
        supersedingTopology = null;
        if (superseding == null) {
            return;
        }
        fileExecutor.execute(() -> {
            try {
                generationDirectories.deleteSealedLogs(superseding.getState());
            } catch (IOException e) {
                LOG.warn("cannot delete the logs of earlier generations in {}", directory, e);
            }
        });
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
        fileExecutor.execute(() -> {
            closeSession(failed);
            scheduleRetry(() -> {
                if (failed.equals(session)) {
                    openSession(failed.getCatalogIndex());
                }
            });
        });
    }

    /** It blocks. */
    private void closeSession(@Nullable RatisSession ended) {
        try {
            if (ended != null) {
                ended.closeServer();
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("cannot close the catalog log in {}", directory, e);
        }
    }

    /** Any thread may call it. */
    private void scheduleRetry(Runnable retry) {
        context.loop().execute(() -> context.loop().schedule(REOPEN_DELAY_NANOS, retry));
    }
}
