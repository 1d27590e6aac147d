package io.shunt.bench.http;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.api.Verdict;
import io.shunt.json.JsonOutput;
import io.shunt.json.ScanJson;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The caller's side of the HTTP API's bodies, for the queries that a workload can send. */
final class QueryJson {
    private QueryJson() {}

    static byte[] encodeRequest(long deadlineNanos, Consumer<JsonGenerator> fieldWriter) {
        var body = new ByteArrayOutputStream();
        try (JsonGenerator json = JsonOutput.createGenerator(body)) {
            json.writeStartObject();
            json.writeNumberProperty("deadline_ms", (double) deadlineNanos / 1e6);
            fieldWriter.accept(json);
            json.writeEndObject();
        }
        return body.toByteArray();
    }

    static void writeScans(JsonGenerator json, List<Scan> scans) {
        JsonOutput.writeArray(json, "scans", scans, ScanJson::write);
    }

    static void writeSweep(JsonGenerator json, SweepRequest request) {
        json.writeStringProperty("from", request.from().toString());
        json.writeStringProperty("to", request.to().toString());
        JsonOutput.writeStrings(json, "stations", Objects.requireNonNull(request.stations()));
        json.writeStringProperty("include", request.includeAll() ? "all" : "flagged");
        if (request.where() != null) {
            json.writeObjectPropertyStart("where");
            json.writeNumberProperty(
                    "max_weight_g", Objects.requireNonNull(request.where().maxWeightG()));
            json.writeEndObject();
        }
    }

    /** Returns the body of a successful response, and throws the {@link ShuntException} of any other. */
    static JsonNode parseResponse(HttpEndpoint.Response response) {
        JsonNode body = JsonMapper.shared().readTree(response.body());
        if (response.isOk()) {
            return body;
        }
        JsonNode error = body.required("error");
        throw new ShuntException(
                ErrorCode.valueOf(error.required("code").stringValue()),
                error.required("message").stringValue());
    }

    static QueryResult readResult(JsonNode body) {
        return new QueryResult(
                body.required("query_id").stringValue(),
                body.required("rule_version").longValue(),
                body.required("row_count").longValue(),
                body.required("replan_count").intValue(),
                readMap(body.required("verdict_counts"), QueryJson::parseVerdict, JsonNode::longValue),
                readMap(body.required("rule_counts"), Function.identity(), JsonNode::longValue),
                body.required("rows").valueStream().map(QueryJson::readRow).toList(),
                /* explanation= */ null,
                body.path("scorer_digest").asString(""),
                /* failedRows= */ List.of());
    }

    private static ResultRow readRow(JsonNode row) {
        String key = row.required("row_key").stringValue();
        return new ResultRow(
                new RowKey(
                        HexFormat.fromHexDigitsToLong(key, 0, 16),
                        HexFormat.fromHexDigitsToLong(key, 16, key.length())),
                row.required("station").stringValue(),
                row.required("id").stringValue(),
                row.required("parcel").stringValue(),
                parseVerdict(row.required("verdict").stringValue()),
                row.required("rule_ids")
                        .valueStream()
                        .map(JsonNode::stringValue)
                        .toList(),
                readMap(row.required("scores"), Function.identity(), JsonNode::intValue),
                /* scan= */ null,
                /* previousVerdict= */ null,
                row.path("shadow_rule_ids")
                        .valueStream()
                        .map(JsonNode::stringValue)
                        .toList(),
                row.path("shadow_truncated").asBoolean(false),
                /* matches= */ List.of());
    }

    private static Verdict parseVerdict(String text) {
        return Verdict.valueOf(text.toUpperCase(Locale.ROOT));
    }

    private static <K, V> Map<K, V> readMap(
            JsonNode object, Function<String, K> parseKey, Function<JsonNode, V> readValue) {
        return object.propertyStream()
                .collect(Collectors.toMap(
                        field -> parseKey.apply(field.getKey()), field -> readValue.apply(field.getValue())));
    }
}
