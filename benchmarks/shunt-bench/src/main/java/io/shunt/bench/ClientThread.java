package io.shunt.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.server.WarmUpCluster;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.history.Event;
import io.shunt.workload.history.HistoryWriter;
import io.shunt.workload.history.RowPredictor;
import io.shunt.workload.load.Session;
import io.shunt.workload.report.Measurements;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that several clients and their drivers share. A second thread decodes result rows and writes their
 * histories, so that the loop only sends and receives.
 */
final class ClientThread implements AutoCloseable {
    private static final int MAX_QUEUED_EVENT_COUNT = 1 << 19;
    /** The writer polls, because waking it for each event would cost more than writing the event. */
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

    static final long STALL_PROBE_NANOS = MILLISECONDS.toNanos(50);

    private record QueuedEvent(Consumer<Event> sink, Event event) {}

    private final NettyEventLoop loop;
    private final Metrics loopMetrics = new Metrics();
    private final List<Metrics> registries = new ArrayList<>(List.of(loopMetrics));
    private final List<Stack.Connection> connections = new ArrayList<>();
    private final List<HistoryWriter> writers = new ArrayList<>();
    private final BlockingQueue<QueuedEvent> events = new ArrayBlockingQueue<>(MAX_QUEUED_EVENT_COUNT);
    private final LongAdder sentCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final FutureTask<@Nullable Void> writerTask = new FutureTask<>(this::writeHistories);
    private volatile long maxStallNanos;
    private volatile boolean isClosed;
    private volatile boolean hasOverflowed;

    ClientThread(String name) {
        loop = new NettyEventLoop(name, loopMetrics);
        Thread.ofPlatform().name(name + "-history").daemon().start(writerTask);
    }

    /** Starts a Java client, which shares only this thread with the others. */
    ShuntClient connectClient(Stack stack, ClusterDirectory directory) throws IOException {
        var metrics = new Metrics();
        registries.add(metrics);
        connections.add(stack.connect(loop, metrics, directory));
        return new ShuntClient(connections.getLast().engine());
    }

    ShuntClient connectClient(WarmUpCluster.Endpoint endpoint) {
        connections.add(Stack.connectShunt(
                loop, new Metrics(), endpoint.seedAddresses(), endpoint.token(), endpoint.caCertificate()));
        return new ShuntClient(connections.getLast().engine());
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    Stream<CompletableFuture<Map<String, Double>>> readCounters() {
        return registries.stream()
                .map(metrics -> CompletableFuture.supplyAsync(
                        () -> Measurements.selectClientCounters(metrics.takeSnapshot()), loop::execute));
    }

    long getSentCount() {
        return sentCount.sum();
    }

    long getFailedCount() {
        return failedCount.sum();
    }

    /**
     * Starts a history in {@code file}.
     *
     * @param originNanos a value of {@link System#nanoTime}
     * @param observer also receives the events, on the writer's thread
     */
    Session openSession(Path file, RowPredictor predictor, long originNanos, Consumer<Event> observer)
            throws IOException {
        var writer = new HistoryWriter(Files.newOutputStream(file), predictor);
        writers.add(writer);
        Consumer<Event> sink = writer.andThen(observer);
        return new Session(
                loop,
                event -> enqueueEvent(new QueuedEvent(sink, event)),
                NettyEventLoop.convertSystemTime(originNanos));
    }

    void startStallProbe() {
        loop.execute(this::probeStall);
    }

    /** Calls {@code action} on the loop, and returns its outcome. */
    <T extends @Nullable Object> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> action) {
        return CompletableFuture.completedFuture(action).thenComposeAsync(Supplier::get, loop::execute);
    }

    /** Returns the longest delay of a timer on the loop, to within the probe's interval. */
    long getMaxStallNanos() {
        return maxStallNanos;
    }

    private void probeStall() {
        long dueNanos = loop.nanoTime() + STALL_PROBE_NANOS;
        loop.schedule(STALL_PROBE_NANOS, () -> {
            long stallNanos = loop.nanoTime() - dueNanos;
            if (stallNanos > maxStallNanos) {
                maxStallNanos = stallNanos;
            }
            probeStall();
        });
    }

    private void enqueueEvent(QueuedEvent event) {
        if (!isClosed && !events.offer(event)) {
            hasOverflowed = true;
        }
    }

    private @Nullable Void writeHistories() throws IOException, InterruptedException {
        List<QueuedEvent> batch = new ArrayList<>();
        while (!isClosed || !events.isEmpty()) {
            Thread.sleep(WRITE_INTERVAL);
            events.drainTo(batch);
            for (QueuedEvent queued : batch) {
                queued.sink().accept(queued.event());
                sentCount.add(queued.event() instanceof Event.QuerySent ? 1 : 0);
                failedCount.add(queued.event() instanceof Event.QueryFailed ? 1 : 0);
            }
            batch.clear();
        }
        for (HistoryWriter writer : writers) {
            writer.close();
        }
        return null;
    }

    /** Ends the histories, and fails if one is incomplete. */
    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        // On the loop, so that no event is being added while the writer ends.
        CompletableFuture.runAsync(() -> isClosed = true, loop::execute).join();
        connections.forEach(connection -> connection.close().run());
        loop.close();
        try {
            writerTask.get();
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException("the history was not written: " + e.getMessage(), e);
        }
        if (hasOverflowed) {
            throw new IOException("the history writer fell more than %d events behind; use more clients or load hosts"
                    .formatted(MAX_QUEUED_EVENT_COUNT));
        }
    }
}
