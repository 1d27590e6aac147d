package io.shunt.query.execution.read;

import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import io.shunt.protocol.wire.SliceReply;
import io.shunt.protocol.wire.SliceRequest;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.replan.TaskStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one slice of a recall from a read quorum. One replica lists its rows, and the others prove with a digest that
 * they have the same ones. If they do not, another read unites the keys and rows of a whole quorum.
 */
final class SliceRead {
    final ScanSlice slice;

    private final RecallScan scan;
    private final RecallScan.Group group;
    private final boolean unitesReplicas;
    private final List<SliceTask> tasks = new ArrayList<>(2);
    private final Map<NodeModel, ScanDigest> digestByNode = new LinkedHashMap<>();
    private final Map<NodeModel, SliceReply> listByNode = new LinkedHashMap<>();
    private final Set<NodeModel> expiredNodes = new HashSet<>();
    private @Nullable SliceTask replacedTask;
    private boolean ended;

    SliceRead(RecallScan scan, RecallScan.Group group, ScanSlice slice, boolean unitesReplicas) {
        this.scan = scan;
        this.group = group;
        this.slice = slice;
        this.unitesReplicas = unitesReplicas;
    }

    boolean isEnded() {
        return ended;
    }

    /** Starts the missing tasks on free replicas, and returns whether the read has all that it needs. */
    boolean startTasks(long nowNanos) {
        while (!ended) {
            Set<NodeModel> countedNodes = new HashSet<>(digestByNode.keySet());
            Set<NodeModel> excludedNodes = new HashSet<>(expiredNodes);
            boolean lacksList = listByNode.isEmpty();
            for (SliceTask task : tasks) {
                if (task.isResponsible()) {
                    countedNodes.add(task.getNode());
                    lacksList &= !task.listsRows;
                }
                if (task.getState() == TaskStatus.State.RUNNING) {
                    excludedNodes.add(task.getNode());
                }
            }
            boolean hasQuorum = countedNodes.size() >= group.readQuorum;
            if (hasQuorum && !lacksList) {
                break;
            }
            if (!hasQuorum) {
                excludedNodes.addAll(countedNodes);
            }
            NodeModel node = scan.selectReplica(group, excludedNodes, nowNanos);
            if (node == null) {
                return false;
            }
            SliceRequest.Builder request = SliceRequest.newBuilder()
                    .setSlice(slice)
                    .setListsRows(lacksList || unitesReplicas)
                    .setListsKeys(unitesReplicas);
            tasks.add(scan.sendTask(this, node, request, replacedTask, nowNanos));
        }
        return true;
    }

    void onReply(SliceTask task, SliceReply reply, long nowNanos) {
        if (ended) {
            return;
        }
        if (reply.getStatus() == ScanPage.Status.PARTIAL) {
            replaceBy(reply.getSubslicesList(), unitesReplicas);
        } else {
            digestByNode.put(task.getNode(), reply.getDigest());
            if (task.listsRows) {
                listByNode.put(task.getNode(), reply);
            }
            if (digestByNode.size() >= group.readQuorum && !listByNode.isEmpty()) {
                onQuorum();
            }
        }
        scan.continueReads(nowNanos);
    }

    private void onQuorum() {
        List<SliceReply> lists = List.copyOf(listByNode.values());
        if (unitesReplicas
                || Collections.frequency(digestByNode.values(), lists.getFirst().getDigest()) >= group.readQuorum) {
            end();
            scan.collectSlice(group, this, unitesReplicas ? lists : lists.subList(0, 1));
        } else {
            replaceBy(List.of(slice), true);
        }
    }

    private void replaceBy(List<ScanSlice> slices, boolean unites) {
        end();
        group.replaceRead(
                this,
                slices.stream()
                        .map(other -> new SliceRead(scan, group, other, unites))
                        .toList());
    }

    /** The query's history retains this read, and must not retain its rows. */
    void end() {
        ended = true;
        listByNode.clear();
    }

    void onRefusal(NodeModel node, ScanPage.Status status, long nowNanos) {
        if (status == ScanPage.Status.BUSY) {
            // The replica is healthy, and the slice is tried again after a delay.
            return;
        }
        if (!ScanExecution.isPurged(status)) {
            node.recordReadRefusal(nowNanos);
        } else if (!ended
                && (status == ScanPage.Status.PURGED_EARLY || !slice.getSkipsExpiredRows())
                && expiredNodes.add(node)
                && group.replicas.size() - expiredNodes.size() < group.readQuorum) {
            throw scan.createRetentionError(status);
        }
    }

    void onReplaced(SliceTask task, long nowNanos) {
        replacedTask = task;
        scan.postponeReplica(task.getNode(), nowNanos);
    }
}
