package io.shunt.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The operating system's figures and scheduler. Each figure is 0 if the process has ended or the system does not provide it. */
final class OperatingSystem {
    private static final double TICKS_PER_SECOND = 100;
    private static final int STEAL_COLUMN = 8;

    private OperatingSystem() {}

    static double readCpuSeconds(ProcessHandle process) {
        return (double) process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    static double readPeakRssMib(ProcessHandle process) {
        return readColumn(Path.of("/proc/" + process.pid() + "/status"), "VmHWM:", 1) / 1024;
    }

    /** Returns the CPU time that the hypervisor has withheld from this host. */
    static double readStealSeconds() {
        return readColumn(Path.of("/proc/stat"), "cpu ", STEAL_COLUMN) / TICKS_PER_SECOND;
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

    private static double readColumn(Path file, String linePrefix, int columnIndex) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(linePrefix))
                    .mapToDouble(line -> Double.parseDouble(line.split("\\s+", -1)[columnIndex]))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
