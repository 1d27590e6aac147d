package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.assertExactResult;
import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.ErrorCode;
import io.shunt.api.RuleMatcher.Match;
import io.shunt.api.Verdict;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.query.execution.result.Decisions;
import io.shunt.worker.StandInScorer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

    /** A record shows that a verdict was issued, not that it arrived. */
    @Test
    void recordsAResultThatMissesItsCallersDeadline() {
        cluster.network.hold((_, _, envelope) -> envelope.getClient().hasResponse());
        long requestId = cluster.screen(createScans(8), 150);
        cluster.scheduler.runFor(Duration.ofMillis(150));
        assertThat(cluster.findResponse(requestId)).isEmpty();
        cluster.send(ClientMessage.newBuilder().setCancelRequestId(requestId));
        cluster.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(cluster.loggedDecisions).extracting(Decisions::count).containsExactly(8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void divertsCallersAndSendsNoResultBeforeItIsRecorded(boolean isSweep) {
        List<EncodedScan> scans = createScans(8);
        cluster.storeEverywhere(scans);
        cluster.backgroundWrite = new CompletableFuture<>();

        long requestId = isSweep ? cluster.sweep(1_000) : cluster.screen(scans, 1_000);
        cluster.scheduler.runFor(Duration.ofMillis(500));
        assertThat(cluster.findResponse(requestId)).isEmpty();
        cluster.backgroundWrite.complete(null);

        assertExactResult(cluster.await(requestId), scans, 1);
        assertThat(cluster.clientMessages.getLast().getStatus().getDraining()).isTrue();
        assertThat(cluster.loggedDecisions)
                .extracting(Decisions::queryType)
                .containsExactly(isSweep ? Decisions.QueryType.SWEEP : Decisions.QueryType.SCREEN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsNoVerdictThatCannotBeRecorded(boolean isDiskStalled) {
        cluster.backgroundWrite = isDiskStalled
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(Failures.create(ErrorCode.OVERLOADED, "cause=decision_log"));

        Failure failure = cluster.await(cluster.screen(createScans(8), 150)).getFailure();

        assertThat(failure.getCode()).isEqualTo("DEADLINE_EXCEEDED");
        assertThat(failure.getMessage()).startsWith("cause=decision_log");
    }

    @Test
    void removedCoordinatorSendsNoVerdict() {
        ClusterState.Builder state = cluster.topology.getState().toBuilder().setEpoch(cluster.topology.getEpoch() + 1);
        Member.Builder member = state.getMembersBuilderList().stream()
                .filter(other -> other.getId()
                        .equals(cluster.coordinatorNode.getContext().nodeId()))
                .findFirst()
                .orElseThrow();
        state.addRemovedCoordinatorsBuilder().setId(member.getId());
        member.setId("coordinator-9");
        cluster.topology = new Topology(state.build());
        cluster.coordinatorNode.getLoop().execute(() -> cluster.coordinator.onTopology(cluster.topology));

        assertThat(cluster.await(cluster.screen(createScans(1), 150))
                        .getFailure()
                        .getMessage())
                .contains("is not a member");
    }

    @Test
    void refusesAScreenForMemoryOnlyBeforeItsWrite() {
        List<EncodedScan> scans = createScans(10_000);
        Set<String> codes = new HashSet<>();
        for (long freeBytes = 5 << 20; freeBytes <= 11 << 20; freeBytes += 1 << 20) {
            var reservation = cluster.occupyMemory(freeBytes);
            cluster.writtenScans.clear();

            String code =
                    cluster.await(cluster.screen(scans, 30_000)).getFailure().getCode();

            assertThat(cluster.writtenScans.size())
                    .as("the writes of a screen with code=%s", code)
                    .isEqualTo(code.equals("OVERLOADED") ? 0 : scans.size());
            codes.add(code);
            reservation.release();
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
