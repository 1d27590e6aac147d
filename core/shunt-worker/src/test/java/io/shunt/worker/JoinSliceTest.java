package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.ForwardingProcessor;
import io.shunt.protocol.wire.Task;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinSliceTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("rule-0");

    /** A row is estimated at 1 µs, and takes 5 ms. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "1000, 5000000"})
    void attributesALongJoinToTheRowOnlyIfItHasManyMatches(int ruleCount, double expectedWorkNanos) {
        ActiveTask task = createTask(ruleCount);
        var slice = new JoinSlice(task, new TimerProcessor(scheduler, node.getLoop()), 5_000_000, 1);

        slice.run();

        assertThat(task.matchCount).isEqualTo(ruleCount);
        assertThat(slice.getWorkNanos()).isEqualTo(expectedWorkNanos);
    }

    @Test
    void stopsBeforeARowWithTooManyMatches() {
        ActiveTask task = createTask(3 * ActiveTask.MAX_MATCH_COUNT);

        var slice = new JoinSlice(task, new TimerProcessor(scheduler, node.getLoop()), 0, 1);
        slice.run();
        assertThat(slice.hasCostlyRow()).isTrue();

        assertThat(task.matchCount).as("matches in one output").isZero();
        assertThat(task.getUnjoinedRowCount()).isOne();
    }

    @Test
    void joinsOtherTasksWhileALargeRowRuns() {
        ActiveTask largeTask = createTask(3 * ActiveTask.MAX_MATCH_COUNT);
        ActiveTask smallTask = createTask(1);
        List<ActiveTask> endedTasks = new ArrayList<>();
        List<Runnable> isolatedRuns = new ArrayList<>();
        var processor = new ForwardingProcessor(new TimerProcessor(scheduler, node.getLoop())) {
            @Override
            public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
                isolatedRuns.add(() -> super.runIsolated(steps, onFinished));
                return _ -> {};
            }
        };
        var executor = new JoinExecutor(
                node.getLoop(), processor, new LoadEstimator(node.getLoop(), 1, 1), 0, _ -> true, endedTasks::add);

        executor.submit(largeTask);
        scheduler.runFor(Duration.ofMillis(100));
        executor.submit(smallTask);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(endedTasks).containsExactly(smallTask);

        isolatedRuns.forEach(Runnable::run);
        scheduler.runFor(Duration.ofMillis(100));
        assertThat(endedTasks).containsExactly(smallTask, largeTask);
        assertThat(largeTask.matchCount).isEqualTo(3 * ActiveTask.MAX_MATCH_COUNT);
    }

    private ActiveTask createTask(int ruleCount) {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "parcel")
                .weightG(1L)
                .build();
        Task request = Task.newBuilder()
                .addPayloads(ScanCodec.encode(scan))
                .setRowJoinWorkNanos(1_000)
                .setTimeoutNanos(Duration.ofMinutes(1).toNanos())
                .build();
        var task = new ActiveTask(node.getPeer("rule-0"), request, 0, 0, 0);
        Conditions conditions = Conditions.builder().minWeightG(1L).build();
        task.matcher = RuleIndex.build(
                IntStream.range(0, ruleCount)
                        .mapToObj(index -> new Rule("rule-" + index, Action.INSPECT, "", conditions))
                        .toList(),
                List.of());
        return task;
    }
}
