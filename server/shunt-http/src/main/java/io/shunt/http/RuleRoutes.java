package io.shunt.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ProposedChange;
import io.shunt.api.RecallJob;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleStatistics;
import io.shunt.api.ShuntException;
import io.shunt.client.WireClient;
import io.shunt.json.DecisionJson;
import io.shunt.json.JsonOutput;
import io.shunt.json.ProposalJson;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangePreview;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.RuleDelta;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.rules.RuleDiff;
import io.shunt.rules.RuleSearch;
import io.shunt.rules.format.RuleJson;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Changing, reading, searching and comparing rule versions. */
final class RuleRoutes {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Compiling a change takes time for each list item, however few rules hold them. */
    private static final long CHANGE_TIMEOUT_NANOS_PER_BYTE = 10_000;

    private static final int DEFAULT_LIMIT = 100;
    private static final int MAX_LIMIT = 1_000;
    private static final int MAX_CONCURRENT_VERSION_COUNT = 2;

    /** A version whose rules stay encoded until they are needed, because decoded rules take several times the memory. */
    private record EncodedRules(long version, String digest, List<ByteString> records) {
        List<Rule> decodeExcept(EncodedRules other) {
            Set<ByteString> excluded = new HashSet<>(other.records());
            return records.stream()
                    .filter(record -> !excluded.contains(record))
                    .map(CatalogCodec::decodeRule)
                    .toList();
        }
    }

    // The size of a version is unknown until it has arrived, so reads are bounded by count.
    private final Semaphore versionPermits = new Semaphore(MAX_CONCURRENT_VERSION_COUNT, /* fair= */ true);

    List<Route> createRoutes() {
        return List.of(
                Route.createPost("/v1/rules/changes", TokenRole.ANALYST, RuleRoutes::changeRules),
                Route.createPost("/v1/rules/preview", TokenRole.ANALYST, this::previewChange),
                Route.createGet("/v1/rules", this::getRules, "version"),
                Route.createGet("/v1/rules/search", this::searchRules, "text", "offset", "version", "limit"),
                Route.createGet("/v1/rules/statistics", this::getStatistics, "from", "to", "unmatched", "deadline_ms"),
                Route.createGet("/v1/rules/history", RuleRoutes::getHistory, "before_version", "limit"),
                Route.createGet("/v1/rules/proposals/{proposal_id}", this::getProposal, "offset", "limit"),
                Route.createGet("/v1/rules/diff", this::compareVersions, "from", "to", "limit"));
    }

    private static CompletableFuture<Reply> changeRules(Exchange exchange) {
        Duration timeout = getChangeTimeout(exchange);
        RuleChange change = addIdempotencyKey(exchange.readBody(RequestJson::readRuleChange), exchange);
        return exchange.call(client -> client.changeRules(change, timeout))
                .thenApply(version -> Reply.ofObject(json -> {
                    json.writeNumberProperty("version", version.longValue());
                    if (change.recall()) {
                        json.writeStringProperty("recall_id", RecallJob.formatIdOfChange(version));
                    }
                }));
    }

    /** The key in the body precedes that in the header. */
    static RuleChange addIdempotencyKey(RuleChange change, Exchange exchange) {
        return change.idempotencyKey() != null ? change : change.withIdempotencyKey(exchange.findIdempotencyKey());
    }

    private CompletableFuture<Reply> previewChange(Exchange exchange) {
        Duration timeout = getChangeTimeout(exchange);
        RuleChange change = exchange.readBody(RequestJson::readRuleChange);
        return runRead(1, () -> {
            CatalogRequest request = CatalogCodec.toPreviewRequest(CatalogCodec.encodeChange(change));
            CatalogResponse response = exchange.call(
                            client -> WireClient.of(client).callCatalog(request, timeout))
                    .join();
            ChangePreview preview = response.getPreview();
            RuleDelta delta = CatalogCodec.parse(RuleDelta.parser(), response.getPayload());
            return Reply.ofList(
                    json -> {
                        json.writeNumberProperty("base_version", preview.getBaseVersion());
                        json.writeNumberProperty("rule_count", preview.getRuleCount());
                        JsonOutput.writeArray(json, "refusals", preview.getRefusalsList(), RuleRoutes::writeRefusal);
                        JsonOutput.writeArray(json, "delete", delta.getDeletedIdsList(), JsonGenerator::writeString);
                    },
                    "upsert",
                    delta.getUpsertsList(),
                    RuleRoutes::writeRecord);
        });
    }

    private static void writeRefusal(JsonGenerator json, Failure refusal) {
        json.writeStartObject();
        json.writeStringProperty("code", refusal.getCode());
        json.writeStringProperty("message", refusal.getMessage());
        json.writeEndObject();
    }

    static Duration getChangeTimeout(Exchange exchange) {
        long bodyNanos = CHANGE_TIMEOUT_NANOS_PER_BYTE * exchange.getBody().getByteCount();
        return Duration.ofNanos(Math.min(TIMEOUT.toNanos() + bodyNanos, Limits.MAX_DEADLINE.toNanos()));
    }

    private CompletableFuture<Reply> getRules(Exchange exchange) {
        Long version = findVersion(exchange, "version");
        return runRead(1, () -> {
            EncodedRules rules = fetchRules(exchange, version);
            return Reply.ofList(
                    json -> {
                        json.writeNumberProperty("version", rules.version());
                        json.writeStringProperty("digest", rules.digest());
                    },
                    "rules",
                    rules.records(),
                    RuleRoutes::writeRecord);
        });
    }

    private CompletableFuture<Reply> searchRules(Exchange exchange) {
        String text = Objects.requireNonNullElse(exchange.findParameter("text"), "");
        long offset = Objects.requireNonNullElse(exchange.findIntegerParameter("offset", 0, Long.MAX_VALUE), 0L);
        Long requestedVersion = findVersion(exchange, "version");
        int limit = getLimit(exchange);
        return runRead(1, () -> {
            // The first search loads the matcher's tables, which must not block an I/O thread.
            RuleSearch search = new RuleSearch(text);
            EncodedRules rules = fetchRules(exchange, requestedVersion);
            List<ByteString> matches = findMatches(exchange, search, rules.records());
            long version = rules.version();
            int matchCount = matches.size();
            return Reply.ofList(
                    json -> {
                        json.writeNumberProperty("version", version);
                        json.writeNumberProperty("match_count", matchCount);
                    },
                    "rules",
                    matches.stream()
                            .skip(offset)
                            .limit(limit)
                            // A record shares the memory of its whole version.
                            .map(record -> ByteString.copyFrom(record.asReadOnlyByteBuffer()))
                            .toList(),
                    RuleRoutes::writeRecord);
        });
    }

    private static List<ByteString> findMatches(Exchange exchange, RuleSearch search, List<ByteString> records) {
        long deadlineNanos = exchange.getArrivalNanos() + Limits.MAX_DEADLINE.toNanos();
        List<ByteString> matches = new ArrayList<>();
        for (ByteString record : records) {
            if (exchange.isAbandoned() || System.nanoTime() - deadlineNanos > 0) {
                throw new ShuntException(
                        ErrorCode.DEADLINE_EXCEEDED,
                        "cause=coordinator: the search did not finish within %d s; use a shorter text"
                                .formatted(Limits.MAX_DEADLINE.toSeconds()));
            }
            if (search.test(CatalogCodec.decodeRule(record))) {
                matches.add(record);
            }
        }
        return matches;
    }

    private CompletableFuture<Reply> getStatistics(Exchange exchange) {
        Instant from = DecisionRoutes.findTime(exchange, "from");
        Instant to = DecisionRoutes.findTime(exchange, "to");
        Duration deadline = DecisionRoutes.getDeadline(exchange);
        String unmatched = Objects.requireNonNullElse(exchange.findParameter("unmatched"), "false");
        if (!unmatched.matches("true|false")) {
            throw ShuntException.invalidArgument("unmatched=\"" + unmatched + "\", expected true or false");
        }
        return exchange.call(client -> client.getRuleStatistics(from, to, deadline))
                .thenCompose(statistics -> (unmatched.equals("true")
                                ? runRead(1, () -> createUnmatchedReply(statistics, fetchRules(exchange, null)))
                                : CompletableFuture.completedFuture(
                                        Reply.ofObject(json -> DecisionJson.writeStatisticsFields(json, statistics))))
                        .thenApply(reply -> reply.withHeldItems(
                                        statistics.ruleCounts().keySet())
                                .withHeldItems(statistics.shadowRuleCounts().keySet())));
    }

    private static Reply createUnmatchedReply(RuleStatistics statistics, EncodedRules rules) {
        return Reply.ofList(
                json -> DecisionJson.writeStatisticsFields(json, statistics),
                "unmatched_rule_ids",
                rules.records().stream()
                        .map(record -> CatalogCodec.decodeRule(record).id())
                        .filter(ruleId -> !statistics.hasMatch(ruleId))
                        .toList(),
                JsonGenerator::writeString);
    }

    private static void writeRecord(JsonGenerator json, ByteString record) {
        RuleJson.writeRule(json, CatalogCodec.decodeRule(record));
    }

    private static CompletableFuture<Reply> getHistory(Exchange exchange) {
        long beforeVersion = Objects.requireNonNullElse(findVersion(exchange, "before_version"), 0L);
        CatalogRequest request = CatalogCodec.encodeHistoryRequest(beforeVersion, getLimit(exchange));
        return exchange.call(client -> WireClient.of(client).callCatalog(request, TIMEOUT))
                .thenApply(response -> Reply.ofList(
                        _ -> {}, "versions", response.getHistory().getVersionsList(), AdminJson::writeMessage));
    }

    private CompletableFuture<Reply> compareVersions(Exchange exchange) {
        Long from = exchange.findIntegerParameter("from", 0, Long.MAX_VALUE);
        if (from == null) {
            throw ShuntException.invalidArgument("the parameter from is required");
        }
        Long to = findVersion(exchange, "to");
        int limit = getLimit(exchange);
        return runRead(
                2,
                () -> createDiffReply(
                        from == 0 ? new EncodedRules(0, "", List.of()) : fetchRules(exchange, from),
                        fetchRules(exchange, to),
                        limit));
    }

    private CompletableFuture<Reply> getProposal(Exchange exchange) {
        long id = ProposalRoutes.getProposalId(exchange);
        long offset = Objects.requireNonNullElse(exchange.findIntegerParameter("offset", 0, Long.MAX_VALUE), 0L);
        int limit = getLimit(exchange);
        return runRead(2, () -> {
            ProposedChange change = exchange.call(
                            client -> client.getProposals().getChange(id, TIMEOUT))
                    .join();
            Set<String> changedIds = new HashSet<>(change.delete());
            change.upsert().forEach(rule -> changedIds.add(rule.id()));
            long baseVersion = change.proposal().baseVersion();
            List<Rule> before = baseVersion == 0 || changedIds.isEmpty()
                    ? List.of()
                    : fetchRules(exchange, baseVersion).records().stream()
                            .map(CatalogCodec::decodeRule)
                            .filter(rule -> changedIds.contains(rule.id()))
                            .toList();
            RuleDiff diff = RuleDiff.compute(before, change.upsert());
            return createDiffReply(
                    json -> ProposalJson.writeProposalFields(json, change.proposal()), diff, offset, limit);
        });
    }

    private static Reply createDiffReply(EncodedRules before, EncodedRules after, int limit) {
        RuleDiff diff = RuleDiff.compute(before.decodeExcept(after), after.decodeExcept(before));
        return createDiffReply(
                json -> {
                    json.writeNumberProperty("from", before.version());
                    json.writeNumberProperty("to", after.version());
                    json.writeNumberProperty("added_count", diff.added().size());
                    json.writeNumberProperty("modified_count", diff.modified().size());
                    json.writeNumberProperty("deleted_count", diff.deleted().size());
                },
                diff,
                0,
                limit);
    }

    /** Lists up to {@code limit} changes of each kind, from {@code offset}. It serializes now, so that a slow reader holds only those. */
    private static Reply createDiffReply(Consumer<JsonGenerator> fieldWriter, RuleDiff diff, long offset, int limit) {
        return Reply.ofBytes(
                Reply.JSON_TYPE,
                JsonOutput.format(json -> {
                            json.writeStartObject();
                            fieldWriter.accept(json);
                            JsonOutput.writeArray(
                                    json, "added", selectPage(diff.added(), offset, limit), RuleJson::writeRule);
                            JsonOutput.writeArray(
                                    json,
                                    "modified",
                                    selectPage(diff.modified(), offset, limit),
                                    RuleRoutes::writeModification);
                            JsonOutput.writeArray(
                                    json, "deleted", selectPage(diff.deleted(), offset, limit), RuleJson::writeRule);
                            json.writeEndObject();
                        })
                        .getBytes(UTF_8));
    }

    private static <T> List<T> selectPage(List<T> changes, long offset, int limit) {
        return changes.stream().skip(offset).limit(limit).toList();
    }

    private static void writeModification(JsonGenerator json, RuleDiff.Modification modification) {
        json.writeStartObject();
        json.writeName("before");
        RuleJson.writeRule(json, modification.before());
        json.writeName("after");
        RuleJson.writeRule(json, modification.after());
        json.writeEndObject();
    }

    /** Runs a blocking read of {@code versionCount} versions, when the limit on concurrent versions allows. */
    private CompletableFuture<Reply> runRead(int versionCount, Supplier<Reply> read) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                if (!versionPermits.tryAcquire(versionCount, TIMEOUT.toNanos(), NANOSECONDS)) {
                    throw new ShuntException(
                            ErrorCode.OVERLOADED, "cause=coordinator: other reads of the rules are in progress");
                }
                try {
                    // A search or a diff never yields, so on a virtual thread it would block every other one, and their
                    // timeouts.
                    reply.complete(CompletableFuture.supplyAsync(
                                    read, Thread.ofPlatform().daemon().name("rule-read")::start)
                            .join());
                } finally {
                    versionPermits.release(versionCount);
                }
            } catch (InterruptedException | RuntimeException e) {
                reply.completeExceptionally(e);
            }
        });
        return reply;
    }

    /** Blocks until it has read {@code version}, or the active version if that is null. */
    private static EncodedRules fetchRules(Exchange exchange, @Nullable Long version) {
        GetRules.Builder selection =
                version == null ? GetRules.newBuilder() : GetRules.newBuilder().setVersion(version);
        CatalogResponse response = exchange.call(
                        client -> WireClient.of(client).readEncodedRules(selection.build(), TIMEOUT))
                .join();
        return new EncodedRules(
                response.getVersion(),
                CatalogCodec.formatDigest(response.getContentHash()),
                CatalogCodec.parse(RuleDelta.parser(), response.getPayload()).getUpsertsList());
    }

    private static @Nullable Long findVersion(Exchange exchange, String parameter) {
        return exchange.findIntegerParameter(parameter, 1, Long.MAX_VALUE);
    }

    private static int getLimit(Exchange exchange) {
        Long limit = exchange.findIntegerParameter("limit", 1, MAX_LIMIT);
        return limit == null ? DEFAULT_LIMIT : limit.intValue();
    }
}
