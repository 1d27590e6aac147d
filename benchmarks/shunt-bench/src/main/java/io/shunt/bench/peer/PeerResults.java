package io.shunt.bench.peer;

import io.shunt.api.Conditions;
import io.shunt.api.RowKey;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.ScanRecord;
import java.util.List;

/** Builds the results that a peer returns to the load generator. */
public final class PeerResults {
    private PeerResults() {}

    /** Returns a row that has no score or verdict yet. */
    public static RowVerdict.Builder createVerdict(RowKey key, ScanFields fields) {
        return RowVerdict.newBuilder()
                .setKeyHigh(key.high())
                .setKeyLow(key.low())
                .setStation(fields.getText(ScanRecord.STATION_FIELD_NUMBER))
                .setId(fields.getText(ScanRecord.ID_FIELD_NUMBER))
                .setParcel(fields.getText(ScanRecord.PARCEL_FIELD_NUMBER));
    }

    public static ResultSummary.Builder summarize(long queryId, long ruleVersion, List<RowVerdict.Builder> rows) {
        ResultSummary.Builder summary = ResultSummary.newBuilder()
                .setQueryId(queryId)
                .setRuleVersion(ruleVersion)
                .setRowCount(rows.size())
                .addScorerNames(Conditions.DEFAULT_SCORER);
        for (RowVerdict.Builder row : rows) {
            RowVerdict verdict = row.build();
            summary.addRows(verdict.toByteString());
            if (verdict.getBlocked()) {
                summary.setBlockCount(summary.getBlockCount() + 1);
            } else if (verdict.getRuleIdsCount() > 0) {
                summary.setInspectCount(summary.getInspectCount() + 1);
            }
            verdict.getRuleIdsList()
                    .forEach(id -> summary.putRuleCounts(id, summary.getRuleCountsOrDefault(id, 0) + 1));
        }
        return summary;
    }
}
