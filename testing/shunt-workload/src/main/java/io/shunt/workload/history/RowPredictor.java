package io.shunt.workload.history;

import io.shunt.api.ResultRow;
import io.shunt.api.Scan;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.ScanGenerator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the result row of a clear scan, so that a history file stores only what differs from the prediction. The
 * encoding is lossless: a wrong prediction costs bytes, and cannot hide a wrong row. Thread-safe.
 */
public final class RowPredictor {
    private static final int CACHE_BITS = 18;

    private record Entry(long scanId, ResultRow row) {}

    private final ScanGenerator generator;
    /** Entries are immutable, so a data race only causes a second computation. */
    private final @Nullable Entry[] cache = new Entry[1 << CACHE_BITS];

    public RowPredictor(ScanGenerator generator) {
        this.generator = generator;
    }

    ScanGenerator getGenerator() {
        return generator;
    }

    ResultRow predictRow(long scanId) {
        int slot = (int) ((scanId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_BITS));
        Entry entry = cache[slot];
        if (entry == null || entry.scanId() != scanId) {
            Scan scan = generator.createScan(scanId);
            Map<String, Integer> scores = new HashMap<>();
            generator.getScorers().forEach((name, scorer) -> scores.put(name, scorer.score(scan)));
            if (!generator.needsSecondScorer(scanId)) {
                scores.remove(Workload.SecondScorer.NAME);
            }
            entry = new Entry(
                    scanId,
                    new ResultRow(
                            ScanCodec.computeKey(ScanCodec.encode(scan)),
                            scan.station(),
                            scan.id(),
                            scan.parcel(),
                            Verdict.CLEAR,
                            List.of(),
                            Map.copyOf(scores)));
            cache[slot] = entry;
        }
        return entry.row();
    }

    /** Returns the predicted row with another verdict. */
    ResultRow predictRow(long scanId, Verdict verdict, List<String> ruleIds) {
        ResultRow row = predictRow(scanId);
        return new ResultRow(row.rowKey(), row.station(), row.id(), row.parcel(), verdict, ruleIds, row.scores());
    }
}
