package io.shunt.catalog;

import io.shunt.api.ShuntException;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TokenGrant;
import java.time.Duration;
import java.time.Instant;

/** Validates the expiry of new tokens, and counts those that are about to expire. Coordinators enforce it. */
final class TokenExpiry {
    private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(14);

    /** A token with a short lifetime counts as expiring only in the last quarter of it. */
    private static final int LIFETIME_TO_WARNING_RATIO = 4;

    private TokenExpiry() {}

    /** Returns {@code request} with the creation time of its token, if that expires. Throws {@link ShuntException} for an invalid expiry. */
    static CatalogRequest addCreationTime(CatalogRequest request, long wallTimeMillis) {
        if (request.getCreateToken().hasExpiresAtMillis()) {
            throw ShuntException.invalidArgument("only create_expiring_token takes expires_at_millis");
        }
        if (!request.hasCreateExpiringToken()) {
            return request;
        }
        TokenGrant grant = request.getCreateExpiringToken();
        if (grant.getExpiresAtMillis() <= wallTimeMillis) {
            throw ShuntException.invalidArgument("expires_at=%s, expected a time after %s"
                    .formatted(Instant.ofEpochMilli(grant.getExpiresAtMillis()), Instant.ofEpochMilli(wallTimeMillis)));
        }
        return request.toBuilder()
                .setCreateExpiringToken(grant.toBuilder().setCreatedAtMillis(wallTimeMillis))
                .build();
    }

    /** Includes the expired tokens, until they are revoked. */
    static long countExpiringTokens(ClusterState topology, long wallTimeMillis) {
        return topology.getTokensList().stream()
                .filter(grant -> grant.hasExpiresAtMillis()
                        && grant.getExpiresAtMillis() - wallTimeMillis
                                <= Math.min(
                                        MAX_WARNING_PERIOD.toMillis(),
                                        (grant.getExpiresAtMillis() - grant.getCreatedAtMillis())
                                                / LIFETIME_TO_WARNING_RATIO))
                .count();
    }
}
