package io.shunt.workload.load;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.workload.history.Event;
import java.util.function.Consumer;

/**
 * The clock and history of one client.
 *
 * @param loop the loop on which the client completes its futures, so that the history has its order of delivery
 * @param history receives the events on {@code loop}
 * @param originNanos the loop's time at the end of warm-up
 */
public record Session(EventLoop loop, Consumer<Event> history, long originNanos) {
    /** Returns the time since the end of warm-up. */
    long getTimeNanos() {
        return loop.nanoTime() - originNanos;
    }

    void scheduleAt(long timeNanos, Runnable task) {
        loop.schedule(Math.max(0, timeNanos - getTimeNanos()), task);
    }
}
