package io.shunt.cli.rules;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.cli.MatchText;
import io.shunt.cli.TextTable;
import io.shunt.json.ResultJson;
import io.shunt.rules.RuleDiff;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Shows which recently stored scans would get another verdict after a change. */
final class ImpactPreview {
    /** A broad rule makes the cluster score and join most rows, so the window stops growing after this time. */
    private static final Duration TARGET_DURATION = Duration.ofSeconds(1);

    /** With fewer scans, the time goes to sending the change, and a longer window costs no more. */
    private static final int MIN_SCAN_COUNT = 1_000;

    private static final int MAX_LISTED_SCAN_COUNT = 50;

    private final List<ResultRow> rows = new ArrayList<>();
    private final Function<BiFunction<Long, Duration, RecallRequest>, QueryResult> recall;
    private final InstantSource clock;
    private final Instant now;
    private final Instant retainedFrom;

    /** Null until the first window has been read. That has no end, because scanners' clocks can be ahead. */
    private @Nullable Instant coveredFrom;

    private long scanCount;

    ImpactPreview(
            Function<BiFunction<Long, Duration, RecallRequest>, QueryResult> recall,
            Duration retention,
            InstantSource clock) {
        this.recall = recall;
        this.clock = clock;
        now = clock.instant().truncatedTo(ChronoUnit.SECONDS);
        retainedFrom = now.minus(retention);
    }

    /** Throws {@link ShuntException} if a recall fails, after printing the result of the earlier ones. */
    void print(RuleDiff diff, PrintWriter output) {
        try {
            recallRecentScans(diff);
        } catch (ShuntException e) {
            throw new ShuntException(e.getCode(), "the preview is incomplete: " + e.getMessage());
        } finally {
            if (coveredFrom != null) {
                printChangedVerdicts(output);
            }
        }
    }

    /** Recalls backwards from now in growing windows. */
    private void recallRecentScans(RuleDiff diff) {
        var proposal = new RuleChange(diff.getUpserts(), diff.getDeletedIds(), false, "", null, null, false);
        Instant endTime = clock.instant().plus(TARGET_DURATION);

        // A window that starts earlier could leave the retention while the others run, so it gets no start.
        long maxAgeSeconds = Duration.between(retainedFrom, now).toSeconds() / 2;
        for (long ageSeconds = 1;
                !retainedFrom.equals(coveredFrom)
                        && (scanCount < MIN_SCAN_COUNT || clock.instant().isBefore(endTime));
                ageSeconds *= 4) {
            Instant from = ageSeconds > maxAgeSeconds ? null : now.minusSeconds(ageSeconds);
            try {
                recallWindow(proposal, from);
            } catch (ShuntException e) {
                if (from == null || e.getCode() != ErrorCode.OUTSIDE_RETENTION) {
                    throw e;
                }
                // An earlier, shorter retention has purged the start of the window, so no older scan is stored.
                recallWindow(proposal, /* from= */ null);
            }
        }
    }

    private void recallWindow(RuleChange proposal, @Nullable Instant from) {
        QueryResult result = recall.apply((activeVersion, timeout) -> new RecallRequest(
                activeVersion,
                from,
                coveredFrom,
                /* stations= */ null,
                timeout,
                /* explain= */ false,
                /* includeScans= */ true,
                OnScoreError.FAIL,
                proposal));
        rows.addAll(result.rows());
        scanCount += result.rowCount();
        coveredFrom = from == null ? retainedFrom : from;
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
        if (!retainedFrom.equals(coveredFrom)) {
            output.printf("Not previewed: the stored scans from %s to %s%n", retainedFrom, coveredFrom);
        }
    }

    /** Returns, for example, {@code block (ivory, horn)}. */
    static String formatMatch(Match match) {
        String verdict = ResultJson.formatVerdict(match.verdict());
        String rules = MatchText.formatRules(match);
        return rules.isEmpty() ? verdict : verdict + " (" + rules + ")";
    }
}
