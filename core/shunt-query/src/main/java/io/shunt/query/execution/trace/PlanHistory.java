package io.shunt.query.execution.trace;

import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.sweep.PartTask;
import io.shunt.query.execution.task.RemoteTask;
import io.shunt.query.execution.task.SchedulerMetrics;
import io.shunt.query.plan.PhysicalPlan;
import io.shunt.query.replan.Revision;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tasks, plans and revisions of one query, from which its trace is built. */
public final class PlanHistory {
    private static final int MAX_NAMED_NODE_COUNT = 4;

    /** Each further plan replaces the last one. */
    private static final int MAX_PLAN_COUNT = 32;

    private final SchedulerMetrics metrics;
    private final List<Entry> entries = new ArrayList<>(2);
    private int discardCount;
    private final List<RevisionEntry> revisions = new ArrayList<>(0);
    private final List<PlanEntry> plans = new ArrayList<>(1);

    /** One query's share of a task. */
    public static final class Entry {
        public int rowCount;
        public int committedRowCount;
        public long estimatedCpuNanos;
        public long actualCpuNanos;
        private final RemoteTask task;
        private final int index;
        private final @Nullable Entry replacedEntry;
        /** The revision that replaced this entry, or 0. */
        private int replacingRevisionIndex;
        // The rows that the two counts stand for, if the pipeline is shared.
        private @Nullable BitSet rowIndexes;
        private @Nullable BitSet committedIndexes;

        private Entry(RemoteTask task, int index, @Nullable Entry replacedEntry) {
            this.task = task;
            this.index = index;
            this.replacedEntry = replacedEntry;
        }

        /** Lets {@link #selectRows} tell the rows of several screens apart. */
        public void trackRowIndexes() {
            rowIndexes = new BitSet();
            committedIndexes = new BitSet();
        }

        public void addRow(Row row) {
            rowCount++;
            if (rowIndexes != null) {
                rowIndexes.set(row.index);
            }
        }

        public void commitRow(Row row) {
            committedRowCount++;
            if (committedIndexes != null) {
                committedIndexes.set(row.index);
            }
        }

        private void discardCommits() {
            committedRowCount = 0;
            if (committedIndexes != null) {
                committedIndexes.clear();
            }
        }

        public int getRevisionIndex() {
            return replacedEntry == null ? 0 : replacedEntry.replacingRevisionIndex;
        }
    }

    private record RevisionEntry(
            long atNanos, Revision revision, @Nullable Entry replacedEntry, int keptRowCount) {}

    /** {@code observation} ended the previous plan. */
    private record PlanEntry(
            long atNanos,
            int revisionIndex,
            PhysicalPlan plan,
            @Nullable String observation) {}

    public PlanHistory(SchedulerMetrics metrics) {
        this.metrics = metrics;
    }

    /** Returns a history for another pipeline, which reports to the same metrics. */
    public PlanHistory createEmpty() {
        return new PlanHistory(metrics);
    }

    /** Returns a copy that counts only {@code rows}, which are all the rows of one screen. */
    public PlanHistory selectRows(List<Row> rows) {
        var copy = new PlanHistory(metrics);
        for (Entry entry : entries) {
            Entry selected = copy.addEntry(entry.task, copy.findCopyOf(entry.replacedEntry));
            selected.replacingRevisionIndex = entry.replacingRevisionIndex;
            selected.rowCount = entry.rowIndexes == null ? entry.rowCount : countRows(entry.rowIndexes, rows);
            selected.committedRowCount =
                    entry.committedIndexes == null ? entry.committedRowCount : countRows(entry.committedIndexes, rows);
            selected.estimatedCpuNanos = entry.estimatedCpuNanos * selected.rowCount / Math.max(1, entry.rowCount);
            selected.actualCpuNanos = entry.actualCpuNanos * selected.rowCount / Math.max(1, entry.rowCount);
        }
        for (RevisionEntry revision : revisions) {
            copy.revisions.add(new RevisionEntry(
                    revision.atNanos(),
                    revision.revision(),
                    copy.findCopyOf(revision.replacedEntry()),
                    Math.min(revision.keptRowCount(), rows.size())));
        }
        copy.plans.addAll(plans);
        return copy;
    }

    private @Nullable Entry findCopyOf(@Nullable Entry entry) {
        return entry == null ? null : entries.get(entry.index);
    }

    private static int countRows(BitSet indexes, List<Row> rows) {
        return (int) rows.stream().filter(row -> indexes.get(row.index)).count();
    }

    public boolean hasTasks() {
        return !entries.isEmpty();
    }

    public Entry addEntry(RemoteTask task, @Nullable Entry replacedEntry) {
        entries.add(new Entry(task, entries.size(), replacedEntry));
        return entries.getLast();
    }

    public void addRevision(Revision revision, @Nullable Entry replacedEntry, int keptRowCount, long nowNanos) {
        metrics.recordReplan(revision.getTrigger());
        revisions.add(new RevisionEntry(nowNanos, revision, replacedEntry, keptRowCount));
        if (replacedEntry != null) {
            replacedEntry.replacingRevisionIndex = revisions.size();
        }
    }

    /** Without an {@code observation}, a plan that no task has followed yet is replaced. */
    public void addPlan(PhysicalPlan plan, @Nullable String observation, long nowNanos) {
        if (plans.size() == MAX_PLAN_COUNT
                || (observation == null && !plans.isEmpty() && entries.isEmpty() && revisions.isEmpty())) {
            plans.removeLast();
        }
        plans.add(new PlanEntry(nowNanos, revisions.size(), plan, observation));
    }

    public @Nullable PhysicalPlan findLastPlan() {
        return plans.isEmpty() ? null : plans.getLast().plan();
    }

    /** Returns how often {@link #discardVerdicts} has run. */
    public int getDiscardCount() {
        return discardCount;
    }

    /** Notes that a rebase has discarded what the joins so far have committed. */
    public void discardVerdicts() {
        discardCount++;
        entries.stream().filter(entry -> entry.task.getFragment().hasJoin()).forEach(Entry::discardCommits);
    }

    /** Returns the size of the results that the tasks for parts hold, including those that have lost. */
    public long sumPartResultBytes() {
        long bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.task instanceof PartTask part ? part.getReceivedBytes() : 0;
        }
        return bytes;
    }

    public int getReplanCount() {
        return revisions.size();
    }

    public String describeLastOutcome() {
        return entries.isEmpty()
                ? ""
                : ", after %s was %s"
                        .formatted(
                                entries.getLast().task, entries.getLast().task.describeOutcome());
    }

    /** Returns the oldest task on which the query still waits. */
    public @Nullable RemoteTask findAwaitedTask() {
        return entries.stream()
                .map(entry -> entry.task)
                .filter(RemoteTask::isResponsible)
                .findFirst()
                .orElse(null);
    }

    /** Returns the oldest task that is unanswered on a silent node, whether or not its rows have been queued again. */
    public @Nullable RemoteTask findSilentTask() {
        return entries.stream()
                .map(entry -> entry.task)
                .filter(task -> task.getEndNanos() < 0 && task.getNode().isSuspect())
                .findFirst()
                .orElse(null);
    }

    /** Adds the plans, revisions and attempts to {@code trace}, with times since {@code originNanos}. */
    public void writeTo(QueryTrace.Builder trace, long originNanos, long endNanos) {
        Map<Integer, List<Entry>> entriesByRevision =
                entries.stream().collect(Collectors.groupingBy(Entry::getRevisionIndex));
        trace.addRevisions(QueryTrace.Revision.newBuilder()
                .setTrigger("initial")
                .addAllRewrites(describeInitialPlan(entriesByRevision.getOrDefault(0, List.of()))));
        for (RevisionEntry revision : revisions) {
            QueryTrace.Revision.Builder record = QueryTrace.Revision.newBuilder()
                    .setAtMs(toMillis(revision.atNanos() - originNanos))
                    .setTrigger(revision.revision().getTrigger().getLabel())
                    .setReason(revision.revision().getReason())
                    .setKeptRowCount(revision.keptRowCount());
            Entry replacedEntry = revision.replacedEntry();
            if (replacedEntry != null) {
                record.addReplacedAttempts(replacedEntry.index);
                entriesByRevision
                        .getOrDefault(trace.getRevisionsCount(), List.of())
                        .forEach(entry -> record.addRewrites(describeMove(replacedEntry.task, entry)));
            }
            trace.addRevisions(record);
        }
        for (int index = 0; index < plans.size(); index++) {
            PlanEntry entry = plans.get(index);
            String endedBy =
                    index == plans.size() - 1 ? null : plans.get(index + 1).observation();
            trace.addPlans(PlanEncoder.encodePlan(entry.plan())
                    .setCoordinator(trace.getCoordinator())
                    .setAtMs(toMillis(Math.max(0, entry.atNanos() - originNanos)))
                    .setRevision(entry.revisionIndex())
                    .setEndedBy(Objects.requireNonNullElse(endedBy, "")));
        }
        for (Entry entry : entries) {
            RemoteTask task = entry.task;
            double endMs = toMillis((task.getEndNanos() < 0 ? endNanos : task.getEndNanos()) - originNanos);
            boolean hasReplied = switch (task.getState()) {
                case COMPLETED, RETURNED, REJECTED -> true;
                case RUNNING, LOST, CANCELLED -> false;
            };
            trace.addAttempts(QueryTrace.Attempt.newBuilder()
                    .setId(entry.index)
                    .setRevision(entry.getRevisionIndex())
                    .setOperator(task.getFragment().getLabel())
                    .setNode(task.getNode().getId())
                    .setRowCount(entry.rowCount)
                    .setCommittedRowCount(entry.committedRowCount)
                    .setStartMs(toMillis(task.sentNanos - originNanos))
                    .setFirstReplyMs(hasReplied ? endMs : -1)
                    .setEndMs(endMs)
                    .setEstimatedMs(toMillis((long) task.getPredictedNanos()))
                    .setEstimatedCpuMs(toMillis(entry.estimatedCpuNanos))
                    .setActualCpuMs(toMillis(entry.actualCpuNanos))
                    .setOutcome(task.describeOutcome()));
        }
    }

    private static List<String> describeInitialPlan(List<Entry> initialEntries) {
        Map<String, List<String>> nodeIdsByLabel = new LinkedHashMap<>();
        for (Entry entry : initialEntries) {
            nodeIdsByLabel
                    .computeIfAbsent(entry.task.getFragment().getLabel(), _ -> new ArrayList<>())
                    .add(entry.task.getNode().getId());
        }
        List<String> lines = new ArrayList<>();
        nodeIdsByLabel.forEach((label, nodeIds) -> lines.add(label + " on "
                + (nodeIds.size() > MAX_NAMED_NODE_COUNT
                        ? nodeIds.size() + " fragments"
                        : String.join(", ", nodeIds))));
        return lines;
    }

    private static String describeMove(RemoteTask oldTask, Entry entry) {
        boolean joins = entry.task.getFragment().hasJoin();
        NodeRole oldRole = oldTask.getNode().getMember().getRole();
        NodeRole newRole = entry.task.getNode().getMember().getRole();
        return "%s %d rows: %s -> %s%s"
                .formatted(
                        joins == oldTask.getFragment().hasJoin() ? "move" : joins ? "fuse" : "unfuse",
                        entry.rowCount,
                        oldTask,
                        entry.task,
                        newRole == oldRole
                                ? ""
                                : (" (class " + oldRole + " -> " + newRole + ")").toLowerCase(Locale.ROOT));
    }

    /** Converts to milliseconds with three decimals. */
    public static double toMillis(long nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }
}
