package io.shunt.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScorerVersion;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sweeps that name a scorer digest, on a coordinator that caches results. */
class InactiveScorerSweepTest {
    private static final long DIGEST = 7;
    private static final int SCORE = 4_242;

    private final TestCluster cluster = new TestCluster(1, "adaptive", Map.of(), 200_000, 1, 8 << 20);
    private final List<EncodedScan> scans = TestCluster.createScans(200);

    @BeforeEach
    void publishVersion() {
        cluster.storeEverywhere(scans);
        cluster.workers.values().forEach(worker -> worker.scorerByDigest.put(DIGEST, _ -> SCORE));
        cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                .setEpoch(1)
                .addScorerVersions(ScorerVersion.newBuilder().setDigest(DIGEST).addNames("risk"))
                .addScorerVersions(ScorerVersion.newBuilder().setDigest(8).addNames("image"))
                .build());
    }

    @Test
    void sharesNoScoreWithTheActiveVersionAndRecordsNoVerdict() {
        TestCluster.assertExactResult(cluster.await(cluster.sweep(5_000)), scans, 1);
        cluster.loggedDecisions.clear();

        ResultSummary result = sweep(DIGEST).getResult();

        assertThat(result.getScorerDigest()).isEqualTo(DIGEST);
        assertThat(TestCluster.decodeRows(result))
                .hasSize(scans.size())
                .allMatch(row -> RowVerdictCodec.decodeScores(row).equals(List.of(SCORE)));
        assertThat(result.getBlockCount()).isPositive();
        assertThat(cluster.loggedDecisions).isEmpty();
        TestCluster.assertExactResult(sweep(0), scans, 1);
        assertThat(cluster.loggedDecisions).hasSize(1);
    }

    @Test
    void aBrokenInactiveVersionFailsNoScreen() {
        cluster.workers
                .values()
                .forEach(worker -> worker.scorerByDigest.put(DIGEST, _ -> {
                    throw new IllegalStateException("injected");
                }));

        assertThat(sweep(DIGEST).getFailure().getCode()).isEqualTo("SCORER_FAILED");

        TestCluster.assertExactResult(
                cluster.await(cluster.screen(scans.subList(0, 20), 150)), scans.subList(0, 20), 1);
    }

    @Test
    void refusesADigestThatCannotServeTheRules() {
        assertThat(sweep(9).getFailure().getMessage()).contains("do not keep scorer_digest=0000000000000009");
        assertThat(sweep(8).getFailure().getMessage()).contains("must begin with the active [risk]");
    }

    private Response sweep(long digest) {
        return cluster.await(cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep().setScorerDigest(digest)), 5_000));
    }
}
