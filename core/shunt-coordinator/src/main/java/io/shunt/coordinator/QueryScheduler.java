package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Cancellable;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Pin;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.protocol.wire.SweepQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts queries in batches, and checks the running ones on a periodic tick. A batch shares one pin round and one write
 * to each replica, which are most of a screen's packets. An idle coordinator starts a query at once and does not tick.
 * {@link BatchPacer} sets the intervals of a busy one.
 */
final class QueryScheduler {
    private static final int MAX_RUNNING_QUERY_COUNT = 100_000;

    /** After this wait for a pin, clients are told to use another coordinator. */
    private static final long MAX_HEALTHY_PIN_WAIT_NANOS = MILLISECONDS.toNanos(30);

    private final Engine engine;
    private final EventLoop loop;
    private final VersionPinner pinner;
    private final PinRounds pins;
    private final BatchPacer pacer;
    private final List<QueryObserver> observers;
    private final Map<ClientRequest.Key, QueryRequest> requestByKey = new LinkedHashMap<>();
    private final List<Query> startedQueries = new ArrayList<>();
    private List<Query> arrivals = new ArrayList<>();
    /** The screen among the arrivals that further requests may share. */
    private @Nullable Screen openScreen;

    private @Nullable Pin newestPin;
    /** Whether screens have started ahead of the next batch, which sends their pin requests and writes. */
    private boolean awaitsBatch;

    private boolean ticking;
    private boolean hasNewSweep;

    private Cancellable batchTimer = () -> {};
    private long batchDueNanos = Long.MAX_VALUE;
    private long lastBatchNanos;
    private long successorVersion;

    QueryScheduler(Engine engine, VersionPinner pinner, List<QueryObserver> observers) {
        this.engine = engine;
        this.loop = engine.loop;
        this.pinner = pinner;
        this.pins = new PinRounds(pinner, loop, this::onPinned);
        this.pacer = new BatchPacer(engine);
        this.observers = observers;
        pinner.setSweepMonitor(this::hasSweepBefore);
    }

    private boolean hasSweepBefore(long ruleVersion) {
        return startedQueries.stream()
                .filter(query -> query.isSweep() && !query.isEnded())
                .map(Query::getPin)
                .anyMatch(pin -> pin != null && pin.ruleVersion() < ruleVersion);
    }

    boolean isRunning(ClientRequest.Key key) {
        return requestByKey.containsKey(key);
    }

    boolean hasTokenLease() {
        return pinner.hasTokenLease();
    }

    int getRunningCount() {
        return requestByKey.size();
    }

    /** Returns whether a pin has been outstanding for long, apart from this coordinator's own stalls. */
    boolean isCutOffFromCatalog(long nowNanos) {
        return engine.health.getObservedNanos(nowNanos - pins.getWaitNanos(nowNanos), nowNanos)
                > MAX_HEALTHY_PIN_WAIT_NANOS + engine.health.getSilenceTimeoutNanos();
    }

    /** Tells the health monitor that the loop is running. */
    void recordEvent(long nowNanos) {
        engine.health.recordEvent(nowNanos, ticking);
    }

    void submitScreen(ClientRequest client, ScreenQuery message) {
        var decoder = new ScanDecoder(message.getScansList());
        requireCapacity();
        // An explanation describes the plan of its own request only.
        Screen screen = message.getExplain() ? null : openScreen;
        if (screen == null || !screen.hasRoomFor(decoder.getPayloadCount())) {
            screen = new Screen(engine, this, client);
            arrivals.add(screen);
            openScreen = message.getExplain() ? openScreen : screen;
        }
        var request = new ScreenRequest(screen, client, decoder, message.getExplain());
        request.listsFailedRows = message.getListFailedRows();
        screen.addRequest(request);
        register(request);
    }

    void submitSweep(ClientRequest client, SweepQuery message) {
        var sweep = new Sweep(engine, this, client, message);
        requireCapacity();
        arrivals.add(sweep);
        sweep.request.listsFailedRows = message.getListFailedRows();
        register(sweep.request);
    }

    /** Starts a query for requests that are already registered, without waiting for the batch interval. */
    void startSoon(Query query) {
        arrivals.add(query);
        requestBatch(0);
    }

    /** Starts a query for requests that are already registered and pinned. */
    void startPinned(Screen screen, Pin pin) {
        startedQueries.add(screen);
        screen.startPinned(pin, loop.nanoTime());
        startTicking();
    }

    private void requireCapacity() {
        if (requestByKey.size() >= MAX_RUNNING_QUERY_COUNT) {
            throw new ShuntException(ErrorCode.OVERLOADED, "cause=coordinator: running_queries=" + requestByKey.size());
        }
    }

    private void register(QueryRequest request) {
        pacer.recordArrival(!requestByKey.isEmpty());
        requestBatch(pacer.getBatchIntervalNanos(request));
        requestByKey.put(request.client.key(), request);
    }

    Cancellable requestPin(Consumer<Pin> onPinned) {
        requestBatch();
        return pins.add(onPinned);
    }

    void requestBatch() {
        requestBatch(engine.settings.batchIntervalNanos());
    }

    /** Ensures that a batch starts, no later than {@code intervalNanos} after the previous one. */
    private void requestBatch(long intervalNanos) {
        long nowNanos = loop.nanoTime();
        long dueNanos = pacer.isSequential() ? nowNanos : Math.max(nowNanos, lastBatchNanos + intervalNanos);
        if (dueNanos < batchDueNanos) {
            batchDueNanos = dueNanos;
            scheduleBatch(nowNanos);
        }
    }

    private void scheduleBatch(long nowNanos) {
        batchTimer.cancel();
        // While input waits for ticks, so do batches.
        if (!pacer.defersInput()) {
            batchTimer = loop.schedule(batchDueNanos - nowNanos, this::runBatch);
        }
    }

    void cancel(ClientRequest.Key key, long delayNanos) {
        QueryRequest request = requestByKey.get(key);
        if (request != null) {
            request.cancel(loop.nanoTime(), delayNanos);
        }
    }

    void cancelQueriesOf(Peer client) {
        requestByKey.keySet().stream()
                .filter(key -> key.client().equals(client))
                .toList()
                .forEach(key -> cancel(key, 0));
    }

    void onRequestEnded(QueryRequest request) {
        requestByKey.remove(request.client.key());
        if (!request.isCancelled()) {
            for (QueryObserver observer : observers) {
                observer.onQueryEnded(request);
            }
        }
    }

    void reportSlowRequest(RequestTimeline timeline) {
        observers.forEach(observer -> observer.onSlowRequest(timeline));
    }

    void checkInvariants() {
        startedQueries.stream().filter(Query::isRunning).forEach(query -> query.pipeline.checkInvariants());
    }

    private void onPinned(Pin pin) {
        recordEvent(loop.nanoTime());
        newestPin = pin;
        engine.setTopology(pin.topology());
        if (pin.ruleVersion() > engine.newestRuleVersion) {
            engine.newestRuleVersion = pin.ruleVersion();
            engine.health.probeVersions(loop.nanoTime(), pin.ruleVersion());
            startTicking();
        }
        Pin.Successor successor = pin.successor();
        if (successor != null && successor.ruleVersion() > successorVersion) {
            successorVersion = successor.ruleVersion();
            engine.health.probeVersions(loop.nanoTime(), successorVersion);
            startTicking();
            // The sweeps that use the successor wait for this pin.
            loop.schedule(successor.dueNanos() - loop.nanoTime(), () -> requestPin(_ -> {}));
        }
    }

    private void startTicking() {
        if (!ticking) {
            recordEvent(loop.nanoTime());
            ticking = true;
            loop.schedule(engine.settings.tickNanos(), this::tick);
        }
    }

    private void tick() {
        long nowNanos = loop.nanoTime();
        recordEvent(nowNanos);
        engine.health.tick(nowNanos, engine.newestRuleVersion);
        // Running queries go first, in order of arrival, so that the work with the least slack moves first.
        startedQueries.removeIf(Query::isEnded);
        long shortestTimeoutNanos = Long.MAX_VALUE;
        for (Query query : startedQueries) {
            query.tick(nowNanos);
            shortestTimeoutNanos = Math.min(shortestTimeoutNanos, query.getSlackNanos(query.arrivalNanos));
        }
        if (batchDueNanos <= nowNanos + pacer.getTickNanos() / 2) {
            startBatch(nowNanos);
        } else {
            startArrivalsAhead(nowNanos);
        }
        flush();

        ticking = !startedQueries.isEmpty() || pins.hasUnsentCallers() || engine.health.isProbing();
        pacer.recordTick(nowNanos, ticking, shortestTimeoutNanos);
        if (pacer.defersInput()) {
            loop.deferInput(loop.nanoTime() + pacer.getTickNanos());
        }
        if (ticking) {
            loop.schedule(pacer.getTickNanos(), this::tick);
        }
        if (batchDueNanos != Long.MAX_VALUE) {
            scheduleBatch(nowNanos);
        }
    }

    private void runBatch() {
        long nowNanos = loop.nanoTime();
        recordEvent(nowNanos);
        startBatch(nowNanos);
        flush();
        startTicking();
    }

    private void startBatch(long nowNanos) {
        batchTimer.cancel();
        lastBatchNanos = nowNanos;
        batchDueNanos = Long.MAX_VALUE;
        pacer.recordBatch();
        awaitsBatch = false;
        startArrivals(findExpectedPin(), nowNanos);
    }

    private void startArrivalsAhead(long nowNanos) {
        Pin expectedPin = arrivals.isEmpty() ? null : findExpectedPin();
        if (expectedPin != null && arrivals.stream().noneMatch(Query::isSweep)) {
            awaitsBatch = true;
            startArrivals(expectedPin, nowNanos);
        }
    }

    /** Returns the version with which screens are joined while they wait for their batch and pin, or null. */
    private @Nullable Pin findExpectedPin() {
        return pacer.favorsLatency() && engine.newestRuleVersion != 0 && successorVersion <= engine.newestRuleVersion
                ? newestPin
                : null;
    }

    private void startArrivals(@Nullable Pin expectedPin, long nowNanos) {
        openScreen = null;
        List<Query> batch = arrivals;
        arrivals = new ArrayList<>();
        startedQueries.addAll(batch);
        for (Query query : batch) {
            hasNewSweep |= query.isSweep();
            if (query instanceof Screen screen) {
                screen.assumePin(expectedPin);
            }
            query.start(pins, nowNanos);
        }
    }

    private void flush() {
        // Sweeps are few, and cannot read before their pin.
        long minIntervalNanos = hasNewSweep ? 0 : pacer.getMinPinIntervalNanos();
        hasNewSweep = false;
        if (!awaitsBatch || minIntervalNanos > engine.settings.batchIntervalNanos()) {
            pins.flush(engine.handover.getHandoverNanos(loop.nanoTime()), minIntervalNanos);
        }
        if (!awaitsBatch) {
            engine.scanWriter.flush();
        }
    }
}
