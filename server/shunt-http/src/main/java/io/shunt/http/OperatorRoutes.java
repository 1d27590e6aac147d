package io.shunt.http;

import io.shunt.api.ShuntException;
import io.shunt.client.ReplacementCheck;
import io.shunt.client.WireClient;
import io.shunt.json.JsonInput;
import io.shunt.json.JsonOutput;
import io.shunt.json.ProposalJson;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.SetDecommissioning;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.protocol.wire.SetStationClosed;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Changes to the cluster's members, settings and tokens. The catalog validates them. */
final class OperatorRoutes {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_AUDIT_LIMIT = 1_000;
    private static final String BASE_EPOCH = "base_epoch";
    private static final String ALLOW_DATA_LOSS = "allow_data_loss";

    private OperatorRoutes() {}

    static List<Route> createRoutes() {
        return List.of(
                Route.createGet("/v1/topology", OperatorRoutes::getTopology),
                Route.createGet("/v1/audit", OperatorRoutes::readAuditTrail, "cursor", "limit"),
                createChangeRoute("/v1/nodes/add", (request, input) -> request.setAddMember(readMember(input))),
                Route.createPost(
                        "/v1/nodes/replace",
                        TokenRole.OPERATOR,
                        OperatorRoutes::replaceNode,
                        BASE_EPOCH,
                        ALLOW_DATA_LOSS),
                createChangeRoute(
                        "/v1/nodes/drain", (request, input) -> request.setSetDraining(readDraining(input, true))),
                createChangeRoute(
                        "/v1/nodes/resume", (request, input) -> request.setSetDraining(readDraining(input, false))),
                createChangeRoute(
                        "/v1/nodes/remove", (request, input) -> request.setRemoveMember(readOnlyField(input, "id"))),
                Route.createPost(
                        "/v1/cluster/set",
                        TokenRole.OPERATOR,
                        OperatorRoutes::changeSettings,
                        BASE_EPOCH,
                        ALLOW_DATA_LOSS),
                Route.createPost("/v1/nodes/decommission", TokenRole.OPERATOR, OperatorRoutes::decommissionNode),
                createChangeRoute(
                        "/v1/nodes/cancel-decommission",
                        (request, input) -> request.setSetDecommissioning(
                                SetDecommissioning.newBuilder().setNodeId(readOnlyField(input, "id")))),
                createChangeRoute(
                        "/v1/stations/close",
                        (request, input) ->
                                request.setSetStationClosed(readStation(input).setClosed(true))),
                createChangeRoute(
                        "/v1/stations/open", (request, input) -> request.setSetStationClosed(readStation(input))),
                createChangeRoute("/v1/cluster/rebalance", (request, input) -> {
                    readEmptyObject(input);
                    return request.setStartRebalance(true);
                }),
                Route.createPost("/v1/cluster/finalize-upgrade", TokenRole.OPERATOR, OperatorRoutes::finalizeUpgrade),
                Route.createPost("/v1/tokens/create", TokenRole.OPERATOR, OperatorRoutes::createToken, BASE_EPOCH),
                createChangeRoute(
                        "/v1/tokens/revoke", (request, input) -> request.setRevokeToken(readOnlyField(input, "name"))));
    }

    private static Route createChangeRoute(
            String path, BiFunction<CatalogRequest.Builder, JsonInput, CatalogRequest.Builder> reader) {
        return Route.createPost(
                path,
                TokenRole.OPERATOR,
                exchange -> changeTopology(
                                exchange, exchange.readBody(input -> reader.apply(CatalogRequest.newBuilder(), input)))
                        .thenApply(OperatorRoutes::createEpochReply),
                BASE_EPOCH);
    }

    private static Reply createEpochReply(CatalogResponse response) {
        return Reply.ofObject(json -> json.writeNumberProperty("epoch", response.getEpoch()));
    }

    private static CompletableFuture<Reply> replaceNode(Exchange exchange) {
        Member member = exchange.readBody(OperatorRoutes::readMember);
        CompletableFuture<Long> baseEpoch = allowsDataLoss(exchange)
                ? CompletableFuture.completedFuture(0L)
                : exchange.call(client -> ReplacementCheck.checkOtherCopies(
                        client, member.getId(), "?" + ALLOW_DATA_LOSS + "=true", TIMEOUT));
        return baseEpoch
                .thenCompose(epoch -> changeTopology(
                        exchange,
                        CatalogRequest.newBuilder()
                                .setReplaceMember(member)
                                .setBaseEpoch(epoch)
                                .setCopiesCheckedEpoch(epoch)))
                .thenApply(OperatorRoutes::createEpochReply);
    }

    private static boolean allowsDataLoss(Exchange exchange) {
        String value = Objects.requireNonNullElse(exchange.findParameter(ALLOW_DATA_LOSS), "false");
        return switch (value) {
            case "true" -> true;
            case "false" -> false;
            default ->
                throw ShuntException.invalidArgument(
                        "%s=\"%s\", expected true or false".formatted(ALLOW_DATA_LOSS, value));
        };
    }

    private static CompletableFuture<Reply> changeSettings(Exchange exchange) {
        ChangeSettings.Builder change =
                exchange.readBody(OperatorRoutes::readSettings).setAllowDataLoss(allowsDataLoss(exchange));
        return changeTopology(exchange, CatalogRequest.newBuilder().setChangeSettings(change))
                .thenApply(OperatorRoutes::createEpochReply);
    }

    private static CompletableFuture<Reply> finalizeUpgrade(Exchange exchange) {
        exchange.readBody(input -> {
            readEmptyObject(input);
            return input;
        });
        return exchange.call(client -> client.getAdmin().finalizeUpgrade(TIMEOUT))
                .thenApply(version -> Reply.ofObject(json -> json.writeNumberProperty("cluster_version", version)));
    }

    private static void readEmptyObject(JsonInput input) {
        input.beginObject();
        if (input.nextField() != null) {
            throw input.createUnknownFieldError();
        }
    }

    private static CompletableFuture<Reply> decommissionNode(Exchange exchange) {
        String nodeId = exchange.readBody(input -> readOnlyField(input, "id"));
        return exchange.call(client -> client.getAdmin().decommissionNode(nodeId, TIMEOUT))
                .thenApply(epoch -> Reply.ofObject(json -> json.writeNumberProperty("epoch", epoch)));
    }

    private static SetStationClosed.Builder readStation(JsonInput input) {
        return SetStationClosed.newBuilder().setStation(readOnlyField(input, "station"));
    }

    private static ChangeSettings.Builder readSettings(JsonInput input) {
        ChangeSettings.Builder change = ChangeSettings.newBuilder();
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            change.addValuesBuilder()
                    .setKey(ClusterSetting.fromKey(field).getKey())
                    .setValue(input.readLiteral());
        }
        return change;
    }

    private static CompletableFuture<Reply> getTopology(Exchange exchange) {
        return callCatalog(exchange, CatalogRequest.newBuilder().setGetTopology(true))
                .thenApply(CatalogResponse::getTopology)
                .thenApply(topology -> Reply.ofList(
                        json -> {
                            json.writeNumberProperty("epoch", topology.getEpoch());
                            ClusterSetting.formatValues(topology)
                                    .forEach((key, value) -> json.writeName(key).writeRawValue(value));
                            JsonOutput.writeArray(
                                    json,
                                    "closed_stations",
                                    topology.getClosedStationsList(),
                                    JsonGenerator::writeString);
                            JsonOutput.writeArray(json, "tokens", topology.getTokensList(), OperatorRoutes::writeGrant);
                            JsonOutput.writeArray(json, "groups", topology.getGroupsList(), AdminJson::writeMessage);
                        },
                        "members",
                        topology.getMembersList(),
                        AdminJson::writeMessage));
    }

    private static void writeGrant(JsonGenerator json, TokenGrant grant) {
        json.writeStartObject();
        json.writeStringProperty("name", grant.getName());
        JsonOutput.writeArray(
                json,
                "roles",
                grant.getRolesList(),
                (output, role) -> output.writeString(role.name().toLowerCase(Locale.ROOT)));
        if (grant.hasExpiresAtMillis()) {
            json.writeStringProperty(
                    "expires_at",
                    Instant.ofEpochMilli(grant.getExpiresAtMillis()).toString());
        }
        json.writeEndObject();
    }

    private static CompletableFuture<Reply> readAuditTrail(Exchange exchange) {
        Long limit = exchange.findIntegerParameter("limit", 1, MAX_AUDIT_LIMIT);
        return exchange.call(client -> client.getAdmin()
                        .readAuditTrail(
                                exchange.findParameter("cursor"),
                                limit == null ? MAX_AUDIT_LIMIT : limit.intValue(),
                                TIMEOUT))
                .thenApply(page -> Reply.ofList(
                        json -> {
                            json.writeStringProperty(
                                    "complete_since", page.completeSince().toString());
                            if (page.cursor() != null) {
                                json.writeStringProperty("cursor", page.cursor());
                            }
                        },
                        "events",
                        page.events(),
                        ProposalJson::writeAuditEvent));
    }

    private static CompletableFuture<Reply> createToken(Exchange exchange) {
        TokenGrant.Builder grant = exchange.readBody(OperatorRoutes::readGrant);
        String token = Tokens.generateToken();
        return changeTopology(
                        exchange,
                        CatalogCodec.encodeTokenCreation(
                                grant.setTokenHash(Tokens.hashToken(token)).build()))
                .thenApply(response -> Reply.ofObject(json -> {
                    json.writeNumberProperty("epoch", response.getEpoch());
                    json.writeStringProperty("token", token);
                }));
    }

    private static CompletableFuture<CatalogResponse> changeTopology(
            Exchange exchange, CatalogRequest.Builder request) {
        Long baseEpoch = exchange.findIntegerParameter(BASE_EPOCH, 1, Long.MAX_VALUE);
        return callCatalog(exchange, baseEpoch == null ? request : request.setBaseEpoch(baseEpoch));
    }

    private static CompletableFuture<CatalogResponse> callCatalog(Exchange exchange, CatalogRequest.Builder request) {
        return exchange.call(client -> WireClient.of(client).callCatalog(request.build(), TIMEOUT));
    }

    private static Member readMember(JsonInput input) {
        Member.Builder member = Member.newBuilder();
        Integer rack = null;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "id" -> member.setId(input.readRequiredString());
                case "role" ->
                    member.setRole(readConstant(
                            input,
                            NodeRole.INTAKE,
                            NodeRole.RULE,
                            NodeRole.MIXED,
                            NodeRole.COORDINATOR,
                            NodeRole.CATALOG));
                case "rack" -> rack = readIndex(input);
                case "zone" -> Optional.ofNullable(readIndex(input)).ifPresent(member::setZone);
                case "address" -> member.setAddress(input.readRequiredString());
                case "client_address" -> member.setClientAddress(input.readRequiredString());
                case "http_url" -> member.setHttpUrl(input.readRequiredString());
                case "loop_count" -> {
                    Long count = input.readLong();
                    if (count != null && (count < 1 || count > LoopIds.MAX_LOOP_COUNT)) {
                        throw input.createTypeError("1 to " + LoopIds.MAX_LOOP_COUNT);
                    }
                    member.setLoopCount(count == null || count == 1 ? 0 : count.intValue());
                }
                default -> throw input.createUnknownFieldError();
            }
        }
        return member.setRack(input.requireField("rack", rack)).build();
    }

    private static @Nullable Integer readIndex(JsonInput input) {
        Long index = input.readLong();
        if (index != null && (index < 0 || index > Integer.MAX_VALUE)) {
            throw input.createTypeError("0 to " + Integer.MAX_VALUE);
        }
        return index == null ? null : index.intValue();
    }

    private static SetDraining readDraining(JsonInput input, boolean draining) {
        return SetDraining.newBuilder()
                .setNodeId(readOnlyField(input, "id"))
                .setDraining(draining)
                .build();
    }

    private static TokenGrant.Builder readGrant(JsonInput input) {
        String name = null;
        List<TokenRole> roles = null;
        TokenGrant.Builder grant = TokenGrant.newBuilder();
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            switch (field) {
                case "name" -> name = input.readText();
                case "expires_at" ->
                    Optional.ofNullable(input.readTime())
                            .ifPresent(time -> grant.setExpiresAtMillis(ProposalCodec.encodeTime("expires_at", time)));
                case "roles" ->
                    roles = input.readList(
                            Tokens.ROLES.size(), _ -> readConstant(input, Tokens.ROLES.toArray(TokenRole[]::new)));
                default -> throw input.createUnknownFieldError();
            }
        }
        return grant.setName(input.requireField("name", name)).addAllRoles(input.requireField("roles", roles));
    }

    /** Reads an object with exactly one field, a string. */
    private static String readOnlyField(JsonInput input, String expectedField) {
        String value = null;
        input.beginObject();
        for (String field = input.nextField(); field != null; field = input.nextField()) {
            if (!field.equals(expectedField)) {
                throw input.createUnknownFieldError();
            }
            value = input.readText();
        }
        return input.requireField(expectedField, value);
    }

    @SafeVarargs
    private static <E extends Enum<E>> E readConstant(JsonInput input, E... constants) {
        List<String> names = Arrays.stream(constants)
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList();
        int index = names.indexOf(input.readRequiredString());
        if (index < 0) {
            throw input.createTypeError("one of " + names);
        }
        return constants[index];
    }
}
