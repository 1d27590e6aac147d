package io.shunt.raft;

import static io.shunt.raft.RatisDirectory.GROUP_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.LogPosition;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.protocol.exceptions.TimeoutIOException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A configured Ratis server with one group, whose members are fixed and are identified by node id. Thread-safe. */
final class RatisServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisServer.class);
    private static final long SNAPSHOT_TIMEOUT_MILLIS = 60_000;
    private static final long TRANSFER_TIMEOUT_MILLIS = 1_000;
    private static final Duration UPDATER_POLL_INTERVAL = Duration.ofMillis(100);

    private final RatisDirectory directory;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final @Nullable Thread cacheEvictionThread;
    private final Runnable updaterWatchdog;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();

    /** Recovers the log in {@code directory}, or creates it. It blocks. */
    RatisServer(
            String nodeId,
            List<String> replicaIds,
            RatisDirectory directory,
            long snapshotIntervalBytes,
            RatisStateMachine stateMachine,
            GuardedRpc rpc)
            throws IOException {
        DurableFiles.createDirectories(directory.getRoot());
        directory.recoverFiles();
        this.directory = directory;
        Parameters parameters = new Parameters();
        parameters.put(rpc.getRpcType().name(), rpc, GuardedRpc.class);
        RaftProperties properties = createProperties(directory.getRoot(), snapshotIntervalBytes);
        RaftConfigKeys.Rpc.setType(properties, rpc.getRpcType());
        List<RaftPeer> peers = replicaIds.stream()
                .map(id -> RaftPeer.newBuilder().setId(id).build())
                .toList();
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(nodeId))
                .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
                .setStateMachine(stateMachine)
                .setProperties(properties)
                .setParameters(parameters)
                .setThreadGroup(createThreadGroup(nodeId, stateMachine))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            division = server.getDivision(GROUP_ID);
            directory.syncSnapshotDirectories();
            cacheEvictionThread = detachCacheEvictionThread(division.getRaftLog());
            updaterWatchdog = createUpdaterWatchdog(division);
        } catch (IOException | RuntimeException e) {
            server.close();
            interruptCacheEvictionThreads();
            throw e;
        }
    }

    /** Ratis 3.3.1 never closes a log that has failed to load. Its thread has inherited the group of the calling one. */
    private static void interruptCacheEvictionThreads() {
        ThreadGroup group = Thread.currentThread().getThreadGroup();
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> group.parentOf(thread.getThreadGroup())
                        && thread.getName().contains("cacheEviction"))
                .forEach(Thread::interrupt);
    }

    /**
     * Ratis 3.3.1 joins this thread while it closes the log, under a lock that the thread may be waiting for. Ratis also closes
     * itself, so it must not know the thread any more. See journal/bugs/close-deadlock.md.
     */
    private static @Nullable Thread detachCacheEvictionThread(RaftLog log) {
        try {
            @SuppressWarnings("unchecked")
            AtomicReference<@Nullable Thread> thread =
                    (AtomicReference<@Nullable Thread>) readField(readField(log, "cacheEviction"), "daemon");
            return thread.getAndSet(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find the cache eviction thread of this version of Ratis", e);
        }
    }

    /**
     * Returns a task that runs until the state machine's thread ends, and stops that thread if it has thrown. Ratis 3.3.1 checks
     * that only before it joins the thread, which otherwise spins forever. See journal/bugs/close-spins-after-failure.md.
     */
    private static Runnable createUpdaterWatchdog(RaftServer.Division division) {
        try {
            Object updater = ((Supplier<?>) readField(readField(division, "state"), "stateMachineUpdater")).get();
            Thread thread = (Thread) readField(updater, "updater");
            Field state = updater.getClass().getDeclaredField("state");
            Method stop = updater.getClass().getDeclaredMethod("stop");
            state.setAccessible(true);
            stop.setAccessible(true);
            return () -> {
                try {
                    while (!thread.join(UPDATER_POLL_INTERVAL)) {
                        if (state.get(updater).toString().equals("EXCEPTION")) {
                            stop.invoke(updater);
                        }
                    }
                } catch (ReflectiveOperationException | InterruptedException e) {
                    LOG.error("cannot stop the Raft thread {}", thread.getName(), e);
                }
            };
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot find the state machine's thread of this version of Ratis", e);
        }
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** A node halts on an uncaught exception, but Ratis's threads throw one whenever a failed write has closed the log. */
    private static ThreadGroup createThreadGroup(String nodeId, RatisStateMachine stateMachine) {
        return new ThreadGroup(nodeId) {
            @Override
            public void uncaughtException(Thread thread, Throwable failure) {
                if (failure instanceof Exception) {
                    LOG.error("the Raft thread {} failed", thread.getName(), failure);
                    stateMachine.notifyLogFailed(failure, null);
                } else {
                    super.uncaughtException(thread, failure);
                }
            }
        };
    }

    private static RaftProperties createProperties(Path directory, long snapshotIntervalBytes) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        RaftServerConfigKeys.Rpc.setTimeoutMin(
                properties, TimeDuration.valueOf(Elections.MIN_TIMEOUT_MILLIS, MILLISECONDS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(
                properties, TimeDuration.valueOf(Elections.INITIAL_TIMEOUT_MILLIS, MILLISECONDS));
        RaftServerConfigKeys.Rpc.setSleepTime(properties, TimeDuration.valueOf(50, MILLISECONDS));
        // By default a leader that lost its majority sits out for 10 s, although it may have the only electable log.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, TimeDuration.valueOf(400, MILLISECONDS));
        // By default a server closes itself for good after a pause of a minute.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));
        // SegmentFiles has removed a torn tail. With any other policy, Ratis deletes what it fails to read.
        RaftServerConfigKeys.Log.setCorruptionPolicy(properties, RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION);
        // With composing, a follower takes queued entries for stored ones, whatever their term.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, SegmentFiles.MAX_APPEND_SIZE);
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("512KB"));
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf("2MB"));
        RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(snapshotIntervalBytes / 4));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setCreationGap(properties, 1);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        return properties;
    }

    boolean isAlive() {
        return division.getInfo().isAlive() && !directory.needsRecovery();
    }

    /** Returns the members in the log's configuration entry, which overrides those that the constructor got. */
    List<String> getReplicaIds() {
        return division.getRaftConf().getCurrentPeers().stream()
                .map(peer -> peer.getId().toString())
                .toList();
    }

    boolean isCandidate() {
        return division.getInfo().isCandidate();
    }

    /** A leader names itself only once it accepts commands. */
    @Nullable
    String getLeaderId() {
        DivisionInfo info = division.getInfo();
        RaftPeerId leaderId = info.getLeaderId();
        return leaderId == null || (leaderId.equals(server.getId()) && !info.isLeaderReady())
                ? null
                : leaderId.toString();
    }

    /** Completes with the position of the command's last entry once it is applied here, or fails. */
    CompletableFuture<LogPosition> append(long commandId, ByteString command) {
        return CompletableFuture.supplyAsync(() -> Fragment.slice(commandId, command, 0), Thread::startVirtualThread)
                .thenCompose(first -> appendFrom(first, command));
    }

    private CompletableFuture<LogPosition> appendFrom(Fragment fragment, ByteString command) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(GROUP_ID)
                .setCallId(lastCallId.incrementAndGet())
                .setMessage(
                        Message.valueOf(org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(
                                fragment.encode())))
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            return server.submitClientRequestAsync(request).thenCompose(reply -> {
                if (!reply.isSuccess() || reply.getMessage().getContent().isEmpty()) {
                    return CompletableFuture.failedFuture(new IOException("not appended", reply.getException()));
                }
                if (!fragment.isLast()) {
                    return appendFrom(Fragment.slice(fragment.commandId(), command, fragment.getEndOffset()), command);
                }
                long term = Long.parseLong(reply.getMessage().getContent().toStringUtf8());
                return CompletableFuture.completedFuture(LogPosition.newBuilder()
                        .setCurrentTerm(term)
                        .setEntryTerm(term)
                        .setEntryIndex(reply.getLogIndex())
                        .build());
            });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Blocks until {@code successorId} leads, and throws if it does not in time. */
    void transferLeadership(RaftPeerId successorId) throws IOException {
        RaftClientReply reply = server.transferLeadership(new TransferLeadershipRequest(
                clientId,
                server.getId(),
                GROUP_ID,
                lastCallId.incrementAndGet(),
                successorId,
                TRANSFER_TIMEOUT_MILLIS));
        if (!reply.isSuccess()) {
            throw new IOException(reply.getException());
        }
    }

    void takeSnapshot() throws IOException {
        repeatAfterEarlyTimeout(
                () -> server.snapshotManagement(SnapshotManagementRequest.newCreate(
                        clientId, server.getId(), GROUP_ID, lastCallId.incrementAndGet(), SNAPSHOT_TIMEOUT_MILLIS)),
                Duration.ofMillis(SNAPSHOT_TIMEOUT_MILLIS));
    }

    /** Ratis 3.3.1 never cancels the timer of a request for a snapshot, which then fails whichever request is pending. */
    static void repeatAfterEarlyTimeout(CheckedRunnable<IOException> request, Duration timeout) throws IOException {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                request.run();
                return;
            } catch (TimeoutIOException e) {
                if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw e;
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (cacheEvictionThread != null) {
            cacheEvictionThread.interrupt();
        }
        Thread.startVirtualThread(updaterWatchdog);
        server.close();
    }
}
