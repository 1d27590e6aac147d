package io.shunt.decisionlog.recall;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.protocol.FeatureGate;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.RecallCheckpoint;
import io.shunt.protocol.wire.RecallCheckpoint.GroupPosition;
import io.shunt.protocol.wire.RecallCheckpoint.PageRange;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's run of a job, from a checkpoint. It reads the replica groups side by side. To save the finished steps, it writes
 * their rows, waits until their decision records are confirmed, and commits a checkpoint.
 */
final class JobRun {
    private static final int MAX_RUNNING_STEP_COUNT = 64;
    /** The running steps share this. */
    private static final int MAX_CANDIDATE_COUNT = 100_000;

    private static final int MAX_STEP_CANDIDATE_COUNT = 20_000;
    /** The steps are saved at this size, and no further one starts at twice this size. */
    private static final long MAX_UNSAVED_BYTES = 8 << 20;

    private static final long MIN_CHECKPOINT_INTERVAL_NANOS = SECONDS.toNanos(1);
    /** Each checkpoint is a topology epoch, which every member receives, so a larger cluster gets fewer. */
    private static final long CHECKPOINT_INTERVAL_NANOS_PER_MEMBER = MILLISECONDS.toNanos(100);

    private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long RETRY_NANOS = SECONDS.toNanos(1);
    private static final int MAX_MESSAGE_LENGTH = 500;

    private final NodeContext context;
    private final EventLoop loop;
    private final JobServices services;
    private final Supplier<Topology> topologySource;
    private final long jobId;
    private final Start jobStart;
    private final long startNanos;
    /** The groups that have further steps, with the one that has waited longest first. */
    private final List<GroupSteps> groups = new ArrayList<>();

    private final List<StepResult> unsavedSteps = new ArrayList<>();
    /** Has the steps whose rows are written. */
    private final RecallCheckpoint.Builder checkpoint;

    private final Map<Integer, GroupPosition> positionByGroupId = new LinkedHashMap<>();
    /** Only the run that has drawn a range's id writes to it. */
    private @Nullable PageRange ownRange;

    private @Nullable PageWriter pageWriter;
    private int failedGroupId = -1;
    private boolean isSaving;
    private long saveDueNanos;
    private boolean isStopped;
    /** The last failure that can pass, until a step or a save succeeds. */
    private @Nullable Failure transientFailure;

    private long failingSinceNanos;

    /** Present while a checkpoint waits for the confirmation of its decision records. */
    private OptionalLong barrierStartNanos = OptionalLong.empty();

    /** When the job appeared in this coordinator's topology, which is its start unless the process is younger. */
    record Start(long timeNanos, long retentionMillis) {}

    JobRun(
            NodeContext context,
            JobServices services,
            Supplier<Topology> topologySource,
            RecallJobRecord job,
            Start jobStart) {
        this.context = context;
        this.loop = context.loop();
        this.services = services;
        this.topologySource = topologySource;
        this.jobId = job.getId();
        this.jobStart = jobStart;
        this.startNanos = loop.nanoTime();
        this.saveDueNanos = startNanos + MIN_CHECKPOINT_INTERVAL_NANOS;
        this.checkpoint = job.getCheckpoint().toBuilder();
        for (GroupPosition position : checkpoint.getUnfinishedGroupsList()) {
            positionByGroupId.put(position.getGroupId(), position);
            groups.add(new GroupSteps(context, services, job, position));
        }
    }

    void stop() {
        isStopped = true;
        cancelWork();
    }

    private void cancelWork() {
        groups.forEach(GroupSteps::cancelStep);
        groups.clear();
        unsavedSteps.clear();
        if (pageWriter != null) {
            pageWriter.cancel();
        }
    }

    /** Returns an empty string unless the run has only failed for a while. */
    String getStallReason() {
        if (barrierStartNanos.isPresent() && loop.nanoTime() - barrierStartNanos.getAsLong() >= STALL_TIMEOUT_NANOS) {
            return "INPUT_UNAVAILABLE: cause=decision_log: no replica group has confirmed the records of the job's verdicts";
        }
        return transientFailure == null || loop.nanoTime() - failingSinceNanos < STALL_TIMEOUT_NANOS
                ? ""
                : shortenMessage(transientFailure.getCode() + ": " + transientFailure.getMessage());
    }

    /** Starts the steps and the save that are due. */
    void advance() {
        long unsavedBytes =
                unsavedSteps.stream().mapToLong(StepResult::listedBytes).sum();
        long runningCount = groups.stream().filter(GroupSteps::isRunning).count();
        for (GroupSteps steps : List.copyOf(groups)) {
            if (steps.canStart()
                    && runningCount < MAX_RUNNING_STEP_COUNT
                    && unsavedBytes < 2 * MAX_UNSAVED_BYTES
                    && groups.contains(steps)) {
                runningCount++;
                startStep(steps);
            }
        }
        if (!isSaving
                && !unsavedSteps.isEmpty()
                && (groups.isEmpty() || unsavedBytes >= MAX_UNSAVED_BYTES || loop.nanoTime() >= saveDueNanos)) {
            isSaving = true;
            writeRows(List.copyOf(unsavedSteps));
        }
    }

    private void startStep(GroupSteps steps) {
        ReplicaGroup group = topologySource.get().findGroupById(steps.groupId);
        if (group == null) {
            failJob(ErrorCode.INPUT_UNAVAILABLE, "a recovery of the catalog has lost group_id=" + steps.groupId);
            return;
        }
        steps.startStep(
                group,
                findAgeMillis(),
                Math.min(
                        MAX_STEP_CANDIDATE_COUNT,
                        MAX_CANDIDATE_COUNT / Math.min(groups.size(), MAX_RUNNING_STEP_COUNT)),
                result -> finishStep(steps, result),
                failure -> handleStepFailure(steps, failure));
    }

    /** A replica subtracts the present retention, so a decrease since the start counts as age. */
    private OptionalLong findAgeMillis() {
        ClusterState state = topologySource.get().getState();
        return FeatureGate.V0_6.isOpen(state)
                ? OptionalLong.of(NANOSECONDS.toMillis(loop.nanoTime() - jobStart.timeNanos())
                        + Math.max(0, jobStart.retentionMillis() - state.getRetentionMillis()))
                : OptionalLong.empty();
    }

    private void finishStep(GroupSteps steps, StepResult result) {
        transientFailure = null;
        groups.remove(steps);
        if (!result.unreadSlices().isEmpty()) {
            groups.add(steps);
        }
        unsavedSteps.add(result);
        long rowCount = checkpoint.getListedRowCount()
                + unsavedSteps.stream().mapToLong(StepResult::countListedRows).sum();
        long byteCount = checkpoint.getListedBytes()
                + unsavedSteps.stream().mapToLong(StepResult::listedBytes).sum();
        if (rowCount > Limits.MAX_RECALL_JOB_ROWS || byteCount > Limits.MAX_RECALL_JOB_BYTES) {
            failJob(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the job lists over %d rows or %d bytes; narrow its window or stations"
                            .formatted(Limits.MAX_RECALL_JOB_ROWS, Limits.MAX_RECALL_JOB_BYTES));
        }
        advance();
    }

    private void handleStepFailure(GroupSteps steps, Failure failure) {
        ErrorCode code = Failures.toException(failure).getCode();
        switch (code) {
            case OVERLOADED, CATALOG_UNAVAILABLE, INPUT_UNAVAILABLE, DEADLINE_EXCEEDED, NO_RULE_VERSION -> {
                recordTransientFailure(failure);
                groups.remove(steps);
                groups.add(steps);
            }
            case OUTSIDE_RETENTION ->
                failJob(code, "scans of group_id=%d expired before the job had read them".formatted(steps.groupId));
            default -> failJob(code, failure.getMessage());
        }
    }

    private void recordTransientFailure(Failure failure) {
        failingSinceNanos = transientFailure == null ? loop.nanoTime() : failingSinceNanos;
        transientFailure = failure;
    }

    private void writeRows(List<StepResult> steps) {
        Topology topology = topologySource.get();
        ReplicaGroup ownGroup = ownRange == null ? null : topology.findGroupById(ownRange.getGroupId());
        ReplicaGroup group = ownGroup != null
                ? ownGroup
                : selectGroup(topology, steps.getLast().groupId());
        PageRange range = ownRange != null && ownGroup != null
                ? ownRange
                : PageRange.newBuilder()
                        .setId(loop.random().nextLong())
                        .setGroupId(group.getId())
                        .build();
        pageWriter =
                new PageWriter(loop, services, group, range, steps, written -> addSteps(steps, written), failure -> {
                    recordTransientFailure(failure);
                    ownRange = null;
                    failedGroupId = group.getId();
                    loop.schedule(RETRY_NANOS, () -> {
                        if (!unsavedSteps.isEmpty()) {
                            writeRows(steps);
                        }
                    });
                });
        pageWriter.writeNextPage();
    }

    /** Prefers a group that has just been read, unless a write has failed. */
    private ReplicaGroup selectGroup(Topology topology, int readGroupId) {
        List<ReplicaGroup> candidates = topology.getState().getGroupsList().stream()
                .filter(group -> failedGroupId < 0 ? group.getId() == readGroupId : group.getId() != failedGroupId)
                .filter(group -> !topology.isGroupEmpty(group.getId()))
                .toList();
        return candidates.isEmpty()
                ? topology.getState().getGroups(0)
                : candidates.get(loop.random().nextInt(candidates.size()));
    }

    private void addSteps(List<StepResult> steps, PageRange range) {
        unsavedSteps.subList(0, steps.size()).clear();
        if (ownRange != null && ownRange.getId() == range.getId()) {
            checkpoint.removePageRanges(checkpoint.getPageRangesCount() - 1);
        }
        if (range.getPageCount() > 0) {
            ownRange = range;
            checkpoint.addPageRanges(range);
        }
        steps.forEach(this::addStep);
        RecallJobChange.Builder change = RecallJobChange.newBuilder()
                .setCheckpoint(checkpoint
                        .clearUnfinishedGroups()
                        .addAllUnfinishedGroups(positionByGroupId.values())
                        .build());
        barrierStartNanos = OptionalLong.of(loop.nanoTime());
        services.recordBarrier().accept(() -> {
            barrierStartNanos = OptionalLong.empty();
            commitChange(change, this::finishSave);
        });
    }

    private void addStep(StepResult step) {
        checkpoint
                .setStepCount(checkpoint.getStepCount() + 1)
                .setRowCount(checkpoint.getRowCount() + step.rowCount())
                .setListedRowCount(checkpoint.getListedRowCount() + step.countListedRows())
                .setListedBytes(checkpoint.getListedBytes() + step.listedBytes());
        positionByGroupId.computeIfPresent(
                step.groupId(),
                (_, previous) -> step.unreadSlices().isEmpty()
                        ? null
                        : previous.toBuilder()
                                .clearUnreadSlices()
                                .addAllUnreadSlices(step.unreadSlices())
                                .setFirstSecond(
                                        previous.getUnreadSlicesCount() > 0
                                                ? previous.getFirstSecond()
                                                : step.unreadSlices()
                                                        .getFirst()
                                                        .getFrom()
                                                        .getEpochSecond())
                                .build());
    }

    private void finishSave() {
        isSaving = false;
        long nowNanos = loop.nanoTime();
        saveDueNanos = nowNanos
                + computeCheckpointIntervalNanos(
                        nowNanos - startNanos, topologySource.get().getState().getMembersCount());
        advance();
    }

    /** The interval is the age of the run, up to a limit, so a lost runner costs at most about half of its work. */
    static long computeCheckpointIntervalNanos(long ageNanos, int memberCount) {
        long maxNanos = Math.clamp(
                memberCount * CHECKPOINT_INTERVAL_NANOS_PER_MEMBER, SECONDS.toNanos(10), SECONDS.toNanos(60));
        return Math.clamp(ageNanos, MIN_CHECKPOINT_INTERVAL_NANOS, maxNanos);
    }

    private void failJob(ErrorCode code, String message) {
        cancelWork();
        commitChange(RecallJobChange.newBuilder().setFailure(Failures.create(code, shortenMessage(message))), () -> {});
    }

    /** Repeats the change until the catalog has answered it, or the run is stopped. */
    private void commitChange(RecallJobChange.Builder change, Runnable onCommitted) {
        if (isStopped) {
            return;
        }
        change.setJobId(jobId).setCoordinatorId(context.nodeId());
        services.catalog().changeRecallJob(change.build(), RecallJobRunner.CATALOG_TIMEOUT_NANOS, response -> {
            if (response.hasFailure()) {
                recordTransientFailure(response.getFailure());
                loop.schedule(RETRY_NANOS, () -> commitChange(change, onCommitted));
            } else {
                // The query engine may be in the middle of a pin.
                loop.execute(onCommitted);
            }
        });
    }

    private static String shortenMessage(String message) {
        return message.codePointCount(0, message.length()) <= MAX_MESSAGE_LENGTH
                ? message
                : message.substring(0, message.offsetByCodePoints(0, MAX_MESSAGE_LENGTH)) + "...";
    }
}
