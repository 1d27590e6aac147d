package io.shunt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.QueryInterval;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissRateGuardTest {
    private static final long BATCH_START_MILLIS = 200_500;

    private final MissRateGuard guard = new MissRateGuard(createStatus(createInterval(100, false, 0, 100_000)), 0.001);

    @Test
    void reportsMissedSweepsAmongManyAnsweredScreens() {
        FleetStatus status = createStatus(createInterval(201, false, 0, 1_000_000), createInterval(201, true, 20, 980));

        assertThat(guard.findIncrease(status, BATCH_START_MILLIS).orElseThrow())
                .startsWith("20 of 1000 sweeps missed during the last batch (2.000%, against 0.000% before)");
    }

    @Test
    void countsOnlyTheSecondsOfTheBatch() {
        QueryInterval quietSecond = createInterval(199, false, 0, 1_000_000);

        assertThat(guard.findIncrease(
                        createStatus(quietSecond, createInterval(200, false, 50, 950)), BATCH_START_MILLIS))
                .isPresent();
        assertThat(guard.findIncrease(createStatus(createInterval(199, false, 50, 950)), BATCH_START_MILLIS))
                .isEmpty();
    }

    @Test
    void toleratesFewMissesAndASmallShare() {
        assertThat(guard.findIncrease(createStatus(createInterval(201, false, 9, 1)), BATCH_START_MILLIS))
                .isEmpty();
        assertThat(guard.findIncrease(createStatus(createInterval(201, false, 90, 100_000)), BATCH_START_MILLIS))
                .isEmpty();
    }

    @Test
    void allowsARollbackOfAClusterThatAlreadyMisses() {
        var rollbackGuard = new MissRateGuard(createStatus(createInterval(100, false, 100, 900)), 0.001);

        assertThat(rollbackGuard.findIncrease(createStatus(createInterval(201, false, 150, 850)), BATCH_START_MILLIS))
                .isEmpty();
        assertThat(rollbackGuard.findIncrease(createStatus(createInterval(201, false, 300, 700)), BATCH_START_MILLIS))
                .isPresent();
    }

    private static FleetStatus createStatus(QueryInterval... intervals) {
        return FleetStatus.newBuilder().addAllIntervals(List.of(intervals)).build();
    }

    private static QueryInterval createInterval(long second, boolean isSweep, long missedCount, long answeredCount) {
        return QueryInterval.newBuilder()
                .setEpochSecond(second)
                .setSweep(isSweep)
                .setMissedCount(missedCount)
                .addLatencyCounts(answeredCount)
                .build();
    }
}
