package io.shunt.http;

import com.google.protobuf.ByteString;
import io.shunt.api.Decision;
import io.shunt.api.DecisionFeedRequest;
import io.shunt.api.DecisionPage;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.client.WireClient;
import io.shunt.json.DecisionJson;
import io.shunt.json.ResultJson;
import io.shunt.json.Rfc3339;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.FeedResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Past decisions, by parcel and as a feed. */
final class DecisionRoutes {
    static final String FEED_PATH = "/v1/decisions/feed";

    /** About the ratio of a parsed batch, of which a reply holds one, to its encoding. */
    private static final int PARSED_BYTES_PER_ENCODED_BYTE = 8;

    private DecisionRoutes() {}

    static List<Route> createRoutes() {
        return List.of(
                Route.createGet("/v1/decisions", DecisionRoutes::findDecisions, "parcel", "from", "deadline_ms"),
                Route.createGet("/v1/parcels/{parcel}", DecisionRoutes::findParcel, "from", "deadline_ms"),
                Route.createGet(
                        FEED_PATH, DecisionRoutes::readFeed, "cursor", "wait_ms", "verdict", "partition", "consumer"));
    }

    private static CompletableFuture<Reply> findDecisions(Exchange exchange) {
        String parcel = requireParcel(exchange);
        Instant from = findTime(exchange, "from");
        Duration deadline = getDeadline(exchange);
        return exchange.call(client -> client.findDecisions(parcel, from, deadline))
                .thenApply(history ->
                        createReply(json -> DecisionJson.writeCoverageFields(json, history), history.decisions()));
    }

    private static CompletableFuture<Reply> findParcel(Exchange exchange) {
        String parcel = requireParcel(exchange);
        Instant from = findTime(exchange, "from");
        Duration deadline = getDeadline(exchange);
        return exchange.call(client -> client.findParcel(parcel, from, deadline))
                .thenApply(history -> createReply(
                                json -> DecisionJson.writeScansAndGaps(json, history), history.decisions())
                        .withHeldItems(history.scans()));
    }

    private static CompletableFuture<Reply> readFeed(Exchange exchange) {
        Long waitMillis = exchange.findIntegerParameter("wait_ms", 0, DecisionFeedRequest.MAX_WAIT.toMillis());
        DecisionFeedRequest request = DecisionFeedRequest.fromStart()
                .withCursor(exchange.findParameter("cursor"))
                .withMaxWait(Duration.ofMillis(waitMillis == null ? 0 : waitMillis))
                .withVerdicts(parseVerdicts(exchange.findParameter("verdict")))
                .withPartition(Objects.requireNonNullElse(exchange.findParameter("partition"), "0/1"))
                .withConsumer(exchange.findParameter("consumer"));
        AdminRequest wireRequest = AdminRequest.newBuilder()
                .setFeed(DecisionCodec.encodeFeedRequest(request))
                .build();
        return exchange.call(client -> WireClient.of(client)
                        .callAdmin(wireRequest, RequestJson.DEFAULT_DEADLINE.plus(request.maxWait())))
                .thenApplyAsync(response -> createPageReply(response.getFeed()), exchange.getBulkExecutor());
    }

    /** The records stay encoded until they are written, because their objects would take ten times the heap and outlast a collection. */
    private static Reply createPageReply(FeedResponse response) {
        DecisionPage fields = DecisionCodec.decodePageFields(response);
        long maxBatchBytes = response.getBatchesList().stream()
                .mapToLong(ByteString::size)
                .max()
                .orElse(0);
        return Reply.ofItems(
                json -> DecisionJson.writePageFields(json, fields),
                "decisions",
                () -> DecisionCodec.iterateDecisions(response),
                response.getSerializedSize() + PARSED_BYTES_PER_ENCODED_BYTE * maxBatchBytes,
                DecisionJson::writeDecision);
    }

    private static Reply createReply(Consumer<JsonGenerator> fieldWriter, List<Decision> decisions) {
        return Reply.ofList(fieldWriter, "decisions", decisions, DecisionJson::writeDecision);
    }

    private static Set<Verdict> parseVerdicts(@Nullable String text) {
        Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
        for (String name : text == null ? new String[0] : text.split(",", -1)) {
            verdicts.add(Stream.of(Verdict.values())
                    .filter(verdict -> ResultJson.formatVerdict(verdict).equals(name))
                    .findFirst()
                    .orElseThrow(() -> ShuntException.invalidArgument(
                            "verdict=\"" + name + "\", expected clear, inspect or block")));
        }
        return verdicts;
    }

    private static String requireParcel(Exchange exchange) {
        String parcel = exchange.findParameter("parcel");
        if (parcel == null) {
            throw ShuntException.invalidArgument("parcel is required");
        }
        return parcel;
    }

    static @Nullable Instant findTime(Exchange exchange, String name) {
        String text = exchange.findParameter(name);
        Instant time = text == null ? null : Rfc3339.parseTime(text);
        if (text != null && time == null) {
            throw ShuntException.invalidArgument(name + "=\"" + text + "\", expected an RFC 3339 time");
        }
        return time;
    }

    static Duration getDeadline(Exchange exchange) {
        Long deadlineMillis = exchange.findIntegerParameter("deadline_ms", 1, Limits.MAX_DEADLINE.toMillis());
        return deadlineMillis == null ? RequestJson.DEFAULT_DEADLINE : Duration.ofMillis(deadlineMillis);
    }
}
