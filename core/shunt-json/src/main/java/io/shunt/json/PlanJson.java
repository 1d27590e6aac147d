package io.shunt.json;

import io.shunt.api.Explanation;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the physical plans of an {@link Explanation}. */
final class PlanJson {
    private PlanJson() {}

    static void writePlan(JsonGenerator json, Explanation.PhysicalPlan plan) {
        json.writeStartObject();
        json.writeStringProperty("coordinator", plan.coordinator());
        json.writeNumberProperty("at_ms", plan.atMs());
        json.writeNumberProperty("revision", plan.revision());
        JsonOutput.writeStrings(json, "fragments", plan.fragments());
        writeCost(json, plan.cost());
        JsonOutput.writeArray(json, "choices", plan.choices(), PlanJson::writeChoice);
        json.writeStringProperty("ended_by", plan.endedBy());
        json.writeEndObject();
    }

    private static void writeChoice(JsonGenerator json, Explanation.Choice choice) {
        json.writeStartObject();
        json.writeStringProperty("subject", choice.subject());
        json.writeName("chosen");
        writeAlternative(json, choice.chosen());
        JsonOutput.writeArray(json, "rejected", choice.rejected(), PlanJson::writeAlternative);
        json.writeStringProperty("statistic", choice.statistic());
        json.writeNumberProperty("estimate", choice.estimate());
        json.writeNumberProperty("valid_from", choice.validFrom());
        json.writeNumberProperty("valid_to", choice.validTo());
        json.writeEndObject();
    }

    private static void writeAlternative(JsonGenerator json, Explanation.Alternative alternative) {
        json.writeStartObject();
        json.writeStringProperty("name", alternative.name());
        writeCost(json, alternative.cost());
        json.writeEndObject();
    }

    private static void writeCost(JsonGenerator json, Explanation.@Nullable Cost cost) {
        if (cost == null) {
            json.writeNullProperty("cost");
            return;
        }
        json.writeObjectPropertyStart("cost");
        json.writeNumberProperty("cpu_us", cost.cpuUs());
        json.writeNumberProperty("wait_us", cost.waitUs());
        json.writeNumberProperty("bytes", cost.bytes());
        json.writeNumberProperty("total_us", cost.totalUs());
        json.writeEndObject();
    }
}
