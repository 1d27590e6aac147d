package io.shunt.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ShuntClient;
import io.shunt.decisionlog.history.FeedCursors;
import io.shunt.protocol.wire.FeedCursor;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Sends screens of one scan with Poisson arrivals, and follows the end of the feed to time their records. */
final class BackgroundScreens implements AutoCloseable {
    private static final Duration DEADLINE = Duration.ofMillis(150);
    private static final long MISSED = Long.MAX_VALUE;

    private final ShuntClient client;
    private final StoredHistory history;
    private final Queue<Long> latencyNanos = new ConcurrentLinkedQueue<>();
    private final Queue<Long> lagNanos = new ConcurrentLinkedQueue<>();
    private final Map<String, Long> answerNanosByParcel = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    BackgroundScreens(ShuntClient client, StoredHistory history) {
        this.client = client;
        this.history = history;
        FeedCursor cursor = FeedCursor.newBuilder()
                .putPositionNanosByGroupId(0, ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()))
                .setPartitionCount(1)
                .build();
        readFeed(FeedCursors.encode(cursor, /* mayPack= */ false));
        Thread.ofPlatform().daemon().start(this::sendScreens);
    }

    /** Describes the screens that have ended since the last call. */
    String takeSummary() {
        List<Long> latencies = takeSorted(latencyNanos);
        return String.format(
                Locale.ROOT,
                "%d of %d screens missed, p99 %.0f ms, feed lag p99 %.0f ms",
                latencies.stream().filter(nanos -> nanos > DEADLINE.toNanos()).count(),
                latencies.size(),
                Math.min(getPercentileMillis(latencies, 0.99), (double) DEADLINE.toMillis()),
                getPercentileMillis(takeSorted(lagNanos), 0.99));
    }

    static double getPercentileMillis(List<Long> sortedNanos, double share) {
        return sortedNanos.isEmpty()
                ? Double.NaN
                : sortedNanos.get((int) Math.ceil(share * sortedNanos.size()) - 1) / 1e6;
    }

    @Override
    public void close() {
        isClosed = true;
    }

    @SuppressWarnings("NullAway") // Null ends the stream.
    private static List<Long> takeSorted(Queue<Long> queue) {
        return Stream.generate(queue::poll)
                .takeWhile(nanos -> nanos != null)
                .sorted()
                .toList();
    }

    private void sendScreens() {
        ScanGenerator generator = history.generator;
        var random = new SplittableRandom(generator.getWorkload().seed());
        double meanIntervalNanos = (double) SECONDS.toNanos(1) / StoredHistory.SCANS_PER_SECOND;
        for (long dueNanos = System.nanoTime();
                !isClosed;
                dueNanos += (long) (random.nextExponential() * meanIntervalNanos)) {
            Scan scan = generator.createScan(generator.getScanId(
                    random.nextInt(generator.getWorkload().scans().streamCount()),
                    Duration.between(history.startTime, Instant.now()).toNanos()));
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            long startNanos = dueNanos;
            var _ = client.screen(new ScreenRequest(List.of(scan), DEADLINE), startNanos)
                    .whenComplete((_, failure) -> {
                        latencyNanos.add(failure == null ? System.nanoTime() - startNanos : MISSED);
                        answerNanosByParcel.put(scan.parcel(), System.nanoTime());
                    });
        }
    }

    private void readFeed(String cursor) {
        DecisionFeedRequest request =
                DecisionFeedRequest.fromStart().withCursor(cursor).withMaxWait(Duration.ofSeconds(1));
        var _ = client.readDecisionFeed(request, Duration.ofSeconds(10)).whenComplete((page, failure) -> {
            if (!isClosed) {
                readFeed(failure == null ? recordLags(page) : cursor);
            }
        });
    }

    /** Returns the page's cursor. */
    private String recordLags(DecisionPage page) {
        page.decisions().forEach(decision -> {
            Long answerNanos = answerNanosByParcel.remove(decision.scan().parcel());
            if (answerNanos != null) {
                lagNanos.add(System.nanoTime() - answerNanos);
            }
        });
        return page.cursor();
    }
}
