package io.shunt.peer;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Refuses hedged attempts, before their message is parsed, while a method has many open calls. Otherwise a backlog
 * triggers hedges that enlarge it.
 */
final class HedgeLimiter<Q, R> implements ServerCallHandler<Q, R> {
    private static final Metadata.Key<String> PREVIOUS_ATTEMPTS =
            Metadata.Key.of("grpc-previous-rpc-attempts", Metadata.ASCII_STRING_MARSHALLER);

    /** A negative value ends the hedging of a call, and its open attempts continue. */
    private static final Metadata.Key<String> RETRY_PUSHBACK =
            Metadata.Key.of("grpc-retry-pushback-ms", Metadata.ASCII_STRING_MARSHALLER);

    private final ServerCallHandler<Q, R> handler;
    private final AtomicInteger openCallCount = new AtomicInteger();

    HedgeLimiter(ServerCallHandler<Q, R> handler) {
        this.handler = handler;
    }

    @Override
    public ServerCall.Listener<Q> startCall(ServerCall<Q, R> call, Metadata headers) {
        if (headers.containsKey(PREVIOUS_ATTEMPTS) && openCallCount.get() >= PeerTuning.HEDGE_LIMIT_CALLS.getValue()) {
            var trailers = new Metadata();
            trailers.put(RETRY_PUSHBACK, "-1");
            call.close(Status.UNAVAILABLE.withDescription("open_call_count=" + openCallCount), trailers);
            return new ServerCall.Listener<>() {};
        }
        openCallCount.incrementAndGet();
        // gRPC cancels the context of a call when it ends, whatever its outcome.
        Context.current().addListener(_ -> openCallCount.decrementAndGet(), Runnable::run);
        return handler.startCall(call, headers);
    }
}
