package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createCostModel;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.PinListener;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.VersionPinner;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Failure;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatcherTest implements VersionPinner, ScanWriter {
    private static final long START_NANOS = 2_000 * MILLISECOND;
    private static final long TIMEOUT_NANOS = 300 * MILLISECOND;

    private final SimulatedEventLoop loop = new SimulatedEventLoop(new VirtualScheduler(1));
    private final PinRounds pins = new PinRounds(this, loop, _ -> {});
    private final LoadMeter loadMeter = new LoadMeter(loop, CONFIG, () -> false);
    private int queryCount = 100;
    private int pinRoundCount;
    private long roundDelayNanos;
    private final Batcher batcher = new Batcher(CONFIG, createCostModel(), loadMeter, pins, this, () -> queryCount);

    /** Sends a write and a pin round at {@link #START_NANOS}, after joins of 15 ms and writes of 4 ms. */
    @BeforeEach
    void recordSlowJoins() {
        recordLatencies(15, 4);
        batcher.refresh(START_NANOS);
        batcher.schedulePin(TIMEOUT_NANOS, START_NANOS);
        batcher.scheduleWrite(1, TIMEOUT_NANOS, START_NANOS);
        batcher.flushIfDue(START_NANOS);
    }

    @Test
    void delaysTheWriteOfAScreenWhileItsJoinWouldBeLater() {
        assertThat(batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS).getSendNanos() - START_NANOS)
                .isBetween(15 * MILLISECOND, 17 * MILLISECOND);
    }

    @Test
    void reportsThatAWriteHasLeftEarlyWithReads() {
        ScheduledWrite write = batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS);
        batcher.scheduleReads(TIMEOUT_NANOS, START_NANOS, _ -> {});

        batcher.flushIfDue(START_NANOS + CONFIG.tickNanos);
        batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS + CONFIG.tickNanos);

        assertThat(write.getSendNanos()).isEqualTo(START_NANOS + CONFIG.tickNanos);
    }

    @Test
    void sendsWritesAndRowsWithADelayedPinRound() {
        recordLatencies(4, 4);
        roundDelayNanos = 7 * MILLISECOND;

        assertThat(batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS).getSendNanos())
                .isEqualTo(START_NANOS + roundDelayNanos);
        for (int index = 0; index < 100; index++) {
            assertThat(batcher.scheduleRows(1, TIMEOUT_NANOS, START_NANOS)).isEqualTo(START_NANOS + roundDelayNanos);
        }
        assertThat(batcher.getMinScreenBatchNanos()).isBetween(6.9 * MILLISECOND, 7.0 * MILLISECOND);
    }

    @Test
    void limitsTheWaitForAPinRoundByTheTimeout() {
        roundDelayNanos = 24 * MILLISECOND;

        assertThat(batcher.scheduleScreenWrite(60 * MILLISECOND, START_NANOS).getSendNanos() - START_NANOS)
                .isLessThanOrEqualTo(10 * MILLISECOND);
    }

    @Test
    void keepsTwoWritesInFlightToSlowReplicas() {
        recordLatencies(5, 30);

        assertThat(batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS).getSendNanos() - START_NANOS)
                .isBetween(14 * MILLISECOND, 16 * MILLISECOND);
    }

    @Test
    void ignoresAMinorityOfStalledJoins() {
        for (int index = 0; index < 1_000; index++) {
            batcher.recordJoinLatency((index % 4 == 0 ? 200 : 5) * MILLISECOND);
        }

        assertThat(batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS).getSendNanos() - START_NANOS)
                .isLessThan(3 * MILLISECOND);
    }

    @Test
    void keepsTheIntervalOfAStore() {
        assertThat(batcher.scheduleWrite(1, TIMEOUT_NANOS, START_NANOS) - START_NANOS)
                .isEqualTo(CONFIG.tickNanos);
    }

    @Test
    void sendsAFullBatchOfRowsAtOnce() {
        assertThat(batcher.scheduleWrite(CONFIG.maxBatchRowCount, TIMEOUT_NANOS, START_NANOS))
                .isEqualTo(START_NANOS);
    }

    @Test
    void ignoresEarlierJoinsForALoneScreen() {
        queryCount = 1;
        batcher.refresh(START_NANOS + 20_000 * MILLISECOND);

        assertThat(batcher.scheduleScreenWrite(TIMEOUT_NANOS, START_NANOS).getSendNanos() - START_NANOS)
                .isLessThanOrEqualTo(CONFIG.tickNanos);
    }

    @Test
    void sendsThePinOfAnIdleLoopAfterOneTick() {
        pins.add(_ -> {});
        batcher.schedulePin(TIMEOUT_NANOS, START_NANOS);

        batcher.flushIfDue(START_NANOS + CONFIG.tickNanos - 1);
        assertThat(pinRoundCount).isZero();
        batcher.flushIfDue(START_NANOS + CONFIG.tickNanos);
        assertThat(pinRoundCount).isOne();
    }

    @Test
    void treatsAnIdleLoopThatWaitsForItsCoreAsFull() {
        for (int index = 0; index < 5; index++) {
            loadMeter.recordTick(15 * MILLISECOND);
        }
        batcher.refresh(START_NANOS + 10 * MILLISECOND);

        assertThat(batcher.getIntervalNanos()).isGreaterThan(CONFIG.maxBatchDelayNanos);
    }

    private void recordLatencies(int joinMillis, int writeMillis) {
        for (int index = 0; index < 1_000; index++) {
            batcher.recordJoinLatency(joinMillis * MILLISECOND);
            batcher.recordWriteLatency(writeMillis * MILLISECOND);
        }
    }

    @Override
    public long getRoundDelayNanos() {
        return roundDelayNanos;
    }

    @Override
    public boolean hasTokenLease() {
        return true;
    }

    @Override
    public Cancellable requestPin(PinListener listener) {
        pinRoundCount++;
        return () -> {};
    }

    @Override
    public void write(List<EncodedScan> scans, long timeoutNanos, Consumer<Failure> onOutcome) {}

    @Override
    public int flush(long intervalNanos) {
        return 4;
    }
}
