package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ChunkRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RaftMessage;
import io.shunt.protocol.wire.WitnessRequest;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.MD5FileUtil;
import org.apache.ratis.util.ProtoUtils;
import org.assertj.core.util.introspection.FieldSupport;

/** One real replica of the log, whose commands are strings, and two peers whose every message the test writes. */
final class ScriptedGroup implements AutoCloseable {
    private static final String REPLICA_ID = TestCatalog.getId(0);
    private static final String LOG_WORKER_START = "SegmentedRaftLogWorker.runWorker";

    final List<String> appliedCommands = new CopyOnWriteArrayList<>();
    final ScriptedPeer firstPeer;
    final ScriptedPeer secondPeer;

    private final Path root;
    private final Topology topology;
    private final List<Socket> portReservations = new ArrayList<>();
    private final CompletableFuture<Boolean> diskRelease = new CompletableFuture<>();
    private final CompletableFuture<Boolean> applyRelease = new CompletableFuture<>();
    private volatile Runnable beforeApply = () -> {};
    private TestNode node;
    private RatisLog log;

    volatile Runnable onSnapshotRestored = () -> {};

    ScriptedGroup(Path root) throws IOException {
        this.root = root;
        ClusterState.Builder clusterFile = ClusterState.newBuilder();
        for (int index = 0; index < 3; index++) {
            clusterFile.addMembers(Member.newBuilder()
                    .setId(TestCatalog.getId(index))
                    .setRole(NodeRole.CATALOG)
                    .setAddress(TestCatalog.reserveAddress(portReservations)));
        }
        topology = new Topology(clusterFile.build());
        firstPeer = new ScriptedPeer(TestCatalog.getId(1));
        secondPeer = new ScriptedPeer(TestCatalog.getId(2));
        startReplica();
        waitUntilReady();
    }

    void startReplica() {
        appliedCommands.clear();
        node = new TestNode(REPLICA_ID);
        log = new RatisLog(node.context, root.resolve("catalog"), root.resolve("admin.token"));
        log.attach(new CommandList(), () -> {});
        node.start(topology, log);
    }

    void stopReplica() throws IOException {
        log.close();
        node.close();
        firstPeer.replica = null;
        secondPeer.replica = null;
    }

    /** Until {@link #releaseDisk}, the replica's log queues every write. */
    void restartWithBlockedDisk() throws IOException {
        stopReplica();
        CodeInjectionForTesting.put(LOG_WORKER_START, (_, _, _) -> diskRelease.join());
        startReplica();
        waitUntilReady();
    }

    void releaseDisk() {
        CodeInjectionForTesting.remove(LOG_WORKER_START);
        diskRelease.complete(true);
    }

    /** The result completes when the state machine's thread has blocked in a command. */
    CompletableFuture<Boolean> blockStateMachine() {
        CompletableFuture<Boolean> applyStart = new CompletableFuture<>();
        beforeApply = () -> {
            applyStart.complete(true);
            applyRelease.join();
        };
        return applyStart;
    }

    /** Makes the blocked command throw, and lets later ones pass. */
    void failBlockedCommand() {
        beforeApply = () -> {};
        applyRelease.completeExceptionally(new IllegalStateException("injected failure"));
    }

    Path resolvePath(String name) {
        return root.resolve("catalog/" + RatisDirectory.GROUP_ID.getUuid()).resolve(name);
    }

    List<String> listFileNames() throws IOException {
        try (Stream<Path> paths = Files.walk(resolvePath(""))) {
            return paths.filter(Files::isRegularFile)
                    .map(path -> resolvePath("").relativize(path).toString())
                    .filter(name -> name.contains("log_") || name.contains("snapshot"))
                    .toList();
        }
    }

    /** Returns a private field of the replica's current session. */
    <T> T getSessionField(String name, Class<T> type) {
        return FieldSupport.EXTRACTION.fieldValue("session." + name, type, log);
    }

    /** Returns the paths of this replica that are synced while {@code action} runs. */
    List<String> recordSyncedPaths(Runnable action) throws IOException {
        return RatisLogIT.recordSyncedPaths(root, action).stream()
                .filter(path -> path != null && path.startsWith(root.toString()))
                .toList();
    }

    /** Makes both peers grant every request, and waits until the replica leads. */
    void electReplica() {
        List.of(firstPeer, secondPeer).forEach(peer -> peer.onRequest = request -> peer.grantRequest(request, 0));
        waitUntil(this::isLeader);
    }

    boolean isLeader() {
        return REPLICA_ID.equals(node.callOnLoop(log::getLeaderId));
    }

    void waitUntilReady() {
        waitUntil(() -> node.getUnreadyReason() == null && firstPeer.replica != null && secondPeer.replica != null);
    }

    void waitUntilUnready(String expectedReason) {
        waitUntil(() -> String.valueOf(node.getUnreadyReason()).contains(expectedReason));
    }

    void assertAppliedCommands(String... expectedCommands) {
        waitUntil(() -> appliedCommands.size() >= expectedCommands.length);
        assertThat(appliedCommands).containsExactly(expectedCommands);
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("timeout; unready reason: " + node.getUnreadyReason());
            }
            LockSupport.parkNanos(MILLISECONDS.toNanos(5));
        }
    }

    static LogEntryProto createEntry(long term, long index, String command) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
        entry.getStateMachineLogEntryBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ProtoUtils.toByteString(Fragment.slice(index, ByteString.copyFromUtf8(command), 0)
                        .encode()));
        return entry.build();
    }

    byte[] encodeSnapshot(String... commands) throws IOException {
        Path file = root.resolve("encoded");
        SnapshotFiles.write(
                file.toFile(), Stream.of(commands).map(ByteString::copyFromUtf8).toList());
        return Files.readAllBytes(file);
    }

    static <T> T decode(Parser<T> parser, ByteString bytes) {
        return JavaUtils.callAsUnchecked(() -> parser.parseFrom(bytes.toByteArray()));
    }

    @Override
    public void close() throws IOException {
        releaseDisk();
        applyRelease.complete(true);
        stopReplica();
        firstPeer.peerNode.close();
        secondPeer.peerNode.close();
        for (Socket reservation : portReservations) {
            reservation.close();
        }
    }

    /** It admits the replica on any disk. Each request returns whether the replica has granted it. */
    final class ScriptedPeer implements Component {
        /** Receives the replica's requests on the peer's event loop. */
        volatile Consumer<RaftMessage> onRequest = _ -> {};

        /** If positive, the replica downloads this peer's requests in chunks. */
        volatile long chunkDelayMillis;

        /** If set, each chunk of a snapshot carries it. */
        volatile LogEntryProto configurationEntry;

        final List<ChunkRequest> chunkRequests = new CopyOnWriteArrayList<>();
        final AtomicLong progressReportCount = new AtomicLong();

        private final Map<Long, ByteString> contentByBlobId = new ConcurrentHashMap<>();
        private final String id;
        private final TestNode peerNode;
        private final AtomicLong lastCallId = new AtomicLong();
        private final Map<Long, CompletableFuture<RaftMessage>> replyByCallId = new ConcurrentHashMap<>();
        private volatile Peer replica;

        private ScriptedPeer(String id) {
            this.id = id;
            peerNode = new TestNode(id);
            peerNode.start(topology, this);
        }

        boolean append(long term, LogEntryProto previous, long commitIndex, LogEntryProto... entries) {
            AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(createHeader())
                    .setLeaderTerm(term)
                    .setLeaderCommit(commitIndex)
                    .addAllEntries(List.of(entries));
            if (previous != null) {
                request.setPreviousLog(TermIndex.valueOf(previous).toProto());
            }
            return decode(
                            AppendEntriesReplyProto.parser(),
                            call(RaftMessage.Builder::setAppendEntries, request.build()))
                    .getServerReply()
                    .getSuccess();
        }

        /** Repeats an append until it is acknowledged, as a leader does, and then sends {@code commitIndex}. */
        void replicate(long term, LogEntryProto previous, long commitIndex, LogEntryProto... entries) {
            waitUntil(() -> append(term, previous, -1, entries));
            assertThat(append(term, entries[entries.length - 1], commitIndex)).isTrue();
        }

        boolean requestVote(long term, LogEntryProto lastEntry) {
            return requestVote(term, lastEntry, false);
        }

        boolean requestVote(long term, LogEntryProto lastEntry, boolean isPreVote) {
            RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                    .setServerRequest(createHeader())
                    .setCandidateTerm(term)
                    .setPreVote(isPreVote)
                    .setCandidateLastEntry(TermIndex.valueOf(lastEntry).toProto())
                    .build();
            return decode(RequestVoteReplyProto.parser(), call(RaftMessage.Builder::setRequestVote, request))
                    .getServerReply()
                    .getSuccess();
        }

        boolean installSnapshot(LogEntryProto lastEntry, String... commands) throws IOException {
            return sendFirstChunk(lastEntry, encodeSnapshot(commands), true);
        }

        boolean sendFirstChunk(LogEntryProto lastEntry, byte[] content, boolean isLast) {
            InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder()
                    .setServerRequest(createHeader())
                    .setLeaderTerm(lastEntry.getTerm());
            if (configurationEntry != null) {
                request.setLastRaftConfigurationLogEntryProto(configurationEntry);
            }
            request.getSnapshotChunkBuilder()
                    .setRequestId(UUID.randomUUID().toString())
                    .setTermIndex(TermIndex.valueOf(lastEntry).toProto())
                    .setDone(isLast)
                    .addFileChunksBuilder()
                    .setFilename("sm/snapshot." + lastEntry.getTerm() + "_" + lastEntry.getIndex())
                    .setData(ProtoUtils.toByteString(content))
                    .setFileDigest(ProtoUtils.toByteString(MD5FileUtil.newMD5().digest(content)))
                    .setDone(isLast);
            return decode(
                            InstallSnapshotReplyProto.parser(),
                            call(RaftMessage.Builder::setInstallSnapshot, request.build()))
                    .getServerReply()
                    .getSuccess();
        }

        /** Asks as a restarting replica does, and returns the end of the replica's log. */
        TermIndex requestRejoin(boolean needsMarker) {
            var logEnd = call(RaftMessage.newBuilder().setRejoin(needsMarker)).getLogEnd();
            return TermIndex.valueOf(logEnd.getEntryTerm(), logEnd.getEntryIndex());
        }

        /** Grants a vote or acknowledges an append. Only {@link #onRequest} calls it. */
        void grantRequest(RaftMessage request, long delayMillis) {
            RaftRpcReplyProto header = RaftRpcReplyProto.newBuilder()
                    .setReplyId(RaftPeerId.valueOf(id).toByteString())
                    .setSuccess(true)
                    .build();
            List<LogEntryProto> entries = getEntries(request);
            MessageLite reply = request.hasRequestVote()
                    ? RequestVoteReplyProto.newBuilder().setServerReply(header).build()
                    : AppendEntriesReplyProto.newBuilder()
                            .setServerReply(header)
                            .setNextIndex(
                                    entries.isEmpty() ? 0 : entries.getLast().getIndex() + 1)
                            .build();
            RaftMessage.Builder message = RaftMessage.newBuilder()
                    .setCallId(request.getCallId())
                    .setReply(ByteString.copyFrom(reply.toByteArray()));
            peerNode.context.loop().schedule(MILLISECONDS.toNanos(delayMillis), () -> send(message));
        }

        static List<LogEntryProto> getEntries(RaftMessage request) {
            return decode(
                            AppendEntriesRequestProto.parser(),
                            request.getAppendEntries().getInlineContent())
                    .getEntriesList();
        }

        @Override
        public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
            RaftMessage message = CatalogMessages.unwrap(sender, envelope).getRaft();
            if (envelope.getCatalog().hasChunkRequest()) {
                sendDelayedChunk(envelope.getCatalog().getChunkRequest());
            } else if (message.hasProgress()) {
                progressReportCount.incrementAndGet();
            } else if (message.hasRejoin()) {
                replica = sender;
                RaftMessage.Builder reply = RaftMessage.newBuilder().setCallId(message.getCallId());
                send(reply.setLogEnd(LogPositions.LOWEST));
                if (message.getRejoin()) {
                    send(reply.setMarker(LogPositions.LOWEST));
                }
            } else if (message.hasRequestVote() || message.hasAppendEntries() || message.hasInstallSnapshot()) {
                onRequest.accept(message);
            } else if (message.hasReply()
                    || message.hasLogEnd()
                    || message.getKindCase() == RaftMessage.KindCase.KIND_NOT_SET) {
                replyByCallId.get(message.getCallId()).complete(message);
            }
        }

        private ByteString call(
                BiFunction<RaftMessage.Builder, Blob, RaftMessage.Builder> kindSetter, MessageLite request) {
            ByteString content = ByteString.copyFrom(request.toByteArray());
            Blob blob = Blob.newBuilder()
                    .setId(lastCallId.incrementAndGet())
                    .setSize(content.size())
                    .setInlineContent(chunkDelayMillis > 0 ? ByteString.EMPTY : content)
                    .build();
            contentByBlobId.put(blob.getId(), content);
            return call(kindSetter.apply(RaftMessage.newBuilder(), blob)).getReply();
        }

        private void sendDelayedChunk(ChunkRequest request) {
            chunkRequests.add(request);
            ByteString content = contentByBlobId.get(request.getBlobId());
            CatalogMessage.Builder message = CatalogMessage.newBuilder();
            message.getChunkBuilder()
                    .setBlobId(request.getBlobId())
                    .setOffset(request.getOffset())
                    .setData(content.substring(
                            request.getOffset(), Math.min(content.size(), request.getOffset() + (64 << 10))));
            peerNode.context
                    .loop()
                    .schedule(MILLISECONDS.toNanos(chunkDelayMillis), () -> CatalogMessages.send(replica, message));
        }

        private RaftMessage call(RaftMessage.Builder request) {
            CompletableFuture<RaftMessage> reply = new CompletableFuture<>();
            replyByCallId.put(request.setCallId(lastCallId.incrementAndGet()).getCallId(), reply);
            peerNode.context.loop().execute(() -> send(request));
            return reply.orTimeout(60, SECONDS).join();
        }

        private void send(RaftMessage.Builder message) {
            message.setSenderAddress(CatalogMessages.getAddress(topology, id));
            CatalogMessages.send(replica, CatalogMessage.newBuilder().setRaft(message));
        }

        private RaftRpcRequestProto createHeader() {
            return RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf(id).toByteString())
                    .setReplyId(RaftPeerId.valueOf(REPLICA_ID).toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisDirectory.GROUP_ID))
                    .build();
        }
    }

    private final class CommandList implements ReplicatedLog.StateMachine {
        @Override
        public void apply(ByteString command) {
            beforeApply.run();
            appliedCommands.add(command.toStringUtf8());
        }

        @Override
        public WitnessRequest.Builder createWitnessRequest() {
            return WitnessRequest.newBuilder();
        }

        @Override
        public List<ByteString> createSnapshot() {
            return appliedCommands.stream().map(ByteString::copyFromUtf8).toList();
        }

        @Override
        public void restoreSnapshot(List<ByteString> records) {
            onSnapshotRestored.run();
            appliedCommands.clear();
            records.forEach(this::apply);
        }
    }
}
