package io.shunt.catalog.recovery;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TokenGrant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Records revocations in the topology, so that a restore recognizes the tokens of its backup's cluster file. */
public final class RevokedTokens {
    private static final int MAX_RECORDED_COUNT = 1_000;

    private RevokedTokens() {}

    /** Removes and records the tokens that {@code isRevoked} matches. */
    public static void revoke(ClusterState.Builder topology, Predicate<TokenGrant> isRevoked) {
        List<TokenGrant> grants = List.copyOf(topology.getTokensList());
        List<Long> ids = Stream.concat(
                        listIds(grants.stream().filter(isRevoked).toList()).stream(),
                        topology.getRevokedTokenIdsList().stream())
                .distinct()
                .limit(MAX_RECORDED_COUNT)
                .toList();
        topology.clearTokens()
                .addAllTokens(grants.stream().filter(isRevoked.negate()).toList())
                .clearRevokedTokenIds()
                .addAllRevokedTokenIds(ids);
    }

    public static List<Long> listIds(List<TokenGrant> grants) {
        return grants.stream()
                .filter(grant -> !grant.getTokenHash().isEmpty())
                .map(RevokedTokens::getId)
                .toList();
    }

    private static long getId(TokenGrant grant) {
        return grant.getTokenHash().asReadOnlyByteBuffer().getLong();
    }

    /** Returns whether {@code topology} grants the token, and has never revoked it. */
    public static boolean lacksRevocation(ClusterState topology, long revokedId) {
        return revokedId != 0
                && !topology.getRevokedTokenIdsList().contains(revokedId)
                && listIds(topology.getTokensList()).contains(revokedId);
    }
}
