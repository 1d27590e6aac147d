package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Request;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Refuses the share of new queries that keeps a full event loop's delay short, sweeps first. Every step of a query, and
 * every pin that the loop relays, waits for that delay. See journal/decisions/coordinator-overload.md.
 */
public final class OverloadController {
    /** Sweeps are shed above this delay. */
    private static final double SWEEP_DELAY_NANOS = MILLISECONDS.toNanos(10);

    /** Screens are shed above this delay, once all sweeps are. Longer iterations share more packets. */
    private static final double SCREEN_DELAY_NANOS = MILLISECONDS.toNanos(20);

    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(25);

    /** The delay of a loop that is less busy has another cause, which refusals do not remove. */
    private static final double MIN_BUSY_SHARE = 0.85;

    /** A query with a longer timeout is never refused. Its pages yield to more urgent queries. */
    private static final long MAX_SHED_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private static final int SWEEP_TIMEOUT_TO_DELAY_RATIO = 64;
    private static final int SCREEN_TIMEOUT_TO_DELAY_RATIO = 16;

    // How much one window changes the level, if its delay is 0 or twice the limit.
    private static final double SWEEP_STEP = 0.2;
    private static final double SCREEN_STEP = 0.05;

    /** The backlog of a pause ends before the level has risen from here to 0. */
    private static final double MIN_LEVEL = -3 * SWEEP_STEP;

    /** The running sweeps end while the level rises from 1 to here. Until then, the delay says nothing about the screens alone. */
    private static final double SCREEN_LEVEL = 1 + 4 * SCREEN_STEP;

    private final EventLoop loop;

    /** From 0 to 1 it is the share of sweeps that are refused. What exceeds {@link #SCREEN_LEVEL} is the share of screens. */
    private double level = MIN_LEVEL;

    private long windowStartNanos;
    private long windowBusyNanos;
    private long delaySumNanos;
    private int tickCount;
    private double delayNanos;

    public OverloadController(EventLoop loop) {
        this.loop = loop;
    }

    /** Records a tick that ran {@code lateNanos} after its time. */
    public void recordTick(long lateNanos, long nowNanos) {
        delaySumNanos += lateNanos;
        tickCount++;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos < WINDOW_NANOS) {
            return;
        }
        boolean isFull = loop.getBusyNanos() - windowBusyNanos > MIN_BUSY_SHARE * elapsedNanos;
        delayNanos = isFull ? (double) delaySumNanos / tickCount : 0;
        // An idle loop has no ticks, so its window can be long.
        long stepCount = isFull ? 1 : Math.min(elapsedNanos / WINDOW_NANOS, 100);
        for (int index = 0; index < stepCount; index++) {
            adjustLevel();
        }
        windowStartNanos = nowNanos;
        windowBusyNanos = loop.getBusyNanos();
        delaySumNanos = 0;
        tickCount = 0;
    }

    private void adjustLevel() {
        if (level > 1 || (level == 1 && delayNanos > SCREEN_DELAY_NANOS)) {
            level = Math.clamp(
                    level + SCREEN_STEP * Math.min(1, delayNanos / SCREEN_DELAY_NANOS - 1), 1, SCREEN_LEVEL + 1);
        } else {
            level = Math.clamp(
                    level + SWEEP_STEP * Math.min(level < 0 ? 1 : 3, delayNanos / SWEEP_DELAY_NANOS - 1), MIN_LEVEL, 1);
        }
    }

    public boolean isShedding(long nowNanos) {
        return level > 0 && nowNanos - windowStartNanos < 10 * WINDOW_NANOS;
    }

    /** Throws {@code OVERLOADED} to refuse a screen, store, sweep or part. */
    public void admitRequest(Request request, long timeoutNanos, long nowNanos) {
        boolean isJobStep = request.getSweep().getRecall().hasStep();
        if (!isShedding(nowNanos) || (timeoutNanos > computeMaxShedTimeoutNanos(request.hasSweep()) && !isJobStep)) {
            return;
        }
        double rank = drawRank(request, loop.random());
        if (isJobStep || rank < (request.hasSweep() ? level : level - SCREEN_LEVEL)) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=coordinator: its event loop is full, with delay_ms=" + Math.round(delayNanos / 1e6));
        }
    }

    /** Returns a number from 0 to 1. One refused part ends its sweep, so all coordinators draw the same for a sweep. */
    static double drawRank(Request request, RandomGenerator random) {
        long queryId = request.getSweep().getQueryId();
        return (queryId == 0 ? random : new SplittableRandom(queryId)).nextDouble();
    }

    /** The delay may come from queries that are exempt, so a query that it hardly endangers is not refused either. */
    private double computeMaxShedTimeoutNanos(boolean isSweep) {
        return Math.min(
                (double) MAX_SHED_TIMEOUT_NANOS,
                isSweep
                        ? SWEEP_TIMEOUT_TO_DELAY_RATIO * Math.max(delayNanos, SWEEP_DELAY_NANOS)
                        : SCREEN_TIMEOUT_TO_DELAY_RATIO * Math.max(delayNanos, SCREEN_DELAY_NANOS));
    }
}
