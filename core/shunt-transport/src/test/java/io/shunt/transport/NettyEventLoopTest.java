package io.shunt.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NettyEventLoopTest {
    @RegisterExtension
    final TestProcesses processes = new TestProcesses();

    private final TestProcess process = processes.startNode("a");
    private final NettyEventLoop loop = process.loop;
    private final List<String> events = Collections.synchronizedList(new ArrayList<>());

    @Test
    void firesTimersInOrderOfDueTimeAndSkipsCancelledOnes() {
        process.run(() -> {
            loop.schedule(MILLISECONDS.toNanos(1), () -> events.add("first"));
            loop.schedule(MILLISECONDS.toNanos(2), () -> events.add("cancelled"))
                    .cancel();
            loop.schedule(MILLISECONDS.toNanos(3), () -> events.add("second"));
            loop.schedule(Long.MAX_VALUE, () -> events.add("never"));
        });

        TestProcess.waitUntil(() -> events.contains("second"));
        assertThat(events).containsExactly("first", "second");
    }

    @Test
    void runsTaskBeforeTheFlushAndItsSubtaskAfterIt() {
        process.run(() -> {
            loop.scheduleFlush(() -> events.add("flush"));
            loop.execute(() -> events.add("subtask"));
            events.add("task");
        });

        TestProcess.waitUntil(() -> events.size() == 3);
        assertThat(events).containsExactly("task", "flush", "subtask");
    }

    @Test
    void readsNoInputDuringADeferralButRunsTimersAndTasks() {
        TestProcess sender = processes.startNode("b");
        TestProcesses.link(sender, process, "a");
        sender.send("a", TestProcess.createPing(1));
        process.takeMessage();
        process.run(() -> loop.deferInput(Long.MAX_VALUE));

        sender.send("a", TestProcess.createPing(2));
        TestProcess.waitUntil(() -> sender.getMetric("transport_send_buffer_bytes") == 0);
        waitForTimer();
        assertThat(process.messages).isEmpty();

        process.run(() -> loop.deferInput(loop.nanoTime() + MILLISECONDS.toNanos(5)));
        assertThat(process.takeMessage().envelope()).isEqualTo(TestProcess.createPing(2));
    }

    @Test
    void countsTheTimeOfATaskAsBusy() {
        long startBusyNanos = process.call(loop::getBusyNanos);
        long taskNanos = process.call(() -> {
            long taskStartNanos = loop.nanoTime();
            TestProcess.waitUntil(() -> loop.nanoTime() - taskStartNanos > MILLISECONDS.toNanos(5));
            return loop.nanoTime() - taskStartNanos;
        });
        waitForTimer();

        assertThat(process.call(loop::getBusyNanos) - startBusyNanos).isGreaterThanOrEqualTo(taskNanos);
    }

    @Test
    void countsFailedTaskAndContinues() {
        loop.execute(() -> {
            throw new AssertionError("expected by the test");
        });

        assertThat(process.getMetric("event_loop_errors_total")).isEqualTo(1);
    }

    @Test
    void refusesTimerFromAnotherThread() {
        assertThatThrownBy(() -> loop.schedule(0, () -> {})).hasMessageContaining("expected thread=test-loop");
    }

    @Test
    void runsBackgroundCallbacksOnTheLoopInOrder() {
        try (BackgroundThread background = new BackgroundThread("test-background", loop)) {
            background.submit(
                    () -> Thread.currentThread().getName(),
                    name -> events.add(name + " then " + Thread.currentThread().getName()),
                    _ -> events.add("unexpected"));
            background.submit(
                    () -> {
                        throw new IOException("disk full");
                    },
                    _ -> events.add("unexpected"),
                    error -> events.add(error.getMessage()));
        }

        TestProcess.waitUntil(() -> events.size() == 2);
        assertThat(events).containsExactly("test-background then test-loop", "disk full");
    }

    @Test
    void reportsNoFailureForWorkThatFollowsTheCloseOfABackgroundThread() {
        BackgroundThread background = new BackgroundThread("test-background", loop);
        process.run(() -> {
            // As in a group commit, the callback of one item submits the next.
            background.submit(
                    () -> events.add("first"),
                    _ -> background.submit(() -> "second", events::add, error -> events.add(error.toString())),
                    error -> events.add(error.toString()));
            background.close();
        });

        waitForTimer();
        process.run(() -> {});
        assertThat(events).containsExactly("first", "timer");
    }

    private void waitForTimer() {
        process.run(() -> loop.schedule(MILLISECONDS.toNanos(20), () -> events.add("timer")));
        TestProcess.waitUntil(() -> events.contains("timer"));
    }
}
