package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createCostModel;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The four workers join 10 rows in a millisecond. */
class AdmissionControllerTest {
    private final CostModel model = createCostModel();
    private final AdmissionController admission = new AdmissionController(Lane.SWEEP, CONFIG, model);
    private final List<Query> admittedQueries = new ArrayList<>();
    private final List<Query> shedQueries = new ArrayList<>();
    private long nowNanos;
    private int deadlineReadCount;

    private final class Query implements AdmissionController.Candidate {
        private final long arrivalNanos = nowNanos;
        private final long timeoutNanos;
        private int rowCount;
        private boolean isRead;
        private boolean isMostlyFinished;

        Query(int rowCount, long timeoutMillis) {
            this.rowCount = rowCount;
            this.timeoutNanos = timeoutMillis * MILLISECOND;
        }

        @Override
        public long getDeadlineNanos() {
            deadlineReadCount++;
            return arrivalNanos + timeoutNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return timeoutNanos;
        }

        @Override
        public int getUnfinishedRowCount() {
            return isRead ? rowCount : 0;
        }

        @Override
        public double estimateUnreadRowCount() {
            return isRead ? 0 : rowCount;
        }

        @Override
        public boolean isMostlyFinished() {
            return isMostlyFinished;
        }

        @Override
        public void shed(String reason) {
            assertThat(reason).startsWith("cause=capacity");
            admission.remove(this);
            shedQueries.add(this);
        }
    }

    @Test
    void admitsAsMuchOfABurstAsCanFinish() {
        assertThat(admitQueries(100, 100, 400)).isBetween(28, 40);
    }

    @Test
    void admitsAgainAsRowsFinishOrQueriesEnd() {
        admitQueries(45, 100, 400);
        admittedQueries.subList(0, 10).forEach(query -> query.rowCount = 0);
        admittedQueries.subList(10, 20).forEach(admission::remove);

        assertThat(admitQueries(30, 100, 400)).isBetween(12, 20);
    }

    @Test
    void admitsAnUrgentQueryAheadOfABacklogWithSlack() {
        assertThat(admitQueries(100, 100, 10_000)).isEqualTo(100);
        assertThat(admitQueries(1, 100, 50)).isOne();
    }

    @Test
    void refusesAnUrgentQueryThatWouldMakeAdmittedOnesMiss() {
        admitQueries(45, 100, 400);

        assertThat(admitQueries(1, 100, 50)).isZero();
    }

    @Test
    void neitherRefusesALoneLargeQueryNorSmallOnesForItsSake() {
        assertThat(admitQueries(1, 100_000, 400)).isOne();
        assertThat(admitQueries(5, 100, 300)).isEqualTo(5);
    }

    @Test
    void followsTheMeasuredThroughputOfABacklogAndRecoversWithoutOne() {
        sampleThroughput(5, true, 10 * CONFIG.memoryNanos);
        assertThat(admitQueries(21, 100, 400)).isBetween(14, 20);

        admittedQueries.forEach(admission::remove);
        sampleThroughput(0, false, 10 * CONFIG.memoryNanos);
        assertThat(admitQueries(100, 100, 400)).isBetween(28, 40);
    }

    @Test
    void keepsAShareForALaneThatGetsNoThroughput() {
        sampleThroughput(0, true, 10 * CONFIG.memoryNanos);

        assertThat((double) admitQueries(400, 10, 400)).isBetween(280 * CONFIG.minLaneShare, 400 * CONFIG.minLaneShare);
    }

    @Test
    void doesNotCountAnIdlePeriodAsABacklogWithoutThroughput() {
        nowNanos += 10 * CONFIG.memoryNanos;
        admitQueries(1, 1_000, 400);
        admission.review(nowNanos);

        assertThat(admitQueries(10, 100, 400)).isEqualTo(10);
    }

    @Test
    void doesNotCountItsOwnPauseAsABacklogWithoutThroughput() {
        admitQueries(1, 1_000, 60_000);
        admission.review(nowNanos);
        nowNanos += 10 * CONFIG.memoryNanos;
        admission.review(nowNanos);

        assertThat(admitQueries(10, 100, 400)).isEqualTo(10);
    }

    @Test
    void doesNotExtrapolateABriefDropToADistantDeadline() {
        sampleThroughput(0, true, CONFIG.memoryNanos);

        assertThat(admitQueries(12, 1_000, 2_000)).isEqualTo(12);
    }

    @Test
    void fillsADistantDeadlineAlmostCompletely() {
        assertThat(admitQueries(25, 1_000, 2_000)).isEqualTo(19);
    }

    @Test
    void countsAnEarlierQueryOnlyUntilItsDeadline() {
        admitQueries(1, 100_000, 100);

        assertThat(admitQueries(5, 100, 400)).isEqualTo(5);
    }

    @Test
    void admitsAnUnreadQueryOnADoubtfulEstimateAndShedsItOnItsActualSize() {
        admitQueries(25, 100, 400);

        assertThat(admitQueries(1, 1_500, 400)).isOne();
        admission.review(nowNanos);

        assertThat(shedQueries).containsExactly(admittedQueries.getLast());
    }

    @Test
    void keepsAQueryWhoseEstimateWasTooHigh() {
        admitQueries(25, 100, 400);
        admitQueries(1, 1_500, 400);
        admittedQueries.getLast().rowCount = 100;

        admission.review(nowNanos);

        assertThat(shedQueries).isEmpty();
    }

    @Test
    void shedsOnlyAsManyQueriesAsADelayRequires() {
        admitQueries(30, 100, 400);
        nowNanos += 100 * MILLISECOND;

        admission.review(nowNanos);

        assertThat(shedQueries).hasSizeBetween(5, 6);
    }

    @Test
    void shedsNothingForQueriesThatAreNearlyDone() {
        admitQueries(5, 100, 400);
        admittedQueries.forEach(query -> query.isMostlyFinished = true);
        nowNanos += 390 * MILLISECOND;

        admission.review(nowNanos);

        assertThat(shedQueries).isEmpty();
    }

    @Test
    void doesNotShedAQueryThatWaitsOnlyForItsReplicas() {
        admitQueries(1, 0, 400);
        admitQueries(1, 1_000, 10_000);
        nowNanos += 390 * MILLISECOND;

        admission.review(nowNanos);

        assertThat(shedQueries).isEmpty();
    }

    @Test
    void shedsRunningQueriesForALastingStallButNotForABriefOne() {
        admitQueries(3, 1_000, 850);

        sampleThroughput(0, false, 300 * MILLISECOND);
        assertThat(shedQueries).isEmpty();

        sampleThroughput(0, false, 300 * MILLISECOND);
        assertThat(shedQueries).isNotEmpty();
    }

    @Test
    void keepsAShorterQueueInLastingOverload() {
        admitQueries(100, 100, 400);
        admittedQueries.subList(0, 10).forEach(admission::remove);

        assertThat(admitQueries(1, 100, 400)).isZero();
    }

    @Test
    void keepsAShorterQueueWhileOtherShardsShedMostSweeps() {
        int admittedCount = admitQueries(25, 100, 400);
        IntStream.range(0, 20).forEach(_ -> admission.recordRemoteShed());

        assertThat(admittedCount).isEqualTo(25);
        assertThat(admitQueries(1, 100, 400)).isZero();
    }

    @Test
    void measuresAShareBelowWhatAWorkerReservesForAllItsShards() {
        model.setFairShare(1.0 / 8);
        sampleThroughput(1, true, 3_000 * MILLISECOND);

        assertThat(admission.predictDrainNanos(100) / MILLISECOND).isBetween(99.0, 101.0);
    }

    @Test
    void doesNotVisitALongQueueForEachSmallQuery() {
        admitQueries(1_000, 2, 300);
        deadlineReadCount = 0;

        assertThat(admitQueries(1_000, 2, 300)).isBetween(250, 400);

        assertThat(deadlineReadCount / 1_000).isLessThan(100);
    }

    @Test
    void judgesEachSmallQueryBehindALongQueueByItsOwnDeadline() {
        admitQueries(1_400, 2, 300);

        assertThat(admitQueries(1, 2, 300)).isZero();
        assertThat(admitQueries(1, 2, 2_000)).isOne();
    }

    @Test
    void shedsALargeQueryInsteadOfRefusingManySmallOnes() {
        admitQueries(1, 1_000, 300);

        assertThat(admitQueries(1_000, 2, 300)).isEqualTo(1_000);
        admission.review(nowNanos);

        assertThat(shedQueries).containsExactly(admittedQueries.getFirst());
    }

    /** Runs a backlog, if {@code hasBacklog}, that finishes {@code rowsPerMillisecond}. */
    private void sampleThroughput(int rowsPerMillisecond, boolean hasBacklog, long durationNanos) {
        var backlog = new Query(hasBacklog ? 1_000 : 0, 1_000_000);
        backlog.isRead = true;
        admission.add(backlog);
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
            nowNanos += MILLISECOND;
            IntStream.range(0, rowsPerMillisecond).forEach(_ -> admission.recordFinishedRow());
            admission.review(nowNanos);
        }
        admission.remove(backlog);
    }

    /** Returns how many of the queries are admitted. */
    private int admitQueries(int queryCount, int rowCount, long timeoutMillis) {
        int previousCount = admittedQueries.size();
        for (int index = 0; index < queryCount; index++) {
            var query = new Query(rowCount, timeoutMillis);
            try {
                admission.admit(query, nowNanos);
                query.isRead = true;
                admittedQueries.add(query);
            } catch (ShuntException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            }
        }
        return admittedQueries.size() - previousCount;
    }
}
