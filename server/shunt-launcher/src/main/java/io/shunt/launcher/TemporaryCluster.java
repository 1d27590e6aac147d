package io.shunt.launcher;

import io.shunt.node.config.ClusterSpec;
import io.shunt.node.config.DirectoryTrees;
import java.io.IOException;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A cluster in a temporary directory. Closing it, or Ctrl-C, kills its nodes and deletes the directory. */
public final class TemporaryCluster implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TemporaryCluster.class);

    private final LocalCluster processes;

    /** Creates the directory, and starts no node yet. */
    public TemporaryCluster(ClusterSpec spec, LaunchOptions options) throws IOException {
        processes = new LocalCluster(ClusterDirectory.create(Files.createTempDirectory("shunt-"), spec), options);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cluster-cleanup"));
    }

    public LocalCluster getProcesses() {
        return processes;
    }

    public ClusterDirectory getDirectory() {
        return processes.getDirectory();
    }

    @Override
    public synchronized void close() {
        processes.close();
        try {
            DirectoryTrees.delete(getDirectory().getRoot());
        } catch (IOException e) {
            LOG.warn("Cannot delete {}", getDirectory().getRoot(), e);
        }
    }
}
