package io.shunt.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on one row.
 *
 * @param ruleIds every matching rule, in order of id
 * @param scores the score of every configured scorer, by name
 * @param scan present if a sweep asked for it
 * @param previousVerdict present in a recall: the verdict under its {@code sinceVersion}
 */
public record ResultRow(
        RowKey rowKey,
        String station,
        String id,
        String parcel,
        Verdict verdict,
        List<String> ruleIds,
        Map<String, Integer> scores,
        @Nullable Scan scan,
        @Nullable Verdict previousVerdict) {
    public ResultRow(
            RowKey rowKey,
            String station,
            String id,
            String parcel,
            Verdict verdict,
            List<String> ruleIds,
            Map<String, Integer> scores,
            @Nullable Scan scan) {
        this(rowKey, station, id, parcel, verdict, ruleIds, scores, scan, null);
    }

    public ResultRow(
            RowKey rowKey,
            String station,
            String id,
            String parcel,
            Verdict verdict,
            List<String> ruleIds,
            Map<String, Integer> scores) {
        this(rowKey, station, id, parcel, verdict, ruleIds, scores, null);
    }
}
