package io.shunt.bench;

import io.shunt.workload.profile.HostSamples;
import io.shunt.workload.report.Measurements;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The files that a host leaves in its output directory. Their names are distinct across hosts. */
record RunFiles(Path directory) {
    /**
     * What one host observed. It is written last, so its histories are complete.
     *
     * @param maxStallNanos the longest time for which the thread of one of its clients did not run
     * @param clockErrorNanos as measured by its {@link LoadClock}, or null
     */
    record HostResult(
            RunPlan plan,
            long startEpochMillis,
            int hostIndex,
            long maxStallNanos,
            @Nullable Long clockErrorNanos,
            Measurements measurements,
            HostSamples samples) {}

    static boolean isHostResultFile(Path file) {
        return String.valueOf(file.getFileName()).matches("host-\\d+\\.json");
    }

    Path getHostResultFile(int hostIndex) {
        return directory.resolve("host-" + hostIndex + ".json");
    }

    Path getLoadHistoryFile(int shardIndex) {
        return directory.resolve("load-" + shardIndex + ".history");
    }

    Path getControlHistoryFile() {
        return directory.resolve("control.history");
    }

    /** Holds the report of a sole load host, which lacks the measurements of the nodes. */
    Path getCheckedReportFile() {
        return directory.resolve("checked.json");
    }
}
