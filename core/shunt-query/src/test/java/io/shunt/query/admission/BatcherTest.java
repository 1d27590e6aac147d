package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createCostModel;
import static io.shunt.query.Fixtures.fillPool;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.query.cost.CostModel;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private static final long TIMEOUT_NANOS = 300 * MILLISECOND;

    private final CostModel model = createCostModel();
    private final Batcher batcher = new Batcher(CONFIG, model, null, null);

    @Test
    void neverDelaysALoneQuery() {
        assertThat(batcher.computeDelayNanos(TIMEOUT_NANOS, 0)).isZero();
    }

    @Test
    void waitsLongerWhileWorkersAreBusy() {
        long idleDelayNanos = batcher.computeDelayNanos(TIMEOUT_NANOS, 100);
        fillPool(model.getIntakePool(), 4, 1, 0.75);

        assertThat(batcher.computeDelayNanos(TIMEOUT_NANOS, 100)).isGreaterThan(idleDelayNanos * 3 / 2);
    }

    @Test
    void leavesMostOfAShortTimeoutToTheQuery() {
        fillPool(model.getJoinPool(), 4, 1, 1);

        assertThat(batcher.computeDelayNanos(50 * MILLISECOND, 100)).isBetween(MILLISECOND, 10 * MILLISECOND);
    }
}
