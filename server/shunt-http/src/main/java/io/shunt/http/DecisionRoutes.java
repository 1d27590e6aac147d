package io.shunt.http;

import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.json.DecisionJson;
import io.shunt.json.Rfc3339;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A parcel's past decisions. */
final class DecisionRoutes {
    private DecisionRoutes() {}

    static List<Route> createRoutes() {
        return List.of(
                Route.createGet("/v1/decisions", DecisionRoutes::findDecisions, "parcel", "from", "deadline_ms"));
    }

    private static CompletableFuture<Reply> findDecisions(Exchange exchange) {
        String parcel = exchange.findParameter("parcel");
        if (parcel == null) {
            throw ShuntException.invalidArgument("parcel is required");
        }
        String fromText = exchange.findParameter("from");
        Instant from = fromText == null ? null : Rfc3339.parseTime(fromText);
        if (fromText != null && from == null) {
            throw ShuntException.invalidArgument("from=\"" + fromText + "\", expected an RFC 3339 time");
        }
        Long deadlineMillis = exchange.findIntegerParameter("deadline_ms", 1, Limits.MAX_DEADLINE.toMillis());
        Duration deadline = deadlineMillis == null ? RequestJson.DEFAULT_DEADLINE : Duration.ofMillis(deadlineMillis);
        return exchange.call(client -> client.findDecisions(parcel, from, deadline))
                .thenApply(history -> Reply.ofList(
                        json -> DecisionJson.writeCoverageFields(json, history),
                        "decisions",
                        history.decisions(),
                        DecisionJson::writeDecision));
    }
}
