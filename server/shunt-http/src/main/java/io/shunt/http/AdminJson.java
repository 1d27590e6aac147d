package io.shunt.http;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.shunt.json.ResultJson;
import io.shunt.protocol.codec.TraceCodec;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.QueryRecord;
import io.shunt.protocol.wire.QueryTrace;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/**
 * The JSON form of the status, trace, history and topology messages. It keeps their field names, writes 64-bit integers
 * as numbers and enum values in lower case, and omits byte strings and absent optional fields.
 */
public final class AdminJson {
    private AdminJson() {}

    public static void writeMessage(JsonGenerator json, Message message) {
        json.writeStartObject();
        message.getDescriptorForType().getFields().forEach(field -> writeField(json, message, field));
        json.writeEndObject();
    }

    /** Writes every field of a status except {@code nodes} into the current object. */
    static void writeStatusFields(JsonGenerator json, FleetStatus status) {
        FleetStatus.getDescriptor().getFields().stream()
                .filter(field -> field.getNumber() != FleetStatus.NODES_FIELD_NUMBER)
                .forEach(field -> writeField(json, status, field));
    }

    static void writeQueryRecord(JsonGenerator json, QueryRecord record) {
        json.writeStartObject();
        json.writeStringProperty("query_id", HexFormat.of().toHexDigits(record.getQueryId()));
        QueryRecord.getDescriptor().getFields().stream()
                .filter(field -> field.getNumber() != QueryRecord.QUERY_ID_FIELD_NUMBER)
                .forEach(field -> writeField(json, record, field));
        if (!record.getTrace().isEmpty()) {
            json.writeName("explain");
            try {
                ResultJson.writeExplanation(json, TraceCodec.decode(QueryTrace.parseFrom(record.getTrace())));
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }
        json.writeEndObject();
    }

    private static void writeField(JsonGenerator json, Message message, FieldDescriptor field) {
        if (field.getType() != FieldDescriptor.Type.BYTES && (!field.hasPresence() || message.hasField(field))) {
            json.writeName(field.getName());
            writeValue(json, message.getField(field));
        }
    }

    private static void writeValue(JsonGenerator json, Object value) {
        switch (value) {
            case String text -> json.writeString(text);
            case Boolean flag -> json.writeBoolean(flag);
            case Double number -> json.writeNumber(Math.round(number * 1000) / 1000.0);
            case Number number -> json.writeNumber(number.longValue());
            case EnumValueDescriptor constant ->
                json.writeString(constant.getName().toLowerCase(Locale.ROOT));
            case Message message -> writeMessage(json, message);
            case List<?> items -> {
                json.writeStartArray();
                items.forEach(item -> writeValue(json, item));
                json.writeEndArray();
            }
            default -> throw new IllegalArgumentException("no JSON form for type=" + value.getClass());
        }
    }
}
