package io.shunt.cli.bench;

import static io.shunt.bench.page.Formats.formatShare;

import io.shunt.bench.UpgradeDriver;
import io.shunt.cli.TextTable;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.report.Report;
import java.util.Comparator;
import java.util.List;

/** The misses during each phase of {@code shunt bench --upgrade-to}. A phase counts each second that it overlaps. */
final class UpgradeTable {
    private UpgradeTable() {}

    static String format(List<FaultMark> marks, Report.Series series) {
        var table = new TextTable("PHASE", "SECONDS", "CLASS", "QUERIES", "MISSED", "RATE");
        marks.stream()
                .filter(mark -> UpgradeDriver.PHASE_NAMES.contains(mark.kind()))
                .sorted(Comparator.comparingDouble(FaultMark::startS))
                .forEach(phase -> series.classes().forEach((name, counts) -> {
                    long queryCount = sumCounts(counts.queries(), phase);
                    long missedCount = sumCounts(counts.missed(), phase);
                    table.addRow(
                            phase.kind(),
                            Math.round(phase.endS() - phase.startS()),
                            name,
                            queryCount,
                            missedCount,
                            formatShare((double) missedCount / Math.max(1, queryCount)));
                }));
        return table.format();
    }

    private static long sumCounts(List<Long> countBySecond, FaultMark phase) {
        return countBySecond.stream()
                .limit((long) Math.ceil(phase.endS()))
                .skip((long) phase.startS())
                .mapToLong(Long::longValue)
                .sum();
    }
}
