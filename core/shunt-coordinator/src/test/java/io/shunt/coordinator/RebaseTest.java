package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RuleCodec;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.RuleForm;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeat of a sweep's call with a newer pin rebases its rows. Every version blocks other rows. */
class RebaseTest {
    private static final List<EncodedScan> SCANS = TestCluster.createScans(2_000);

    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());
    private int joinedRowCount;

    @BeforeEach
    void storeScans() {
        cluster.ruleCount = 10_000;
        cluster.storeEverywhere(SCANS);
        cluster.workers.values().forEach(worker -> worker.versions.addAll(List.of(2L, 3L, 4L)));
        cluster.network.observe((_, _, envelope) ->
                joinedRowCount += envelope.getExecution().getOutput().getJoinedRowCount());
    }

    /** With a fast delta, verdicts of an old version arrive after its pass. With a slow one, versions arrive during a pass. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 120})
    void joinsEachRowOnceThroughSeveralVersions(int deltaDelayMillis) {
        cluster.deltaDelayNanos = MILLISECONDS.toNanos(deltaDelayMillis);
        sweepAt(1, 0);
        sweepAt(2, 800);

        assertExactResult(cluster.await(sweepAt(3, 1_400)), SCANS, 3);
        assertThat(joinedRowCount).isEqualTo(SCANS.size());
    }

    @Test
    void rebasesAFinishedPart() {
        assertExactResult(cluster.await(sweepAt(1, 0)), SCANS, 1);

        assertExactResult(cluster.await(sweepAt(3, 0)), SCANS, 3);
        assertThat(joinedRowCount).isEqualTo(SCANS.size());
    }

    /** Each row matches all 30 forms, so the rows do not fit into one batch. */
    @Test
    void rebasesInSeveralBatches() {
        for (int index = 0; index < 30; index++) {
            var rule = new Rule(
                    "r" + index,
                    Action.BLOCK,
                    "",
                    Conditions.builder().minWeightG(0L).build());
            cluster.furtherForms.add(RuleForm.newBuilder()
                    .setRule(RuleCodec.encode(rule).toByteString())
                    .setFirstVersion(2)
                    .setLastVersion(2)
                    .build());
        }

        assertExactResult(cluster.await(sweepAt(1, 0)), SCANS, 1);

        assertExactResult(cluster.await(sweepAt(3, 0)), SCANS, 3);
        assertThat(joinedRowCount).isEqualTo(SCANS.size());
    }

    @Test
    void joinsAgainIfTheDeltaIsMostOfTheCatalog() {
        cluster.ruleCount = 1;

        assertJoinsAgain();
    }

    @Test
    void joinsAgainIfTheDeltaHasAnotherHistory() {
        cluster.deltaHashPrefix = "other-";

        assertJoinsAgain();
    }

    /** A part keeps only its first 4,096 rows on the heap. With one rule, it joins them again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10_000})
    void rebasesArchivedRows(int ruleCount) {
        List<EncodedScan> scans = TestCluster.createScans(5_500);
        cluster.storeEverywhere(scans.subList(SCANS.size(), scans.size()));
        cluster.ruleCount = ruleCount;
        cluster.coordinatorNode.getLoop().setAfterEachEvent(() -> {});
        sweepAt(1, 0);
        sweepAt(2, 5_000);

        assertExactResult(cluster.await(sweepAt(3, 5_400)), scans, 3);
        assertThat(joinedRowCount >= 5_000 + scans.size()).isEqualTo(ruleCount == 1);
    }

    /** Each of these parts takes the workers a few milliseconds, but many run whenever a version is activated. */
    @Test
    void smallPartsShareOneDeltaAndJoinNoRowAgain() {
        List<EncodedScan> scans = SCANS.subList(0, 20);
        cluster.workers.values().forEach(worker -> worker.storedScans.clear());
        cluster.storeEverywhere(scans);
        List<Long> queryIds = List.of(7L, 8L, 9L);
        queryIds.forEach(queryId -> cluster.await(callSweep(queryId)));
        joinedRowCount = 0;
        cluster.activeVersion = 2;

        List<Long> requestIds = queryIds.stream().map(this::callSweep).toList();

        requestIds.forEach(requestId -> assertExactResult(cluster.await(requestId), scans, 2));
        assertThat(joinedRowCount).isZero();
        assertThat(cluster.deltaReadCount).isEqualTo(1);
    }

    private void assertJoinsAgain() {
        sweepAt(1, 0);

        assertExactResult(cluster.await(sweepAt(2, 1_000)), SCANS, 2);
        assertThat(joinedRowCount).isGreaterThanOrEqualTo(SCANS.size() + 1_000);
    }

    /** Sends the call with {@code version} active, once {@code minJoinedRowCount} rows are joined. */
    private long sweepAt(long version, int minJoinedRowCount) {
        cluster.scheduler.runUntil(() -> joinedRowCount >= minJoinedRowCount, Duration.ofSeconds(5));
        cluster.activeVersion = version;
        return callSweep(7);
    }

    private long callSweep(long queryId) {
        return cluster.submit(
                Request.newBuilder()
                        .setProgressIntervalMicros(500_000)
                        .setSweep(TestCluster.createSweep().setQueryId(queryId).addPartCoordinators("coordinator-0")),
                20_000);
    }
}
