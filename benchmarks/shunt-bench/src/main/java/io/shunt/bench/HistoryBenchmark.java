package io.shunt.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ParcelHistory;
import io.shunt.api.RecallJob;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.launcher.LaunchOptions;
import io.shunt.launcher.LocalCluster;
import io.shunt.launcher.TemporaryCluster;
import io.shunt.node.server.NodeMain;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import io.shunt.workload.WorkloadParser;
import io.shunt.workload.generator.RuleGenerator;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Times parcel lookups, recall jobs, the feed and a restart on one replica group with days of scans, beside screens. */
public final class HistoryBenchmark {
    /** The stand-ins cost nothing, so the replicas' CPU time is that of their reads. */
    private static final String WORKLOAD = """
            {"name": "history", "seed": 250000001, "warmup_s": 0, "duration_s": 604800, "queries": [],
             "cluster": {"intake": 4, "rule": 2, "mixed": 0, "coordinators": 1, "catalog": 1, "racks": 4,
                         "cpu_limit": {"intake": 0.5, "rule": 0.5, "mixed": 1.0, "coordinator": 1.0, "catalog": 1.0}},
             "scans": {"rate_per_s": 400, "streams": 80, "key_zipf": 1.1},
             "rules": {"count": 20000, "hit_rate": 0.01}, "cost": {"score_us": 0, "join_us": 0}}
            """;

    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration PHASE_DURATION = Duration.ofSeconds(10);
    private static final int LOOKUP_COUNT = 100;
    private static final int SMALL_CHANGE_RULE_COUNT = 20;

    private final Workload workload = WorkloadParser.parse(WORKLOAD, Map.of());
    private final StoredHistory history;
    private final List<String> replicaIds;
    private final Consumer<String> output;
    private final TemporaryCluster cluster;
    private final LocalCluster processes;
    private final @Nullable Cgroups cgroups;

    /** The cores that the replicas use for the screens alone. */
    private double baselineCores;

    private HistoryBenchmark(long scanCount, @Nullable Cgroups cgroups, Consumer<String> output) throws IOException {
        this.cgroups = cgroups;
        this.output = output;
        history = new StoredHistory(workload, scanCount);
        replicaIds = history.generator.getStations();
        cluster = new TemporaryCluster(
                WorkloadClusters.createSpec(workload).setRetention(Duration.ofDays(8)),
                new LaunchOptions(
                        false,
                        false,
                        NodeMain.class,
                        member -> cgroups == null ? List.of() : cgroups.getCommandPrefix(member.id())));
        processes = cluster.getProcesses();
    }

    /** Passes a line to {@code output} after each phase. With {@code usesCgroups}, each node is limited to its cores once it is ready. */
    public static void run(long scanCount, boolean usesCgroups, Consumer<String> output)
            throws IOException, InterruptedException {
        List<String> nodeIds = WorkloadParser.parse(WORKLOAD, Map.of()).cluster().getNodes().stream()
                .map(Node::id)
                .toList();
        Path cgroup = Cgroups.findOwnCgroup()
                .resolve("shunt-history-" + ProcessHandle.current().pid());
        var benchmark = new HistoryBenchmark(scanCount, usesCgroups ? new Cgroups(cgroup, nodeIds) : null, output);
        try (TemporaryCluster _ = benchmark.cluster) {
            benchmark.runPhases();
        } finally {
            for (String nodeId : nodeIds) {
                Files.deleteIfExists(cgroup.resolve(nodeId));
            }
            Files.deleteIfExists(cgroup);
        }
    }

    private void runPhases() throws IOException, InterruptedException {
        ClusterDirectory directory = cluster.getDirectory();
        // A new catalog refuses to start beside nodes that have data.
        startNodes(directory.getNodeIds());
        processes.stop(replicaIds);
        history.writeTables(replicaIds.stream()
                .map(id -> directory.getDataDirectory(id).resolve("scans"))
                .toList());
        startNodes(replicaIds);
        try (ShuntClient client = directory.connectClient()) {
            List<Rule> rules = new RuleGenerator(workload.seed())
                    .createRules(workload.rules().count());
            // The first rules match the most scans, and are followed by one of each other kind.
            int smallChangeEnd = 3 + SMALL_CHANGE_RULE_COUNT;
            long firstVersion = publishRules(client, rules.subList(0, 1));
            publishRules(client, rules.subList(smallChangeEnd, rules.size()));
            long largeVersion = publishRules(client, rules.subList(1, 3));
            publishRules(client, rules.subList(3, smallChangeEnd));
            try (var screens = new BackgroundScreens(client, history)) {
                Thread.sleep(PHASE_DURATION);
                screens.takeSummary();
                double startCpuSeconds = readCpuSeconds(replicaIds);
                Thread.sleep(PHASE_DURATION);
                baselineCores = (readCpuSeconds(replicaIds) - startCpuSeconds) / (double) PHASE_DURATION.toSeconds();
                report(screens, "%d scans stored, replicas use %.2f cores", history.getScanCount(), baselineCores);
                lookUpParcels(client, screens);
                runJob(client, screens, "20 rules", RecallJobRequest.sinceVersion(largeVersion));
                long tenthSeconds = history.getScanCount() / StoredHistory.SCANS_PER_SECOND / 10;
                runJob(
                        client,
                        screens,
                        "20,000 rules",
                        RecallJobRequest.sinceVersion(firstVersion)
                                .withWindow(history.startTime, history.startTime.plusSeconds(tenthSeconds)));
                followFeed(screens, /* isArchive= */ false);
                followFeed(screens, /* isArchive= */ true);
                List<String> restartedIds = replicaIds.subList(0, 1);
                processes.kill(restartedIds);
                long startNanos = System.nanoTime();
                startNodes(restartedIds);
                report(screens, "restart: %.1f s", getSecondsSince(startNanos));
            }
        }
    }

    private void startNodes(List<String> nodeIds) throws IOException, InterruptedException {
        limitNodes(nodeIds, /* isLimited= */ false);
        processes.start(nodeIds);
        processes.awaitReady(nodeIds, TIMEOUT);
        limitNodes(nodeIds, /* isLimited= */ true);
    }

    private void limitNodes(List<String> nodeIds, boolean isLimited) throws IOException {
        for (var member : cluster.getDirectory().getConfig().members()) {
            if (cgroups != null && nodeIds.contains(member.id())) {
                cgroups.setLimit(member.id(), isLimited ? requireNonNull(member.cores()) : 0);
            }
        }
    }

    private static long publishRules(ShuntClient client, List<Rule> rules) {
        return client.changeRules(RuleChange.of(rules, List.of()), Duration.ofSeconds(30))
                .join();
    }

    private void lookUpParcels(ShuntClient client, BackgroundScreens screens) {
        var random = new SplittableRandom(workload.seed());
        List<Long> lookupNanos = new ArrayList<>();
        for (int count = 0; count < LOOKUP_COUNT; count++) {
            Scan scan = history.createScan(random.nextLong(history.getScanCount()));
            long startNanos = System.nanoTime();
            ParcelHistory found = client.findParcel(scan.parcel(), null, Duration.ofSeconds(30))
                    .join();
            lookupNanos.add(System.nanoTime() - startNanos);
            if (!found.scans().equals(List.of(scan)) || found.decisions().size() != 1) {
                throw new IllegalStateException("the lookup of %s returned %s".formatted(scan, found));
            }
        }
        List<Long> sortedNanos = lookupNanos.stream().sorted().toList();
        report(
                screens,
                "lookups: first %.0f ms, p50 %.0f, p99 %.0f",
                lookupNanos.getFirst() / 1e6,
                BackgroundScreens.getPercentileMillis(sortedNanos, 0.5),
                BackgroundScreens.getPercentileMillis(sortedNanos, 0.99));
    }

    private void runJob(ShuntClient client, BackgroundScreens screens, String name, RecallJobRequest request)
            throws IOException, InterruptedException {
        List<String> otherIds = new ArrayList<>(cluster.getDirectory().getNodeIds());
        otherIds.removeAll(replicaIds);
        double replicaSeconds = -readCpuSeconds(replicaIds);
        double otherSeconds = -readCpuSeconds(otherIds);
        long startNanos = System.nanoTime();
        RecallJob job =
                client.getRecallJobs().startJob(request, Duration.ofSeconds(30)).join();
        while (job.state() == RecallJob.State.RUNNING) {
            Thread.sleep(Duration.ofMillis(200));
            job = client.getRecallJobs()
                    .getJob(job.recallId(), null, Duration.ofSeconds(30))
                    .join()
                    .job();
        }
        double seconds = getSecondsSince(startNanos);
        replicaSeconds += readCpuSeconds(replicaIds);
        otherSeconds += readCpuSeconds(otherIds);
        report(
                screens,
                "job of %s: %s, %d of %d rows in %.1f s, %.2f million rows a CPU second of the replicas (%.2f with the screens), other nodes %.2f cores",
                name,
                job.state(),
                job.listedRowCount(),
                job.rowCount(),
                seconds,
                job.rowCount() / 1e6 / (replicaSeconds - baselineCores * seconds),
                job.rowCount() / 1e6 / replicaSeconds,
                otherSeconds / seconds);
    }

    /** The rate includes the start of the consumer. */
    private void followFeed(BackgroundScreens screens, boolean isArchive) throws IOException, InterruptedException {
        Path root = cluster.getDirectory().getRoot();
        Path archive = root.resolve("archive");
        List<String> arguments = new ArrayList<>(List.of("decisions", "follow", "--dir=" + root));
        arguments.addAll(isArchive ? List.of("--output-directory=" + archive, "--rotate-mib=100000") : List.of());
        Process consumer = Installation.findCurrent().startCommand(arguments.toArray(String[]::new));
        // Unlike Process.destroy, this leaves the pipe open.
        CompletableFuture.delayedExecutor(PHASE_DURATION.toMillis(), TimeUnit.MILLISECONDS)
                .execute(consumer.toHandle()::destroy);
        long recordCount = countLines(consumer.getInputStream());
        consumer.waitFor();
        String summary = screens.takeSummary();
        if (isArchive) {
            Path file = archive.resolve("decisions-0000000001.jsonl.gz.open");
            long savedBytes =
                    Long.parseLong(Files.readString(archive.resolve("state")).split(" ", -1)[1]);
            try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.truncate(savedBytes);
            }
            recordCount = countLines(new GZIPInputStream(Files.newInputStream(file), 1 << 16));
        }
        output.accept("feed %s: %d records a second; %s"
                .formatted(isArchive ? "to gzip files" : "as text", recordCount / PHASE_DURATION.toSeconds(), summary));
    }

    private static long countLines(InputStream input) throws IOException {
        long lineCount = 0;
        byte[] buffer = new byte[1 << 16];
        try (input) {
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                for (int index = 0; index < length; index++) {
                    lineCount += buffer[index] == '\n' ? 1 : 0;
                }
            }
        }
        return lineCount;
    }

    private double readCpuSeconds(List<String> nodeIds) throws IOException {
        double seconds = 0;
        for (String nodeId : nodeIds) {
            seconds += OperatingSystem.readCpuSeconds(processes.requireProcess(nodeId));
        }
        return seconds;
    }

    private static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void report(BackgroundScreens screens, String format, Object... arguments) {
        output.accept(String.format(Locale.ROOT, format, arguments) + "; " + screens.takeSummary());
    }
}
