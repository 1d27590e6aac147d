package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.rules.RuleIndex;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Allocation stands for the work of an event: decoding, counting or encoding a rule id creates a string of at least 48 bytes. */
class LargeMatchEventTest {
    private static final int MATCH_COUNT = 60_000;
    private static final long MIN_STRING_BYTES = 48;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private long startBytes;
    private long maxEventBytes;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noEventOfTheCoordinatorDecodesAllMatchesOfARow(boolean isSweep) {
        Conditions conditions = Conditions.builder().minScore(0).build();
        var index = RuleIndex.build(
                IntStream.range(0, MATCH_COUNT)
                        .mapToObj(id -> new Rule("r" + id, Action.BLOCK, "", conditions))
                        .toList(),
                List.of("risk"));
        cluster.workers.values().forEach(worker -> worker.fixedMatcher = index);
        cluster.storeEverywhere(TestCluster.createScans(1));
        cluster.coordinatorNode
                .getLoop()
                .setAfterEachEvent(() -> maxEventBytes = Math.max(maxEventBytes, takeAllocatedBytes()));
        // The first query also loads classes.
        runQuery(isSweep);
        maxEventBytes = 0;

        runQuery(isSweep);

        assertThat(maxEventBytes).as("bytes allocated in one event").isBetween(1L, MIN_STRING_BYTES * MATCH_COUNT);
    }

    private void runQuery(boolean isSweep) {
        cluster.clientMessages.clear();
        long requestId = isSweep ? cluster.sweep(10_000) : cluster.screen(TestCluster.createScans(1), 10_000);
        cluster.scheduler.runUntil(
                () -> {
                    takeAllocatedBytes();
                    return cluster.clientMessages.stream().anyMatch(message -> message.hasResponse());
                },
                Duration.ofSeconds(10));
        assertThat(cluster.await(requestId).getResult().getBlockCount()).isOne();
    }

    private long takeAllocatedBytes() {
        long previousBytes = startBytes;
        startBytes = THREADS.getCurrentThreadAllocatedBytes();
        return startBytes - previousBytes;
    }
}
