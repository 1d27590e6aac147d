package io.shunt.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.shunt.api.Limits;
import io.shunt.api.Proposal;
import io.shunt.api.RuleChange;
import io.shunt.api.ShuntException;
import io.shunt.json.ProposalJson;
import io.shunt.json.Rfc3339;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proposing, reviewing, approving and rejecting rule changes. {@link RuleRoutes} serves a proposal's diff. */
final class ProposalRoutes {
    private static final String PATH = "/v1/rules/proposals";
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PREVIEW_TIMEOUT = Duration.ofSeconds(30);

    private record Decision(@Nullable String idempotencyKey, String reason) {}

    private ProposalRoutes() {}

    static List<Route> createRoutes() {
        return List.of(
                Route.createGet(PATH, ProposalRoutes::listProposals, "state"),
                Route.createPost(PATH, TokenRole.ANALYST, ProposalRoutes::proposeChange),
                Route.createGet(PATH + "/{proposal_id}/preview", ProposalRoutes::previewEffect, "from"),
                Route.createPost(PATH + "/{proposal_id}/approve", TokenRole.ANALYST, ProposalRoutes::approveProposal),
                Route.createPost(PATH + "/{proposal_id}/reject", TokenRole.ANALYST, ProposalRoutes::rejectProposal));
    }

    static long getProposalId(Exchange exchange) {
        return requireNonNull(exchange.findIntegerParameter("proposal_id", 1, Long.MAX_VALUE));
    }

    private static CompletableFuture<Reply> proposeChange(Exchange exchange) {
        Duration timeout = RuleRoutes.getChangeTimeout(exchange);
        RequestJson.ScheduledChange body =
                exchange.readBody(input -> RequestJson.readChange(input, /* isProposal= */ true));
        RuleChange change = RuleRoutes.addIdempotencyKey(body.change(), exchange);
        return exchange.call(client -> client.getProposals().proposeChange(change, body.activateAt(), timeout))
                .thenApply(proposal -> Reply.ofObject(json -> json.writeNumberProperty("proposal_id", proposal.id())));
    }

    /** The time that an approval takes depends on the size of the proposal, which is unknown here. */
    private static CompletableFuture<Reply> approveProposal(Exchange exchange) {
        long id = getProposalId(exchange);
        Decision decision = readDecision(exchange, /* takesReason= */ false);
        return exchange.call(client ->
                        client.getProposals().approveProposal(id, decision.idempotencyKey(), Limits.MAX_DEADLINE))
                .thenApply(ProposalRoutes::createOutcomeReply);
    }

    private static CompletableFuture<Reply> rejectProposal(Exchange exchange) {
        long id = getProposalId(exchange);
        Decision decision = readDecision(exchange, /* takesReason= */ true);
        return exchange.call(client ->
                        client.getProposals().rejectProposal(id, decision.reason(), decision.idempotencyKey(), TIMEOUT))
                .thenApply(ProposalRoutes::createOutcomeReply);
    }

    private static Reply createOutcomeReply(Proposal proposal) {
        Long version = proposal.version();
        return Reply.ofObject(json -> {
            if (version != null) {
                json.writeNumberProperty("version", version.longValue());
            } else {
                json.writeStringProperty("state", ProposalJson.formatState(proposal.state()));
            }
        });
    }

    /** The body is optional, and a generated client sends null in its place. */
    private static Decision readDecision(Exchange exchange, boolean takesReason) {
        if (exchange.getBody().isEmpty()) {
            return new Decision(exchange.findIdempotencyKey(), "");
        }
        return exchange.readBody(input -> {
            String key = null;
            String reason = null;
            if (input.isNull()) {
                return new Decision(exchange.findIdempotencyKey(), "");
            }
            input.beginObject();
            for (String field = input.nextField(); field != null; field = input.nextField()) {
                if (field.equals("idempotency_key")) {
                    key = input.readText();
                } else if (field.equals("reason") && takesReason) {
                    reason = input.readString();
                } else {
                    throw input.createUnknownFieldError();
                }
            }
            return new Decision(key != null ? key : exchange.findIdempotencyKey(), requireNonNullElse(reason, ""));
        });
    }

    private static CompletableFuture<Reply> listProposals(Exchange exchange) {
        String names = exchange.findParameter("state");
        Set<Proposal.State> states = names == null
                ? Set.of()
                : Stream.of(names.split(",", -1))
                        .map(ProposalRoutes::parseState)
                        .collect(Collectors.toSet());
        return exchange.call(client -> client.getProposals().listProposals(states, TIMEOUT))
                .thenApply(proposals -> Reply.ofList(_ -> {}, "proposals", proposals, ProposalJson::writeProposal));
    }

    private static Proposal.State parseState(String name) {
        List<String> names = Stream.of(Proposal.State.values())
                .map(ProposalJson::formatState)
                .toList();
        if (!names.contains(name)) {
            throw ShuntException.invalidArgument("state=\"%s\", expected some of %s".formatted(name, names));
        }
        return Proposal.State.valueOf(name.toUpperCase(Locale.ROOT));
    }

    private static CompletableFuture<Reply> previewEffect(Exchange exchange) {
        long id = getProposalId(exchange);
        String text = exchange.findParameter("from");
        Instant from = text == null ? null : Rfc3339.parseTime(text);
        if (text != null && from == null) {
            throw ShuntException.invalidArgument("from=\"%s\", expected an RFC 3339 time".formatted(text));
        }
        long deadlineNanos = exchange.getArrivalNanos() + PREVIEW_TIMEOUT.toNanos();
        return exchange.call(client -> client.getProposals().previewEffect(id, from, PREVIEW_TIMEOUT))
                .thenApply(result -> QueryRoutes.createReply(result, null, deadlineNanos));
    }
}
