package io.shunt.cli.query;

import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TimeOptions;
import io.shunt.client.ShuntClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description =
                    "The inclusive start: an RFC 3339 time, or an age such as 90s, 5m or 1h. Default: everything retained.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end, in the same form. Default: none.")
    private @Nullable String to;

    @Option(names = "--station", paramLabel = "ID", split = ",", description = "Stations to read. Default: all.")
    private @Nullable List<String> stations;

    @Option(
            names = "--ignore-scorer-change",
            description =
                    "List the effect of the rule changes alone, although other scorers have been active since that version.")
    private boolean ignoresScorerChange;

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
                from == null ? null : TimeOptions.parseTime("--from", from, now),
                to == null ? null : TimeOptions.parseTime("--to", to, now),
                stations,
                options.getDeadline(),
                options.isExplained(),
                /* includeScans= */ false,
                options.getOnScoreError(),
                /* proposal= */ null,
                /* allowsOlderVersion= */ false,
                ignoresScorerChange,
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
