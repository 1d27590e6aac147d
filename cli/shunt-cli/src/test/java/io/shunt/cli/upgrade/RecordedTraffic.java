package io.shunt.cli.upgrade;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.QueryResult;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.checker.ChangeRecord;
import io.shunt.checker.CheckResult;
import io.shunt.checker.CheckerSettings;
import io.shunt.checker.ClientClocks;
import io.shunt.checker.HistoryChecker;
import io.shunt.checker.PendingQuery;
import io.shunt.checker.StandInScore;
import io.shunt.cli.TestCluster;
import io.shunt.client.ScreenResult;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.workload.load.Caller;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Screens, sweeps and rule changes from several threads, in one history for the checker. Any error is a failure. */
final class RecordedTraffic implements AutoCloseable {
    private static final List<String> KEYWORDS = List.of("books", "ivory", "mercury", "fireworks");
    private static final Duration QUERY_INTERVAL = Duration.ofMillis(50);
    private static final Duration CHANGE_INTERVAL = Duration.ofSeconds(1);
    private static final int ROUNDS_PER_SWEEP = 10;

    /** A thread that has finished {@code rounds} since they were last drained. */
    private record Sender(FutureTask<Void> task, Semaphore rounds) {}

    private record Event(long timeNanos, ObjLongConsumer<HistoryChecker> replay) {}

    private final EventLoop loop;
    private final List<String> stations;
    private final String shipper;
    private final List<Sender> senders = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final List<ChangeRecord> changes = new ArrayList<>();
    private final Set<String> screenedParcels = ConcurrentHashMap.newKeySet();
    private final CountDownLatch stopRequested = new CountDownLatch(1);

    /** Every second scan has {@code shipper}, and most have a keyword whose rule keeps changing. */
    RecordedTraffic(EventLoop loop, List<String> stations, String shipper) {
        this.loop = loop;
        this.stations = stations;
        this.shipper = shipper;
    }

    void startQueries(int clientId, Caller caller) {
        startSender(QUERY_INTERVAL, index -> {
            screen(clientId, caller, index);
            if (index % ROUNDS_PER_SWEEP == 0) {
                sweep(clientId, caller, Instant.now().minusSeconds(2));
            }
        });
    }

    /** The {@code publishers} take turns. Each returns the acknowledged version of its upserts. */
    void startRuleChanges(List<ToLongFunction<List<Rule>>> publishers) {
        startSender(CHANGE_INTERVAL, index -> {
            String keyword = KEYWORDS.get(1 + index % (KEYWORDS.size() - 1));
            Action action = index % 2 == 0 ? Action.BLOCK : Action.INSPECT;
            publishRules(
                    publishers.get(index % publishers.size()),
                    List.of(new Rule(
                            keyword,
                            action,
                            "",
                            Conditions.builder().keyword(keyword).build())));
        });
    }

    void publishRules(ToLongFunction<List<Rule>> publisher, List<Rule> rules) {
        long startNanos = System.nanoTime();
        long version = publisher.applyAsLong(rules);
        synchronized (this) {
            changes.add(new ChangeRecord(RuleChange.of(rules, List.of()), startNanos, System.nanoTime(), version));
        }
    }

    private void screen(int clientId, Caller caller, int index) {
        Scan scan = Scan.builder(
                        stations.get(index % stations.size()),
                        clientId + "-" + index,
                        Instant.now(),
                        "parcel-" + clientId + "-" + index)
                .shipper(index % 2 == 0 ? shipper : "Northwind Books")
                .description(KEYWORDS.get(index / 2 % KEYWORDS.size()))
                .build();
        var request = new ScreenRequest(List.of(scan), TestCluster.TIMEOUT);
        var query = new AtomicReference<PendingQuery>();
        recordEvent((checker, timeNanos) -> query.set(checker.startScreen(clientId, timeNanos, request)));
        ScreenResult screened = callOnLoop(() -> caller.screen(request, loop.nanoTime()));
        recordEvent((_, timeNanos) -> query.get().complete(timeNanos, screened.result()));
        screenedParcels.add(scan.parcel());
        screened.storeOutcome().join();
        recordEvent((_, timeNanos) -> query.get().confirmStore(timeNanos));
    }

    /** Lists every scan since {@code from}. */
    QueryResult sweep(int clientId, Caller caller, Instant from) {
        var request = new SweepRequest(
                from, Instant.now().plusSeconds(1), stations, null, /* includeAll= */ true, TestCluster.TIMEOUT, false);
        var query = new AtomicReference<PendingQuery>();
        recordEvent((checker, timeNanos) -> query.set(checker.startSweep(clientId, timeNanos, request)));
        QueryResult result = callOnLoop(() -> caller.sweep(request, loop.nanoTime()));
        recordEvent((_, timeNanos) -> query.get().complete(timeNanos, result));
        return result;
    }

    private <T> T callOnLoop(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(Supplier::get, loop::execute)
                .join();
    }

    /** The lock keeps the events in order of time. */
    private synchronized void recordEvent(ObjLongConsumer<HistoryChecker> replay) {
        events.add(new Event(System.nanoTime(), replay));
    }

    private void startSender(Duration interval, IntConsumer round) {
        var rounds = new Semaphore(0);
        var task = new FutureTask<Void>(() -> {
            for (int index = 0; !stopRequested.await(interval.toMillis(), MILLISECONDS); index++) {
                round.accept(index);
                rounds.release();
            }
            return null;
        });
        senders.add(new Sender(task, rounds));
        Thread.ofPlatform().daemon().start(task);
    }

    /** Waits until each thread has finished a round that started after this call, and rethrows any failure so far. */
    void awaitRound() throws InterruptedException, ExecutionException {
        senders.forEach(sender -> sender.rounds().drainPermits());
        for (Sender sender : senders) {
            while (!sender.rounds().tryAcquire(2, 100, MILLISECONDS)) {
                if (sender.task().isDone()) {
                    sender.task().get();
                }
            }
        }
    }

    Set<String> getScreenedParcels() {
        return screenedParcels;
    }

    /** Records that the catalog may activate this release's matcher from now on. */
    synchronized void recordFinalization() {
        changes.add(ChangeRecord.ofMatcherUpgrade(System.nanoTime()));
    }

    synchronized CheckResult checkHistory() {
        var checker = new HistoryChecker(
                new CheckerSettings(
                        Map.of(Conditions.DEFAULT_SCORER, StandInScore.forName(Conditions.DEFAULT_SCORER)),
                        ClientClocks.SINGLE_HOST,
                        /* lookback= */ Duration.ofHours(1),
                        /* deadlineGrace= */ TestCluster.TIMEOUT,
                        /* ordersDeliveries= */ true),
                changes,
                List.of());
        events.forEach(event -> event.replay().accept(checker, event.timeNanos()));
        return checker.finish();
    }

    /** Waits for the last rounds, and rethrows any failure. */
    void stop() throws InterruptedException, ExecutionException {
        close();
        for (Sender sender : senders) {
            sender.task().get();
        }
    }

    @Override
    public void close() {
        stopRequested.countDown();
    }
}
