package io.shunt.http;

import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.protocol.codec.EncodedRows;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Screening, sweeping, recalling and storing scans. */
final class QueryRoutes {
    static final String SCREEN_PATH = "/v1/screen";
    static final String SWEEP_PATH = "/v1/sweep";
    static final String RECALL_PATH = "/v1/recall";

    private static final String STORE_PATH = "/v1/scans";
    private static final String HOME_HEADER = "Shunt-Home";
    private static final int MAX_SAMPLED_ROW_COUNT = 32;
    private static final int RULE_ID_OVERHEAD_BYTES = 48;

    /** The decoded form of a shorter row is negligible. */
    private static final int MAX_SMALL_ROW_BYTES = 16 << 10;

    private static final int MIN_ENCODED_RULE_ID_BYTES = 3;

    private QueryRoutes() {}

    static List<Route> createRoutes(Backend backend) {
        return List.of(
                Route.createPost(SCREEN_PATH, TokenRole.CONTROLLER, exchange -> screenScans(exchange, backend)),
                Route.createPost(SWEEP_PATH, TokenRole.CONTROLLER, QueryRoutes::sweepScans),
                Route.createPost(RECALL_PATH, TokenRole.CONTROLLER, QueryRoutes::recallScans),
                Route.createPost(STORE_PATH, TokenRole.CONTROLLER, QueryRoutes::storeScans));
    }

    static boolean takesScans(Route route) {
        return route.path().equals(SCREEN_PATH) || route.path().equals(STORE_PATH);
    }

    private static CompletableFuture<Reply> screenScans(Exchange exchange, Backend backend) {
        ScreenRequest request = exchange.readBody(input -> RequestJson.readScans(input, /* isQuery= */ true));
        long deadlineNanos = exchange.getArrivalNanos() + request.deadline().toNanos();
        CompletableFuture<ScreenResult> screen =
                exchange.call(client -> client.screen(request, exchange.getArrivalNanos(), exchange.getQueryId()));
        // Directly after the screen, so that one wake-up of the event loop serves both.
        CompletableFuture<Optional<String>> homeUrl = request.scans().isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : backend.findHomeUrl(request.scans().getFirst().station());
        return screen.thenCompose(screened -> {
                    Reply reply = createReply(screened.result(), screened.stored(), deadlineNanos);
                    return screened.stored()
                            ? CompletableFuture.completedFuture(reply)
                            : backend.keepUnconfirmedScans(request.scans(), screened.storeOutcome(), deadlineNanos)
                                    .thenApply(_ -> reply);
                })
                .thenCombine(
                        homeUrl,
                        (reply, url) -> url.map(value -> reply.withHeaders(Map.of(HOME_HEADER, value)))
                                .orElse(reply));
    }

    private static CompletableFuture<Reply> sweepScans(Exchange exchange) {
        SweepRequest request = exchange.readBody(RequestJson::readSweep);
        long deadlineNanos = exchange.getArrivalNanos() + request.deadline().toNanos();
        return exchange.call(client -> client.sweep(request, exchange.getArrivalNanos(), exchange.getQueryId()))
                .thenApply(result -> createReply(result, null, deadlineNanos));
    }

    private static CompletableFuture<Reply> recallScans(Exchange exchange) {
        RecallRequest request = exchange.readBody(RequestJson::readRecall);
        long deadlineNanos = exchange.getArrivalNanos() + request.deadline().toNanos();
        return exchange.call(client -> client.recall(request, exchange.getArrivalNanos(), exchange.getQueryId()))
                .thenApply(result -> createReply(result, null, deadlineNanos));
    }

    private static CompletableFuture<Reply> storeScans(Exchange exchange) {
        ScreenRequest request = exchange.readBody(input -> RequestJson.readScans(input, /* isQuery= */ false));
        Duration remaining = request.deadline().minusNanos(System.nanoTime() - exchange.getArrivalNanos());
        if (!remaining.isPositive()) {
            throw new ShuntException(
                    ErrorCode.DEADLINE_EXCEEDED, "cause=transfer: the deadline passed while the request was read");
        }
        return exchange.call(client -> client.store(request.scans(), remaining))
                .thenApply(_ -> Reply.ofObject(json -> json.writeBooleanProperty("stored", true)));
    }

    static Reply createReply(QueryResult result, @Nullable Boolean stored, long deadlineNanos) {
        return new Reply(
                Reply.JSON_TYPE,
                estimateHeldBytes(result),
                deadlineNanos,
                target -> new ResultWriter(result, stored, target)::writePart);
    }

    /** The rows stay encoded, and at most one is decoded at a time. A sample finds the longest, because a result can have millions. */
    private static long estimateHeldBytes(QueryResult result) {
        int rowCount = result.rows().size();
        EncodedRows rows = (EncodedRows) result.rows();
        long maxRowBytes = 0;
        for (int index = 0; index < rowCount; index += Math.max(1, rowCount / MAX_SAMPLED_ROW_COUNT)) {
            maxRowBytes = Math.max(maxRowBytes, rows.getEncodedRow(index).size());
        }
        long maxRuleIdCount = Math.min(maxRowBytes / MIN_ENCODED_RULE_ID_BYTES, Limits.MAX_RULE_COUNT);
        long decodedBytes =
                maxRowBytes <= MAX_SMALL_ROW_BYTES ? 0 : maxRowBytes + RULE_ID_OVERHEAD_BYTES * maxRuleIdCount;
        long bytes = rows.getEncodedBytes() + (long) Reply.ESTIMATED_ITEM_BYTES * rowCount;
        for (FailedRow row : result.failedRows()) {
            bytes += (long) Reply.ESTIMATED_ITEM_BYTES
                    + row.id().length()
                    + row.parcel().length()
                    + row.message().length();
        }
        return bytes + decodedBytes;
    }
}
