package io.shunt.http;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.wire.Failure;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/**
 * An HTTP response whose body is produced in parts, as the caller reads it.
 *
 * @param heldBytes an estimate of the heap that the body holds until it is written
 * @param deadlineNanos the {@link System#nanoTime} after which the reply is replaced by {@code DEADLINE_EXCEEDED}
 * @param failure the code and message of an error response
 */
record Reply(
        int status,
        String contentType,
        Map<String, String> headers,
        long heldBytes,
        @Nullable Long deadlineNanos,
        @Nullable Failure failure,
        Body body) {
    static final String JSON_TYPE = "application/json";

    static final int ESTIMATED_ITEM_BYTES = 100;

    private static final Logger LOG = LoggerFactory.getLogger(Reply.class);
    static final int ITEMS_PER_PART = 64;

    @FunctionalInterface
    interface Body {
        /** Returns a function that writes the next part to {@code target}, and returns whether more parts follow. */
        BooleanSupplier open(OutputStream target);
    }

    Reply(String contentType, long heldBytes, @Nullable Long deadlineNanos, Body body) {
        this(200, contentType, Map.of(), heldBytes, deadlineNanos, null, body);
    }

    static Reply ofBytes(String contentType, byte[] content) {
        return new Reply(contentType, content.length, null, target -> () -> {
            try {
                target.write(content);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return false;
        });
    }

    /** Returns a JSON object with the fields that {@code fieldWriter} writes. */
    static Reply ofObject(Consumer<JsonGenerator> fieldWriter) {
        return new Reply(JSON_TYPE, 0, null, target -> () -> {
            try (JsonGenerator json = JsonOutput.createGenerator(target)) {
                json.writeStartObject();
                fieldWriter.accept(json);
                json.writeEndObject();
            }
            return false;
        });
    }

    /** Returns a JSON object with the fields that {@code fieldWriter} writes, and then an array of any length. */
    static <T> Reply ofList(
            Consumer<JsonGenerator> fieldWriter, String field, List<T> items, BiConsumer<JsonGenerator, T> itemWriter) {
        return ofItems(fieldWriter, field, items, HeapSizes.estimateBytes(items), itemWriter);
    }

    /** Like {@link #ofList}, for items that are decoded as they are written. */
    static <T> Reply ofItems(
            Consumer<JsonGenerator> fieldWriter,
            String field,
            Iterable<T> items,
            long heldBytes,
            BiConsumer<JsonGenerator, T> itemWriter) {
        return new Reply(JSON_TYPE, heldBytes, null, target -> {
            JsonGenerator json = JsonOutput.createGenerator(target);
            json.writeStartObject();
            fieldWriter.accept(json);
            json.writeArrayPropertyStart(field);
            Iterator<T> remainingItems = items.iterator();
            return () -> {
                // An item can have megabytes, so each is a part of its own.
                if (remainingItems.hasNext()) {
                    itemWriter.accept(json, remainingItems.next());
                }
                if (remainingItems.hasNext()) {
                    return true;
                }
                json.writeEndArray();
                json.writeEndObject();
                json.close();
                return false;
            };
        });
    }

    static Reply ofError(int status, String code, String message) {
        Map<String, String> headers = switch (status) {
            case 401 -> Map.of("WWW-Authenticate", "Bearer");
            case 429, 503 -> Map.of("Retry-After", "1");
            default -> Map.of();
        };
        Failure failure = Failure.newBuilder().setCode(code).setMessage(message).build();
        return new Reply(status, JSON_TYPE, headers, 0, null, failure, createErrorBody(failure, _ -> {}));
    }

    /** A query's id is both in the error and beside it, where a result has it too. */
    private static Body createErrorBody(Failure failure, Consumer<JsonGenerator> idWriter) {
        return ofObject(json -> {
                    json.writeObjectPropertyStart("error");
                    json.writeStringProperty("code", failure.getCode());
                    json.writeStringProperty("message", failure.getMessage());
                    idWriter.accept(json);
                    json.writeEndObject();
                    idWriter.accept(json);
                })
                .body();
    }

    static Reply ofError(ErrorCode code, String message) {
        return ofError(code.getHttpStatus(), code.name(), message);
    }

    static Reply ofFailure(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return ofFailure(failure.getCause());
        }
        if (failure instanceof ShuntException refusal) {
            return ofError(refusal.getCode(), refusal.getMessage());
        }
        LOG.error("An HTTP request failed", failure);
        return ofError(ErrorCode.INTERNAL, "the server failed; its log has the cause");
    }

    Reply withHeaders(Map<String, String> newHeaders) {
        return new Reply(status, contentType, newHeaders, heldBytes, deadlineNanos, failure, body);
    }

    /** Returns this reply for a body whose other fields hold {@code items}. */
    Reply withHeldItems(Collection<?> items) {
        return new Reply(
                status, contentType, headers, heldBytes + HeapSizes.estimateBytes(items), deadlineNanos, failure, body);
    }

    /** Returns this reply for a body that all its readers share. */
    Reply withoutHeldBytes() {
        return new Reply(status, contentType, headers, 0, deadlineNanos, failure, body);
    }

    /** Adds {@code queryId} to an error. A result has it already. */
    Reply withQueryId(long queryId) {
        if (failure == null) {
            return this;
        }
        String text = HexFormat.of().toHexDigits(queryId);
        return new Reply(
                status,
                contentType,
                headers,
                0,
                null,
                failure,
                createErrorBody(failure, json -> json.writeStringProperty("query_id", text)));
    }
}
