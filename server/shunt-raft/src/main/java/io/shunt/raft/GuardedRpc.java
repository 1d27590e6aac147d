package io.shunt.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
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

/** Ratis's RPC layer on a {@link RaftChannel}. Every vote and acknowledgement passes the {@link RejoinGuard}. */
final class GuardedRpc implements ServerFactory, RaftServerRpc {
    private final RaftChannel channel;
    private final RejoinGuard guard;
    private final Map<String, FollowerInfo> followerById = new ConcurrentHashMap<>();
    private volatile boolean isCandidacySuspended;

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

    GuardedRpc(RaftChannel channel, RejoinGuard guard) {
        this.channel = channel;
        this.guard = guard;
    }

    void setCandidacySuspended(boolean isSuspended) {
        isCandidacySuspended = isSuspended;
    }

    void serve(RaftServer server, Peer caller, RaftMessage message) {
        long callId = message.getCallId();
        switch (message.getKindCase()) {
            case REQUEST_VOTE ->
                channel.serve(caller, callId, message.getRequestVote(), bytes -> {
                    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(bytes.toByteArray());
                    return guard.acceptsCandidate(request) ? encode(server.requestVote(request)) : null;
                });
            case APPEND_ENTRIES ->
                channel.serve(caller, callId, message.getAppendEntries(), bytes -> {
                    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(createAliasingInput(bytes));
                    return guard.acceptsLeader(request.getLeaderTerm()) ? encode(server.appendEntries(request)) : null;
                });
            case INSTALL_SNAPSHOT ->
                channel.serve(caller, callId, message.getInstallSnapshot(), bytes -> {
                    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(bytes.toByteArray());
                    return guard.acceptsLeader(request.getLeaderTerm())
                            ? encode(server.installSnapshot(request))
                            : null;
                });
            default -> {}
        }
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        if (isCandidacySuspended || !guard.acceptsCandidate(request)) {
            // A rejection on the peer's behalf. It raises this replica's term to the floor if it is lower.
            return RequestVoteReplyProto.newBuilder()
                    .setServerReply(RaftRpcReplyProto.newBuilder().setReplyId(header.getReplyId()))
                    .setTerm(guard.getFloorTerm())
                    .build();
        }
        return RequestVoteReplyProto.parseFrom(call(header, RaftMessage.Builder::setRequestVote, request));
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
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        return InstallSnapshotReplyProto.parseFrom(
                call(request.getServerRequest(), RaftMessage.Builder::setInstallSnapshot, request));
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        throw new IOException("the catalog does not transfer leadership");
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

    private static ByteString encode(MessageLite message) {
        return UnsafeByteOperations.unsafeWrap(message.toByteArray());
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        followerById.put(follower.getId().toString(), follower);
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
