package io.shunt.protocol.codec;

import com.google.protobuf.Message;
import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.Request;
import java.util.List;

/**
 * Refuses a query or change that uses a feature of a later release, with {@code INVALID_ARGUMENT}. Ignoring the field would
 * answer another question, or make another change, than the caller asked for.
 */
public final class UnknownFields {
    private UnknownFields() {}

    /** Checks the query of {@code request}, without reflection. The fields of {@code request} itself are hints. */
    public static void checkQuery(Request request) {
        if (request.hasSweep()) {
            checkOwnFields(request.getSweep());
            checkOwnFields(request.getSweep().getWhere());
            checkOwnFields(request.getSweep().getRecall());
        } else {
            checkOwnFields(request.hasScreen() ? request.getScreen() : request.getStore());
        }
    }

    /** Checks {@code message} and every message in it. */
    public static void checkAllFields(Message message) {
        checkOwnFields(message);
        for (Object value : message.getAllFields().values()) {
            for (Object element : value instanceof List<?> elements ? elements : List.of(value)) {
                if (element instanceof Message child) {
                    checkAllFields(child);
                }
            }
        }
    }

    private static void checkOwnFields(Message message) {
        if (!message.getUnknownFields().isEmpty()) {
            throw ShuntException.invalidArgument(
                    "%s has the fields %s of a later release; upgrade every node, and run: shunt cluster finalize-upgrade"
                            .formatted(
                                    message.getDescriptorForType().getName(),
                                    message.getUnknownFields().asMap().keySet()));
        }
    }
}
