package io.shunt.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on one row.
 *
 * @param ruleIds every matching enforcing rule, in order of id
 * @param scores the scores by scorer name, with that of an {@code on_demand} scorer only if the row needs it
 * @param scan present if a sweep asked for it
 * @param previousVerdict present in a recall: the verdict under its {@code sinceVersion}
 * @param shadowRuleIds at most {@link Limits#MAX_SHADOW_RULES_PER_ROW} matching shadow rules, in order of id
 * @param isShadowTruncated whether further shadow rules may match
 * @param matches what each of {@code ruleIds} matched; empty unless the request has {@code matchDetails}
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
        @Nullable Verdict previousVerdict,
        List<String> shadowRuleIds,
        boolean isShadowTruncated,
        List<MatchDetail> matches) {
    public ResultRow(
            RowKey rowKey,
            String station,
            String id,
            String parcel,
            Verdict verdict,
            List<String> ruleIds,
            Map<String, Integer> scores,
            @Nullable Scan scan,
            @Nullable Verdict previousVerdict) {
        this(rowKey, station, id, parcel, verdict, ruleIds, scores, scan, previousVerdict, List.of(), false, List.of());
    }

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
