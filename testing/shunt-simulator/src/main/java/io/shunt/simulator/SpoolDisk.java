package io.shunt.simulator;

import io.shunt.decisionlog.spool.FileSpool;
import io.shunt.decisionlog.spool.MemorySpool;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.decisionlog.spool.SpoolDirectory;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The spool files of one coordinator, which outlast its processes. */
sealed interface SpoolDisk {
    /** Returns the spool of an event loop of the running process. */
    Spool openSpool(NodeContext context, BackgroundExecutor executor) throws IOException;

    void endProcess(boolean losesPower);

    /** A power loss drops its unsynced frames. */
    final class InMemory implements SpoolDisk {
        private final MemorySpool.Files files = new MemorySpool.Files();

        @Override
        public Spool openSpool(NodeContext context, BackgroundExecutor executor) {
            return new MemorySpool(files, executor, LoopIds.getLoopIndex(context.nodeId()) == 0);
        }

        @Override
        public void endProcess(boolean losesPower) {
            if (losesPower) {
                files.losePower();
            }
        }
    }

    /** The product's spool. A power loss drops nothing from it. */
    final class InFiles implements SpoolDisk {
        private static final long MAX_BYTES = 1 << 20;

        private final Path root;
        private final List<FileSpool> spools = new ArrayList<>();
        private @Nullable Path dataDirectory;
        private @Nullable SpoolDirectory directory;

        InFiles(Path root) {
            this.root = root;
        }

        @Override
        public Spool openSpool(NodeContext context, BackgroundExecutor executor) throws IOException {
            if (dataDirectory == null) {
                dataDirectory = Files.createTempDirectory(root, null);
            }
            if (directory == null) {
                directory = new SpoolDirectory(
                        dataDirectory,
                        MAX_BYTES,
                        /* isUpgrade= */ false,
                        context.loop().wallTimeMillis());
            }
            spools.add(directory.openSpool(context.loop(), executor));
            return spools.getLast();
        }

        @Override
        public void endProcess(boolean losesPower) {
            spools.forEach(FileSpool::unmapFiles);
            spools.clear();
            directory = null;
        }
    }
}
