package io.shunt.bench;

import io.shunt.workload.profile.HostSamples.ThreadTimes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The times of one process's threads. A thread that has ended keeps its last reading. Not thread-safe. */
final class ThreadMeter {
    /** Indexes among the fields of {@code stat} that follow the thread's name. */
    private static final int USER_FIELD_INDEX = 11;

    private static final int KERNEL_FIELD_INDEX = 12;

    private record Reading(String name, ThreadTimes times) {}

    private final Path taskDirectory;
    private final Map<Path, Reading> readingByThread = new HashMap<>();

    /** {@code taskDirectory} is the process's {@code /proc/PID/task}. */
    ThreadMeter(Path taskDirectory) {
        this.taskDirectory = taskDirectory;
    }

    /** Returns the times by the threads' name without its index. */
    Map<String, ThreadTimes> readTimes() {
        for (Path thread : listThreads()) {
            try {
                readingByThread.put(thread, readThread(thread));
            } catch (IOException _) {
                // The thread has ended since the listing.
            }
        }
        return readingByThread.values().stream()
                .collect(Collectors.toMap(Reading::name, Reading::times, ThreadTimes::add, TreeMap::new));
    }

    private List<Path> listThreads() {
        try (Stream<Path> threads = Files.list(taskDirectory)) {
            return threads.toList();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }

    private static Reading readThread(Path thread) throws IOException {
        String stat = Files.readString(thread.resolve("stat"));
        int nameEnd = stat.lastIndexOf(')');
        String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
        String runQueueNanos = Files.readString(thread.resolve("schedstat")).split(" ", -1)[1];
        return new Reading(
                stat.substring(stat.indexOf('(') + 1, nameEnd)
                        .replaceAll("[-#]\\d+|\\d+$", "")
                        .strip(),
                new ThreadTimes(
                        Long.parseLong(fields[USER_FIELD_INDEX]) / OperatingSystem.TICKS_PER_SECOND,
                        Long.parseLong(fields[KERNEL_FIELD_INDEX]) / OperatingSystem.TICKS_PER_SECOND,
                        Long.parseLong(runQueueNanos) / 1e9));
    }
}
