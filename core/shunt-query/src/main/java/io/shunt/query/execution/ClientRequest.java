package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.CoordinatorStatus;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import java.util.function.Supplier;

/**
 * A request from a client or from another coordinator, which awaits its response.
 *
 * @param deadlineNanos on this coordinator's clock, less the time that the request spent in queues
 * @param status this coordinator's state, which every reply carries
 */
public record ClientRequest(
        Key key, Request message, long arrivalNanos, long deadlineNanos, Supplier<CoordinatorStatus> status) {
    /** Request ids are unique for each connection. */
    public record Key(Peer client, long requestId) {}

    /** Returns the time that the request had left when it was sent. */
    public long getTimeoutNanos() {
        return MICROSECONDS.toNanos(message.getTimeoutMicros());
    }

    /** Returns the arrival time, less the time that the request spent in queues. */
    public long getSentNanos() {
        return deadlineNanos - getTimeoutNanos();
    }

    public boolean hasGrantIn(Topology topology) {
        return topology.findGrant(requireNonNull(key.client().getTokenHash())) != null;
    }

    /** Throws {@code UNAUTHENTICATED} if {@code topology} lacks the client's token. */
    public void checkToken(Topology topology) {
        Tokens.requireGrant(topology, requireNonNull(key.client().getTokenHash()));
    }

    public void send(ClientMessage.Builder reply) {
        key.client()
                .send(Envelope.newBuilder()
                        .setClient(reply.setStatus(status.get()))
                        .build());
    }

    public void respond(Response.Builder response) {
        send(ClientMessage.newBuilder().setResponse(response.setRequestId(key.requestId())));
    }

    public void fail(Failure failure) {
        respond(Response.newBuilder().setFailure(failure));
    }
}
