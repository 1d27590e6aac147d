package io.shunt.cli.cluster;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.config.TokenConfig;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.wire.TokenGrant;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Creates the admin token with which a restore or a forced recovery replaces every token. */
final class TokenReplacement {
    private TokenReplacement() {}

    @FunctionalInterface
    interface Request {
        void send(TokenGrant newToken) throws IOException, InterruptedException;
    }

    /** Writes the token to {@code tokenFile}, or else makes it that of the local cluster in {@code directory}. */
    static void replaceTokens(
            String optionName, @Nullable Path tokenFile, @Nullable Path directory, PrintWriter out, Request request)
            throws IOException, InterruptedException {
        if (tokenFile != null) {
            sendWithNewToken(tokenFile, request);
            out.println("Every token is revoked. The new admin token is in " + tokenFile);
        } else if (directory != null) {
            try (LocalCluster cluster = ClusterCommand.openCluster(directory)) {
                Path pendingFile = cluster.getDirectory()
                        .getClusterFile()
                        .getSecretsDirectory()
                        .resolve("new-admin.token");
                sendWithNewToken(pendingFile, request);
                cluster.replaceToken(Files.readString(pendingFile).strip());
                Files.delete(pendingFile);
                out.println("Every token is revoked. The new admin token is in "
                        + cluster.getDirectory().getProcessFile());
            }
        } else {
            throw new IllegalArgumentException(optionName + " needs --new-token-file or --dir");
        }
    }

    /** The token is durable before the catalog depends on it, and its file stays unless the catalog refused it. */
    private static void sendWithNewToken(Path tokenFile, Request request) throws IOException, InterruptedException {
        if (Files.exists(tokenFile)) {
            throw new IOException(tokenFile
                    + " exists; if an interrupted command created it, try it with --token-file before you delete it");
        }
        String token = Tokens.generateToken();
        DurableFiles.replace(DurableFiles.resolveOutputFile(tokenFile), token + "\n");
        try {
            request.send(TokenConfig.createAdmin(token).toGrant());
        } catch (ShuntException e) {
            if (e.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
                Files.delete(tokenFile);
            }
            throw e;
        } catch (CompletionException e) {
            if (e.getCause() instanceof ShuntException refusal
                    && refusal.getCode().getHttpStatus() < 500) {
                Files.delete(tokenFile);
            }
            throw e;
        }
    }
}
