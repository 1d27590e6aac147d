package io.shunt.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Network;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine behind a {@link ShuntClient}. Applications use {@link ShuntClient#connect} instead;
 * this class lets the simulator and a coordinator's HTTP server run the client on their own event loops.
 */
public final class ClientEngine implements Component {

    static final int MAX_PENDING_CALL_COUNT = 100_000;

    /** Calls start in batches at least this far apart, so that they share wake-ups and packets under load. */
    static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** A backlog starts in parts, with a flush and a poll for replies between them. */
    static final int MAX_BATCH_SIZE = 256;

    static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final CallContext context;
    private final Coordinators coordinators;
    private final Metrics metrics;
    private final long batchIntervalNanos;
    private final Queue<Call<?>> submittedCalls = new ConcurrentLinkedQueue<>();
    private final AtomicInteger submittedCallCount = new AtomicInteger();
    private final AtomicBoolean batchScheduled = new AtomicBoolean();

    /** Calls that did not fit into their batch. Their deadlines are enforced while they wait. */
    private final Queue<Call<?>> deferredCalls = new ArrayDeque<>();

    private volatile boolean closed;
    private long nextBatchNanos;

    private ClientEngine(CallContext context, Metrics metrics, long batchIntervalNanos) {
        this.context = context;
        this.metrics = metrics;
        this.batchIntervalNanos = batchIntervalNanos;
        coordinators = context.getCoordinators();
    }

    /** Creates an engine that discovers coordinators from {@code seedAddresses}. */
    public static ClientEngine createForCluster(
            EventLoop loop, Network network, Metrics metrics, List<String> seedAddresses) {
        return createForCluster(
                loop, network, metrics, seedAddresses, null, new ActionExecutor.Inline(), MAX_HEAP_BYTES);
    }

    static ClientEngine createForCluster(
            EventLoop loop,
            Network network,
            Metrics metrics,
            List<String> seedAddresses,
            @Nullable DeadlineWatchdog watchdog,
            ActionExecutor actionExecutor,
            long maxHeapBytes) {
        return new ClientEngine(
                new CallContext(
                        loop,
                        metrics,
                        new VersionSequencer(loop),
                        watchdog,
                        actionExecutor,
                        maxHeapBytes,
                        context -> new CoordinatorPool(context, network, List.copyOf(seedAddresses))),
                metrics,
                BATCH_INTERVAL_NANOS);
    }

    /**
     * Creates an engine that sends each request once, to a coordinator in this process. It assembles pages, waits for
     * a screen's write and enforces deadlines. It does not fail over, resend or order results by version.
     */
    public static ClientEngine createForLocalCoordinator(EventLoop loop, Metrics metrics, Peer coordinator) {
        return new ClientEngine(
                new CallContext(
                        loop,
                        metrics,
                        null,
                        null,
                        new ActionExecutor.Inline(),
                        MAX_HEAP_BYTES,
                        _ -> new LocalCoordinator(coordinator)),
                metrics,
                0);
    }

    /** Creates the engine of a {@link ScreenForwarder}. Each of its calls has another caller, so results are not ordered. */
    static ClientEngine createForForwarding(EventLoop loop, Network network, Metrics metrics) {
        return new ClientEngine(
                new CallContext(
                        loop,
                        metrics,
                        null,
                        null,
                        new ActionExecutor.Inline(),
                        MAX_HEAP_BYTES,
                        context -> new CoordinatorPool(context, network, List.of())),
                metrics,
                0);
    }

    @Override
    public void start() {
        coordinators.start();
    }

    @Override
    public void onTopology(Topology topology) {
        coordinators.onTopology(topology);
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        coordinators.onMessage(sender, envelope, delayNanos);
        ClientMessage message = envelope.getClient();

        Attempt attempt = context.findAttempt(ResultPages.getRequestId(message));
        if (attempt != null) {
            attempt.getCall().onMessage(attempt, message);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        coordinators.onDisconnect(peer);
    }

    long nanoTime() {
        return context.getLoop().nanoTime();
    }

    long getDeliveredVersion() {
        return context.getDeliveredVersion();
    }

    Executor getExecutor() {
        return task ->
                context.getLoop().execute(() -> context.getActionExecutor().execute(task));
    }

    boolean isInApplicationCode() {
        return context.getActionExecutor().isInAction();
    }

    Metrics getMetrics() {
        return metrics;
    }

    void connectStations(List<String> stations) {
        context.getLoop().execute(() -> coordinators.connectStations(stations));
    }

    CompletableFuture<ScreenResult> submitScreen(Request request, Deadline deadline, @Nullable String station) {
        return submit(_ -> new ScreenCall(context, request, deadline, station));
    }

    CompletableFuture<Void> submitStore(Request request, Deadline deadline, @Nullable String station) {
        return submit(_ -> new StoreCall(context, request, deadline, station));
    }

    /** Creates a call on the caller's thread, and starts it on the event loop. */
    <T> CompletableFuture<T> submit(Function<CallContext, Call<T>> callFactory) {
        if (closed) {
            // Draining the queue here would recurse through each dependent action that submits a call.
            return CompletableFuture.failedFuture(Failures.toException(CallContext.CLOSED));
        }
        Call<T> call;
        try {
            call = callFactory.apply(context);
        } catch (ShuntException e) {
            return CompletableFuture.failedFuture(e);
        }
        if (submittedCallCount.get()
                        + context.getActiveCallCount()
                        + context.getActionExecutor().getQueuedCount()
                >= MAX_PENDING_CALL_COUNT) {
            return CompletableFuture.failedFuture(new ShuntException(
                    ErrorCode.OVERLOADED, "cause=client: the client has pending_call_count=" + MAX_PENDING_CALL_COUNT));
        }
        if (call instanceof QueryCall<?> query) {
            context.watchCall(query);
        }
        submittedCallCount.incrementAndGet();
        submittedCalls.add(call);
        if (closed) {
            // Only this future has no dependent action yet. The others are left to close().
            if (submittedCalls.remove(call)) {
                submittedCallCount.decrementAndGet();
                call.getFuture().completeExceptionally(Failures.toException(CallContext.CLOSED));
            }
        } else if (batchScheduled.compareAndSet(false, true)) {
            context.getLoop().execute(this::startBatch);
        }
        return call.getFuture();
    }

    void close() {
        closed = true;
        rejectSubmittedCalls();
        context.getLoop().execute(context::close);
    }

    private void startBatch() {
        long nowNanos = nanoTime();
        if (nowNanos < nextBatchNanos) {
            context.getLoop().schedule(nextBatchNanos - nowNanos, this::startBatch);
            return;
        }
        int callCount = deferredCalls.size() + submittedCallCount.get();
        if (callCount > MAX_BATCH_SIZE) {
            context.getLoop().execute(this::startBatch);
            takeSubmittedCalls(call -> {
                call.deferStart();
                deferredCalls.add(call);
            });
            startDeferredCalls();
            return;
        }
        nextBatchNanos = nowNanos + batchIntervalNanos;
        if (batchIntervalNanos > 0 && callCount > 1) {
            // Under load the timer starts the next batch, so no caller has to wake the event loop.
            context.getLoop().schedule(batchIntervalNanos, this::startBatch);
        } else {
            batchScheduled.set(false);
        }
        startDeferredCalls();
        // This counts again: a caller that found the flag set has queued its call by now.
        takeSubmittedCalls(Call::start);
    }

    private void startDeferredCalls() {
        int startedCount = 0;
        while (startedCount < MAX_BATCH_SIZE && !deferredCalls.isEmpty()) {
            Call<?> call = deferredCalls.remove();
            if (!call.isFinished()) {
                call.start();
                startedCount++;
            }
        }
    }

    /** Calls that are submitted meanwhile stay in the queue. */
    private void takeSubmittedCalls(Consumer<Call<?>> action) {
        for (int remainingCount = submittedCallCount.get(); remainingCount > 0; remainingCount--) {
            Call<?> call = submittedCalls.poll();
            if (call == null) {
                return;
            }
            submittedCallCount.decrementAndGet();
            action.accept(call);
        }
    }

    private void rejectSubmittedCalls() {
        for (Call<?> call = submittedCalls.poll(); call != null; call = submittedCalls.poll()) {
            submittedCallCount.decrementAndGet();
            call.failFuture(CallContext.CLOSED);
        }
    }
}
