package io.shunt.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.profile.HostSamples;
import io.shunt.workload.profile.HostSamples.MachineSample;
import io.shunt.workload.profile.HostSamples.RoleSample;
import io.shunt.workload.profile.LoadRecorder;
import io.shunt.workload.report.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples this host's nodes on the calling thread, from the start of warm-up to the end of the run. */
final class HostMonitor {
    private static final long SECOND_NANOS = SECONDS.toNanos(1);
    private static final int PROGRESS_INTERVAL_SECONDS = 5;
    private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(10);

    private record Reading(long timeNanos, Map<Node, Double> cpuSeconds, double ownCpuSeconds, MachineSample machine) {
        double getStealSeconds() {
            return machine.cpuS().getOrDefault(MachineSample.STEAL, 0.0);
        }
    }

    private final Workload workload;
    private final HostNodes nodes;
    private final @Nullable LoadGenerator load;
    private final long originNanos;
    private final List<Reading> readings = new ArrayList<>();
    private final Map<Long, List<CompletableFuture<Map<String, Double>>>> counterReadings = new TreeMap<>();
    private final Map<Long, CompletableFuture<Map<String, RoleSample>>> roleReadings = new TreeMap<>();

    /** {@code originNanos} is the end of warm-up, as a value of {@link System#nanoTime}. */
    HostMonitor(Workload workload, HostNodes nodes, @Nullable LoadGenerator load, long originNanos) {
        this.load = load;
        this.workload = workload;
        this.nodes = nodes;
        this.originNanos = originNanos;
    }

    /** Returns at the end of the run. It passes a line of progress to {@code onProgress} every few seconds. */
    void run(Consumer<String> onProgress) throws InterruptedException {
        NavigableSet<Long> counterTimes = Measurements.getSampleTimes(workload);
        NavigableSet<Long> times = new TreeSet<>(counterTimes);
        for (long second = -workload.warmupNanos() / SECOND_NANOS;
                second * SECOND_NANOS < workload.durationNanos();
                second++) {
            times.add(second * SECOND_NANOS);
        }
        Reading reported = takeReading();
        for (long timeNanos : times) {
            sleepUntil(timeNanos);
            if (counterTimes.contains(timeNanos)) {
                counterReadings.put(
                        timeNanos, readCounters(RESUME_TIMEOUT.plusNanos(workload.getEndNanos() - timeNanos)));
                // Reading every thread takes long enough to delay this second's reading.
                roleReadings.put(timeNanos, CompletableFuture.supplyAsync(nodes::readRoleSamples));
            }
            if (timeNanos % SECOND_NANOS != 0 && timeNanos != workload.durationNanos()) {
                continue;
            }
            Reading reading = takeReading();
            if (timeNanos >= 0) {
                readings.add(reading);
            }
            if (timeNanos % (PROGRESS_INTERVAL_SECONDS * SECOND_NANOS) == 0
                    && reading.timeNanos() - reported.timeNanos() > SECOND_NANOS) {
                onProgress.accept(String.format(
                        Locale.ROOT,
                        "%s %4d s: nodes use %5.1f cores, bench %.1f, steal %.1f%s",
                        timeNanos <= 0 ? "warm-up" : "run    ",
                        timeNanos / SECOND_NANOS,
                        computeCores(reported, reading, _ -> true),
                        (reading.ownCpuSeconds() - reported.ownCpuSeconds()) / getElapsedSeconds(reported, reading),
                        (reading.getStealSeconds() - reported.getStealSeconds()) / getElapsedSeconds(reported, reading),
                        load == null ? "" : load.describeProgress()));
                reported = reading;
            }
        }
    }

    /** A node's first reply runs cold code, which would otherwise stall all nodes in the first measured second. */
    void warmUpCounters() {
        nodes.getNodes().forEach(node -> {
            var _ = nodes.getMeter(node).readCounters(RESUME_TIMEOUT);
        });
    }

    void sleepUntil(long timeNanos) throws InterruptedException {
        NANOSECONDS.sleep(originNanos + timeNanos - System.nanoTime());
    }

    /** Call it after the faults have ended, because it waits for the counters of paused nodes. */
    Measurements createMeasurements(List<FaultMark> faults, List<String> warnings) throws IOException {
        Map<Long, Map<String, Double>> counterSamples = new TreeMap<>();
        counterReadings.forEach((timeNanos, futures) -> {
            Map<String, Double> sums = new TreeMap<>();
            futures.forEach(future -> future.join().forEach((name, value) -> sums.merge(name, value, Double::sum)));
            counterSamples.put(timeNanos, sums);
        });
        Reading first = readings.getFirst();
        Reading last = readings.getLast();
        Map<String, Double> cpuSecondsByRole = new TreeMap<>();
        Map<String, Double> peakRssMibByRole = new TreeMap<>();
        for (Node node : nodes.getNodes()) {
            cpuSecondsByRole.merge(node.role().getLabel(), getCpuSeconds(first, last, node), Double::sum);
            peakRssMibByRole.merge(node.role().getLabel(), nodes.getMeter(node).readPeakRssMib(), Math::max);
        }
        List<List<Double>> rackCores = IntStream.range(0, workload.cluster().rackCount())
                .mapToObj(rack -> IntStream.range(1, readings.size())
                        .mapToObj(index ->
                                computeCores(readings.get(index - 1), readings.get(index), node -> node.rack() == rack))
                        .toList())
                .toList();
        return new Measurements(
                counterSamples,
                cpuSecondsByRole,
                rackCores,
                peakRssMibByRole,
                load != null ? last.ownCpuSeconds() - first.ownCpuSeconds() : 0,
                last.getStealSeconds() - first.getStealSeconds(),
                nodes.readSlowRequests(),
                faults,
                warnings);
    }

    /** Call it after the load has finished. */
    HostSamples createSamples() {
        Map<Long, Map<String, RoleSample>> roleSamples = new TreeMap<>();
        roleReadings.forEach((timeNanos, reading) -> roleSamples.put(timeNanos, reading.join()));
        List<LoadRecorder> recorders = load == null ? List.of() : load.listRecorders();
        return new HostSamples(
                readings.stream().map(Reading::machine).toList(),
                roleSamples,
                recorders.stream()
                        .flatMap(recorder -> recorder.createSamples().stream())
                        .toList(),
                recorders.stream()
                        .flatMap(recorder -> recorder.getTraces().stream())
                        .toList());
    }

    private List<CompletableFuture<Map<String, Double>>> readCounters(Duration timeout) {
        return Stream.concat(
                        nodes.getNodes().stream()
                                .map(node -> nodes.getMeter(node)
                                        .readCounters(timeout)
                                        .thenApply(counters -> Measurements.addRoleCounter(node.role(), counters))),
                        load == null ? Stream.empty() : load.readCounters())
                .toList();
    }

    private Reading takeReading() {
        long timeNanos = System.nanoTime();
        Map<Node, Double> cpuSeconds = new HashMap<>();
        nodes.getNodes()
                .forEach(node -> cpuSeconds.put(node, nodes.getMeter(node).readCpuSeconds()));
        return new Reading(
                timeNanos,
                cpuSeconds,
                OperatingSystem.readCpuSeconds(ProcessHandle.current()),
                OperatingSystem.readMachineSample(Path.of("/proc"), timeNanos));
    }

    private double computeCores(Reading start, Reading end, Predicate<Node> filter) {
        double cpuSeconds = nodes.getNodes().stream()
                .filter(filter)
                .mapToDouble(node -> getCpuSeconds(start, end, node))
                .sum();
        // The readings of a host that restarted in mid-run catch up at once, with no time between them.
        return Math.rint(cpuSeconds / Math.max(0.1, getElapsedSeconds(start, end)) * 100) / 100;
    }

    private static double getCpuSeconds(Reading start, Reading end, Node node) {
        return end.cpuSeconds().getOrDefault(node, 0.0) - start.cpuSeconds().getOrDefault(node, 0.0);
    }

    private static double getElapsedSeconds(Reading start, Reading end) {
        return (double) (end.timeNanos() - start.timeNanos()) / 1e9;
    }
}
