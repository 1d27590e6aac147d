package io.shunt.workload.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.shunt.node.fault.SlowRequest;
import io.shunt.workload.fault.FaultMark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The query is scheduled at 10 s, and has a deadline of 300 ms. */
class MissAttributionTest {
    @ParameterizedTest
    @CsvSource({
        "200, 210, 220, 230, 300, coordinator_queue",
        "1, 200, 210, 220, 300, pin",
        "1, 10, 200, 210, 300, read",
        "1, 10, 20, 200, 300, score",
        "1, 10, 20, 30, 300, join_queue",
        "1, 10, 20, 30, 40, response",
        "1, 290, 1, 5, 20, pin"
    })
    void namesTheLongestPhase(
            double received, double pinned, double read, double scored, double joined, String expected) {
        var request = new SlowRequest(
                "query", "coordinator-0", false, 300, received, pinned, read, scored, joined, 300, null, 300);

        assertThat(explainTimeout(List.of(request)).cause()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "pause, rule-1, stalled_node",
        "slow_cpu, rule-1, stalled_node",
        "pause, coordinator-0, stalled_node",
        "pause, rule-2, join_queue",
        "clock_skew, rule-1, join_queue"
    })
    void attributesAFaultOnlyToANodeThatTheQueryWaitedFor(String kind, String nodeId, String expected) {
        assertThat(explainTimeout(List.of(createRequest(false, 300, 300)), createFault(kind, nodeId))
                        .cause())
                .isEqualTo(expected);
    }

    @Test
    void countsTheTimeBeforeTheLastAttemptAsRerun() {
        Report.Attribution attribution =
                explainTimeout(List.of(createRequest(true, 300, 200), createRequest(false, 100, 100)));

        assertThat(attribution.timeMs())
                .containsExactly(entry("rerun", 200.0), entry("join_queue", 90.0), entry("pin", 10.0));
    }

    @Test
    void ignoresALateDuplicateOfAnAttemptThatRanUntilTheDeadline() {
        assertThat(explainTimeout(List.of(createRequest(false, 100, 100), createRequest(false, 300, 298)))
                        .cause())
                .isEqualTo("join_queue");
    }

    @Test
    void attributesSendLagAndAHeldAnswerToTheClient() {
        Report.Miss miss = Report.Miss.createUntraced(10, "belt", 300, 320, 100, "", "LATE", "", "query");

        assertThat(new MissAttribution(List.of(createRequest(true, 200, 110)), List.of(), List.of())
                        .explainMiss(miss)
                        .timeMs())
                .containsEntry("client", 190.0);
    }

    @Test
    void explainsAMissWithoutARecordOnlyByACoordinatorsFault() {
        assertThat(explainTimeout(List.of(), createFault("kill", "coordinator-1"))
                        .cause())
                .isEqualTo("stalled_node");
        assertThat(explainTimeout(List.of(), createFault("kill", "rule-1")).cause())
                .isEqualTo("untraced");
    }

    private static SlowRequest createRequest(boolean isAnswered, double timeoutMs, double endMs) {
        return new SlowRequest(
                "query", "coordinator-0", isAnswered, timeoutMs, 0, 10, 10, 10, endMs, endMs, "rule-1", 10);
    }

    private static FaultMark createFault(String kind, String nodeId) {
        return new FaultMark(0, 0, kind, 10.1, 11, false, List.of(nodeId));
    }

    private static Report.Attribution explainTimeout(List<SlowRequest> requests, FaultMark... faults) {
        return new MissAttribution(requests, List.of(faults), List.of())
                .explainMiss(Report.Miss.createUntraced(10, "belt", 300, 300, 0, "", "DEADLINE_EXCEEDED", "", "query"));
    }
}
