package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ResultSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sweeps of cached rows, whose slow replicas answer probes at once and reads after 200 ms. */
class ReadHedgeTest {
    private final TestCluster cluster = new TestCluster(1, "adaptive", Map.of(), 200_000, 1, 1 << 20);
    private final List<String> readerIds = new ArrayList<>();

    private List<EncodedScan> scans;
    private int slowReplicaCount;

    @Test
    void readsOnlyAQuorumOfPromptReplicas() {
        warmUp(50);

        runSweep();

        assertThat(readerIds).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void answersWithoutTheSlowReplicas(int count) {
        warmUp(50);
        slowReplicaCount = count;

        ResultSummary result = runSweep();

        assertThat(result.getTrace().getElapsedMs()).isLessThan(10);
        assertThat(result.getReplanCount()).isZero();
    }

    @Test
    void waitsForASecondListIfOnlyOneReplicaIsPrompt() {
        warmUp(50);
        slowReplicaCount = 3;

        assertThat(runSweep().getTrace().getElapsedMs()).isGreaterThan(200);
    }

    @Test
    void continuesOnlyAQuorumOfTheListsThatHaveFurtherPages() {
        warmUp(900);
        slowReplicaCount = 1;

        assertThat(runSweep().getTrace().getElapsedMs()).isLessThan(20);
        // Four first pages, and two lists of three pages.
        assertThat(readerIds).hasSize(4 + 2 * 2);
    }

    @Test
    void hedgesNoReadOfALargeSweep() {
        warmUp(3_000);
        slowReplicaCount = 1;

        cluster.sweep(400);
        cluster.scheduler.runFor(Duration.ofMillis(20));

        assertThat(readerIds.stream().distinct()).hasSize(2);
    }

    @Test
    void readsAtOnceWhileTheEventLoopHasSpareTime() {
        warmUp(50);
        List<Long> requestIds = new ArrayList<>();

        for (int index = 0; index < 300; index++) {
            cluster.screen(TestCluster.createScans(1), 300);
            if (index % 29 == 28) {
                requestIds.add(cluster.sweep(400));
            }
            cluster.scheduler.runFor(Duration.ofNanos(300_000));
        }

        assertThat(requestIds)
                .flatMap(id -> cluster.await(id).getResult().getTrace().getAttemptsList())
                .filteredOn(attempt -> attempt.getOperator().equals("read"))
                .hasSize(2 * requestIds.size())
                .allMatch(attempt -> attempt.getStartMs() == 0);
    }

    private void warmUp(int rowCount) {
        scans = TestCluster.createScans(rowCount);
        cluster.storeEverywhere(scans);
        cluster.await(cluster.screen(scans, 5_000));
        for (int index = 0; index < 10; index++) {
            runSweep();
        }
        cluster.network.observe((_, receiverId, envelope) -> {
            if (envelope.getExecution().getTask().hasRange()) {
                readerIds.add(receiverId);
                if (readerIds.size() <= slowReplicaCount) {
                    cluster.workers.get(receiverId).readDelayNanos = MILLISECONDS.toNanos(200);
                }
            }
        });
    }

    private ResultSummary runSweep() {
        return assertExactResult(cluster.await(cluster.sweep(400)), scans, 1);
    }
}
