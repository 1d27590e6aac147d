package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static io.shunt.query.Fixtures.createCostModel;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The four workers join 10 rows in a millisecond. */
class AdmissionControllerTest {
    private final AdmissionController admission = new AdmissionController(CONFIG, createCostModel());
    private final List<Query> admittedQueries = new ArrayList<>();
    private long nowNanos;

    private final class Query implements AdmissionController.Candidate {
        private final long arrivalNanos = nowNanos;
        private final long timeoutNanos;
        private int rowCount;

        Query(int rowCount, long timeoutMillis) {
            this.rowCount = rowCount;
            this.timeoutNanos = timeoutMillis * MILLISECOND;
        }

        @Override
        public long getDeadlineNanos() {
            return arrivalNanos + timeoutNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return timeoutNanos;
        }

        @Override
        public double estimateUnfinishedRowCount() {
            return rowCount;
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
        sampleThroughput(5, true);
        assertThat(admitQueries(21, 100, 400)).isBetween(14, 20);

        admittedQueries.forEach(admission::remove);
        sampleThroughput(0, false);
        assertThat(admitQueries(100, 100, 400)).isBetween(28, 40);
    }

    @Test
    void keepsAShareForALaneThatGetsNoThroughput() {
        sampleThroughput(0, true);

        assertThat((double) admitQueries(400, 10, 400)).isBetween(280 * CONFIG.minLaneShare, 400 * CONFIG.minLaneShare);
    }

    @Test
    void doesNotCountAnIdlePeriodAsABacklogWithoutThroughput() {
        nowNanos += 10 * CONFIG.throughputMemoryNanos;
        admitQueries(1, 1_000, 400);
        admission.sampleThroughput(false, nowNanos);

        assertThat(admitQueries(10, 100, 400)).isEqualTo(10);
    }

    @Test
    void doesNotExtrapolateABriefDropToADistantDeadline() {
        nowNanos += 2 * CONFIG.throughputMemoryNanos;
        admission.sampleThroughput(true, nowNanos);

        assertThat(admitQueries(12, 1_000, 2_000)).isEqualTo(12);
    }

    @Test
    void countsAnEarlierQueryOnlyUntilItsDeadline() {
        admitQueries(1, 100_000, 100);

        assertThat(admitQueries(5, 100, 400)).isEqualTo(5);
    }

    @Test
    void checksAFewUnreadQueriesOnTheirActualSize() {
        admitQueries(30, 100, 400);
        var smallQuery = new Query(1_000, 400);
        var largeQuery = new Query(1_000, 400);
        admission.admitUnread(smallQuery, nowNanos);
        admission.admitUnread(largeQuery, nowNanos);
        assertRefused(() -> admission.admitUnread(new Query(1_000, 400), nowNanos));

        smallQuery.rowCount = 100;
        assertRefused(() -> admission.confirmSize(largeQuery, nowNanos));
        admission.confirmSize(smallQuery, nowNanos);
    }

    @Test
    void refusesAnUnreadQueryAtOnceInOverload() {
        admitQueries(50, 100, 400);

        assertRefused(() -> admission.admitUnread(new Query(100, 400), nowNanos));
    }

    private static void assertRefused(Runnable admit) {
        assertThatThrownBy(admit::run).isInstanceOf(ShuntException.class).hasMessageContaining("cause=capacity");
    }

    private void sampleThroughput(int rowsPerMillisecond, boolean hasWaitingRows) {
        for (long endNanos = nowNanos + 10 * CONFIG.throughputMemoryNanos; nowNanos < endNanos; ) {
            nowNanos += MILLISECOND;
            IntStream.range(0, rowsPerMillisecond).forEach(_ -> admission.recordFinishedRow());
            admission.sampleThroughput(hasWaitingRows, nowNanos);
        }
    }

    /** Returns how many of the queries are admitted. */
    private int admitQueries(int queryCount, int rowCount, long timeoutMillis) {
        int previousCount = admittedQueries.size();
        for (int index = 0; index < queryCount; index++) {
            var query = new Query(rowCount, timeoutMillis);
            try {
                admission.admit(query, nowNanos);
                admittedQueries.add(query);
            } catch (ShuntException e) {
                assertThat(e.getCode()).isEqualTo(ErrorCode.OVERLOADED);
            }
        }
        return admittedQueries.size() - previousCount;
    }
}
