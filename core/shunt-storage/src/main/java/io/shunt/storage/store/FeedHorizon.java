package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.storage.retention.RetentionWindow;

/**
 * This node's feed clock, and its <em>horizon</em>: the feed time before which readers may have listed this node's decision rows. An acknowledgement of an earlier row does not
 * count, so its coordinator writes it again with a later time, and no reader passes a confirmed row.
 *
 * <p>The feed clock is never behind the horizon or a row that is not postdated, and otherwise runs a tenth slower than time. Coordinators choose no
 * earlier feed time, so one whose wall clock is ahead delays no record.
 *
 * <p>The horizon is not saved. A <em>lease</em> is: a time that no acknowledged fence exceeds. A replica that starts or joins takes its
 * own lease and those of its peers as its horizon. See journal/decisions/decision-feed.md.
 */
public final class FeedHorizon {
    /** How far a feed time may be ahead of the wall clock. A later row would keep its segment from expiring. */
    public static final long MAX_LEAD_NANOS = MINUTES.toNanos(5);

    private static final long LEASE_NANOS = SECONDS.toNanos(4);
    /** No fence or lease takes a feed clock further ahead than this while the wall clock is right. */
    public static final long MAX_CLOCK_LEAD_NANOS = MAX_LEAD_NANOS + 2 * LEASE_NANOS;
    /** The time that a row has on its way here. */
    private static final long CLOCK_MARGIN_NANOS = MILLISECONDS.toNanos(250);

    private final EventLoop loop;
    private final DurableState state;
    private final RetentionWindow window;
    private long horizonNanos;
    private long clockNanos;
    private long clockReadNanos;
    private long futureRowsLoadedNanos;

    FeedHorizon(EventLoop loop, DurableState state, RetentionWindow window) {
        this.loop = loop;
        this.state = state;
        this.window = window;
    }

    public long getNanos() {
        horizonNanos = Math.max(horizonNanos, state.restoredFeedLeaseNanos);
        return horizonNanos;
    }

    public long getClockNanos() {
        long elapsedNanos = loop.nanoTime() - clockReadNanos;
        clockReadNanos += elapsedNanos;
        // Beyond the lead every row and fence is refused, so the clock waits there for the wall clock.
        long maxNanos = Math.max(clockNanos, getPresentNanos() + MAX_LEAD_NANOS - CLOCK_MARGIN_NANOS);
        long advancedNanos = Math.min(clockNanos + elapsedNanos - elapsedNanos / 10, maxNanos);
        clockNanos = Math.max(advancedNanos, getNanos() + CLOCK_MARGIN_NANOS);
        return clockNanos;
    }

    /** Advances the clock to a row's time, or returns false if that is too far ahead of this node's wall clock. */
    public boolean tryAdvanceClock(long feedNanos) {
        long wallNanos = MILLISECONDS.toNanos(loop.wallTimeMillis());
        if (Math.abs(feedNanos - wallNanos) <= MAX_LEAD_NANOS && getClockNanos() > wallNanos + MAX_CLOCK_LEAD_NANOS) {
            // The writer and this node agree that the clocks were wrong. The horizon would make the replicas refuse
            // every row.
            // A cursor from before that time can be anywhere up to the lead.
            clockNanos = 0;
            horizonNanos = wallNanos + MAX_LEAD_NANOS - LEASE_NANOS;
            state.restoredFeedLeaseNanos = 0;
            state.savedFeedLeaseNanos = 0;
            state.feedLeaseNanos = horizonNanos;
            // A peer may have had resets that this node has missed, and the time exceeds those too.
            state.feedGeneration = Math.max(state.feedGeneration + 1, loop.wallTimeMillis());
            state.markDirty();
        }
        recordRow(feedNanos);
        return isWithinLead(feedNanos);
    }

    public boolean isWithinLead(long feedNanos) {
        return feedNanos <= getPresentNanos() + MAX_LEAD_NANOS;
    }

    void recordLoadedRow(long feedNanos) {
        if (!isWithinLead(feedNanos)) {
            futureRowsLoadedNanos = getPresentNanos();
        }
        recordRow(feedNanos);
    }

    /** Returns when the store last loaded a row that is far in the future, or 0. No reset need have followed the write of such a row. */
    public long getFutureRowsLoadedNanos() {
        return futureRowsLoadedNanos;
    }

    private void recordRow(long feedNanos) {
        if (isWithinLead(feedNanos)) {
            clockNanos = Math.max(getClockNanos(), feedNanos);
        }
    }

    /** A cursor from before a rise of this value may have passed later rows. */
    public long getGeneration() {
        return state.feedGeneration;
    }

    public void adoptGeneration(long generation) {
        if (generation > state.feedGeneration) {
            state.feedGeneration = generation;
            state.markDirty();
        }
    }

    public long getLeaseNanos() {
        return state.feedLeaseNanos;
    }

    /** Raises the horizon for a read, and returns false if {@code feedNanos} is too far ahead of this node's clock. */
    public boolean tryRaise(long feedNanos) {
        if (!tryAdvanceClock(feedNanos)) {
            return false;
        }
        horizonNanos = Math.max(getNanos(), feedNanos);
        return true;
    }

    /** Raises the horizon, and returns whether a saved lease covers {@code feedNanos}. Otherwise the writer repeats the fence. */
    public boolean tryFence(long feedNanos) {
        if (!tryRaise(feedNanos)) {
            return false;
        }
        if (feedNanos > state.feedLeaseNanos - LEASE_NANOS / 4) {
            raiseLease(feedNanos + LEASE_NANOS);
        }
        return feedNanos <= state.savedFeedLeaseNanos;
    }

    /** Takes the lease of a peer, which may have acknowledged fences that this node has missed or forgotten. */
    public void adoptLease(long leaseNanos) {
        horizonNanos = Math.max(getNanos(), leaseNanos);
        raiseLease(leaseNanos);
    }

    private void raiseLease(long leaseNanos) {
        if (leaseNanos > state.feedLeaseNanos) {
            state.feedLeaseNanos = leaseNanos;
            state.markDirty();
        }
    }

    public long getEarliestNanos() {
        return MILLISECONDS.toNanos(Math.min(loop.wallTimeMillis(), window.getSteadyMillis()));
    }

    public long getPresentNanos() {
        return MILLISECONDS.toNanos(Math.max(loop.wallTimeMillis(), window.getSteadyMillis()));
    }
}
