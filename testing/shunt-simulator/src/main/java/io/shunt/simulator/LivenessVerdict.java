package io.shunt.simulator;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.workload.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Judges the misses of the liveness window. Each is a failure, except the timeout or refusal of a lookback sweep while
 * required joins exceeded the capacity of the join workers. Of misses that overlap, only the first is excused.
 */
record LivenessVerdict(List<String> failures, List<String> excusedMisses) {
    /** Above this join load, no schedule meets every deadline. */
    private static final double MAX_FEASIBLE_JOIN_LOAD = 1;

    private static final Set<String> OVERLOAD_CODES =
            Set.of(ErrorCode.DEADLINE_EXCEEDED.name(), ErrorCode.OVERLOADED.name());

    static LivenessVerdict judgeReport(Report report, JoinLedger ledger) {
        Report.WindowSummary window = requireNonNull(report.windows().get(RandomWorkload.LIVENESS_WINDOW));
        return judgeMisses(
                window.classes().values().stream()
                        .mapToLong(Report.ClassSummary::missed)
                        .sum(),
                report.misses().stream()
                        .filter(miss -> miss.atS() >= window.atS())
                        .toList(),
                miss -> ledger.computeJoinLoad(
                        Math.round(miss.atS() * 1e9), Math.round(miss.atS() * 1e9 + miss.deadlineMs() * 1e6)));
    }

    /** A report lists a limited number of its {@code missCount} misses. The others are never excused. */
    static LivenessVerdict judgeMisses(
            long missCount, List<Report.Miss> listedMisses, ToDoubleFunction<Report.Miss> computeJoinLoad) {
        List<String> excusedMisses = new ArrayList<>();
        List<Report.Miss> infeasibleMisses = new ArrayList<>();
        String lastFailure = "not listed";
        for (Report.Miss miss : listedMisses) {
            if (!miss.queryClass().equals(RandomWorkload.LOOKBACK_CLASS) || !OVERLOAD_CODES.contains(miss.code())) {
                lastFailure = miss.toString();
                continue;
            }
            double joinLoad = computeJoinLoad.applyAsDouble(miss);
            String description = String.format(Locale.ROOT, "%s at join_load=%.2f", miss, joinLoad);
            // The joins of a sweep that missed raise the load of its neighbors, which might have fitted without it.
            if (joinLoad > MAX_FEASIBLE_JOIN_LOAD
                    && infeasibleMisses.stream().noneMatch(other -> overlaps(miss, other))) {
                infeasibleMisses.add(miss);
                excusedMisses.add(description);
            } else {
                lastFailure = description;
            }
        }
        long failedCount = missCount - excusedMisses.size();
        return new LivenessVerdict(
                failedCount == 0
                        ? List.of()
                        : List.of("liveness: %d queries missed after the faults ended; the last is %s"
                                .formatted(failedCount, lastFailure)),
                excusedMisses);
    }

    private static boolean overlaps(Report.Miss first, Report.Miss second) {
        return first.atS() < second.atS() + second.deadlineMs() / 1e3
                && second.atS() < first.atS() + first.deadlineMs() / 1e3;
    }
}
