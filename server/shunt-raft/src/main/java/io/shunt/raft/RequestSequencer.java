package io.shunt.raft;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.apache.ratis.server.raftlog.RaftLog.INVALID_LOG_INDEX;

import io.shunt.catalog.witness.LogPositions;
import io.shunt.protocol.wire.LogPosition;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;

/**
 * Passes the peers' requests to Ratis one at a time, and changes the log only after its previous change is durable. Raft
 * assumes both, but Ratis 3.3.1 checks a request and appends its entries in separate steps, and treats entries in its
 * cache as stored. See journal/decisions/ratis-review.md. Thread-safe, and every call can block.
 */
final class RequestSequencer {
    private static final long FLUSH_POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(250);

    private final RatisStateMachine stateMachine;
    private final RatisDirectory directory;
    private final Consumer<String> onFailure;
    private final Consumer<String> onDivergence;

    /** The last append with entries. If it has failed, Ratis's cache has entries that the disk lacks. */
    private volatile Future<?> lastAppend = CompletableFuture.completedFuture(true);

    /**
     * @param onFailure reports that the server cannot continue without reading its files again
     * @param onDivergence reports that the leader's log contradicts an entry that this replica has applied
     */
    RequestSequencer(
            RatisStateMachine stateMachine,
            RatisDirectory directory,
            Consumer<String> onFailure,
            Consumer<String> onDivergence) {
        this.stateMachine = stateMachine;
        this.directory = directory;
        this.onFailure = onFailure;
        this.onDivergence = onDivergence;
    }

    /** While it is true, Ratis's flush index may describe entries that the append replaces. It does not block. */
    boolean hasUnfinishedAppend() {
        return lastAppend.state() != Future.State.SUCCESS;
    }

    boolean hasCommittedEntries() throws IOException {
        return getLog().getLastCommittedIndex() > INVALID_LOG_INDEX;
    }

    long getNextIndex() throws IOException {
        return getLog().getNextIndex();
    }

    synchronized LogPosition readLogEnd() throws IOException {
        TermIndex last = getLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (snapshot != null && (last == null || last.getIndex() < snapshot.getIndex())) {
            last = snapshot.getTermIndex();
        }
        LogPosition.Builder position = LogPositions.LOWEST.toBuilder().setCurrentTerm(getCurrentTerm());
        return (last == null ? position : position.setEntryTerm(last.getTerm()).setEntryIndex(last.getIndex())).build();
    }

    synchronized RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        return getServer().requestVote(request);
    }

    synchronized StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return getServer().startLeaderElection(request);
    }

    /** After a successful reply the entries are flushed, and the caller syncs the directory. */
    AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return awaitLog(submitHeartbeat(request));
        }
        var _ = awaitLog(lastAppend);
        AppendEntriesReplyProto reply = awaitLog(submitEntries(request));
        if (reply.getResult() == AppendResult.SUCCESS) {
            awaitFlush(reply.getMatchIndex());
        }
        return reply;
    }

    private synchronized Future<AppendEntriesReplyProto> submitHeartbeat(AppendEntriesRequestProto request)
            throws IOException {
        boolean provesStoredEntries = request.hasPreviousLog() && !hasUnfinishedAppend();
        return submitAppend(
                request, provesStoredEntries ? request.getPreviousLog().getIndex() : INVALID_LOG_INDEX);
    }

    private synchronized Future<AppendEntriesReplyProto> submitEntries(AppendEntriesRequestProto request)
            throws IOException {
        checkAppendFinished();
        boolean mayTruncate = request.getEntries(0).getIndex() < getLog().getNextIndex();
        CompletableFuture<AppendEntriesReplyProto> reply;
        try {
            reply = submitAppend(request, request.getEntriesList().getLast().getIndex());
        } catch (IOException | RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        reply = reply.whenComplete((_, failure) -> {
            if (failure != null) {
                onFailure.accept(failure.toString());
            } else if (mayTruncate) {
                directory.invalidateSync();
            }
        });
        lastAppend = reply;
        return reply;
    }

    /** {@code verifiedIndex} is the last entry that the request proves equal to the leader's. Ratis can commit one more. */
    private CompletableFuture<AppendEntriesReplyProto> submitAppend(
            AppendEntriesRequestProto request, long verifiedIndex) throws IOException {
        if (request.hasPreviousLog()) {
            checkAppliedEntries(request.getLeaderTerm(), TermIndex.valueOf(request.getPreviousLog()));
        }
        return getServer()
                .appendEntriesAsync(request.toBuilder()
                        .setLeaderCommit(Math.min(request.getLeaderCommit(), verifiedIndex))
                        .build());
    }

    /** Only a leader that was elected on trusted old disks can lack an applied entry. */
    private void checkAppliedEntries(long leaderTerm, TermIndex leaderEntry) throws IOException {
        TermIndex applied = stateMachine.getLastAppliedTermIndex();
        if (leaderTerm < getCurrentTerm() || leaderEntry.getIndex() > applied.getIndex()) {
            return;
        }
        TermIndex ownEntry = getLog().getTermIndex(leaderEntry.getIndex());
        if (ownEntry == null ? leaderEntry.getTerm() > applied.getTerm() : !ownEntry.equals(leaderEntry)) {
            String cause = "this replica has applied another log entry at index=%d than the leader has, of term=%d"
                    .formatted(leaderEntry.getIndex(), leaderEntry.getTerm());
            onDivergence.accept(cause);
            throw new IOException(cause);
        }
    }

    /** After the last chunk, the caller syncs the snapshot's directories. */
    InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        var _ = awaitLog(lastAppend);
        // An installation drops the queued writes, which a former leader can have.
        TermIndex last = getLog().getLastEntryTermIndex();
        awaitFlush(last == null ? INVALID_LOG_INDEX : last.getIndex());
        // Ratis would write and sync the group's configuration after every chunk.
        return submitChunk(
                request.getSnapshotChunk().getDone()
                        ? request
                        : request.toBuilder()
                                .clearLastRaftConfigurationLogEntryProto()
                                .build());
    }

    private synchronized InstallSnapshotReplyProto submitChunk(InstallSnapshotRequestProto request) throws IOException {
        checkAppendFinished();
        if (stateMachine.isInstallingSnapshot()) {
            throw new IOException("the previous snapshot is still being loaded");
        }
        TermIndex position = TermIndex.valueOf(request.getSnapshotChunk().getTermIndex());
        checkAppliedEntries(request.getLeaderTerm(), position);
        if (getLog().contains(position)) {
            // Ratis cannot keep the entries after an installed snapshot, but skips one whose entries are committed.
            var _ = awaitLog(submitHeartbeat(AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(request.getServerRequest())
                    .setLeaderTerm(request.getLeaderTerm())
                    .setPreviousLog(position.toProto())
                    .setLeaderCommit(position.getIndex())
                    .build()));
        }
        if (request.getSnapshotChunk().getRequestIndex() == 0 && request.getLeaderTerm() >= getCurrentTerm()) {
            directory.getSnapshots().deleteReceivedFiles();
        }
        try {
            InstallSnapshotReplyProto reply = getServer().installSnapshot(request);
            if (stateMachine.isInstallingSnapshot()) {
                // The log is gone, so the next vote must compare the new snapshot's position, even before it is loaded.
                stateMachine.registerInstalledSnapshot();
            }
            return reply;
        } catch (IOException | RuntimeException e) {
            if (stateMachine.isInstallingSnapshot()) {
                lastAppend = CompletableFuture.failedFuture(e);
                onFailure.accept(e.toString());
            }
            directory.getSnapshots().deleteReceivedFiles();
            throw e;
        }
    }

    /** Ratis has no callback for a flush. */
    void awaitFlush(long index) throws IOException {
        RaftLog log = getLog();
        long deadlineNanos = System.nanoTime() + RaftChannel.CALL_TIMEOUT_NANOS;
        while (log.getFlushIndex() < index) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("the log is not flushed up to index=" + index);
            }
            LockSupport.parkNanos(FLUSH_POLL_INTERVAL_NANOS);
        }
    }

    private void checkAppendFinished() throws IOException {
        if (hasUnfinishedAppend()) {
            throw new IOException("the previous append is not durable");
        }
    }

    /** A server that stops in an append never completes it, which would block the peer's requests to the next server. */
    private static <T> T awaitLog(Future<T> result) throws IOException {
        return RaftChannel.awaitReply("the local log", result, RaftChannel.CALL_TIMEOUT_NANOS);
    }

    private RaftServer getServer() {
        return stateMachine.getServer().join();
    }

    private RaftLog getLog() throws IOException {
        return stateMachine.getDivision().getRaftLog();
    }

    private long getCurrentTerm() throws IOException {
        return stateMachine.getDivision().getInfo().getCurrentTerm();
    }
}
