package io.shunt.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a workload on this machine alone, or as one of several hosts. */
public final class Benchmark {
    private static final String PLAN_FILE_NAME = "plan.json";

    /** Exists once the host has found all hosts ready. */
    private static final String STARTED_FILE_NAME = "started";

    private final Stack stack;
    private final @Nullable Path cgroupParent;
    private final Consumer<String> progress;

    /** {@code cgroupParent} replaces this process's cgroup as the parent of the nodes' cgroups. */
    public Benchmark(Stack stack, @Nullable Path cgroupParent, Consumer<String> progress) {
        this.stack = stack;
        this.cgroupParent = cgroupParent;
        this.progress = progress;
    }

    /**
     * Runs a plan of one host. The nodes' files and the histories stay in {@code keptDirectory}, if there is one.
     *
     * @param nextRelease what an {@link UpgradeDriver} installs during the run, or null
     * @param checksDecisions whether to run a {@link FeedAudit}
     */
    public Report runAlone(
            RunPlan plan,
            ClusterSpec spec,
            @Nullable Path keptDirectory,
            @Nullable Installation nextRelease,
            boolean checksDecisions)
            throws IOException, InterruptedException {
        Path root = keptDirectory != null ? keptDirectory : Files.createTempDirectory("shunt-bench-");
        try (Watchdog watchdog = new Watchdog(findCgroup(plan), keptDirectory == null ? root : null)) {
            ClusterDirectory directory = ClusterDirectory.create(root, spec);
            var files = new RunFiles(Files.createDirectories(root.resolve("results")));
            List<String> feedViolations = List.of();
            try (HostRun run = createHostRun(plan, 0, directory, watchdog)) {
                if (nextRelease != null) {
                    run.prepareUpgrades(nextRelease);
                }
                Instant startTime = run.startAlone();
                run.run(startTime, files);
                if (checksDecisions) {
                    feedViolations =
                            FeedAudit.findViolations(plan.parseWorkload(), startTime, directory, files, progress);
                }
            }
            progress.accept("checking the histories");
            return new RunResults(List.of(files.directory())).createReport(feedViolations);
        }
    }

    /** Writes what every host of a run needs: the plan, the cluster file, and the token and certificates. */
    public static void prepare(RunPlan plan, ClusterSpec spec, int firstPort, Path directory) throws IOException {
        Map<String, String> hostByNodeId = new HashMap<>();
        plan.hosts().forEach(host -> host.nodeIds().forEach(nodeId -> hostByNodeId.put(nodeId, host.name())));
        ClusterDirectory.create(
                directory, spec.setTls(true), nodeId -> requireNonNull(hostByNodeId.get(nodeId)), firstPort);
        Json.write(directory.resolve(PLAN_FILE_NAME), plan);
    }

    /**
     * Runs one host's share of a prepared run. After a crash, the same call resumes the share on its existing data.
     * If any host is not ready, all throw an {@link IOException} before {@code startTime}.
     *
     * @param linger how long the nodes stay up after the run, for the audit
     * @return the checked report without the nodes' measurements, if this is the only load host
     */
    public Optional<Report> runHost(
            Path preparedDirectory,
            int hostIndex,
            Instant startTime,
            Path workDirectory,
            Path outputDirectory,
            Duration linger)
            throws IOException, InterruptedException {
        RunPlan plan = Json.read(preparedDirectory.resolve(PLAN_FILE_NAME), RunPlan.class);
        if (hostIndex < 0 || hostIndex >= plan.hosts().size()) {
            throw new IllegalArgumentException("host index=%d, expected 0 to %d"
                    .formatted(hostIndex, plan.hosts().size() - 1));
        }
        // Scans and rule versions of an earlier run would be violations in this one.
        Path root = workDirectory.resolve(startTime.getEpochSecond() + "-" + hostIndex);
        // A power loss can leave these files empty.
        DirectoryTrees.delete(root.resolve("run"));
        DirectoryTrees.delete(root.resolve("processes.json"));
        DirectoryTrees.copy(preparedDirectory, root);
        var files = new RunFiles(Files.createDirectories(outputDirectory));
        Files.deleteIfExists(files.getHostResultFile(hostIndex));
        boolean sendsLoad = plan.hosts().get(hostIndex).sendsLoad();
        if (sendsLoad) {
            Files.deleteIfExists(files.getCheckedReportFile());
        }
        try (Watchdog watchdog = new Watchdog(findCgroup(plan), null);
                HostRun run = createHostRun(plan, hostIndex, ClusterDirectory.open(root), watchdog)) {
            Path startedFile = root.resolve(STARTED_FILE_NAME);
            if (Files.exists(startedFile)) {
                run.resumeShare();
            } else {
                run.startShare(startTime.minus(StartBarrier.LEAD_TIME));
                run.awaitOtherHosts(startTime);
                DurableFiles.replace(startedFile, "");
            }
            run.run(startTime, files);
            Thread.sleep(sendsLoad ? Duration.ZERO : linger);
        }
        if (!plan.getLoadHostIndexes().equals(List.of(hostIndex))) {
            return Optional.empty();
        }
        progress.accept("checking the histories");
        Report report = new RunResults(List.of(files.getHostResultFile(hostIndex))).checkAgainstSchedule();
        Json.write(files.getCheckedReportFile(), report);
        return Optional.of(report);
    }

    /** Combines the output directories of a run's hosts into its report. */
    public static Report merge(List<Path> outputDirectories) throws IOException {
        return new RunResults(outputDirectories).createReport(List.of());
    }

    private HostRun createHostRun(RunPlan plan, int hostIndex, ClusterDirectory directory, Watchdog watchdog)
            throws IOException {
        Path cgroup = findCgroup(plan);
        Cgroups cgroups = cgroup == null
                ? null
                : new Cgroups(cgroup, plan.hosts().get(hostIndex).nodeIds());
        return new HostRun(stack, plan, hostIndex, directory, cgroups, watchdog, progress);
    }

    private @Nullable Path findCgroup(RunPlan plan) throws IOException {
        if (plan.cpuLimits() != CpuLimits.CGROUP) {
            return null;
        }
        Path parent = cgroupParent != null ? cgroupParent : Cgroups.findOwnCgroup();
        return parent.toAbsolutePath()
                .resolve("shunt-bench-" + ProcessHandle.current().pid());
    }
}
