package io.shunt.catalog.placement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.GroupCopyProgress;
import io.shunt.protocol.wire.GroupReport;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells the catalog which replicas of an intake node are ready, and how far its copies are, while {@link GroupAdoption} needs that. */
public final class GroupRegistration implements Component {
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** At a first start all intake nodes report, so each unstarted group adds this much to the interval. */
    private static final long INTERVAL_PER_UNSTARTED_GROUP_NANOS = MILLISECONDS.toNanos(4);

    /** After a zone's loss all groups change. This limits a catalog replica to about 400 reports a second. */
    private static final long INTERVAL_PER_CHANGING_GROUP_NANOS = MILLISECONDS.toNanos(15);

    private final NodeContext context;
    private final IntPredicate isGroupReady;
    private final Supplier<List<GroupCopyProgress>> listCopies;
    private Topology topology = Positions.EMPTY.topology();
    private List<Integer> pendingGroupIds = List.of();
    private List<ReplicaGroup> undersizedGroups = List.of();
    private Cancellable timer = () -> {};

    public GroupRegistration(
            NodeContext context, IntPredicate isGroupReady, Supplier<List<GroupCopyProgress>> listCopies) {
        this.listCopies = listCopies;
        this.context = context;
        this.isGroupReady = isGroupReady;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        List<ReplicaGroup> groups = topology.getState().getGroupsList();
        undersizedGroups = ReplicaPlacement.listUndersizedGroups(groups);
        pendingGroupIds = groups.stream()
                .filter(group -> group.getReplicasList().contains(context.nodeId()))
                .filter(group -> !topology.isGroupStarted(group.getId())
                        || group.hasChange()
                        || undersizedGroups.contains(group)
                        || (!undersizedGroups.isEmpty() && group.equals(groups.getLast())))
                .map(ReplicaGroup::getId)
                .toList();
        timer.cancel();
        if (topology.getEpoch() > 0 && !pendingGroupIds.isEmpty()) {
            long maxJitterNanos = getReportIntervalNanos() - REPORT_INTERVAL_NANOS;
            if (maxJitterNanos == 0) {
                sendReport();
            } else {
                timer = context.loop().schedule(context.loop().random().nextLong(maxJitterNanos), this::sendReport);
            }
        }
    }

    @Override
    public @Nullable String getUnreadyReason() {
        ReplicaGroup ownGroup = topology.findGroup(context.nodeId());
        if (ownGroup == null) {
            return null;
        }
        if (!topology.isGroupStarted(ownGroup.getId()) || topology.isGroupEmpty(ownGroup.getId())) {
            return "waiting for the catalog to record the start of group " + ownGroup.getId();
        }
        // When the addition of a second station ends, no scan has only one copy.
        return topology.getState().getGroupsList().stream()
                .filter(group -> (group.hasChange()
                                ? group.getChange().getSourcesCount() == 1
                                : group.getReplicasCount() == 1 && undersizedGroups.contains(group))
                        && ownGroup.equals(topology.getState().getGroupsList().getLast()))
                .findFirst()
                .map(group -> "waiting for a second replica of group %d, which needs %s to be ready"
                        .formatted(group.getId(), group.getReplicas(0)))
                .orElse(null);
    }

    private void sendReport() {
        GroupReport.Builder report = GroupReport.newBuilder().addAllCopies(listCopies.get());
        pendingGroupIds.stream().filter(isGroupReady::test).forEach(report::addReadyGroupIds);
        if (report.getReadyGroupIdsCount() + report.getCopiesCount() > 0) {
            for (String replicaId : CatalogMessages.getReplicaIds(topology)) {
                CatalogMessages.send(
                        context.network().getPeer(replicaId),
                        CatalogMessage.newBuilder().setGroupReport(report));
            }
        }
        timer = context.loop().schedule(getReportIntervalNanos(), this::sendReport);
    }

    private long getReportIntervalNanos() {
        int unstartedCount =
                topology.getState().getGroupsCount() - topology.getState().getStartedGroupIdsCount();
        long changingCount = topology.getState().getGroupsList().stream()
                .filter(ReplicaGroup::hasChange)
                .count();
        return Math.max(
                REPORT_INTERVAL_NANOS,
                unstartedCount * INTERVAL_PER_UNSTARTED_GROUP_NANOS
                        + changingCount * INTERVAL_PER_CHANGING_GROUP_NANOS);
    }
}
