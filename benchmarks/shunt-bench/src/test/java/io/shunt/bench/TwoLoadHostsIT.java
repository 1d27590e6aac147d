package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.launcher.ClusterDirectory;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.ArrivalSchedule;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.profile.TimeProfile;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One host with the nodes and two load hosts, which share only the plan and the start time. */
class TwoLoadHostsIT {
    private static final int HOST_COUNT = 3;
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(4);
    private static final String WORKLOAD = """
            {"name": "two-load-hosts", "seed": 5, "duration_s": 4,
             "cluster": {"intake": 1, "rule": 1, "coordinators": 1, "catalog": 1},
             "scans": {"rate_per_s": 80, "streams": 8},
             "rules": {"count": 100, "hit_rate": 0.2, "change_every_s": 0.7, "rules_per_change": 5},
             "clients": {"count": 7},
             "queries": [
               {"class": "belt", "type": "screen", "scans_per_query": [1, 3], "deadline_ms": 10000},
               {"class": "sweep", "type": "sweep", "rate_per_s": 5, "window_ms": 2000, "selectivity": [0.5, 1],
                "deadline_ms": 10000}]}
            """;

    @FunctionalInterface
    private interface HostAction {
        void run(int hostIndex) throws Exception;
    }

    @ParameterizedTest
    @ValueSource(strings = {"java", "gateway", "http"})
    void mergeChecksEveryQueryOfBothHostsOnce(String clientInterface, @TempDir Path directory) throws Exception {
        Workload workload = WorkloadParser.parse(WORKLOAD, Map.of("clients.interface", clientInterface));
        List<RunPlan.Host> hosts =
                Placement.BALANCED.assignHosts(workload.cluster(), List.of("a", "127.0.0.1", "c"), 2);
        var plan = new RunPlan(
                RunPlan.FORMAT_VERSION,
                workload.json(),
                "adaptive",
                false,
                Map.of(),
                CpuLimits.THROTTLE,
                hosts,
                1_000,
                200);
        var cluster = ClusterDirectory.create(
                directory.resolve("cluster"),
                WorkloadClusters.createSpec(workload).setTls(true));
        List<Path> outputDirectories = new ArrayList<>();
        for (int index = 0; index < HOST_COUNT; index++) {
            outputDirectories.add(Files.createDirectory(directory.resolve("output-" + index)));
        }

        try (var watchdog = new Watchdog(null, null);
                var nodeHost = new HostRun(Stack.SHUNT, plan, 0, cluster, null, watchdog, _ -> {});
                var firstLoadHost = new HostRun(Stack.SHUNT, plan, 1, cluster, null, watchdog, _ -> {});
                var secondLoadHost = new HostRun(Stack.SHUNT, plan, 2, cluster, null, watchdog, _ -> {})) {
            List<HostRun> runs = List.of(nodeHost, firstLoadHost, secondLoadHost);
            runOnEachHost(index -> runs.get(index).startShare(Instant.now().plus(STARTUP_TIMEOUT)));
            Instant startTime = Instant.ofEpochMilli(System.currentTimeMillis() + 1_000);
            runOnEachHost(index -> runs.get(index).run(startTime, new RunFiles(outputDirectories.get(index))));
        }

        Report report = Benchmark.merge(outputDirectories);
        assertThat(report.violations()).isEmpty();
        assertThat(report.checked().auditedRows()).isPositive();
        assertThat(Json.read(new RunFiles(outputDirectories.get(2)).getHostResultFile(2), RunFiles.HostResult.class)
                        .clockErrorNanos())
                .isPositive();
        assertThat(report.checked().requiredRows()).isPositive();
        assertThat(report.classes().values().stream()
                        .mapToLong(Report.ClassSummary::queries)
                        .sum())
                .isEqualTo(countScheduledQueries(workload, workload.clients().count()));
        assertThat(report.classes().values()).allMatch(summary -> summary.missed() == 0 && summary.rowsAnswered() > 0);
        List<TimeProfile.LoadGroup> loadGroups =
                report.timeProfiles().getFirst().loadGroups();
        assertThat(loadGroups.subList(loadGroups.size() - 2, loadGroups.size()).stream()
                        .flatMap(group -> group.classes().values().stream())
                        .mapToLong(load -> load.latencyMs().count())
                        .sum())
                .isEqualTo(countScheduledQueries(workload, workload.clients().count()));
        assertThatThrownBy(() -> Benchmark.merge(outputDirectories.subList(0, 2)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("host-2.json");
    }

    /** The node host comes late, so the first load host cannot publish the rules. The second one has no problem of its own. */
    @Test
    void everyHostStopsWithoutLoadIfOneIsNotReady(@TempDir Path directory) throws Exception {
        Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
        List<RunPlan.Host> hosts =
                Placement.BALANCED.assignHosts(workload.cluster(), List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"), 2);
        var plan = new RunPlan(
                RunPlan.FORMAT_VERSION,
                workload.json(),
                "adaptive",
                false,
                Map.of(),
                CpuLimits.THROTTLE,
                hosts,
                0,
                200);
        Path preparedDirectory = directory.resolve("prepared");
        ClusterDirectory.create(preparedDirectory, WorkloadClusters.createSpec(workload));
        Json.write(preparedDirectory.resolve("plan.json"), plan);
        Path outputDirectory = directory.resolve("output");
        Instant readyTime = Instant.now().plusSeconds(3);

        runOnEachHost(index -> {
            Thread.sleep(index == 0 ? Duration.between(Instant.now(), readyTime) : Duration.ZERO);
            assertThatThrownBy(() -> new Benchmark(Stack.SHUNT, null, _ -> {})
                            .runHost(
                                    preparedDirectory,
                                    index,
                                    readyTime.plus(StartBarrier.LEAD_TIME),
                                    directory,
                                    outputDirectory,
                                    Duration.ZERO))
                    .isInstanceOf(IOException.class)
                    .hasMessageStartingWith("the run is cancelled");
        });

        assertThat(outputDirectory).isEmptyDirectory();
    }

    private static long countScheduledQueries(Workload workload, int shardCount) {
        var generator = new ScanGenerator(workload, Instant.EPOCH);
        long queryCount = 0;
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            for (var schedule = new ArrivalSchedule(generator, shardIndex, shardCount);
                    schedule.hasNext();
                    schedule.next()) {
                queryCount++;
            }
        }
        return queryCount;
    }

    private static void runOnEachHost(HostAction action) throws Exception {
        List<Callable<Integer>> tasks = IntStream.range(0, HOST_COUNT)
                .<Callable<Integer>>mapToObj(index -> () -> {
                    action.run(index);
                    return index;
                })
                .toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(HOST_COUNT)) {
            for (Future<Integer> result : executor.invokeAll(tasks)) {
                result.get();
            }
        }
    }
}
