package io.shunt.workload.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON files of a run, whose fields are the components of records in snake case. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    private Json() {}

    public static void write(Path file, Record value) throws IOException {
        Files.writeString(file, MAPPER.writeValueAsString(value) + "\n");
    }

    /** Also reads the reports of 0.2.0 and 0.3.0, which lack {@code reuse}, and those up to 0.5.0, which lack {@code time_profiles}. */
    public static <T extends Record> T read(Path file, Class<T> type) throws IOException {
        try {
            JsonNode tree = MAPPER.readTree(Files.readAllBytes(file));
            if (!(tree instanceof ObjectNode object)) {
                throw new IOException(file + " is not a valid " + type.getSimpleName() + ": expected a JSON object");
            }
            if (type == Report.class && object.path("format_version").asInt(0) == 2) {
                object.put("format_version", Report.FORMAT_VERSION)
                        .set("reuse", MAPPER.valueToTree(Report.Reuse.UNMEASURED));
            }
            if (type == Report.class && !object.has("time_profiles")) {
                object.putArray("time_profiles");
            }
            return MAPPER.treeToValue(object, type);
        } catch (JacksonException e) {
            throw new IOException(file + " is not a valid " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
        }
    }
}
