package io.shunt.query.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.RecallStep;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.query.Fixtures;
import io.shunt.query.cost.CostModel;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SweepThrottleTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SweepThrottle throttle = new SweepThrottle(new SimulatedEventLoop(scheduler), new Metrics());

    @Test
    void refusesNothingBelowItsStartOrAfterSingleHighMeasurements() {
        recordDelayShares(1, 0.4, 0.4, 1, 0, 0.7);

        assertThat(countRefusedSweeps(400)).isZero();
    }

    @Test
    void refusesAfterOneVeryHighMeasurementOnlyUntilTheNext() {
        recordDelayShares(0.8);
        assertThat(countRefusedSweeps(400)).isBetween(780L, 870L);

        recordDelayShares(0.3);
        assertThat(countRefusedSweeps(400)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "0.5, 0.5, 0.9, true, 0",
        "0.7, 0.1, 0, true, 0",
        "0.7, 0.1, 0, false, 0",
        "0.7, 0.1, 0.4, false, 1",
        "0.5, 0.9, 0.4, false, 1",
        "0.5, 0.9, 0.1, true, 0.7",
        "0.5, 0.9, 0.1, false, 0"
    })
    void weighsADelayByWhatSweepsAddToIt(
            double loopBusyShare, double utilization, float contention, boolean sweepsNeedWorkers, double expected) {
        CostModel model = Fixtures.createCostModel();
        WorkerLoad load = Fixtures.createLoad(1, utilization).toBuilder()
                .setContention(contention)
                .build();
        model.getJoinPool().getNodes().forEach(node -> node.recordLoad(load, 0, 0));
        model.refresh(0);

        assertThat(SweepThrottle.weighDelay(loopBusyShare, model.getJoinPool(), sweepsNeedWorkers))
                .isEqualTo(expected);
    }

    @Test
    void refusesMoreWithEachHighMeasurementButNoLongSweep() {
        recordDelayShares(0.8, 0.8);
        assertThat(countRefusedSweeps(400)).isBetween(780L, 870L);

        recordDelayShares(0.8);
        assertThat(countRefusedSweeps(400)).isBetween(950L, 990L);
        assertThat(countRefusedSweeps(3_000)).isZero();
    }

    @Test
    void countsARepeatedMeasurementOnce() {
        recordDelayShares(0.8);
        throttle.recordDelayShare(0.8);

        assertThat(throttle.getAdmittedShare()).isOne();
    }

    @Test
    void recoversSlowlyNearTheLimitAndWithinHalfASecondWhenNoLoopIsBusy() {
        recordDelayShares(0.8, 0.8, 0.3, 0.3, 0.3, 0.3, 0.3, 0);
        assertThat(throttle.getAdmittedShare()).isCloseTo(0.19, within(0.01));

        recordDelayShares(0, 0, 0);
        assertThat(countRefusedSweeps(400)).isZero();
    }

    @Test
    void recoversWithoutMeasurements() {
        recordDelayShares(1, 1, 1, 1);

        scheduler.runFor(Duration.ofSeconds(2));

        assertThat(countRefusedSweeps(400)).isZero();
    }

    @Test
    void admitsTwoSweepsASecondInTheWholeCluster() {
        throttle.setLoopCount(4);
        int admittedCount = 0;
        for (int queryId = 1; queryId <= 1_000; queryId++) {
            recordDelayShares(1);
            admittedCount += isRefused(queryId, 400) ? 0 : 1;
        }

        assertThat(admittedCount).as("sweeps in 200 s on one of four loops").isBetween(75, 125);
    }

    @Test
    void admitsAStepForEachGroupOfARecallJobAfterThreeSeconds() {
        recordDelayShares(1, 1);
        List<String> admittedStations = new ArrayList<>();
        for (int attempt = 0; attempt < 50; attempt++) {
            recordDelayShares(1);
            for (String station : List.of("A", "B")) {
                SweepQuery.Builder step = SweepQuery.newBuilder()
                        .setQueryId(1)
                        .addStations(station)
                        .setRecall(RecallQuery.newBuilder().setStep(RecallStep.getDefaultInstance()));
                if (!isRefused(step, 60_000)) {
                    admittedStations.add(station);
                }
            }
        }

        assertThat(admittedStations).as("steps in 10 s").containsExactly("A", "B", "A", "B", "A", "B");
    }

    private void recordDelayShares(double... shares) {
        for (double share : shares) {
            scheduler.runFor(Duration.ofMillis(200));
            throttle.recordDelayShare(share);
        }
    }

    private long countRefusedSweeps(long timeoutMillis) {
        return LongStream.rangeClosed(1, 1_000)
                .filter(queryId -> isRefused(queryId, timeoutMillis))
                .count();
    }

    private boolean isRefused(long queryId, long timeoutMillis) {
        return isRefused(SweepQuery.newBuilder().setQueryId(queryId), timeoutMillis);
    }

    private boolean isRefused(SweepQuery.Builder sweep, long timeoutMillis) {
        try {
            throttle.admitSweep(Request.newBuilder().setSweep(sweep).build(), MILLISECONDS.toNanos(timeoutMillis));
            return false;
        } catch (ShuntException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            return true;
        }
    }
}
