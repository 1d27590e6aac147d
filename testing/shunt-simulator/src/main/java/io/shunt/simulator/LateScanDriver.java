package io.shunt.simulator;

import static io.shunt.workload.Seeds.choose;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import io.shunt.api.SweepRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stores scans of any age, and sweeps windows of any age. A sweep may fail, but an answer must have every confirmed scan. */
final class LateScanDriver {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration FINAL_SWEEP_TIMEOUT = Duration.ofSeconds(20);

    private record ConfirmedScan(Scan scan, Instant sentAt) {}

    private final Simulation simulation;
    private final SimulatedCluster.Client client;
    private final RandomGenerator random;
    private final List<String> stations;
    private final List<ConfirmedScan> confirmedScans = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private int scanCount;
    private long checkedScanCount;
    private boolean isStopped;

    LateScanDriver(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.client = simulation.getCluster().startClient();
        this.random = random;
        stations = simulation.getCluster().getInitialTopology().getState().getGroupsList().stream()
                .flatMap(group -> group.getStationsList().stream())
                .toList();
        scheduleRepeatedly(MILLISECONDS.toNanos(200), this::storeScans);
        scheduleRepeatedly(MILLISECONDS.toNanos(800), () -> {
            Instant from = drawPastTime();
            var _ = sweep(from, from.plusMillis(random.nextLong(1, 20_000)), List.of(drawStation()), TIMEOUT);
        });
    }

    void stop() {
        isStopped = true;
    }

    /** Returns how many confirmed scans the answered sweeps had to list. */
    long getCheckedScanCount() {
        return checkedScanCount;
    }

    /** Sweeps every scan that cannot have expired, on the repaired cluster, and returns the violations of all sweeps. */
    List<String> finish(RetentionChurn retention) {
        confirmedScans.stream()
                .filter(confirmed -> !retention.mayHaveExpired(confirmed.scan().scannedAt(), confirmed.sentAt()))
                .map(ConfirmedScan::scan)
                .min(Comparator.comparing(Scan::scannedAt))
                .ifPresent(oldest -> {
                    try {
                        simulation.await(
                                sweep(oldest.scannedAt(), simulation.getTime(), stations, FINAL_SWEEP_TIMEOUT));
                    } catch (CompletionException e) {
                        violations.add("P8: the unexpired scan id=%s of %s cannot be read: %s"
                                .formatted(oldest.id(), oldest.scannedAt(), e.getCause()));
                    }
                });
        return violations;
    }

    private void scheduleRepeatedly(long maxIntervalNanos, Runnable action) {
        client.loop().schedule(random.nextLong(maxIntervalNanos), () -> {
            if (!isStopped) {
                action.run();
                scheduleRepeatedly(maxIntervalNanos, action);
            }
        });
    }

    private void storeScans() {
        String station = drawStation();
        Instant scannedAt = drawPastTime();
        Instant sentAt = simulation.getTime();
        List<Scan> scans = Stream.generate(
                        () -> Scan.builder(station, "late-" + ++scanCount, scannedAt, "P" + scanCount)
                                .description("x".repeat(random.nextInt(1, 400)))
                                .build())
                .limit(random.nextInt(1, 6))
                .toList();
        var _ = client.api()
                .store(scans, TIMEOUT)
                .thenRun(() -> scans.forEach(scan -> confirmedScans.add(new ConfirmedScan(scan, sentAt))));
    }

    private CompletableFuture<?> sweep(Instant from, Instant to, List<String> sweptStations, Duration timeout) {
        List<Scan> expectedScans = confirmedScans.stream()
                .map(ConfirmedScan::scan)
                .filter(scan -> sweptStations.contains(scan.station())
                        && !scan.scannedAt().isBefore(from)
                        && scan.scannedAt().isBefore(to))
                .toList();
        var request = new SweepRequest(from, to, sweptStations, null, /* includeAll= */ true, timeout, false);
        return simulation
                .getFeed()
                .observeCall("sweep", client.api().sweep(request), result -> result)
                .thenAccept(result -> checkResult(request, result, expectedScans));
    }

    private void checkResult(SweepRequest request, QueryResult result, List<Scan> expectedScans) {
        checkedScanCount += expectedScans.size();
        if (result.rows().stream().map(ResultRow::rowKey).distinct().count()
                < result.rows().size()) {
            violations.add("P5: a row is repeated at %s: %s".formatted(simulation.getTime(), request));
        }
        Set<String> ids = result.rows().stream().map(ResultRow::id).collect(Collectors.toSet());
        expectedScans.stream()
                .filter(scan -> !ids.contains(scan.id()))
                .findFirst()
                .ifPresent(scan -> violations.add("P8: the confirmed scan id=%s of %s is missing at %s: %s"
                        .formatted(scan.id(), scan.scannedAt(), simulation.getTime(), request)));
    }

    private String drawStation() {
        return stations.get(random.nextInt(stations.size()));
    }

    private Instant drawPastTime() {
        return simulation.getTime().minusMillis(random.nextLong(choose(random, 1_000, 1_000, 15_000, 60_000)));
    }
}
