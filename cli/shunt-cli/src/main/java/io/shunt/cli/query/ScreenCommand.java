package io.shunt.cli.query;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import io.shunt.json.ScanFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt screen}. */
@Command(name = "screen", description = "Stores the scans of a file, and prints a verdict for each.")
public final class ScreenCommand implements Callable<Integer> {
    private static final int RESEND_MINUTES = 10;

    @Parameters(
            paramLabel = "FILE",
            defaultValue = "-",
            description = "Scans as JSON Lines, a JSON array or {\"scans\": [...]}. Default: standard input.")
    private String file;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private QueryOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        try (ShuntClient client = connection.createClient()) {
            List<Scan> scans = ScanFile.readScans(file.equals("-") ? System.in : Files.newInputStream(Path.of(file)));
            QueryOptions.awaitConnection(client);
            ScreenResult screened = client.screen(new ScreenRequest(
                            scans,
                            options.getDeadline(),
                            options.isExplained(),
                            options.getOnScoreError(),
                            options.hasMatchDetails()))
                    .join();
            options.printResult(spec.commandLine().getOut(), screened.result(), screened.stored());
            if (!screened.storeOutcome().isDone()) {
                spec.commandLine()
                        .getErr()
                        .println("shunt: the scans are not stored yet; resending them for up to " + RESEND_MINUTES
                                + " minutes");
                var timeout = new ShuntException(
                        ErrorCode.OUTCOME_UNKNOWN, "the scans are not confirmed as stored; send them again");
                CompletableFuture.delayedExecutor(RESEND_MINUTES, TimeUnit.MINUTES)
                        .execute(() -> screened.storeOutcome().completeExceptionally(timeout));
            }
            // The client resends an unconfirmed write, so the process must outlive it.
            screened.storeOutcome().join();
        }
        return 0;
    }
}
