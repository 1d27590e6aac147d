package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ScoreFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether one scorer works on this worker, according to the latest row that shows it. Only the event loop calls it. */
final class ScorerHealth {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerHealth.class);
    private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final long MIN_STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);
    private static final long MAX_STALL_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private final EventLoop loop;
    private Cancellable probeTimer = () -> {};
    private long stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
    private boolean broken;
    private boolean hasFailedOver;

    ScorerHealth(EventLoop loop) {
        this.loop = loop;
    }

    boolean isBroken() {
        return broken;
    }

    /** Coordinators avoid a broken worker, so {@code probe} runs after a while unless another outcome is recorded. */
    void recordFailure(ScoreFailure failure, Runnable probe) {
        if (!broken) {
            LOG.warn(
                    "The scorers fail on a control row, so other workers score this worker's rows: {}",
                    failure.getLogMessage());
        }
        broken = true;
        probeTimer.cancel();
        probeTimer = loop.schedule(PROBE_INTERVAL_NANOS, probe);
    }

    /** Returns whether {@code sandbox} has failed over. A second stall with no success in between is no row's effect. */
    boolean tryFailOver(ScorerSandbox sandbox) {
        if (hasFailedOver || !sandbox.failOver()) {
            return false;
        }
        hasFailedOver = true;
        return true;
    }

    void recordSuccess() {
        hasFailedOver = false;
        if (broken) {
            LOG.info("The scorers work again");
            clearFailure();
        }
    }

    void clearFailure() {
        broken = false;
        probeTimer.cancel();
        stallTimeoutNanos = MIN_STALL_TIMEOUT_NANOS;
    }

    /** Returns how long a stall lasts before its process is replaced. It doubles, since a first call may load a model. */
    long takeStallTimeoutNanos() {
        long timeoutNanos = stallTimeoutNanos;
        stallTimeoutNanos = Math.min(2 * timeoutNanos, MAX_STALL_TIMEOUT_NANOS);
        return timeoutNanos;
    }
}
