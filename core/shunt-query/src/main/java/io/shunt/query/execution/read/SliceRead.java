package io.shunt.query.execution.read;

import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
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

/** The read of one slice of a {@link SliceReader}. */
final class SliceRead {
    enum Mode {
        /** One replica counts its rows, which is a lower bound. */
        COUNT,
        /** One replica lists its rows, and the rest of a read quorum prove with a digest that they have the same ones. */
        VERIFY,
        /** The digests differed, so each replica of a read quorum lists its keys and rows. */
        UNITE
    }

    final SliceReader.Group group;

    private final SliceReader reader;
    private final ScanSlice slice;
    private final Mode mode;
    private final ReadQuorum quorum;
    private final List<SliceTask> tasks = new ArrayList<>(2);
    private final Map<NodeModel, ScanDigest> digestByNode = new LinkedHashMap<>();
    private final Map<NodeModel, SliceReply> listByNode = new LinkedHashMap<>();
    private @Nullable SliceTask replacedTask;
    private boolean ended;

    SliceRead(SliceReader reader, SliceReader.Group group, ScanSlice slice, Mode mode) {
        this.reader = reader;
        this.group = group;
        this.slice = slice;
        this.mode = mode;
        this.quorum = new ReadQuorum(
                group.replicas(), mode == Mode.COUNT ? 1 : group.replicas().getReadQuorum());
    }

    ScanSlice getSlice() {
        return slice;
    }

    boolean endsWindow() {
        return slice.getRange().getTo().equals(group.replicas().range().getTo());
    }

    boolean isEnded() {
        return ended;
    }

    /** Starts the missing tasks on free replicas, and returns whether the read has all that it needs. */
    boolean startTasks(long nowNanos) {
        while (!ended) {
            Set<NodeModel> countedNodes = new HashSet<>(digestByNode.keySet());
            Set<NodeModel> excludedNodes = new HashSet<>(group.replicas().nodes());
            excludedNodes.removeIf(node -> !quorum.isExpired(node));
            boolean lacksList = mode != Mode.COUNT && listByNode.isEmpty();
            for (SliceTask task : tasks) {
                if (task.isResponsible()) {
                    countedNodes.add(task.getNode());
                    lacksList &= !task.listsRows;
                }
                if (task.getState() == TaskStatus.State.RUNNING) {
                    excludedNodes.add(task.getNode());
                }
            }
            boolean hasQuorum = countedNodes.size() >= quorum.getRequiredCount();
            if (hasQuorum && !lacksList) {
                break;
            }
            if (!hasQuorum) {
                excludedNodes.addAll(countedNodes);
            }
            NodeModel node = reader.selectReplica(group.replicas(), excludedNodes, nowNanos);
            if (node == null) {
                return false;
            }
            SliceRequest.Builder request = SliceRequest.newBuilder()
                    .setSlice(slice)
                    .setListsRows(lacksList || mode == Mode.UNITE)
                    .setListsKeys(mode == Mode.UNITE);
            tasks.add(reader.sendTask(this, node, request, replacedTask, nowNanos));
        }
        return true;
    }

    void onReply(SliceTask task, SliceReply reply, long nowNanos) {
        if (ended) {
            return;
        }
        if (reply.getStatus() == ScanPage.Status.PARTIAL) {
            replaceBy(reply.getSubslicesList(), mode);
        } else {
            quorum.recordComplete(task.getNode());
            digestByNode.put(task.getNode(), reply.getDigest());
            if (task.listsRows || mode == Mode.COUNT) {
                listByNode.put(task.getNode(), reply);
            }
            if (quorum.isReached() && !listByNode.isEmpty()) {
                onQuorum();
            }
        }
        reader.owner.continueReads(nowNanos);
    }

    private void onQuorum() {
        List<SliceReply> lists = List.copyOf(listByNode.values());
        if (mode == Mode.UNITE
                || Collections.frequency(digestByNode.values(), lists.getFirst().getDigest())
                        >= quorum.getRequiredCount()) {
            end();
            reader.owner.onSliceRead(this, mode == Mode.UNITE ? lists : lists.subList(0, 1));
        } else {
            replaceBy(List.of(slice), Mode.UNITE);
        }
    }

    /** Ends this read, and returns one of the same slice from the group's present replicas. */
    SliceRead createRepeat() {
        end();
        ScanRange range =
                ReplicaSet.bindRange(slice.getRange(), group.replicas().group());
        return new SliceRead(reader, group, slice.toBuilder().setRange(range).build(), mode);
    }

    private void replaceBy(List<ScanSlice> slices, Mode newMode) {
        end();
        int index = group.reads().indexOf(this);
        group.reads().remove(index);
        group.reads()
                .addAll(
                        index,
                        slices.stream()
                                .map(other -> new SliceRead(reader, group, other, newMode))
                                .toList());
    }

    /** The query's history retains this read, and must not retain its rows. */
    void end() {
        ended = true;
        listByNode.clear();
    }

    void onRefusal(NodeModel node, ScanPage.Status status, long nowNanos) {
        // A slice that skips expired rows has only met a purge, and succeeds when it is repeated.
        boolean maySkipRows = slice.getSkipsExpiredRows() && !slice.hasRequiredFrom();
        if (!ended && !(status == ScanPage.Status.OUTSIDE_RETENTION && maySkipRows)) {
            quorum.recordRefusal(node, status, nowNanos);
        }
    }

    void onReplaced(SliceTask task, long nowNanos) {
        replacedTask = task;
        reader.postponeReplica(task.getNode(), nowNanos);
    }
}
