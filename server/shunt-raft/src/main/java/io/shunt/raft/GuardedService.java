package io.shunt.raft;

import static io.shunt.raft.RaftChannel.encode;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.RaftMessage;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/** Answers the peers' Raft requests that the {@link RejoinGuard} admits, each after its effects are durable. */
final class GuardedService {
    private final RaftChannel channel;
    private final RejoinGuard guard;
    private final RatisDirectory directory;
    private final RequestSequencer server;
    private final Elections elections;

    GuardedService(
            RaftChannel channel,
            RejoinGuard guard,
            RatisDirectory directory,
            RequestSequencer server,
            Elections elections) {
        this.channel = channel;
        this.guard = guard;
        this.directory = directory;
        this.server = server;
        this.elections = elections;
    }

    void serve(Peer caller, RaftMessage message) {
        long callId = message.getCallId();
        switch (message.getKindCase()) {
            case REQUEST_VOTE ->
                channel.serve(caller, callId, message.getRequestVote(), bytes -> {
                    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(bytes.toByteArray());
                    RequestVoteReplyProto reply = serveVote(request);
                    // A pre-vote promises nothing, and its timeout does not back off for a slow sync.
                    return request.getPreVote() ? encode(reply) : syncAndEncode(reply);
                });
            case APPEND_ENTRIES ->
                channel.serve(caller, callId, message.getAppendEntries(), bytes -> {
                    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(createAliasingInput(bytes));
                    return serveAppend(request);
                });
            case INSTALL_SNAPSHOT ->
                channel.serve(caller, callId, message.getInstallSnapshot(), bytes -> {
                    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(bytes.toByteArray());
                    return serveSnapshot(request);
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

    private RequestVoteReplyProto serveVote(RequestVoteRequestProto request) throws IOException {
        if (!guard.acceptsCandidate(request)) {
            return guard.rejectCandidate(request);
        }
        if (!request.getPreVote()) {
            elections.onElection(request.getCandidateTerm());
        }
        return server.requestVote(request);
    }

    private @Nullable ByteString serveAppend(AppendEntriesRequestProto request) throws IOException {
        if (guard.acceptsLeader(request.getLeaderTerm())) {
            elections.onLeader(request.getLeaderTerm());
            AppendEntriesReplyProto reply = server.appendEntries(request);
            return request.getEntriesCount() == 0 ? encode(reply) : syncAndEncode(reply);
        }
        // Only an election in a higher term lets this replica take part.
        return request.getLeaderTerm() < guard.getFloorTerm() ? encode(guard.rejectLeader()) : null;
    }

    private @Nullable ByteString serveSnapshot(InstallSnapshotRequestProto request) throws IOException {
        if (guard.acceptsLeader(request.getLeaderTerm())) {
            elections.onLeader(request.getLeaderTerm());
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
}
