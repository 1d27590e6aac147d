package io.shunt.raft;

import static io.shunt.raft.ScriptedGroup.createEntry;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.raft.ScriptedGroup.ScriptedPeer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of Raft, for orders of messages in which Ratis 3.3.1 alone breaks them. */
class RaftRulesIT {
    private static final LogEntryProto BASE = createEntry(1, 0, "base");
    private static final LogEntryProto STALE = createEntry(1, 1, "stale");
    private static final LogEntryProto STALE_TAIL = createEntry(1, 2, "stale tail");
    private static final LogEntryProto BAN = createEntry(2, 1, "ban");

    @TempDir
    Path root;

    private ScriptedGroup group;
    private ScriptedPeer oldLeader;
    private ScriptedPeer newLeader;

    @BeforeEach
    void startGroup() throws IOException {
        group = new ScriptedGroup(root);
        oldLeader = group.firstPeer;
        newLeader = group.secondPeer;
    }

    @AfterEach
    void stopGroup() throws IOException {
        group.close();
    }

    @Test
    void appendDoesNotCommitTheUnflushedEntryThatItReplaces() throws IOException {
        oldLeader.replicate(1, null, -1, BASE);
        group.restartWithBlockedDisk();
        assertThat(oldLeader.append(1, BASE, 0, STALE)).isFalse();

        assertThat(newLeader.append(2, BASE, 1, BAN)).isFalse();
        group.releaseDisk();

        group.waitUntil(() -> newLeader.append(2, BASE, 1, BAN) || group.appliedCommands.size() == 2);
        group.assertAppliedCommands("base", "ban");
    }

    @Test
    void heartbeatDoesNotCommitAnEntryWhoseReplacementIsQueued() throws IOException {
        oldLeader.replicate(1, null, -1, BASE, STALE);
        group.restartWithBlockedDisk();
        assertThat(oldLeader.append(1, STALE, 0, STALE_TAIL)).isFalse();
        assertThat(newLeader.append(2, BASE, 0, BAN)).isFalse();

        assertThat(newLeader.append(2, BAN, 1)).isFalse();

        group.releaseDisk();
        group.waitUntil(() -> newLeader.append(2, BASE, 1, BAN) || group.appliedCommands.size() == 2);
        group.assertAppliedCommands("base", "ban");
    }

    /** The flush index still covers the replaced entries. */
    @Test
    void repeatedAppendIsNotAcknowledgedBeforeItsFlush() throws IOException {
        oldLeader.replicate(1, null, -1, BASE, STALE, STALE_TAIL);
        group.restartWithBlockedDisk();

        assertThat(newLeader.append(2, BASE, 0, BAN)).isFalse();
        assertThat(newLeader.append(2, BASE, 0, BAN)).isFalse();

        group.releaseDisk();
        group.waitUntil(() -> newLeader.append(2, BASE, 0, BAN));
    }

    @Test
    void appendFromTheStartOfTheLogCommitsOnlyItsOwnEntries() {
        oldLeader.replicate(1, null, -1, BASE, STALE);

        assertThat(newLeader.append(2, null, 1, BASE)).isTrue();

        newLeader.replicate(2, BASE, 1, BAN);
        group.assertAppliedCommands("base", "ban");
    }

    /** Ratis admits an append, and stores its entries only after the replica's own candidacy has timed out. */
    @Test
    void candidateDoesNotAcknowledgeAnEntryAndVoteForALogWithoutIt() {
        oldLeader.replicate(1, null, -1, BASE);
        CompletableFuture<Boolean> candidacy = new CompletableFuture<>();
        oldLeader.onRequest = _ -> candidacy.complete(true);
        CompletableFuture<Boolean> append = candidacy.thenApplyAsync(_ -> newLeader.append(2, BASE, 0, BAN));
        group.waitUntil(candidacy::isDone);
        group.waitUntil(() -> !oldLeader.append(1, BASE, 0));

        boolean hasVoted = oldLeader.requestVote(3, BASE);

        assertThat(List.of(append.join(), hasVoted)).contains(false);
    }

    @Test
    void snapshotDiscardsALogThatContradictsIt() throws IOException {
        LogEntryProto snapshotEnd = createEntry(2, 2, "");
        oldLeader.replicate(1, null, 0, BASE, STALE, STALE_TAIL, createEntry(1, 3, "stale end"));

        assertThat(newLeader.installSnapshot(snapshotEnd, "base", "ban")).isTrue();

        assertThat(newLeader.requestRejoin(false)).isEqualTo(TermIndex.valueOf(snapshotEnd));
        newLeader.replicate(2, snapshotEnd, 3, createEntry(2, 3, "next"));
        group.assertAppliedCommands("base", "ban", "next");
        assertThat(group.listFileNames())
                .containsExactlyInAnyOrder("current/log_inprogress_3", "sm/snapshot.2_2", "sm/snapshot.2_2.md5");
    }

    @Test
    void snapshotOfAPrefixKeepsTheLaterEntries() throws IOException {
        LogEntryProto later = createEntry(2, 2, "later");
        newLeader.replicate(2, null, -1, BASE, BAN, later);

        assertThat(newLeader.installSnapshot(BAN, "base", "ban")).isTrue();

        newLeader.replicate(2, later, 3, createEntry(2, 3, "next"));
        group.assertAppliedCommands("base", "ban", "later", "next");
    }

    @Test
    void voteComparesASnapshotThatIsStillBeingLoaded() throws IOException {
        assertThat(oldLeader.installSnapshot(BASE, "base")).isTrue();
        group.assertAppliedCommands("base");
        CompletableFuture<Boolean> applyStart = group.blockStateMachine();
        newLeader.replicate(2, BASE, 1, BAN);
        group.waitUntil(applyStart::isDone);

        assertThat(newLeader.installSnapshot(createEntry(2, 5, ""), "base", "ban"))
                .isTrue();

        assertThat(oldLeader.requestVote(3, BASE)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaStopsWhenTheLeaderContradictsAnAppliedEntry(boolean isInSnapshot) throws IOException {
        if (isInSnapshot) {
            assertThat(oldLeader.installSnapshot(STALE_TAIL, "base", "stale", "stale tail"))
                    .isTrue();
        } else {
            oldLeader.replicate(1, null, 2, BASE, STALE, STALE_TAIL);
        }
        oldLeader.replicate(1, STALE_TAIL, 3, createEntry(1, 3, "stale end"));
        group.assertAppliedCommands("base", "stale", "stale tail", "stale end");

        assertThat(newLeader.append(2, BAN, 1)).isFalse();

        group.waitUntilUnready("has applied another log entry at index=1");
    }

    @Test
    void leaderWithoutAMajorityAppendsOneMarkerForRepeatedRequests() {
        List<ScriptedPeer> peers = List.of(group.firstPeer, group.secondPeer);
        peers.forEach(peer -> peer.onRequest = request -> peer.grantRequest(request, 0));
        group.waitUntil(group::isLeader);
        peers.forEach(peer -> peer.onRequest = request -> {
            if (request.hasAppendEntries() && ScriptedPeer.getEntries(request).isEmpty()) {
                peer.grantRequest(request, 0);
            }
        });
        long initialIndex = group.firstPeer.requestRejoin(false).getIndex();

        group.waitUntil(() -> {
            // Ratis may still append its record of the first commit.
            assertThat(group.firstPeer.requestRejoin(true).getIndex()).isLessThanOrEqualTo(initialIndex + 2);
            return !group.isLeader();
        });
    }

    @Test
    void followerOnASlowLinkRequestsEachChunkOnceAndReportsProgress() {
        oldLeader.chunkDelayMillis = 200;

        oldLeader.replicate(1, null, 0, createEntry(1, 0, "x".repeat(400_000)));

        assertThat(oldLeader.chunkRequests).doesNotHaveDuplicates();
        assertThat(oldLeader.progressReportCount).hasPositiveValue();
    }

    @Test
    void followerReceivesAnAppendAtAQuarterMegabitPerSecond() {
        oldLeader.chunkDelayMillis = 2_000;

        boolean isAcknowledged = oldLeader.append(1, null, -1, createEntry(1, 0, "x".repeat(64_000)));

        assertThat(isAcknowledged).isTrue();
    }

    @Test
    void candidateWinsAlthoughEveryVoteTakesLongerThanTheInitialTimeout() {
        for (ScriptedPeer peer : List.of(group.firstPeer, group.secondPeer)) {
            peer.onRequest = request -> {
                boolean needsDisk = request.hasRequestVote()
                        && !ScriptedGroup.decode(
                                        RequestVoteRequestProto.parser(),
                                        request.getRequestVote().getInlineContent())
                                .getPreVote();
                peer.grantRequest(request, needsDisk ? 600 : 0);
            };
        }

        group.waitUntil(group::isLeader);
    }

    @Test
    void candidateWinsAlthoughTheRoundTripExceedsTheInitialTimeout() {
        long roundTripMillis = 400;
        Elections elections = group.getSessionField("elections", Elections.class);
        var voteRequestCount = new AtomicInteger();
        for (ScriptedPeer peer : List.of(group.firstPeer, group.secondPeer)) {
            peer.onRequest = request -> {
                voteRequestCount.addAndGet(request.hasRequestVote() ? 1 : 0);
                // A late reply is delayed further, because Ratis would count it if its own thread woke up late.
                boolean isLate = MILLISECONDS.toNanos(roundTripMillis) >= elections.getTimeoutNanos();
                peer.grantRequest(request, isLate ? 2 * roundTripMillis : roundTripMillis);
            };
        }

        group.waitUntil(() -> group.isLeader() || voteRequestCount.get() > 20);

        assertThat(group.isLeader()).as("is leader").isTrue();
    }

    @Test
    void preVoteSyncsNothing() throws IOException {
        oldLeader.replicate(1, null, 0, BASE);
        group.getSessionField("environment.directory", RatisDirectory.class).invalidateSync();

        assertThat(group.recordSyncedPaths(() -> group.waitUntil(() -> newLeader.requestVote(1, BASE, true))))
                .isEmpty();
    }

    @Test
    void syncsASegmentThatReplacesOneOfTheSameName() throws IOException {
        oldLeader.replicate(1, null, -1, BASE);
        assertThat(newLeader.requestVote(2, createEntry(2, 0, ""))).isTrue();

        List<String> syncedPaths =
                group.recordSyncedPaths(() -> newLeader.replicate(2, null, 0, createEntry(2, 0, "replacement")));

        assertThat(group.listFileNames()).containsExactly("current/log_inprogress_0");
        assertThat(syncedPaths).anyMatch(path -> path.endsWith("/current"));
    }

    @Test
    void snapshotWaitsForQueuedWrites() throws IOException {
        LogEntryProto snapshotEnd = createEntry(2, 5, "");
        oldLeader.replicate(1, null, -1, BASE);
        group.restartWithBlockedDisk();
        assertThat(oldLeader.append(1, BASE, 0, STALE)).isFalse();

        assertThat(newLeader.installSnapshot(snapshotEnd, "base", "ban")).isFalse();

        assertThat(group.listFileNames()).noneMatch(name -> name.contains("snapshot"));
    }

    @Test
    void snapshotWaitsUntilThePreviousOneIsLoaded() throws IOException {
        CompletableFuture<Boolean> applyStart = group.blockStateMachine();
        assertThat(oldLeader.installSnapshot(BASE, "base")).isTrue();
        group.waitUntil(applyStart::isDone);

        assertThat(newLeader.installSnapshot(BAN, "base", "ban")).isFalse();

        assertThat(group.getSessionField("sequencer", RequestSequencer.class).hasUnfinishedAppend())
                .as("the log has failed")
                .isFalse();
    }

    @Test
    void onlyTheLastChunkOfASnapshotWritesTheConfiguration() throws IOException {
        LogEntryProto.Builder configuration = LogEntryProto.newBuilder().setTerm(1);
        IntStream.range(0, 3)
                .forEach(index -> configuration
                        .getConfigurationEntryBuilder()
                        .addPeers(RaftPeer.newBuilder()
                                .setId(TestCatalog.getId(index))
                                .build()
                                .getRaftPeerProto()));
        oldLeader.configurationEntry = configuration.build();
        Path configurationFile = group.resolvePath("current/raft-meta.conf");

        assertThat(oldLeader.sendFirstChunk(STALE, new byte[8], false)).isTrue();
        assertThat(configurationFile).doesNotExist();

        assertThat(oldLeader.installSnapshot(STALE, "base", "stale")).isTrue();
        assertThat(configurationFile).exists();
    }

    @Test
    void leaderSendsNoEntriesWithoutThePreviousOne() throws IOException {
        group.electReplica();
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(1)
                .addEntries(createEntry(1, 5, "after a purged entry"));

        AppendEntriesReplyProto reply = getRpc().appendEntries(request.build());

        assertThat(reply.getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.INCONSISTENCY);
    }

    @Test
    void leaderSendsNoSnapshotInATermThatItDidNotWin() {
        group.electReplica();
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(createHeader())
                .setLeaderTerm(1_000);

        assertThatThrownBy(() -> getRpc().installSnapshot(request.build())).hasMessageContaining("does not lead");
    }

    @Test
    void termWithoutCountedVotesGetsNoAppender() throws IOException {
        oldLeader.replicate(1, null, 0, BASE);
        RaftServer.Division division =
                group.getSessionField("stateMachine", RatisStateMachine.class).getDivision();

        assertThatThrownBy(() -> getRpc().newLogAppender(division, null, null)).hasMessageContaining("term changed");

        group.waitUntilUnready("term changed");
    }

    @Test
    void candidateThatCouldNotStoreItsTermStandsAgain() throws IOException {
        oldLeader.replicate(1, null, 0, BASE);
        // The next write of the term goes to a full device.
        Path link = Files.createSymbolicLink(group.resolvePath("current/raft-meta.tmp"), Path.of("/dev/full"));
        for (ScriptedPeer peer : List.of(group.firstPeer, group.secondPeer)) {
            peer.onRequest = request -> peer.grantRequest(request, 0);
        }

        group.waitUntilUnready("the Raft server stopped");
        Files.deleteIfExists(link);

        group.waitUntil(group::isLeader);
    }

    @Test
    void logReopensAfterTheStateMachineThrowsDuringItsClose() {
        CompletableFuture<Boolean> applyStart = group.blockStateMachine();
        oldLeader.replicate(1, null, 1, BASE, STALE);
        group.waitUntil(applyStart::isDone);
        group.getSessionField("stateMachine", RatisStateMachine.class)
                .notifyLogFailed(new IOException("disk full"), null);
        group.waitUntil(() -> Thread.getAllStackTraces().values().stream()
                .anyMatch(stack -> Arrays.toString(stack).matches(".*Thread[.]join.*stopAndJoin.*")));

        group.failBlockedCommand();

        group.waitUntilReady();
        oldLeader.replicate(1, STALE, 2, STALE_TAIL);
        group.assertAppliedCommands("base", "stale", "stale tail");
    }

    private GuardedRpc getRpc() {
        return group.getSessionField("rpc", GuardedRpc.class);
    }

    private static RaftRpcRequestProto.Builder createHeader() {
        return RaftRpcRequestProto.newBuilder()
                .setReplyId(RaftPeerId.valueOf(TestCatalog.getId(1)).toByteString());
    }
}
