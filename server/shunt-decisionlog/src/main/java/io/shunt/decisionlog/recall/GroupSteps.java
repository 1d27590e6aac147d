package io.shunt.decisionlog.recall;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.protocol.codec.ResultPages;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LocalPeer;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.RecallCheckpoint;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.RecallJobSpec;
import io.shunt.protocol.wire.RecallQuery;
import io.shunt.protocol.wire.RecallSlice;
import io.shunt.protocol.wire.RecallStep;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.SweepQuery;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one replica group for a job, oldest scans first, in steps that are ordinary recalls. */
final class GroupSteps {
    /** The first step is short, so that an early checkpoint has passed the scans that expire next. */
    private static final int FIRST_READ_MILLIS = 500;

    private static final int MAX_READ_MILLIS = 4_000;
    private static final int FIRST_CANDIDATE_COUNT = 500;
    /** The candidates of each step are chosen so that they take this long, however slow the scorers and joins are. */
    private static final long TARGET_STEP_NANOS = SECONDS.toNanos(6);

    private static final int MAX_GROWTH_FACTOR = 4;
    private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(50);
    private static final long MAX_RETRY_NANOS = SECONDS.toNanos(2);

    final int groupId;

    private final NodeContext context;
    private final EventLoop loop;
    private final JobServices services;
    private final RecallJobRecord job;
    private final RecallSlice window;
    private List<RecallSlice> unreadSlices;
    private int readMillis = FIRST_READ_MILLIS;
    private int candidateCount = FIRST_CANDIDATE_COUNT;

    private long retryNanos = MIN_RETRY_NANOS;
    private long nextStartNanos;
    private @Nullable Call call;

    private static final class Call {
        final ResultPages pages = new ResultPages(ByteBuffer::allocateDirect);
        Cancellable query = () -> {};
        long startNanos;
        long receivedBytes;
    }

    GroupSteps(NodeContext context, JobServices services, RecallJobRecord job, RecallCheckpoint.GroupPosition start) {
        this.context = context;
        this.loop = context.loop();
        this.services = services;
        this.job = job;
        this.groupId = start.getGroupId();
        RecallJobSpec spec = job.getSpec();
        this.window = RecallSlice.newBuilder()
                .setFrom(spec.hasFrom() ? spec.getFrom() : ScanCodec.encodeTime(Instant.MIN))
                .setTo(spec.hasTo() ? spec.getTo() : ScanCodec.encodeTime(Instant.MAX))
                .build();
        this.unreadSlices = start.getUnreadSlicesCount() > 0 ? start.getUnreadSlicesList() : List.of(window);
        this.nextStartNanos = loop.nanoTime();
    }

    boolean isRunning() {
        return call != null;
    }

    boolean canStart() {
        return call == null && loop.nanoTime() >= nextStartNanos;
    }

    /** Runs one of the callbacks in a later event, unless the step is cancelled. */
    void startStep(
            ReplicaGroup group,
            OptionalLong jobAgeMillis,
            int maxCandidateCount,
            Consumer<StepResult> onResult,
            Consumer<Failure> onFailure) {
        var newCall = new Call();
        newCall.startNanos = loop.nanoTime();
        call = newCall;
        candidateCount = Math.min(candidateCount, maxCandidateCount);
        var peer = new LocalPeer(context.nodeId(), null, loop, (_, envelope) -> {
            if (newCall.equals(call)) {
                receiveMessage(newCall, envelope.getClient(), onResult, onFailure);
            }
        });
        Request request = Request.newBuilder()
                .setId(loop.random().nextLong(1, Long.MAX_VALUE))
                .setTimeoutMicros(MICROSECONDS.convert(Limits.MAX_DEADLINE))
                .setSweep(createQuery(group, jobAgeMillis))
                .build();
        newCall.query = services.steps().apply(peer, request);
    }

    void cancelStep() {
        Call cancelled = call;
        call = null;
        if (cancelled != null) {
            cancelled.query.cancel();
        }
    }

    private SweepQuery createQuery(ReplicaGroup group, OptionalLong jobAgeMillis) {
        RecallJobSpec spec = job.getSpec();
        RecallStep.Builder step = RecallStep.newBuilder()
                .setSnapshot(job.getSnapshot())
                .setRequiredFrom(job.getRequiredFrom())
                .setMaxReadMillis(readMillis)
                .setMaxCandidateCount(candidateCount)
                .addAllSlices(unreadSlices);
        jobAgeMillis.ifPresent(step::setJobAgeMillis);
        if (spec.hasSinceScorerDigest()) {
            step.setSinceScorerDigest(spec.getSinceScorerDigest());
        }
        return SweepQuery.newBuilder()
                .setQueryId(job.getId())
                // A new call never attaches to the part of an earlier attempt, or of an earlier job with this id.
                .setCallId(loop.random().nextLong())
                .setFrom(window.getFrom())
                .setTo(window.getTo())
                .addAllStations(group.getStationsList().stream()
                        .filter(station -> spec.getStationsCount() == 0
                                || spec.getStationsList().contains(station))
                        .toList())
                .setIncludeScans(spec.getIncludeScans())
                .setListFailedRows(spec.getListFailedRows())
                .setMatchDetails(spec.getMatchDetails())
                .setRecall(RecallQuery.newBuilder()
                        .setSinceVersion(
                                spec.hasSinceVersion()
                                        ? spec.getSinceVersion()
                                        : job.getSnapshot().getRuleVersion())
                        .setSkipsExpiredRows(true)
                        .setIgnoresScorerChange(true)
                        .setStep(step))
                .build();
    }

    private void receiveMessage(
            Call running, ClientMessage message, Consumer<StepResult> onResult, Consumer<Failure> onFailure) {
        if (message.getResponse().hasFailure()) {
            Failure failure = message.getResponse().getFailure();
            call = null;
            if (failure.getCode().equals(ErrorCode.DEADLINE_EXCEEDED.name())) {
                resizeSteps(running, 0);
            }
            nextStartNanos = loop.nanoTime() + retryNanos;
            retryNanos = Math.min(2 * retryNanos, MAX_RETRY_NANOS);
            onFailure.accept(failure);
            return;
        }
        running.pages.add(message);
        running.receivedBytes += message.getSerializedSize();
        ResultSummary summary = running.pages.findCompleteSummary();
        if (summary == null) {
            return;
        }
        call = null;
        retryNanos = MIN_RETRY_NANOS;
        resizeSteps(running, summary.getDeltaLoadNanos());
        readMillis = Math.min(2 * readMillis, MAX_READ_MILLIS);
        unreadSlices = summary.getUnreadSlicesList();
        onResult.accept(new StepResult(
                groupId,
                unreadSlices,
                summary.getRowCount(),
                running.pages.listPages(),
                running.pages.listFailedRows(),
                running.receivedBytes));
    }

    private void resizeSteps(Call ended, long loadNanos) {
        candidateCount = computeCandidateCount(candidateCount, loop.nanoTime() - ended.startNanos, loadNanos);
    }

    /** The load of the changed rules takes as long for any number of candidates, so a slow one makes the steps longer. */
    static int computeCandidateCount(int previousCount, long stepNanos, long loadNanos) {
        long targetNanos =
                Math.min(Math.max(TARGET_STEP_NANOS, 2 * loadNanos), (Limits.MAX_DEADLINE.toNanos() - loadNanos) / 3);
        double factor = (double) Math.max(1, targetNanos) / (double) Math.max(1, stepNanos - loadNanos);
        return (int) Math.ceil(previousCount * Math.min(factor, MAX_GROWTH_FACTOR));
    }
}
