package io.shunt.cli;

import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command reaches a cluster: its local directory, or an address and a token. */
public final class ConnectionOptions {
    private static final String TOKEN_VARIABLE = "SHUNT_TOKEN";

    @Option(names = "--dir", paramLabel = "D", description = "The directory of a cluster that runs on this machine.")
    private @Nullable Path directory;

    @Option(
            names = "--coordinator",
            paramLabel = "HOST:PORT",
            split = ",",
            defaultValue = "${env:SHUNT_COORDINATOR}",
            description = "The client address of one or more coordinators. Default: $SHUNT_COORDINATOR.")
    private @Nullable List<String> coordinators;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "A file that holds the token. Default: the token of --dir, or else $" + TOKEN_VARIABLE + ".")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:SHUNT_CA}",
            description = "The cluster's ca.pem, which turns on TLS. Default: $SHUNT_CA.")
    private @Nullable Path caCertificate;

    /** What a client needs to connect. */
    public record Target(
            List<String> seedAddresses,
            String token,
            @Nullable Path caCertificate) {}

    /** Returns the value of {@code --dir}. */
    public @Nullable Path getDirectory() {
        return directory;
    }

    public boolean hasClusterTarget() {
        return directory != null || coordinators != null;
    }

    /** Returns a client that connects in the background. The caller closes it. */
    public ShuntClient createClient() throws IOException {
        Target target = resolveTarget();
        return ShuntClient.connect(target.seedAddresses(), target.token(), target.caCertificate());
    }

    public Target resolveTarget() throws IOException {
        String token = tokenFile == null ? null : Files.readString(tokenFile).strip();
        if (directory != null) {
            ClusterDirectory cluster = ClusterDirectory.open(directory);
            return new Target(
                    cluster.getSeedAddresses(),
                    token == null ? cluster.readToken() : token,
                    cluster.getCaCertificate());
        }
        if (coordinators == null) {
            throw new IllegalArgumentException("name the cluster with --dir or --coordinator");
        }
        token = token == null ? System.getenv(TOKEN_VARIABLE) : token;
        if (token == null) {
            throw new IllegalArgumentException(
                    "--coordinator needs a token: pass --token-file or set " + TOKEN_VARIABLE);
        }
        return new Target(coordinators, token, caCertificate);
    }
}
