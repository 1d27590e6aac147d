package io.shunt.bench.http;

import io.shunt.client.ShuntClient;
import io.shunt.http.GatewayBackend;
import io.shunt.http.HttpServer;
import io.shunt.http.spool.ScanSpool;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.load.Caller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What {@code shunt gateway} runs, for one caller and inside the load generator. */
public final class Gateway implements AutoCloseable {
    private final HttpServer server;
    private final String token;
    private final Path spoolDirectory;
    private final ScanSpool spool;

    public Gateway(ShuntClient client, String token) throws IOException {
        this.token = token;
        spoolDirectory = Files.createTempDirectory("shunt-spool");
        spool = ScanSpool.open(spoolDirectory, List.of("benchmark"), ScanSpool.DEFAULT_MAX_MIB, client);
        server =
                HttpServer.start(createAddress(0), null, new GatewayBackend(client, token, spool), client.getMetrics());
    }

    /** Returns a caller that sends each request once, because the gateway's client fails over. */
    public Caller createCaller(NettyEventLoop loop) {
        return createCaller(loop, server.getPort(), token);
    }

    /** Returns such a caller of any gateway on this machine. */
    public static Caller createCaller(NettyEventLoop loop, int port, String token) {
        List<HttpEndpoint> route = List.of(new HttpEndpoint(loop, createAddress(port), null, token));
        return new HttpCaller(loop, () -> route);
    }

    @Override
    public void close() {
        server.close();
        spool.close();
        try {
            DirectoryTrees.delete(spoolDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static InetSocketAddress createAddress(int port) {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    }
}
