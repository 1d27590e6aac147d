package io.shunt.raft;

import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.QuorumGate;
import io.shunt.protocol.wire.Blob;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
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
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's RPC layer on a {@link RaftChannel}. Every vote and acknowledgement passes the {@link RejoinGuard} at its
 * sender, in {@link GuardedService}, and a {@link QuorumGate} at its receiver.
 */
final class GuardedRpc implements ServerFactory, RaftServerRpc {
    /** Several heartbeat intervals. */
    private static final long MAX_SUCCESSOR_SILENCE_MILLIS = 500;

    private final RaftChannel channel;
    private final RejoinGuard guard;
    private final RatisDirectory directory;
    private final RequestSequencer server;
    private final Elections elections;
    private final QuorumGates gates;
    private final Listener listener;
    private final Map<String, Follower> followerById = new ConcurrentHashMap<>();

    private record Follower(long term, FollowerInfo info) {}

    /** Called on Ratis's threads. */
    interface Listener {
        void onSnapshotRefused();

        void onUnreadableFile(String cause);

        void onFailure(String cause);
    }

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
            RequestSequencer server,
            Elections elections,
            QuorumGates gates,
            Listener listener) {
        this.channel = channel;
        this.guard = guard;
        this.directory = directory;
        this.server = server;
        this.elections = elections;
        this.gates = gates;
        this.listener = listener;
    }

    /** Returns the follower with the longest log among those that answer this leader. */
    @Nullable
    RaftPeerId findSuccessor() {
        return followerById.values().stream()
                .map(Follower::info)
                .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() < MAX_SUCCESSOR_SILENCE_MILLIS)
                .max(Comparator.comparingLong(FollowerInfo::getMatchIndex))
                .map(FollowerInfo::getId)
                .orElse(null);
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        elections.beginRequest(request.getCandidateTerm());
        try {
            // A leader sends no heartbeat while its request is in transit.
            boolean isFollowing = server.hasUnfinishedAppend() || (request.getPreVote() && channel.isDownloading());
            return guard.acceptsCandidate(request) && !isFollowing
                    ? collectVote(request)
                    : guard.rejectCandidate(request);
        } finally {
            elections.endRequest();
        }
    }

    private RequestVoteReplyProto collectVote(RequestVoteRequestProto request) throws IOException {
        if (!request.getPreVote()) {
            elections.onElection(request.getCandidateTerm());
            directory.syncLog();
        }
        String peerId = request.getServerRequest().getReplyId().toStringUtf8();
        // A pre-vote waits for no disk.
        LongConsumer onRoundTrip = request.getPreVote() ? nanos -> elections.onRoundTrip(peerId, nanos) : null;
        RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(channel.call(
                        peerId, RaftMessage.Builder::setRequestVote, RaftChannel.encode(request), () -> {}, onRoundTrip)
                .toByteArray());
        if (!reply.getServerReply().getSuccess()) {
            return reply;
        }
        LogPosition position = RejoinGuard.getCandidatePosition(request);
        if (!request.getPreVote()) {
            gates.passVote(peerId, position);
        }
        if (reply.getLastEntry().getIndex() == RaftLog.INVALID_LOG_INDEX && server.hasCommittedEntries()) {
            // Ratis ignores a vote that names an empty log, so a majority of empty disks could never elect the
            // survivor.
            gates.awaitLogConfirmation(position);
            reply = reply.toBuilder().clearLastEntry().build();
        }
        if (!request.getPreVote()) {
            elections.onVoteGranted(peerId, request.getCandidateTerm());
        }
        return reply;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        long term = request.getLeaderTerm();
        FollowerInfo follower = getFollower(header, term);
        if (!guard.acceptsLeader(term)) {
            return guard.rejectLeader();
        }
        if (!request.hasPreviousLog()
                && request.getEntriesCount() > 0
                && request.getEntries(0).getIndex() > 0) {
            // The previous entry is purged, and the follower could not check its log. This makes Ratis send the
            // snapshot.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            return AppendEntriesReplyProto.newBuilder()
                    .setResult(AppendEntriesReplyProto.AppendResult.INCONSISTENCY)
                    .build();
        }
        AppendEntriesReplyProto reply = AppendEntriesReplyProto.parseFrom(
                call(header, RaftMessage.Builder::setAppendEntries, request, follower::updateLastRpcResponseTime));
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() <= follower.getMatchIndex()) {
            // The follower lost entries that it had acknowledged. Ratis would keep resuming above its match index, and
            // this is its only operation that lowers that index.
            follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
            // If most disks were old, the follower's commit index can exceed this log. Ratis would adopt it, and then
            // send
            // only heartbeats without a previous entry, which every log accepts.
            return reply.toBuilder()
                    .setNextIndex(Math.min(reply.getNextIndex(), server.getNextIndex()))
                    .build();
        }
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS && request.getEntriesCount() > 0) {
            LogEntryProto last = request.getEntriesList().getLast();
            // Neither a heartbeat nor an entry of an earlier term commits anything.
            if (last.getTerm() == term) {
                // The gate counts the leader's own copy, which Ratis writes while it replicates.
                server.awaitFlush(last.getIndex());
                gates.passAcknowledgement(
                        header.getReplyId().toStringUtf8(), LogPositions.create(term, term, last.getIndex()));
            }
        }
        return reply;
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        RaftRpcRequestProto header = request.getServerRequest();
        FollowerInfo follower = getFollower(header, request.getLeaderTerm());
        try {
            return InstallSnapshotReplyProto.parseFrom(call(
                    header, RaftMessage.Builder::setInstallSnapshot, request, follower::updateLastRpcResponseTime));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            if (request.getSnapshotChunk().getDone()) {
                listener.onSnapshotRefused();
            }
            LockSupport.parkNanos(RatisStateMachine.TRANSFER_RETRY_DELAY_NANOS);
            throw e;
        }
    }

    /** Ratis puts the current term in a snapshot's chunks, even after another replica has won that term. */
    private FollowerInfo getFollower(RaftRpcRequestProto header, long term) throws IOException {
        Follower follower = followerById.get(header.getReplyId().toStringUtf8());
        if (follower == null || follower.term() != term) {
            throw new IOException("this replica does not lead term=" + term);
        }
        return follower.info();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                call(request.getServerRequest(), RaftMessage.Builder::setStartElection, request, () -> {}));
    }

    private byte[] call(
            RaftRpcRequestProto header,
            BiConsumer<RaftMessage.Builder, Blob> kindSetter,
            MessageLite request,
            Runnable onProgress)
            throws IOException {
        return channel.call(
                        header.getReplyId().toStringUtf8(), kindSetter, RaftChannel.encode(request), onProgress, null)
                .toByteArray();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        long term = division.getInfo().getCurrentTerm();
        if (!elections.hasWon(term)) {
            // Ratis releases its lock between counting the votes and becoming the leader of its current term.
            String cause = "the term changed to term=%d after this replica's election".formatted(term);
            listener.onFailure(cause);
            throw new IllegalStateException(cause);
        }
        Follower previous = followerById.put(follower.getId().toString(), new Follower(term, follower));
        if (previous != null && previous.term() == term) {
            // Ratis replaces an appender that has thrown, as it does when it cannot read an entry.
            listener.onUnreadableFile("cannot send the log to " + follower.getId());
            LockSupport.parkNanos(RatisStateMachine.TRANSFER_RETRY_DELAY_NANOS);
        }
        return ServerFactory.super.newLogAppender(division, state, follower);
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer raftServer) {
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
