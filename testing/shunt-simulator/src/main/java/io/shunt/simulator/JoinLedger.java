package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.testkit.MessageFilter;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Records the joins that the workers finish, and computes how much of the join capacity the queries required. It uses
 * the messages on the network and the workload's costs, and none of the engine's estimates. It drops no message.
 */
final class JoinLedger implements MessageFilter {
    /** Requests and reports round to microseconds, so the deadlines of one query differ by less than this. */
    private static final long DEADLINE_TOLERANCE_NANOS = MICROSECONDS.toNanos(5);

    private final LongSupplier clock;
    private final Workload workload;
    private final boolean dropsCancellations;
    private final List<SentQuery> queries = new ArrayList<>();
    private final Map<TaskKey, SentTask> tasks = new HashMap<>();
    private final List<FinishedJoin> joins = new ArrayList<>();

    /** With {@code dropsCancellations}, the engine cannot stop an attempt that a rerun has replaced. */
    JoinLedger(LongSupplier clock, Workload workload, boolean dropsCancellations) {
        this.clock = clock;
        this.workload = workload;
        this.dropsCancellations = dropsCancellations;
    }

    @Override
    public boolean matches(String senderId, String receiverId, Envelope envelope) {
        long nowNanos = clock.getAsLong();
        Request request = envelope.getClient().getRequest();
        Task task = envelope.getExecution().getTask();
        TaskOutput output = envelope.getExecution().getOutput();
        if ((request.hasSweep() && !request.hasPart()) || request.hasScreen()) {
            queries.add(new SentQuery(request, nowNanos + MICROSECONDS.toNanos(request.getTimeoutMicros())));
        } else if (task.getRuleVersion() != 0) {
            tasks.put(new TaskKey(senderId, task.getId()), new SentTask(task, nowNanos));
        } else if (output.getJoinCpuNanosCount() > 0) {
            SentTask sent = tasks.get(new TaskKey(receiverId, output.getTaskId()));
            if (sent != null) {
                joins.add(new FinishedJoin(sent, nowNanos, output.getJoinedRowCount()));
            }
        }
        return false;
    }

    /**
     * Returns the required join time from {@code startNanos} to {@code deadlineNanos} of one sweep, as a share of the
     * capacity of all join workers. It consists of the joins that finished in that interval, and of those that this
     * sweep still lacked. It leaves out repeated joins, those for a version that a rerun replaces, and those of
     * queries with a later deadline, so no schedule can do with less.
     */
    double computeJoinLoad(long startNanos, long deadlineNanos) {
        SentQuery sweep = findQuery(/* isSweep= */ true, deadlineNanos);
        if (Math.abs(sweep.deadlineNanos() - deadlineNanos) >= DEADLINE_TOLERANCE_NANOS) {
            return 0; // The client never sent the sweep.
        }
        Set<RowJoin> seenJoins = new HashSet<>();
        List<FinishedJoin> finishedJoins = joins.stream()
                .takeWhile(join -> join.endNanos() <= deadlineNanos)
                .toList();
        Map<Long, Long> newestVersionByDeadline = new HashMap<>();
        finishedJoins.forEach(join -> newestVersionByDeadline.merge(
                findQuery(join).deadlineNanos(), join.sent().task().getRuleVersion(), Math::max));
        Set<ByteString> knownPayloads = new HashSet<>();
        double requiredNanos = 0;
        for (FinishedJoin join : finishedJoins) {
            Task task = join.sent().task();
            SentQuery query = findQuery(join);
            boolean isReplaced =
                    task.getRuleVersion() < newestVersionByDeadline.getOrDefault(query.deadlineNanos(), 0L);
            boolean isRequired = query.deadlineNanos() <= sweep.deadlineNanos() && (dropsCancellations || !isReplaced);
            for (ByteString payload : join.getPayloads()) {
                knownPayloads.add(payload);
                boolean isFirst = seenJoins.add(new RowJoin(query.deadlineNanos(), task.getRuleVersion(), payload));
                if (isFirst && isRequired && join.endNanos() > startNanos) {
                    requiredNanos += getJoinNanos(payload);
                }
            }
        }
        long sweepVersion = newestVersionByDeadline.getOrDefault(sweep.deadlineNanos(), 0L);
        List<SentQuery> parts = queries.stream()
                .filter(query -> Math.abs(query.deadlineNanos() - sweep.deadlineNanos()) < DEADLINE_TOLERANCE_NANOS)
                .toList();
        for (ByteString payload : knownPayloads) {
            Scan scan = ScanCodec.decode(payload);
            if (parts.stream().anyMatch(part -> part.selects(scan))
                    && !seenJoins.contains(new RowJoin(sweep.deadlineNanos(), sweepVersion, payload))) {
                requiredNanos += getJoinNanos(payload);
            }
        }
        double coreCount = Stream.of(Role.RULE, Role.MIXED)
                .mapToDouble(role ->
                        workload.cluster().getCount(role) * workload.cluster().getCpuLimit(role))
                .sum();
        return requiredNanos / (coreCount * (deadlineNanos - startNanos));
    }

    private SentQuery findQuery(FinishedJoin join) {
        Task task = join.sent().task();
        return findQuery(task.getSweep(), join.sent().sentNanos() + task.getTimeoutNanos());
    }

    /** A task names no query, but has its deadline, apart from a few milliseconds. Returns the query's first request. */
    private SentQuery findQuery(boolean isSweep, long deadlineNanos) {
        List<SentQuery> candidates = queries.stream()
                .filter(query -> query.request().hasSweep() == isSweep)
                .toList();
        SentQuery nearest = candidates.stream()
                .min(Comparator.comparingLong(query -> Math.abs(query.deadlineNanos() - deadlineNanos)))
                .orElseThrow();
        return candidates.stream()
                .filter(query -> Math.abs(query.deadlineNanos() - nearest.deadlineNanos()) < DEADLINE_TOLERANCE_NANOS)
                .findFirst()
                .orElseThrow();
    }

    private double getJoinNanos(ByteString payload) {
        return workload.cost().joinNanos() * ScanCodec.locateFields(payload).getCostFactor();
    }

    private record SentQuery(Request request, long deadlineNanos) {
        boolean selects(Scan scan) {
            var sweep = request.getSweep();
            return sweep.getStationsList().contains(scan.station())
                    && !scan.scannedAt().isBefore(ScanCodec.decodeTime(sweep.getFrom()))
                    && scan.scannedAt().isBefore(ScanCodec.decodeTime(sweep.getTo()));
        }
    }

    private record TaskKey(String coordinatorId, long taskId) {}

    private record SentTask(Task task, long sentNanos) {}

    private record FinishedJoin(SentTask sent, long endNanos, int rowCount) {
        List<ByteString> getPayloads() {
            return sent.task().getPayloadsList().subList(0, rowCount);
        }
    }

    private record RowJoin(long deadlineNanos, long ruleVersion, ByteString payload) {}
}
