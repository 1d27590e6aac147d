package io.shunt.bench.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.report.Report;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HtmlPageTest {
    @Test
    void poolsSeedsAndNamesTheWorstRun() {
        Map<String, List<RunGroup>> scenarios = RunGroup.groupByScenario(List.of(
                createReport("adaptive", 1, 100, 1_000, 0),
                createReport("static", 1, 100, 1_000, 70),
                createReport("adaptive", 2, 100, 3_000, 6)));
        assertThat(RunGroup.createRows(scenarios.get("<b> scans.rate_per_s=100")))
                .containsExactly(
                        List.of(
                                "(run)",
                                "belt",
                                "adaptive",
                                "2",
                                "4000",
                                "6",
                                "0.15%",
                                "0.2% (seed 2)",
                                "0.2%",
                                "20",
                                "1.500",
                                "0"),
                        List.of(
                                "(run)",
                                "belt",
                                "static",
                                "1",
                                "1000",
                                "70",
                                "7%",
                                "7% (seed 1)",
                                "7%",
                                "20",
                                "1.500",
                                "0"));
    }

    @Test
    void plotsMissRateAgainstLoadOnlyIfTheRatesDiffer() {
        Report first = createReport("adaptive", 1, 100, 1_000, 0);
        assertThat(HtmlPage.render(RunGroup.groupByScenario(List.of(first))))
                .doesNotContain("against load", "NaN", "Infinity");
        assertThat(HtmlPage.render(
                        RunGroup.groupByScenario(List.of(first, createReport("adaptive", 1, 200, 1_000, 5)))))
                .contains("against load");
    }

    @Test
    void escapesTextFromTheReports() {
        assertThat(HtmlPage.render(RunGroup.groupByScenario(List.of(createReport("<b>", 1, 100, 1_000, 1)))))
                .contains("&lt;b&gt;")
                .doesNotContain("<b>");
    }

    private static Report createReport(String policy, long seed, int scanRate, long queryCount, long missCount) {
        var latency = new Report.Percentiles(5, 20, 40, 60);
        double missRate = (double) missCount / queryCount;
        var summary = new Report.ClassSummary(
                queryCount, missCount, missCount, 0, 0, missRate, missRate, 0, 0, latency, Map.of(), 0, Map.of());
        var series = new Report.ClassSeries(
                List.of(queryCount), List.of(missCount), List.of(5.0), List.of(20.0), List.of(60.0));
        return new Report(
                Report.FORMAT_VERSION,
                "<b>",
                policy,
                seed,
                1,
                14,
                Map.of("scans.rate_per_s", Integer.toString(scanRate)),
                List.of(),
                List.of("<b>"),
                Map.of("belt", summary),
                Map.of(),
                Report.Reuse.UNMEASURED,
                1.5,
                0,
                0,
                1,
                latency,
                latency,
                new Report.Cpu(4, 3, 2, 2, 1, 0, Map.of()),
                Map.of(),
                Map.of(),
                new Report.Load(scanRate, 0, 0, 0),
                new Report.Checked(0, 0, 0, 0, null, 0, 0, 0),
                Map.of(),
                Map.of(),
                List.of(),
                List.of(Report.Miss.createUntraced(0, "belt", 1, 1, 0, "", "OVERLOADED", "<b>", "")),
                List.of(new FaultMark(0, 0, "<b>", 0, 1, false, List.of("<b>"))),
                new Report.Series(Map.of("belt", series), List.of(List.of(0.0))),
                List.of());
    }
}
