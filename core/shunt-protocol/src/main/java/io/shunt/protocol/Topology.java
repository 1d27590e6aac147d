package io.shunt.protocol;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.RetentionIncrease;
import io.shunt.protocol.wire.TokenGrant;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An immutable {@link ClusterState} with indexes for lookup. */
public final class Topology {
    /** How far a stored scan's {@code scanned_at} may be ahead of the present. */
    public static final long MAX_SCAN_LEAD_MILLIS = 15 * 60_000;

    /** The syntax of node ids and scorer names, which become file names, certificate subjects and metric labels. */
    public static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

    private static final int RETENTION_TO_GRACE_RATIO = 128;

    private final ClusterState state;
    private final List<Member> loops;
    private final Set<String> closedStations;
    private final Map<String, Member> memberById = new HashMap<>();
    private final Map<String, ReplicaGroup> groupByStation = new HashMap<>();
    private final Map<ByteString, TokenGrant> grantByTokenHash = new HashMap<>();

    public Topology(ClusterState state) {
        this.state = state;
        closedStations = Set.copyOf(state.getClosedStationsList());
        loops = LoopIds.listLoops(state.getMembersList());
        loops.forEach(member -> memberById.put(member.getId(), member));
        for (ReplicaGroup group : state.getGroupsList()) {
            group.getStationsList().forEach(station -> groupByStation.put(station, group));
        }
        state.getTokensList().forEach(grant -> grantByTokenHash.put(grant.getTokenHash(), grant));
    }

    public ClusterState getState() {
        return state;
    }

    public long getEpoch() {
        return state.getEpoch();
    }

    /** Returns the newest {@linkplain ProtocolVersions protocol version} whose formats, commands and fields may be used. */
    public int getClusterVersion() {
        return getClusterVersion(state);
    }

    /** The version in a cluster file, which has epoch 0, applies only once a new catalog has adopted it. */
    public static int getClusterVersion(ClusterState state) {
        return Math.max(ProtocolVersions.RELEASE.minVersion(), state.getEpoch() == 0 ? 0 : state.getClusterVersion());
    }

    /** Returns how long a member may be unreachable before it is replaced in its replica groups. Zero turns repair off. */
    public Duration getRepairAfter() {
        return ClusterSetting.getRepairAfter(state);
    }

    /** Returns the members, and the further {@linkplain LoopIds event loops} of coordinators. */
    public List<Member> getLoops() {
        return loops;
    }

    /** Finds an event loop by its id too. */
    public @Nullable Member findMember(String nodeId) {
        return memberById.get(nodeId);
    }

    public List<Member> getMembers(NodeRole role) {
        return state.getMembersList().stream()
                .filter(member -> member.getRole() == role)
                .toList();
    }

    /** Returns the members that run scorers. */
    public List<Member> getWorkers() {
        return state.getMembersList().stream()
                .filter(member -> member.getRole() != NodeRole.COORDINATOR && member.getRole() != NodeRole.CATALOG)
                .toList();
    }

    /** Returns whether {@code other} has the same members and the same stations in each group, from which all routes follow. */
    public boolean hasSameRoutes(Topology other) {
        if (state.getGroupsCount() != other.state.getGroupsCount()) {
            return false;
        }
        for (int index = 0; index < state.getGroupsCount(); index++) {
            ReplicaGroup group = state.getGroups(index);
            ReplicaGroup otherGroup = other.state.getGroups(index);
            if (group.getId() != otherGroup.getId() || !group.getStationsList().equals(otherGroup.getStationsList())) {
                return false;
            }
        }
        return state.getMembersList().equals(other.state.getMembersList());
    }

    public @Nullable ReplicaGroup findGroup(String station) {
        return groupByStation.get(station);
    }

    public @Nullable ReplicaGroup findGroupById(int groupId) {
        return state.getGroupsList().stream()
                .filter(group -> group.getId() == groupId)
                .findFirst()
                .orElse(null);
    }

    public boolean isStationClosed(String station) {
        return closedStations.contains(station);
    }

    public boolean isDecommissioning(String nodeId) {
        return state.getDecommissioningNodeIdsList().contains(nodeId);
    }

    /** Returns the intake nodes that are not being decommissioned. */
    public List<Member> listRemainingIntakeNodes() {
        return getMembers(NodeRole.INTAKE).stream()
                .filter(node -> !isDecommissioning(node.getId()))
                .toList();
    }

    /** Returns whether a read quorum of the group has ever been ready. */
    public boolean isGroupStarted(int groupId) {
        return state.getStartedGroupIdsList().contains(groupId);
    }

    /** Returns whether the group is known to have no confirmed scan. No write to it is confirmed under this topology. */
    public boolean isGroupEmpty(int groupId) {
        return state.getEmptyGroupIdsList().contains(groupId);
    }

    /** Throws {@code INVALID_ARGUMENT} for an unknown station. */
    public ReplicaGroup requireGroup(String station) {
        ReplicaGroup group = findGroup(station);
        if (group == null) {
            throw ShuntException.invalidArgument("station=\"" + station + "\" is not an intake node of this cluster");
        }
        return group;
    }

    public @Nullable TokenGrant findGrant(ByteString tokenHash) {
        return grantByTokenHash.get(tokenHash);
    }

    /**
     * Returns the time before which scans may have expired at {@code presentMillis}, under this retention or an earlier one.
     * No earlier scan is stored, and no later one may be purged. The shortest retention bounds the effect of wrong clocks.
     */
    public static long computeExpiredBeforeMillis(
            long retentionMillis, RetentionIncrease increase, long presentMillis) {
        long effectiveRetentionMillis = increase.hasPending()
                ? Math.min(retentionMillis, increase.getPending().getPreviousRetentionMillis())
                : retentionMillis;
        return Math.max(
                presentMillis - effectiveRetentionMillis,
                Math.min(increase.getExpiredBeforeMillis(), presentMillis - increase.getShortestRetentionMillis()));
    }

    /** Returns how long scans stay readable after their retention, so that a sweep of the whole retention can finish. */
    public static long computeReadGraceMillis(long retentionMillis) {
        return Math.min(retentionMillis / RETENTION_TO_GRACE_RATIO, Limits.MAX_DEADLINE.toMillis());
    }

    public @Nullable RecallJobRecord findRecallJob(long id) {
        return state.getRecallJobsList().stream()
                .filter(job -> job.getId() == id)
                .findFirst()
                .orElse(null);
    }

    /** A recall scores with the active scorers only, so it would miss the scans whose verdicts other scorers decided. */
    public void checkScorersUnchanged(long sinceVersion) {
        if (sinceVersion <= state.getScorerChangeVersion()) {
            throw new ShuntException(
                    ErrorCode.CONFIRMATION_REQUIRED,
                    ("since_version=%d spans a change of scorers under rule_version=%d, and a recall cannot list the verdicts that this changed."
                                    + " A recall job with since_scorer_digest can. To list the effect of the rule changes alone, set ignore_scorer_change (--ignore-scorer-change)")
                            .formatted(sinceVersion, state.getScorerChangeVersion()));
        }
    }

    /** Returns the time of the last recovery of the catalog that may have lost stations, accepted or not, or 0. */
    public long getLastLossMillis() {
        return Math.max(
                state.getLineage().getStationsLostAtMillis(), state.getLineage().getAcceptedLossAtMillis());
    }

    /** Throws if a forced recovery of the catalog may have lost a station that has retained scans from {@code from} on. */
    public void checkStationsKnown(Instant from, long nowMillis) {
        long lostAtMillis = state.getLineage().getStationsLostAtMillis();
        Instant newestLostScanTime = Instant.ofEpochMilli(lostAtMillis + MAX_SCAN_LEAD_MILLIS);
        if (lostAtMillis > 0
                && nowMillis - state.getRetentionMillis() <= newestLostScanTime.toEpochMilli()
                && from.isBefore(newestLostScanTime)) {
            throw new ShuntException(
                    ErrorCode.INPUT_UNAVAILABLE,
                    "from=%s, and the recovery of the catalog at %s may have lost stations with scans up to %s; to accept that, run: shunt catalog accept-loss"
                            .formatted(from, Instant.ofEpochMilli(lostAtMillis), newestLostScanTime));
        }
    }
}
