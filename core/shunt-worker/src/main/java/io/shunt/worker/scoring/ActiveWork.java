package io.shunt.worker.scoring;

import io.shunt.protocol.runtime.EventLoop;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * What competes for a worker's CPU time: its tasks, the running batches of all scorers, and the overdue calls that a query awaits. Only
 * the event loop calls it.
 */
public final class ActiveWork {
    private final EventLoop loop;
    private final Set<Object> items = Collections.newSetFromMap(new IdentityHashMap<>());
    private long lastRemovalNanos = Long.MIN_VALUE;

    ActiveWork(EventLoop loop) {
        this.loop = loop;
    }

    public void addItem(Object item) {
        items.add(item);
    }

    public void removeItem(Object item) {
        if (items.remove(item)) {
            lastRemovalNanos = loop.nanoTime();
        }
    }

    /** Returns whether {@code item} is active, and no other item has been at any time after {@code startNanos}. */
    boolean isExclusiveSince(Object item, long startNanos) {
        return items.size() == 1 && items.contains(item) && lastRemovalNanos <= startNanos;
    }
}
