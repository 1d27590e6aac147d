package io.shunt.catalog;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Records revocations in the topology, so that they survive when a recovery must choose between two histories. */
final class RevokedTokens {
    private static final int MAX_RECORDED_COUNT = 1_000;

    private RevokedTokens() {}

    /** Removes and records the tokens that {@code isRevoked} matches. */
    static void revoke(ClusterState.Builder topology, Predicate<TokenGrant> isRevoked) {
        List<TokenGrant> grants = List.copyOf(topology.getTokensList());
        List<Long> ids = Stream.concat(
                        grants.stream().filter(isRevoked).map(RevokedTokens::getId),
                        topology.getRevokedTokenIdsList().stream())
                .distinct()
                .limit(MAX_RECORDED_COUNT)
                .toList();
        topology.clearTokens()
                .addAllTokens(grants.stream().filter(isRevoked.negate()).toList())
                .clearRevokedTokenIds()
                .addAllRevokedTokenIds(ids);
    }

    /** Applies another history's revocations. Its tokens, {@code otherGrants}, take over if that leaves no operator. */
    static void mergeRevocations(ClusterState.Builder topology, Set<Long> revokedIds, List<TokenGrant> otherGrants) {
        Predicate<TokenGrant> isRevoked = grant -> revokedIds.contains(getId(grant));
        revoke(topology, isRevoked);
        if (topology.getTokensList().stream()
                .noneMatch(grant -> grant.getRolesList().contains(TokenRole.OPERATOR))) {
            revoke(topology.clearTokens().addAllTokens(otherGrants), isRevoked);
        }
    }

    private static long getId(TokenGrant grant) {
        return grant.getTokenHash().asReadOnlyByteBuffer().getLong();
    }
}
