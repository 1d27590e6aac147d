package io.shunt.cli.query;

import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.UsageException;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.http.GatewayBackend;
import io.shunt.http.HttpServer;
import io.shunt.http.HttpWarmUp;
import io.shunt.http.spool.ScanSpool;
import io.shunt.protocol.auth.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--spool-dir",
            paramLabel = "DIRECTORY",
            description = {
                "Where unconfirmed scans are kept. Gateways can share it.",
                "Default: D/spool with --dir, or else $XDG_STATE_HOME/shunt/spool or ~/.local/state/shunt/spool."
            })
    private @Nullable Path spoolDirectory;

    @Option(names = "--spool-mib", paramLabel = "N", description = "The spool's size limit. Default: ${DEFAULT-VALUE}.")
    private int spoolMib = ScanSpool.DEFAULT_MAX_MIB;

    @Mixin
    private ConnectionOptions connection;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (spoolMib < 1) {
            throw new UsageException("--spool-mib=" + spoolMib + ", expected at least 1");
        }
        if (port < 0 || port > 65_535) {
            throw new UsageException("--port=" + port + ", expected 0 to 65535");
        }
        ConnectionOptions.Target target = connection.resolveTarget();
        ShuntClient client =
                WireClient.connectWithInlineActions(target.seedAddresses(), target.token(), target.caCertificate());
        ScanSpool spool = openSpool(target, client);
        HttpWarmUp.run();
        InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port);
        HttpServer server =
                HttpServer.start(address, null, new GatewayBackend(client, target.token(), spool), client.getMetrics());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            server.close();
            client.close();
            spool.close();
            reportSpool(spool, "The next start resends them.");
        }));
        spec.commandLine().getOut().println("Listening on http://127.0.0.1:" + server.getPort());
        // Only a signal ends the process.
        new CountDownLatch(1).await();
        return 0;
    }

    private ScanSpool openSpool(ConnectionOptions.Target target, ShuntClient client) throws IOException {
        // Either the addresses or the token can change between two runs.
        List<String> clusterKeys = new ArrayList<>(target.seedAddresses());
        clusterKeys.add(
                HexFormat.of().formatHex(Tokens.hashToken(target.token()).toByteArray(), 0, 8));
        Path root = resolveSpoolDirectory();
        try {
            ScanSpool spool = ScanSpool.open(root, clusterKeys, spoolMib, client);
            reportSpool(spool, "They are being resent.");
            return spool;
        } catch (IOException e) {
            throw new IOException("cannot open the spool in %s; choose another --spool-dir: %s".formatted(root, e), e);
        }
    }

    private Path resolveSpoolDirectory() {
        if (spoolDirectory != null) {
            return spoolDirectory;
        }
        if (connection.getDirectory() != null) {
            return connection.getDirectory().resolve("spool");
        }
        String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
        String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
        return Path.of(stateHome.isEmpty() ? home + "/.local/state" : stateHome, "shunt", "spool");
    }

    private void reportSpool(ScanSpool spool, String outlook) {
        int screenCount = spool.getScreenCount();
        if (screenCount > 0) {
            spec.commandLine()
                    .getErr()
                    .printf(
                            "%s holds the unconfirmed scans of %d screens. %s%n",
                            spool.getDirectory(), screenCount, outlook)
                    .flush();
        }
    }
}
