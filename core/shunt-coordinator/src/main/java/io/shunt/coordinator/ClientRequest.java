package io.shunt.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.protocol.Peer;
import io.shunt.protocol.Tokens;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;

/**
 * A request that awaits its response.
 *
 * @param deadlineNanos on this coordinator's clock, less the time that the request spent in queues
 */
record ClientRequest(Key key, Request message, long arrivalNanos, long deadlineNanos) {
    /** Request ids are unique for each connection. */
    record Key(Peer client, long requestId) {}

    /** Returns the arrival time, less the time that the request spent in queues. */
    long getSentNanos() {
        return deadlineNanos - MICROSECONDS.toNanos(message.getTimeoutMicros());
    }

    long getTimeoutNanos() {
        return deadlineNanos - arrivalNanos;
    }

    /** Throws {@code UNAUTHENTICATED} if {@code topology} lacks the client's token. */
    void checkToken(Topology topology) {
        Tokens.requireGrant(topology, requireNonNull(key.client().getTokenHash()));
    }

    void send(ClientMessage.Builder reply) {
        key.client().send(Envelope.newBuilder().setClient(reply).build());
    }

    void respond(Response.Builder response) {
        send(ClientMessage.newBuilder().setResponse(response.setRequestId(key.requestId())));
    }

    void fail(Failure failure) {
        respond(Response.newBuilder().setFailure(failure));
    }
}
