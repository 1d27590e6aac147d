package io.shunt.query.execution.read;

import io.shunt.protocol.ScorerDemand;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.result.RecallComparison.NeededScores;
import io.shunt.query.plan.Snapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Finds the joined rows of a recall that lack an {@code on_demand} score which its comparison needs, or whose join saw other scores than its result has. */
final class RecallScores {
    /** Bounds the rows that return to the heap at once. */
    private static final int MAX_FOUND_ROW_COUNT = 8_192;

    /** The rule version under which the rows before {@link #nextRowIndex} were checked. */
    private long joinedVersion;

    private int nextRowIndex;

    /**
     * Returns work for a background thread, which gives the needed scorers of the next such rows by their indexes, or none after
     * the last row. No row may change until it has ended. The following search checks those rows again.
     */
    Supplier<Map<Integer, NeededScores>> createSearch(
            RowPipeline pipeline, BiFunction<ScanFields, ScorerDemand, NeededScores> findNeededScores) {
        Snapshot snapshot = pipeline.getPlan().getSnapshot();
        if (snapshot.ruleVersion() != joinedVersion) {
            joinedVersion = snapshot.ruleVersion();
            nextRowIndex = 0;
        }
        List<Row> rows = pipeline.getLedger().getRows();
        int rowCount = rows.size();
        return () -> {
            var parser = new ScanParser();
            Map<Integer, NeededScores> scorersByRowIndex = new LinkedHashMap<>();
            while (nextRowIndex < rowCount && scorersByRowIndex.size() < MAX_FOUND_ROW_COUNT && !pipeline.isClosed()) {
                Row row = rows.get(nextRowIndex++);
                if (row.state != Row.State.JOINED) {
                    continue;
                }
                NeededScores needed = findNeededScores.apply(parser.locateFields(row.payload), row.getDemand());
                if (!needed.resultScorers().equals(row.visibleScorers)
                        || !row.getKnownScorers().containsAll(needed.comparedScorers())) {
                    scorersByRowIndex.put(row.index, needed);
                }
            }
            if (!scorersByRowIndex.isEmpty()) {
                nextRowIndex = scorersByRowIndex.keySet().iterator().next();
            }
            return scorersByRowIndex;
        };
    }
}
