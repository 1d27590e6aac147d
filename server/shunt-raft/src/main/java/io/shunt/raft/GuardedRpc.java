package io.shunt.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.catalog.LogPositions;
import io.shunt.catalog.QuorumGate;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's RPC layer on a {@link RaftChannel}. Every vote and acknowledgement passes the {@link RejoinGuard} at its
 * sender, and a {@link QuorumGate} at its receiver.
 */
final class GuardedRpc implements ServerFactory, RaftServerRpc {
    private static final long FLUSH_POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(250);

    /** Several heartbeat intervals. */
    private static final long MAX_SUCCESSOR_SILENCE_MILLIS = 500;

    private final RaftChannel channel;
    private final RejoinGuard guard;
    private final RatisDirectory directory;
    private final QuorumGate voteGate;
    private final QuorumGate commitGate;
    private final Map<String, FollowerInfo> followerById = new ConcurrentHashMap<>();
    private volatile @Nullable RaftLog leaderLog;

    /** Ratis instantiates it by name, and passes it the parameters that hold the RPC layer. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), GuardedRpc.class);
        }
    }

    GuardedRpc(
            RaftChannel channel,
            RejoinGuard guard,
            RatisDirectory directory,
            QuorumGate voteGate,
            QuorumGate commitGate) {
        this.channel = channel;
        this.guard = guard;
        this.directory = directory;
        this.voteGate = voteGate;
        this.commitGate = commitGate;
    }

    /** Returns the follower with the longest log among those that answer this leader. */
    @Nullable
    RaftPeerId findSuccessor() {
        return followerById.values().stream()
                .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < MAX_SUCCESSOR_SILENCE_MILLIS)
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .map(FollowerInfo::getId)
                .orElse(null);
    }

    void serve(RaftServer server, Peer caller, RaftMessage message) {
        long callId = message.getCallId();
        switch (message.getKindCase()) {
            case REQUEST_VOTE ->
                channel.serve(caller, callId, message.getRequestVote(), bytes -> {
                    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(bytes.toByteArray());
                    return syncAndEncode(
                            guard.acceptsCandidate(request) ? server.requestVote(request) : rejectCandidate(request));
                });
            case APPEND_ENTRIES ->
                channel.serve(caller, callId, message.getAppendEntries(), bytes -> {
                    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(createAliasingInput(bytes));
                    return serveAppend(server, request);
                });
            case INSTALL_SNAPSHOT ->
                channel.serve(caller, callId, message.getInstallSnapshot(), bytes -> {
                    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(bytes.toByteArray());
                    return serveSnapshot(server, request);
                });
            case START_ELECTION ->
                channel.serve(
                        caller,
                        callId,
                        message.getStartElection(),
                        bytes -> encode(server.startLeaderElection(
                                StartLeaderElectionRequestProto.parseFrom(bytes.toByteArray()))));
            default -> {}
        }
    }

    private @Nullable ByteString serveAppend(RaftServer server, AppendEntriesRequestProto request) throws IOException {
        if (guard.acceptsLeader(request.getLeaderTerm())) {
            // A server that stops in an append never completes it, which would block the leader's requests to the next
            // one.
            AppendEntriesReplyProto reply = RaftChannel.awaitReply(
                    "the local log", server.appendEntriesAsync(request), RaftChannel.CALL_TIMEOUT_NANOS);
            return request.getEntriesCount() == 0 ? encode(reply) : syncAndEncode(reply);
        }
        // Only an election in a higher term lets this replica take part.
        return request.getLeaderTerm() < guard.getFloorTerm()
                ? encode(AppendEntriesReplyProto.newBuilder()
                        .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                        .setTerm(guard.getFloorTerm())
                        .build())
                : null;
    }

    private @Nullable ByteString serveSnapshot(RaftServer server, InstallSnapshotRequestProto request)
            throws IOException {
        if (guard.acceptsLeader(request.getLeaderTerm())) {
            InstallSnapshotReplyProto reply = server.installSnapshot(request);
            if (request.getSnapshotChunk().getDone()) {
                directory.syncSnapshotDirectories();
            }
            return syncAndEncode(reply);
        }
        return request.getLeaderTerm() < guard.getFloorTerm()
                ? encode(InstallSnapshotReplyProto.newBuilder()
                        .setResult(InstallSnapshotResult.NOT_LEADER)
                        .setTerm(guard.getFloorTerm())
                        .build())
                : null;
    }

    /** The rejection raises the candidate's term to the floor if it is lower. */
    private RequestVoteReplyProto rejectCandidate(RequestVoteRequestProto request) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setReplyId(request.getServerRequest().getReplyId()))
                .setTerm(guard.getFloorTerm())
                .build();
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!guard.acceptsCandidate(request)) {
            return rejectCandidate(request);
        }
        directory.syncLog();
        RaftRpcRequestProto header = request.getServerRequest();
        RequestVoteReplyProto reply =
                RequestVoteReplyProto.parseFrom(call(header, RaftMessage.Builder::setRequestVote, request));
        if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
            channel.passGate(voteGate, header.getReplyId().toStringUtf8(), RejoinGuard.getCandidatePosition(request));
        }
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        AppendEntriesReplyProto reply =
                AppendEntriesReplyProto.parseFrom(call(header, RaftMessage.Builder::setAppendEntries, request));
        FollowerInfo follower = followerById.get(header.getReplyId().toStringUtf8());
        if (follower != null
                && reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower lost entries that it had acknowledged. Ratis would keep resuming above its match index, and
            // this is its only operation that lowers that index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            LogEntryProto last = request.getEntriesList().getLast();
            long term = request.getLeaderTerm();
            // Neither a heartbeat nor an entry of an earlier term commits anything.
            if (last.getTerm() == term) {
                awaitOwnFlush(last.getIndex());
                channel.passGate(
                        commitGate,
                        header.getReplyId().toStringUtf8(),
                        LogPositions.create(term, term, last.getIndex()));
            }
        }
        return reply;
    }

    /** The gate counts the leader's own copy, which Ratis writes while it replicates and has no callback for. */
    private void awaitOwnFlush(long index) throws IOException {
        RaftLog log = requireNonNull(leaderLog);
        long deadlineNanos = System.nanoTime() + RaftChannel.CALL_TIMEOUT_NANOS;
        while (log.getFlushIndex() < index) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("the leader has not flushed index=" + index);
            }
            LockSupport.parkNanos(FLUSH_POLL_INTERVAL_NANOS);
        }
        directory.syncLog();
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                call(request.getServerRequest(), RaftMessage.Builder::setInstallSnapshot, request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                call(request.getServerRequest(), RaftMessage.Builder::setStartElection, request));
    }

    private byte[] call(
            RaftRpcRequestProto header, BiConsumer<RaftMessage.Builder, Blob> kindSetter, MessageLite request)
            throws IOException {
        return channel.call(header.getReplyId().toStringUtf8(), kindSetter, encode(request))
                .toByteArray();
    }

    /** Lets the entries share one copy of the message. */
    private static CodedInputStream createAliasingInput(ByteString bytes) {
        CodedInputStream input = org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations.unsafeWrap(
                        bytes.toByteArray())
                .newCodedInput();
        input.enableAliasing(true);
        return input;
    }

    private ByteString syncAndEncode(MessageLite reply) throws IOException {
        directory.syncLog();
        return encode(reply);
    }

    private static ByteString encode(MessageLite message) {
        return UnsafeByteOperations.unsafeWrap(message.toByteArray());
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        followerById.put(follower.getId().toString(), follower);
        leaderLog = server.getRaftLog();
        return ServerFactory.super.newLogAppender(server, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    // The node's network owns the connections, so Ratis has none to manage.

    @Override
    public @Nullable InetSocketAddress getInetSocketAddress() {
        return null;
    }

    @Override
    public void start() {}

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

    @Override
    public void close() {}
}
