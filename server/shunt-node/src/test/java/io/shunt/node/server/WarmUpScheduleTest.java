package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WarmUpScheduleTest implements WarmUpSchedule.Actions {
    private final List<String> calls = new ArrayList<>();
    private final List<Runnable> tasks = new ArrayList<>();
    private final WarmUpSchedule schedule = new WarmUpSchedule(this, tasks::add);

    @BeforeEach
    void deferWarmUp() {
        schedule.defer();
    }

    @Test
    void runsNoRoundsIfTrafficArrivesFirst() throws IOException {
        assertThat(pollAt(0, true, 0)).isFalse();
        assertThat(pollAt(4, true, WarmUpSchedule.MIN_WORK_ITEM_COUNT)).isTrue();
        assertThat(pollAt(60, true, WarmUpSchedule.MIN_WORK_ITEM_COUNT)).isTrue();

        assertThat(tasks).isEmpty();
        assertThat(calls).containsExactly("cancel");
    }

    @Test
    void idleNodeFinishesOnlyAfterTheRounds() throws IOException {
        pollAt(0, true, 0);
        assertThat(pollAt(5, true, 10)).isFalse();
        assertThat(pollAt(6, true, 10)).isFalse();
        tasks.forEach(Runnable::run);

        assertThat(pollAt(7, true, WarmUpSchedule.MIN_WORK_ITEM_COUNT)).isTrue();
        assertThat(calls).containsExactly("run");
    }

    @Test
    void unreadyNodeStartsTheRoundsLaterAndTrafficCancelsThem() throws IOException {
        pollAt(0, false, 0);
        pollAt(19, false, 0);
        assertThat(tasks).isEmpty();
        pollAt(20, false, 0);
        assertThat(tasks).hasSize(1);

        assertThat(pollAt(21, true, WarmUpSchedule.MIN_WORK_ITEM_COUNT)).isTrue();
        assertThat(calls).containsExactly("cancel");
    }

    @Test
    void startsNoRoundsWhileALittleTrafficContinues() throws IOException {
        pollAt(0, true, 0);
        pollAt(4, true, 50);
        pollAt(8, true, 100);
        pollAt(12, true, 100);
        assertThat(tasks).isEmpty();

        pollAt(13, true, 100);
        assertThat(tasks).hasSize(1);
    }

    private boolean pollAt(int seconds, boolean isReady, long workItemCount) throws IOException {
        return schedule.pollIsFinished(isReady, () -> workItemCount, SECONDS.toNanos(seconds));
    }

    @Override
    public void runRounds() {
        calls.add("run");
    }

    @Override
    public void cancelRounds() {
        calls.add("cancel");
    }
}
