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
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

    /** The stations whose last resend failed share this size of running resends, and so do all others. */
    private static final int MAX_RUNNING_BYTES = 8 << 20;

    /** A station can always run one resend up to this size. */
    private static final int MAX_UNCHARGED_BYTES = 128 << 10;

    private static final int RETRY_DELAY_MILLIS = 500;
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final class Budget {
        long runningBytes;
    }

    private static final class Station {
        /** Those that have failed follow the others. */
        final Deque<SpoolFile> files = new ArrayDeque<>();

        Budget budget;
        int runningCount;
        long nextWarningNanos = System.nanoTime();

        Station(Budget budget) {
            this.budget = budget;
        }

        boolean canStartResend() {
            return budget.runningBytes < MAX_RUNNING_BYTES
                    || (runningCount == 0 && files.getFirst().diskBytes() <= MAX_UNCHARGED_BYTES);
        }
    }

    private final ScheduledExecutorService executor;
    private final Function<List<Scan>, CompletableFuture<Void>> sender;
    private final Consumer<SpoolFile> onRemoved;
    private final Map<String, Station> stationByHash = new HashMap<>();
    /** The stations that may be able to start a resend, in round-robin order. */
    private final SequencedSet<Station> readyStations = new LinkedHashSet<>();

    private final Budget healthyBudget = new Budget();
    private final Budget failingBudget = new Budget();

    ResendQueue(
            ScheduledExecutorService executor,
            Function<List<Scan>, CompletableFuture<Void>> sender,
            Consumer<SpoolFile> onRemoved) {
        this.executor = executor;
        this.sender = sender;
        this.onRemoved = onRemoved;
    }

    /** {@code files} are in order of age. */
    void addFiles(List<SpoolFile> files) {
        for (SpoolFile file : files.reversed()) {
            Station station = stationByHash.computeIfAbsent(file.getStationHash(), _ -> new Station(healthyBudget));
            station.files.addFirst(file);
            readyStations.add(station);
        }
        startResends();
    }

    void deleteFile(SpoolFile file) {
        try {
            Files.deleteIfExists(file.path());
        } catch (IOException e) {
            LOG.warn("Cannot delete a spool file, so the next start resends it: {}", e.toString());
        }
        onRemoved.accept(file);
    }

    /** See {@link io.shunt.client.ShuntClient#resend}. */
    private static boolean isRetriable(@Nullable Throwable failure) {
        return failure != null
                && !(failure instanceof ShuntException refusal && refusal.getCode() == ErrorCode.OUTSIDE_RETENTION);
    }

    private void startResends() {
        List<Station> waitingStations = new ArrayList<>();
        while (!readyStations.isEmpty()) {
            Station station = readyStations.removeFirst();
            if (station.runningCount == MAX_RESENDS_PER_STATION || station.files.isEmpty()) {
                continue;
            }
            if (station.canStartResend()) {
                resendFile(station, station.files.remove());
                readyStations.add(station);
            } else {
                waitingStations.add(station);
            }
        }
        readyStations.addAll(waitingStations);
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
        Budget budget = station.budget;
        budget.runningBytes += file.diskBytes();
        var _ = outcome.whenComplete((_, failure) -> {
            var _ = executor.schedule(
                    () -> {
                        budget.runningBytes -= file.diskBytes();
                        endResend(station, file, failure);
                    },
                    isRetriable(failure) ? RETRY_DELAY_MILLIS : 0,
                    TimeUnit.MILLISECONDS);
        });
    }

    private void endResend(Station station, SpoolFile file, @Nullable Throwable failure) {
        station.runningCount--;
        station.budget = isRetriable(failure) ? failingBudget : healthyBudget;
        if (failure == null) {
            deleteFile(file);
        } else if (isRetriable(failure)) {
            station.files.addLast(file);
            if (System.nanoTime() - station.nextWarningNanos >= 0) {
                station.nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
                LOG.warn("The resend of {} has failed, and is repeated: {}", file.path(), failure.getMessage());
            }
        } else {
            LOG.warn("The cluster refuses scans of an answered screen, so they are dropped: {}", failure.getMessage());
            deleteFile(file);
        }
        readyStations.add(station);
        startResends();
    }
}
