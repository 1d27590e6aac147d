package io.shunt.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.SweepRequest;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TimeOptions;
import io.shunt.client.ShuntClient;
import io.shunt.json.JsonInput;
import io.shunt.rules.format.RuleJson;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt sweep}. */
@Command(name = "sweep", description = "Screens the stored scans of a time range against the active rules.")
public final class SweepCommand implements Callable<Integer> {
    private enum Include {
        FLAGGED,
        ALL
    }

    @Option(
            names = "--from",
            paramLabel = "TIME",
            required = true,
            description = "The inclusive start: an RFC 3339 time, or an age such as 90s, 5m or 1h.")
    private String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The exclusive end, in the same form. Default: none.")
    private @Nullable String to;

    @Option(names = "--station", paramLabel = "ID", split = ",", description = "Stations to read. Default: all.")
    private @Nullable List<String> stations;

    @Option(
            names = "--where",
            paramLabel = "JSON",
            description = "A rule's conditions that filter the scans, such as '{\"origin\": \"GB\"}'.")
    private @Nullable String where;

    @Option(names = "--include", paramLabel = "flagged|all", description = "Which rows to list. Default: flagged.")
    private Include include = Include.FLAGGED;

    @Option(
            names = "--scorer-digest",
            paramLabel = "DIGEST",
            description =
                    "Scores with this version from shunt scorers status. The verdicts of an inactive one are not recorded.")
    private @Nullable String scorerDigest;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private QueryOptions options;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        Instant now = Instant.now();
        SweepRequest request = new SweepRequest(
                TimeOptions.parseTime("--from", from, now),
                // A scanner's clock can be ahead of this machine's.
                to == null ? Instant.MAX : TimeOptions.parseTime("--to", to, now),
                stations,
                where == null
                        ? null
                        : JsonInput.readDocument(
                                new ByteArrayInputStream(where.getBytes(UTF_8)), RuleJson::readConditions),
                include == Include.ALL,
                options.getDeadline(),
                options.isExplained(),
                /* includeScans= */ false,
                options.getOnScoreError(),
                options.hasMatchDetails(),
                scorerDigest);
        try (ShuntClient client = connection.createClient()) {
            QueryOptions.awaitConnection(client);
            options.printResult(
                    spec.commandLine().getOut(), client.sweep(request).join(), null);
        }
        return 0;
    }
}
