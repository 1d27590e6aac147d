package io.shunt.storage;

import io.shunt.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** Limits the merges of a node that read rows at one time. Each takes up to about 14 MiB, and a node can be in any number of groups. */
public final class MergePermits {
    /** More than one, so that a silent peer does not delay every group. */
    static final int PERMIT_COUNT = 2;

    private final EventLoop loop;
    private final Set<Merge> holders = new HashSet<>();
    private final SequencedMap<Merge, Runnable> actionByWaiter = new LinkedHashMap<>();

    public MergePermits(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code action} once {@code merge} holds a permit, which can be within this call. */
    void acquire(Merge merge, Runnable action) {
        if (holders.size() < PERMIT_COUNT) {
            holders.add(merge);
            action.run();
        } else {
            actionByWaiter.put(merge, action);
        }
    }

    /** Returns the permit of {@code merge}, or ends its wait for one. */
    void release(Merge merge) {
        actionByWaiter.remove(merge);
        if (holders.remove(merge) && !actionByWaiter.isEmpty()) {
            Map.Entry<Merge, Runnable> waiter = actionByWaiter.pollFirstEntry();
            holders.add(waiter.getKey());
            loop.execute(() -> {
                if (holders.contains(waiter.getKey())) {
                    waiter.getValue().run();
                }
            });
        }
    }
}
