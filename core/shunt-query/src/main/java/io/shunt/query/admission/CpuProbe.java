package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Tests whether a loop that has stalled can get the CPU time that its queries used to need. A slowed loop looks healthy as
 * soon as its queries have left, and those that return to it would miss their deadlines. So it tops up its own CPU use
 * instead, at intervals, until it gets enough. See journal/decisions/slow-coordinators.md.
 */
final class CpuProbe {
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

    /** Precedes each window. The peers' load is known by then, in case they have stalled too. */
    private static final long DELAY_NANOS = MILLISECONDS.toNanos(500);

    /** The most CPU time that the probe uses between two polls for input. */
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

    /** This part of its usual share clears a loop of suspicion, because an overload raises that share to the machine's limit. */
    private static final double FIRST_WINDOW_PART = 0.6;

    private static final double USUAL_SHARE_MEMORY_NANOS = SECONDS.toNanos(4);

    /** The requirement fades, so that a machine that stays slower is tried again in the end. */
    private static final double STARVED_MEMORY_NANOS = SECONDS.toNanos(300);

    private enum State {
        HEALTHY,
        /** The first window has not ended. */
        SUSPECT,
        STARVED
    }

    private final EventLoop loop;
    private final BooleanSupplier hasCalmPeers;
    private State state = State.HEALTHY;

    /** The loop's CPU time for each unit of elapsed time, while it was healthy. */
    private double usualShare;

    private long sampledAtNanos;
    private long sampledCpuNanos;

    /** The probe runs only while {@code hasCalmPeers}. Otherwise the queries stay, and need the CPU time that it would use. */
    CpuProbe(EventLoop loop, BooleanSupplier hasCalmPeers) {
        this.hasCalmPeers = hasCalmPeers;
        this.loop = loop;
    }

    boolean isStarved() {
        return state == State.STARVED && hasCalmPeers.getAsBoolean();
    }

    /** Records the loop's total CPU time. */
    void recordCpuTime(long cpuNanos, long nowNanos) {
        if (state == State.HEALTHY) {
            usualShare = (usualShare * USUAL_SHARE_MEMORY_NANOS + (cpuNanos - sampledCpuNanos))
                    / (USUAL_SHARE_MEMORY_NANOS + (nowNanos - sampledAtNanos));
        }
        sampledAtNanos = nowNanos;
        sampledCpuNanos = cpuNanos;
    }

    /** Starts to probe, unless it already does. */
    void suspectStarvation() {
        if (state == State.HEALTHY) {
            state = State.SUSPECT;
            loop.schedule(DELAY_NANOS, this::startWindow);
        }
    }

    private void startWindow() {
        double share = isStarved() ? usualShare : FIRST_WINDOW_PART * usualShare;
        runSlice(loop.getCpuNanos() + (long) (share * WINDOW_NANOS), loop.nanoTime());
    }

    private void runSlice(long requiredCpuNanos, long startNanos) {
        long missingCpuNanos = requiredCpuNanos - loop.getCpuNanos();
        if (!hasCalmPeers.getAsBoolean()) {
            stopProbing();
        } else if (loop.nanoTime() - startNanos > WINDOW_NANOS) {
            state = State.STARVED;
            usualShare *= 1 - (WINDOW_NANOS + DELAY_NANOS) / STARVED_MEMORY_NANOS;
            loop.schedule(DELAY_NANOS, this::startWindow);
        } else if (missingCpuNanos <= 0) {
            stopProbing();
        } else {
            loop.consumeCpu(Math.min(SLICE_NANOS, missingCpuNanos));
            loop.execute(() -> runSlice(requiredCpuNanos, startNanos));
        }
    }

    private void stopProbing() {
        recordCpuTime(loop.getCpuNanos(), loop.nanoTime());
        state = State.HEALTHY;
    }
}
