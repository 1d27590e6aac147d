package io.shunt.cli.rules;

import static java.util.Objects.requireNonNull;

import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.RuleSet;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.cli.TextTable;
import io.shunt.json.ResultJson;
import io.shunt.rules.RuleDiff;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Shows which recently stored scans would get another verdict after a change. */
final class ImpactPreview {
    /** A broad rule makes the cluster score and join most rows, so the window stops growing after this time. */
    private static final Duration TARGET_DURATION = Duration.ofSeconds(1);

    private static final int MAX_LISTED_SCAN_COUNT = 50;

    /** The first window extends this far into the future, for scanners whose clocks are ahead. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

    private final List<ResultRow> rows = new ArrayList<>();
    private final Instant now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private Instant coveredFrom = now.plus(CLOCK_TOLERANCE);

    private long scanCount;

    private ImpactPreview() {}

    static void print(Catalog catalog, RuleSet active, RuleDiff diff, PrintWriter output) {
        ImpactPreview preview = new ImpactPreview();
        try {
            preview.recallRecentScans(catalog, active.version(), diff);
        } catch (ShuntException e) {
            output.println("Could not read all recent scans: " + e.getCode() + ": " + e.getMessage());
            if (preview.scanCount == 0) {
                return;
            }
        }
        preview.printChangedVerdicts(output);
    }

    /** Recalls backwards from now in growing windows. */
    private void recallRecentScans(Catalog catalog, long activeVersion, RuleDiff diff) {
        var proposal = new RuleChange(diff.getUpserts(), diff.getDeletedIds(), false, "", null, null, false);
        long endNanos = System.nanoTime() + TARGET_DURATION.toNanos();

        // The margin keeps the last window inside retention while the earlier ones run.
        Instant oldest = now.minus(catalog.getScanRetention().multipliedBy(9).dividedBy(10));
        for (long ageSeconds = 1; System.nanoTime() < endNanos && coveredFrom.isAfter(oldest); ageSeconds *= 4) {
            Instant from = Collections.max(List.of(oldest, now.minusSeconds(ageSeconds)));
            QueryResult result = catalog.recall(new RecallRequest(
                    activeVersion,
                    from,
                    coveredFrom,
                    /* stations= */ null,
                    Catalog.TIMEOUT,
                    /* explain= */ false,
                    /* includeScans= */ true,
                    OnScoreError.FAIL,
                    proposal));
            rows.addAll(result.rows());
            scanCount += result.rowCount();
            coveredFrom = from;
        }
    }

    private void printChangedVerdicts(PrintWriter output) {
        TextTable table = new TextTable("PARCEL", "SCANNED", "BEFORE", "AFTER");
        int changedCount = 0;
        for (ResultRow row : rows) {
            Verdict before = requireNonNull(row.previousVerdict());
            if (before != row.verdict() && ++changedCount <= MAX_LISTED_SCAN_COUNT) {
                table.addRow(
                        row.parcel(),
                        requireNonNull(row.scan()).scannedAt(),
                        ResultJson.formatVerdict(before),
                        formatMatch(new Match(row.verdict(), row.ruleIds())));
            }
        }
        output.printf("%d of %d scans since %s would change verdict%n", changedCount, scanCount, coveredFrom);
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
