package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.NameMatch;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.ForwardingProcessor;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each isolated thread waits until the test releases it, like one whose row takes long. */
class CostlyRowsTest {
    private static final String PADDING = "Ã¶├╢\u3316,²ラ-&amp;".repeat(100);
    private static final String COSTLY_BANNED_NAME = PADDING + " Velmatek";
    private static final String COSTLY_SOUND_NAME = PADDING + " Quorvane";
    private static final Duration LINGER = Duration.ofNanos(CostlyRows.MIN_LINGER_NANOS);

    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("rule-0");
    private final Queue<Runnable> heldThreads = new ArrayDeque<>();
    private final List<ActiveTask> activeTasks = new ArrayList<>();
    private final List<ActiveTask> endedTasks = new ArrayList<>();
    private final JoinExecutor executor = new JoinExecutor(
            node.getLoop(),
            new ForwardingProcessor(new TimerProcessor(scheduler, node.getLoop())) {
                @Override
                public IsolatedThread runIsolated(Steps steps, Runnable onFinished) {
                    heldThreads.add(() -> super.runIsolated(steps, onFinished));
                    return _ -> {};
                }
            },
            new LoadEstimator(node.getLoop(), 1, 1),
            0,
            activeTasks::contains,
            task -> {
                if (activeTasks.remove(task)) {
                    endedTasks.add(task);
                }
            });
    private int taskCount;

    @Test
    void joinsOtherTasksWhileACostlyRowRuns() {
        ActiveTask costlyTask = submitTask(1, "Velmatek", COSTLY_BANNED_NAME, COSTLY_SOUND_NAME, "Velmatek");
        ActiveTask plainTask = submitTask(1, "Velmatek");
        assertThat(endedTasks).containsExactly(plainTask);

        releaseThreads();

        assertThat(endedTasks).containsExactly(plainTask, costlyTask);
        assertThat(costlyTask.output.getJoinedRowCount()).isEqualTo(4);
        assertThat(listMatchingRows(costlyTask)).containsExactly(0, 1, 3);
    }

    @Test
    void joinsARowOnceForEachRuleVersion() {
        List<ActiveTask> tasks = List.of(submitTask(1, COSTLY_BANNED_NAME), submitTask(1, "Osk", COSTLY_BANNED_NAME));
        assertThat(releaseThreads()).isOne();
        assertThat(tasks).map(CostlyRowsTest::listMatchingRows).containsExactly(List.of(0), List.of(1));

        assertThat(listMatchingRows(submitTask(1, COSTLY_BANNED_NAME))).containsExactly(0);
        assertThat(heldThreads).isEmpty();

        ActiveTask laterTask = submitTask(2, COSTLY_BANNED_NAME);
        assertThat(releaseThreads()).isOne();
        assertThat(listMatchingRows(laterTask)).isEmpty();
    }

    @Test
    void cancelsARowWithoutTasksAndLetsTheNextRunLingerLonger() {
        for (int expectedThreadCount : List.of(1, 1, 0)) {
            cancelTask(submitTask(1, COSTLY_BANNED_NAME));
            scheduler.runFor(LINGER.multipliedBy(3).dividedBy(2));
            assertThat(releaseThreads()).isEqualTo(expectedThreadCount);
        }

        assertThat(listMatchingRows(endedTasks.getLast())).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void neverClearsABannedRowInAnyOrderOfTasksAndCancellations(long seed) {
        var random = new Random(seed);
        List<String> names =
                List.of("Velmatek", "Quorvane", COSTLY_BANNED_NAME, COSTLY_SOUND_NAME, COSTLY_BANNED_NAME + " AB");
        for (int step = 0; step < 60; step++) {
            switch (random.nextInt(5)) {
                case 0, 1 ->
                    submitTask(
                            random.nextInt(1, 9),
                            random.ints(3, 0, names.size()).mapToObj(names::get).toArray(String[]::new));
                case 2 -> activeTasks.stream().findFirst().ifPresent(this::cancelTask);
                case 3 -> scheduler.runFor(LINGER.multipliedBy(2));
                default -> releaseThread();
            }
        }
        releaseThreads();

        assertThat(activeTasks).isEmpty();
        assertThat(endedTasks).isNotEmpty().allSatisfy(task -> {
            String bannedName = getBannedName(task.request.getRuleVersion());
            assertThat(task.output.getJoinedRowCount()).isEqualTo(3);
            assertThat(listMatchingRows(task))
                    .isEqualTo(Stream.of(0, 1, 2)
                            .filter(index ->
                                    task.payloads.get(index).toStringUtf8().contains(bannedName))
                            .toList());
        });
    }

    private void releaseThread() {
        if (!heldThreads.isEmpty()) {
            heldThreads.remove().run();
            scheduler.runFor(Duration.ofMillis(1));
        }
    }

    /** Returns the number of threads. */
    private int releaseThreads() {
        int count = 0;
        for (; !heldThreads.isEmpty(); count++) {
            releaseThread();
        }
        return count;
    }

    private void cancelTask(ActiveTask task) {
        activeTasks.remove(task);
        executor.remove(task);
    }

    private static List<Integer> listMatchingRows(ActiveTask task) {
        return task.output.getMatchesList().stream()
                .map(TaskOutput.RowMatch::getRowIndex)
                .toList();
    }

    private static String getBannedName(long ruleVersion) {
        return ruleVersion % 2 == 1 ? "Velmatek" : "Quorvane";
    }

    private ActiveTask submitTask(long ruleVersion, String... shippers) {
        Task request = Task.newBuilder()
                .addAllPayloads(
                        Stream.of(shippers).map(CostlyRowsTest::encodeScan).toList())
                .setRuleVersion(ruleVersion)
                .setRowJoinWorkNanos(1_000)
                .setTimeLimitNanos(Duration.ofMinutes(1).toNanos())
                .setTimeoutNanos(Duration.ofMinutes(1).toNanos())
                .build();
        var task =
                new ActiveTask(node.getPeer("rule-0"), request, node.getLoop().nanoTime(), 0, taskCount++);
        Conditions conditions = Conditions.builder()
                .party(getBannedName(ruleVersion))
                .match(NameMatch.FUZZY)
                .build();
        task.matcher = RuleIndex.build(List.of(new Rule("ban", Action.BLOCK, "", conditions)), List.of());
        activeTasks.add(task);
        executor.submit(task);
        scheduler.runFor(Duration.ofMillis(1));
        return task;
    }

    private static ByteString encodeScan(String shipper) {
        return ScanCodec.encode(Scan.builder("intake-0", "1", Instant.EPOCH, "parcel")
                .shipper(shipper)
                .build());
    }
}
