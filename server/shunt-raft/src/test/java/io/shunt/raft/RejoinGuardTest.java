package io.shunt.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.catalog.witness.LogPositions;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica R has restarted, in a group with A, B, C and the leader L. */
class RejoinGuardTest {
    private final RejoinGuard guard = new RejoinGuard(List.of("A", "B", "C", "L"), /* isSeeded= */ false);

    /** R acknowledged entry (1, 6) to L and lost it. L can still commit it with A, so A, B and C prove nothing. */
    @Test
    void peersThatLackEntryInFlightDoNotAdmitReplica() {
        List.of("A", "B", "C").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(1, 1, 5)));

        assertThat(guard.acceptsCandidate(createVoteRequest(2, 1, 5))).isFalse();
        assertThat(guard.acceptsLeader(1)).isFalse();
        assertThat(guard.getUnreadyReason(() -> "witnesses")).contains("no answer from [L]");

        guard.onLogEnd("L", LogPositions.create(1, 1, 6));

        assertThat(guard.acceptsCandidate(createVoteRequest(2, 1, 5))).isFalse();
        assertThat(guard.acceptsCandidate(createVoteRequest(2, 1, 6))).isTrue();
    }

    /** R voted for C in term 4 and lost that vote. */
    @Test
    void neitherVotesTwiceInTermNorAcknowledgesOlderLeader() {
        List.of("A", "B", "L").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(3, 3, 9)));
        guard.onLogEnd("C", LogPositions.create(4, 3, 8));
        guard.onMarker(LogPositions.create(4, 4, 11));
        guard.onApplied(4, 11);

        assertThat(guard.acceptsLeader(3)).isFalse();
        assertThat(guard.acceptsLeader(4)).isTrue();
        assertThat(guard.acceptsCandidate(createVoteRequest(4, 4, 11))).isFalse();
        assertThat(guard.acceptsCandidate(
                        createVoteRequest(4, 4, 11).toBuilder().setPreVote(true).build()))
                .isTrue();
        assertThat(guard.acceptsCandidate(createVoteRequest(5, 4, 11))).isTrue();
    }

    @Test
    void markerAdmitsReplicaWhilePeerStaysDead() {
        List.of("A", "L").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(2, 2, 7)));
        assertThat(guard.needsMarker()).isFalse();
        guard.onLogEnd("B", LogPositions.create(2, 2, 7));
        assertThat(guard.needsMarker()).isTrue();

        guard.onMarker(LogPositions.create(2, 2, 8));

        assertThat(guard.acceptsLeader(2)).isTrue();
        assertThat(guard.acceptsCandidate(createVoteRequest(3, 2, 7))).isFalse();
        assertThat(guard.acceptsCandidate(createVoteRequest(3, 2, 8))).isTrue();
    }

    /** A new leader's commit index can be below what R had applied and reported before its restart. */
    @Test
    void isReadyOnlyAfterApplyingEntryProposedAfterItsStart() {
        List.of("A", "B", "C", "L").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(2, 2, 7)));
        assertThat(guard.onApplied(2, 7)).isFalse();
        guard.onMarker(LogPositions.create(3, 3, 9));
        assertThat(guard.onApplied(3, 8)).isFalse();
        assertThat(guard.getUnreadyReason(() -> "witnesses")).contains("index 9");

        assertThat(guard.onApplied(3, 9)).isTrue();
        assertThat(guard.getUnreadyReason(() -> "witnesses")).isNull();
    }

    @Test
    void majorityOfEmptyDisksFollowsOnlyANewlyElectedLeader() {
        List.of("A", "B").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.LOWEST));
        List.of("C", "L").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(1, 1, 6)));

        assertThat(guard.acceptsLeader(1)).isFalse();
        assertThat(guard.acceptsCandidate(createVoteRequest(3, 1, 6))).isTrue();
    }

    @Test
    void longerLogOfAnEarlierTermDoesNotContainTheMarker() {
        guard.onMarker(LogPositions.create(3, 3, 9));

        assertThat(guard.onApplied(2, 50)).isFalse();
    }

    @Test
    void everyPeerAdmitsALogOnlyTogetherWithMostWitnesses() {
        guard.onOwnLogEnd(LogPositions.create(1, 1, 5));
        List.of("A", "B", "C", "L").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(1, 1, 5)));
        guard.onCheckTimeout();
        assertThat(guard.acceptsCandidate(createVoteRequest(2, 1, 6))).isFalse();

        guard.onWitnessSurvey(LogPositions.create(1, 1, 6));
        assertThat(guard.acceptsCandidate(createVoteRequest(2, 1, 5))).isFalse();
        assertThat(guard.acceptsCandidate(createVoteRequest(2, 1, 6))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void electsAnEmptyLogOnlyIfEveryPeerReportsOne(boolean isLastLogEmpty) {
        RequestVoteRequestProto request =
                RequestVoteRequestProto.newBuilder().setCandidateTerm(101).build();
        List.of("A", "B", "C").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.LOWEST));
        guard.onCheckTimeout();
        assertThat(guard.acceptsCandidate(request)).isFalse();
        assertThat(guard.getUnreadyReason(() -> "witnesses")).contains("no answer from [L]");

        guard.onLogEnd("L", isLastLogEmpty ? LogPositions.LOWEST : LogPositions.create(1, 1, 6));

        assertThat(guard.acceptsCandidate(request)).isEqualTo(isLastLogEmpty);
    }

    @Test
    void witnessesAdmitReplicaWithTheTermsOfAMajority() {
        guard.onOwnLogEnd(LogPositions.create(1, 1, 5));
        guard.onWitnessPosition(LogPositions.create(2, 2, 7));
        guard.onLogEnd("A", LogPositions.create(2, 1, 6));
        assertThat(guard.acceptsCandidate(createVoteRequest(4, 2, 7))).isFalse();

        guard.onLogEnd("B", LogPositions.create(3, 1, 6));

        assertThat(guard.acceptsCandidate(createVoteRequest(3, 2, 7))).isFalse();
        assertThat(guard.acceptsCandidate(createVoteRequest(4, 1, 6))).isFalse();
        assertThat(guard.acceptsCandidate(createVoteRequest(4, 2, 7))).isTrue();
        assertThat(guard.getUnreadyReason(() -> "witnesses"))
                .contains("log index 7", "end at 6", "no answer from [C, L]");
    }

    @Test
    void uncommittedEntryOfAPeerThatDiedAfterItsAnswerBlocksOnlyUntilTheTimeout() {
        guard.onOwnLogEnd(LogPositions.create(2, 2, 7));
        guard.onWitnessPosition(LogPositions.create(2, 2, 7));
        List.of("A", "B", "C").forEach(peerId -> guard.onLogEnd(peerId, LogPositions.create(2, 2, 7)));
        guard.onLogEnd("L", LogPositions.create(2, 2, 8));
        assertThat(guard.acceptsCandidate(createVoteRequest(3, 2, 7))).isFalse();

        guard.onCheckTimeout();

        assertThat(guard.acceptsCandidate(createVoteRequest(3, 2, 7))).isTrue();
        assertThat(guard.acceptsCandidate(createVoteRequest(3, 2, 6))).isFalse();
    }

    private static RequestVoteRequestProto createVoteRequest(long term, long entryTerm, long entryIndex) {
        return RequestVoteRequestProto.newBuilder()
                .setCandidateTerm(term)
                .setCandidateLastEntry(
                        TermIndexProto.newBuilder().setTerm(entryTerm).setIndex(entryIndex))
                .build();
    }
}
