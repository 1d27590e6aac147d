package io.shunt.cli.cluster;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TimeOptions;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.launcher.LocalCluster;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.TokenGrant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt token}. */
@Command(name = "token", description = "Creates, lists and revokes the tokens of clients.")
public final class TokenCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    @Spec
    private CommandSpec spec;

    /** The roles as the command line spells them. */
    enum Role {
        CONTROLLER,
        ANALYST,
        OPERATOR,
        MONITOR
    }

    @Command(
            name = "create",
            description = "Prints a new token. The cluster keeps only its hash, so it cannot be shown again.")
    void createToken(
            @Parameters(paramLabel = "NAME", description = "Appears as the author of rule changes.") String name,
            @Option(
                            names = "--role",
                            required = true,
                            split = ",",
                            paramLabel = "ROLE",
                            description =
                                    "controller (queries and scans), analyst (rules), operator (cluster) or monitor (reads metrics, status and traces).")
                    List<Role> roles,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description = "An RFC 3339 time, or a delay such as 90d. Default: never.")
                    @Nullable
                    String expiry,
            @Mixin ConnectionOptions connection)
            throws IOException {
        Instant expiresAt = expiry == null ? null : TimeOptions.parseFutureTime("--expires", expiry, Instant.now());
        List<String> roleNames =
                roles.stream().map(role -> role.name().toLowerCase(Locale.ROOT)).toList();
        try (ShuntClient client = connection.createClient()) {
            spec.commandLine()
                    .getOut()
                    .println(client.getAdmin()
                            .createToken(name, roleNames, expiresAt, TIMEOUT)
                            .join());
        }
    }

    @Command(name = "list", description = "Prints the name, roles and expiry of each token.")
    void listTokens(@Mixin ConnectionOptions connection) throws IOException {
        for (TokenGrant grant : callCatalog(
                        connection, CatalogRequest.newBuilder().setGetTopology(true))
                .getTopology()
                .getTokensList()) {
            Instant expiresAt = Instant.ofEpochMilli(grant.getExpiresAtMillis());
            String expiry = grant.hasExpiresAtMillis()
                    ? (expiresAt.isAfter(Instant.now()) ? " expires " : " expired ") + expiresAt
                    : "";
            spec.commandLine().getOut().printf("%-24s %s%s%n", grant.getName(), Tokens.formatRoles(grant), expiry);
        }
    }

    @Command(name = "revoke", description = "Revokes a token, on open connections too.")
    void revokeToken(@Parameters(paramLabel = "NAME") String name, @Mixin ConnectionOptions connection)
            throws IOException {
        try {
            callCatalog(connection, CatalogRequest.newBuilder().setRevokeToken(name));
        } catch (CompletionException e) {
            // A repeated command would no longer find the token.
            if (e.getCause() instanceof ShuntException failure && failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                removeFromClusterFile(name, connection.getDirectory());
            }
            throw e;
        }
        spec.commandLine().getOut().println(name + " is revoked");
        removeFromClusterFile(name, connection.getDirectory());
    }

    private void removeFromClusterFile(String name, @Nullable Path directory) throws IOException {
        if (directory != null) {
            try (LocalCluster cluster = ClusterCommand.openCluster(directory)) {
                cluster.removeToken(name)
                        .ifPresent(file -> spec.commandLine()
                                .getOut()
                                .println("After the loss of every disk, use the token in " + file));
            }
        }
    }

    private static CatalogResponse callCatalog(ConnectionOptions connection, CatalogRequest.Builder request)
            throws IOException {
        try (ShuntClient client = connection.createClient()) {
            return WireClient.of(client).callCatalog(request.build(), TIMEOUT).join();
        }
    }
}
