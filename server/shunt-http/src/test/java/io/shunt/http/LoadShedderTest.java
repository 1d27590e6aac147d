package io.shunt.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.testkit.KnownIssue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

/** The backend is a queue in virtual time that serves 1,000 queries a second. */
class LoadShedderTest {
    private static final long SERVICE_NANOS = MILLISECONDS.toNanos(1);
    private static final long REFUSAL_NANOS = SERVICE_NANOS * 3 / 10;
    private static final long SHORT_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);
    private static final Executor IDLE_PARSER = Runnable::run;

    private record Task(long dueNanos, Runnable action) {}

    private final Queue<Task> tasks = new ArrayDeque<>();
    private long nowNanos;
    private long busyUntilNanos;
    private long lastSentNanos;
    private int inTimeCount;
    private int lateCount;
    private int refusedCount;
    private final LoadShedder shedder =
            new LoadShedder(task -> tasks.add(new Task(Math.max(nowNanos, busyUntilNanos), task)), () -> nowNanos);

    @Test
    void answersItsCapacityInTimeAtTwiceThatLoadAndThenRecovers() {
        offerQueries(2_000, 10, SHORT_TIMEOUT_NANOS);
        assertThat(inTimeCount).isGreaterThan(9_500);
        assertThat(lateCount).isZero();

        offerQueries(800, 1, SHORT_TIMEOUT_NANOS);
        refusedCount = 0;
        offerQueries(800, 5, SHORT_TIMEOUT_NANOS);
        assertThat(refusedCount).isZero();
    }

    @Test
    void refusesNothingDuringAPause() {
        offerQueries(400, 1, SHORT_TIMEOUT_NANOS);
        busyUntilNanos = nowNanos + MILLISECONDS.toNanos(120);
        offerQueries(400, 1, SHORT_TIMEOUT_NANOS);

        assertThat(inTimeCount).isEqualTo(800);
    }

    @Test
    void queuesABurstWhoseDeadlinesAllowIt() {
        offerQueries(2_000, 3, SECONDS.toNanos(30));

        assertThat(inTimeCount).isEqualTo(6_000);
    }

    /** Known issue: once refusals are late, the callers' new connections keep them late. See journal/decisions/http-overload.md. */
    @Test
    void recoversFromAPauseWhileRefusalsShareTheThreadOfTheAnswers() {
        offerQueriesToOneThread(2_200, 2);
        assertThat(lateCount).isZero();

        busyUntilNanos += MILLISECONDS.toNanos(300);
        offerQueriesToOneThread(2_200, 5);
        lateCount = 0;
        offerQueriesToOneThread(2_200, 1);

        KnownIssue.expectFailure(
                "late responses",
                () -> assertThat(lateCount)
                        .as("late responses 5 s after the pause")
                        .isZero());
    }

    /**
     * The backend's thread also reads and refuses the requests. A refusal costs 0.3 of an answer, and so does the new
     * connection of a caller that has timed out.
     */
    private void offerQueriesToOneThread(int ratePerSecond, int durationSeconds) {
        for (int count = 0; count < ratePerSecond * durationSeconds; count++) {
            lastSentNanos += SECONDS.toNanos(1) / ratePerSecond;
            nowNanos = Math.max(lastSentNanos, busyUntilNanos);
            // A probe runs after the requests that were sent before it was queued.
            while (!tasks.isEmpty() && tasks.element().dueNanos() <= lastSentNanos) {
                tasks.remove().action().run();
            }
            boolean isRefused = shedder.shouldRefuse(IDLE_PARSER, SHORT_TIMEOUT_NANOS);
            busyUntilNanos = nowNanos + (isRefused ? REFUSAL_NANOS : SERVICE_NANOS);
            if (busyUntilNanos - lastSentNanos > SHORT_TIMEOUT_NANOS) {
                lateCount++;
                busyUntilNanos += REFUSAL_NANOS;
            }
        }
    }

    private void offerQueries(int ratePerSecond, int durationSeconds, long timeoutNanos) {
        for (int count = 0; count < ratePerSecond * durationSeconds; count++) {
            long arrivalNanos = nowNanos + SECONDS.toNanos(1) / ratePerSecond;
            while (!tasks.isEmpty() && tasks.element().dueNanos() <= arrivalNanos) {
                nowNanos = tasks.element().dueNanos();
                tasks.remove().action().run();
            }
            nowNanos = arrivalNanos;
            if (shedder.shouldRefuse(IDLE_PARSER, timeoutNanos)) {
                refusedCount++;
                continue;
            }
            busyUntilNanos = Math.max(nowNanos, busyUntilNanos) + SERVICE_NANOS;
            if (busyUntilNanos - nowNanos <= timeoutNanos) {
                inTimeCount++;
            } else {
                lateCount++;
            }
        }
    }
}
