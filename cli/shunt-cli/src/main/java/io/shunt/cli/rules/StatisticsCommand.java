package io.shunt.cli.rules;

import io.shunt.api.Limits;
import io.shunt.api.Rule;
import io.shunt.api.RuleStatistics;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.cli.TimeOptions;
import io.shunt.cli.history.ParcelCommand;
import io.shunt.client.ShuntClient;
import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "statistics", description = "Counts the distinct screened scans that each rule matched.")
final class StatisticsCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "An RFC 3339 time, or an age such as 5m or 24h. Default: the oldest record.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "Default: now. Both are widened to whole minutes.")
    private @Nullable String to;

    @Option(names = "--unmatched", description = "Lists the active rules that matched no scan instead.")
    private boolean listsUnmatched;

    @Override
    public Integer call() throws IOException {
        Instant now = Instant.now();
        Instant fromTime = from == null ? null : TimeOptions.parseTime("--from", from, now);
        Instant toTime = to == null ? null : TimeOptions.parseTime("--to", to, now);
        var table = new TextTable("RULE", "MODE", "SCANS");
        RuleStatistics statistics;
        try (ShuntClient client = connection.createClient()) {
            statistics = client.getRuleStatistics(fromTime, toTime, Limits.MAX_DEADLINE)
                    .join();
            if (listsUnmatched) {
                for (Rule rule : client.getRules(Catalog.TIMEOUT).join().rules()) {
                    if (!statistics.hasMatch(rule.id())) {
                        table.addRow(rule.id(), rule.mode().name().toLowerCase(Locale.ROOT), 0);
                    }
                }
            } else {
                addCounts(statistics.ruleCounts(), "enforce", table);
                addCounts(statistics.shadowRuleCounts(), "shadow", table);
            }
        }
        spec.commandLine().getOut().append(table.format()).flush();
        if (statistics.isEstimated() && !listsUnmatched) {
            spec.commandLine().getErr().println("shunt: the largest counts are estimates");
        }
        statistics.gaps().forEach(gap -> ParcelCommand.printGap(spec, gap));
        return 0;
    }

    private static void addCounts(Map<String, Long> counts, String mode, TextTable table) {
        counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .forEach(entry -> table.addRow(entry.getKey(), mode, entry.getValue()));
    }
}
