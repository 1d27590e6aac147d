package io.shunt.query.admission;

import io.shunt.protocol.ScanWriter;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Estimates;
import io.shunt.query.cost.SchedulerConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Decides when pin rounds, screens' batches of rows, writes and sweeps' first reads leave. Each kind has its own timer. A
 * query waits for the interval of the {@link BatchPacer}, but at most for a share of its timeout, and never if it is alone.
 */
public final class Batcher {
    /** A write is the costliest message, and a late one does not fail its screen. */
    private static final double WRITE_TIMEOUT_SHARE = 1.0 / 6;

    private static final double READ_TIMEOUT_SHARE = 1.0 / 12;
    // A pin may pass relays, and rows have yet to be scored and joined, so both leave sooner than the write.
    // The pin's share grows with the event loop's utilization, because a round costs several packets.
    private static final double MIN_PIN_DELAY_SHARE = 0.3;
    private static final double MAX_PIN_DELAY_SHARE = 0.6;

    private static final double ROW_DELAY_SHARE = 0.4;

    /** More concurrent writes would only queue at replicas that are slow or far, and shorten a screen by little. */
    private static final int CONCURRENT_WRITE_COUNT = 2;

    /** At an interval of this multiple of the time by which joins are slower than writes, two thirds of the writes still end first. */
    private static final double WRITE_SLACK_RATIO = 1.5;

    private final SchedulerConfig config;
    private final CostModel model;
    private final LoadMeter loadMeter;
    private final PinRounds pins;
    private final ScanWriter writer;
    private final IntSupplier queryCount;
    private final BatchPacer pacer;
    private final BatchTimer pinTimer = new BatchTimer();
    private final BatchTimer rowTimer = new BatchTimer();
    private final BatchTimer writeTimer = new BatchTimer();
    private final BatchTimer readTimer = new BatchTimer();
    private final MedianEstimator joinLatency = new MedianEstimator();
    private final MedianEstimator writeLatency = new MedianEstimator();
    private List<LongConsumer> waitingReads = new ArrayList<>();
    private ScheduledWrite nextWrite = new ScheduledWrite();
    private int storeCount;
    private double loopLoad;
    private double meanPinDelayNanos;

    /** {@code queryCount} returns the number of running queries. */
    public Batcher(
            SchedulerConfig config,
            CostModel model,
            LoadMeter loadMeter,
            PinRounds pins,
            ScanWriter writer,
            IntSupplier queryCount) {
        this.config = config;
        this.model = model;
        this.loadMeter = loadMeter;
        this.pins = pins;
        this.writer = writer;
        this.queryCount = queryCount;
        this.pacer = new BatchPacer(config, model);
    }

    public void setCpuCores(double cores) {
        pacer.setCpuCores(cores);
    }

    /** Adapts the intervals to the recent load. */
    public void refresh(long nowNanos) {
        loopLoad = loadMeter.getTotalLoad(nowNanos);
        pacer.refresh(queryCount.getAsInt() + storeCount, loopLoad, writer.getReplicaUtilization(), nowNanos);
        loadMeter.setElasticLoad(pacer.getElasticLoad());
    }

    /** Returns the interval between writes. */
    public long getIntervalNanos() {
        return pacer.getIntervalNanos();
    }

    /** Returns whether enough queries are running for every batch to serve several. */
    public boolean isPaced() {
        return pacer.isPaced();
    }

    /** Returns whether the rows of a screen that wait for {@code waitNanos} are likely to share their batch with later ones. */
    public boolean expectsRowsWithin(double waitNanos) {
        return pacer.predictRowCount(waitNanos) >= 1;
    }

    /** Returns the interval between screens' batches of rows. */
    public long getRowIntervalNanos() {
        return (long) (ROW_DELAY_SHARE * getIntervalNanos());
    }

    /** Returns the shortest running time of a batch of screens' rows. Shorter ones would only wait longer for their pin. */
    public double getMinScreenBatchNanos() {
        return meanPinDelayNanos;
    }

    /**
     * Returns the time until the next pin round of a large cluster. No screen ends before its pin, so writes and rows
     * leave with that round, unless too few queries run to share them.
     */
    private long getPinDelayNanos() {
        return getIntervalNanos() >= config.tickNanos ? pins.getRoundDelayNanos() : 0;
    }

    /** Returns the longest wait for the write of a query with this timeout. */
    public long getMaxDelayNanos(long timeoutNanos) {
        return Math.min(config.maxBatchDelayNanos, (long) (WRITE_TIMEOUT_SHARE * Math.max(0, timeoutNanos)));
    }

    /** Schedules the next pin round. */
    public void schedulePin(long timeoutNanos, long nowNanos) {
        double share = Math.min(MAX_PIN_DELAY_SHARE, MIN_PIN_DELAY_SHARE + loopLoad / 2);
        pinTimer.addQuery(getIntervalNanos(), (long) (share * getMaxDelayNanos(timeoutNanos)), nowNanos);
    }

    /** Returns until when a screen's rows wait for a full batch. Busy join workers are worth a longer wait. */
    public long scheduleRows(int rowCount, long timeoutNanos, long nowNanos) {
        pacer.recordScreenedRows(rowCount);
        long pinDelayNanos = getPinDelayNanos();
        meanPinDelayNanos = Estimates.updateSlow(meanPinDelayNanos, (double) pinDelayNanos);
        double share = ROW_DELAY_SHARE * (1 + model.getJoinPool().getUtilization());
        return rowTimer.addQuery(
                getRowIntervalNanos(), pinDelayNanos, (long) (share * getMaxDelayNanos(timeoutNanos)), nowNanos);
    }

    /** Schedules the next flush of {@link #getWriter}, and returns its time. A full batch of rows saves nothing by waiting. */
    public long scheduleWrite(int rowCount, long timeoutNanos, long nowNanos) {
        return writeTimer.addQuery(
                rowCount < config.maxBatchRowCount ? getIntervalNanos() : 0, getMaxDelayNanos(timeoutNanos), nowNanos);
    }

    /** Like {@link #scheduleWrite}, for scans that are also being joined. */
    public ScheduledWrite scheduleScreenWrite(long timeoutNanos, long nowNanos) {
        long writeNanos = writeLatency.getMedianNanos();
        long slackNanos = (long) (WRITE_SLACK_RATIO * (joinLatency.getMedianNanos() - writeNanos));
        long minIntervalNanos = isPaced() ? Math.max(writeNanos / CONCURRENT_WRITE_COUNT, slackNanos) : 0;
        nextWrite.setSendNanos(writeTimer.addQuery(
                Math.max(getIntervalNanos(), minIntervalNanos),
                getPinDelayNanos(),
                getMaxDelayNanos(timeoutNanos),
                nowNanos));
        return nextWrite;
    }

    /** Records the time from a screen's arrival to its last verdict. */
    public void recordJoinLatency(long latencyNanos) {
        joinLatency.recordLatency(latencyNanos);
    }

    /** Records the time from the flush of a screen's write to its outcome. */
    public void recordWriteLatency(long latencyNanos) {
        writeLatency.recordLatency(latencyNanos);
    }

    /** Changes the number of running stores, which share writes as queries do. */
    public void addStores(int count) {
        storeCount += count;
    }

    public ScanWriter getWriter() {
        return writer;
    }

    /**
     * Passes the time to {@code sendReads} directly after the next write, so that its requests share that write's packets
     * and wake no replica by themselves. Without a write, concurrent sweeps still share theirs.
     */
    public void scheduleReads(long timeoutNanos, long nowNanos, LongConsumer sendReads) {
        waitingReads.add(sendReads);
        readTimer.addQuery(
                getIntervalNanos(),
                Math.min(config.maxBatchDelayNanos, (long) (READ_TIMEOUT_SHARE * Math.max(0, timeoutNanos))),
                nowNanos);
    }

    public boolean hasPendingFlush() {
        return pinTimer.isPending() || writeTimer.isPending() || readTimer.isPending();
    }

    public void flushIfDue(long nowNanos) {
        if (pins.hasUnsentCallers() && !pinTimer.isPending()) {
            schedulePin(Long.MAX_VALUE, nowNanos);
        }
        if (pinTimer.isDue(nowNanos)) {
            pinTimer.fire(nowNanos);
            pins.flush();
        }
        if (rowTimer.isDue(nowNanos)) {
            rowTimer.fire(nowNanos);
        }
        if (writeTimer.isDue(nowNanos) || readTimer.isDue(nowNanos)) {
            flushReplicaRequests(nowNanos);
        }
    }

    /** Whichever is due, the other's requests travel at no further cost. */
    private void flushReplicaRequests(long nowNanos) {
        readTimer.fire(nowNanos);
        nextWrite.setSendNanos(nowNanos);
        nextWrite = new ScheduledWrite();
        pacer.recordWrite(writer.flush(Math.min(getIntervalNanos(), writeTimer.fire(nowNanos))));
        if (!waitingReads.isEmpty()) {
            List<LongConsumer> reads = waitingReads;
            waitingReads = new ArrayList<>();
            reads.forEach(sendReads -> sendReads.accept(nowNanos));
        }
    }
}
