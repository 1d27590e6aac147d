package io.shunt.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.storage.disk.Disk;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a disk that blocks reads or writes, and probes an idle one. It counts ticks, so a pause of the process counts as one. */
final class DiskMonitor {
    private static final String PROBE_FILE_NAME = "probe";
    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);
    private static final long TICK_NANOS = SECONDS.toNanos(1);
    private static final int PROBE_INTERVAL_TICKS = 10;
    private static final int STALL_TICKS = 10;

    /** The scrubber reads a whole table in one step. */
    private static final int SCRUB_STALL_TICKS = 60;

    final MonitoredExecutor writeExecutor;
    final MonitoredExecutor readExecutor;
    final MonitoredExecutor scrubExecutor;

    /** Shares the scrubber's thread, so that it delays no sweep. */
    private final MonitoredExecutor probeExecutor;

    private final EventLoop loop;
    private final Disk disk;
    private final List<MonitoredExecutor> executors;
    private long tickCount;

    /** An executor has stalled if it has work and completes none, so a long queue does not count. */
    final class MonitoredExecutor implements BackgroundExecutor {
        private final BackgroundExecutor delegate;
        private final String operation;
        private final int stallTicks;
        private int pendingCount;
        private long progressTick;

        private MonitoredExecutor(BackgroundExecutor delegate, String operation, int stallTicks) {
            this.delegate = delegate;
            this.operation = operation;
            this.stallTicks = stallTicks;
        }

        @Override
        public <T> void submit(Callable<T> work, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
            if (pendingCount++ == 0) {
                progressTick = tickCount;
            }
            delegate.submit(
                    work,
                    result -> {
                        recordCompletion();
                        onSuccess.accept(result);
                    },
                    exception -> {
                        recordCompletion();
                        onFailure.accept(exception);
                    });
        }

        @Override
        public void pace(double queryUtilization) {
            delegate.pace(queryUtilization);
        }

        private void recordCompletion() {
            pendingCount--;
            progressTick = tickCount;
        }

        private long countBlockedTicks() {
            return pendingCount == 0 ? 0 : tickCount - progressTick;
        }
    }

    DiskMonitor(
            EventLoop loop,
            Disk disk,
            BackgroundExecutor writeExecutor,
            BackgroundExecutor readExecutor,
            BackgroundExecutor scrubExecutor) {
        this.loop = loop;
        this.disk = disk;
        this.writeExecutor = new MonitoredExecutor(writeExecutor, "write", STALL_TICKS);
        this.readExecutor = new MonitoredExecutor(readExecutor, "read", STALL_TICKS);
        this.scrubExecutor = new MonitoredExecutor(scrubExecutor, "verify", SCRUB_STALL_TICKS);
        probeExecutor = new MonitoredExecutor(scrubExecutor, "read", STALL_TICKS);
        executors = List.of(this.writeExecutor, this.readExecutor, probeExecutor, this.scrubExecutor);
    }

    /** {@code findNewestFile} returns the name of the file to read. */
    void start(Supplier<String> findNewestFile) {
        loop.schedule(TICK_NANOS, () -> {
            start(findNewestFile);
            tickCount++;
            for (MonitoredExecutor executor : executors) {
                if (executor.countBlockedTicks() == executor.stallTicks) {
                    LOG.error(
                            "The disk has blocked for {} s; cannot {} scans", executor.stallTicks, executor.operation);
                }
            }
            if (writeExecutor.pendingCount == 0 && tickCount - writeExecutor.progressTick >= PROBE_INTERVAL_TICKS) {
                probeWrite();
            }
            // Other reads may use only the page cache.
            if (scrubExecutor.pendingCount + probeExecutor.pendingCount == 0 && tickCount % PROBE_INTERVAL_TICKS == 0) {
                probeRead(findNewestFile.get());
            }
        });
    }

    /** Returns null unless the disk blocks. */
    @Nullable
    String describeStall() {
        return executors.stream()
                .filter(executor -> executor.countBlockedTicks() >= executor.stallTicks)
                .findFirst()
                .map(executor -> "cannot %s scans: the disk does not answer".formatted(executor.operation))
                .orElse(null);
    }

    /** A failure is an answer too. Only a commit or a read of rows decides what an error means. */
    private void probeWrite() {
        writeExecutor.submit(
                () -> {
                    try {
                        disk.write(PROBE_FILE_NAME, 0, new byte[Disk.PAGE_BYTES]);
                        disk.sync(PROBE_FILE_NAME);
                    } finally {
                        disk.delete(PROBE_FILE_NAME);
                    }
                    return PROBE_FILE_NAME;
                },
                _ -> {},
                _ -> {});
    }

    private void probeRead(String fileName) {
        probeExecutor.submit(() -> disk.readUncached(fileName, Disk.PAGE_BYTES), _ -> {}, _ -> {});
    }
}
