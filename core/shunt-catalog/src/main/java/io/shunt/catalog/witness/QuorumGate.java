package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns Raft's majority into a quorum that survives old disks: every replica, or a majority of replicas followed by a
 * majority of witnesses. It holds each vote or acknowledgement that would complete a bare majority. Only the event loop
 * calls it. See models/rejoin.pml.
 */
public final class QuorumGate {
    /** How long the last replicas may take before the witnesses are asked instead. */
    private static final long STRAGGLER_TIMEOUT_NANOS = MILLISECONDS.toNanos(10);

    private static final long NO_INDEX = Long.MIN_VALUE;

    private final EventLoop loop;
    private final int peerCount;
    private final BiFunction<LogPosition, Runnable, Cancellable> askWitnesses;
    private final Map<String, Long> indexByPeer = new HashMap<>();
    private final List<HeldReply> heldReplies = new ArrayList<>();

    /** Some position of the current term. Those of one term differ only in their index. */
    private LogPosition termPosition = LogPositions.LOWEST;

    private long quorumIndex = NO_INDEX;

    /** The straggler timeout, or the request to the witnesses that follows it. */
    private @Nullable Cancellable pendingStep;

    private record HeldReply(long requiredIndex, Runnable release) {}

    /** {@code askWitnesses} runs its callback, never within the call, when a majority has granted the position. */
    public QuorumGate(EventLoop loop, int peerCount, BiFunction<LogPosition, Runnable, Cancellable> askWitnesses) {
        this.loop = loop;
        this.peerCount = peerCount;
        this.askWitnesses = askWitnesses;
    }

    /** Runs {@code release}, possibly within this call, when Raft may count the peer's consent to {@code position}. */
    public Cancellable holdReply(String peerId, LogPosition position, Runnable release) {
        if (position.getCurrentTerm() < termPosition.getCurrentTerm()) {
            return () -> {};
        }
        if (position.getCurrentTerm() > termPosition.getCurrentTerm()) {
            termPosition = position;
            quorumIndex = NO_INDEX;
            indexByPeer.clear();
            heldReplies.clear();
            cancelStep();
        }
        indexByPeer.merge(peerId, position.getEntryIndex(), Math::max);
        HeldReply reply = new HeldReply(Math.min(position.getEntryIndex(), getMajorityIndex()), release);
        heldReplies.add(reply);
        advanceQuorum(getIndexHeldBy(peerCount));
        return () -> {
            if (heldReplies.remove(reply) && heldReplies.isEmpty()) {
                cancelStep();
            }
        };
    }

    private void advanceQuorum(long index) {
        quorumIndex = Math.max(quorumIndex, index);
        List<HeldReply> releasedReplies = heldReplies.stream()
                .filter(reply -> reply.requiredIndex() <= quorumIndex)
                .toList();
        heldReplies.removeAll(releasedReplies);
        if (heldReplies.isEmpty()) {
            cancelStep();
        } else if (pendingStep == null) {
            boolean hasKnownStraggler = getIndexHeldBy(peerCount) < quorumIndex;
            pendingStep = loop.schedule(hasKnownStraggler ? 0 : STRAGGLER_TIMEOUT_NANOS, this::requestWitnesses);
        }
        releasedReplies.forEach(reply -> reply.release().run());
    }

    private void requestWitnesses() {
        long index = getMajorityIndex();
        pendingStep =
                askWitnesses.apply(termPosition.toBuilder().setEntryIndex(index).build(), () -> {
                    pendingStep = null;
                    advanceQuorum(index);
                });
    }

    private void cancelStep() {
        if (pendingStep != null) {
            pendingStep.cancel();
            pendingStep = null;
        }
    }

    private long getMajorityIndex() {
        return getIndexHeldBy((peerCount + 1) / 2);
    }

    private long getIndexHeldBy(int holderCount) {
        return indexByPeer.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(holderCount - 1L)
                .findFirst()
                .orElse(NO_INDEX);
    }
}
