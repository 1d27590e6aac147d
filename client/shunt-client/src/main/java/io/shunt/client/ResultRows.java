package io.shunt.client;

import com.google.protobuf.ByteString;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.RuleMatcher;
import io.shunt.api.Verdict;
import io.shunt.protocol.EncodedRows;
import io.shunt.protocol.RowVerdictCodec;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.wire.RowVerdict;
import java.util.AbstractList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;

/** An immutable list that converts each row when it is read, so that a large result does not stall the event loop. */
final class ResultRows extends AbstractList<ResultRow> implements RandomAccess, EncodedRows {
    private final List<ByteString> rows;
    private final List<String> scorerNames;

    ResultRows(List<ByteString> rows, List<String> scorerNames) {
        this.rows = rows;
        this.scorerNames = scorerNames;
    }

    @Override
    public int size() {
        return rows.size();
    }

    @Override
    public ByteString getEncodedRow(int index) {
        return rows.get(index);
    }

    @Override
    public List<String> getScorerNames() {
        return scorerNames;
    }

    @Override
    public ResultRow get(int index) {
        RowVerdict row = RowVerdictCodec.decode(rows.get(index));
        RuleMatcher.Match match = RowVerdictCodec.decodeMatch(row);
        return new ResultRow(
                new RowKey(row.getKeyHigh(), row.getKeyLow()),
                row.getStation(),
                row.getId(),
                row.getParcel(),
                match.verdict(),
                match.ruleIds(),
                decodeScores(row),
                row.getScan().isEmpty() ? null : ScanCodec.decode(row.getScan()),
                row.getPreviousVerdict().isEmpty() ? null : Verdict.valueOf(row.getPreviousVerdict()));
    }

    private Map<String, Integer> decodeScores(RowVerdict row) {
        if (scorerNames.size() == 1) {
            return Map.of(scorerNames.getFirst(), row.getScores(0));
        }
        Map<String, Integer> scores = new LinkedHashMap<>();
        for (int index = 0; index < scorerNames.size(); index++) {
            scores.put(scorerNames.get(index), row.getScores(index));
        }
        return Collections.unmodifiableMap(scores);
    }
}
