package io.shunt.json;

import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The JSON form of a {@link Scan}. An empty string counts as absent, in a numeric field too. */
public final class ScanJson {
    private ScanJson() {}

    public static Scan read(JsonInput input) {
        return read(input, JsonInput::readTime);
    }

    public static Scan read(JsonInput input, Function<JsonInput, @Nullable Instant> timeReader) {
        String station = null;
        String scanner = null;
        String id = null;
        Instant scannedAt = null;
        String parcel = null;
        String shipper = null;
        String consignee = null;
        String origin = null;
        String destination = null;
        String hsCode = null;
        String unNumber = null;
        String description = null;
        Long weightG = null;
        Long valueCents = null;
        Double costFactor = null;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "station" -> station = input.readText();
                case "scanner" -> scanner = input.readText();
                case "id" -> id = input.readText();
                case "scanned_at" -> scannedAt = timeReader.apply(input);
                case "parcel" -> parcel = input.readText();
                case "shipper" -> shipper = input.readText();
                case "consignee" -> consignee = input.readText();
                case "origin" -> origin = input.readText();
                case "destination" -> destination = input.readText();
                case "hs_code" -> hsCode = input.readText();
                case "un_number" -> unNumber = input.readText();
                case "description" -> description = input.readText();
                case "weight_g" -> weightG = input.isEmptyString() ? null : input.readLong();
                case "value_cents" -> valueCents = input.isEmptyString() ? null : input.readLong();
                case "cost_factor" -> costFactor = input.isEmptyString() ? null : input.readDouble();
                default -> throw input.createUnknownFieldError();
            }
        }
        Scan.Builder scan = Scan.builder(
                        input.requireField("station", station),
                        input.requireField("id", id),
                        input.requireField("scanned_at", scannedAt),
                        input.requireField("parcel", parcel))
                .scanner(scanner)
                .shipper(shipper)
                .consignee(consignee)
                .origin(origin)
                .destination(destination)
                .hsCode(hsCode)
                .unNumber(unNumber)
                .description(description)
                .weightG(weightG)
                .valueCents(valueCents)
                .costFactor(costFactor);
        try {
            return scan.build();
        } catch (ShuntException e) {
            throw input.createError(e.getMessage());
        }
    }

    /** Writes the fields that are present. */
    public static void write(JsonGenerator json, Scan scan) {
        json.writeStartObject();
        json.writeStringProperty("station", scan.station());
        writeIfPresent(json, "scanner", scan.scanner());
        json.writeStringProperty("id", scan.id());
        json.writeStringProperty("scanned_at", scan.scannedAt().toString());
        json.writeStringProperty("parcel", scan.parcel());
        writeIfPresent(json, "shipper", scan.shipper());
        writeIfPresent(json, "consignee", scan.consignee());
        writeIfPresent(json, "origin", scan.origin());
        writeIfPresent(json, "destination", scan.destination());
        writeIfPresent(json, "hs_code", scan.hsCode());
        writeIfPresent(json, "un_number", scan.unNumber());
        writeIfPresent(json, "description", scan.description());
        if (scan.weightG() != null) {
            json.writeNumberProperty("weight_g", scan.weightG());
        }
        if (scan.valueCents() != null) {
            json.writeNumberProperty("value_cents", scan.valueCents());
        }
        if (scan.costFactor() != null) {
            json.writeNumberProperty("cost_factor", scan.costFactor());
        }
        json.writeEndObject();
    }

    private static void writeIfPresent(JsonGenerator json, String field, @Nullable String value) {
        if (value != null) {
            json.writeStringProperty(field, value);
        }
    }
}
