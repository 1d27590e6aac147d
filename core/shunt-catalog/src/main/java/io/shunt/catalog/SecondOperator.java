package io.shunt.catalog;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.OperatorRequest;
import io.shunt.protocol.wire.ScorerVersion;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Under {@code require_second_operator}, holds each request with which one operator could bypass approval, until another
 * operator repeats it. A refusal is a {@link ShuntException}.
 */
final class SecondOperator {
    private static final Duration REQUEST_LIFETIME = Duration.ofDays(1);
    private static final int MAX_REQUEST_COUNT = 32;

    /** Two requests for one lifetime differ by their latencies and by their senders' clocks. */
    private static final Duration LIFETIME_TOLERANCE = Duration.ofMinutes(1);

    private SecondOperator() {}

    /** Returns the text by which a repetition of the change from {@code current} to {@code next} is recognized, or null if it needs none. */
    static @Nullable String describeGuardedChange(ClusterState current, ClusterState next) {
        if (!current.getRequireSecondOperator()) {
            return null;
        }
        // A recovery leaves one token, whose first task is to create the second operator's.
        boolean lacksSecondOperator = countOperators(current) < 2;
        Stream<String> tokens = streamNewTokens(current, next)
                .filter(grant -> !(lacksSecondOperator && Tokens.isPermanentOperator(grant)))
                .filter(grant -> grant.getRolesList().contains(TokenRole.ANALYST)
                        || grant.getRolesList().contains(TokenRole.OPERATOR))
                .map(grant -> "create token name=%s, roles=%s".formatted(grant.getName(), Tokens.formatRoles(grant)));
        Stream<String> settings = Stream.of(ClusterSetting.values())
                .filter(setting -> setting.governsApproval()
                        && Boolean.parseBoolean(setting.formatValue(current))
                        && !Boolean.parseBoolean(setting.formatValue(next)))
                .map(setting -> "set " + setting.getKey() + "=false");
        // A scorer is code that can read a worker's secrets.
        Stream<String> scorers = KeptScorerVersions.listVersions(next).stream()
                .map(ScorerVersion::getDigest)
                .filter(digest ->
                        KeptScorerVersions.findVersion(current, digest).isEmpty()
                                || !describeScorers(current, digest).equals(describeScorers(next, digest)))
                .map(digest -> "load " + describeScorers(next, digest));
        // Other scores change verdicts as a change of the rules does. A version that is not kept is described above.
        Stream<String> activation = next.getScorerDigest() == current.getScorerDigest()
                        || KeptScorerVersions.findVersion(current, next.getScorerDigest())
                                .isEmpty()
                ? Stream.empty()
                : Stream.of("activate scorer_digest=" + KeptScorerVersions.formatDigest(next.getScorerDigest()));
        String description = Stream.of(tokens, settings, scorers, activation)
                .flatMap(part -> part)
                .collect(Collectors.joining("; "));
        return description.isEmpty() ? null : description;
    }

    private static String describeScorers(ClusterState topology, long digest) {
        return "scorer_digest=" + KeptScorerVersions.formatDigest(digest)
                + KeptScorerVersions.findContentHash(topology, digest)
                        .map(hash -> ", content_sha256=" + HexFormat.of().formatHex(hash.toByteArray()))
                        .orElse("");
    }

    /** Returns {@code next} without the request that {@code operator} repeats, or null if no other operator has made it,
     * or only for a token with a shorter lifetime. */
    static @Nullable ClusterState confirmRequest(
            ClusterState current, ClusterState next, String description, String operator, long wallTimeMillis) {
        OperatorRequest first = findRequest(next, description, wallTimeMillis);
        if (first == null
                || (first.hasMaxTokenLifetimeMillis()
                        && findTokenLifetimeMillis(current, next).orElse(Long.MAX_VALUE)
                                > first.getMaxTokenLifetimeMillis())) {
            return null;
        }
        if (first.getOperator().equals(operator)) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    "require_second_operator=true, so another operator must repeat this request before %s: %s"
                            .formatted(
                                    Instant.ofEpochMilli(first.getCreatedAtMillis())
                                            .plus(REQUEST_LIFETIME),
                                    description));
        }
        return removeRequest(next, description).build();
    }

    /** Returns the topology of the next epoch, in which the request waits. */
    static ClusterState addRequest(
            ClusterState current, ClusterState next, String description, String operator, long wallTimeMillis) {
        ClusterState.Builder topology = removeRequest(current, description).setEpoch(current.getEpoch() + 1);
        if (topology.getOperatorRequestsCount() == MAX_REQUEST_COUNT) {
            topology.removeOperatorRequests(0);
        }
        OperatorRequest.Builder request = OperatorRequest.newBuilder()
                .setDescription(description)
                .setOperator(operator)
                .setCreatedAtMillis(wallTimeMillis);
        if (FeatureGate.V0_6.isOpen(current)) {
            findTokenLifetimeMillis(current, next)
                    .ifPresent(millis -> request.setMaxTokenLifetimeMillis(millis + LIFETIME_TOLERANCE.toMillis()));
        }
        return topology.addOperatorRequests(request).build();
    }

    /**
     * Returns {@code next} with only the requests of tokens that both topologies have. A request identifies its token by name, so it
     * must not survive until a new token has that name.
     */
    static ClusterState removeRevokedRequests(ClusterState current, ClusterState next) {
        return next.toBuilder()
                .clearOperatorRequests()
                .addAllOperatorRequests(next.getOperatorRequestsList().stream()
                        .filter(request ->
                                hasToken(current, request.getOperator()) && hasToken(next, request.getOperator()))
                        .toList())
                .build();
    }

    private static boolean hasToken(ClusterState topology, String name) {
        return topology.getTokensList().stream()
                .anyMatch(grant -> grant.getName().equals(name));
    }

    private static Stream<TokenGrant> streamNewTokens(ClusterState current, ClusterState next) {
        return next.getTokensList().stream().skip(current.getTokensCount());
    }

    private static OptionalLong findTokenLifetimeMillis(ClusterState current, ClusterState next) {
        return streamNewTokens(current, next)
                .filter(TokenGrant::hasExpiresAtMillis)
                .mapToLong(grant -> grant.getExpiresAtMillis() - grant.getCreatedAtMillis())
                .findFirst();
    }

    private static long countOperators(ClusterState topology) {
        return topology.getTokensList().stream()
                .filter(Tokens::isPermanentOperator)
                .count();
    }

    /** Throws unless two operators remain, without whom no analyst's token could be created again. */
    static void checkOperatorCount(ClusterState current, ClusterState next) {
        long operatorCount = countOperators(next);
        boolean followsRecovery = current.getRequireSecondOperator() && countOperators(current) < 2;
        if (next.getRequireSecondOperator() && operatorCount < 2 && !followsRecovery) {
            throw ShuntException.invalidArgument(
                    "require_second_operator=true needs 2 operator tokens that do not expire, and there would be %d; create another first"
                            .formatted(operatorCount));
        }
    }

    private static @Nullable OperatorRequest findRequest(
            ClusterState topology, String description, long wallTimeMillis) {
        return topology.getOperatorRequestsList().stream()
                .filter(request -> request.getDescription().equals(description)
                        && wallTimeMillis < request.getCreatedAtMillis() + REQUEST_LIFETIME.toMillis())
                .findFirst()
                .orElse(null);
    }

    private static ClusterState.Builder removeRequest(ClusterState topology, String description) {
        return topology.toBuilder()
                .clearOperatorRequests()
                .addAllOperatorRequests(topology.getOperatorRequestsList().stream()
                        .filter(request -> !request.getDescription().equals(description))
                        .toList());
    }
}
