package io.shunt.simulator;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InvariantMonitorTest {
    private static final ByteString ROW = ByteString.copyFromUtf8("row");

    private final InvariantMonitor monitor = new InvariantMonitor();

    @BeforeEach
    void completeFirstAttempt() {
        send(startTask(1));
        send(startOutput(1));
    }

    @Test
    void acceptsSecondAttemptWithShippedScore() {
        send(startTask(2).clearScorerIndexes().addShippedScorerIndexes(0).addScores(7));
        assertThatNoException()
                .isThrownBy(() -> send(startOutput(2).clearScores().clearScoredRowCount()));
    }

    @Test
    void rejectsReusedTaskId() {
        assertThatThrownBy(() -> send(startTask(1)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("used before");
    }

    @Test
    void rejectsChangedCheckpoint() {
        assertThatThrownBy(() -> send(startTask(2).addShippedScorerIndexes(0).addScores(8)))
                .hasMessageContaining("ships score=8");
    }

    @Test
    void rejectsSecondContentOfVersion() {
        assertThatThrownBy(() -> send(startTask(2).setContentHash(ROW))).hasMessageContaining("content hash");
    }

    @Test
    void rejectsLosingAttemptWithOtherOutput() {
        send(startTask(2));
        assertThatThrownBy(() -> send(startOutput(2).setScores(0, 8))).hasMessageContaining("a score");
        assertThatThrownBy(() -> send(startOutput(2).setRuleVersion(4))).hasMessageContaining("rule_version=4");
        assertThatThrownBy(() -> send(startOutput(2).setJoinedRowCount(2))).hasMessageContaining("joined_row_count=2");
        assertThatThrownBy(() -> send(startOutput(2)
                        .addMatches(TaskOutput.RowMatch.newBuilder()
                                .setMatch(TaskOutput.Match.newBuilder()
                                        .addRuleIds("ivory")
                                        .build()
                                        .toByteString()))))
                .hasMessageContaining("a verdict");
    }

    @Test
    void acceptsOtherShadowRulesWithAFurtherVisibleScore() {
        send(startRecallTask(2));

        assertThatNoException()
                .isThrownBy(() -> send(startOutput(2)
                        .addMatches(TaskOutput.RowMatch.newBuilder()
                                .setMatch(TaskOutput.Match.newBuilder()
                                        .addShadowRuleIds("trial")
                                        .build()
                                        .toByteString()))));
    }

    @Test
    void rejectsOtherEnforcingRulesWithAFurtherVisibleScore() {
        send(startRecallTask(2));

        assertThatThrownBy(() -> send(startOutput(2)
                        .addMatches(TaskOutput.RowMatch.newBuilder()
                                .setMatch(TaskOutput.Match.newBuilder()
                                        .addRuleIds("ivory")
                                        .build()
                                        .toByteString()))))
                .hasMessageContaining("an enforcing match");
    }

    @Test
    void rejectsAnotherDemandWithAFurtherVisibleScore() {
        send(startRecallTask(2));

        assertThatThrownBy(() -> send(startOutput(2)
                        .addMatches(TaskOutput.RowMatch.newBuilder()
                                .addNeededScorerIndexes(1)
                                .addNeedingRuleCounts(1))))
                .hasMessageContaining("a demand");
    }

    private static Task.Builder startRecallTask(long taskId) {
        return startTask(taskId).setHasVisibleScorers(true).addVisibleScorerIndexes(0);
    }

    private static Task.Builder startTask(long taskId) {
        return Task.newBuilder()
                .setId(taskId)
                .setTimeoutNanos(1)
                .addScorerIndexes(0)
                .setRuleVersion(3)
                .addPayloads(ROW);
    }

    private static TaskOutput.Builder startOutput(long taskId) {
        return TaskOutput.newBuilder()
                .setTaskId(taskId)
                .setRuleVersion(3)
                .setScoredRowCount(1)
                .setJoinedRowCount(1)
                .addScores(7);
    }

    private void send(Task.Builder task) {
        monitor.onSent(
                "coordinator-0", "rule-0", wrap(ExecutionMessage.newBuilder().setTask(task)));
    }

    private void send(TaskOutput.Builder output) {
        monitor.onSent(
                "rule-0", "coordinator-0", wrap(ExecutionMessage.newBuilder().setOutput(output)));
    }

    private static Envelope wrap(ExecutionMessage.Builder message) {
        return Envelope.newBuilder().setExecution(message).build();
    }
}
