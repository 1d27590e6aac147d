package io.shunt.query.admission;

import static io.shunt.query.Fixtures.CONFIG;
import static io.shunt.query.Fixtures.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputShedderTest {
    private static final long TIMEOUT_NANOS = 150 * MILLISECOND;

    private final InputShedder shedder = new InputShedder(CONFIG);
    private boolean partitionedFromCatalog;
    private long nowNanos;

    @Test
    void shedsOnlyWhileEveryRequestHasWaitedForLong() {
        sendRequests(10, 0);
        assertThat(sendRequests(240, 50)).isEmpty();
        assertThat(sendRequests(20, 50)).containsOnly(ErrorCode.OVERLOADED);

        assertThat(sendRequests(1, 0)).isEmpty();
        assertThat(sendRequests(10, 50)).isEmpty();
    }

    @Test
    void refusesAfterASingleStallOnlyWhatHasLittleTimeLeft() {
        sendRequests(10, 0);
        nowNanos += 500 * MILLISECOND;

        assertThat(sendRequests(1, 145)).containsExactly(ErrorCode.DEADLINE_EXCEEDED);
        assertThat(sendRequests(10, 50)).isEmpty();
    }

    @Test
    void reportsNoOverloadWithoutACatalogMajority() {
        partitionedFromCatalog = true;

        assertThat(sendRequests(1_000, 50)).containsOnly(ErrorCode.DEADLINE_EXCEEDED);
    }

    /** Sends one request each millisecond, and returns the refusals. */
    private List<ErrorCode> sendRequests(int count, long waitMillis) {
        List<ErrorCode> refusals = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            nowNanos += MILLISECOND;
            try {
                shedder.checkWait(waitMillis * MILLISECOND, TIMEOUT_NANOS, partitionedFromCatalog, nowNanos);
            } catch (ShuntException e) {
                refusals.add(e.getCode());
            }
        }
        return refusals;
    }
}
