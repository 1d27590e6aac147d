package io.shunt.bench.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.config.Address;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.load.Caller;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls the coordinators' readiness for all plain HTTP callers of a host, as a site's service discovery would. */
public final class ReadyCoordinators {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    /** The callers learn the result of a poll this long after it was sent. */
    private static final long PROPAGATION_DELAY_NANOS = MILLISECONDS.toNanos(1_000);

    private record Coordinator(int index, int rack, InetSocketAddress address) {}

    private final List<Coordinator> coordinators = new ArrayList<>();
    private final @Nullable SslContext tls;
    private final String token;
    /** All coordinators while none is ready, so that callers get the cluster's own error. */
    private volatile List<Coordinator> candidates = coordinators;

    /** Polls on {@code pollLoop} until that closes. */
    public ReadyCoordinators(ClusterDirectory directory, NettyEventLoop pollLoop) throws IOException {
        for (var member : directory.getConfig().getMembers(NodeRole.COORDINATOR)) {
            Address address = requireNonNull(member.httpAddress());
            coordinators.add(new Coordinator(
                    coordinators.size(), member.rack(), new InetSocketAddress(address.host(), address.port())));
        }
        Path caCertificate = directory.getCaCertificate();
        tls = caCertificate == null
                ? null
                : SslContextBuilder.forClient()
                        .trustManager(caCertificate.toFile())
                        .build();
        token = directory.readToken();
        pollLoop.execute(() -> pollReadiness(pollLoop, createEndpoints(pollLoop)));
    }

    /** Returns a caller with its own connections, which picks a random ready coordinator and repeats in another rack. */
    public Caller createCaller(NettyEventLoop loop) {
        List<HttpEndpoint> endpoints = createEndpoints(loop);
        return new HttpCaller(
                loop,
                () -> drawRoute(loop.random())
                        .map(coordinator -> endpoints.get(coordinator.index()))
                        .toList());
    }

    private Stream<Coordinator> drawRoute(RandomGenerator random) {
        List<Coordinator> ready = candidates;
        Coordinator first = ready.get(random.nextInt(ready.size()));
        List<Coordinator> others =
                ready.stream().filter(other -> other.rack() != first.rack()).toList();
        return others.isEmpty() ? Stream.of(first) : Stream.of(first, others.get(random.nextInt(others.size())));
    }

    private List<HttpEndpoint> createEndpoints(NettyEventLoop loop) {
        return coordinators.stream()
                .map(coordinator -> new HttpEndpoint(loop, coordinator.address(), tls, token))
                .toList();
    }

    private void pollReadiness(NettyEventLoop loop, List<HttpEndpoint> endpoints) {
        List<CompletableFuture<HttpEndpoint.Response>> responses = endpoints.stream()
                .map(endpoint ->
                        endpoint.sendRequest(HttpMethod.GET, "/health/ready", EmptyHttpHeaders.INSTANCE, new byte[0]))
                .toList();
        loop.schedule(PROPAGATION_DELAY_NANOS, () -> {
            responses.forEach(response -> response.cancel(false));
            List<Coordinator> ready = coordinators.stream()
                    .filter(coordinator -> isOk(responses.get(coordinator.index())))
                    .toList();
            candidates = ready.isEmpty() ? coordinators : ready;
        });
        loop.schedule(POLL_INTERVAL_NANOS, () -> pollReadiness(loop, endpoints));
    }

    private static boolean isOk(Future<HttpEndpoint.Response> response) {
        return response.state() == Future.State.SUCCESS && response.resultNow().isOk();
    }
}
