package io.shunt.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlinkStackIT {
    @TempDir
    Path directory;

    private final StringWriter errors = new StringWriter();

    @Test
    void givesRightAnswersUnderFaultsAndRuleChanges() throws IOException {
        runBench(
                "screens-only",
                """
                --set=faults=[
                {"kind": "pause", "target": {"role": "intake"}, "at_s": 1, "for_s": 1},
                {"kind": "kill", "target": {"role": "rule", "count": 1}, "at_s": 3, "restart_after_s": 1, "disk": "empty"}]""",
                "--set=cluster={\"intake\": 1, \"rule\": 2, \"coordinators\": 1, \"catalog\": 1, \"racks\": 2}",
                "--set=warmup_s=1",
                "--set=duration_s=7",
                "--set=scans.rate_per_s=200",
                "--set=rules={\"count\": 500, \"hit_rate\": 0.3, \"change_every_s\": 2, \"rules_per_change\": 20}",
                "--set=queries[0].deadline_ms=10000");

        assertThat(directory.resolve("report.json")).as(errors.toString()).exists();
        Report report = Json.read(directory.resolve("report.json"), Report.class);
        assertThat(report.policy()).isEqualTo("flink-chained");
        // Flink orders no result after an acknowledgement or another result.
        assertThat(report.violations()).allMatch(violation -> violation.matches("P[34].*"));
        assertThat(report.classes().get("belt").rowsAnswered()).isPositive();
        assertThat(report.warnings()).noneMatch(warning -> warning.contains("did not finish"));
    }

    @Test
    void refusesAWorkloadWithSweeps() {
        assertThat(runBench("smoke")).isOne();
        assertThat(errors.toString()).contains("type=sweep");
    }

    private int runBench(String workload, String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                "--workload=../../workloads/" + workload + ".json", "--report=" + directory.resolve("report.json")));
        arguments.addAll(List.of(options));
        return FlinkStack.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(arguments.toArray(String[]::new));
    }
}
