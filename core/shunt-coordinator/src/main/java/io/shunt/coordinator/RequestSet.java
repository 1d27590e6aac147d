package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ShuntException;
import io.shunt.protocol.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The requests of one query, and their deadlines. Each is waiting, then possibly responding, and then ended. */
final class RequestSet<R extends QueryRequest> {
    /** A late query with many requests always has one about to expire, for which every worker would reject it. */
    private static final long MIN_SHARED_SLACK_NANOS = MILLISECONDS.toNanos(50);

    private final List<R> requests = new ArrayList<>(1);

    /** Advances to the next deadline when its request expires. */
    private long earliestDeadlineNanos = Long.MAX_VALUE;

    private long latestDeadlineNanos = Long.MIN_VALUE;
    private int waitingCount;
    private int openCount;

    void add(R request) {
        requests.add(request);
        earliestDeadlineNanos = Math.min(earliestDeadlineNanos, request.client.deadlineNanos());
        latestDeadlineNanos = Math.max(latestDeadlineNanos, request.client.deadlineNanos());
        waitingCount++;
        openCount++;
    }

    void recordResponding() {
        waitingCount--;
    }

    /** Records that a request has ended, or has moved to another query. */
    void recordClosed(boolean wasWaiting) {
        waitingCount -= wasWaiting ? 1 : 0;
        openCount--;
    }

    /** Passes each waiting request to {@code move}, which must close it here, and then removes it. */
    void moveWaiting(Consumer<? super R> move) {
        List<R> waitingRequests =
                requests.stream().filter(QueryRequest::isWaiting).toList();
        waitingRequests.forEach(move);
        requests.removeAll(Set.copyOf(waitingRequests));
    }

    /** Passes the waiting requests whose deadline is at most {@code maxDeadlineNanos} to {@code fail}. */
    void expire(long maxDeadlineNanos, Consumer<? super R> fail) {
        long nextDeadlineNanos = Long.MAX_VALUE;
        for (R request : requests) {
            if (request.isWaiting() && request.client.deadlineNanos() <= maxDeadlineNanos) {
                fail.accept(request);
            } else if (request.isWaiting()) {
                nextDeadlineNanos = Math.min(nextDeadlineNanos, request.client.deadlineNanos());
            }
        }
        if (hasWaiting()) {
            earliestDeadlineNanos = nextDeadlineNanos;
        }
    }

    void forEach(Consumer<? super R> action) {
        requests.forEach(action);
    }

    void forEachWaiting(Consumer<? super R> action) {
        for (R request : requests) {
            if (request.isWaiting()) {
                action.accept(request);
            }
        }
    }

    /** Fails each waiting request for which {@code validation} throws {@link ShuntException}, and no other. */
    void validateWaiting(long nowNanos, Consumer<? super R> validation) {
        forEachWaiting(request -> {
            try {
                validation.accept(request);
            } catch (ShuntException e) {
                request.fail(Failures.fromException(e), nowNanos);
            }
        });
    }

    boolean allWaitingMatch(Predicate<? super R> condition) {
        for (R request : requests) {
            if (request.isWaiting() && !condition.test(request)) {
                return false;
            }
        }
        return true;
    }

    boolean isAnyExpired(long nowNanos) {
        return nowNanos >= earliestDeadlineNanos;
    }

    /** Returns the time until the earliest deadline, unless that is too close to plan for and a later one is not. */
    long getSlackNanos(long nowNanos) {
        return Math.max(
                earliestDeadlineNanos - nowNanos, Math.min(latestDeadlineNanos - nowNanos, MIN_SHARED_SLACK_NANOS));
    }

    boolean hasWaiting() {
        return waitingCount > 0;
    }

    boolean hasOpen() {
        return openCount > 0;
    }

    int size() {
        return requests.size();
    }

    R getFirst() {
        return requests.getFirst();
    }
}
