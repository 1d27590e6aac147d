package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.decisionlog.spool.RecordClock;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.DecisionGap;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.query.execution.result.Decisions;
import io.shunt.storage.write.QuorumWriter;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records the verdicts that one event loop sends to its callers: all those of a screen, and the flagged ones of a sweep or recall.
 * A record is in the {@link Spool} before its verdict is sent, and stays there until a replica group has confirmed it. If the
 * spool cannot take it, the verdict waits for that confirmation.
 */
public final class DecisionLog implements Component, DecisionRecorder {
    /** Encoding more would delay the event loop by over a millisecond or two. */
    private static final int MAX_INLINE_BYTES = 1 << 20;

    private static final long TICK_NANOS = SECONDS.toNanos(1);
    private static final long DRAIN_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final long DRAIN_POLL_NANOS = MILLISECONDS.toNanos(10);
    private static final int MAX_FINDING_BYTES = 1 << 20;

    private final EventLoop loop;
    private final Spool spool;

    private final SpoolFiles files;
    private final BackgroundWrites backgroundWrites;
    private final FrameEncoder encoder = new FrameEncoder();
    private final LongAdder recordCounter;
    /** Null except on the first event loop. */
    private final @Nullable LossDetector lossDetector;

    private Cancellable timer = () -> {};

    /** The writer must get each topology before this component. {@code pinner} passes a new pin to its argument. */
    public DecisionLog(
            NodeContext context, Spool spool, QuorumWriter writer, FeedClock clock, Consumer<Consumer<Pin>> pinner) {
        this.loop = context.loop();
        this.spool = spool;

        files = new SpoolFiles(context, spool, writer, clock);
        backgroundWrites = new BackgroundWrites(loop, spool, files);
        lossDetector =
                LoopIds.getLoopIndex(context.nodeId()) == 0 ? new LossDetector(context, spool, files, pinner) : null;
        recordCounter = context.metrics().getCounter("decision_log_records_total");
    }

    @Override
    public void start() {
        if (lossDetector != null) {
            lossDetector.start();
        }
        tick();
    }

    @Override
    public void onTopology(Topology topology) {
        files.getShipper().setTopology(topology);
        if (lossDetector != null) {
            lossDetector.setTopology(topology);
        }
    }

    @Override
    public boolean receivesKind(Envelope.KindCase kind) {
        return kind == Envelope.KindCase.STORAGE;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (lossDetector != null && envelope.getStorage().hasProgressReply() && sender.getTokenHash() == null) {
            lossDetector.recordWitnessReply(sender.getId(), envelope.getStorage());
        }
    }

    @Override
    public boolean tryRecordNow(Decisions decisions) {
        if (decisions.sizeBytes() > MAX_INLINE_BYTES || !spool.getRun().isRegistered()) {
            return false;
        }
        RecordClock.Time time = files.getTime();
        Frame frame = encoder.encodeFrame(decisions, decisions.items().iterator(), time, Integer.MAX_VALUE);
        if (!files.tryAppend(frame, time.getEarliestMillis())) {
            return false;
        }
        recordCounter.add(decisions.count());
        return true;
    }

    @Override
    public Cancellable recordInBackground(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
        return backgroundWrites.addJob(
                decisions,
                () -> {
                    recordCounter.add(decisions.count());
                    onRecorded.run();
                },
                onFailure);
    }

    @Override
    public boolean isOverloaded() {
        return spool.isOverloaded();
    }

    @Override
    public boolean isExhausted() {
        return spool.isExhausted();
    }

    /** Adds the records of a search that no replica group may have yet. Those that are only in files are a gap. */
    public void addUnconfirmedRecords(DecisionsRequest request, DecisionReport.Builder report) {
        long byteCount = 0;
        for (ByteString batch : files.getShipper().findRecords(request)) {
            byteCount += batch.size();
            if (byteCount <= MAX_FINDING_BYTES) {
                report.addBatches(batch);
            }
        }
        OptionalLong backlogMillis =
                byteCount > MAX_FINDING_BYTES ? OptionalLong.of(files.getConfirmedMillis()) : files.findBacklogMillis();
        backlogMillis.ifPresent(millis -> report.addGaps(createOpenGap(
                millis, "records are waiting in the coordinator's spool for a replica group; search again later")));
        findUndecidedMillis()
                .ifPresent(
                        millis -> report.addGaps(
                                createOpenGap(
                                        millis,
                                        "the coordinator has not yet compared its disk with the catalog replicas; search again later")));
    }

    private static DecisionGap createOpenGap(long fromMillis, String reason) {
        return DecisionCodec.encodeGap(fromMillis == 0 ? null : Instant.ofEpochMilli(fromMillis), null, reason);
    }

    /** Runs {@code onDrained} once every record is confirmed, or after a timeout. The next run ships the rest. */
    public void drain(Runnable onDrained) {
        awaitConfirmation(loop.nanoTime() + DRAIN_TIMEOUT_NANOS, onDrained);
    }

    /** Runs {@code onConfirmed} once replica groups have confirmed every record of this run so far. */
    public void runAfterConfirmation(Runnable onConfirmed) {
        pollConfirmation(files.createBarrier(), onConfirmed);
        files.getShipper().flush();
    }

    private void pollConfirmation(BooleanSupplier isConfirmed, Runnable onConfirmed) {
        if (isConfirmed.getAsBoolean()) {
            onConfirmed.run();
        } else {
            loop.schedule(DRAIN_POLL_NANOS, () -> pollConfirmation(isConfirmed, onConfirmed));
        }
    }

    /** Completes the spool after the last query. */
    public void close(Runnable onClosed) {
        timer.cancel();
        files.close();
        saveConfirmedTime();
        if (lossDetector != null) {
            lossDetector.close();
        }
        spool.close((lossDetector != null && lossDetector.isAwaitingPin()) || files.hasUnconfirmedGap(), onClosed);
    }

    private void awaitConfirmation(long endNanos, Runnable onDrained) {
        files.getShipper().flush();
        if (files.isConfirmed() || loop.nanoTime() >= endNanos) {
            onDrained.run();
        } else {
            loop.schedule(DRAIN_POLL_NANOS, () -> awaitConfirmation(endNanos, onDrained));
        }
    }

    private void tick() {
        timer = loop.schedule(TICK_NANOS, this::tick);
        files.tick();
        saveConfirmedTime();
    }

    private void saveConfirmedTime() {
        long confirmedMillis = Math.min(files.getConfirmedMillis(), backgroundWrites.getRunningWriteMillis());
        spool.setConfirmedMillis(Math.min(confirmedMillis, findUndecidedMillis().orElse(Long.MAX_VALUE)));
    }

    private OptionalLong findUndecidedMillis() {
        return lossDetector == null ? OptionalLong.empty() : lossDetector.findUndecidedMillis();
    }
}
