package io.shunt.json;

import java.io.OutputStream;
import java.io.StringWriter;
import java.io.Writer;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;

/** Creates generators of compact JSON, and writes the shapes that several formats share. */
public final class JsonOutput {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .rootValueSeparator("")
            .build();

    private JsonOutput() {}

    /** Returns a generator of UTF-8 that leaves {@code target} open when it is closed. */
    public static JsonGenerator createGenerator(OutputStream target) {
        return FACTORY.createGenerator(ObjectWriteContext.empty(), target);
    }

    /** Returns a generator that leaves {@code target} open when it is closed. */
    public static JsonGenerator createGenerator(Writer target) {
        return FACTORY.createGenerator(ObjectWriteContext.empty(), target);
    }

    /** Returns what {@code writer} writes, on one line. */
    public static String format(Consumer<JsonGenerator> writer) {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = createGenerator(text)) {
            writer.accept(json);
        }
        return text.toString();
    }

    public static <T> void writeArray(
            JsonGenerator json, String field, Iterable<T> items, BiConsumer<JsonGenerator, T> itemWriter) {
        json.writeArrayPropertyStart(field);
        for (T item : items) {
            itemWriter.accept(json, item);
        }
        json.writeEndArray();
    }

    public static void writeStrings(JsonGenerator json, String field, Iterable<String> items) {
        writeArray(json, field, items, JsonGenerator::writeString);
    }
}
