package io.shunt.peer;

import io.shunt.api.Conditions;
import io.shunt.json.JsonOutput;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Translates conditions to event-ruler patterns. A party is sought in the field {@code consignee}; scores are omitted. */
public final class RulerPatterns {
    private RulerPatterns() {}

    /** {@code phraseWriter} writes the match expression of a party name or keyword. */
    public static String format(Conditions conditions, BiConsumer<JsonGenerator, String> phraseWriter) {
        return JsonOutput.format(json -> {
            json.writeStartObject();
            writeItems(json, "consignee", conditions.party(), phraseWriter);
            writeItems(json, "description", conditions.keyword(), phraseWriter);
            writeItems(json, "origin", conditions.origin(), JsonGenerator::writeString);
            writeItems(json, "destination", conditions.destination(), JsonGenerator::writeString);
            writeItems(json, "un_number", conditions.unNumber(), JsonGenerator::writeString);
            writeItems(json, "hs_code", conditions.hsPrefix(), RulerPatterns::writePrefix);
            for (String field : conditions.missing()) {
                json.writeArrayPropertyStart(field).writeStartObject().writeBooleanProperty("exists", false);
                json.writeEndObject().writeEndArray();
            }
            writeRange(json, "weight_g", conditions.minWeightG(), conditions.maxWeightG());
            writeRange(json, "value_cents", conditions.minValueCents(), conditions.maxValueCents());
            json.writeEndObject();
        });
    }

    static void writePrefix(JsonGenerator json, String prefix) {
        json.writeStartObject().writeStringProperty("prefix", prefix).writeEndObject();
    }

    private static void writeItems(
            JsonGenerator json, String field, List<String> items, BiConsumer<JsonGenerator, String> itemWriter) {
        if (!items.isEmpty()) {
            JsonOutput.writeArray(json, field, items, itemWriter);
        }
    }

    private static void writeRange(JsonGenerator json, String field, @Nullable Long min, @Nullable Long max) {
        if (min == null && max == null) {
            return;
        }
        json.writeArrayPropertyStart(field).writeStartObject().writeArrayPropertyStart("numeric");
        if (min != null) {
            json.writeString(">=").writeNumber(min);
        }
        if (max != null) {
            json.writeString("<=").writeNumber(max);
        }
        json.writeEndArray().writeEndObject().writeEndArray();
    }
}
