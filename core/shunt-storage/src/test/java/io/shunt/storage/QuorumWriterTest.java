package io.shunt.storage;

import static io.shunt.storage.TestCluster.COORDINATOR_ID;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RowKey;
import io.shunt.protocol.RetentionIncreases;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.storage.TestCluster.Write;
import io.shunt.storage.store.SegmentWriter;
import io.shunt.storage.write.QuorumWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumWriterTest {
    private final TestCluster cluster = TestCluster.startDefault();

    @Test
    void confirmsOnlyAfterTheThirdSync() {
        cluster.get(2).syncNanos = MILLISECONDS.toNanos(80);
        cluster.get(3).syncNanos = SECONDS.toNanos(10);
        Write write = cluster.startWrite(cluster.createScans(1), Duration.ofSeconds(5));

        cluster.runFor(Duration.ofMillis(79));
        assertThat(write.outcome).isNull();
        cluster.runFor(Duration.ofMillis(10));
        assertThat(write.outcome).isEqualTo("CONFIRMED");
    }

    /** A gateway deletes the scans of a refusal that is not temporary. The first retention is 120 s. */
    @ParameterizedTest
    @CsvSource({"false, 600, true", "false, 7200, false", "true, 7200, true"})
    void refusalIsTemporaryIfAPendingIncreaseMayAdmitTheScan(
            boolean isRetentionUnconfirmed, int ageSeconds, boolean isTemporary) {
        ClusterState state = cluster.topology.getState();
        cluster.publishTopology(state.toBuilder()
                .setRetentionMillis(Duration.ofHours(1).toMillis())
                .setIsRetentionUnconfirmed(isRetentionUnconfirmed)
                .setRetentionIncrease(RetentionIncreases.startIncrease(state)));
        List<Failure> failures = new ArrayList<>();

        cluster.coordinator.getLoop().execute(() -> {
            cluster.writer.writeWithinRetention(
                    List.of(cluster.createScan(0, cluster.getTime().minusSeconds(ageSeconds))),
                    SECONDS.toNanos(1),
                    failures::add);
            cluster.writer.flush(0);
        });
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(failures).singleElement().satisfies(failure -> {
            assertThat(failure.getCode()).isEqualTo("OUTSIDE_RETENTION");
            assertThat(failure.getIsTemporary()).isEqualTo(isTemporary);
        });
    }

    @Test
    void sharesSyncsBetweenWritesThatTolerateADelay() {
        cluster.writeIntervalNanos = MILLISECONDS.toNanos(40);
        List<Write> writes = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            writes.add(cluster.startWrite(cluster.createScans(1), Duration.ofMillis(25)));
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.runFor(Duration.ofMillis(25));

        assertThat(writes).allMatch(write -> "CONFIRMED".equals(write.outcome));
        assertThat(cluster.get(0).getMetric("storage_commits_total")).isBetween(50L, 56L);
    }

    @Test
    void repeatsFewBatchesToReplicasThatAreOnlySlow() {
        cluster.store(cluster.createScans(1));
        for (int index = 0; index < 4; index++) {
            cluster.get(index).syncNanos = MILLISECONDS.toNanos(200);
        }
        List<Write> writes = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            writes.add(cluster.startWrite(cluster.createScans(1), Duration.ofSeconds(2)));
            cluster.runFor(Duration.ofMillis(4));
        }
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(writes).allMatch(write -> "CONFIRMED".equals(write.outcome));
        assertThat(getWriterMetric("storage_write_retries_total")).isLessThan(200);
    }

    @Test
    void delaysNoWriteOfACoordinatorThatKeepsItsInterval() {
        cluster.store(cluster.createScans(1));
        cluster.writeIntervalNanos = MILLISECONDS.toNanos(3);
        for (int index = 0; index < 100; index++) {
            Write write = cluster.startWrite(cluster.createScans(30), Duration.ofSeconds(1));
            cluster.runFor(Duration.ofMillis(3));

            assertThat(write.outcome).isEqualTo("CONFIRMED");
        }
    }

    @Test
    void learnsTheMeanUtilizationOfTheReplicasQuotas() {
        for (int index = 0; index < 4; index++) {
            cluster.get(index).replica.setCpuCores(0.25);
        }
        for (int writeIndex = 0; writeIndex < 100; writeIndex++) {
            for (int index = 0; index < 4; index++) {
                var loop = cluster.get(index).node.getLoop();
                loop.execute(() -> loop.consumeCpu(MILLISECONDS.toNanos(1)));
            }
            cluster.startWrite(cluster.createScans(1), Duration.ofSeconds(1));
            cluster.runFor(Duration.ofMillis(10));
        }

        assertThat(cluster.writer.getReplicaUtilization()).isBetween(0.38, 0.45);
    }

    @Test
    void sendsOneMessagePerReplicaForAllWritesOfAFlush() {
        cluster.addStation(4, 0, 1, 2);
        cluster.waitUntilAllReady();
        Map<String, Integer> messageCounts = countWriteRequests();
        List<Failure> outcomes = new ArrayList<>();

        cluster.coordinator.getLoop().execute(() -> {
            for (int stationIndex = 0; stationIndex < 5; stationIndex++) {
                cluster.writer.write(
                        List.of(cluster.createScan(stationIndex, cluster.getTime())),
                        SECONDS.toNanos(1),
                        outcomes::add);
            }
            cluster.writer.flush(0);
        });
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(outcomes).hasSize(5).containsOnlyNulls();
        assertThat(messageCounts).hasSize(5);
        assertThat(messageCounts.values()).containsOnly(1);
    }

    @Test
    void leavesAnOptionalFlushToThePendingFlushOfScans() {
        Map<String, Integer> messageCounts = countWriteRequests();
        List<Failure> outcomes = new ArrayList<>();

        cluster.coordinator.getLoop().execute(() -> {
            cluster.writer.write(List.of(cluster.createScan(0, cluster.getTime())), SECONDS.toNanos(1), outcomes::add);
            cluster.writer.flushUnlessScansWait();
        });
        cluster.runFor(Duration.ofMillis(20));
        assertThat(messageCounts).isEmpty();

        cluster.coordinator.getLoop().execute(() -> cluster.writer.flush(0));
        cluster.runFor(Duration.ofMillis(20));
        assertThat(outcomes).hasSize(1).containsOnlyNulls();
    }

    @Test
    void confirmsAWriteOnlyWhenEveryGroupHasAQuorum() {
        cluster.addStation(4, 0, 1, 2);
        cluster.waitUntilAllReady();
        cluster.get(0).node.crash();
        cluster.get(4).node.crash();

        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("CONFIRMED");
        assertThat(cluster.write(
                        List.of(cluster.createScan(0, cluster.getTime()), cluster.createScan(4, cluster.getTime()))))
                .isEqualTo("OUTCOME_UNKNOWN");
    }

    @Test
    void sendsNoRetryWhileAQuorumAnswers() {
        cluster.get(3).node.crash();
        Map<String, Integer> messageCounts = countWriteRequests();

        for (int index = 0; index < 100; index++) {
            cluster.store(cluster.createScans(1));
        }
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(messageCounts.get("intake-0")).isEqualTo(100);
        assertThat(getWriterMetric("storage_write_retries_total")).isZero();
    }

    @Test
    void probesSilentReplicasSparinglyAndResendsWhenTheyAnswer() {
        Cancellable partition = cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-2", "intake-3"));
        List<Write> writes = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            writes.add(cluster.startWrite(cluster.createScans(1), Duration.ofSeconds(30)));
            cluster.runFor(Duration.ofMillis(10));
        }

        assertThat(writes).allMatch(write -> write.outcome == null);
        assertThat(getWriterMetric("storage_write_retries_total")).isBetween(2.0, 20.0);
        partition.cancel();
        cluster.runFor(Duration.ofMillis(1_200));
        assertThat(writes).allMatch(write -> "CONFIRMED".equals(write.outcome));
        assertThat(getWriterMetric("storage_unconfirmed_bytes")).isZero();
    }

    @Test
    void countsADuplicatedAcknowledgementOnce() {
        cluster.get(2).node.crash();
        cluster.get(3).node.crash();
        cluster.network.setDuplicationProbability(1);

        assertThat(cluster.write(cluster.createScans(1))).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(getWriterMetric("storage_unconfirmed_bytes")).isZero();
    }

    @Test
    void refusesWritesBeyondItsMemoryLimitUntilOthersEnd() {
        Cancellable partition = cluster.network.isolate(COORDINATOR_ID);
        List<EncodedScan> scans = cluster.createScans(20_000);
        List<Write> writes = Stream.generate(() -> cluster.startWrite(scans, Duration.ofSeconds(1)))
                .limit(60)
                .toList();
        cluster.runFor(Duration.ofMillis(10));

        assertThat(writes.getLast().outcome).isEqualTo("OVERLOADED");
        assertThat(getWriterMetric("storage_unconfirmed_bytes")).isLessThan(1.01 * QuorumWriter.MAX_PENDING_BYTES);
        cluster.runFor(Duration.ofSeconds(2));
        partition.cancel();
        assertThat(writes.getFirst().outcome).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(cluster.write(scans)).isEqualTo("CONFIRMED");
    }

    @Test
    void confirmsAWriteLargerThanAReplicasBuffer() {
        List<RowKey> keys = cluster.store(cluster.createScans(3 * SegmentWriter.MAX_PENDING_BYTES / 80));

        assertThat(cluster.readKeys(0).equals(Set.copyOf(keys))).isTrue();
    }

    @Test
    void refusesAnUnknownStationAndConfirmsAnEmptyWrite() {
        assertThat(cluster.write(List.of(cluster.createScan(9, cluster.getTime()))))
                .isEqualTo("INVALID_ARGUMENT");
        assertThat(cluster.write(List.of())).isEqualTo("CONFIRMED");
    }

    @Test
    void confirmsNoSingleCopyInAGroupThatAnEarlierReleaseCreatedWithAWriteQuorumOfOne() {
        var pair = new TestCluster(1, 2, 1);
        pair.waitUntilAllReady();
        assertThat(pair.write(pair.createScans(1))).isEqualTo("CONFIRMED");

        pair.get(1).node.crash();

        assertThat(pair.write(pair.createScans(1))).isEqualTo("OUTCOME_UNKNOWN");
    }

    @Test
    void leavesMemoryToAHealthyGroupWhileAnotherLacksItsQuorum() {
        cluster.addStation(4, 0, 1);
        cluster.waitUntilAllReady();
        Cancellable partition = cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-2", "intake-3"));
        List<EncodedScan> scans = cluster.createScans(20_000);
        for (int count = 0; count < 60; count++) {
            cluster.startWrite(scans, Duration.ofSeconds(5));
            cluster.runFor(Duration.ofMillis(25));
        }

        cluster.store(Stream.generate(() -> cluster.createScan(4, cluster.getTime()))
                .limit(25_000)
                .toList());

        partition.cancel();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.write(scans)).isEqualTo("CONFIRMED");
    }

    /** The group does not count as stalled yet when it takes the memory. */
    @Test
    void leavesMemoryToAHealthyGroupAfterABurstToAGroupThatLacksItsQuorum() {
        cluster.addStation(4, 0, 1);
        cluster.waitUntilAllReady();
        cluster.network.partition(List.of(COORDINATOR_ID), List.of("intake-2", "intake-3"));
        List<EncodedScan> scans = cluster.createScans(20_000);
        for (int count = 0; count < 60; count++) {
            cluster.startWrite(scans, Duration.ofSeconds(5));
        }
        cluster.runFor(Duration.ofSeconds(1));

        String outcome = cluster.write(Stream.generate(() -> cluster.createScan(4, cluster.getTime()))
                .limit(25_000)
                .toList());

        assertThat(outcome).isEqualTo("CONFIRMED");
    }

    private double getWriterMetric(String name) {
        return cluster.coordinator.getContext().metrics().takeSnapshot().get(name);
    }

    private Map<String, Integer> countWriteRequests() {
        Map<String, Integer> countByReceiver = new TreeMap<>();
        cluster.network.observe((_, receiver, envelope) -> {
            if (envelope.getStorage().hasWriteRequest()) {
                countByReceiver.merge(receiver, 1, Integer::sum);
            }
        });
        return countByReceiver;
    }
}
