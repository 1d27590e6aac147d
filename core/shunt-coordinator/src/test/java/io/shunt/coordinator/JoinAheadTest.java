package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinAheadTest {
    /** Versions 1 and 2 give this scan different verdicts. */
    private static final List<EncodedScan> SCANS = createScans(2).subList(1, 2);

    private final List<Long> joinedVersions = new ArrayList<>();

    @Test
    void sendsNeitherResultNorProgressWithoutAPin() {
        TestCluster cluster = createBusyCluster();
        cluster.catalogAvailable = false;

        long requestId = cluster.screen(SCANS, 300);

        assertThat(cluster.await(requestId).getFailure().getCode()).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(joinedVersions).containsExactly(1L);
        assertThat(cluster.getReportedVersions(requestId)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5, 50})
    void joinsAgainButWritesOnceWhenThePinHasANewerVersion(int pinDelayMillis) {
        TestCluster cluster = createBusyCluster();
        cluster.workers.values().forEach(worker -> worker.versions.add(2L));
        cluster.pinDelayNanos = MILLISECONDS.toNanos(pinDelayMillis);
        long requestId = cluster.screen(SCANS, 300);
        cluster.runUntilTask(JoinAheadTest::hasScan);

        cluster.activeVersion = 2;

        assertExactResult(cluster.await(requestId), SCANS, 2);
        assertThat(joinedVersions).containsExactly(1L, 2L);
        assertThat(cluster.writtenScans).containsOnlyOnce(SCANS.getFirst());
    }

    @Test
    void sharesEachPinRoundAmongManyScreens() {
        TestCluster cluster = createBusyCluster();
        cluster.pinRoundCount = 0;

        sendScreens(cluster);

        assertThat(cluster.pinRoundCount).isBetween(60, 500);
    }

    private TestCluster createBusyCluster() {
        TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
        sendScreens(cluster);
        cluster.network.observe((_, _, envelope) -> {
            Task task = envelope.getExecution().getTask();
            if (hasScan(task) && task.getRuleVersion() != 0) {
                joinedVersions.add(task.getRuleVersion());
            }
        });
        return cluster;
    }

    /** Sends overlapping screens for one second. */
    private static void sendScreens(TestCluster cluster) {
        for (int index = 0; index < 1_000; index++) {
            cluster.screen(createScans(1), 300);
            cluster.screen(createScans(1), 300);
            cluster.screen(createScans(1), 300);
            cluster.screen(createScans(1), 300);
            cluster.scheduler.runFor(Duration.ofMillis(1));
        }
    }

    private static boolean hasScan(Task task) {
        return task.getPayloadsList().contains(SCANS.getFirst().payload());
    }
}
