package io.shunt.catalog.recovery;

import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ClusterStateOrBuilder;
import io.shunt.protocol.wire.TokenCreation;
import io.shunt.protocol.wire.TokenGrant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Records which token created which, to find those of a token that another history had revoked. */
public final class TokenCreators {
    private TokenCreators() {}

    /** Returns {@code topology} with the creation of {@code grant}, and without those of tokens that it no longer lists. */
    public static ClusterState recordCreation(ClusterState topology, TokenGrant grant, TokenGrant creator) {
        List<Long> ids = RevokedTokens.listIds(List.of(grant, creator));
        Set<Long> listedIds = new HashSet<>(topology.getRevokedTokenIdsList());
        // A token that was revoked and created again would seem to act while it is revoked.
        if (ids.size() < 2 || !Collections.disjoint(listedIds, ids)) {
            return topology;
        }
        listedIds.addAll(RevokedTokens.listIds(topology.getTokensList()));
        listedIds.remove(ids.getFirst());
        return topology.toBuilder()
                .clearTokenCreations()
                .addAllTokenCreations(topology.getTokenCreationsList().stream()
                        .filter(creation -> listedIds.contains(creation.getTokenId()))
                        .toList())
                .addTokenCreations(
                        TokenCreation.newBuilder().setTokenId(ids.getFirst()).setCreatorId(ids.getLast()))
                .build();
    }

    /**
     * Returns the tokens of {@code topology} that {@code other} does not know, and whose nearest creator that it knows is
     * revoked there or in {@code missedIds}. Two topologies of one history have no such token, in either order.
     */
    public static List<Long> findUnauthorizedIds(
            ClusterState topology, ClusterStateOrBuilder other, Collection<Long> missedIds) {
        Set<Long> revokedIds = new HashSet<>(other.getRevokedTokenIdsList());
        revokedIds.addAll(missedIds);
        Set<Long> knownIds = new HashSet<>(revokedIds);
        knownIds.addAll(RevokedTokens.listIds(other.getTokensList()));
        // A creator precedes its tokens in the list.
        for (TokenCreation creation : topology.getTokenCreationsList()) {
            if (!knownIds.contains(creation.getTokenId()) && revokedIds.contains(creation.getCreatorId())) {
                revokedIds.add(creation.getTokenId());
            }
        }
        return RevokedTokens.listIds(topology.getTokensList()).stream()
                .filter(id -> !knownIds.contains(id) && revokedIds.contains(id))
                .toList();
    }
}
