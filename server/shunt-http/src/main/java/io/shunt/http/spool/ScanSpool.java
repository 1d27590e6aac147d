package io.shunt.http.spool;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on disk the scans of each screen that a gateway answers with {@code stored=false}, until the cluster has confirmed
 * them. They survive the end of the process. A reply waits for no {@code fsync}, but one follows within a second.
 * Thread-safe.
 */
public final class ScanSpool implements AutoCloseable {
    public static final int DEFAULT_MAX_MIB = 1_024;

    private static final Logger LOG = LoggerFactory.getLogger(ScanSpool.class);

    private static final Duration RESEND_TIMEOUT = Limits.MAX_DEADLINE;

    /** Bounds the heap of the screens that wait for a stalled disk. */
    private static final int MAX_UNWRITTEN_SCAN_COUNT = 10_000;

    private static final int SYNC_INTERVAL_MILLIS = 250;
    private static final int ADOPTION_INTERVAL_MILLIS = 1_000;

    private final SpoolDirectory directory;
    private final long maxBytes;
    private final ScheduledExecutorService writeExecutor = createExecutor("spool-write");
    private final ScheduledExecutorService resendExecutor = createExecutor("spool-resend");
    private final ScheduledExecutorService syncExecutor = createExecutor("spool-sync");
    private final ResendQueue resends;
    private final SpoolSyncer syncer;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicInteger screenCount = new AtomicInteger();
    private final AtomicInteger unwrittenScanCount = new AtomicInteger();

    ScanSpool(
            Path root,
            List<String> clusterKeys,
            long maxBytes,
            Function<List<Scan>, CompletableFuture<Void>> sender,
            SpoolSyncer.PathSync sync)
            throws IOException {
        this.maxBytes = maxBytes;
        directory = SpoolDirectory.open(root, clusterKeys);
        resends = new ResendQueue(resendExecutor, sender, file -> updateUsage(file, -1));
        syncer = new SpoolSyncer(directory.path(), sync);
        List<SpoolFile> files = new ArrayList<>();
        for (Path path : SpoolFile.listFiles(directory.path())) {
            files.add(SpoolFile.open(path));
        }
        resendFiles(files);
        var adopter = new SpoolAdopter(directory, clusterKeys, () -> sender.apply(List.of()), this::resendFiles);
        adopter.adoptFiles();
        var _ = resendExecutor.scheduleWithFixedDelay(
                adopter::adoptFiles, ADOPTION_INTERVAL_MILLIS, ADOPTION_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        // The entry of the directory in the root must be durable too.
        syncer.addFile(root);
        var _ = syncExecutor.scheduleWithFixedDelay(syncer::syncFiles, 0, SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** A killed gateway may not have synced {@code files}. */
    private void resendFiles(List<SpoolFile> files) {
        for (SpoolFile file : files) {
            updateUsage(file, 1);
            syncer.addFile(file.path());
        }
        resendExecutor.execute(() -> resends.addFiles(files));
    }

    /**
     * Opens a spool under {@code root}, and starts to resend the scans of stopped gateways.
     *
     * @param clusterKeys lines of ASCII text that identify the cluster, of which the last identifies the token. Gateways with a key in
     *     common serve the same cluster
     */
    public static ScanSpool open(Path root, List<String> clusterKeys, int maxMib, ShuntClient client)
            throws IOException {
        return new ScanSpool(
                root,
                clusterKeys,
                (long) maxMib << 20,
                scans -> client.resend(scans, RESEND_TIMEOUT),
                DurableFiles::sync);
    }

    public Path getDirectory() {
        return directory.path();
    }

    /** Returns the number of screens whose scans are on disk. */
    public int getScreenCount() {
        return screenCount.get();
    }

    /**
     * Writes {@code scans}, and resends them if {@code storeOutcome} fails. The result fails with {@code OUTCOME_UNKNOWN}
     * unless they are written or confirmed by {@code deadlineNanos}, a value of {@link System#nanoTime}.
     */
    public CompletableFuture<Void> addScans(
            List<Scan> scans, CompletableFuture<Void> storeOutcome, long deadlineNanos) {
        CompletableFuture<Void> write;
        if (scans.isEmpty() || dropsRefusedTimes(storeOutcome)) {
            write = CompletableFuture.allOf();
        } else if (unwrittenScanCount.get() >= MAX_UNWRITTEN_SCAN_COUNT) {
            write = CompletableFuture.failedFuture(new TimeoutException());
        } else {
            unwrittenScanCount.addAndGet(scans.size());
            // Completing the original future would skip writeFile, which must subtract from unwrittenScanCount.
            write = CompletableFuture.runAsync(() -> writeFile(scans, storeOutcome), writeExecutor)
                    .copy();
        }
        var _ = storeOutcome.thenAccept(write::complete);
        return write.orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                .exceptionally(failure -> {
                    String cause = failure.getCause() instanceof UncheckedIOException e
                            ? e.getMessage()
                            : "its disk is too slow";
                    throw new ShuntException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "cause=spool: the scans are not confirmed as stored, and the gateway cannot keep them: "
                                    + cause);
                });
    }

    /** A scanner whose clock is ahead would fill the spool. Such scans, whose screen's others are stored, get only its first half. */
    private boolean dropsRefusedTimes(CompletableFuture<Void> storeOutcome) {
        if (usedBytes.get() >= maxBytes / 2
                && storeOutcome.state() == Future.State.FAILED
                && storeOutcome.exceptionNow() instanceof ShuntException refusal
                && refusal.getCode() == ErrorCode.OUTSIDE_RETENTION) {
            LOG.warn(
                    "The spool is half full, so refused scans of an answered screen are dropped: {}",
                    refusal.getMessage());
            return true;
        }
        return false;
    }

    private void writeFile(List<Scan> scans, CompletableFuture<Void> storeOutcome) {
        try {
            SpoolFile file = SpoolFile.create(directory.path(), scans, maxBytes - usedBytes.get());
            updateUsage(file, 1);
            syncer.addFile(file.path());
            // Only a resend tells whether a refusal is permanent.
            var _ = storeOutcome.whenCompleteAsync(
                    (_, failure) -> {
                        if (failure == null) {
                            resends.deleteFile(file);
                        } else {
                            resends.addFiles(List.of(file));
                        }
                    },
                    resendExecutor);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        } finally {
            unwrittenScanCount.addAndGet(-scans.size());
        }
    }

    private void updateUsage(SpoolFile file, int sign) {
        usedBytes.addAndGet(sign * file.diskBytes());
        screenCount.addAndGet(sign);
    }

    /** Stops the resends, and leaves the files for the next start. */
    @Override
    public void close() {
        writeExecutor.shutdownNow();
        resendExecutor.shutdownNow();
        writeExecutor.close();
        resendExecutor.close();
        syncExecutor.close();
        syncer.syncFiles();
        try {
            directory.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ScheduledExecutorService createExecutor(String name) {
        return new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
    }
}
