package io.shunt.cli.history;

import io.shunt.api.DecisionHistory;
import io.shunt.api.Limits;
import io.shunt.api.ParcelHistory;
import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.cli.TimeOptions;
import io.shunt.client.ShuntClient;
import io.shunt.json.DecisionJson;
import io.shunt.json.JsonOutput;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code shunt parcel}. */
@Command(
        name = "parcel",
        description = "Prints a parcel's retained scans and verdicts as JSON, with what could not be searched.")
public final class ParcelCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ConnectionOptions connection;

    @Parameters(paramLabel = "PARCEL", description = "The exact value of the scan's parcel field.")
    private String parcel;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Omits earlier scans and decisions: an RFC 3339 time, or an age such as 90s, 5m or 1h.")
    private @Nullable String from;

    @Override
    public Integer call() throws IOException {
        Instant fromTime = from == null ? null : TimeOptions.parseTime("--from", from, Instant.now());
        ParcelHistory history;
        try (ShuntClient client = connection.createClient()) {
            history = client.findParcel(parcel, fromTime, Limits.MAX_DEADLINE).join();
        }
        spec.commandLine().getOut().println(JsonOutput.format(json -> {
            json.writeStartObject();
            DecisionJson.writeScansAndGaps(json, history);
            JsonOutput.writeArray(json, "decisions", history.decisions(), DecisionJson::writeDecision);
            json.writeEndObject();
        }));
        history.gaps().forEach(gap -> printGap(spec, gap));
        return 0;
    }

    /** Warns of {@code gap} on standard error. */
    public static void printGap(CommandSpec spec, DecisionHistory.Gap gap) {
        printGap(spec, gap, "was not searched");
    }

    /** Like {@link #printGap(CommandSpec, DecisionHistory.Gap)}, with {@code problem} after the gap's source. */
    public static void printGap(CommandSpec spec, DecisionHistory.Gap gap, String problem) {
        String description = "%s %s%s%s: %s"
                .formatted(
                        gap.coordinator(),
                        problem,
                        gap.from() == null ? "" : " from " + gap.from(),
                        gap.to() == null ? "" : " up to " + gap.to(),
                        gap.reason());
        spec.commandLine().getErr().println("shunt: warning: " + TextTable.escapeText(description));
    }
}
