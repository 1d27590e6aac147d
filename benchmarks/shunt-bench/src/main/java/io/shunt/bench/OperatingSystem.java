package io.shunt.bench;

import io.shunt.workload.profile.HostSamples.MachineSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The operating system's figures and scheduler. Each figure is 0 if the process has ended or the system does not provide it. */
final class OperatingSystem {
    static final double TICKS_PER_SECOND = 100;

    /** The state of each column of {@code /proc/stat}, from the second on. */
    private static final List<String> CPU_STATES = List.of(
            "user",
            "user",
            "kernel",
            MachineSample.IDLE,
            MachineSample.IO_WAIT,
            "interrupts",
            "interrupts",
            MachineSample.STEAL);

    private OperatingSystem() {}

    static double readCpuSeconds(ProcessHandle process) {
        return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    static double readPeakRssMib(ProcessHandle process) {
        return readColumn(Path.of("/proc/" + process.pid() + "/status"), "VmHWM:", 1) / 1024;
    }

    /** Reads the whole machine's times from {@code procDirectory}, which is {@code /proc}. */
    static MachineSample readMachineSample(Path procDirectory, long timeNanos) {
        Map<String, Double> cpuSeconds = new LinkedHashMap<>();
        findColumns(procDirectory.resolve("stat"), "cpu ").ifPresent(columns -> {
            for (int index = 0; index < CPU_STATES.size(); index++) {
                cpuSeconds.merge(
                        CPU_STATES.get(index), Long.parseLong(columns.get(index + 1)) / TICKS_PER_SECOND, Double::sum);
            }
        });
        Map<String, Double> pressureSeconds = new LinkedHashMap<>();
        for (String resource : List.of("cpu", "io", "memory")) {
            findColumns(procDirectory.resolve("pressure").resolve(resource), "some ")
                    .ifPresent(columns -> pressureSeconds.put(resource, Long.parseLong(columns.getLast()) / 1e6));
        }
        return new MachineSample(timeNanos / 1e9, cpuSeconds, pressureSeconds);
    }

    /**
     * Lets the calling thread preempt ordinary threads, and returns whether the system allowed it. That takes Linux and
     * the privilege for real-time scheduling.
     */
    static boolean requestRealTimePriority() {
        try {
            String threadId = String.valueOf(
                    Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName());
            return new ProcessBuilder("chrt", "--rr", "--reset-on-fork", "--pid", "1", threadId)
                            .redirectError(ProcessBuilder.Redirect.DISCARD)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException _) {
            return false;
        }
    }

    static double readColumn(Path file, String linePrefix, int columnIndex) {
        return findColumns(file, linePrefix)
                .map(columns -> Double.parseDouble(columns.get(columnIndex)))
                .orElse(0.0);
    }

    private static Optional<List<String>> findColumns(Path file, String linePrefix) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(linePrefix))
                    .findFirst()
                    .map(line -> List.of(line.split("[\\s=]+", -1)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
