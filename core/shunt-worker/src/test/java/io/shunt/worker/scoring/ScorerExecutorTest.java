package io.shunt.worker.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.protocol.wire.ScorerStatistics;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scorer 0 waits and returns 0, scorer 1 throws on parcel "bad", scorer 2 computes and returns 2, and scorer 3 does what the parcel says. */
class ScorerExecutorTest {
    private final VirtualScheduler scheduler = new VirtualScheduler(1);
    private final SimulatedNode node = new SimulatedNetwork(scheduler).addNode("rule-0");
    private final Processor processor = new TimerProcessor(scheduler, node.getLoop());
    private final List<LoadedScorer> scorers = List.of(
            loadScorer("remote", _ -> {
                processor.sleep(10_000_000);
                return 0;
            }),
            loadScorer("strict", scan -> scan.parcel().equals("bad") ? Integer.parseInt("bad") : 1),
            loadScorer("local", _ -> {
                processor.burn(50_000);
                return 2;
            }),
            LoadedScorer.createInWorker(
                    "scripted", new ScorerAdapter(this::scoreByParcel), new ScorerLimits(2, 1), processor));
    private final List<String> scriptedParcels = new ArrayList<>();
    private boolean isScriptedScorerBroken;
    private final ScorerExecutor executor = new ScorerExecutor(node.getContext(), _ -> scorers, 1, (_, _, _) -> {});

    @Test
    void runsOnlyTheNamedScorersAndReturnsScoresInTheirOrder() {
        assertThat(scoreRow("bad", 2, 0)).containsExactly("[2, 0]");
        assertThat(scoreRow("bad", 0, 1, 2)).containsExactly("THREW in scorer 1");
    }

    @Test
    void keepsStatisticsForEachScorer() {
        for (int count = 0; count < 8; count++) {
            scoreRow("bad", 0, 1, 2);
        }

        List<ScorerStatistics> statistics = executor.describeStatistics(scheduler.nanoTime());
        assertThat(statistics).extracting(ScorerStatistics::getWaitNanos).containsExactly(10_000_000L, 0L, 0L);
        assertThat(statistics).extracting(ScorerStatistics::getRowCpuNanos).containsExactly(0L, 0L, 50_000L);
        assertThat(statistics)
                .extracting(scorer -> scorer.getFailureShare() > 0)
                .containsExactly(false, true, false);
        assertThat(node.getContext().metrics().takeSnapshot())
                .containsEntry("scorer_wall_nanos_total{scorer=\"remote\",digest=\"0000000000000000\"}", 80e6)
                .containsEntry(
                        "scorer_batch_nanos_bucket{scorer=\"remote\",digest=\"0000000000000000\",le=\"3000000\"}", 0.0)
                .containsEntry(
                        "scorer_batch_nanos_bucket{scorer=\"remote\",digest=\"0000000000000000\",le=\"10000000\"}", 8.0)
                .containsEntry("scorer_row_failures_total{scorer=\"strict\",digest=\"0000000000000000\"}", 8.0);
    }

    /** Otherwise every coordinator would report unready, although most screens can be answered. */
    @Test
    void canScoreWhileOnlyAnOnDemandScorerIsBroken() {
        ClusterState.Builder state =
                ClusterState.newBuilder().addAllScorerNames(List.of("remote", "strict", "local", "scripted"));
        isScriptedScorerBroken = true;
        assertThat(scoreRow("fast", 3)).containsExactly("BROKEN in scorer 3");

        executor.setActiveScorers(state.build());
        assertThat(executor.canScore()).isFalse();
        executor.setActiveScorers(state.addOnDemandScorerNames("scripted").build());
        assertThat(executor.canScore()).isTrue();
    }

    @Test
    void keepsAFastControlRowAfterSlowRowsHaveRaisedTheTimeout() {
        scoreRow("fast", 3);
        for (int count = 0; count < 5; count++) {
            scoreRow("slow", 3);
        }
        assertThat(scoreRow("slow", 3)).containsExactly("[3]");

        scoreRow("throws", 3);

        assertThat(scriptedParcels).endsWith("throws", "fast");
    }

    @Test
    void doesNotBlameARowThatLingersInAFailedProcess() {
        List<String> outcomes = submitRow("blocks once", 3);
        scheduler.runFor(Duration.ofMillis(1));

        scoreRow("exhausts the heap", 3);

        assertThat(outcomes).containsExactly("[3]");
    }

    private int scoreByParcel(Scan scan) {
        boolean isFirstCall = !scriptedParcels.contains(scan.parcel());
        scriptedParcels.add(scan.parcel());
        switch (isScriptedScorerBroken ? "throws" : scan.parcel()) {
            case "slow" -> processor.sleep(60_000_000);
            case "blocks once" -> processor.sleep(isFirstCall ? 10_000_000_000L : 0);
            case "throws" -> throw new IllegalStateException("injected");
            case "exhausts the heap" -> throw new ScoreException(ScoreFailure.Cause.FATAL, "injected");
            default -> {}
        }
        return 3;
    }

    private LoadedScorer loadScorer(String name, Scorer scorer) {
        return LoadedScorer.createInWorker(name, new ScorerAdapter(scorer), ScorerLimits.UNDECLARED, processor);
    }

    private List<String> scoreRow(String parcel, Integer... scorerIndexes) {
        List<String> outcomes = submitRow(parcel, scorerIndexes);
        scheduler.runFor(Duration.ofMillis(100));
        return outcomes;
    }

    private List<String> submitRow(String parcel, Integer... scorerIndexes) {
        List<String> outcomes = new ArrayList<>();
        ByteString payload = ScanCodec.encode(
                Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build());
        executor.submit(
                new ScoreStage(0, List.of(scorerIndexes)),
                List.of(payload),
                _ -> 0,
                0,
                Long.MAX_VALUE,
                new ScoreListener() {
                    @Override
                    public void onScores(int rowIndex, int[] scores, long[] cpuNanos) {
                        outcomes.add(Arrays.toString(scores));
                    }

                    @Override
                    public void onFailure(int rowIndex, ScoreFailure failure) {
                        outcomes.add(failure.getCause() + " in scorer " + failure.getScorerIndex());
                    }
                });
        return outcomes;
    }
}
