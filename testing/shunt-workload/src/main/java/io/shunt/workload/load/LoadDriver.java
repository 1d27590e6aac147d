package io.shunt.workload.load;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ShuntException;
import io.shunt.client.ScreenResult;
import io.shunt.workload.generator.ArrivalSchedule;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends one client's shard of the arrival schedule, without waiting for answers. Only the session's loop calls it. */
public final class LoadDriver {
    /** How long after the last deadline the driver waits for outstanding store confirmations. */
    private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(5);
    /** A driver that is behind its schedule yields after this many queries, so that the loop still reads answers. */
    private static final int MAX_QUERIES_PER_TASK = 64;

    /** A driver of a higher rate wakes at most once in {@link #MIN_WAKE_INTERVAL_NANOS}, because a wake-up costs more than a query. */
    private static final double MAX_UNPACED_SCANS_PER_SECOND = 8_000;

    /** Half of the interval between a busy client's batches. Latencies include this wait. */
    private static final long MIN_WAKE_INTERVAL_NANOS = MICROSECONDS.toNanos(500);

    private final long minWakeIntervalNanos;
    private final ScanGenerator generator;
    private final Session session;
    private final Caller caller;
    private final ArrivalSchedule schedule;
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private long nextQueryId;
    private long pendingCount;
    private boolean isDraining;

    public LoadDriver(ScanGenerator generator, int clientIndex, Session session, Caller caller) {
        this.generator = generator;
        this.session = session;
        this.caller = caller;
        schedule = new ArrivalSchedule(
                generator, clientIndex, generator.getWorkload().clients().count());
        double scansPerSecond = generator.getWorkload().scans().ratePerSecond()
                / generator.getWorkload().clients().count();
        minWakeIntervalNanos = scansPerSecond > MAX_UNPACED_SCANS_PER_SECOND ? MIN_WAKE_INTERVAL_NANOS : 0;
    }

    /** Starts sending. The future completes once the run is over and its queries have ended; no event follows that. */
    public CompletableFuture<@Nullable Void> start() {
        sendDueQueries();
        return completion;
    }

    /** Returns a listener that sends each {@code per_rule_change} sweep through a random one of {@code drivers}. Any thread may call it. */
    public static ControlDriver.AcknowledgementListener createChangeListener(List<LoadDriver> drivers) {
        return (changeIndex, timeNanos) -> {
            LoadDriver first = drivers.getFirst();
            RandomGenerator random = first.generator.getWorkload().createRandom("clients after change", changeIndex);
            for (Query sweep : first.schedule.createSweepsAfterChange(changeIndex, timeNanos)) {
                LoadDriver driver = drivers.get(random.nextInt(drivers.size()));
                driver.session.loop().execute(() -> driver.sendQueryIfRunning(sweep));
            }
        };
    }

    private void sendQueryIfRunning(Query query) {
        if (!isDraining && query.scheduledNanos() < generator.getWorkload().durationNanos()) {
            sendQuery(query);
        }
    }

    private void sendDueQueries() {
        for (int count = 0; schedule.hasNext(); count++) {
            if (schedule.peekScheduledNanos() > session.getTimeNanos()) {
                session.scheduleAt(
                        Math.max(schedule.peekScheduledNanos(), session.getTimeNanos() + minWakeIntervalNanos),
                        this::sendDueQueries);
                return;
            }
            if (count == MAX_QUERIES_PER_TASK) {
                session.loop().execute(this::sendDueQueries);
                return;
            }
            sendQuery(schedule.next());
        }
        session.scheduleAt(generator.getWorkload().durationNanos(), this::startDraining);
    }

    private void startDraining() {
        isDraining = true;
        long timeoutNanos = generator.getWorkload().getMaxDeadlineNanos() + DRAIN_TIMEOUT_NANOS;
        session.loop().schedule(pendingCount == 0 ? 0 : timeoutNanos, () -> completion.complete(null));
    }

    private void sendQuery(Query query) {
        long queryId = nextQueryId++;
        long startNanos = session.originNanos() + query.scheduledNanos();
        Consumer<ShuntException> onFailure = failure -> finishQuery(
                new Event.QueryFailed(session.getTimeNanos(), queryId, failure.getCode(), failure.getMessage()));
        pendingCount++;
        session.history().accept(new Event.QuerySent(session.getTimeNanos(), queryId, query));
        switch (query) {
            case Query.Sweep sweep ->
                Futures.listen(
                        caller.sweep(sweep.createRequest(generator), startNanos),
                        result -> finishQuery(new Event.QueryAnswered(session.getTimeNanos(), queryId, result, false)),
                        onFailure);
            case Query.Screen store
            when store.classIndex() == Query.NO_CLASS ->
                Futures.listen(
                        caller.store(store.createScans(generator), Duration.ofNanos(store.deadlineNanos())),
                        _ -> finishQuery(new Event.StoreConfirmed(session.getTimeNanos(), queryId)),
                        onFailure);
            case Query.Screen screen ->
                Futures.listen(
                        caller.screen(screen.createRequest(generator), startNanos),
                        result -> onScreenResult(queryId, result),
                        onFailure);
        }
    }

    private void onScreenResult(long queryId, ScreenResult result) {
        var answer = new Event.QueryAnswered(session.getTimeNanos(), queryId, result.result(), result.stored());
        if (result.stored()) {
            finishQuery(answer);
            return;
        }
        recordEvent(answer);
        Futures.listen(
                result.storeOutcome(),
                _ -> finishQuery(new Event.StoreConfirmed(session.getTimeNanos(), queryId)),
                _ -> releaseQuery());
    }

    private void finishQuery(Event outcome) {
        recordEvent(outcome);
        releaseQuery();
    }

    private void recordEvent(Event event) {
        if (!completion.isDone()) {
            session.history().accept(event);
        }
    }

    private void releaseQuery() {
        if (--pendingCount == 0 && isDraining) {
            completion.complete(null);
        }
    }
}
