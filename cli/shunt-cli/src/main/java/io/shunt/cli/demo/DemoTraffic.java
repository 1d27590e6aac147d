package io.shunt.cli.demo;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.api.Explanation;
import io.shunt.api.QueryResult;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.ArrivalSchedule;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Instant;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a workload's queries on schedule from a thread of its own, and tallies those after the warm-up. */
final class DemoTraffic implements AutoCloseable {
    /** Prefers a straggler's timeline that has several attempts and still fits on a screen. */
    private static final Comparator<Explanation> PREFERENCE = Comparator.<Explanation, Boolean>comparing(
                    explanation -> explanation.revisions().stream()
                            .anyMatch(revision -> revision.trigger().equals("time")))
            .thenComparingInt(explanation -> -Math.abs(explanation.attempts().size() - 6));

    private final ShuntClient client;
    private final ScanGenerator generator;
    private final long originNanos;
    private final Thread sender;
    private final QueryCounts total = new QueryCounts();
    private QueryCounts recent = new QueryCounts();
    private @Nullable Explanation replannedQuery;

    DemoTraffic(ShuntClient client, Workload workload) {
        this.client = client;
        generator = new ScanGenerator(workload, Instant.now());
        originNanos = System.nanoTime() + workload.warmupNanos();
        sender = Thread.ofPlatform().name("demo-traffic").daemon().start(this::sendQueries);
    }

    /** Sleeps until this long after the end of the warm-up. */
    void sleepUntil(long timeNanos) throws InterruptedException {
        NANOSECONDS.sleep(originNanos + timeNanos - System.nanoTime());
    }

    private void sendQueries() {
        try {
            for (var schedule = new ArrivalSchedule(generator, 0, 1); schedule.hasNext(); ) {
                Query query = schedule.next();
                sleepUntil(query.scheduledNanos());
                var _ = send(query).whenComplete((result, _) -> record(query, result));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private CompletableFuture<QueryResult> send(Query query) {
        long startNanos = originNanos + query.scheduledNanos();
        return switch (query) {
            case Query.Screen screen -> {
                ScreenRequest request = screen.createRequest(generator);
                yield client.screen(new ScreenRequest(request.scans(), request.deadline(), true), startNanos)
                        .thenApply(ScreenResult::result);
            }
            case Query.Sweep sweep -> {
                SweepRequest request = sweep.createRequest(generator);
                yield client.sweep(
                        new SweepRequest(
                                request.from(),
                                request.to(),
                                request.stations(),
                                null,
                                false,
                                request.deadline(),
                                true),
                        startNanos);
            }
        };
    }

    private synchronized void record(Query query, @Nullable QueryResult result) {
        if (query.scheduledNanos() < 0) {
            return;
        }
        long latencyNanos = System.nanoTime() - originNanos - query.scheduledNanos();
        QueryResult timelyResult = latencyNanos <= query.deadlineNanos() ? result : null;
        total.add(timelyResult, latencyNanos / 1e6);
        recent.add(timelyResult, latencyNanos / 1e6);
        Explanation explanation =
                timelyResult == null || timelyResult.replanCount() == 0 ? null : timelyResult.explanation();
        if (explanation != null && (replannedQuery == null || PREFERENCE.compare(explanation, replannedQuery) > 0)) {
            replannedQuery = explanation;
        }
    }

    /** Returns a table row of the queries that ended since the previous call. */
    synchronized String takeRow(long second) {
        String row = recent.formatRow(second);
        recent = new QueryCounts();
        return row;
    }

    synchronized String formatSummary() {
        return total.formatSummary();
    }

    synchronized @Nullable Explanation getReplannedQuery() {
        return replannedQuery;
    }

    @Override
    public void close() {
        sender.interrupt();
    }
}
