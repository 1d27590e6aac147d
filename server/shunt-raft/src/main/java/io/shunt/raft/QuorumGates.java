package io.shunt.raft;

import io.shunt.catalog.witness.LogPositions;
import io.shunt.catalog.witness.QuorumGate;
import io.shunt.catalog.witness.WitnessQuorum;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.LogPosition;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Blocks Ratis's threads until the other replicas or the witnesses, on the event loop, let a peer's reply count. */
final class QuorumGates {
    private final EventLoop loop;
    private final Elections elections;
    private final QuorumGate voteGate;
    private final QuorumGate commitGate;
    private final BiFunction<LogPosition, Runnable, Cancellable> confirmLog;

    QuorumGates(EventLoop loop, int peerCount, WitnessQuorum witnesses, Elections elections) {
        this.loop = loop;
        this.elections = elections;
        voteGate = new QuorumGate(loop, peerCount, witnesses::requestVotes);
        commitGate = new QuorumGate(loop, peerCount, witnesses::storePosition);
        confirmLog = (logEnd, onConfirmed) -> witnesses.readPosition(witnessed -> {
            if (LogPositions.coversEntry(logEnd, witnessed)) {
                onConfirmed.run();
            }
        });
    }

    void passVote(String peerId, LogPosition candidate) throws IOException {
        awaitRelease(release -> voteGate.holdReply(peerId, candidate, release));
    }

    void passAcknowledgement(String peerId, LogPosition entry) throws IOException {
        awaitRelease(release -> commitGate.holdReply(peerId, entry, release));
    }

    /**
     * Waits until a majority of witnesses has seen no entry after {@code logEnd}. An entry that was committed without this
     * replica is on such a majority.
     */
    void awaitLogConfirmation(LogPosition logEnd) throws IOException {
        awaitRelease(release -> confirmLog.apply(logEnd, release));
    }

    private void awaitRelease(Function<Runnable, Cancellable> startWait) throws IOException {
        long timeoutNanos = Math.max(RaftChannel.CALL_TIMEOUT_NANOS, elections.getTimeoutNanos());
        CompletableFuture<Boolean> release = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(timeoutNanos, startWait.apply(() -> release.complete(true))::cancel));
        var _ = RaftChannel.awaitReply("the witnesses", release, timeoutNanos);
    }
}
