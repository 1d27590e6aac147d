package io.shunt.query.execution.task;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createLoad;
import static io.shunt.query.Fixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.NodeContext;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.NodePool;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.VirtualScheduler;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shard has 10 of 40 workers, which are all equally busy. */
class WorkerBorrowerTest {
    private final CostModel model = new CostModel(CONFIG);
    private final NodePool pool = model.getJoinPool();
    private final List<NodeModel> workers =
            Stream.generate(() -> createNode(1, 0)).limit(40).toList();
    private WorkerBorrower borrower;
    private long nowNanos;

    @BeforeEach
    void createBorrower() {
        NodeContext context = new SimulatedNetwork(new VirtualScheduler(1))
                .addNode("coordinator-0")
                .getContext();
        pool.setNodes(workers.subList(0, 10), workers);
        borrower = new WorkerBorrower(
                CONFIG,
                pool,
                new HealthMonitor(context, CONFIG, model, context.network().getPeer("coordinator-0")));
    }

    @Test
    void hotShardBorrowsFromAFullFleetUntilItsShareIsFairAndReturnsThemAfterwards() {
        runReviews(0.95, 2, 0);
        assertThat(pool.getBorrowedCount()).isBetween(7, 10);

        runReviews(0.95, 0.9, 0);
        assertThat(pool.getBorrowedCount()).isZero();
    }

    @Test
    void shardWithItsFairShareBorrowsNothingFromAFullFleet() {
        runReviews(0.95, 1, 200 * MILLISECOND);

        assertThat(pool.getBorrowedCount()).isZero();
    }

    @Test
    void hotShardBorrowsNothingWhileItsWorkersAreMostlyIdle() {
        runReviews(0.2, 3, 0);

        assertThat(pool.getBorrowedCount()).isZero();
    }

    /** Runs for 2 s. {@code loadRatio} is the shard's load over that of the mean shard. */
    private void runReviews(double utilization, double loadRatio, double backlogNanos) {
        for (int index = 0; index < 200; index++) {
            nowNanos += 10 * MILLISECOND;
            workers.forEach(worker -> worker.recordLoad(createLoad(1, utilization), 0, nowNanos));
            model.refresh();
            borrower.review(
                    backlogNanos, loadRatio * utilization * 10 / pool.getNodes().size(), nowNanos);
        }
    }
}
