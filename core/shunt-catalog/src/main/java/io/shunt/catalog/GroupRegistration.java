package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.Cancellable;
import io.shunt.protocol.Component;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.GroupReport;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tells the catalog which replicas of an intake node are ready, until {@link GroupAdoption} has recorded their groups. */
public final class GroupRegistration implements Component {
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private final NodeContext context;
    private final IntPredicate isGroupReady;
    private Topology topology = Positions.EMPTY.topology();
    private List<Integer> pendingGroupIds = List.of();
    private Cancellable timer = () -> {};

    public GroupRegistration(NodeContext context, IntPredicate isGroupReady) {
        this.context = context;
        this.isGroupReady = isGroupReady;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
        pendingGroupIds = topology.getState().getGroupsList().stream()
                .filter(group -> group.getReplicasList().contains(context.nodeId()))
                .map(ReplicaGroup::getId)
                .filter(groupId -> !topology.isGroupStarted(groupId))
                .toList();
        timer.cancel();
        if (topology.getEpoch() > 0 && !pendingGroupIds.isEmpty()) {
            sendReport();
        }
    }

    @Override
    public @Nullable String getUnreadyReason() {
        ReplicaGroup ownGroup = topology.findGroup(context.nodeId());
        return ownGroup != null && pendingGroupIds.contains(ownGroup.getId())
                ? "waiting for the catalog to record the start of group " + ownGroup.getId()
                : null;
    }

    private void sendReport() {
        GroupReport.Builder report = GroupReport.newBuilder();
        pendingGroupIds.stream().filter(isGroupReady::test).forEach(report::addReadyGroupIds);
        if (report.getReadyGroupIdsCount() > 0) {
            for (String replicaId : CatalogMessages.getReplicaIds(topology)) {
                CatalogMessages.send(
                        context.network().getPeer(replicaId),
                        CatalogMessage.newBuilder().setGroupReport(report));
            }
        }
        timer = context.loop().schedule(REPORT_INTERVAL_NANOS, this::sendReport);
    }
}
