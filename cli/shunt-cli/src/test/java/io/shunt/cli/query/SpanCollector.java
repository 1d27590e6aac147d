package io.shunt.cli.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Receives traces over OTLP/HTTP. The field numbers are those of OTLP's trace.proto and common.proto. */
final class SpanCollector implements AutoCloseable {
    /** Ids are hexadecimal. An attribute that is not a string has an empty value. */
    record Span(
            String instanceId,
            String traceId,
            String id,
            String parentId,
            String name,
            Map<String, String> attributes,
            List<String> eventNames) {}

    private final List<Span> spans = new CopyOnWriteArrayList<>();
    private final HttpServer server;

    SpanCollector() {
        try {
            server = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0, "/v1/traces", exchange -> {
                        try (exchange) {
                            readFields(ByteString.readFrom(exchange.getRequestBody()), 1)
                                    .forEach(this::addResourceSpans);
                            exchange.sendResponseHeaders(200, -1);
                        }
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    List<Span> findSpans(Predicate<Span> filter) {
        return spans.stream().filter(filter).toList();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void addResourceSpans(ByteString resourceSpans) {
        String instanceId = readAttributes(readField(resourceSpans, 1), 1).get("service.instance.id");
        spans.addAll(readFields(resourceSpans, 2).stream()
                .flatMap(scopeSpans -> readFields(scopeSpans, 2).stream())
                .map(span -> new Span(
                        instanceId,
                        readId(span, 1),
                        readId(span, 2),
                        readId(span, 4),
                        readField(span, 5).toStringUtf8(),
                        readAttributes(span, 9),
                        readFields(span, 11).stream()
                                .map(event -> readField(event, 2).toStringUtf8())
                                .toList()))
                .toList());
    }

    private static Map<String, String> readAttributes(ByteString message, int fieldNumber) {
        return readFields(message, fieldNumber).stream()
                .collect(Collectors.toMap(
                        attribute -> readField(attribute, 1).toStringUtf8(),
                        attribute -> readField(readField(attribute, 2), 1).toStringUtf8()));
    }

    private static String readId(ByteString message, int fieldNumber) {
        return HexFormat.of().formatHex(readField(message, fieldNumber).toByteArray());
    }

    private static ByteString readField(ByteString message, int fieldNumber) {
        return readFields(message, fieldNumber).stream().findFirst().orElse(ByteString.EMPTY);
    }

    private static List<ByteString> readFields(ByteString message, int fieldNumber) {
        try {
            return UnknownFieldSet.parseFrom(message).getField(fieldNumber).getLengthDelimitedList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
