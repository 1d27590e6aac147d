package io.shunt.catalog.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.EpochTurns;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.GroupReport;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, records that a replica group has started once a read quorum of it is ready. An empty disk cannot tell a
 * new group from a lost one without this record. See journal/bugs/empty-disks-vouch.md.
 * It also completes each change of a group once its members have copied the rows, and adds replicas to undersized groups.
 */
public final class GroupAdoption implements Component {
    /** Lets the groups of a new cluster share a few epochs, because every node fetches and stores each topology. */
    private static final long MIN_APPEND_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** A node whose last report is older may have stopped. */
    private static final long MAX_REPORT_AGE_NANOS = MILLISECONDS.toNanos(300);

    /** How long a finished change waits to share its epoch with those still running, for each other changing group. */
    private static final long COMPLETION_DELAY_PER_GROUP_NANOS = MILLISECONDS.toNanos(50);

    /** An update visits every group, and after a zone's loss hundreds of nodes report. */
    private static final long UPDATE_INTERVAL_PER_GROUP_NANOS = MILLISECONDS.toNanos(1);

    /** Up to this many groups, each report causes an update. */
    private static final int MAX_UNPACED_GROUP_COUNT = 16;

    private final NodeContext context;
    private final ReplicatedLog log;
    private final EpochTurns turns;
    private final Map<String, GroupReport> reportByNodeId = new HashMap<>();
    private final Map<String, Long> reportNanosByNodeId = new HashMap<>();
    private Topology topology = Positions.EMPTY.topology();
    private boolean isAppending;
    private boolean isUpdateScheduled;

    /** When the leader first found a change that it could complete. Null if it has found none. */
    private @Nullable Long completableSinceNanos;

    public GroupAdoption(NodeContext context, ReplicatedLog log, EpochTurns turns) {
        this.turns = turns;
        this.context = context;
        this.log = log;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (!message.hasGroupReport()) {
            return;
        }
        reportByNodeId.put(sender.getId(), message.getGroupReport());
        reportNanosByNodeId.put(sender.getId(), context.loop().nanoTime());
        int groupCount = topology.getState().getGroupsCount();
        if (groupCount <= MAX_UNPACED_GROUP_COUNT) {
            updateGroups();
        } else if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            context.loop()
                    .schedule(Math.min(groupCount * UPDATE_INTERVAL_PER_GROUP_NANOS, MAX_REPORT_AGE_NANOS / 2), () -> {
                        isUpdateScheduled = false;
                        updateGroups();
                    });
        }
    }

    private void updateGroups() {
        if (context.nodeId().equals(log.getLeaderId())
                && topology.getEpoch() > 0
                && !isAppending
                && planNextTopology() != null) {
            isAppending = true;
            turns.addTurn(this::appendNextTopology);
        }
    }

    private void appendNextTopology(Runnable onEnded) {
        ClusterState next = planNextTopology();
        if (next == null) {
            isAppending = false;
            onEnded.run();
            return;
        }
        if (updateCompletionTimer()) {
            completableSinceNanos = null;
        }
        // The command has no effect if another has taken its epoch. The replicas then report again.
        log.append(
                CatalogState.createTopologyCommand(
                        topology.getState(),
                        PlannedChanges.deferChanges(topology.getState(), next),
                        context.loop().wallTimeMillis()),
                _ -> {
                    context.loop().schedule(MIN_APPEND_INTERVAL_NANOS, () -> isAppending = false);
                    onEnded.run();
                });
    }

    /** Returns null if nothing is to change. */
    private @Nullable ClusterState planNextTopology() {
        List<Integer> groupIds = topology.getState().getGroupsList().stream()
                .filter(group -> !topology.isGroupStarted(group.getId()) && hasReadQuorum(group))
                .map(ReplicaGroup::getId)
                // The plan gives an empty group other members without a copy.
                .filter(groupId -> topology.getState().getPlannedGroupsList().stream()
                        .noneMatch(planned -> planned.getId() == groupId))
                .toList();
        List<ReplicaGroup> undersizedGroups =
                ReplicaPlacement.listUndersizedGroups(topology.getState().getGroupsList());
        ClusterState.Builder next = topology.getState().toBuilder().setEpoch(topology.getEpoch() + 1);
        boolean areCompletionsDue = updateCompletionTimer();
        for (int index = 0; index < next.getGroupsCount(); index++) {
            ReplicaGroup group = next.getGroups(index);
            if (areCompletionsDue && canCompleteChange(group)) {
                next.setGroups(index, GroupChanges.completeChange(group));
            } else if (undersizedGroups.contains(group) && canGrow(group)) {
                ReplicaPlacement.planGrowth(topology, group, this::hasRecentReport)
                        .ifPresent(request -> GroupChanges.startChange(next, request));
            }
        }
        if (groupIds.isEmpty()
                && next.getGroupsList().equals(topology.getState().getGroupsList())) {
            return null;
        }
        next.addAllStartedGroupIds(groupIds);
        if (!FeatureGate.V0_6.isOpen(topology.getState())) {
            List<Integer> emptyGroupIds = PlannedChanges.listUnstartedEmptyGroupIds(next);
            next.clearEmptyGroupIds().addAllEmptyGroupIds(emptyGroupIds);
        }
        return next.build();
    }

    /** Returns whether all changes can complete, or the first that could has waited long enough for the others. */
    private boolean updateCompletionTimer() {
        List<ReplicaGroup> changingGroups = topology.getState().getGroupsList().stream()
                .filter(ReplicaGroup::hasChange)
                .toList();
        long completableCount =
                changingGroups.stream().filter(this::canCompleteChange).count();
        if (completableCount == 0) {
            completableSinceNanos = null;
            return false;
        }
        long nowNanos = context.loop().nanoTime();
        if (completableSinceNanos == null) {
            completableSinceNanos = nowNanos;
        }
        return completableCount == changingGroups.size()
                || nowNanos - completableSinceNanos >= (changingGroups.size() - 1) * COMPLETION_DELAY_PER_GROUP_NANOS;
    }

    private boolean canCompleteChange(ReplicaGroup group) {
        return GroupChanges.canCompleteChange(
                group,
                nodeId -> GroupChanges.hasCopied(group, getReport(nodeId).getCopiesList()),
                /* hasFailed= */ _ -> false);
    }

    /** The larger quorums leave no spare replica during the copy, so none may be missing. */
    private boolean canGrow(ReplicaGroup group) {
        return topology.isGroupStarted(group.getId())
                && !group.hasChange()
                && group.getReplicasList().stream()
                        .allMatch(nodeId -> hasRecentReport(nodeId) && isReady(nodeId, group));
    }

    /** A node reports only while it is ready in some group. */
    private boolean hasRecentReport(String nodeId) {
        Long reportNanos = reportNanosByNodeId.get(nodeId);
        return reportNanos != null && context.loop().nanoTime() - reportNanos <= MAX_REPORT_AGE_NANOS;
    }

    private boolean isReady(String nodeId, ReplicaGroup group) {
        return getReport(nodeId).getReadyGroupIdsList().contains(group.getId());
    }

    private GroupReport getReport(String nodeId) {
        return reportByNodeId.getOrDefault(nodeId, GroupReport.getDefaultInstance());
    }

    private boolean hasReadQuorum(ReplicaGroup group) {
        long readyCount = group.getReplicasList().stream()
                .filter(nodeId -> isReady(nodeId, group))
                .count();
        return readyCount >= group.getReadQuorum();
    }
}
