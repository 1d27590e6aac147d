package io.shunt.workload.report;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.checker.CheckResult;
import io.shunt.checker.CheckerSettings;
import io.shunt.checker.ClientClocks;
import io.shunt.checker.HistoryChecker;
import io.shunt.checker.SweepCoverage;
import io.shunt.checker.Violation;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import io.shunt.workload.profile.TimeProfiler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the histories of a run against P1 to P8, and builds its {@link Report}. */
public final class ReportBuilder {
    private static final double MIN_REQUIRED_SHARE = 0.25;
    /** Covers a load generator that is behind its schedule, beyond the age of the rows that sweeps select. */
    private static final long LOOKBACK_MARGIN_NANOS = SECONDS.toNanos(10);

    /**
     * How exact the recorded times are.
     *
     * @param clocks client 0 is the control client, and the load clients follow in order
     * @param signalDelay how long after its mark a pause or a kill certainly has taken effect, on any host's clock
     * @param deadlineGrace how long the process that records a history can stall
     */
    public record Tolerances(ClientClocks clocks, Duration signalDelay, Duration deadlineGrace) {}

    private final ScanGenerator generator;
    private final Workload workload;
    private final List<FaultMark> faults;
    private final boolean reusesResults;
    private final ControlHistory control;
    private final QueryStatistics statistics;
    private final CheckResult loadCheck;
    private final CheckResult auditCheck;

    /**
     * Replays and checks the histories.
     *
     * @param controlHistory the events of the {@link io.shunt.workload.load.ControlDriver}
     * @param loadHistories the events of each {@link io.shunt.workload.load.LoadDriver}
     * @param faults episodes that certainly were applied
     * @param reusesResults whether the scores and the verdict of a row may serve several queries
     */
    public ReportBuilder(
            ScanGenerator generator,
            Iterator<Event> controlHistory,
            List<? extends Iterator<Event>> loadHistories,
            List<FaultMark> faults,
            Tolerances tolerances,
            boolean reusesResults) {
        this.reusesResults = reusesResults;
        this.generator = generator;
        this.faults = faults;
        workload = generator.getWorkload();
        List<Event> controlEvents = new ArrayList<>();
        controlHistory.forEachRemaining(controlEvents::add);
        control = new ControlHistory(generator, controlEvents);
        long lookbackNanos = computeLookbackNanos();
        statistics = new QueryStatistics(generator, lookbackNanos, reusesResults);
        HistoryChecker checker = createChecker(tolerances, lookbackNanos);
        HistoryChecker auditChecker = createChecker(tolerances, Workload.FOREVER_NANOS);
        new HistoryReplay(generator, control, checker, auditChecker, statistics).replay(controlEvents, loadHistories);
        statistics.finish();
        loadCheck = checker.finish();
        auditCheck = auditChecker.finish();
    }

    /**
     * Returns the report of what the clients saw, which {@link Measurements#completeReport} completes. Until
     * then, it lists every miss.
     *
     * @param settings the options of the run besides its policy, such as tuning parameters
     */
    public Report build(String policy, Map<String, String> settings) {
        Report.WindowSummary run = statistics.run.createSummary();
        Map<String, Report.WindowSummary> windows = new LinkedHashMap<>();
        statistics.windows.forEach((name, window) -> windows.put(name, window.createSummary()));
        Map<String, String> allSettings = new TreeMap<>(settings);
        if (reusesResults) {
            allSettings.put("reuse", "on");
        }
        List<Report.Change> changes = control.describeChanges();
        var acknowledgements = new Durations(3);
        changes.stream()
                .map(Report.Change::ackMs)
                .filter(Objects::nonNull)
                .forEach(millis -> acknowledgements.add((long) (millis * 1e6)));
        return new Report(
                Report.FORMAT_VERSION,
                workload.name(),
                policy,
                workload.seed(),
                workload.durationNanos() / 1e9,
                workload.cluster().getNodes().size(),
                allSettings,
                Stream.concat(loadCheck.violations().stream(), auditCheck.violations().stream())
                        .map(Violation::toString)
                        .toList(),
                createWarnings(),
                run.classes(),
                windows,
                statistics.run.describeReuse(reusesResults),
                run.workRatio(),
                statistics.replanCount,
                run.unconfirmedStoreRate(),
                statistics.missCount == 0
                        ? 1
                        : ClassStatistics.computeShare(statistics.promptErrorCount, statistics.missCount),
                acknowledgements.getPercentiles(),
                statistics.sendLags.getPercentiles(),
                new Report.Cpu(0, 0, run.offeredCpuS(), statistics.run.getAnsweredCpuSeconds(), 0, 0, Map.of()),
                Map.of(),
                Map.of(),
                new Report.Load(
                        workload.scans().ratePerSecond(),
                        statistics.scanCount,
                        ClassStatistics.computeShare(statistics.flaggedRowCount, statistics.screenedRowCount),
                        0),
                new Report.Checked(
                        loadCheck.checkedQueryCount(),
                        loadCheck.checkedRowCount(),
                        loadCheck.sweepCoverage().selectedRowCount(),
                        loadCheck.sweepCoverage().requiredRowCount(),
                        computeRequiredShare(),
                        statistics.laggedRowCount,
                        auditCheck.checkedRowCount() - statistics.laggedRowCount,
                        loadCheck.violationCount() + auditCheck.violationCount()),
                Map.of(),
                Map.of(),
                changes,
                statistics.misses.stream()
                        .sorted(Comparator.comparingDouble(Report.Miss::atS))
                        .toList(),
                List.of(),
                new Report.Series(statistics.run.mapClasses(ClassStatistics::createSeries), List.of()),
                List.of());
    }

    private List<String> createWarnings() {
        List<String> warnings = new ArrayList<>();
        double sendLagMs = statistics.sendLags.getPercentiles().p999();
        if (sendLagMs > TimeProfiler.MAX_SEND_LAG_MS) {
            warnings.add("send_lag_ms.p999=%s exceeds %s: latencies and misses include the load generator's lag"
                    .formatted(sendLagMs, TimeProfiler.MAX_SEND_LAG_MS));
        }
        if (loadCheck.checkedQueryCount() == 0) {
            warnings.add("no query has a result, so the checker compared nothing");
        }

        Double requiredShare = computeRequiredShare();
        if (requiredShare != null && requiredShare < MIN_REQUIRED_SHARE) {
            warnings.add(String.format(
                    Locale.ROOT,
                    "checked.required_share=%.3f is below %s: this run has not checked the completeness of its sweeps",
                    requiredShare,
                    MIN_REQUIRED_SHARE));
        }
        return warnings;
    }

    private @Nullable Double computeRequiredShare() {
        SweepCoverage coverage = loadCheck.sweepCoverage();
        return coverage.selectedRowCount() == 0
                ? null
                : (double) coverage.requiredRowCount() / coverage.selectedRowCount();
    }

    private long computeLookbackNanos() {
        double sweptNanos = workload.queries().stream()
                .mapToDouble(query -> query instanceof Workload.SweepClass sweep
                        ? sweep.lagNanos().high() + sweep.windowNanos().high()
                        : 0)
                .max()
                .orElse(0);
        return (long) (sweptNanos + workload.scans().resendAfterNanos().high())
                + workload.getMaxDeadlineNanos()
                + LOOKBACK_MARGIN_NANOS;
    }

    private HistoryChecker createChecker(Tolerances tolerances, long lookbackNanos) {
        var checker = new HistoryChecker(
                new CheckerSettings(
                        generator.getScorers(),
                        generator.getOnDemandScorers(),
                        tolerances.clocks(),
                        Duration.ofNanos(lookbackNanos),
                        tolerances.deadlineGrace(),
                        workload.clients().clientInterface() == Workload.ClientInterface.JAVA),
                control.getChanges(),
                CatalogOutages.find(workload, faults, tolerances.signalDelay().toNanos()));
        checker.expectScorerActivations(workload.cost().scorerActivationNanos().size());
        return checker;
    }
}
