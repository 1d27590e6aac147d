package io.shunt.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two requests of 100 bytes fill the queue. */
class LargeRequestQueueTest {
    private final List<String> startedNames = new ArrayList<>();
    private long nowNanos;
    private long timerDueNanos;
    private Runnable timerTask = () -> {};
    private final LargeRequestQueue queue = new LargeRequestQueue(
            () -> nowNanos,
            (delayNanos, task) -> {
                timerDueNanos = nowNanos + delayNanos;
                timerTask = task;
                return () -> timerTask = () -> {};
            },
            32 * 200);

    @Test
    void startsTheEarliestDeadlineWhenARunningRequestEnds() {
        Cancellable first = addRequest("first", 1_600);
        addRequest("second", 1_600);
        addRequest("late", 1_900);
        addRequest("cancelled", 1_600).cancel();
        addRequest("early", 1_700);
        assertThat(startedNames).containsExactly("first", "second");

        first.cancel();
        first.cancel();

        assertThat(startedNames).containsExactly("first", "second", "early");
    }

    @Test
    void urgentRequestDoesNotWaitForThoseWithDistantDeadlines() {
        addRequest("first", 1_600);
        addRequest("second", 1_600);
        addRequest("waiting", 1_600);

        addRequest("urgent", 700);

        assertThat(startedNames).containsExactly("first", "second", "urgent");
    }

    @Test
    void stopsCountingTheRunningRequestsOnceTheyHaveStalled() {
        Cancellable first = addRequest("first", 1_600);
        addRequest("second", 1_600);
        Cancellable third = addRequest("third", 1_600);
        List.of("fourth", "fifth", "sixth").forEach(name -> addRequest(name, 1_600));
        assertThat(timerDueNanos).isEqualTo(100);

        nowNanos = timerDueNanos;
        timerTask.run();

        assertThat(startedNames).containsExactly("first", "second", "third", "fourth");
        assertThat(timerDueNanos).isEqualTo(200);

        first.cancel();

        assertThat(startedNames).hasSize(4);

        third.cancel();

        assertThat(startedNames).containsExactly("first", "second", "third", "fourth", "fifth");
    }

    private Cancellable addRequest(String name, long deadlineNanos) {
        return queue.addRequest(100, deadlineNanos, () -> startedNames.add(name));
    }
}
