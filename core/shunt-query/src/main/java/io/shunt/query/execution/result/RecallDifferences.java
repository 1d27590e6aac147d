package io.shunt.query.execution.result;

import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.query.execution.delta.DeltaService;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link RecallComparison} to the joined rows of one result, in order. The time for one row grows with the forms
 * that match it, so it runs in the background, one batch ahead of the pages. Only the event loop calls this class.
 */
final class RecallDifferences {
    private static final int MAX_BATCH_ROW_COUNT = 1_024;

    /** Bounds the memory of a batch, and how long it runs after its query has ended. */
    private static final int MAX_BATCH_RULE_COUNT = 50_000;

    private final RecallComparison comparison;
    private final DeltaService deltas;
    private final List<Row> rows;
    private final List<Input> inputs = new ArrayList<>();
    private final Queue<RecallComparison.Difference> differences = new ArrayDeque<>();
    private int nextRowIndex;

    /** Holds a copy of a row, because a rebase may change the original while a batch runs. */
    private record Input(
            Row row,
            DeltaIndex.CountedMatch match,
            @Nullable Row previousRow) {}

    RecallDifferences(RecallComparison comparison, DeltaService deltas, List<Row> rows) {
        this.comparison = comparison;
        this.deltas = deltas;
        this.rows = rows;
    }

    boolean hasNext() {
        return !differences.isEmpty();
    }

    RecallComparison.Difference peekNext() {
        return differences.element();
    }

    /** Returns the difference of the next joined row. */
    RecallComparison.Difference takeNext() {
        return differences.remove();
    }

    /** See {@link Aggregation#preparePage}. */
    boolean prepareBatch(ResultSender sender) {
        if (hasNext()) {
            return true;
        }
        while (inputs.size() < MAX_BATCH_ROW_COUNT && nextRowIndex < rows.size()) {
            Row row = rows.get(nextRowIndex++);
            if (row.state != Row.State.FAILED) {
                inputs.add(new Input(
                        new Row(row.keyHigh, row.keyLow, row.payload, row.streamHash, row.scores.clone()),
                        row.getCountedMatch(),
                        comparison.findPreviousRow(nextRowIndex - 1)));
            }
        }
        if (inputs.isEmpty()) {
            return true;
        }
        deltas.runInBackground(
                () -> compareBatch(StepCounter.abortWhen(sender::isCancelled)),
                batch -> {
                    inputs.subList(0, batch.size()).clear();
                    differences.addAll(batch);
                    sender.resume();
                },
                sender::fail);
        return false;
    }

    private List<RecallComparison.Difference> compareBatch(StepCounter steps) {
        var parser = new ScanParser();
        List<RecallComparison.Difference> batch = new ArrayList<>();
        for (long ruleCount = 0; batch.size() < inputs.size() && ruleCount < MAX_BATCH_RULE_COUNT; ) {
            Input input = inputs.get(batch.size());
            batch.add(comparison.compareRow(
                    parser.locateFields(input.row().payload),
                    input.row().scores,
                    input.match(),
                    input.previousRow(),
                    steps));
            ruleCount += batch.getLast().comparedRuleCount();
        }
        return batch;
    }
}
