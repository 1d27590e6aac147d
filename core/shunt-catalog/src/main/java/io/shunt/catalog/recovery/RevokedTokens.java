package io.shunt.catalog.recovery;

import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TokenGrant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /** Under {@code require_second_operator}, release 0.5.0 would refuse every change by the one token that replaces them. */
    public static void revokeAll(ClusterState.Builder topology) {
        revoke(topology, _ -> true);
        topology.clearOperatorRequests();
        if (!FeatureGate.V0_6.isOpen(topology.build())) {
            topology.clearRequireSecondOperator();
        }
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

    /** Returns one of {@code revokedIds} whose token {@code topology} grants and has never revoked, or 0. */
    public static long findLostRevocation(ClusterState topology, Collection<Long> revokedIds) {
        Set<Long> grantedIds = new HashSet<>(listIds(topology.getTokensList()));
        topology.getRevokedTokenIdsList().forEach(grantedIds::remove);
        return revokedIds.stream().filter(grantedIds::contains).findFirst().orElse(0L);
    }
}
