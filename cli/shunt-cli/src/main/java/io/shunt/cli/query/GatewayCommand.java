package io.shunt.cli.query;

import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import io.shunt.http.GatewayBackend;
import io.shunt.http.HttpServer;
import io.shunt.http.HttpWarmUp;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt gateway}. */
@Command(
        name = "gateway",
        description = {
            "Serves the HTTP API on loopback through the Java client, with its failover and resends.",
            "Callers present the same token as the gateway."
        })
public final class GatewayCommand implements Callable<Integer> {
    @Option(names = "--port", paramLabel = "N", description = "0 picks a free port. Default: ${DEFAULT-VALUE}.")
    private int port = 8700;

    @Mixin
    private ConnectionOptions connection;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String token = connection.resolveTarget().token();
        ShuntClient client = connection.createClient();
        HttpWarmUp.run();
        InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
        HttpServer server = HttpServer.start(address, null, new GatewayBackend(client, token), client.getMetrics());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            server.close();
            client.close();
        }));
        spec.commandLine().getOut().println("Listening on http://127.0.0.1:" + server.getPort());
        // Only a signal ends the process.
        new CountDownLatch(1).await();
        return 0;
    }
}
