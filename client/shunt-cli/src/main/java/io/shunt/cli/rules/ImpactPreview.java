package io.shunt.cli.rules;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ResultRow;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.RuleSet;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.cli.TextTable;
import io.shunt.json.ResultJson;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleIndex;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Shows which recently stored scans would get another verdict after a change. */
final class ImpactPreview {
    /** A sweep scores and joins every row on the cluster, so the window stops growing at this many. */
    private static final int TARGET_SCAN_COUNT = 5_000;

    private static final int MAX_LISTED_SCAN_COUNT = 50;

    /** The first window extends this far into the future, for scanners whose clocks are ahead. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

    private final List<ResultRow> rows = new ArrayList<>();
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private Instant coveredFrom = now.plus(CLOCK_TOLERANCE);

    private ImpactPreview() {}

    static void print(Catalog catalog, RuleSet active, RuleDiff diff, PrintWriter output) {
        ImpactPreview preview = new ImpactPreview();
        try {
            preview.sweepRecentScans(catalog);
        } catch (ShuntException e) {
            output.println("Could not read all recent scans: " + e.getCode() + ": " + e.getMessage());
            if (preview.rows.isEmpty()) {
                return;
            }
        }
        preview.printChangedVerdicts(catalog.getScorerNames(), active, diff, output);
    }

    /** Sweeps backwards from now in growing windows. */
    private void sweepRecentScans(Catalog catalog) {
        // The margin keeps the last window inside retention while the earlier ones run.
        Instant oldest = now.minus(catalog.getScanRetention().multipliedBy(9).dividedBy(10));
        for (long ageSeconds = 1; rows.size() < TARGET_SCAN_COUNT && coveredFrom.isAfter(oldest); ageSeconds *= 2) {
            Instant from = Collections.max(List.of(oldest, now.minusSeconds(ageSeconds)));
            rows.addAll(catalog.sweep(new SweepRequest(
                            from,
                            coveredFrom,
                            /* stations= */ null,
                            /* where= */ null,
                            /* includeAll= */ true,
                            Catalog.TIMEOUT,
                            /* explain= */ false,
                            /* includeScans= */ true))
                    .rows());
            coveredFrom = from;
        }
    }

    private void printChangedVerdicts(List<String> scorerNames, RuleSet active, RuleDiff diff, PrintWriter output) {
        RuleIndex indexBefore = RuleIndex.build(active.rules(), scorerNames);
        RuleIndex indexAfter = indexBefore.apply(diff.getUpserts(), diff.getDeletedIds());
        TextTable table = new TextTable("PARCEL", "SCANNED", "BEFORE", "AFTER");
        int changedCount = 0;
        for (ResultRow row : rows) {
            Scan scan = requireNonNull(row.scan());
            int[] scores = scorerNames.stream()
                    .mapToInt(name -> requireNonNull(row.scores().get(name)))
                    .toArray();
            Match before = indexBefore.match(scan, scores);
            Match after = indexAfter.match(scan, scores);
            if (before.verdict() != after.verdict() && ++changedCount <= MAX_LISTED_SCAN_COUNT) {
                table.addRow(scan.parcel(), scan.scannedAt(), formatMatch(before), formatMatch(after));
            }
        }
        output.printf("%d of %d scans since %s would change verdict%n", changedCount, rows.size(), coveredFrom);
        if (changedCount > 0) {
            output.print(table.format() + (changedCount > MAX_LISTED_SCAN_COUNT ? "...\n" : ""));
        }
    }

    /** Returns, for example, {@code block (ivory, horn)}. */
    static String formatMatch(Match match) {
        String verdict = ResultJson.formatVerdict(match.verdict());
        return match.ruleIds().isEmpty() ? verdict : verdict + " (" + String.join(", ", match.ruleIds()) + ")";
    }
}
