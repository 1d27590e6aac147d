package io.shunt.json;

import io.shunt.api.Explanation;
import io.shunt.api.FailedRow;
import io.shunt.api.MatchDetail;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.Verdict;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON form of query results and explanations. */
public final class ResultJson {
    private ResultJson() {}

    /** Writes every field of a result except {@code rows} into the current object. A sweep has no {@code stored}. */
    public static void writeSummaryFields(JsonGenerator json, QueryResult result, @Nullable Boolean stored) {
        startSummary(json, result, stored).forEachRemaining(count -> writeRuleCount(json, count));
        finishSummary(json, result);
    }

    /** Returns the rule counts, which the caller writes with {@link #writeRuleCount} before {@link #finishSummary}. */
    public static Iterator<Map.Entry<String, Long>> startSummary(
            JsonGenerator json, QueryResult result, @Nullable Boolean stored) {
        json.writeStringProperty("query_id", result.queryId());
        json.writeNumberProperty("rule_version", result.ruleVersion());
        json.writeStringProperty("scorer_digest", result.scorerDigest());
        json.writeNumberProperty("row_count", result.rowCount());
        json.writeNumberProperty("replan_count", result.replanCount());
        if (stored != null) {
            json.writeBooleanProperty("stored", stored);
        }
        if (!result.verdictCounts().isEmpty()) {
            json.writeObjectPropertyStart("verdict_counts");
            for (Verdict verdict : Verdict.values()) {
                json.writeNumberProperty(
                        formatVerdict(verdict), result.verdictCounts().getOrDefault(verdict, 0L));
            }
            json.writeEndObject();
            json.writeObjectPropertyStart("rule_counts");
            return result.ruleCounts().entrySet().iterator();
        }
        return Collections.emptyIterator();
    }

    public static void writeRuleCount(JsonGenerator json, Map.Entry<String, Long> count) {
        json.writeNumberProperty(count.getKey(), count.getValue().longValue());
    }

    public static void finishSummary(JsonGenerator json, QueryResult result) {
        if (!result.verdictCounts().isEmpty()) {
            json.writeEndObject();
        }
        JsonOutput.writeArray(json, "failed_rows", result.failedRows(), ResultJson::writeFailedRow);
        if (result.explanation() != null) {
            json.writeName("explain");
            writeExplanation(json, result.explanation());
        }
    }

    public static void writeRow(JsonGenerator json, ResultRow row) {
        json.writeStartObject();
        json.writeStringProperty("row_key", row.rowKey().toString());
        json.writeStringProperty("station", row.station());
        json.writeStringProperty("id", row.id());
        json.writeStringProperty("parcel", row.parcel());
        json.writeStringProperty("verdict", formatVerdict(row.verdict()));
        JsonOutput.writeStrings(json, "rule_ids", row.ruleIds());
        json.writeObjectPropertyStart("scores");
        row.scores().forEach((scorer, score) -> json.writeNumberProperty(scorer, score.intValue()));
        json.writeEndObject();
        if (!row.shadowRuleIds().isEmpty()) {
            JsonOutput.writeStrings(json, "shadow_rule_ids", row.shadowRuleIds());
        }
        if (row.isShadowTruncated()) {
            json.writeBooleanProperty("shadow_truncated", true);
        }
        if (!row.matches().isEmpty()) {
            JsonOutput.writeArray(json, "matches", row.matches(), ResultJson::writeMatchDetail);
        }
        if (row.previousVerdict() != null) {
            json.writeStringProperty("previous_verdict", formatVerdict(row.previousVerdict()));
        }
        if (row.scan() != null) {
            json.writeName("scan");
            ScanJson.write(json, row.scan());
        }
        json.writeEndObject();
    }

    private static void writeMatchDetail(JsonGenerator json, MatchDetail detail) {
        json.writeStartObject();
        json.writeStringProperty("rule_id", detail.ruleId());
        json.writeStringProperty("field", detail.field());
        json.writeStringProperty("item", detail.item());
        json.writeEndObject();
    }

    public static void writeFailedRow(JsonGenerator json, FailedRow row) {
        json.writeStartObject();
        json.writeStringProperty("row_key", row.rowKey().toString());
        json.writeStringProperty("station", row.station());
        json.writeStringProperty("id", row.id());
        json.writeStringProperty("parcel", row.parcel());
        json.writeStringProperty("scorer", row.scorer());
        json.writeStringProperty("message", row.message());
        json.writeEndObject();
    }

    public static String formatVerdict(Verdict verdict) {
        return switch (verdict) {
            case CLEAR -> "clear";
            case INSPECT -> "inspect";
            case BLOCK -> "block";
        };
    }

    public static void writeExplanation(JsonGenerator json, Explanation explanation) {
        json.writeStartObject();
        json.writeStringProperty("coordinator", explanation.coordinator());
        json.writeStringProperty("logical_plan", explanation.logicalPlan());
        writeMillis(json, "deadline_ms", explanation.deadlineMs());
        writeMillis(json, "pinned_ms", explanation.pinnedMs());
        writeMillis(json, "elapsed_ms", explanation.elapsedMs());
        JsonOutput.writeArray(json, "plans", explanation.plans(), PlanJson::writePlan);
        JsonOutput.writeArray(json, "revisions", explanation.revisions(), ResultJson::writeRevision);
        JsonOutput.writeArray(json, "attempts", explanation.attempts(), ResultJson::writeAttempt);
        json.writeObjectPropertyStart("reuse");
        json.writeNumberProperty("cached_row_count", explanation.reuse().cachedRowCount());
        json.writeNumberProperty("rebased_row_count", explanation.reuse().rebasedRowCount());
        json.writeNumberProperty("shared_row_count", explanation.reuse().sharedRowCount());
        json.writeNumberProperty("score_hit_count", explanation.reuse().scoreHitCount());
        json.writeEndObject();
        json.writeEndObject();
    }

    private static void writeRevision(JsonGenerator json, Explanation.Revision revision) {
        json.writeStartObject();
        json.writeNumberProperty("index", revision.index());
        writeMillis(json, "at_ms", revision.atMs());
        json.writeStringProperty("trigger", revision.trigger());
        json.writeStringProperty("reason", revision.reason());
        JsonOutput.writeStrings(json, "rewrites", revision.rewrites());
        JsonOutput.writeArray(
                json,
                "replaced_attempts",
                revision.replacedAttempts(),
                (output, id) -> output.writeNumber(id.intValue()));
        json.writeNumberProperty("kept_row_count", revision.keptRowCount());
        json.writeEndObject();
    }

    private static void writeAttempt(JsonGenerator json, Explanation.Attempt attempt) {
        json.writeStartObject();
        json.writeNumberProperty("id", attempt.id());
        json.writeNumberProperty("revision", attempt.revision());
        json.writeStringProperty("operator", attempt.operator());
        json.writeStringProperty("node", attempt.node());
        json.writeNumberProperty("row_count", attempt.rowCount());
        json.writeNumberProperty("committed_row_count", attempt.committedRowCount());
        writeMillis(json, "start_ms", attempt.startMs());
        writeMillis(json, "first_reply_ms", attempt.firstReplyMs());
        writeMillis(json, "end_ms", attempt.endMs());
        writeMillis(json, "estimated_ms", attempt.estimatedMs());
        writeMillis(json, "estimated_cpu_ms", attempt.estimatedCpuMs());
        writeMillis(json, "actual_cpu_ms", attempt.actualCpuMs());
        json.writeStringProperty("outcome", attempt.outcome());
        json.writeEndObject();
    }

    /** Writes {@code millis} rounded to a microsecond, or null for an event that never happened. */
    private static void writeMillis(JsonGenerator json, String field, double millis) {
        if (millis >= 0) {
            json.writeNumberProperty(field, Math.round(millis * 1000) / 1000.0);
        } else {
            json.writeNullProperty(field);
        }
    }
}
