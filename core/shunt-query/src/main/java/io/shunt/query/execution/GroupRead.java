package io.shunt.query.execution;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.query.cost.NodeModel;
import io.shunt.query.replan.TaskStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sweep's rows from one replica group. They are known only when R distinct replicas have each sent a list with
 * its end mark, because only then must one of them belong to every write quorum. Rows from unfinished lists are kept:
 * they are stored scans, and the row key makes each count once.
 */
final class GroupRead {
    private static final long MAX_FAILURE_MARGIN_NANOS = MILLISECONDS.toNanos(200);

    private final ScanExecution scan;
    private final RowPipeline pipeline;
    private final ReplicaGroup group;
    private final ScanRange range;
    private final List<Replica> replicas = new ArrayList<>();
    private final RowIndex rowIndex;
    /** Rows for which the scoring replica may be about to send scores. */
    private final List<Row> heldRows = new ArrayList<>();

    private @Nullable Replica scoringReplica;
    private @Nullable Attempt replacedAttempt;
    private boolean complete;
    private long startNanos;

    private enum State {
        IDLE,
        READING,
        /** Still reading, but no longer counted on. */
        LATE,
        COMPLETE,
        EXPIRED
    }

    GroupRead(ScanExecution scan, RowPipeline pipeline, ReplicaGroup group, ScanRange range, List<NodeModel> nodes) {
        this.scan = scan;
        this.pipeline = pipeline;
        this.group = group;
        this.range = range;
        this.rowIndex = new RowIndex(pipeline.getLedger().getRows());
        nodes.forEach(node -> replicas.add(new Replica(node)));
    }

    /** Reads from the leading replicas, the first of which scores its rows if {@code scoresAtReplica}. */
    void start(boolean scoresAtReplica, long nowNanos) {
        startNanos = nowNanos;
        scoringReplica = scoresAtReplica ? replicas.getFirst() : null;
        startReads(0, nowNanos);
    }

    /**
     * Asks for further pages, and starts reads until enough can complete. If too many replicas fail, it throws shortly
     * before the deadline, or the caller's own timer would hide the cause.
     */
    void continueReads(long nowNanos) {
        if (pipeline.getDeadlineNanos() - nowNanos < Math.min(MAX_FAILURE_MARGIN_NANOS, (nowNanos - startNanos) / 8)
                && hasTooManyFailures()) {
            throw Failures.toException(describeFailure());
        }
        for (Replica replica : replicas) {
            replica.continueRead(nowNanos);
        }
        startReads(0, nowNanos);
    }

    private void startReads(int spareCount, long nowNanos) {
        int missingCount = group.getReadQuorum() + spareCount - count(State.COMPLETE) - count(State.READING);
        for (Replica replica : replicas) {
            if (missingCount > 0 && replica.state == State.IDLE && nowNanos >= replica.retryAtNanos) {
                missingCount--;
                replica.state = State.READING;
                replica.task = scan.sendRead(replica, range, replica.equals(scoringReplica), replacedAttempt, nowNanos);
            }
        }
    }

    private void addPage(Attempt attempt, ScanPage page, RowResults results, long nowNanos) {
        for (int index = 0; index < page.getRowsCount(); index++) {
            KeyedScan keyedScan = page.getRows(index);
            var key = new RowKey(keyedScan.getKeyHigh(), keyedScan.getKeyLow());
            Row row = rowIndex.findRow(key);
            if (row == null) {
                row = scan.addRow(key, keyedScan.getPayload());
                rowIndex.addLastRow();
                heldRows.add(row);
            }
            pipeline.commitRow(attempt, row, results, index, nowNanos);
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

    private int count(State state) {
        int count = 0;
        for (Replica replica : replicas) {
            count += replica.state == state ? 1 : 0;
        }
        return count;
    }

    private boolean hasTooManyFailures() {
        return replicas.stream().filter(replica -> !replica.hasFailed).count() < group.getReadQuorum();
    }

    Failure describeFailure() {
        boolean lacksQuorum =
                hasTooManyFailures() || count(State.COMPLETE) + count(State.READING) < group.getReadQuorum();
        String states = replicas.stream()
                .map(replica -> replica.node + "="
                        + (replica.hasFailed ? "failed" : replica.state.name().toLowerCase(Locale.ROOT)))
                .collect(Collectors.joining(", "));
        return Failures.create(
                lacksQuorum ? ErrorCode.INPUT_UNAVAILABLE : ErrorCode.DEADLINE_EXCEEDED,
                "cause=%s: %d of the %d required replicas listed the scans of stations=%s (%s)"
                        .formatted(
                                lacksQuorum ? "quorum" : "read",
                                count(State.COMPLETE),
                                group.getReadQuorum(),
                                range.getStationsList(),
                                states));
    }

    /** One replica's list. */
    final class Replica {
        final NodeModel node;
        private State state = State.IDLE;
        private @Nullable ReadTask task;
        /** Set between pages. */
        private @Nullable ByteString nextCursor;

        private long retryAtNanos;
        /** A read was refused or lost, and no page has arrived since. */
        private boolean hasFailed;

        private Replica(NodeModel node) {
            this.node = node;
        }

        boolean isGroupRead() {
            return complete;
        }

        private void continueRead(long nowNanos) {
            if (nextCursor != null && scan.mayReadPage()) {
                task = scan.sendRead(
                        this, range.toBuilder().setCursor(nextCursor).build(), false, replacedAttempt, nowNanos);
                nextCursor = null;
            } else if (state == State.LATE && requireNonNull(task).getState() != TaskStatus.State.RUNNING) {
                hasFailed = true;
                state = State.IDLE;
            }
        }

        void onPage(Attempt attempt, ScanPage page, RowResults results, long nowNanos) {
            if (complete) {
                return;
            }
            hasFailed = false;
            addPage(attempt, page, results, nowNanos);
            state = page.getStatus() == ScanPage.Status.COMPLETE ? State.COMPLETE : State.READING;
            nextCursor = state == State.COMPLETE ? null : page.getNextCursor();
            complete = count(State.COMPLETE) >= group.getReadQuorum();
            if (complete || scoringReplica == null || equals(scoringReplica)) {
                startHeldRows(nowNanos);
            }
            scan.onPageRead(GroupRead.this, complete, nowNanos);
        }

        void onRefusal(ScanPage.Status status, long nowNanos) {
            if (status != ScanPage.Status.OUTSIDE_RETENTION) {
                node.recordReadRefusal(nowNanos);
                return;
            }
            state = State.EXPIRED;
            if (!complete && replicas.size() - count(State.EXPIRED) < group.getReadQuorum()) {
                throw scan.createRetentionError();
            }
        }

        void onReplaced(Attempt attempt, long nowNanos) {
            if (complete) {
                return;
            }
            state = state == State.EXPIRED ? state : State.LATE;
            retryAtNanos = nowNanos + scan.getRetryDelayNanos(nowNanos);
            replacedAttempt = attempt;
            if (equals(scoringReplica)) {
                startHeldRows(nowNanos);
            }
            // A read is cheap, so after one failure a spare covers the next.
            startReads(1, nowNanos);
        }
    }
}
