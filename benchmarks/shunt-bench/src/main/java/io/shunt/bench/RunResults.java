package io.shunt.bench;

import static java.util.Objects.requireNonNull;

import io.shunt.bench.RunFiles.HostResult;
import io.shunt.checker.ClientClocks;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.fault.FaultSchedule;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.HistoryReader;
import io.shunt.workload.history.RowPredictor;
import io.shunt.workload.profile.ProfiledHost;
import io.shunt.workload.profile.TimeProfiler;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Measurements;
import io.shunt.workload.report.Report;
import io.shunt.workload.report.ReportBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The output files of some or all hosts of one run. */
final class RunResults {
    /** Covers the queue of a node's fault actions, in which a disk snapshot or a restart can precede a signal. */
    private static final Duration SIGNAL_DELAY = Duration.ofMillis(500);
    /**
     * An outcome violates P6 if it is later than its deadline by this plus the longest stall of a client's thread. The
     * probe underestimates a stall by up to one interval, and the second interval is a margin.
     */
    private static final Duration DEADLINE_GRACE = Duration.ofNanos(2 * ClientThread.STALL_PROBE_NANOS);
    /** The total of all histories. */
    private static final int PREFETCHED_EVENT_COUNT = 16_384;

    private final TreeMap<Integer, HostResult> resultByHost = new TreeMap<>();
    private final Map<Integer, RunFiles> filesByHost = new HashMap<>();
    private final RunPlan plan;
    private final long startEpochMillis;

    /** Finds the hosts' files at any depth under {@code directories}. */
    RunResults(List<Path> directories) throws IOException {
        for (Path directory : directories) {
            for (Path file : DirectoryTrees.list(directory)) {
                if (RunFiles.isHostResultFile(file)) {
                    addResult(file);
                }
            }
        }
        if (resultByHost.isEmpty()) {
            throw new IOException("no host-N.json of a finished host is under " + directories);
        }
        plan = resultByHost.firstEntry().getValue().plan();
        startEpochMillis = resultByHost.firstEntry().getValue().startEpochMillis();
    }

    private void addResult(Path file) throws IOException {
        HostResult result = Json.read(file, HostResult.class);
        HostResult other =
                resultByHost.isEmpty() ? result : resultByHost.firstEntry().getValue();
        if (result.startEpochMillis() != other.startEpochMillis()
                || !result.plan().equals(other.plan())) {
            throw new IOException(file + " belongs to another run than the result of host=" + other.hostIndex());
        }
        resultByHost.put(result.hostIndex(), result);
        filesByHost.put(
                result.hostIndex(),
                new RunFiles(requireNonNull(file.toAbsolutePath().getParent())));
    }

    /** Returns the complete report. It checks the histories unless their only load host already has. */
    Report createReport(List<String> feedViolations) throws IOException {
        Measurements measurements = resultByHost.values().stream()
                .map(HostResult::measurements)
                .reduce(Measurements::merge)
                .orElseThrow();
        Path checkedFile = getFiles(plan.getLoadHostIndexes().getFirst()).getCheckedReportFile();
        Report checked = Files.exists(checkedFile)
                ? Json.read(checkedFile, Report.class)
                : checkHistories(measurements.faults());
        List<String> warnings = IntStream.range(0, plan.hosts().size())
                .filter(index -> !resultByHost.containsKey(index))
                .mapToObj(index ->
                        "host " + index + " left no result, so CPU time, counters and the work ratio lack its nodes")
                .toList();
        List<ProfiledHost> hosts = resultByHost.values().stream()
                .map(result -> {
                    RunPlan.Host host = plan.hosts().get(result.hostIndex());
                    return new ProfiledHost(host.name(), host.nodeIds(), result.samples());
                })
                .toList();
        Workload workload = plan.parseWorkload();
        return measurements
                .merge(Measurements.ofWarnings(warnings))
                .completeReport(
                        workload,
                        checked,
                        feedViolations,
                        new TimeProfiler(workload, hosts, measurements.faults()).createProfiles());
    }

    /** Checks the histories without the other hosts' results, against the faults that the seed alone determines. */
    Report checkAgainstSchedule() throws IOException {
        Workload workload = plan.parseWorkload();
        return checkHistories(FaultSchedule.createEpisodes(workload).stream()
                .filter(episode -> !episode.needsLeader())
                .map(episode -> episode.createMark(
                        workload, episode.startNanos(), episode.targets().resolve(null)))
                .toList());
    }

    private Report checkHistories(List<FaultMark> faults) throws IOException {
        var generator = new ScanGenerator(plan.parseWorkload(), Instant.ofEpochMilli(startEpochMillis));
        var predictor = new RowPredictor(generator);
        List<Integer> loadHosts = plan.getLoadHostIndexes();
        List<Path> files =
                new ArrayList<>(List.of(getFiles(loadHosts.getFirst()).getControlHistoryFile()));
        List<Integer> clientHosts = plan.assignClients();
        for (int clientIndex = 0; clientIndex < clientHosts.size(); clientIndex++) {
            files.add(getFiles(clientHosts.get(clientIndex)).getLoadHistoryFile(clientIndex));
        }
        Duration hostSkew = Duration.ofMillis(plan.clockUncertaintyMs());
        long maxStallNanos = resultByHost.values().stream()
                .mapToLong(HostResult::maxStallNanos)
                .max()
                .orElse(0);
        // Client 0 is the control client, on the first load host.
        var clocks =
                new ClientClocks(clientId -> clientHosts.get(Math.max(0, clientId - 1)), computeClockUncertainty());
        var tolerances = new ReportBuilder.Tolerances(
                clocks, SIGNAL_DELAY.plus(hostSkew), DEADLINE_GRACE.plusNanos(maxStallNanos));
        List<HistoryReader> readers = new ArrayList<>();
        try {
            for (Path file : files) {
                readers.add(new HistoryReader(Files.newInputStream(file), file.toString(), predictor));
            }
            return new ReportBuilder(
                            generator,
                            readers.getFirst(),
                            readers.stream()
                                    .skip(1)
                                    .map(reader -> new PrefetchingIterator<>(
                                            reader, Math.ceilDiv(PREFETCHED_EVENT_COUNT, readers.size())))
                                    .toList(),
                            faults,
                            tolerances,
                            plan.reusesResults())
                    .build(plan.policy(), plan.settings());
        } finally {
            for (HistoryReader reader : readers) {
                reader.close();
            }
        }
    }

    /** Returns the largest difference between two load hosts' clocks: the sum of the two largest errors. */
    private Duration computeClockUncertainty() {
        return plan.getLoadHostIndexes().stream()
                .skip(1)
                .map(index -> requireNonNull(resultByHost.get(index)))
                .map(result -> result.clockErrorNanos() == null
                        ? Duration.ofMillis(plan.clockUncertaintyMs())
                        : Duration.ofNanos(result.clockErrorNanos()))
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .reduce(Duration.ZERO, Duration::plus);
    }

    private RunFiles getFiles(int loadHostIndex) throws IOException {
        RunFiles files = filesByHost.get(loadHostIndex);
        if (files == null) {
            throw new IOException(
                    "host-" + loadHostIndex + ".json of a load host is missing, so the run cannot be checked");
        }
        return files;
    }
}
