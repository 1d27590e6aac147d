package io.shunt.json;

import io.shunt.api.Decision;
import io.shunt.api.DecisionHistory;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON form of a parcel's past decisions. */
public final class DecisionJson {
    private DecisionJson() {}

    /** Writes every field of a history except {@code decisions} into the current object. */
    public static void writeCoverageFields(JsonGenerator json, DecisionHistory history) {
        JsonOutput.writeArray(json, "logs", history.logs(), DecisionJson::writeLog);
        JsonOutput.writeArray(json, "gaps", history.gaps(), DecisionJson::writeGap);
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

    private static void writeGap(JsonGenerator json, DecisionHistory.Gap gap) {
        json.writeStartObject();
        json.writeStringProperty("coordinator", gap.coordinator());
        writeTime(json, "from", gap.from());
        writeTime(json, "to", gap.to());
        json.writeStringProperty("reason", gap.reason());
        json.writeEndObject();
    }

    private static void writeTime(JsonGenerator json, String field, @Nullable Instant time) {
        if (time != null) {
            json.writeStringProperty(field, time.toString());
        }
    }
}
