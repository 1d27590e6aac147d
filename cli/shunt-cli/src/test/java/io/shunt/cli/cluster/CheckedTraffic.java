package io.shunt.cli.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.cli.TestCluster;
import io.shunt.client.ShuntClient;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Screens and sweeps continuously on a thread of its own, and checks every answer: each verdict, and that each sweep
 * lists every scan that was confirmed before it. A refusal or a timeout is a failure too.
 */
final class CheckedTraffic implements AutoCloseable {
    private static final int SCREENS_PER_SWEEP = 10;
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(20);

    private final ShuntClient client;
    private final Instant startTime = Instant.now();
    private final String parcelPrefix = UUID.randomUUID() + "-";
    private final Set<String> confirmedParcels = new HashSet<>();
    private final Semaphore finishedRounds = new Semaphore(0);
    private final CountDownLatch stopRequested = new CountDownLatch(1);
    private final FutureTask<Void> task = new FutureTask<>(this::runRounds);
    private volatile List<String> stations;

    CheckedTraffic(ShuntClient client, List<String> stations) {
        this.client = client;
        this.stations = stations;
        Thread.ofPlatform().daemon().start(task);
    }

    /** Publishes the rule that blocks every second scan, and returns its version. */
    static long publishRule(ShuntClient client) {
        return TestCluster.publishRules(client, List.of(TestCluster.IVORY_RULE));
    }

    void setStations(List<String> newStations) {
        stations = newStations;
    }

    /** Waits for a whole round that starts after this call, and rethrows any failure so far. */
    void awaitRound() throws InterruptedException, ExecutionException {
        finishedRounds.drainPermits();
        while (!finishedRounds.tryAcquire(2, 100, MILLISECONDS)) {
            if (task.isDone()) {
                task.get();
            }
        }
    }

    private Void runRounds() throws Exception {
        do {
            List<CompletableFuture<Void>> screens = IntStream.range(0, SCREENS_PER_SWEEP)
                    .mapToObj(index -> screen(confirmedParcels.size() + index))
                    .toList();
            for (CompletableFuture<Void> screen : screens) {
                screen.get(TestCluster.TIMEOUT.toSeconds() * 2, SECONDS);
                confirmedParcels.add(parcelPrefix + confirmedParcels.size());
            }
            sweep();
            finishedRounds.release();
        } while (!stopRequested.await(ROUND_INTERVAL.toMillis(), MILLISECONDS));
        return null;
    }

    private CompletableFuture<Void> screen(int index) {
        List<String> currentStations = stations;
        Scan scan = Scan.builder(
                        currentStations.get(index % currentStations.size()),
                        Integer.toString(index),
                        Instant.now(),
                        parcelPrefix + index)
                .description(index % 2 == 0 ? "carved ivory" : "books")
                .build();
        return client.screen(new ScreenRequest(List.of(scan), TestCluster.TIMEOUT))
                .thenCompose(screened -> {
                    assertThat(screened.result().rows())
                            .extracting(ResultRow::parcel)
                            .containsExactly(scan.parcel());
                    checkVerdict(screened.result().rows().getFirst());
                    return screened.storeOutcome();
                });
    }

    private void sweep() {
        List<ResultRow> rows = client.sweep(new SweepRequest(
                        startTime, Instant.now().plusSeconds(1), null, null, true, TestCluster.TIMEOUT, false))
                .join()
                .rows();
        rows.forEach(CheckedTraffic::checkVerdict);
        assertThat(rows).hasSameSizeAs(confirmedParcels);
        assertThat(rows.stream().map(ResultRow::parcel).collect(Collectors.toSet()))
                .isEqualTo(confirmedParcels);
    }

    private static void checkVerdict(ResultRow row) {
        assertThat(row.verdict()).isEqualTo(Integer.parseInt(row.id()) % 2 == 0 ? Verdict.BLOCK : Verdict.CLEAR);
    }

    @Override
    public void close() throws InterruptedException, ExecutionException {
        awaitRound();
        stopRequested.countDown();
        task.get();
    }
}
