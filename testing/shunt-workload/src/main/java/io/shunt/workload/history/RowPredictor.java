package io.shunt.workload.history;

import io.shunt.api.Conditions;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.api.Verdict;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.workload.Workload.SecondScorer;
import io.shunt.workload.generator.ScanGenerator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the result row of a clear scan, so that a history file stores only what differs from the prediction. The
 * encoding is lossless: a wrong prediction costs bytes, and cannot hide a wrong row. Thread-safe.
 */
public final class RowPredictor {
    private static final int CACHE_BITS = 18;
    private static final int ENTRY_LONG_COUNT = 4;

    /** The fields of a row that are costly to compute. {@code secondScore} is -1 if the row has none. */
    private record Fields(RowKey key, int counter, short score, short secondScore) {}

    private final ScanGenerator generator;
    private final @Nullable Scorer secondScorer;

    /**
     * An entry has both halves of the key, the other fields, and the complement of their exclusive or with the scan id. That
     * check fails after a data race, which so only causes a second computation. Objects would survive a young collection.
     */
    private final long[] cache = new long[ENTRY_LONG_COUNT << CACHE_BITS];

    public RowPredictor(ScanGenerator generator) {
        this.generator = generator;
        this.secondScorer = generator.getScorers().get(SecondScorer.NAME);
    }

    ScanGenerator getGenerator() {
        return generator;
    }

    ResultRow predictRow(long scanId) {
        return predictRow(scanId, Verdict.CLEAR, List.of());
    }

    /** Returns the predicted row with another verdict. */
    ResultRow predictRow(long scanId, Verdict verdict, List<String> ruleIds) {
        Fields fields = getFields(scanId);
        return new ResultRow(
                fields.key(),
                generator.getStations().get(generator.getStationIndex(scanId)),
                generator.formatId(scanId, fields.counter()),
                ScanGenerator.formatParcel(scanId),
                verdict,
                ruleIds,
                fields.secondScore() < 0
                        ? Map.of(Conditions.DEFAULT_SCORER, (int) fields.score())
                        : Map.of(Conditions.DEFAULT_SCORER, (int) fields.score(), SecondScorer.NAME, (int)
                                fields.secondScore()));
    }

    private Fields getFields(long scanId) {
        int offset = ENTRY_LONG_COUNT * (int) ((scanId * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CACHE_BITS));
        long keyHigh = cache[offset];
        long keyLow = cache[offset + 1];
        long packed = cache[offset + 2];
        if (cache[offset + 3] == ~(scanId ^ keyHigh ^ keyLow ^ packed)) {
            return new Fields(
                    new RowKey(keyHigh, keyLow), (int) (packed >>> 32), (short) (packed >>> 16), (short) packed);
        }
        Fields fields = computeFields(scanId);
        packed = (long) fields.counter() << 32
                | (long) fields.score() << 16
                | Short.toUnsignedLong(fields.secondScore());
        cache[offset] = fields.key().high();
        cache[offset + 1] = fields.key().low();
        cache[offset + 2] = packed;
        cache[offset + 3] = ~(scanId ^ fields.key().high() ^ fields.key().low() ^ packed);
        return fields;
    }

    private Fields computeFields(long scanId) {
        Scan scan = generator.createScan(scanId);
        return new Fields(
                ScanCodec.computeKey(ScanCodec.encode(scan)),
                generator.isPoison(scanId) ? 0 : Integer.parseInt(scan.id()),
                (short) ScanGenerator.SCORER.score(scan),
                (short) (secondScorer != null && generator.needsSecondScorer(scanId) ? secondScorer.score(scan) : -1));
    }
}
