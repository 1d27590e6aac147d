package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.query.execution.Decisions;
import io.shunt.testkit.KnownIssue;
import io.shunt.worker.StandInScorer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a coordinator passes to its decision log, and how it responds to the log's backlog. */
class DecisionsTest {
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rootLogsEachFlaggedRowOfEveryPageOnce(boolean includesAll) {
        List<EncodedScan> scans = createScans(2_500);
        cluster.storeEverywhere(scans);
        Response response = cluster.await(cluster.submit(
                Request.newBuilder().setSweep(TestCluster.createSweep().setIncludeAll(includesAll)), 10_000));

        assertThat(cluster.loggedDecisions).singleElement().satisfies(decisions -> {
            assertThat(decisions.queryId()).isEqualTo(response.getResult().getQueryId());
            assertThat(decisions.count()).isEqualTo(1_875);
            assertThat(decisions.items())
                    .containsExactlyElementsOf(scans.stream()
                            .map(DecisionsTest::computeDecision)
                            .filter(decision -> decision.match().verdict() != Verdict.CLEAR)
                            .toList());
        });
        assertThat(cluster.clientMessages)
                .allMatch(message -> message.getResultPage().getFlaggedScansCount() == 0
                        && message.getResponse().getResult().getFlaggedScansCount() == 0);
    }

    /** Such a sweep was measured to retain 1,800 bytes in the log. See journal/bugs/small-sweeps-in-log-backlog.md. */
    @Test
    void countsTheFixedMemoryOfASweepWithOneFlaggedRow() {
        cluster.storeEverywhere(createScans(2));

        cluster.await(cluster.sweep(1_000));

        assertThat(cluster.loggedDecisions).singleElement().satisfies(decisions -> {
            assertThat(decisions.count()).isEqualTo(1);
            assertThat(decisions.heapBytes()).isBetween(1_800L, 8_000L);
        });
    }

    @Test
    void logsNothingForAResultThatIsCompleteOnlyAfterTheDeadline() {
        long requestId = cluster.screen(createScans(8), 150);
        cluster.runUntilTask(_ -> true);
        var loop = cluster.coordinatorNode.getLoop();
        // The coordinator stalls between the last verdict and the response.
        cluster.confirmsWrites = false;
        loop.pause();
        cluster.scheduler.runFor(Duration.ofMillis(160));
        loop.resume();

        assertThat(cluster.await(requestId).getFailure().getCode()).isEqualTo("DEADLINE_EXCEEDED");
        assertThat(cluster.loggedDecisions).isEmpty();
    }

    /** Known issue: the log cannot know that a result arrived too late. See journal/bugs/decision-gaps.md. */
    @Test
    void logsNothingForAResultThatMissesItsCallersDeadline() {
        cluster.network.hold((_, _, envelope) -> envelope.getClient().hasResponse());
        long requestId = cluster.screen(createScans(8), 150);
        cluster.scheduler.runFor(Duration.ofMillis(150));
        assertThat(cluster.findResponse(requestId)).isEmpty();
        cluster.send(ClientMessage.newBuilder().setCancelRequestId(requestId));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        KnownIssue.expectFailure(
                "decisions of a screen that timed out",
                () -> assertThat(cluster.loggedDecisions)
                        .as("decisions of a screen that timed out")
                        .isEmpty());
    }

    @Test
    void fullLogRefusesSweepsAndDivertsCallersButStillAnswersAndLogsScreens() {
        List<EncodedScan> scans = createScans(8);
        cluster.storeEverywhere(scans);
        cluster.logBacklogBytes = Runtime.getRuntime().maxMemory();

        Response refusal = cluster.await(cluster.sweep(1_000));
        assertThat(refusal.getFailure().getCode()).isEqualTo("OVERLOADED");
        assertThat(refusal.getFailure().getMessage()).contains("decision log");
        assertExactResult(cluster.await(cluster.screen(scans, 150)), scans, 1);
        assertThat(cluster.clientMessages.getLast().getStatus().getDraining()).isTrue();
        assertThat(cluster.loggedDecisions)
                .flatMap(decisions -> (List<?>) decisions.items())
                .isEqualTo(scans.stream().map(DecisionsTest::computeDecision).toList());

        cluster.logBacklogBytes = 0;
        assertExactResult(cluster.await(cluster.sweep(1_000)), scans, 1);
    }

    @Test
    void refusesAScreenForMemoryOnlyBeforeItsWrite() {
        List<EncodedScan> scans = createScans(10_000);
        Set<String> codes = new HashSet<>();
        for (long freeBytes = 5 << 20; freeBytes <= 11 << 20; freeBytes += 1 << 20) {
            cluster.logBacklogBytes = TestCluster.MAX_HEAP_BYTES / 2 - freeBytes;
            cluster.writtenScans.clear();

            String code =
                    cluster.await(cluster.screen(scans, 30_000)).getFailure().getCode();

            assertThat(cluster.writtenScans.size())
                    .as("the writes of a screen with code=%s", code)
                    .isEqualTo(code.equals("OVERLOADED") ? 0 : scans.size());
            codes.add(code);
        }
        assertThat(codes).containsExactlyInAnyOrder("OVERLOADED", "DEADLINE_EXCEEDED", "");
    }

    private static Decisions.Decision computeDecision(EncodedScan encoded) {
        var scan = ScanCodec.decode(encoded.payload());
        return new Decisions.Decision(
                encoded.payload(),
                List.of(new StandInScorer("risk", 0, null).score(scan)),
                scan.weightG() >= 1_000 ? new Match(Verdict.BLOCK, List.of("heavy-1")) : Match.CLEAR);
    }
}
