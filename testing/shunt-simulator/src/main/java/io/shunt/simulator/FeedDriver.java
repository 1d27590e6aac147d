package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.checker.DecisionChecker;
import io.shunt.checker.Violation;
import io.shunt.client.ScreenResult;
import io.shunt.client.WireClient;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.load.Caller;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Follows the decision feed with one cursor through the faults of a run, and compares it with every result of the load. */
final class FeedDriver {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** Longer than any retry of a record that began during the faults. */
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(60);

    private final SimulatedCluster cluster;
    private final VirtualScheduler scheduler;
    private final DecisionChecker checker = new DecisionChecker();
    private DecisionFeedRequest request = DecisionFeedRequest.fromStart().withMaxWait(Duration.ofMillis(500));
    /** When the last request that reached the end of the feed was sent. */
    private long caughtUpNanos;

    FeedDriver(SimulatedCluster cluster, VirtualScheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
    }

    void start() {
        SimulatedCluster.Client client = cluster.startClient();
        client.loop().execute(() -> readPage(client));
    }

    /** Returns a caller whose results this driver checks. */
    Caller observeCaller(Caller caller) {
        return new Caller() {
            @Override
            public CompletableFuture<ScreenResult> screen(ScreenRequest screen, long startNanos) {
                return observeCall("screen", caller.screen(screen, startNanos), ScreenResult::result);
            }

            @Override
            public CompletableFuture<QueryResult> sweep(SweepRequest sweep, long startNanos) {
                return observeCall("sweep", caller.sweep(sweep, startNanos), result -> result);
            }

            @Override
            public CompletableFuture<Void> store(List<Scan> scans, Duration timeout) {
                return caller.store(scans, timeout);
            }
        };
    }

    <T> CompletableFuture<T> observeCall(String type, CompletableFuture<T> call, Function<T, QueryResult> getResult) {
        Instant sentAt = toTime(scheduler.nanoTime()).truncatedTo(ChronoUnit.MILLIS);
        var _ = call.thenAccept(
                answer -> checker.addResult(type, getResult.apply(answer), sentAt, toTime(scheduler.nanoTime())));
        return call;
    }

    /** Reads the rest of the feed on the repaired cluster, and returns the failures. */
    List<String> finish() {
        return finish(_ -> false);
    }

    /** As {@link #finish()}, where a gap may replace the record of a query if {@code mayHaveExpired} accepts its start. */
    List<String> finish(Predicate<Instant> mayHaveExpired) {
        long endNanos = scheduler.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
        scheduler.runFor(Duration.ofSeconds(3));
        while (scheduler.nanoTime() < endNanos
                && cluster.getMachines().stream()
                        .anyMatch(machine -> machine.readGauge("decision_log_backlog_bytes") > 0)) {
            scheduler.runFor(Duration.ofSeconds(1));
        }
        long confirmedNanos = scheduler.nanoTime();
        boolean hasCaughtUp = scheduler.runUntil(() -> caughtUpNanos > confirmedNanos + SECONDS.toNanos(1), endNanos);
        Map<String, List<Instant>> lossTimesByCoordinator = new HashMap<>();
        cluster.getMachines()
                .forEach(machine -> lossTimesByCoordinator.put(
                        machine.getNode().id(),
                        machine.getSpoolLossNanos().stream()
                                .map(FeedDriver::toTime)
                                .toList()));
        return hasCaughtUp
                ? checker.finish(lossTimesByCoordinator, mayHaveExpired).stream()
                        .map(Violation::toString)
                        .toList()
                : List.of("liveness: the feed has not caught up after the faults ended");
    }

    /** The client's own method decodes on another thread. */
    private void readPage(SimulatedCluster.Client client) {
        AdminRequest message = AdminRequest.newBuilder()
                .setFeed(DecisionCodec.encodeFeedRequest(request))
                .build();
        long sentNanos = scheduler.nanoTime();
        var _ = WireClient.of(client.api()).callAdmin(message, TIMEOUT).whenComplete((response, failure) -> {
            if (failure == null) {
                DecisionPage page = DecisionCodec.decodePage(response.getFeed());
                checker.addPage(page);
                request = request.withCursor(page.cursor());
                caughtUpNanos = page.isCaughtUp() ? sentNanos : caughtUpNanos;
            }
            client.loop().schedule(MILLISECONDS.toNanos(100), () -> readPage(client));
        });
    }

    private static Instant toTime(long nanos) {
        return Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).plusNanos(nanos);
    }
}
