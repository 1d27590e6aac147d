package io.shunt.coordinator;

import io.shunt.planner.NodeModel;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import org.jspecify.annotations.Nullable;

/** The connection to one worker and the state of its probes. {@link HealthMonitor} changes it. */
final class WorkerLink {
    final NodeModel node;
    final Peer peer;

    boolean suspect;
    long suspectSinceNanos;
    boolean removed;

    @Nullable
    Cancellable recoveryProbe;

    long probedAtNanos;
    /** The coordinator's running time at the oldest unanswered probe. */
    long unansweredSinceNanos;
    /** The send time of the newest probe that was answered. */
    long answeredProbeNanos;

    long sampledAtNanos;

    WorkerLink(NodeModel node, Peer peer) {
        this.node = node;
        this.peer = peer;
    }

    void send(ExecutionMessage.Builder message) {
        peer.send(Envelope.newBuilder().setExecution(message).build());
    }
}
