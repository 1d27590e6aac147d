package io.shunt.catalog.recovery;

import io.shunt.catalog.CatalogClient;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ClusterStateOrBuilder;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records revocations in the topology, so that they survive when a recovery must choose between two histories. */
public final class RevokedTokens {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokens.class);
    private static final int MAX_RECORDED_COUNT = 1_000;

    private RevokedTokens() {}

    /** Removes and records the tokens that {@code isRevoked} matches. */
    public static void revoke(ClusterState.Builder topology, Predicate<TokenGrant> isRevoked) {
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

    /**
     * Applies {@code revokedIds}, and adds the tokens of {@code recovered}, whose recovery missed {@code topology}. It omits
     * those if a revoked token may have created them, unless that leaves no operator.
     */
    static void mergeTokens(ClusterState.Builder topology, Set<Long> revokedIds, ClusterState recovered) {
        // Releases up to 0.2.0 recorded no revocation, so an inherited token that topology lacks counts as revoked.
        Set<Long> missedIds = new HashSet<>(recovered.getLineage().getInheritedTokenIdsList());
        listIds(topology.getTokensList()).forEach(missedIds::remove);
        missedIds.addAll(topology.getRevokedTokenIdsList());
        boolean hadRevokedOperator = Stream.concat(
                        recovered.getTokensList().stream()
                                .filter(RevokedTokens::isOperator)
                                .map(RevokedTokens::getId),
                        recovered.getRevokedTokenIdsList().stream()
                                .takeWhile(id -> id != recovered.getLineage().getLastSharedRevocationId()))
                .anyMatch(missedIds::contains);
        List<Long> unauthorizedIds = TokenCreators.findUnauthorizedIds(recovered, topology, missedIds);
        missedIds.addAll(unauthorizedIds);
        // They are added only so that their revocation is recorded.
        recovered.getTokensList().stream()
                .filter(grant -> unauthorizedIds.contains(getId(grant)))
                .forEach(topology::addTokens);
        Predicate<TokenGrant> isRevoked =
                grant -> revokedIds.contains(getId(grant)) || missedIds.contains(getId(grant));
        revoke(topology, isRevoked);
        // These precede the revocations of recovered, which a node that has recorded only those cannot know.
        topology.clearTokenCreations();
        boolean lacksOperator = topology.getTokensList().stream().noneMatch(RevokedTokens::isOperator);
        for (TokenGrant grant : recovered.getTokensList()) {
            if (isRevoked.test(grant) || topology.getTokensList().contains(grant)) {
                continue;
            }
            int namesakeIndex = topology.getTokensList().stream()
                    .map(TokenGrant::getName)
                    .toList()
                    .indexOf(grant.getName());
            if (namesakeIndex < 0 && (lacksOperator || !hadRevokedOperator)) {
                topology.addTokens(grant);
            } else if (lacksOperator && isOperator(grant)) {
                topology.setTokens(namesakeIndex, grant);
            } else {
                LOG.warn(
                        "dropping token name='{}': its name is in use, or a revoked token may have created it",
                        grant.getName());
            }
        }
    }

    /** Returns those of {@code revokedIds} that {@code topology} grants, unless it has revoked and created them again. */
    public static List<Long> findMissedIds(ClusterStateOrBuilder topology, List<Long> revokedIds) {
        Set<Long> missedIds = new HashSet<>(revokedIds);
        topology.getRevokedTokenIdsList().forEach(missedIds::remove);
        return listIds(topology.getTokensList()).stream()
                .filter(missedIds::contains)
                .toList();
    }

    /** Returns the tokens that {@code record} knows of histories with a revocation that {@code topology} lacks. */
    public static List<TokenGrant> listOtherHistoryTokens(ClusterStateOrBuilder topology, WitnessRecord record) {
        Set<TokenGrant> grants = new LinkedHashSet<>();
        if (!findMissedIds(topology, record.getRevokedTokenIdsList()).isEmpty()) {
            grants.addAll(record.getOtherHistoryTokensList());
        }
        grants.addAll(listOtherHistoryTokens(topology, record.getTopology()));
        return List.copyOf(grants);
    }

    private static List<TokenGrant> listOtherHistoryTokens(ClusterStateOrBuilder topology, ClusterState other) {
        if (findMissedIds(topology, other.getRevokedTokenIdsList()).isEmpty()) {
            return List.of();
        }
        List<Long> unauthorizedIds = TokenCreators.findUnauthorizedIds(other, topology, List.of());
        return other.getTokensList().stream()
                .filter(grant -> !unauthorizedIds.contains(getId(grant)))
                .toList();
    }

    /**
     * Revokes the tokens that {@code summary} or {@code logTopology} has revoked in another history. If one is an operator's,
     * also revokes the tokens that the other history lacks, because that operator may have created them.
     */
    static void applyRevocations(ClusterState.Builder topology, WitnessRecord summary, ClusterState logTopology) {
        List<Long> revokedIds = Stream.concat(
                        summary.getRevokedTokenIdsList().stream(), logTopology.getRevokedTokenIdsList().stream())
                .toList();
        List<Long> missedIds = findMissedIds(topology, revokedIds);
        Set<TokenGrant> otherGrants = new LinkedHashSet<>(listOtherHistoryTokens(topology, logTopology));
        otherGrants.addAll(listOtherHistoryTokens(topology, summary));
        List<TokenGrant> grants = List.copyOf(topology.getTokensList());
        if (!missedIds.isEmpty()) {
            // If each history kept an operator that the other revoked, the other's new operators are no safer.
            boolean isOtherTrusted = otherGrants.stream()
                    .noneMatch(grant -> isOperator(grant)
                            && !grants.contains(grant)
                            && topology.getRevokedTokenIdsList().contains(getId(grant)));
            revoke(topology, grant -> missedIds.contains(getId(grant)));
            if (!otherGrants.isEmpty()
                    && grants.stream().anyMatch(grant -> isOperator(grant) && missedIds.contains(getId(grant)))) {
                boolean hasTrustedOperator = otherGrants.stream()
                        .filter(RevokedTokens::isOperator)
                        .anyMatch(grant -> topology.getTokensList().contains(grant)
                                || (isOtherTrusted && !revokedIds.contains(getId(grant))));
                revokeUnverifiedTokens(
                        topology, grant -> !otherGrants.contains(grant) && (hasTrustedOperator || !isOperator(grant)));
            }
        }
        keepOperators(topology, otherGrants, revokedIds);
        keepOperators(topology, logTopology.getTokensList(), revokedIds);
    }

    private static void revokeUnverifiedTokens(ClusterState.Builder topology, Predicate<TokenGrant> isUnverified) {
        topology.getTokensList().stream()
                .filter(isUnverified)
                .forEach(grant ->
                        LOG.warn("dropping token name='{}': a revoked token may have created it", grant.getName()));
        revoke(topology, isUnverified);
    }

    /** If {@code topology} has no operator left, adds those of {@code grants} that neither it nor {@code revokedIds} revokes. */
    private static void keepOperators(
            ClusterState.Builder topology, Collection<TokenGrant> grants, List<Long> revokedIds) {
        if (topology.getTokensList().stream().anyMatch(RevokedTokens::isOperator)) {
            return;
        }
        for (TokenGrant grant : grants) {
            if (isOperator(grant)
                    && !revokedIds.contains(getId(grant))
                    && !topology.getRevokedTokenIdsList().contains(getId(grant))) {
                revoke(topology, namesake -> namesake.getName().equals(grant.getName()));
                topology.addTokens(grant);
            }
        }
    }

    /** Returns whether a recovery has left {@code topology} without an operator, because each one may be revoked. */
    static boolean needsRecoveryToken(ClusterState topology) {
        return topology.getLineage().getAwaitsRestore()
                ? topology.getTokensCount() == 0
                : topology.getRevokedTokenIdsCount() > 0
                        && topology.getTokensList().stream().noneMatch(RevokedTokens::isOperator);
    }

    /** Before a restore, it is a monitor token, which {@link CatalogClient} then lets restore. */
    static void addRecoveryToken(ClusterState.Builder topology, String replicaId, String token) {
        String name = Tokens.RECOVERY_NAME_PREFIX + replicaId;
        revoke(topology, namesake -> namesake.getName().equals(name));
        topology.addTokens(TokenGrant.newBuilder()
                .setName(name)
                .setTokenHash(Tokens.hashToken(token))
                .addRoles(topology.getLineage().getAwaitsRestore() ? TokenRole.MONITOR : TokenRole.OPERATOR));
    }

    public static long computeDigest(ClusterState topology) {
        return topology.getRevokedTokenIdsList().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    public static List<Long> listIds(List<TokenGrant> grants) {
        return grants.stream()
                .filter(grant -> !grant.getTokenHash().isEmpty())
                .map(RevokedTokens::getId)
                .toList();
    }

    private static boolean isOperator(TokenGrant grant) {
        return grant.getRolesList().contains(TokenRole.OPERATOR);
    }

    private static long getId(TokenGrant grant) {
        return grant.getTokenHash().asReadOnlyByteBuffer().getLong();
    }
}
