package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.planner.Fragment;
import io.shunt.planner.NodeModel;
import io.shunt.planner.Operator;
import io.shunt.planner.Policy;
import io.shunt.planner.Trigger;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sweep's rows from one replica group. The input is known only when R distinct replicas have each sent a list
 * with its end mark, because only then must one of them belong to every write quorum. Rows from unfinished lists are
 * kept: they are stored scans, and the row key makes each count once.
 */
final class GroupRead {
    private static final long UNREADABLE_NANOS = MILLISECONDS.toNanos(250);
    private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(10);

    private final Sweep sweep;
    private final Engine engine;
    private final ReplicaGroup group;
    private final List<String> stations = new ArrayList<>();
    private final List<Replica> replicas = new ArrayList<>();
    private final RowIndex rowIndex;
    /** Rows from other replicas, which the scoring replica is about to list and score. */
    private final List<Row> heldRows = new ArrayList<>();

    private @Nullable Replica scoringReplica;
    private boolean started;
    private boolean closed;

    private enum State {
        IDLE,
        READING,
        /** Still reading, but no longer counted on. */
        LATE,
        COMPLETE,
        EXPIRED
    }

    GroupRead(Sweep sweep, ReplicaGroup group) {
        this.sweep = sweep;
        this.engine = sweep.engine;
        this.group = group;
        this.rowIndex = new RowIndex(sweep.rows);
        engine.health.getReplicas(group).forEach(node -> replicas.add(new Replica(node)));
    }

    void addStation(String station) {
        stations.add(station);
    }

    /** Checks the running reads, and starts others until enough can complete. */
    void supervise(long nowNanos) {
        replicas.forEach(replica -> replica.checkProgress(nowNanos));
        int missingCount = group.getReadQuorum() - count(State.COMPLETE) - count(State.READING);
        if (missingCount > 0 && (!started || engine.policy.recovery() != Policy.Recovery.NONE)) {
            // A read is cheap, so after one failure a spare covers the next.
            startReads(
                    started && engine.policy.recovery() == Policy.Recovery.REPLAN ? missingCount + 1 : missingCount,
                    nowNanos);
        }
    }

    private void startReads(int count, long nowNanos) {
        List<NodeModel> idleNodes = replicas.stream()
                .filter(replica -> replica.state == State.IDLE && nowNanos >= replica.retryAtNanos)
                .map(replica -> replica.node)
                .toList();
        List<Fragment<Row>> fragments =
                engine.planner.planReads(idleNodes, count, !started, sweep.createPlanContext(nowNanos, null, 0));
        started = true;
        for (Replica replica : replicas) {
            if (replica.unreportedFailure != null && !fragments.isEmpty()) {
                ReadFailure failure = replica.unreportedFailure;
                replica.unreportedFailure = null;
                List<String> rewrites = fragments.stream()
                        .map(fragment -> "change replica: " + failure.attempt().describe() + " -> read@"
                                + fragment.node().getId())
                        .toList();
                sweep.addRevision(nowNanos, failure.trigger(), failure.reason(), rewrites, failure.attempt());
            }
        }
        for (Fragment<Row> fragment : fragments) {
            Replica replica = replicas.stream()
                    .filter(candidate -> candidate.node.equals(fragment.node()))
                    .findFirst()
                    .orElseThrow();
            if (fragment.operator() == Operator.READ_SCORE) {
                scoringReplica = replica;
            }
            replica.state = State.READING;
            replica.requestPage(fragment, ByteString.EMPTY, nowNanos);
        }
    }

    private void addPage(Replica replica, Attempt attempt, TaskOutput output, long nowNanos) {
        List<Row> acceptedRows = new ArrayList<>(output.getAcceptedRowCount());
        for (KeyedScan scan : output.getPage().getRowsList()) {
            RowKey key = new RowKey(scan.getKeyHigh(), scan.getKeyLow());
            Row row = rowIndex.findRow(key);
            if (row == null) {
                row = sweep.addStoredRow(key, scan.getPayload());
                rowIndex.addLastRow();
                row.hold();
                heldRows.add(row);
            }
            if (acceptedRows.size() < output.getAcceptedRowCount()) {
                acceptedRows.add(row);
                if (row.isHeld()) {
                    row.assignTo(attempt);
                }
            }
        }
        attempt.rows = acceptedRows;
        attempt.pageId = output.getPageId();
        attempt.readRowCount = output.getPage().getRowsCount();
        if (!acceptedRows.isEmpty()) {
            sweep.pipeline.adopt(attempt);
        }
        int overflowCount = attempt.readRowCount - acceptedRows.size();
        if (replica.equals(scoringReplica) && overflowCount > 0) {
            String reason = "%s can score %d of its %d rows in the planned time"
                    .formatted(replica.node.getId(), acceptedRows.size(), attempt.readRowCount);
            sweep.addRevision(
                    nowNanos,
                    Trigger.CARDINALITY,
                    reason,
                    List.of("split %s: %d rows are shipped to other nodes"
                            .formatted(attempt.describe(), overflowCount)),
                    attempt);
        }
        // Later pages are shipped too: a range of several pages is more than one node should score.
        if (scoringReplica == null || replica.equals(scoringReplica)) {
            releaseHeldRows(nowNanos);
        }
    }

    private void releaseHeldRows(long nowNanos) {
        scoringReplica = null;
        for (Row row : heldRows) {
            if (row.isHeld()) {
                sweep.pipeline.addPending(row, nowNanos);
            }
        }
        heldRows.clear();
    }

    private void closeIfComplete(long nowNanos) {
        if (count(State.COMPLETE) < group.getReadQuorum()) {
            return;
        }
        closed = true;
        for (Replica replica : replicas) {
            if (replica.attempt != null && replica.attempt.pendingRead != null) {
                replica.attempt.end(Attempt.State.SUPERSEDED, nowNanos);
            }
        }
        releaseHeldRows(nowNanos);
        rowIndex.clear();
        sweep.onGroupRead(this, nowNanos);
    }

    private int count(State state) {
        int count = 0;
        for (Replica replica : replicas) {
            count += replica.state == state ? 1 : 0;
        }
        return count;
    }

    Failure describeFailure() {
        boolean lacksQuorum = count(State.COMPLETE) + count(State.READING) < group.getReadQuorum();
        String states = replicas.stream()
                .map(replica ->
                        replica.node.getId() + "=" + replica.state.name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
        return Failures.create(
                lacksQuorum ? ErrorCode.INPUT_UNAVAILABLE : ErrorCode.DEADLINE_EXCEEDED,
                "cause=%s: %d of the %d required replicas listed their scans (%s)"
                        .formatted(
                                lacksQuorum ? "quorum" : "read", count(State.COMPLETE), group.getReadQuorum(), states));
    }

    private record ReadFailure(Attempt attempt, Trigger trigger, String reason) {}

    /** One replica's list. */
    final class Replica {
        private final NodeModel node;
        private State state = State.IDLE;
        private @Nullable Attempt attempt;
        /** Set between pages. */
        private @Nullable ByteString nextCursor;

        private @Nullable ReadFailure unreportedFailure;
        private long retryAtNanos;

        private Replica(NodeModel node) {
            this.node = node;
        }

        private void requestPage(Fragment<Row> fragment, ByteString cursor, long nowNanos) {
            Task.Builder task = sweep.createReadTask(ScanRange.newBuilder()
                            .setGroupId(group.getId())
                            .addAllStations(stations)
                            .setCursor(cursor))
                    .setScoreReadRows(fragment.operator() == Operator.READ_SCORE);
            nextCursor = null;
            attempt = sweep.startAttempt(fragment, task, engine.policy.reshapes(), nowNanos);
            attempt.pendingRead = this;
        }

        private void requestNextPage(long nowNanos) {
            if (nextCursor != null && sweep.takePageAllowance()) {
                requestPage(
                        new Fragment<>(Operator.READ, node, List.of(), 0, node.predictRoundTripNanos(nowNanos), 0),
                        nextCursor,
                        nowNanos);
            }
        }

        /** Handles the first output of a read, and clears {@code pendingRead} if that has a usable page. */
        void onOutput(Attempt sender, TaskOutput output, long nowNanos) {
            boolean rejected = output.getRejection() != TaskOutput.Rejection.NONE;
            if (closed || sender.state != Attempt.State.RUNNING || !(rejected || output.hasPage())) {
                return;
            }
            switch (output.getPage().getStatus()) {
                case PARTIAL, COMPLETE -> {
                    sender.pendingRead = null;
                    addPage(this, sender, output, nowNanos);
                    if (output.getPage().getStatus() == ScanPage.Status.COMPLETE) {
                        state = State.COMPLETE;
                        closeIfComplete(nowNanos);
                    } else {
                        nextCursor = output.getPage().getNextCursor();
                        requestNextPage(nowNanos);
                    }
                }
                case OUTSIDE_RETENTION -> {
                    reject(sender, State.EXPIRED, " no longer retains the window", nowNanos);
                    if (replicas.size() - count(State.EXPIRED) < group.getReadQuorum()
                            || engine.policy.recovery() == Policy.Recovery.NONE) {
                        throw new ShuntException(
                                ErrorCode.OUTSIDE_RETENTION,
                                "from is older than the retention of %d s"
                                        .formatted(engine.topology.getState().getRetentionMillis() / 1_000));
                    }
                    supervise(nowNanos);
                }
                case UNAVAILABLE, STATUS_UNSPECIFIED, UNRECOGNIZED -> {
                    node.markUnreadableUntil(nowNanos + UNREADABLE_NANOS);
                    reject(sender, State.IDLE, " cannot serve reads", nowNanos);
                    supervise(nowNanos);
                }
            }
        }

        private void reject(Attempt sender, State newState, String reason, long nowNanos) {
            sender.rejection = TaskOutput.Rejection.UNAVAILABLE;
            sender.end(Attempt.State.REJECTED, nowNanos);
            abandonRead(sender, newState, Trigger.REJECTION, reason, nowNanos);
        }

        private void checkProgress(long nowNanos) {
            requestNextPage(nowNanos);
            Attempt read = attempt;
            if (read == null || read.pendingRead == null || read.state != Attempt.State.RUNNING) {
                return;
            }
            long elapsedNanos = engine.health.getObservedNanos(read.startNanos, nowNanos);
            switch (engine.policy.recovery()) {
                case REPLAN -> abandonIfLate(read, elapsedNanos, nowNanos);
                case HEDGE -> hedgeIfLate(read, elapsedNanos, nowNanos);
                case NONE -> read.requireConnection();
            }
        }

        private void hedgeIfLate(Attempt read, long elapsedNanos, long nowNanos) {
            if (state == State.READING && engine.hedgeTimer.tryHedge(read.fragment, true, elapsedNanos)) {
                engine.hedgeTimer.recordFirstAttempt(read.fragment, true, elapsedNanos);
                abandonRead(read, State.LATE, Trigger.TIME, " is hedged", nowNanos);
            }
        }

        private void abandonIfLate(Attempt read, long elapsedNanos, long nowNanos) {
            long slackNanos = sweep.getSlackNanos(nowNanos);
            long timeoutNanos = engine.health.getSilenceTimeoutNanos();
            if (read.isQuiet(nowNanos, slackNanos)) {
                engine.health.probe(read.link, nowNanos);
            }
            if (read.isLost(nowNanos, slackNanos)) {
                read.end(Attempt.State.SUPERSEDED, nowNanos);
                abandonRead(read, State.IDLE, Trigger.TIME, " no longer has the read", nowNanos);
            } else if (state == State.READING
                    && read.link.suspect
                    && elapsedNanos > ProgressLimits.getSuspectTimeoutNanos(slackNanos)) {
                abandonRead(read, State.LATE, Trigger.HEALTH, " is silent", nowNanos);
            } else if (state == State.READING
                    && elapsedNanos > Math.max(timeoutNanos, ProgressLimits.getReadTimeoutNanos(slackNanos))) {
                abandonRead(read, State.LATE, Trigger.TIME, " has not listed its rows in time", nowNanos);
            }
        }

        private void abandonRead(Attempt read, State newState, Trigger trigger, String reason, long nowNanos) {
            if (state == State.READING) {
                unreportedFailure = new ReadFailure(read, trigger, node.getId() + reason);
            }
            state = newState;
            retryAtNanos = nowNanos + Math.clamp(sweep.getSlackNanos(nowNanos) / 8, MIN_RETRY_NANOS, UNREADABLE_NANOS);
            if (equals(scoringReplica)) {
                releaseHeldRows(nowNanos);
            }
        }
    }
}
