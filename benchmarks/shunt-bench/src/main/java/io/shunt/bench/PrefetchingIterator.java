package io.shunt.bench;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;

/** Reads the next batch of a source on the common pool while the caller consumes the current one. */
final class PrefetchingIterator<T> implements Iterator<T> {
    private final Iterator<T> source;
    private final int batchSize;
    private Iterator<T> batch = Collections.emptyIterator();
    private CompletableFuture<List<T>> nextBatch;

    PrefetchingIterator(Iterator<T> source, int batchSize) {
        this.source = source;
        this.batchSize = batchSize;
        nextBatch = CompletableFuture.supplyAsync(this::readBatch);
    }

    @Override
    public boolean hasNext() {
        if (!batch.hasNext() && !nextBatch.join().isEmpty()) {
            batch = nextBatch.join().iterator();
            nextBatch = CompletableFuture.supplyAsync(this::readBatch);
        }
        return batch.hasNext();
    }

    @Override
    public T next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return batch.next();
    }

    private List<T> readBatch() {
        List<T> items = new ArrayList<>();
        while (items.size() < batchSize && source.hasNext()) {
            items.add(source.next());
        }
        return items;
    }
}
