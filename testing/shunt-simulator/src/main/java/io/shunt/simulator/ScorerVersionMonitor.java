package io.shunt.simulator;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.protocol.codec.RowVerdictCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.testkit.MessageObserver;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Throws {@link AssertionError} if a result has a row that no worker was given to score under the result's digest. The
 * checker cannot tell, because the stand-ins have the same scores under every digest.
 */
final class ScorerVersionMonitor implements MessageObserver {
    private final Set<ScoredRow> scoredRows = new HashSet<>();
    private final Map<Long, Long> digestByReadTaskId = new HashMap<>();

    private record ScoredRow(RowKey key, long scorerDigest) {}

    @Override
    public void onSent(String senderId, String receiverId, Envelope envelope) {
        ExecutionMessage execution = envelope.getExecution();
        Task task = execution.getTask();
        if (task.getScorerIndexesCount() > 0) {
            task.getPayloadsList().forEach(payload -> addRow(payload, task.getScorerDigest()));
            if (task.hasRange()) {
                digestByReadTaskId.put(task.getId(), task.getScorerDigest());
            }
        } else if (execution.hasScoreRequest()) {
            addRow(
                    execution.getScoreRequest().getPayload(),
                    execution.getScoreRequest().getScorerDigest());
        } else if (execution.getOutput().hasPage()) {
            addScoredPage(execution.getOutput());
        }
        ResultSummary result = envelope.getClient().getResponse().getResult();
        for (ByteString encodedRow : result.getRowsList()) {
            RowVerdict verdict = RowVerdictCodec.decode(encodedRow);
            var row = new ScoredRow(new RowKey(verdict.getKeyHigh(), verdict.getKeyLow()), result.getScorerDigest());
            if (verdict.getScoresCount() > 0 && !scoredRows.contains(row)) {
                throw new AssertionError("a result of %s has %s, which no worker has scored".formatted(senderId, row));
            }
        }
    }

    private void addScoredPage(TaskOutput output) {
        Long digest = digestByReadTaskId.get(output.getTaskId());
        for (int index = 0; digest != null && index < output.getScoredRowCount(); index++) {
            addRow(output.getPage().getRows(index).getPayload(), digest);
        }
    }

    private void addRow(ByteString payload, long scorerDigest) {
        scoredRows.add(new ScoredRow(ScanCodec.computeKey(payload), scorerDigest));
    }
}
