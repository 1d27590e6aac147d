package io.shunt.cli.bench;

import static io.shunt.cli.TestCluster.createCommandProcess;
import static io.shunt.cli.TestCluster.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import io.shunt.cli.TestCluster.CommandResult;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchCommandIT {
    private static final String WORKLOAD = "src/test/resources/io/shunt/cli/bench/every-fault.json";
    private static final Duration TIMEOUT = Duration.ofMinutes(4);

    @TempDir
    private Path directory;

    @Test
    void findsNoViolationUnderEveryKindOfFault() throws IOException {
        Path reportFile = directory.resolve("report.json");

        CommandResult result = runCommand(
                "bench", "--workload", WORKLOAD, "--report", reportFile.toString(), "--check-decisions", "--traces");

        assertThat(result.exitCode()).as(result.errors()).isZero();
        assertThat(result.errors()).containsPattern("compared [1-9]\\d+ verdicts with the decision feed");
        Report report = Json.read(reportFile, Report.class);
        assertThat(report.violations()).isEmpty();
        assertThat(report.warnings()).allMatch(warning -> warning.startsWith("send_lag_ms"));
        assertThat(report.faults().stream().map(FaultMark::kind).distinct()).hasSize(8);
        assertThat(report.classes().get("belt").rowsAnswered()).isPositive();
        assertThat(report.checked().auditedRows()).isPositive();
        assertThat(report.checked().laggedRows()).isPositive();
        assertThat(report.cpuS().standIn())
                .isPositive()
                .isLessThan(report.cpuS().total());

        assertThat(result.output()).contains("Where the time went in run");
        Path htmlFile = directory.resolve("report.html");
        assertThat(runCommand("report", reportFile.toString(), "--html", htmlFile.toString())
                        .output())
                .contains("every-fault", "crashes");
        assertThat(htmlFile).content().contains("Busy cores in each rack");
    }

    @Test
    void measuresStandInsInScorerProcesses() throws IOException {
        Path reportFile = directory.resolve("report.json");
        CommandResult result = runCommand(
                "bench",
                "--workload=" + WORKLOAD,
                "--report=" + reportFile,
                "--reuse=off",
                "--set=cluster={\"intake\": 1, \"rule\": 1, \"coordinators\": 1, \"catalog\": 1}",
                "--set=cost={\"score_us\": 5000, \"scorer_process\": true, \"second_scorer\": {\"needed_share\": 0.5}}",
                "--set=queries=[{\"class\": \"belt\", \"type\": \"screen\", \"deadline_ms\": 5000}]",
                "--set=scans={\"rate_per_s\": 40}",
                "--set=faults=[]",
                "--set=duration_s=4");

        assertThat(result.exitCode()).as(result.errors()).isZero();
        Report report = Json.read(reportFile, Report.class);
        assertThat(report.counters())
                .containsKey("stand_in_process_cpu_nanos_total")
                .doesNotContainKey("stand_in_cpu_nanos_total");
        assertThat(report.cpuS().standIn())
                .isPositive()
                .isLessThan(report.cpuS().total());
    }

    @Test
    void leavesNoPausedNodeAfterItIsKilled() throws Exception {
        Process bench = createCommandProcess(
                        "bench",
                        "--workload=" + WORKLOAD,
                        "--report=" + directory.resolve("report.json"),
                        "--set=cluster={\"intake\": 1, \"rule\": 1, \"coordinators\": 1, \"catalog\": 1}",
                        "--set=faults=[{\"kind\": \"pause\", \"target\": {}, \"at_s\": 0}]",
                        "--set=duration_s=300")
                .redirectErrorStream(true)
                .start();
        List<ProcessHandle> descendants;
        try (BufferedReader output = bench.inputReader()) {
            assertThat(output.lines().anyMatch(line -> line.startsWith("run "))).isTrue();
            descendants = bench.descendants().toList();
        } finally {
            bench.destroyForcibly();
        }

        assertThat(descendants).hasSizeGreaterThan(4);
        // A zombie has no command, and stays listed if the init process does not reap it.
        Awaitility.await()
                .atMost(TIMEOUT)
                .until(() -> descendants.stream()
                        .noneMatch(process -> process.info().command().isPresent()));
    }

    @Test
    void quotesTheOutputOfAJvmThatExitsAtItsStart() throws Exception {
        TestCluster.assertReportsInvalidJvmFlag(
                "is not running", "bench", "--workload=" + WORKLOAD, "--report=" + directory.resolve("report.json"));
    }

    @Test
    void refusesAnInvalidFieldOrPolicyBeforeItStartsANode() {
        String report = "--report=" + directory.resolve("report.json");
        CommandResult field = runCommand("bench", "--workload", WORKLOAD, report, "--set", "faults[1].factr=2");
        CommandResult policy = runCommand("bench", "--workload", WORKLOAD, report, "--policy", "fastest");
        CommandResult reuse = runCommand("bench", "--workload", WORKLOAD, report, "--reuse-cache-mib", "513");

        assertThat(List.of(field.exitCode(), policy.exitCode(), reuse.exitCode()))
                .containsOnly(1);
        assertThat(reuse.errors()).contains("reuse_cache_mib=513").doesNotContain("starting");
        assertThat(field.errors()).contains("unknown field faults[1].factr");
        assertThat(policy.errors()).contains("fastest").doesNotContain("starting");
    }
}
