package io.shunt.cli.cluster;

import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.server.RecoveryFiles;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt catalog recover}. */
@Command(
        name = "recover",
        description = {
            "Starts a new catalog generation from the log of one running replica on this machine. The other replicas follow it.",
            "It refuses unless most nodes outside the catalog prove that the log has every acknowledged change."
        })
final class RecoverCommand implements Callable<Integer> {
    /** It exceeds the warm-up of a replica that has just started. */
    private static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration RESULT_TIMEOUT = Duration.ofMinutes(5);

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NODE", arity = "0..1", description = "With --dir: the replica.")
    private @Nullable String nodeId;

    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "The directory of a local cluster.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--data", paramLabel = "DIRECTORY", description = "The replica's data directory.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--force",
            description =
                    "Recovers without that proof, and may lose acknowledged changes. It replaces every token, and refuses sweeps of earlier scans.")
    private boolean isForced;

    @Option(
            names = "--new-token-file",
            paramLabel = "FILE",
            description =
                    "With --force: the file to create for the new admin token. With --dir, the default replaces the directory's token.")
    private @Nullable Path newTokenFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RecoveryFiles files = new RecoveryFiles(findDataDirectory());
        PrintWriter out = spec.commandLine().getOut();
        if (isForced) {
            TokenReplacement.replaceTokens(
                    "--force",
                    newTokenFile,
                    clusterDirectory,
                    out,
                    grant -> sendRequest(
                            files,
                            RecoveryRequest.newBuilder().setNewToken(grant).build()));
            out.println(
                    "Sweeps of earlier scans are refused until they expire. If no station is missing, run: shunt catalog accept-loss");
        } else if (newTokenFile != null) {
            throw new IllegalArgumentException("--new-token-file needs --force");
        } else {
            sendRequest(files, RecoveryRequest.getDefaultInstance());
        }
        return 0;
    }

    private Path findDataDirectory() throws IOException {
        if (dataDirectory != null && nodeId == null && clusterDirectory == null) {
            return dataDirectory;
        }
        if (dataDirectory != null || nodeId == null || clusterDirectory == null) {
            throw new IllegalArgumentException("pass either --data, or NODE and --dir");
        }
        return ClusterDirectory.open(clusterDirectory).getDataDirectory(nodeId);
    }

    private void sendRequest(RecoveryFiles files, RecoveryRequest request) throws IOException, InterruptedException {
        RecoveryResult result = files.sendRequest(request, ACCEPT_TIMEOUT, RESULT_TIMEOUT);
        if (result.hasFailure()) {
            throw Failures.toException(result.getFailure());
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "Started catalog generation %d, %s%n",
                        result.getGenerationNumber(),
                        result.getVersion() == 0
                                ? "without rules. Restart the other nodes, and restore a backup or import rules"
                                : "with rule version " + result.getVersion());
    }
}
