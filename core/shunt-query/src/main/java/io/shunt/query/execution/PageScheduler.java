package io.shunt.query.execution;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Runs the further pages of large requests and results, earliest deadline first. The number in one iteration of the event
 * loop is bounded, because a small screen needs several iterations, however many large requests are running.
 */
public final class PageScheduler {
    private static final int MAX_PAGES_PER_ITERATION = 4;

    private final EventLoop loop;
    private final Queue<Page> pages =
            new PriorityQueue<>(Comparator.comparingLong(Page::deadlineNanos).thenComparingLong(Page::sequence));
    private long nextSequence;
    private int scheduledRunCount;

    private record Page(long deadlineNanos, long sequence, Runnable step) {}

    PageScheduler(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code step}, which handles one page of {@code request}, in a later iteration. A query that ends must cancel it, or the queue would retain its rows. */
    public Cancellable schedulePage(ClientRequest request, Runnable step) {
        var page = new Page(request.deadlineNanos(), nextSequence++, step);
        pages.add(page);
        scheduleRuns();
        return () -> pages.remove(page);
    }

    private void scheduleRuns() {
        for (; scheduledRunCount < Math.min(pages.size(), MAX_PAGES_PER_ITERATION); scheduledRunCount++) {
            loop.execute(this::runPage);
        }
    }

    private void runPage() {
        scheduledRunCount--;
        Page page = pages.poll();
        if (page != null) {
            scheduleRuns();
            page.step().run();
        }
    }
}
