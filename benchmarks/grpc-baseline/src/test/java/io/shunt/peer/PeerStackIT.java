package io.shunt.peer;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerStackIT {
    @TempDir
    Path directory;

    private final StringWriter errors = new StringWriter();

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void givesRightAnswersUnderFaultsAndRuleChanges(int scoreWaitMicros) throws IOException {
        runBench(
                "--set=cost.score_wait_us=" + scoreWaitMicros,
                """
                --set=faults=[
                {"kind": "pause", "target": {"role": "intake", "count": 1}, "at_s": 2, "for_s": 1.5},
                {"kind": "pause", "target": {"role": "rule", "count": 1}, "at_s": 5, "for_s": 1.5},
                {"kind": "scorer_error", "target": {"rack": 0}, "at_s": 0, "for_s": 2},
                {"kind": "slow_instructions", "target": {"rack": 1}, "factor": 3, "at_s": 3, "for_s": 2},
                {"kind": "connection_stall", "target": {}, "share": 0.02, "delay_ms": 50, "at_s": 0}]""",
                "--set=cluster={\"intake\": 4, \"rule\": 2, \"coordinators\": 1, \"catalog\": 1, \"racks\": 2,"
                        + " \"rtt_ms\": {\"same_rack\": 0.2, \"cross_rack\": 1}}",
                "--set=warmup_s=2",
                "--set=duration_s=7",
                "--set=rules.count=500",
                "--set=rules.hit_rate=0.3",
                "--set=queries[0].deadline_ms=10000",
                "--set=queries[1].deadline_ms=10000");

        assertThat(directory.resolve("report.json")).as(errors.toString()).exists();
        Report report = Json.read(directory.resolve("report.json"), Report.class);
        assertThat(report.policy()).isEqualTo("peer");
        // The peer stack does not order overlapping results by version.
        assertThat(report.violations()).allMatch(violation -> violation.startsWith("P4"));
        assertThat(report.classes().get("belt").rowsAnswered()).isPositive();
        assertThat(report.checked().auditedRows()).isPositive();
    }

    @Test
    void refusesAFaultThatItCannotInject() {
        int exitCode = runBench("--set=faults=[{\"kind\": \"partition\", \"target\": {\"rack\": 0}, \"at_s\": 1}]");

        assertThat(exitCode).isOne();
        assertThat(errors.toString()).contains("fault kind=partition");
    }

    private int runBench(String... options) {
        List<String> arguments = new ArrayList<>(
                List.of("--workload=../../workloads/smoke.json", "--report=" + directory.resolve("report.json")));
        arguments.addAll(List.of(options));
        return PeerStack.createCommandLine()
                .setErr(new PrintWriter(errors, true))
                .execute(arguments.toArray(String[]::new));
    }
}
