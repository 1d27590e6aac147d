package io.shunt.json;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import io.shunt.api.DecisionPage;
import io.shunt.api.ParcelHistory;
import io.shunt.api.RuleStatistics;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON form of past decisions. */
public final class DecisionJson {
    private DecisionJson() {}

    /** Writes every field of a history except {@code decisions} into the current object. */
    public static void writeCoverageFields(JsonGenerator json, DecisionHistory history) {
        JsonOutput.writeArray(json, "logs", history.logs(), DecisionJson::writeLog);
        writeGaps(json, history.gaps());
    }

    /** Writes every field of a parcel's history except {@code decisions} into the current object. */
    public static void writeScansAndGaps(JsonGenerator json, ParcelHistory history) {
        JsonOutput.writeArray(json, "scans", history.scans(), ScanJson::write);
        writeGaps(json, history.gaps());
    }

    /** Writes every field of a page except {@code decisions} into the current object. */
    public static void writePageFields(JsonGenerator json, DecisionPage page) {
        json.writeStringProperty("cursor", page.cursor());
        writeTime(json, "position", page.position());
        json.writeBooleanProperty("caught_up", page.isCaughtUp());
        writeGaps(json, page.gaps());
    }

    /** Writes the fields of {@code statistics} into the current object. */
    public static void writeStatisticsFields(JsonGenerator json, RuleStatistics statistics) {
        writeCounts(json, "rule_counts", statistics.ruleCounts());
        writeCounts(json, "shadow_rule_counts", statistics.shadowRuleCounts());
        if (statistics.isEstimated()) {
            json.writeBooleanProperty("estimated", true);
        }
        writeGaps(json, statistics.gaps());
    }

    private static void writeCounts(JsonGenerator json, String field, Map<String, Long> counts) {
        json.writeObjectPropertyStart(field);
        counts.forEach((ruleId, count) -> json.writeNumberProperty(ruleId, count.longValue()));
        json.writeEndObject();
    }

    /** Writes a line for each gap, which has the type {@code gap}, and then one for each decision. */
    public static void writeLines(JsonGenerator json, List<DecisionHistory.Gap> gaps, List<Decision> decisions) {
        for (DecisionHistory.Gap gap : gaps) {
            json.writeStartObject();
            json.writeStringProperty("type", "gap");
            writeGapFields(json, gap);
            json.writeEndObject();
            json.writeRaw('\n');
        }
        for (Decision decision : decisions) {
            writeDecision(json, decision);
            json.writeRaw('\n');
        }
    }

    private static void writeGaps(JsonGenerator json, List<DecisionHistory.Gap> gaps) {
        JsonOutput.writeArray(json, "gaps", gaps, (_, gap) -> {
            json.writeStartObject();
            writeGapFields(json, gap);
            json.writeEndObject();
        });
    }

    public static void writeDecision(JsonGenerator json, Decision decision) {
        json.writeStartObject();
        json.writeStringProperty("decision_id", decision.decisionId());
        json.writeStringProperty("coordinator", decision.coordinator());
        json.writeStringProperty("type", decision.type());
        writeTime(json, "at", decision.at());
        json.writeStringProperty("query_id", decision.queryId());
        json.writeNumberProperty("rule_version", decision.ruleVersion());
        json.writeNumberProperty("matching_version", decision.matchingVersion());
        json.writeStringProperty(
                "verdict", ResultJson.formatVerdict(decision.match().verdict()));
        JsonOutput.writeStrings(json, "rule_ids", decision.match().ruleIds());
        if (decision.omittedRuleCount() > 0) {
            json.writeNumberProperty("omitted_rule_count", decision.omittedRuleCount());
        }
        if (!decision.match().shadowRuleIds().isEmpty()) {
            JsonOutput.writeStrings(json, "shadow_rule_ids", decision.match().shadowRuleIds());
        }
        if (decision.match().isShadowTruncated()) {
            json.writeBooleanProperty("shadow_truncated", true);
        }
        json.writeObjectPropertyStart("scores");
        decision.scores().forEach((scorer, score) -> json.writeNumberProperty(scorer, score.intValue()));
        json.writeEndObject();
        if (decision.scorerDigest() != null) {
            json.writeStringProperty("scorer_digest", decision.scorerDigest());
        }
        json.writeName("scan");
        ScanJson.write(json, decision.scan());
        json.writeEndObject();
    }

    private static void writeLog(JsonGenerator json, DecisionHistory.Log log) {
        json.writeStartObject();
        json.writeStringProperty("coordinator", log.coordinator());
        writeTime(json, "from", log.from());
        json.writeEndObject();
    }

    private static void writeGapFields(JsonGenerator json, DecisionHistory.Gap gap) {
        json.writeStringProperty("coordinator", gap.coordinator());
        writeTime(json, "from", gap.from());
        writeTime(json, "to", gap.to());
        json.writeStringProperty("reason", gap.reason());
    }

    private static void writeTime(JsonGenerator json, String field, @Nullable Instant time) {
        if (time != null) {
            json.writeStringProperty(field, time.toString());
        }
    }
}
