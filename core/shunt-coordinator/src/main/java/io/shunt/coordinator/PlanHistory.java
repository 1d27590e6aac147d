package io.shunt.coordinator;

import io.shunt.planner.Fragment;
import io.shunt.planner.MachineClass;
import io.shunt.planner.Operator;
import io.shunt.planner.Plan;
import io.shunt.planner.Trigger;
import io.shunt.protocol.wire.QueryTrace;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The attempts and plan revisions of one query. */
final class PlanHistory {
    private final List<Attempt> attempts = new ArrayList<>(2);
    private final List<Revision> revisions = new ArrayList<>(0);

    private record Revision(
            long atNanos,
            Trigger trigger,
            String reason,
            List<String> rewrites,
            int replacedAttemptIndex,
            int keptRowCount) {}

    List<Attempt> getAttempts() {
        return attempts;
    }

    /** Returns the index of the current revision, where the initial plan is 0. */
    int getReplanCount() {
        return revisions.size();
    }

    void addRevision(
            long nowNanos,
            Trigger trigger,
            String reason,
            List<String> rewrites,
            Attempt replacedAttempt,
            int keptRowCount) {
        revisions.add(new Revision(nowNanos, trigger, reason, rewrites, replacedAttempt.index, keptRowCount));
    }

    /** Names the differences between an attempt and the plan that replaces it. */
    static List<String> describeRewrites(Attempt attempt, Plan<Row> plan) {
        List<String> rewrites = new ArrayList<>();
        if (plan.fragments().size() > 1) {
            rewrites.add("split %s into %d fragments"
                    .formatted(attempt.describe(), plan.fragments().size()));
        }
        Operator oldOperator = attempt.fragment.operator();
        MachineClass oldClass = attempt.link.node.getMachineClass();
        for (Fragment<Row> fragment : plan.fragments()) {
            String verb = !oldOperator.joins() && fragment.operator().joins()
                    ? "fuse"
                    : oldOperator.joins() && !fragment.operator().joins() ? "unfuse" : "move";
            MachineClass newClass = fragment.node().getMachineClass();
            rewrites.add("%s %d rows: %s -> %s@%s%s"
                    .formatted(
                            verb,
                            fragment.rows().size(),
                            attempt.describe(),
                            fragment.operator().getLabel(),
                            fragment.node().getId(),
                            newClass == oldClass
                                    ? ""
                                    : (" (class " + oldClass + " -> " + newClass + ")").toLowerCase(Locale.ROOT)));
        }
        if (!plan.deferredRows().isEmpty()) {
            rewrites.add("fuse %d rows: %s -> a join, once one can start"
                    .formatted(plan.deferredRows().size(), attempt.describe()));
        }
        return rewrites;
    }

    /** Adds the revisions and attempts to {@code trace}, with times since {@code originNanos}. */
    void writeTo(QueryTrace.Builder trace, long originNanos, long endNanos) {
        trace.addRevisions(QueryTrace.Revision.newBuilder()
                .setTrigger(Trigger.INITIAL.getLabel())
                .addAllRewrites(describeInitialPlan()));
        for (Revision revision : revisions) {
            trace.addRevisions(QueryTrace.Revision.newBuilder()
                    .setAtMs(toMillis(revision.atNanos() - originNanos))
                    .setTrigger(revision.trigger().getLabel())
                    .setReason(revision.reason())
                    .addAllRewrites(revision.rewrites())
                    .addReplacedAttempts(revision.replacedAttemptIndex())
                    .setKeptRowCount(revision.keptRowCount()));
        }
        for (Attempt attempt : attempts) {
            trace.addAttempts(QueryTrace.Attempt.newBuilder()
                    .setId(attempt.index)
                    .setRevision(attempt.revisionIndex)
                    .setOperator(attempt.fragment.operator().getLabel())
                    .setNode(attempt.link.node.getId())
                    .setRowCount(Math.max(attempt.readRowCount, attempt.rows.size()))
                    .setCommittedRowCount(attempt.committedRowCount)
                    .setStartMs(toMillis(attempt.startNanos - originNanos))
                    .setFirstReplyMs(attempt.firstReplyNanos < 0 ? -1 : toMillis(attempt.firstReplyNanos - originNanos))
                    .setEndMs(toMillis((attempt.endNanos < 0 ? endNanos : attempt.endNanos) - originNanos))
                    .setEstimatedMs(toMillis(attempt.fragment.durationNanos()))
                    .setEstimatedCpuMs(toMillis(attempt.fragment.cpuNanos()))
                    .setActualCpuMs(toMillis(attempt.actualCpuNanos))
                    .setOutcome(describeOutcome(attempt)));
        }
    }

    private List<String> describeInitialPlan() {
        Map<Operator, List<String>> nodesByOperator = new EnumMap<>(Operator.class);
        for (Attempt attempt : attempts) {
            if (attempt.revisionIndex == 0) {
                nodesByOperator
                        .computeIfAbsent(attempt.fragment.operator(), _ -> new ArrayList<>())
                        .add(attempt.link.node.getId());
            }
        }
        return nodesByOperator.entrySet().stream()
                .map(entry -> entry.getKey().getLabel() + " on "
                        + (entry.getValue().size() > 4
                                ? entry.getValue().size() + " fragments"
                                : String.join(", ", entry.getValue())))
                .toList();
    }

    private static String describeOutcome(Attempt attempt) {
        return switch (attempt.state) {
            case COMPLETED -> "completed";
            case SUPERSEDED -> "superseded";
            case REJECTED -> "rejected: " + attempt.rejection.name().toLowerCase(Locale.ROOT);
            case RUNNING, UNFINISHED -> "unfinished";
        };
    }

    /** Converts to milliseconds with three decimals. */
    static double toMillis(long nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }
}
