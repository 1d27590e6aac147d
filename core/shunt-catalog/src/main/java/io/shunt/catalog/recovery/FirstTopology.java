package io.shunt.catalog.recovery;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.TopologyChanges;
import io.shunt.catalog.audit.AuditEvents;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.TokenGrant;
import io.shunt.protocol.wire.TokenRole;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the first topology of a catalog of which no node has a record. */
public final class FirstTopology {
    public static final String AWAITS_RESTORE_MESSAGE =
            "the catalog is empty, and nodes have data of an earlier one whose versions and revocations are unknown; run: shunt catalog restore FILE --version-floor N --new-token-file FILE";

    private static final Logger LOG = LoggerFactory.getLogger(FirstTopology.class);

    /** The longest that a cluster file allows, so that no scan is purged until a backup supplies the real one. */
    private static final Duration UNKNOWN_RETENTION = Duration.ofDays(366);

    private final NodeContext context;
    private final ReplicatedLog log;

    /** A command that seemed to fail may still be committed, so each attempt has the same token. */
    private @Nullable String token;

    FirstTopology(NodeContext context, ReplicatedLog log) {
        this.context = context;
        this.log = log;
    }

    /**
     * Generates the first token if the cluster file has none, so that no revoked one returns after the loss of every disk.
     *
     * @param hasUnrecordedHistory whether nodes have data of an earlier catalog. The only token can then just restore
     * @param onFinished runs whether or not the topology is committed
     */
    void commitTopology(ClusterState clusterFile, boolean hasUnrecordedHistory, Runnable onFinished) {
        ClusterState.Builder topology = clusterFile.toBuilder()
                .setEpoch(1)
                .setCatalogId(context.loop().random().nextLong() | 1);
        try {
            if (hasUnrecordedHistory) {
                LOG.warn(AWAITS_RESTORE_MESSAGE);
                topology.clearTokens()
                        .addTokens(writeToken()
                                .setName(Tokens.RECOVERY_NAME_PREFIX + context.nodeId())
                                .addRoles(TokenRole.MONITOR))
                        .setRetentionMillis(UNKNOWN_RETENTION.toMillis())
                        .getLineageBuilder()
                        .setAwaitsRestore(true);
            } else {
                // The file has no group for a station that entered it after its initialization.
                TopologyChanges.placeNewStations(topology);
            }
            if (topology.getTokensCount() == 0) {
                topology.addTokens(writeToken().setName("admin").addAllRoles(Tokens.ROLES));
            }
        } catch (IOException e) {
            LOG.error("cannot write the first token", e);
            onFinished.run();
            return;
        }
        log.append(
                CatalogState.createCommand()
                        .setTopology(topology)
                        .setOrigin(AuditEvents.createOrigin(
                                AuditEvents.CATALOG_ACTOR, context.loop().wallTimeMillis()))
                        .setBaseEpoch(0)
                        .build()
                        .toByteString(),
                _ -> onFinished.run());
    }

    private TokenGrant.Builder writeToken() throws IOException {
        if (token == null) {
            token = Tokens.generateToken();
        }
        log.writeFirstToken(token);
        return TokenGrant.newBuilder().setTokenHash(Tokens.hashToken(token));
    }
}
