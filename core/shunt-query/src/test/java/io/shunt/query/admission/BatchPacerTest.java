package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createCostModel;
import static io.shunt.query.Fixtures.fillPool;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.query.cost.CostModel;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private final CostModel model = createCostModel();
    private int queryCount = 100;

    @Test
    void neverDelaysASequentialCaller() {
        queryCount = 1;

        assertThat(measureIntervalNanos(400, 1_000, 0.1)).isZero();
    }

    @Test
    void writesOftenInASmallIdleCluster() {
        assertThat(measureIntervalNanos(4, 1_000, 0.1)).isLessThan(3 * MILLISECOND);
    }

    @Test
    void savesMessagesInALargeFleetAtTheSameRate() {
        assertThat(measureIntervalNanos(400, 1_000, 0.1)).isGreaterThan(20 * MILLISECOND);
    }

    @Test
    void writesOftenIfThatCostsLittleBesideTheRows() {
        assertThat(measureIntervalNanos(400, 20_000, 0.1)).isEqualTo(CONFIG.tickNanos);
    }

    @Test
    void savesMessagesWhileWorkersAreFull() {
        long idleNanos = measureIntervalNanos(4, 10_000, 0.1);
        fillPool(model.getJoinPool(), 4, 1, 1);

        assertThat(measureIntervalNanos(4, 10_000, 0.1)).isBetween(3 * idleNanos, 5 * idleNanos);
    }

    @Test
    void savesMessagesWhileTheEventLoopIsBusy() {
        assertThat(measureIntervalNanos(4, 1_000, 0.8)).isGreaterThan(10 * MILLISECOND);
    }

    private long measureIntervalNanos(int intakeNodeCount, int rowsPerSecond, double busyShare) {
        var pacer = new BatchPacer(CONFIG, model);
        pacer.setIntakeNodeCount(intakeNodeCount);
        for (long nowNanos = 10 * MILLISECOND; nowNanos <= 2_000 * MILLISECOND; nowNanos += 10 * MILLISECOND) {
            pacer.recordScreenedRows(rowsPerSecond / 100);
            pacer.recordWrite(4);
            pacer.refresh(queryCount, (long) (busyShare * (double) nowNanos), nowNanos);
        }
        return pacer.getIntervalNanos();
    }
}
