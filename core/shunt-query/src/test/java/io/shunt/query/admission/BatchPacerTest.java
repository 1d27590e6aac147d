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
    private double cpuCores = 1;
    private double replicaUtilization;

    @Test
    void neverDelaysASequentialCaller() {
        queryCount = 1;

        assertThat(measureIntervalNanos(1_000, 0.1)).isZero();
    }

    @Test
    void writesEveryTickWhileTheLoopAndItsWorkersAreIdle() {
        assertThat(measureIntervalNanos(1_000, 0.1)).isEqualTo(CONFIG.tickNanos);
    }

    @Test
    void lengthensTheIntervalAsTheLoopFills() {
        assertThat(measureIntervalNanos(1_000, 0.5)).isBetween(3 * MILLISECOND, 5 * MILLISECOND);
        assertThat(measureIntervalNanos(1_000, 0.6)).isGreaterThan(20 * MILLISECOND);
    }

    @Test
    void spendsNoIdleTimeOfTheLoopWhileWorkersAreHalfBusy() {
        fillPool(model.getJoinPool(), 4, 1, 0.5);

        assertThat(measureIntervalNanos(1_000, 0.1)).isGreaterThan(20 * MILLISECOND);
    }

    @Test
    void spendsNoIdleTimeOfTheLoopWhileReplicasAreHalfBusy() {
        replicaUtilization = 0.5;

        assertThat(measureIntervalNanos(1_000, 0.1)).isGreaterThan(20 * MILLISECOND);
    }

    @Test
    void measuresSpareTimeAgainstTheCpuQuota() {
        cpuCores = 0.5;

        assertThat(measureIntervalNanos(1_000, 0.1)).isEqualTo(CONFIG.tickNanos);
        assertThat(measureIntervalNanos(1_000, 0.3)).isGreaterThan(20 * MILLISECOND);
    }

    @Test
    void countsOnlyMessagesFromSpareTimeAsElasticLoad() {
        // 400 exchanges a second take 0.12 cores at this end.
        assertThat(runPacer(1_000, 0.4).getElasticLoad()).isBetween(0.1, 0.12);
        assertThat(runPacer(1_000, 0.7).getElasticLoad()).isZero();
    }

    @Test
    void writesOftenIfThatCostsLittleBesideTheRows() {
        assertThat(measureIntervalNanos(25_000, 0.6)).isEqualTo(CONFIG.tickNanos);
    }

    @Test
    void savesMessagesWhileWorkersAreFull() {
        assertThat(measureIntervalNanos(10_000, 0.1)).isEqualTo(CONFIG.tickNanos);
        fillPool(model.getJoinPool(), 4, 1, 1);

        assertThat(measureIntervalNanos(10_000, 0.1)).isBetween(9 * MILLISECOND, 11 * MILLISECOND);
    }

    @Test
    void savesMessagesWhileTheEventLoopIsBusy() {
        assertThat(measureIntervalNanos(1_000, 0.8)).isGreaterThan(10 * MILLISECOND);
    }

    private long measureIntervalNanos(int rowsPerSecond, double loopLoad) {
        return runPacer(rowsPerSecond, loopLoad).getIntervalNanos();
    }

    private BatchPacer runPacer(int rowsPerSecond, double loopLoad) {
        var pacer = new BatchPacer(CONFIG, model);
        pacer.setCpuCores(cpuCores);
        for (long nowNanos = 10 * MILLISECOND; nowNanos <= 2_000 * MILLISECOND; nowNanos += 10 * MILLISECOND) {
            pacer.recordScreenedRows(rowsPerSecond / 100);
            pacer.recordWrite(4);
            pacer.refresh(queryCount, loopLoad, replicaUtilization, nowNanos);
        }
        return pacer;
    }
}
