package io.shunt.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.transport.NettyEventLoop;
import io.shunt.transport.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;

/** A real HTTP server on loopback, in front of a coordinator whose replies the test writes. */
final class TestServer implements AutoCloseable, Component {
    static final String TOKEN = "test-token";
    static final HttpLimits LIMITS = HttpLimits.createForHeap(1L << 30);

    /** A message that reached the coordinator. */
    record Received(Peer client, ClientMessage message) {
        Request getRequest() {
            return message.getRequest();
        }
    }

    final Metrics metrics = new Metrics();
    volatile String unreadyReason;
    private volatile List<ByteString> leasedTokenHashes = List.of();

    private final BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
    private final NettyEventLoop loop = new NettyEventLoop("test-loop", metrics);
    private final CoordinatorBackend backend =
            new CoordinatorBackend(loop, metrics, this, hash -> leasedTokenHashes.contains(hash), () -> unreadyReason);
    private final HttpServer server;

    TestServer(HttpLimits limits, TlsFiles tls) throws IOException {
        setTokens(TOKEN);
        backend.setHomeFinder(station -> "http://home-of-" + station);
        server = HttpServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls, backend, metrics, limits);
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        // The client pings whenever a test is slow to respond.
        if (!envelope.getClient().hasPing()) {
            inbox.add(new Received(sender, envelope.getClient()));
        }
    }

    Backend getBackend() {
        return backend;
    }

    void beginStop() {
        server.beginStop();
    }

    int getPort() {
        return server.getPort();
    }

    void setTokens(String... tokens) {
        setTokens(List.of(TokenRole.CONTROLLER, TokenRole.ANALYST, TokenRole.OPERATOR), tokens);
    }

    void setTokens(List<TokenRole> roles, String... tokens) {
        setLeasedTokens(tokens);
        ClusterState.Builder state = ClusterState.newBuilder();
        Stream.of(tokens)
                .forEach(token -> state.addTokensBuilder()
                        .setName(token)
                        .addAllRoles(roles)
                        .setTokenHash(Tokens.hashToken(token)));
        CompletableFuture.runAsync(() -> backend.onTopology(new Topology(state.build())), loop::execute)
                .join();
    }

    /** Changes the tokens of the latest pin, without a new topology. */
    void setLeasedTokens(String... tokens) {
        leasedTokenHashes = Stream.of(tokens).map(Tokens::hashToken).toList();
    }

    Received takeMessage() throws InterruptedException {
        return requireNonNull(inbox.poll(30, SECONDS), "no message reached the coordinator");
    }

    boolean hasMessage() {
        return !inbox.isEmpty();
    }

    void respond(Received received, Response.Builder response) {
        Envelope envelope = Envelope.newBuilder()
                .setClient(ClientMessage.newBuilder()
                        .setResponse(response.setRequestId(received.getRequest().getId())))
                .build();
        loop.execute(() -> received.client().send(envelope));
    }

    /** Answers the next request, and returns it. */
    Request respond(Response.Builder response) throws InterruptedException {
        Received received = takeMessage();
        respond(received, response);
        return received.getRequest();
    }

    @Override
    public void close() {
        server.close();
        loop.close();
    }
}
