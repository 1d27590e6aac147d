package io.shunt.http;

import io.shunt.api.ErrorCode;
import io.shunt.api.FailedRow;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallRequest;
import io.shunt.api.ResultRow;
import io.shunt.api.ScreenRequest;
import io.shunt.api.ShuntException;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.protocol.codec.EncodedRows;
import io.shunt.protocol.codec.ScanCodec;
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

    private static final String HOME_HEADER = "Shunt-Home";
    private static final int MAX_SAMPLED_ROW_COUNT = 32;
    private static final int RULE_ID_OVERHEAD_BYTES = 48;

    /** Decoding longer rows would stall the event loop. They count as encoded, and the longest also as decoded. */
    private static final int MAX_SAMPLED_ROW_BYTES = 16 << 10;

    private static final int MIN_ENCODED_RULE_ID_BYTES = 3;

    private QueryRoutes() {}

    static List<Route> createRoutes(Backend backend) {
        return List.of(
                Route.createPost(SCREEN_PATH, TokenRole.CONTROLLER, exchange -> screenScans(exchange, backend)),
                Route.createPost(SWEEP_PATH, TokenRole.CONTROLLER, QueryRoutes::sweepScans),
                Route.createPost(RECALL_PATH, TokenRole.CONTROLLER, QueryRoutes::recallScans),
                Route.createPost("/v1/scans", TokenRole.CONTROLLER, QueryRoutes::storeScans));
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

    /** Weighs a sample of the rows, because a result can have millions and decodes each when it is read. */
    private static long estimateHeldBytes(QueryResult result) {
        List<ResultRow> rows = result.rows();
        int stride = Math.max(1, rows.size() / MAX_SAMPLED_ROW_COUNT);
        long bytes = 0;
        long decodedBytes = 0;
        for (int index = 0; index < rows.size(); index += stride) {
            int encodedBytes = rows instanceof EncodedRows encodedRows
                    ? encodedRows.getEncodedRow(index).size()
                    : 0;
            if (encodedBytes > MAX_SAMPLED_ROW_BYTES) {
                bytes += (long) encodedBytes * stride;
                long maxRuleIdCount = Math.min(encodedBytes / MIN_ENCODED_RULE_ID_BYTES, Limits.MAX_RULE_COUNT);
                decodedBytes = Math.max(decodedBytes, encodedBytes + RULE_ID_OVERHEAD_BYTES * maxRuleIdCount);
                continue;
            }
            ResultRow row = rows.get(index);
            long rowBytes = (long) Reply.ESTIMATED_ITEM_BYTES
                    + row.id().length()
                    + row.parcel().length()
                    + (row.scan() == null ? 0 : ScanCodec.encode(row.scan()).size());
            for (String ruleId : row.ruleIds()) {
                rowBytes += RULE_ID_OVERHEAD_BYTES + ruleId.length();
            }
            bytes += rowBytes * stride;
        }
        for (FailedRow row : result.failedRows()) {
            bytes += (long) Reply.ESTIMATED_ITEM_BYTES
                    + row.id().length()
                    + row.parcel().length()
                    + row.message().length();
        }
        return bytes + decodedBytes;
    }
}
