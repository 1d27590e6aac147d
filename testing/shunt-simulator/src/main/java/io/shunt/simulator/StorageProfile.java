package io.shunt.simulator;

import io.shunt.storage.store.FileThresholds;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How the nodes of a run store scans and records.
 *
 * @param spoolRoot the directory for the coordinators' spool files, or null to keep them in memory
 */
record StorageProfile(FileThresholds thresholds, @Nullable Path spoolRoot) {
    static final StorageProfile DEFAULT = new StorageProfile(FileThresholds.DEFAULT, null);

    SpoolDisk createSpoolDisk() {
        return spoolRoot == null ? new SpoolDisk.InMemory() : new SpoolDisk.InFiles(spoolRoot);
    }
}
