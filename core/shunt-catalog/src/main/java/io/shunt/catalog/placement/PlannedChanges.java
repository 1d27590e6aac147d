package io.shunt.catalog.placement;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.ReplicaContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.ClusterStateOrBuilder;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Commits the start of a group's change in two epochs. The first only plans it, and the leader starts it once most witnesses have
 * recorded that. A recovery can lose the last epoch, but then finds the plan, and starts the same change. See
 * models/planned-change.pml and journal/bugs/lost-group-change.md. From cluster version 7 an added group starts in the same way:
 * for one epoch it is both started and empty.
 */
public final class PlannedChanges {
    private final ReplicaContext replica;
    private boolean isAppending;

    public PlannedChanges(ReplicaContext replica) {
        this.replica = replica;
    }

    /** Returns {@code next} with a plan in place of each change that it starts. It has the groups of {@code base} at their indexes. */
    public static ClusterState deferChanges(ClusterState base, ClusterState next) {
        ClusterState.Builder deferred = next.toBuilder();
        for (int index = 0; index < base.getGroupsCount(); index++) {
            ReplicaGroup group = next.getGroups(index);
            if (group.getEpoch() == base.getGroups(index).getEpoch()) {
                continue;
            }
            if (base.getPlannedGroupsList().stream().anyMatch(planned -> planned.getId() == group.getId())) {
                throw new ShuntException(
                        ErrorCode.VERSION_CONFLICT, "group %d has a planned change".formatted(group.getId()));
            }
            deferred.setGroups(index, base.getGroups(index)).addPlannedGroups(group);
        }
        return deferred.build();
    }

    /** Starts the planned changes of {@code topology}, except for the groups that a restore has replaced since. A plan without a copy needs an empty group. */
    public static ClusterState.Builder startChanges(ClusterState.Builder topology) {
        Map<Integer, ReplicaGroup> plannedById = new HashMap<>();
        topology.getPlannedGroupsList().forEach(planned -> plannedById.put(planned.getId(), planned));
        for (int index = 0; index < topology.getGroupsCount(); index++) {
            ReplicaGroup group = topology.getGroups(index);
            ReplicaGroup planned = plannedById.get(group.getId());
            if (planned != null
                    && (planned.hasChange()
                            ? planned.getChange().getPreviousEpoch() == group.getEpoch()
                            : topology.getEmptyGroupIdsList().contains(group.getId()))
                    && planned.getStationsList().equals(group.getStationsList())) {
                topology.setGroups(index, planned);
            }
        }
        List<Integer> emptyGroupIds = listUnstartedEmptyGroupIds(topology);
        return topology.clearPlannedGroups().clearEmptyGroupIds().addAllEmptyGroupIds(emptyGroupIds);
    }

    static List<Integer> listUnstartedEmptyGroupIds(ClusterStateOrBuilder topology) {
        return topology.getEmptyGroupIdsList().stream()
                .filter(groupId -> !topology.getStartedGroupIdsList().contains(groupId))
                .toList();
    }

    private static boolean hasPlans(ClusterState topology) {
        return topology.getPlannedGroupsCount() > 0
                || listUnstartedEmptyGroupIds(topology).size() < topology.getEmptyGroupIdsCount();
    }

    /** Called after each change of the state, of the leader, or of the witnesses' records. */
    public void update() {
        ClusterState topology = replica.getState().topology();
        if (isAppending
                || !hasPlans(topology)
                || !replica.canPropose()
                || !replica.barrier().hasRecordedEpoch(topology.getEpoch())) {
            return;
        }
        isAppending = true;
        replica.log()
                .append(
                        CatalogState.createTopologyCommand(
                                topology,
                                startChanges(topology.toBuilder().setEpoch(topology.getEpoch() + 1))
                                        .build(),
                                replica.getLoop().wallTimeMillis()),
                        isApplied -> {
                            isAppending = false;
                            if (isApplied) {
                                // The command has no effect if another has taken its epoch.
                                update();
                            }
                        });
    }
}
