package io.shunt.peer;

import io.shunt.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers items into batches that start at least an interval apart. With an interval of 0, each item is a batch. */
final class Batcher<T> {
    private final EventLoop loop;
    private final long intervalNanos;
    private final Consumer<List<T>> onBatch;
    private List<T> items = new ArrayList<>();
    private long nextBatchNanos;

    Batcher(EventLoop loop, long intervalNanos, Consumer<List<T>> onBatch) {
        this.loop = loop;
        this.intervalNanos = intervalNanos;
        this.onBatch = onBatch;
    }

    void add(T item) {
        items.add(item);
        if (intervalNanos == 0) {
            flush();
        } else if (items.size() == 1) {
            loop.schedule(Math.max(0, nextBatchNanos - loop.nanoTime()), this::flush);
        }
    }

    private void flush() {
        List<T> batch = items;
        items = new ArrayList<>();
        nextBatchNanos = loop.nanoTime() + intervalNanos;
        onBatch.accept(batch);
    }
}
