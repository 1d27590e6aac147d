package io.shunt.http.spool;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resends spool files until the cluster confirms or finally refuses each. Only its executor calls it. */
final class ResendQueue {
    private static final Logger LOG = LoggerFactory.getLogger(ResendQueue.class);

    /** Each station has its own limit, so that one without a write quorum delays no other. */
    static final int MAX_RESENDS_PER_STATION = 32;

    /** No further resend starts while the running ones have this size. */
    private static final int MAX_RUNNING_BYTES = 8 << 20;

    private static final int RETRY_DELAY_MILLIS = 500;

    private static final class Station {
        final Queue<SpoolFile> files = new ArrayDeque<>();
        int runningCount;
    }

    private final ScheduledExecutorService executor;
    private final Function<List<Scan>, CompletableFuture<Void>> sender;
    private final Consumer<SpoolFile> onRemoved;
    private final Map<String, Station> stationByHash = new HashMap<>();
    /** The stations that may be able to start a resend, in round-robin order. */
    private final SequencedSet<Station> readyStations = new LinkedHashSet<>();

    private long runningBytes;

    ResendQueue(
            ScheduledExecutorService executor,
            Function<List<Scan>, CompletableFuture<Void>> sender,
            Consumer<SpoolFile> onRemoved) {
        this.executor = executor;
        this.sender = sender;
        this.onRemoved = onRemoved;
    }

    void addFile(SpoolFile file) {
        Station station = stationByHash.computeIfAbsent(file.getStationHash(), _ -> new Station());
        station.files.add(file);
        startResends(station);
    }

    /** Deletes {@code file} unless a further resend can succeed. {@code failure} is null for a confirmed write. */
    void onStoreEnded(SpoolFile file, @Nullable Throwable failure) {
        if (failure != null && isRetriable(failure)) {
            addFile(file);
            return;
        }
        if (failure != null) {
            LOG.warn("The cluster refuses scans of an answered screen, so they are dropped: {}", failure.getMessage());
        }
        try {
            Files.deleteIfExists(file.path());
        } catch (IOException e) {
            LOG.warn("Cannot delete a spool file, so the next start resends it: {}", e.toString());
        }
        onRemoved.accept(file);
    }

    private static boolean isRetriable(Throwable failure) {
        return !(failure instanceof ShuntException refusal)
                || (refusal.getCode() != ErrorCode.OUTSIDE_RETENTION
                        && refusal.getCode() != ErrorCode.INVALID_ARGUMENT);
    }

    private void startResends(Station changedStation) {
        readyStations.add(changedStation);
        while (runningBytes < MAX_RUNNING_BYTES && !readyStations.isEmpty()) {
            Station station = readyStations.removeFirst();
            if (station.runningCount < MAX_RESENDS_PER_STATION && !station.files.isEmpty()) {
                resendFile(station, station.files.remove());
                readyStations.add(station);
            }
        }
    }

    private void resendFile(Station station, SpoolFile file) {
        CompletableFuture<Void> outcome;
        try {
            List<Scan> scans = file.readScans();
            if (scans == null) {
                LOG.error("The scans of {} are lost, because it is damaged", file.path());
                Files.move(file.path(), Path.of(file.path() + ".damaged"), StandardCopyOption.ATOMIC_MOVE);
                onRemoved.accept(file);
                return;
            }
            outcome = sender.apply(scans);
        } catch (NoSuchFileException _) {
            LOG.error("The scans of {} are lost, because it was deleted", file.path());
            onRemoved.accept(file);
            return;
        } catch (IOException e) {
            outcome = CompletableFuture.failedFuture(e);
        }
        station.runningCount++;
        runningBytes += file.diskBytes();
        var _ = outcome.whenComplete((_, failure) -> {
            int delayMillis = failure != null && isRetriable(failure) ? RETRY_DELAY_MILLIS : 0;
            var _ = executor.schedule(() -> endResend(station, file, failure), delayMillis, TimeUnit.MILLISECONDS);
        });
    }

    private void endResend(Station station, SpoolFile file, @Nullable Throwable failure) {
        station.runningCount--;
        runningBytes -= file.diskBytes();
        onStoreEnded(file, failure);
        startResends(station);
    }
}
