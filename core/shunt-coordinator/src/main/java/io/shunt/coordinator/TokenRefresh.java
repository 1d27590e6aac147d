package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import java.util.function.Function;

/**
 * Delays status, metrics and trace requests that arrive without a token lease. A coordinator that was only paused gets the
 * current tokens meanwhile, and one without a catalog majority still serves them.
 */
final class TokenRefresh {
    /** It does not depend on the request's timeout, which a revoked token's holder could shorten. */
    private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

    private static final int MAX_WAITING_COUNT = 256;

    private final EventLoop loop;
    private final Function<Runnable, Cancellable> confirmMajority;
    private int waitingCount;

    TokenRefresh(EventLoop loop, Function<Runnable, Cancellable> confirmMajority) {
        this.loop = loop;
        this.confirmMajority = confirmMajority;
    }

    /** Runs {@code action} after the next pin, or after {@link #MAX_WAIT_NANOS} without one. */
    void runAfterRefresh(Runnable action) {
        if (waitingCount == MAX_WAITING_COUNT) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED, waitingCount + " status, metrics and trace requests wait for the catalog");
        }
        new Waiter(action).start();
    }

    private final class Waiter {
        private final Runnable action;
        private Cancellable pinRequest = () -> {};
        private Cancellable timer = () -> {};

        Waiter(Runnable action) {
            this.action = action;
        }

        void start() {
            waitingCount++;
            pinRequest = confirmMajority.apply(this::finish);
            timer = loop.schedule(MAX_WAIT_NANOS, this::finish);
        }

        private void finish() {
            waitingCount--;
            pinRequest.cancel();
            timer.cancel();
            action.run();
        }
    }
}
