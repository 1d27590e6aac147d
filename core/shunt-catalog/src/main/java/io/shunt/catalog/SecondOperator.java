package io.shunt.catalog;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.OperatorRequest;
import io.shunt.protocol.wire.TokenRole;
import java.time.Duration;
import java.time.Instant;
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

    private SecondOperator() {}

    /** Returns the text by which a repetition of the change from {@code current} to {@code next} is recognized, or null if it needs none. */
    static @Nullable String describeGuardedChange(ClusterState current, ClusterState next) {
        if (!current.getRequireSecondOperator()) {
            return null;
        }
        Stream<String> tokens = next.getTokensList().stream()
                .skip(current.getTokensCount())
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
                .filter(version -> KeptScorerVersions.findVersion(current, version.getDigest())
                        .isEmpty())
                .map(version -> "load scorer_digest=" + KeptScorerVersions.formatDigest(version.getDigest()));
        String description =
                Stream.concat(Stream.concat(tokens, settings), scorers).collect(Collectors.joining("; "));
        return description.isEmpty() ? null : description;
    }

    /** Returns {@code next} without the request that {@code operator} repeats, or null if no other operator has made it. */
    static @Nullable ClusterState confirmRequest(
            ClusterState next, String description, String operator, long wallTimeMillis) {
        OperatorRequest first = findRequest(next, description, wallTimeMillis);
        if (first == null) {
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
    static ClusterState addRequest(ClusterState current, String description, String operator, long wallTimeMillis) {
        ClusterState.Builder topology = removeRequest(current, description).setEpoch(current.getEpoch() + 1);
        if (topology.getOperatorRequestsCount() == MAX_REQUEST_COUNT) {
            topology.removeOperatorRequests(0);
        }
        return topology.addOperatorRequests(OperatorRequest.newBuilder()
                        .setDescription(description)
                        .setOperator(operator)
                        .setCreatedAtMillis(wallTimeMillis))
                .build();
    }

    /** Throws unless two operators remain, without whom no analyst's token could be created again. */
    static void checkOperatorCount(ClusterState next) {
        long operatorCount = next.getTokensList().stream()
                .filter(Tokens::isPermanentOperator)
                .count();
        if (next.getRequireSecondOperator() && operatorCount < 2) {
            throw ShuntException.invalidArgument(
                    "require_second_operator=true needs 2 operator tokens that do not expire, and there would be %d; create another first"
                            .formatted(operatorCount));
        }
    }

    /** The request of a revoked token does not count. */
    private static @Nullable OperatorRequest findRequest(
            ClusterState topology, String description, long wallTimeMillis) {
        return topology.getOperatorRequestsList().stream()
                .filter(request -> request.getDescription().equals(description)
                        && wallTimeMillis < request.getCreatedAtMillis() + REQUEST_LIFETIME.toMillis()
                        && topology.getTokensList().stream()
                                .anyMatch(grant -> grant.getName().equals(request.getOperator())))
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
