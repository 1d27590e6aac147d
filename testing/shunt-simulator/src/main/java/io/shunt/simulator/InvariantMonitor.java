package io.shunt.simulator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.ScoreRequest;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.testkit.MessageObserver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks the safety conditions of replanning on every message as it is sent, including the output of attempts that lose.
 * It throws {@link AssertionError} at the first violation, because a sender may catch an exception.
 */
final class InvariantMonitor implements MessageObserver {
    private final Map<TaskKey, Task> tasks = new HashMap<>();

    private final Map<Long, ByteString> contentHashByVersion = new HashMap<>();
    private final Map<TaskKey, ScoreRequest> scoreRequests = new HashMap<>();
    private final Map<ScoreInput, Integer> scoreByInput = new HashMap<>();
    private final Map<JoinInput, TaskOutput.RowMatch> matchByInput = new HashMap<>();
    private final Map<VersionedRow, TaskOutput.RowMatch> demandByRow = new HashMap<>();
    private final Map<VersionedRow, TaskOutput.Match> enforcingMatchByRow = new HashMap<>();

    @Override
    public void onSent(String senderId, String receiverId, Envelope envelope) {
        ExecutionMessage execution = envelope.getExecution();
        if (execution.hasTask()) {
            checkTask(senderId, execution.getTask());
        } else if (execution.hasScoreRequest()) {
            scoreRequests.put(new TaskKey(senderId, execution.getScoreRequest().getId()), execution.getScoreRequest());
        } else if (execution.getScoreReply().getScoresCount() > 0) {
            var key = new TaskKey(receiverId, execution.getScoreReply().getId());
            ScoreRequest request = requireNonNull(scoreRequests.get(key));
            checkScores(
                    key,
                    request.getPayload(),
                    request.getScorerIndexesList(),
                    execution.getScoreReply().getScoresList());
        } else if (execution.hasOutput()) {
            checkOutput(new TaskKey(receiverId, execution.getOutput().getTaskId()), execution.getOutput());
        }
        Failure failure = envelope.getClient().getResponse().getFailure();
        check(
                !failure.getCode().equals(ErrorCode.INTERNAL.name()),
                () -> senderId + " failed: " + failure.getMessage());
    }

    private void checkTask(String coordinatorId, Task task) {
        TaskKey key = new TaskKey(coordinatorId, task.getId());
        check(tasks.put(key, task) == null, () -> key + " was used before");
        check(
                task.getTimeoutNanos() > 0,
                () -> "%s starts after its deadline, with timeout_nanos=%d".formatted(key, task.getTimeoutNanos()));

        if (task.getRuleVersion() != 0) {
            checkStable(
                    contentHashByVersion,
                    task.getRuleVersion(),
                    task.getContentHash(),
                    () -> "the content hash of " + key);
        }
        for (int index = 0; index < task.getScoresCount(); index++) {
            int scorerCount = task.getShippedScorerIndexesCount();
            Integer computedScore = scoreByInput.get(new ScoreInput(
                    task.getPayloads(index / scorerCount), task.getShippedScorerIndexes(index % scorerCount)));
            int shippedScore = task.getScores(index);
            check(
                    computedScore != null && computedScore == shippedScore,
                    () -> "%s ships score=%d, expected a worker's score=%s"
                            .formatted(key, shippedScore, computedScore));
        }
    }

    private void checkOutput(TaskKey key, TaskOutput output) {
        Task task = tasks.get(key);
        if (task == null) {
            throw new AssertionError("an output names the unknown " + key);
        }
        if (output.hasPage()) {
            checkPage(key, task.getRange(), output);
        }
        List<ByteString> payloads = task.hasRange()
                ? output.getPage().getRowsList().stream()
                        .map(KeyedScan::getPayload)
                        .toList()
                : task.getPayloadsList();
        int joinableCount = task.getScorerIndexesCount() == 0 ? payloads.size() : output.getScoredRowCount();
        check(
                joinableCount <= payloads.size()
                        && output.getJoinedRowCount() <= joinableCount
                        && output.getScoresCount() == output.getScoredRowCount() * task.getScorerIndexesCount(),
                () -> "an output of %s with %d rows has scored_row_count=%d, joined_row_count=%d and %d scores"
                        .formatted(
                                key,
                                payloads.size(),
                                output.getScoredRowCount(),
                                output.getJoinedRowCount(),
                                output.getScoresCount()));
        Set<Integer> failedIndexes = output.getScoreFailuresList().stream()
                .map(TaskOutput.RowFailure::getRowIndex)
                .collect(Collectors.toSet());
        for (int index = 0; index < output.getScoredRowCount(); index++) {
            if (failedIndexes.contains(index)) {
                continue;
            }
            int scorerCount = task.getScorerIndexesCount();
            checkScores(
                    key,
                    payloads.get(index),
                    task.getScorerIndexesList(),
                    output.getScoresList().subList(index * scorerCount, (index + 1) * scorerCount));
        }
        if (output.getJoinedRowCount() > 0) {
            checkJoin(key, task, output, failedIndexes);
        }
    }

    private void checkScores(TaskKey key, ByteString payload, List<Integer> scorerIndexes, List<Integer> scores) {
        for (int position = 0; position < scorerIndexes.size(); position++) {
            checkStable(
                    scoreByInput,
                    new ScoreInput(payload, scorerIndexes.get(position)),
                    scores.get(position),
                    () -> "a score of " + key);
        }
    }

    private void checkPage(TaskKey key, ScanRange range, TaskOutput output) {
        List<KeyedScan> rows = output.getPage().getRowsList();
        for (KeyedScan row : rows) {
            Scan scan = ScanCodec.decode(row.getPayload());
            check(
                    ScanCodec.computeKey(row.getPayload()).equals(new RowKey(row.getKeyHigh(), row.getKeyLow()))
                            && range.getStationsList().contains(scan.station())
                            && !scan.scannedAt().isBefore(ScanCodec.decodeTime(range.getFrom()))
                            && scan.scannedAt().isBefore(ScanCodec.decodeTime(range.getTo())),
                    () -> "%s read %s, which has another key or is outside its range".formatted(key, scan));
        }
    }

    private void checkJoin(TaskKey key, Task task, TaskOutput output, Set<Integer> failedIndexes) {
        check(
                output.getRuleVersion() == task.getRuleVersion()
                        && output.getContentHash().equals(task.getContentHash()),
                () -> "%s joined with rule_version=%d, expected rule_version=%d and its content hash"
                        .formatted(key, output.getRuleVersion(), task.getRuleVersion()));
        Map<Integer, TaskOutput.RowMatch> matchByIndex = new HashMap<>();
        output.getMatchesList()
                .forEach(match -> matchByIndex.put(
                        match.getRowIndex(), match.toBuilder().clearRowIndex().build()));
        for (int index = 0; index < output.getJoinedRowCount(); index++) {
            if (failedIndexes.contains(index)) {
                check(!matchByIndex.containsKey(index), () -> key + " joined a row without scores");
                continue;
            }
            TaskOutput.RowMatch match = matchByIndex.getOrDefault(index, TaskOutput.RowMatch.getDefaultInstance());
            // A recall names the on_demand scores that its join sees. Any other join sees those that the row needs.
            List<Integer> visibleScorers = task.getHasVisibleScorers()
                    ? task.getVisibleScorerIndexesList()
                    : match.getNeededScorerIndexesList();
            boolean hasNeededScores = visibleScorers.stream()
                    .allMatch(scorerIndex -> task.getScorerIndexesList().contains(scorerIndex)
                            || task.getShippedScorerIndexesList().contains(scorerIndex));
            check(hasNeededScores || !task.getHasVisibleScorers(), () -> key + " lacks a visible score");
            check(hasNeededScores || match.getMatch().isEmpty(), () -> key + " gave a verdict without a needed score");
            checkStable(
                    matchByInput,
                    new JoinInput(
                            task.getPayloads(index),
                            task.getRuleVersion(),
                            hasNeededScores,
                            visibleScorers.equals(match.getNeededScorerIndexesList()) ? null : visibleScorers),
                    match,
                    () -> "a verdict of " + key);
            // Further visible scores may change only the shadow rules.
            var row = new VersionedRow(task.getPayloads(index), task.getRuleVersion());
            checkStable(
                    demandByRow,
                    row,
                    match.toBuilder().clearMatch().clearScoreRanges().build(),
                    () -> "a demand of " + key);
            if (hasNeededScores && visibleScorers.containsAll(match.getNeededScorerIndexesList())) {
                checkStable(
                        enforcingMatchByRow,
                        row,
                        CatalogCodec.parse(TaskOutput.Match.parser(), match.getMatch()).toBuilder()
                                .clearShadowRuleIds()
                                .clearIsShadowTruncated()
                                .build(),
                        () -> "an enforcing match of " + key);
            }
        }
    }

    /** Checks that every attempt derives the same {@code value} from {@code input}. */
    private static <K, V> void checkStable(Map<K, V> valueByInput, K input, V value, Supplier<String> label) {
        V earlierValue = valueByInput.computeIfAbsent(input, _ -> value);
        check(
                value.equals(earlierValue),
                () -> "%s is %s, expected the earlier %s".formatted(label.get(), value, earlierValue));
    }

    private static void check(boolean condition, Supplier<String> message) {
        if (!condition) {
            throw new AssertionError(message.get());
        }
    }

    private record TaskKey(String coordinatorId, long taskId) {}

    private record VersionedRow(ByteString payload, long ruleVersion) {}

    private record ScoreInput(ByteString payload, int scorerIndex) {}

    /** {@code otherVisibleScorers} is null if the join saw the scores that the row needs. */
    private record JoinInput(
            ByteString payload,
            long ruleVersion,
            boolean hasNeededScores,
            @Nullable List<Integer> otherVisibleScorers) {}
}
