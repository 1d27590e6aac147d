package io.shunt.cli.cluster;

import io.shunt.api.AuditEvent;
import io.shunt.api.AuditPage;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.client.ShuntClient;
import io.shunt.json.JsonOutput;
import io.shunt.json.ProposalJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt audit}. */
@Command(
        name = "audit",
        description = "Lists the changes of rules, proposals, tokens, scorers, members and settings, newest first.")
public final class AuditCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final int MAX_PAGE_SIZE = 1_000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Option(names = "--limit", paramLabel = "N", defaultValue = "50", description = "0 lists all. Default: 50 events.")
    private int limit;

    @Option(names = "--json", description = "Writes one JSON object on each line.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        if (limit < 0) {
            throw new IllegalArgumentException("--limit=" + limit + ", expected at least 0");
        }
        PrintWriter output = spec.commandLine().getOut();
        var table = new TextTable("AT", "ACTOR", "TYPE", "SUBJECT", "DETAILS");
        AuditPage page = null;
        boolean precedesCompleteTrail = false;
        try (ShuntClient client = connection.createClient()) {
            long remainingCount = limit == 0 ? Long.MAX_VALUE : limit;
            do {
                page = client.getAdmin()
                        .readAuditTrail(
                                page == null ? null : page.cursor(),
                                (int) Math.min(remainingCount, MAX_PAGE_SIZE),
                                TIMEOUT)
                        .join();
                for (AuditEvent event : page.events()) {
                    precedesCompleteTrail |= event.at().isBefore(page.completeSince());
                    if (isJson) {
                        output.println(JsonOutput.format(json -> ProposalJson.writeAuditEvent(json, event)));
                    } else {
                        table.addRow(
                                event.at().truncatedTo(ChronoUnit.SECONDS),
                                event.actor(),
                                event.type(),
                                event.subject(),
                                event.details());
                    }
                }
                remainingCount -= page.events().size();
            } while (page.cursor() != null && remainingCount > 0);
        }
        output.append(isJson ? "" : table.format()).flush();
        if (precedesCompleteTrail) {
            spec.commandLine()
                    .getErr()
                    .printf("Before %s, the trail has only the changes of rules%n", page.completeSince())
                    .flush();
        }
        return 0;
    }
}
