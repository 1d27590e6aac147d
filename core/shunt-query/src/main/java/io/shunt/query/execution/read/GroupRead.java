package io.shunt.query.execution.read;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.query.cost.Estimates;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.pipeline.Attempt;
import io.shunt.query.execution.pipeline.Row;
import io.shunt.query.execution.pipeline.RowIndex;
import io.shunt.query.execution.pipeline.RowPipeline;
import io.shunt.query.execution.task.RowResults;
import io.shunt.query.replan.Revision;
import io.shunt.query.replan.TaskStatus;
import io.shunt.query.replan.Trigger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sweep's rows from one replica group, as the union of a {@link ReadQuorum}'s paged lists. Rows from unfinished
 * lists are kept: they are stored scans, and the row key makes each count once.
 *
 * <p>If a first page is late, further replicas are asked, and the first lists that make a quorum count. A list can be too slow although none of its pages is late, so the lists are also compared with each other.
 */
final class GroupRead {

    private final ScanExecution scan;
    private final RowPipeline pipeline;
    private final List<Replica> replicas = new ArrayList<>();
    private final RowIndex rowIndex;
    /** Rows for which the scoring replica may be about to send scores. */
    private final List<Row> heldRows = new ArrayList<>();

    private ReplicaSet group;
    private @Nullable Replica scoringReplica;
    private @Nullable Attempt replacedAttempt;
    private ReadQuorum quorum;
    private boolean hasStartedTrial;
    private long startNanos;
    private Hedge hedge = Hedge.POSSIBLE;

    private enum Hedge {
        POSSIBLE,
        /** A replica scores the rows, which a hedge would have a worker repeat. */
        EXCLUDED,
        STARTED
    }

    private enum State {
        IDLE,
        READING,
        /** Still reading, but no longer counted on. */
        LATE,
        COMPLETE,
        EXPIRED
    }

    GroupRead(ScanExecution scan, RowPipeline pipeline, ReplicaSet group) {
        this.scan = scan;
        this.pipeline = pipeline;
        this.group = group;
        this.quorum = new ReadQuorum(group, group.getReadQuorum());
        this.rowIndex = new RowIndex(pipeline.getLedger().getArchive());
        group.nodes().forEach(node -> replicas.add(new Replica(node)));
    }

    /** Reads from the leading replicas, the first of which scores its rows if {@code scoresAtReplica}. */
    void start(boolean scoresAtReplica, long nowNanos) {
        startNanos = nowNanos;
        scoringReplica = scoresAtReplica ? replicas.getFirst() : null;
        hedge = scoresAtReplica ? Hedge.EXCLUDED : Hedge.POSSIBLE;
        startReads(0, nowNanos);
    }

    ReplicaSet getReplicaSet() {
        return group;
    }

    /** Returns whether the lists are complete, or their replicas healthy members of {@code newestGroup}, in the number of a read quorum. */
    boolean canFinishIn(ReplicaGroup newestGroup, long nowNanos) {
        return replicas.stream()
                        .filter(replica -> replica.state == State.COMPLETE
                                || (newestGroup.getReplicasList().contains(replica.node.getId())
                                        && !replica.hasFailed
                                        && ReplicaSet.isHealthy(replica.node, nowNanos)))
                        .count()
                >= group.getReadQuorum();
    }

    /** Abandons the replicas' lists, and starts new ones on {@code newGroup}. The rows that were read stay. */
    void restart(ReplicaSet newGroup, long nowNanos) {
        startHeldRows(nowNanos);
        group = newGroup;
        quorum = new ReadQuorum(group, group.getReadQuorum());
        replicas.clear();
        group.nodes().forEach(node -> replicas.add(new Replica(node)));
        start(/* scoresAtReplica= */ false, nowNanos);
    }

    /**
     * Asks for further pages, and starts reads until enough can complete. If too many replicas fail, it throws shortly
     * before the deadline, or the caller's own timer would hide the cause.
     */
    void continueReads(long nowNanos) {
        if (pipeline.getDeadlines().isFailureDue(startNanos, nowNanos) && hasTooFewResponsiveReplicas()) {
            throw Failures.toException(describeFailure());
        }
        for (Replica replica : replicas) {
            replica.continueRead(nowNanos);
        }
        startReads(0, nowNanos);
        if (hedge == Hedge.POSSIBLE && scan.isHedgeDue(nowNanos - startNanos)) {
            hedge = Hedge.STARTED;
            scan.scheduleReads(this::sendHedges, nowNanos);
        }
    }

    /** Asks one replica more than there are late lists, because among a sweep's many groups some hedge would be late too. */
    private void sendHedges(long nowNanos) {
        int lateCount = group.getReadQuorum() - countStartedLists();
        if (lateCount > 0 && !quorum.isReached()) {
            startReads(lateCount + 1, nowNanos);
        }
    }

    /** Counts the lists that have delivered a page and are not paused. */
    private int countStartedLists() {
        return (int) replicas.stream()
                .filter(replica -> replica.pageCount > 0 && !replica.isPaused)
                .count();
    }

    /** Cancels the reads that have lost to a hedge. A probe shows whether their replicas are silent or delayed. */
    private void cancelLateReads(long nowNanos) {
        for (Replica replica : replicas) {
            ReadTask task = replica.task;
            if (task != null && replica.state == State.READING && task.getState() == TaskStatus.State.RUNNING) {
                if (task.sentNanos == startNanos) {
                    task.probeNode(nowNanos);
                    task.tracker.cancelTask(task, nowNanos);
                } else if (replica.pageCount == 0) {
                    // The reply of a hedge is on its way.
                    task.tracker.endTask(task, TaskStatus.State.CANCELLED, nowNanos);
                }
            }
        }
    }

    private void startReads(int spareCount, long nowNanos) {
        int missingCount = group.getReadQuorum() + spareCount - countActiveLists(/* includesFailing= */ true);
        for (Replica replica : replicas) {
            if (missingCount > 0 && replica.state == State.IDLE && nowNanos >= replica.retryAtNanos) {
                missingCount--;
                replica.isBusy = false;
                replica.isPaused = false;
                replica.pageCount = 0;
                replica.readNanos = 0;
                replica.cursor = ByteString.EMPTY;
                replica.state = State.READING;
                replica.task = scan.sendRead(
                        replica, group.range(), replica.equals(scoringReplica), replacedAttempt, nowNanos);
            }
        }
    }

    private void addPage(Attempt attempt, ScanPage page, RowResults results, long nowNanos) {
        rowIndex.prefetchSlots(page.getRowsList());
        for (int index = 0; index < page.getRowsCount(); index++) {
            KeyedScan keyedScan = page.getRows(index);
            var key = new RowKey(keyedScan.getKeyHigh(), keyedScan.getKeyLow());
            Row row = rowIndex.findRow(key);
            if (row == null) {
                row = scan.addRow(key, keyedScan.getPayload());
                rowIndex.addLastRow();
                heldRows.add(row);
            }
            pipeline.getCommitter().commitRow(attempt, row, results, index, nowNanos);
        }
    }

    private void startHeldRows(long nowNanos) {
        scoringReplica = null;
        for (Row row : heldRows) {
            if (row.state == Row.State.HELD && !pipeline.getScoreFailures().isRecovering(row)) {
                pipeline.startRow(row, nowNanos);
            }
        }
        heldRows.clear();
    }

    private int countActiveLists(boolean includesFailing) {
        int count = 0;
        for (Replica replica : replicas) {
            boolean isFailing = replica.hasFailed || replica.isBusy || replica.node.isSuspect();
            boolean isReading = replica.state == State.READING && !replica.isPaused && (includesFailing || !isFailing);
            count += isReading || replica.state == State.COMPLETE ? 1 : 0;
        }
        return count;
    }

    /**
     * Replaces an unfinished list that is far slower than another. In case all are slow, a long read also tries one page of a
     * further replica, whose list continues only if it is far faster.
     */
    private void reviewSpeed(Replica replica, long nowNanos) {
        if (replica.isPaused) {
            return;
        }
        if (replicas.stream().anyMatch(replica::isFarSlowerThan)) {
            scan.getReoptimizer()
                    .replaceTask(
                            (revision, _) -> pauseList(replica, revision, nowNanos),
                            Trigger.TIME,
                            replica.node + " lists its scans far slower than another replica",
                            nowNanos);
        } else if (hasStartedTrial) {
            replica.isPaused = replica.pageCount == 1
                    && countActiveLists(/* includesFailing= */ false) > group.getReadQuorum()
                    && replicas.stream().noneMatch(other -> other.isFarSlowerThan(replica));
        } else if (replica.readNanos > scan.getConfig().getStepNanos(pipeline.getTimeoutNanos())) {
            hasStartedTrial = true;
            startReads(1, nowNanos);
        }
    }

    private void pauseList(Replica replica, Revision revision, long nowNanos) {
        Attempt lastAttempt = requireNonNull(replica.task).attempt;
        pipeline.getAdaptivePlan().recordMove(revision, lastAttempt.history, nowNanos);
        replica.isPaused = true;
        startReads(0, nowNanos);
    }

    private boolean hasTooManyFailures() {
        return replicas.stream().filter(replica -> !replica.hasFailed).count() < group.getReadQuorum();
    }

    private boolean hasTooFewResponsiveReplicas() {
        return replicas.stream()
                        .filter(replica -> !replica.hasFailed && !replica.isSilent())
                        .count()
                < group.getReadQuorum();
    }

    /** Sweeps that wait for busy replicas would restart their lists over and over, until none of them finishes. */
    private void refuseIfBusy() {
        if (!hasTooManyFailures()
                && replicas.stream()
                                .filter(replica -> !replica.hasFailed && (!replica.isBusy || replica.isBetweenPages))
                                .count()
                        < group.getReadQuorum()) {
            throw new ShuntException(
                    ErrorCode.OVERLOADED,
                    "cause=read: the replicas of stations=%s are busy with other sweeps"
                            .formatted(group.range().getStationsList()));
        }
    }

    Failure describeFailure() {
        boolean lacksQuorum = hasTooManyFailures()
                || replicas.stream()
                                .filter(replica -> replica.isBusy
                                        || replica.state == State.COMPLETE
                                        || replica.state == State.READING)
                                .count()
                        < group.getReadQuorum();
        String states = replicas.stream()
                .map(replica -> replica.node + "="
                        + (replica.hasFailed ? "failed" : replica.state.name().toLowerCase(Locale.ROOT)))
                .collect(Collectors.joining(", "));
        return Failures.create(
                lacksQuorum ? ErrorCode.INPUT_UNAVAILABLE : ErrorCode.DEADLINE_EXCEEDED,
                "cause=%s: %d of the %d required replicas listed the scans of stations=%s (%s)"
                        .formatted(
                                lacksQuorum ? "quorum" : "read",
                                quorum.getCompleteCount(),
                                group.getReadQuorum(),
                                group.range().getStationsList(),
                                states));
    }

    /** One replica's list. */
    final class Replica {
        final NodeModel node;
        /** From the last page. */
        long whereId;

        private State state = State.IDLE;
        private @Nullable ReadTask task;
        /** Where the list continues, which is empty for its first page. */
        private ByteString cursor = ByteString.EMPTY;

        private boolean isBetweenPages;

        private long retryAtNanos;
        /** A read was refused or lost, and no page has arrived since. */
        private boolean hasFailed;
        /** The last read was refused for load, which is no failure. */
        private boolean isBusy;

        /** The list keeps its position, and continues only while the others are too few. */
        private boolean isPaused;

        private int pageCount;
        /** The sum of the pages' latencies. */
        private long readNanos;

        private Replica(NodeModel node) {
            this.node = node;
        }

        /** Returns whether this list has lost far more time than {@code other} would take to repeat it. */
        private boolean isFarSlowerThan(Replica other) {
            SchedulerConfig config = scan.getConfig();
            long noiseNanos = Math.min(config.memoryNanos, config.getStepNanos(pipeline.getTimeoutNanos()) / 2);
            return other.pageCount > 0
                    && !other.isPaused
                    && readNanos > noiseNanos + Estimates.OUTLIER_RATIO * pageCount * other.readNanos / other.pageCount;
        }

        private boolean isSilent() {
            return state == State.LATE && !isBusy && node.isSuspect();
        }

        /** Returns whether the group no longer needs this list. */
        boolean isObsolete() {
            return quorum.isReached() || !replicas.contains(this);
        }

        private void continueRead(long nowNanos) {
            if (isBetweenPages
                    && (!isBusy || nowNanos >= retryAtNanos)
                    && (!isPaused || countActiveLists(/* includesFailing= */ false) < group.getReadQuorum())
                    && scan.mayReadPage()) {
                task = scan.sendRead(
                        this, group.range().toBuilder().setCursor(cursor).build(), false, replacedAttempt, nowNanos);
                isBetweenPages = false;
                isBusy = false;
            } else if (state == State.LATE && requireNonNull(task).getState() != TaskStatus.State.RUNNING) {
                hasFailed = !isBusy;
                state = State.IDLE;
            }
        }

        void onPage(Attempt attempt, ScanPage page, RowResults results, long nowNanos) {
            if (isObsolete()) {
                return;
            }
            hasFailed = false;
            whereId = page.getWhereId();
            addPage(attempt, page, results, nowNanos);
            state = page.getStatus() == ScanPage.Status.COMPLETE ? State.COMPLETE : State.READING;
            isBetweenPages = state == State.READING;
            cursor = page.getNextCursor();
            if (!isBetweenPages) {
                quorum.recordComplete(node);
            }
            if (pageCount == 0 && !equals(scoringReplica)) {
                scan.recordFirstPage(attempt.task.getElapsedNanos(nowNanos));
            }
            if (hedge == Hedge.STARTED && quorum.isReached()) {
                cancelLateReads(nowNanos);
            } else if (hedge == Hedge.STARTED && isBetweenPages && pageCount == 0) {
                isPaused = countStartedLists() >= group.getReadQuorum();
            }
            pageCount++;
            readNanos += attempt.task.getElapsedNanos(nowNanos);
            if (isBetweenPages) {
                reviewSpeed(this, nowNanos);
            }
            if (quorum.isReached() || scoringReplica == null || equals(scoringReplica)) {
                startHeldRows(nowNanos);
            }
            scan.onPageRead(GroupRead.this, quorum.isReached(), nowNanos);
        }

        void onRefusal(ScanPage.Status status, long nowNanos) {
            if (isObsolete()) {
                return;
            }
            quorum.recordRefusal(node, status, nowNanos);
            if (status == ScanPage.Status.BUSY) {
                isBusy = true;
                hasFailed = false;
                // A started list keeps its position, and waits for the replica.
                isBetweenPages = state == State.READING && !cursor.isEmpty();
                if (!isBetweenPages) {
                    refuseIfBusy();
                }
            } else if (quorum.isExpired(node)) {
                state = State.EXPIRED;
            }
        }

        void onReplaced(Attempt attempt, long nowNanos) {
            if (isObsolete()) {
                return;
            }
            retryAtNanos = nowNanos + scan.getRetryDelayNanos(nowNanos);
            if (isBetweenPages) {
                return;
            }
            state = state == State.EXPIRED ? state : State.LATE;
            replacedAttempt = attempt;
            if (equals(scoringReplica)) {
                startHeldRows(nowNanos);
            }
            // A read is cheap, so after one failure a spare covers the next.
            startReads(1, nowNanos);
        }
    }
}
