package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Trades latency against packets: it sets the intervals of a coordinator's ticks, batches and pin rounds from its load. */
final class BatchPacer {
    private static final double OVERLAP_GAIN = 1.0 / 16;
    private static final double MIN_OVERLAP_SHARE = 0.1;
    private static final double MIN_DEFERRAL_OVERLAP_SHARE = 0.8;

    private static final int BATCHES_PER_SCREEN_DEADLINE = 12;
    private static final int BATCHES_PER_BULK_DEADLINE = 8;

    /** A sweep shares little with a batch, and has more stages ahead of it. */
    private static final int BATCHES_PER_SWEEP_DEADLINE = 100;

    /** After a batch this large, throughput limits the coordinator more than latency does, so batches are further apart. */
    private static final int MIN_BULK_REQUEST_COUNT = 64;

    /** Input waits for a tick only while every deadline spans this many ticks. */
    private static final int MIN_TICKS_PER_DEADLINE = 25;

    /**
     * Busy coordinators together start one pin round in this time, which is half of what 5 catalog replicas can serve.
     * Up to about 60 coordinators, batches are further apart anyway. See journal/fleet-growth.md.
     */
    private static final long FLEET_PIN_INTERVAL_NANOS = 200_000;

    private static final long SPARE_DELAY_NANOS = MILLISECONDS.toNanos(500);

    private final Engine engine;

    /** The recent share of requests that arrived while another one was running. */
    private double overlapShare;

    private int arrivedRequestCount;
    private boolean isUnderBulkLoad;
    private boolean defersInput;
    private boolean favorsLatency;
    private long busyAtNanos;

    BatchPacer(Engine engine) {
        this.engine = engine;
    }

    void recordArrival(boolean overlaps) {
        overlapShare += ((overlaps ? 1 : 0) - overlapShare) * OVERLAP_GAIN;
        arrivedRequestCount++;
    }

    void recordBatch() {
        isUnderBulkLoad = arrivedRequestCount >= MIN_BULK_REQUEST_COUNT;
        arrivedRequestCount = 0;
    }

    void recordTick(long nowNanos, boolean keepsTicking, long shortestTimeoutNanos) {
        defersInput = keepsTicking
                && overlapShare >= MIN_DEFERRAL_OVERLAP_SHARE
                && shortestTimeoutNanos >= MIN_TICKS_PER_DEADLINE * engine.settings.tickNanos();
        if (Screen.hasCheapRows(engine.model) || engine.load.isOverloaded(nowNanos) || engine.model.isJoinCongested()) {
            busyAtNanos = nowNanos;
        }
        favorsLatency = defersInput && nowNanos - busyAtNanos >= SPARE_DELAY_NANOS;
    }

    /** Returns whether input is read only on ticks, because a wake-up with cold caches costs more than its packets do. */
    boolean defersInput() {
        return defersInput;
    }

    /**
     * Returns whether this coordinator and the join workers have had CPU time for more packets for a while. Ticks are then
     * twice as frequent, and screens are joined ahead of their pin. See journal/real-machines.md.
     */
    boolean favorsLatency() {
        return favorsLatency;
    }

    /** Returns whether callers wait for each answer before their next query, so that a batch would gain nothing. */
    boolean isSequential() {
        return overlapShare < MIN_OVERLAP_SHARE;
    }

    long getTickNanos() {
        return engine.settings.tickNanos() / (favorsLatency ? 2 : 1);
    }

    /** Returns the longest batch interval that the deadline of {@code request} allows. */
    long getBatchIntervalNanos(QueryRequest request) {
        int screenBatchCount = isUnderBulkLoad ? BATCHES_PER_BULK_DEADLINE : BATCHES_PER_SCREEN_DEADLINE;
        int batchCount = request.isSweep() ? BATCHES_PER_SWEEP_DEADLINE : screenBatchCount;
        return Math.min(engine.settings.batchIntervalNanos(), request.client.getTimeoutNanos() / batchCount);
    }

    long getMinPinIntervalNanos() {
        long intervalNanos = engine.coordinatorCount * FLEET_PIN_INTERVAL_NANOS;
        // In a large fleet, many coordinators with few queries each would saturate the catalog too.
        return isSequential() && intervalNanos <= engine.settings.batchIntervalNanos() ? 0 : intervalNanos;
    }
}
