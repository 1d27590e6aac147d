package io.shunt.cli.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.cli.TestCluster;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.w3c.dom.Document;

class SimulateCommandTest {
    private static final String SHORT_RUN =
            "simulate --workload ../../workloads/smoke.json --set warmup_s=0 --set duration_s=1 --set rules.count=100 ";

    @Test
    void poolsSeedsOfEachTuningValue(@TempDir Path directory) throws IOException {
        var outcome = run(SHORT_RUN + "--seed 1,2 --tuning tick_ms=2,4 --report-dir " + directory);
        assertThat(outcome.exitCode()).isZero();
        long queryCount = 0;
        for (int seed = 1; seed <= 2; seed++) {
            Report report =
                    Json.read(directory.resolve("smoke_adaptive_tick_ms=4_seed=" + seed + ".json"), Report.class);
            queryCount += report.classes().get("belt").queries();
        }
        assertThat(outcome.output()).containsPattern("tick_ms=2 +all +belt +" + queryCount + " ");
    }

    @Test
    void reportPoolsSeedsAndPlotsEachPolicyAgainstLoad(@TempDir Path directory) throws Exception {
        List<String> reportFiles = new ArrayList<>();
        for (int rate : List.of(100, 200)) {
            Path reportDirectory = directory.resolve("rate-" + rate);
            run(SHORT_RUN + "--seed 1,2 --policy adaptive,static --set scans.rate_per_s=" + rate + " --report-dir "
                    + reportDirectory);
            try (Stream<Path> files = Files.list(reportDirectory)) {
                files.map(Path::toString).sorted().forEach(reportFiles::add);
            }
        }
        Path plotFile = directory.resolve("plot.svg");
        String command = "report --load-plot " + plotFile + " ";

        assertThat(run(command + reportFiles.getFirst()).errors()).contains("scans.rate_per_s");
        assertThat(plotFile).doesNotExist();

        assertThat(run(command + String.join(" ", reportFiles)).output())
                .containsPattern("belt +adaptive +2 .*\\(seed [12]\\)");
        Document plot =
                DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(plotFile.toFile());
        // Two classes, two policies and two rates.
        assertThat(plot.getElementsByTagName("polyline").getLength()).isEqualTo(4);
        assertThat(plot.getElementsByTagName("circle").getLength()).isEqualTo(8);
    }

    @Test
    void capacityBracketsTheHighestRateBelowTheLimitOfTheJoinWorkers() {
        String command = SHORT_RUN.replaceFirst("simulate", "capacity --simulate")
                + "--set cost.join_us=10000 --set cluster.cpu_limit={\"rule\":0.5,\"mixed\":0.5} --precision 10 --max-miss ";

        List<String> lines = run(command + "belt=1,sweep=1 --runs 2")
                .output()
                .lines()
                .map(String::strip)
                .toList();

        Map<Boolean, List<Integer>> ratesByHasPassed = lines.subList(0, lines.size() - 1).stream()
                .collect(Collectors.partitioningBy(
                        line -> line.contains(" pass "),
                        Collectors.mapping(line -> Integer.valueOf(line.split(" ", 2)[0]), Collectors.toList())));
        int highestRate = Collections.max(ratesByHasPassed.get(true));
        assertThat(lines.getLast()).isEqualTo("highest rate: " + highestRate + " scans/s");
        assertThat(highestRate).isBetween(20, 200);
        assertThat(Collections.min(ratesByHasPassed.get(false))).isBetween(highestRate + 1, highestRate * 11 / 10);
        assertThat(run(command + "bolt=1").errors()).contains("bolt", "[belt, sweep]");
    }

    @Test
    void namesInvalidOption() {
        assertThat(run(SHORT_RUN + "--policy fastest").errors()).contains("fastest");
        assertThat(run(SHORT_RUN + "--set scans.rate=1").errors()).contains("scans.rate");
        assertThat(run(SHORT_RUN + "--jobs 0").errors()).contains("jobs=0");
        assertThat(run("simulate").errors()).contains("--workload");
    }

    @Test
    void runsRangeOfRandomFaultSeeds() {
        assertThat(run("simulate random-faults --seed 5 --count 2").output()).contains("2 of 2 seeds ran, 0 failed");
    }

    @Test
    void totalsTheMissesOfADrawnWorkloadByClass() {
        var outcome = run("simulate near-capacity --seed 3");
        assertThat(outcome.exitCode()).isZero();
        assertThat(outcome.output())
                .containsPattern(
                        "(?s)seed=3 .* belt=(\\d+) sweep=(\\d+).*belt +[1-9]\\d+ +\\1 .*sweep +[1-9]\\d+ +\\2 ");
    }

    private static TestCluster.CommandResult run(String commandLine) {
        return TestCluster.runCommand(commandLine.split(" "));
    }
}
