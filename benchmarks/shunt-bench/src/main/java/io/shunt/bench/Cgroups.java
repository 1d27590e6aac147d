package io.shunt.bench;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** One CPU cgroup for each node, under a new cgroup of this run, in a hierarchy of version 1 or 2. */
final class Cgroups {
    /** The shortest period that delivered its quota accurately; see journal/decisions/cpu-limits.md. */
    private static final long PERIOD_MICROS = 10_000;

    private static final long KERNEL_MIN_QUOTA_MICROS = 1_000;
    private static final long KERNEL_MAX_PERIOD_MICROS = 1_000_000;
    private static final double WEIGHT_PER_CORE = 1_000;
    private static final long MAX_WEIGHT = 10_000;
    private static final Path MOUNT = Path.of("/sys/fs/cgroup");

    private final Path root;
    private final boolean isVersion1;

    /** Creates the cgroup {@code root} with a child for each node, which is unlimited. */
    Cgroups(Path root, List<String> nodeIds) throws IOException {
        this.root = root;
        Path parent = requireNonNull(root.getParent());
        isVersion1 = Files.exists(parent.resolve("cpu.cfs_quota_us"));
        Path controllers = parent.resolve("cgroup.subtree_control");
        if (!isVersion1
                && !(Files.exists(controllers)
                        && List.of(Files.readString(controllers).strip().split(" ", -1))
                                .contains("cpu"))) {
            throw new IOException("cgroup=" + parent
                    + " does not give the cpu controller to its children; name one that does with --cgroup-parent");
        }
        Files.createDirectory(root);
        if (!isVersion1) {
            Files.writeString(root.resolve("cgroup.subtree_control"), "+cpu");
        }
        for (String nodeId : nodeIds) {
            Files.createDirectory(root.resolve(nodeId));
        }
    }

    /** Returns the CPU cgroup of this process. */
    static Path findOwnCgroup() throws IOException {
        Path found = MOUNT;
        for (String line : Files.readAllLines(Path.of("/proc/self/cgroup"))) {
            String[] fields = line.split(":/?", 3);
            if (List.of(fields[1].split(",", -1)).contains("cpu")) {
                return MOUNT.resolve("cpu").resolve(fields[2]);
            }
            found = fields[1].isEmpty() ? MOUNT.resolve(fields[2]) : found;
        }
        return found;
    }

    /** Returns the words that make a command join the node's cgroup before it starts. */
    List<String> getCommandPrefix(String nodeId) {
        return List.of(
                "/bin/sh",
                "-c",
                "echo $$ >\"$0\" && exec \"$@\"",
                root.resolve(nodeId).resolve("cgroup.procs").toString());
    }

    /** Limits the node to {@code cores}, or lifts its limit if that is 0. */
    void setLimit(String nodeId, double cores) throws IOException {
        long periodMicros = cores == 0
                ? PERIOD_MICROS
                : Math.clamp(Math.round(KERNEL_MIN_QUOTA_MICROS / cores), PERIOD_MICROS, KERNEL_MAX_PERIOD_MICROS);
        String quota = Long.toString(Math.max(KERNEL_MIN_QUOTA_MICROS, Math.round(cores * (double) periodMicros)));
        Path cgroup = root.resolve(nodeId);
        // The kernel refuses a quota below the burst. Without a burst, a thread that wakes on another processor often
        // finds the period's quota reserved there, and stalls although its node is far below the limit.
        Path burstFile = cgroup.resolve(isVersion1 ? "cpu.cfs_burst_us" : "cpu.max.burst");
        Files.writeString(burstFile, "0");
        if (isVersion1) {
            Files.writeString(cgroup.resolve("cpu.cfs_period_us"), Long.toString(periodMicros));
            Files.writeString(cgroup.resolve("cpu.cfs_quota_us"), cores == 0 ? "-1" : quota);
        } else {
            Files.writeString(cgroup.resolve("cpu.max"), (cores == 0 ? "max" : quota) + " " + periodMicros);
        }
        Files.writeString(burstFile, cores == 0 ? "0" : quota);
    }

    /** Returns the time for which the node's limit has held it back, summed over the processors. */
    double readThrottledSeconds(String nodeId) {
        Path file = root.resolve(nodeId).resolve("cpu.stat");
        return isVersion1
                ? OperatingSystem.readColumn(file, "throttled_time ", 1) / 1e9
                : OperatingSystem.readColumn(file, "throttled_usec ", 1) / 1e6;
    }

    /** An idle node yields a processor at once to any other, which a low weight alone does only after a time slice. */
    void setIdle(String nodeId, boolean isIdle) throws IOException {
        Files.writeString(root.resolve(nodeId).resolve("cpu.idle"), isIdle ? "1" : "0");
    }

    /** Gives the node, which must not be idle, a share of a contended machine in proportion to {@code cores}. */
    void setWeight(String nodeId, double cores) throws IOException {
        long weight = Math.clamp(Math.round(cores * WEIGHT_PER_CORE), 2, MAX_WEIGHT);
        Files.writeString(
                root.resolve(nodeId).resolve(isVersion1 ? "cpu.shares" : "cpu.weight"), Long.toString(weight));
    }
}
