package io.shunt.cli.query;

import io.shunt.api.Explanation;
import io.shunt.api.Explanation.Attempt;
import io.shunt.api.Explanation.Revision;
import io.shunt.cli.TextTable;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Draws a query's attempts and plan revisions as ASCII text. */
public final class TimelineRenderer {
    private static final int BAR_WIDTH = 32;
    private static final int MAX_ROUTINE_ATTEMPT_COUNT = 12;

    private TimelineRenderer() {}

    /**
     * Returns the lines, each with its line break. Of the attempts that completed as first planned, only those that
     * ended last are shown, because a wide sweep has hundreds.
     */
    public static String renderTimeline(Explanation explanation) {
        StringBuilder text = new StringBuilder();
        text.append(TextTable.escapeText("Plan: " + explanation.logicalPlan())).append('\n');
        appendReuse(text, explanation.reuse());
        text.append("Ran on %s for %s of %s ms; %s\n\n"
                .formatted(
                        explanation.coordinator(),
                        formatMillis(explanation.elapsedMs()),
                        formatMillis(explanation.deadlineMs()),
                        explanation.pinnedMs() < 0
                                ? "no rule version was pinned"
                                : "rule version pinned at " + formatMillis(explanation.pinnedMs()) + " ms"));
        List<Attempt> attempts = selectAttempts(explanation.attempts());
        String axis = "0 to " + formatMillis(explanation.elapsedMs()) + " ms";
        TextTable table = new TextTable("#", "OPERATOR", "NODE", "ROWS", axis, "MS/EST", "CPU/EST", "OUTCOME");
        attempts.forEach(attempt -> addAttempt(table, attempt, explanation));
        text.append(table.format());
        int omittedCount = explanation.attempts().size() - attempts.size();
        if (omittedCount > 0) {
            text.append(omittedCount).append(" more attempts completed as planned.\n");
        }
        text.append("(- waiting, = replying, | replan; ROWS is committed/assigned)\n\n");
        explanation.revisions().forEach(revision -> appendRevision(text, revision));
        text.append(PlanRenderer.renderPlans(explanation.plans()));
        return text.toString();
    }

    private static void appendReuse(StringBuilder text, Explanation.Reuse reuse) {
        if (!reuse.equals(Explanation.Reuse.NONE)) {
            text.append("Reused verdicts: %d cached, %d rebased, %d from running queries; scores alone: %d\n"
                    .formatted(
                            reuse.cachedRowCount(),
                            reuse.rebasedRowCount(),
                            reuse.sharedRowCount(),
                            reuse.scoreHitCount()));
        }
    }

    private static List<Attempt> selectAttempts(List<Attempt> attempts) {
        Predicate<Attempt> isRoutine =
                attempt -> attempt.revision() == 0 && attempt.outcome().equals("completed");
        Stream<Attempt> lastRoutine = attempts.stream()
                .filter(isRoutine)
                .sorted(Comparator.comparingDouble(Attempt::endMs).reversed())
                .limit(MAX_ROUTINE_ATTEMPT_COUNT);
        return Stream.concat(attempts.stream().filter(isRoutine.negate()), lastRoutine)
                .sorted(Comparator.comparingDouble(Attempt::startMs).thenComparingInt(Attempt::id))
                .toList();
    }

    private static void addAttempt(TextTable table, Attempt attempt, Explanation explanation) {
        double spanMs = explanation.elapsedMs();
        double endMs = attempt.endMs() < attempt.startMs() ? Math.max(spanMs, attempt.startMs()) : attempt.endMs();
        char[] bar = " ".repeat(BAR_WIDTH).toCharArray();
        explanation.revisions().stream().skip(1).forEach(revision -> bar[findColumn(revision.atMs(), spanMs)] = '|');
        for (int column = findColumn(attempt.startMs(), spanMs); column <= findColumn(endMs, spanMs); column++) {
            bar[column] =
                    attempt.firstReplyMs() >= 0 && column >= findColumn(attempt.firstReplyMs(), spanMs) ? '=' : '-';
        }
        table.addRow(
                attempt.id(),
                attempt.operator(),
                attempt.node(),
                attempt.committedRowCount() + "/" + attempt.rowCount(),
                "[" + new String(bar) + "]",
                formatMillis(endMs - attempt.startMs()) + "/" + formatMillis(attempt.estimatedMs()),
                formatMillis(attempt.actualCpuMs()) + "/" + formatMillis(attempt.estimatedCpuMs()),
                attempt.outcome());
    }

    private static void appendRevision(StringBuilder text, Revision revision) {
        String heading = "Revision %d at %s ms, %s"
                .formatted(revision.index(), formatMillis(revision.atMs()), revision.trigger());
        text.append(TextTable.escapeText(revision.reason().isEmpty() ? heading : heading + ": " + revision.reason()))
                .append('\n');
        revision.rewrites()
                .forEach(rewrite ->
                        text.append("  ").append(TextTable.escapeText(rewrite)).append('\n'));
        if (!revision.replacedAttempts().isEmpty()) {
            text.append("  replaced attempts %s, kept %d finished rows\n"
                    .formatted(revision.replacedAttempts(), revision.keptRowCount()));
        }
    }

    private static int findColumn(double atMs, double spanMs) {
        return Math.clamp((long) (atMs / spanMs * BAR_WIDTH), 0, BAR_WIDTH - 1);
    }

    private static String formatMillis(double millis) {
        return String.format(Locale.ROOT, millis < 100 ? "%.1f" : "%.0f", millis);
    }
}
