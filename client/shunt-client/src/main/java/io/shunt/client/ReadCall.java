package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.DiscoveryRequest;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import java.util.function.Function;

/** A call that changes nothing and is answered by one response. */
final class ReadCall<T> extends RoutedCall<T> {
    private static final long STATISTICS_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(5_000);

    private final Function<Response, T> extractor;

    private ReadCall(CallContext context, Request.Builder request, Deadline deadline, Function<Response, T> extractor) {
        super(context, Requests.build(request), deadline, null);
        this.extractor = extractor;
    }

    static ReadCall<AdminResponse> createForAdmin(CallContext context, AdminRequest request, Deadline deadline) {
        return new ReadCall<>(context, Request.newBuilder().setAdmin(request), deadline, Response::getAdmin);
    }

    static ReadCall<ClusterState> createForDiscovery(CallContext context, Deadline deadline) {
        Request.Builder request = Request.newBuilder().setDiscovery(DiscoveryRequest.getDefaultInstance());
        return new ReadCall<>(context, request, deadline, Response::getDiscovery);
    }

    /** A coordinator is silent while it waits for a record of the feed, or for the replicas to count. */
    @Override
    long getHedgeDelayNanos() {
        if (getRequest().getAdmin().hasStatistics()) {
            return Math.max(super.getHedgeDelayNanos(), STATISTICS_HEDGE_DELAY_NANOS);
        }
        long waitNanos = MILLISECONDS.toNanos(getRequest().getAdmin().getFeed().getWaitMillis());
        return Math.max(super.getHedgeDelayNanos(), waitNanos == 0 ? 0 : waitNanos + MILLISECONDS.toNanos(500));
    }

    @Override
    void onReply(Attempt attempt, ClientMessage message) {
        attempt.stop();
        succeed(extractor.apply(message.getResponse()));
    }
}
