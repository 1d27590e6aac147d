package io.shunt.client;

import static java.util.Objects.requireNonNullElse;

import io.shunt.api.AuditPage;
import io.shunt.api.ClusterStatus;
import io.shunt.api.ShuntException;
import io.shunt.protocol.ClusterSetting;
import io.shunt.protocol.Topology;
import io.shunt.protocol.UpgradeProgress;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.ProposalCodec;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.GetAudit;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.SetDecommissioning;
import io.shunt.protocol.wire.SetStationClosed;
import io.shunt.protocol.wire.StatusRequest;
import io.shunt.protocol.wire.TokenGrant;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operator's calls of a {@link ShuntClient}. Each needs the role {@code operator}. */
public final class ClusterAdmin {
    private final ClientEngine engine;
    private final WireClient wire;

    ClusterAdmin(ClientEngine engine) {
        this.engine = engine;
        wire = new WireClient(engine);
    }

    /** Probes every node. The role {@code monitor} suffices. */
    public CompletableFuture<ClusterStatus> getStatus(Duration timeout) {
        return CallFutures.mapResult(requestStatus(timeout), response -> decodeStatus(response.getStatus()));
    }

    /** Returns the calls that publish, activate and remove versions of the scorers. */
    public ScorerAdmin getScorers() {
        return new ScorerAdmin(engine, this);
    }

    /** Reads the value of every setting, by keys such as {@code retention_s}. */
    public CompletableFuture<Map<String, String>> getSettings(Duration timeout) {
        return CallFutures.mapResult(
                wire.callCatalog(
                        CatalogRequest.newBuilder().setGetTopology(true).build(), timeout),
                response -> ClusterSetting.formatValues(response.getTopology()));
    }

    /**
     * Changes all of the given settings or none, and returns the topology epoch that has them.
     *
     * @param allowsDataLoss confirms a shorter retention, which otherwise fails with {@code CONFIRMATION_REQUIRED}
     */
    public CompletableFuture<Long> changeSettings(
            Map<String, String> valueByKey, boolean allowsDataLoss, Duration timeout) {
        ChangeSettings.Builder change = ChangeSettings.newBuilder().setAllowDataLoss(allowsDataLoss);
        valueByKey.forEach((key, value) -> change.addValuesBuilder().setKey(key).setValue(value));
        return changeTopology(CatalogRequest.newBuilder().setChangeSettings(change), timeout);
    }

    /**
     * Reads a page of the audit trail, newest first. The role {@code analyst} suffices.
     *
     * @param cursor that of the previous page, or null for the newest events
     * @param limit from 1 to 1,000
     */
    public CompletableFuture<AuditPage> readAuditTrail(@Nullable String cursor, int limit, Duration timeout) {
        GetAudit.Builder request =
                GetAudit.newBuilder().setCursor(requireNonNullElse(cursor, "")).setLimit(limit);
        return CallFutures.mapResult(
                wire.callCatalog(
                        CatalogRequest.newBuilder().setGetAudit(request).build(), timeout),
                ProposalCodec::decodeAuditPage);
    }

    /**
     * Returns a new token. The cluster keeps only its hash.
     *
     * @param roles one or more of {@code controller}, {@code analyst}, {@code operator} and {@code monitor}
     * @param expiresAt null for a token that is valid until its revocation
     */
    public CompletableFuture<String> createToken(
            String name, List<String> roles, @Nullable Instant expiresAt, Duration timeout) {
        String token = Tokens.generateToken();
        TokenGrant.Builder grant = TokenGrant.newBuilder().setName(name).setTokenHash(Tokens.hashToken(token));
        try {
            roles.forEach(role -> grant.addRoles(Tokens.parseRole(role)));
            if (expiresAt != null) {
                grant.setExpiresAtMillis(ProposalCodec.encodeTime("expires_at", expiresAt));
            }
        } catch (ShuntException e) {
            return CompletableFuture.failedFuture(e);
        }
        return CallFutures.mapResult(
                changeTopology(CatalogCodec.encodeTokenCreation(grant.build()), timeout), _ -> token);
    }

    /** Revokes a token, on open connections too, and returns the topology epoch. */
    public CompletableFuture<Long> revokeToken(String name, Duration timeout) {
        return changeTopology(CatalogRequest.newBuilder().setRevokeToken(name), timeout);
    }

    /**
     * Starts to move an intake node's replicas to other nodes, or removes any other node at once, and returns the topology
     * epoch. The node leaves {@link ClusterStatus#healthByNodeId} when the move ends. For an intake node, it is safe to repeat.
     */
    public CompletableFuture<Long> decommissionNode(String nodeId, Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);
        return CallFutures.composeResult(
                wire.callCatalog(
                        CatalogRequest.newBuilder().setGetTopology(true).build(), timeout),
                response -> startDecommission(new Topology(response.getTopology()), nodeId, deadline));
    }

    private CompletableFuture<Long> startDecommission(Topology topology, String nodeId, Deadline deadline) {
        Member member = topology.findMember(nodeId);
        if (member == null && topology.findGroup(nodeId) != null) {
            return CompletableFuture.completedFuture(topology.getEpoch());
        }
        CatalogRequest.Builder request = CatalogRequest.newBuilder().setBaseEpoch(topology.getEpoch());
        if (member != null && member.getRole() == NodeRole.INTAKE) {
            request.setSetDecommissioning(
                    SetDecommissioning.newBuilder().setNodeId(nodeId).setDecommissioning(true));
        } else {
            request.setRemoveMember(nodeId);
        }
        return CallFutures.mapResult(wire.submitCatalogCall(request.build(), deadline), CatalogResponse::getEpoch);
    }

    /** Keeps an intake node whose decommission has not ended, and returns the topology epoch. */
    public CompletableFuture<Long> cancelDecommission(String nodeId, Duration timeout) {
        return changeTopology(
                CatalogRequest.newBuilder()
                        .setSetDecommissioning(SetDecommissioning.newBuilder().setNodeId(nodeId)),
                timeout);
    }

    /** Makes new scans of {@code station} fail with {@code INVALID_ARGUMENT}, and returns the topology epoch. */
    public CompletableFuture<Long> closeStation(String station, Duration timeout) {
        return changeTopology(
                CatalogRequest.newBuilder()
                        .setSetStationClosed(SetStationClosed.newBuilder()
                                .setStation(station)
                                .setClosed(true)),
                timeout);
    }

    /** Undoes {@link #closeStation}, and returns the topology epoch. */
    public CompletableFuture<Long> openStation(String station, Duration timeout) {
        return changeTopology(
                CatalogRequest.newBuilder()
                        .setSetStationClosed(SetStationClosed.newBuilder().setStation(station)),
                timeout);
    }

    /** Starts to even out the replicas, and returns the topology epoch. {@link ClusterStatus#rebalancing} is true until that ends. */
    public CompletableFuture<Long> startRebalance(Duration timeout) {
        return changeTopology(CatalogRequest.newBuilder().setStartRebalance(true), timeout);
    }

    private CompletableFuture<Long> changeTopology(CatalogRequest.Builder request, Duration timeout) {
        return CallFutures.mapResult(wire.callCatalog(request.build(), timeout), CatalogResponse::getEpoch);
    }

    /**
     * Raises the cluster version to what every member supports, and returns it once queries use that version's matcher. Nodes
     * of an older release cannot join afterwards. It fails with {@code VERSION_CONFLICT} while only some members are known to
     * support a higher version, and is safe to repeat.
     */
    public CompletableFuture<Integer> finalizeUpgrade(Duration timeout) {
        Deadline deadline = Deadline.after(engine.nanoTime(), timeout);

        return CallFutures.composeResult(
                requestStatus(timeout), response -> raiseClusterVersion(response.getStatus(), deadline));
    }

    private CompletableFuture<Integer> raiseClusterVersion(FleetStatus status, Deadline deadline) {
        int version = new UpgradeProgress(status).selectClusterVersion();
        CatalogRequest request = CatalogRequest.newBuilder()
                .setFinalizeUpgrade(version)
                .setBaseEpoch(status.getTopologyEpoch())
                .build();
        return CallFutures.mapResult(wire.submitCatalogCall(request, deadline), _ -> version);
    }

    CompletableFuture<AdminResponse> requestStatus(Duration timeout) {
        return wire.callAdmin(
                AdminRequest.newBuilder()
                        .setStatus(StatusRequest.getDefaultInstance())
                        .build(),
                timeout);
    }

    private static ClusterStatus decodeStatus(FleetStatus status) {
        Map<String, String> healthByNodeId = new LinkedHashMap<>();
        status.getNodesList()
                .forEach(node ->
                        healthByNodeId.put(node.getId(), node.getHealth().name().toLowerCase(Locale.ROOT)));
        return new ClusterStatus(
                status.getClusterVersion(),
                status.getUpgradeNotice(),
                status.getRuleVersion(),
                status.getCatalogLeader(),
                status.getUnderReplicatedGroups(),
                status.getRebalancing(),
                Collections.unmodifiableMap(healthByNodeId));
    }
}
