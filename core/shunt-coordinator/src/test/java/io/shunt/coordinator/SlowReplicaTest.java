package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.Response;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sweep of 40 pages, none of which is late by itself on a slow disk. */
class SlowReplicaTest {
    private static final int ROW_COUNT = 12_000;
    private static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(150);

    private final TestCluster cluster = new TestCluster(1, "adaptive", Map.of(), 1_000);
    /** In the order of their first reads. */
    private final SequencedSet<String> readerIds = new LinkedHashSet<>();

    private int slowReplicaCount;
    private int pageCount;

    @BeforeEach
    void storeScans() {
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        cluster.storeEverywhere(TestCluster.createScans(ROW_COUNT));
        cluster.network.observe((_, receiverId, envelope) -> {
            if (envelope.getExecution().getTask().hasRange()) {
                pageCount++;
                if (readerIds.add(receiverId) && readerIds.size() <= slowReplicaCount) {
                    cluster.workers.get(receiverId).readDelayNanos = SLOW_READ_NANOS;
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void replacesTheListsOfSlowReplicas(int count) {
        slowReplicaCount = count;

        assertComplete(cluster.await(cluster.sweep(5_000)));
    }

    @Test
    void readsOneFurtherPageIfAllReplicasAreSlow() {
        slowReplicaCount = 4;

        assertComplete(cluster.await(cluster.sweep(10_000)));
        assertThat(pageCount).isEqualTo(2 * 40 + 1);
    }

    @Test
    void resumesASlowListIfTheOtherReplicasFail() {
        slowReplicaCount = 1;
        long requestId = cluster.sweep(10_000);
        cluster.scheduler.runUntil(() -> readerIds.size() == 3, Duration.ofSeconds(2));

        TestCluster.INTAKE_IDS.stream()
                .filter(id -> readerIds.stream().limit(2).noneMatch(id::equals))
                .forEach(id -> cluster.workers.get(id).node.crash());

        assertComplete(cluster.await(requestId));
    }

    private static void assertComplete(Response response) {
        assertThat(response.getFailure().getMessage()).isEmpty();
        assertThat(response.getResult().getRowCount()).isEqualTo(ROW_COUNT);
    }
}
