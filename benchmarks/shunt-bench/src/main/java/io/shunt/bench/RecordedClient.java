package io.shunt.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.protocol.Metrics;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A Java client on an event loop of its own, which its driver shares. A second thread decodes result rows and writes the
 * history, so that the loop only sends and receives.
 */
final class RecordedClient implements AutoCloseable {
    private static final int MAX_QUEUED_EVENT_COUNT = 1 << 19;
    /** The writer polls, because waking it for each event would cost more than writing the event. */
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(20);

    static final long STALL_PROBE_NANOS = MILLISECONDS.toNanos(50);

    private final NettyEventLoop loop;
    private final Stack.Connection connection;
    private final ShuntClient client;
    private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(MAX_QUEUED_EVENT_COUNT);
    private final LongAdder sentCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private @Nullable FutureTask<Path> writerTask;
    private volatile long maxStallNanos;
    private volatile boolean isClosed;
    private volatile boolean hasOverflowed;

    RecordedClient(String name, Stack stack, ClusterDirectory directory) throws IOException {
        var metrics = new Metrics();
        loop = new NettyEventLoop(name, metrics);
        connection = stack.connect(loop, metrics, directory);
        client = new ShuntClient(connection.engine());
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    ShuntClient getClient() {
        return client;
    }

    CompletableFuture<Map<String, Double>> readCounters() {
        return CompletableFuture.supplyAsync(
                () -> Measurements.selectClientCounters(client.getMetrics().takeSnapshot()), loop::execute);
    }

    long getSentCount() {
        return sentCount.sum();
    }

    long getFailedCount() {
        return failedCount.sum();
    }

    /** Starts the history in {@code file}. {@code originNanos} is a value of {@link System#nanoTime}. */
    Session openSession(Path file, RowPredictor predictor, long originNanos) throws IOException {
        var writer = new HistoryWriter(Files.newOutputStream(file), predictor);
        writerTask = new FutureTask<>(() -> {
            writeHistory(writer);
            return file;
        });
        Thread.ofPlatform().name("history-writer").daemon().start(writerTask);
        loop.execute(this::probeStall);
        return new Session(loop, client, this::enqueueEvent, NettyEventLoop.convertSystemTime(originNanos));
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

    private void enqueueEvent(Event event) {
        if (!isClosed && !events.offer(event)) {
            hasOverflowed = true;
        }
    }

    private void writeHistory(HistoryWriter writer) throws IOException, InterruptedException {
        try (writer) {
            List<Event> batch = new ArrayList<>();
            while (!isClosed || !events.isEmpty()) {
                Thread.sleep(WRITE_INTERVAL);
                events.drainTo(batch);
                for (Event event : batch) {
                    writer.accept(event);
                    sentCount.add(event instanceof Event.QuerySent ? 1 : 0);
                    failedCount.add(event instanceof Event.QueryFailed ? 1 : 0);
                }
                batch.clear();
            }
        }
    }

    /** Ends the history, and fails if it is incomplete. */
    @Override
    public void close() throws IOException {
        if (isClosed) {
            return;
        }
        // On the loop, so that no event is being added while the writer ends.
        CompletableFuture.runAsync(() -> isClosed = true, loop::execute).join();
        connection.close().run();
        loop.close();
        try {
            if (writerTask != null) {
                writerTask.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException("the history was not written: " + e.getMessage(), e);
        }
        if (hasOverflowed) {
            throw new IOException("the history writer fell more than %d events behind; use more clients or load hosts"
                    .formatted(MAX_QUEUED_EVENT_COUNT));
        }
    }
}
