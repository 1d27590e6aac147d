package io.shunt.http;

import com.google.protobuf.ByteString;
import io.shunt.api.ScorerVersionStatus;
import io.shunt.api.ShuntException;
import io.shunt.client.WireClient;
import io.shunt.json.JsonInput;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.codec.PackageChunks;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.PackageChunk;
import io.shunt.protocol.wire.TokenRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;

/** The rollout of scorers. */
final class ScorerRoutes {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(60);

    private record Selection(String digest, boolean allowsPartial) {}

    private ScorerRoutes() {}

    static List<Route> createRoutes() {
        return List.of(
                Route.createGet("/v1/scorers", ScorerRoutes::listVersions),
                Route.createPost(
                        "/v1/scorers/publish",
                        TokenRole.OPERATOR,
                        ScorerRoutes::publishVersion,
                        "sha256",
                        "byte_count",
                        "offset"),
                Route.createPost("/v1/scorers/activate", TokenRole.OPERATOR, ScorerRoutes::activateVersion),
                Route.createPost("/v1/scorers/remove", TokenRole.OPERATOR, ScorerRoutes::removeVersion));
    }

    private static CompletableFuture<Reply> listVersions(Exchange exchange) {
        return exchange.call(client -> client.getAdmin().getScorers().listVersions(TIMEOUT))
                .thenApply(versions -> Reply.ofList(_ -> {}, "versions", versions, ScorerRoutes::writeVersion));
    }

    private static void writeVersion(JsonGenerator json, ScorerVersionStatus version) {
        json.writeStartObject();
        json.writeStringProperty("digest", version.digest());
        JsonOutput.writeArray(json, "names", version.names(), JsonGenerator::writeString);
        JsonOutput.writeArray(json, "on_demand_names", version.onDemandNames(), JsonGenerator::writeString);
        json.writeBooleanProperty("active", version.active());
        json.writeBooleanProperty("published", version.published());
        json.writeBooleanProperty("kept", version.kept());
        JsonOutput.writeArray(json, "holding_workers", version.holdingWorkerIds(), JsonGenerator::writeString);
        JsonOutput.writeArray(json, "lacking_workers", version.lackingWorkerIds(), JsonGenerator::writeString);
        json.writeObjectPropertyStart("errors");
        version.errorByWorkerId().forEach(json::writeStringProperty);
        json.writeEndObject();
        json.writeEndObject();
    }

    private static CompletableFuture<Reply> publishVersion(Exchange exchange) {
        PackageChunk part = readPart(exchange);
        return exchange.call(client -> WireClient.of(client).uploadScorerPart(part, UPLOAD_TIMEOUT))
                .thenApply(status -> Reply.ofObject(json -> {
                    json.writeNumberProperty("stored_byte_count", status.getStoredByteCount());
                    if (status.hasVersion()) {
                        json.writeStringProperty(
                                "digest",
                                KeptScorerVersions.formatDigest(
                                        status.getVersion().getDigest()));
                    }
                }));
    }

    /** Without parameters, the body is a whole package. */
    private static PackageChunk readPart(Exchange exchange) {
        ByteString data;
        try {
            data = ByteString.readFrom(exchange.getBody().openStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        String sha256 = exchange.findParameter("sha256");
        Long declaredBytes = exchange.findIntegerParameter("byte_count", 1, Long.MAX_VALUE);
        long offset = Objects.requireNonNullElse(exchange.findIntegerParameter("offset", 0, Long.MAX_VALUE), 0L);
        long byteCount = Objects.requireNonNullElse(declaredBytes, (long) data.size());
        PackageChunks.checkPackageSize(byteCount);
        if (offset > byteCount - data.size()) {
            throw ShuntException.invalidArgument("the body has %d bytes at offset=%d, which exceeds byte_count=%d"
                    .formatted(data.size(), offset, byteCount));
        }
        if (sha256 == null ? data.size() < byteCount : !sha256.matches("[0-9a-fA-F]{64}")) {
            throw ShuntException.invalidArgument(
                    "sha256 must have the 64 hexadecimal digits of the whole package's hash");
        }
        return PackageChunk.newBuilder()
                .setSha256(
                        sha256 == null
                                ? Sha256.hash(data)
                                : ByteString.copyFrom(HexFormat.of().parseHex(sha256)))
                .setByteCount(byteCount)
                .setOffset(offset)
                .setData(data)
                .build();
    }

    private static CompletableFuture<Reply> activateVersion(Exchange exchange) {
        Selection selection = exchange.readBody(input -> readSelection(input, /* takesAllowPartial= */ true));
        return exchange.call(client -> client.getAdmin()
                        .getScorers()
                        .activateVersion(selection.digest(), selection.allowsPartial(), TIMEOUT))
                .thenApply(ScorerRoutes::createEpochReply);
    }

    private static CompletableFuture<Reply> removeVersion(Exchange exchange) {
        Selection selection = exchange.readBody(input -> readSelection(input, /* takesAllowPartial= */ false));
        return exchange.call(client -> client.getAdmin().getScorers().removeVersion(selection.digest(), TIMEOUT))
                .thenApply(ScorerRoutes::createEpochReply);
    }

    private static Reply createEpochReply(long epoch) {
        return Reply.ofObject(json -> json.writeNumberProperty("epoch", epoch));
    }

    private static Selection readSelection(JsonInput input, boolean takesAllowPartial) {
        String digest = null;
        boolean allowsPartial = false;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            if (field.equals("digest")) {
                digest = input.readText();
            } else if (field.equals("allow_partial") && takesAllowPartial) {
                allowsPartial = input.readBoolean();
            } else {
                throw input.createUnknownFieldError();
            }
        }
        return new Selection(input.requireField("digest", digest), allowsPartial);
    }
}
