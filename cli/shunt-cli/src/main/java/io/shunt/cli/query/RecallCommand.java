package io.shunt.cli.query;

import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.cli.ConnectionOptions;
import io.shunt.client.ShuntClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt recall}. */
@Command(name = "recall", description = "Lists the stored scans whose outcome has changed since a rule version.")
public final class RecallCommand implements Callable<Integer> {
    @Option(
            names = "--since-version",
            paramLabel = "N",
            required = true,
            description = "The version to compare the active one with.")
    private long sinceVersion;

    @Mixin
    private RecallOptions scope;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private QueryOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Instant now = Instant.now();
        var request = new RecallRequest(
                sinceVersion,
                scope.findFrom(now),
                scope.findTo(now),
                scope.findStations(),
                options.getDeadline(),
                options.isExplained(),
                /* includeScans= */ false,
                options.getOnScoreError(),
                /* proposal= */ null,
                /* allowsOlderVersion= */ false,
                scope.ignoresScorerChange(),
                options.hasMatchDetails());
        PrintWriter progress = spec.commandLine().getErr();
        try (ShuntClient client = connection.createClient()) {
            QueryOptions.awaitConnection(client);
            QueryResult result = client.recall(
                            request,
                            rowCount ->
                                    progress.printf("Read %d scans%n", rowCount).flush())
                    .join();
            options.printResult(spec.commandLine().getOut(), result, null);
        }
        return 0;
    }
}
