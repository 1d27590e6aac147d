package io.shunt.cli.query;

import io.shunt.cli.TimeOptions;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a recall and a recall job share. */
final class RecallOptions {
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

    @Nullable
    Instant findFrom(Instant now) {
        return from == null ? null : TimeOptions.parseTime("--from", from, now);
    }

    @Nullable
    Instant findTo(Instant now) {
        return to == null ? null : TimeOptions.parseTime("--to", to, now);
    }

    @Nullable
    List<String> findStations() {
        return stations;
    }

    boolean ignoresScorerChange() {
        return ignoresScorerChange;
    }
}
