package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.protocol.wire.ScreenQuery;
import io.shunt.query.execution.result.Decisions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The outcome of a cheap screen depends only on its own request and pin, whichever screens share its pipeline. */
class ScreenGroupPropertyTest {
    private static final List<EncodedScan> SCANS = createScans(10);
    private static final EncodedScan UNSCORABLE_SCAN = SCANS.get(0);
    private static final EncodedScan UNJOINABLE_SCAN = SCANS.get(1);

    private record Screen(long requestId, List<EncodedScan> scans, boolean listsFailedRows, boolean isCancelled) {}

    static LongStream listSeeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersEachScreenAsIfItRanAlone(long seed) {
        var random = new SplittableRandom(seed);
        TestCluster cluster = startCluster(seed);
        if (random.nextBoolean()) {
            cluster.workers.values().forEach(worker -> worker.versions.add(2L));
            cluster.activeVersion = 2;
        }
        long scorerDigest = random.nextInt(3) == 0 ? 7 : 0;
        if (scorerDigest != 0) {
            cluster.workers
                    .values()
                    .forEach(worker -> worker.scorerByDigest.put(scorerDigest, worker.scorerByDigest.get(0L)));
            cluster.topology = new Topology(cluster.topology.getState().toBuilder()
                    .setEpoch(1)
                    .setScorerDigest(scorerDigest)
                    .build());
        }
        List<Screen> screens = new ArrayList<>();
        for (int count = 0; count < 8; count++) {
            screens.add(submitScreen(cluster, random));
            cluster.scheduler.runFor(Duration.ofNanos(random.nextInt(3) == 0 ? random.nextInt(1_500_000) : 0));
            if (screens.getLast().isCancelled()) {
                cluster.send(ClientMessage.newBuilder()
                        .setCancelRequestId(screens.getLast().requestId()));
            }
        }
        cluster.scheduler.runFor(Duration.ofSeconds(2));

        for (Screen screen : screens) {
            if (!screen.isCancelled()) {
                assertOutcome(cluster, screen, scorerDigest);
            }
        }
        assertThat(cluster.coordinatorNode.getContext().metrics().takeSnapshot())
                .containsEntry("running_queries", 0.0)
                .containsEntry("buffered_row_bytes", 0.0);
    }

    private static TestCluster startCluster(long seed) {
        var cluster = new TestCluster(seed, "adaptive", Map.of(), /* scoreCostNanos= */ 1_000);
        cluster.await(cluster.screen(createScans(200), 5_000));
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        cluster.await(cluster.screen(createScans(1), 5_000));
        cluster.beforeScoring = (scan, _) -> throwIfSameId(scan.id(), UNSCORABLE_SCAN);
        cluster.workers
                .values()
                .forEach(worker -> worker.beforeJoining =
                        scan -> throwIfSameId(scan.getText(ScanRecord.ID_FIELD_NUMBER), UNJOINABLE_SCAN));
        return cluster;
    }

    private static void throwIfSameId(String id, EncodedScan scan) {
        if (id.equals(ScanCodec.decode(scan.payload()).id())) {
            throw new IllegalStateException("injected for id=" + id);
        }
    }

    private static Screen submitScreen(TestCluster cluster, SplittableRandom random) {
        List<EncodedScan> shuffledScans = new ArrayList<>(SCANS);
        Collections.shuffle(shuffledScans, random);
        List<EncodedScan> scans = shuffledScans.subList(0, 1 + random.nextInt(2));
        ScreenQuery.Builder query = ScreenQuery.newBuilder()
                .setListFailedRows(random.nextBoolean())
                .setExplain(random.nextInt(8) == 0)
                .addAllScans(scans.stream().map(EncodedScan::payload).toList());
        long requestId = cluster.submit(Request.newBuilder().setScreen(query), 150 + 100 * random.nextInt(3));
        return new Screen(requestId, scans, query.getListFailedRows(), random.nextInt(5) == 0);
    }

    private static void assertOutcome(TestCluster cluster, Screen screen, long scorerDigest) {
        Response response = cluster.findResponse(screen.requestId()).orElseThrow();
        List<String> expectedCodes = new ArrayList<>();
        if (screen.scans().contains(UNJOINABLE_SCAN)) {
            expectedCodes.add("INTERNAL");
        }
        if (screen.scans().contains(UNSCORABLE_SCAN) && !screen.listsFailedRows()) {
            expectedCodes.add("SCORER_FAILED");
        }
        if (!expectedCodes.isEmpty()) {
            assertThat(response.getFailure().getCode()).as("%s", response).isIn(expectedCodes);
            return;
        }
        assertThat(response.getFailure().getMessage()).isEmpty();
        ResultSummary result = response.getResult();
        List<EncodedScan> joinedScans = screen.scans().stream()
                .filter(scan -> !scan.equals(UNSCORABLE_SCAN))
                .toList();
        assertThat(result.getFailedRowsCount()).isEqualTo(screen.scans().size() - joinedScans.size());
        assertExactResult(
                response.toBuilder()
                        .setResult(result.toBuilder().setRowCount(result.getRowCount() - result.getFailedRowsCount()))
                        .build(),
                joinedScans,
                cluster.activeVersion);
        assertThat(result.getScorerDigest()).isEqualTo(scorerDigest);
        assertThat(result.getStored()).isTrue();
        assertThat(cluster.loggedDecisions.stream()
                        .filter(decisions -> decisions.queryId() == result.getQueryId())
                        .flatMap(decisions ->
                                StreamSupport.stream(decisions.items().spliterator(), false))
                        .map(Decisions.Decision::payload))
                .containsExactlyElementsOf(
                        joinedScans.stream().map(EncodedScan::payload).toList());
    }
}
