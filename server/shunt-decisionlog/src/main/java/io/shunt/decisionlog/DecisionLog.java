package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.DecisionCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.DecisionReport;
import io.shunt.protocol.wire.DecisionsRequest;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.result.DecisionRecorder;
import io.shunt.query.execution.result.Decisions;
import io.shunt.storage.write.QuorumWriter;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Records the verdicts that one event loop sends to its callers: all those of a screen, and the flagged ones of a sweep or recall.
 * A record is in the {@link Spool} before its verdict is sent, and stays there until a replica group has confirmed it.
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
    private final Consumer<LongConsumer> pinRuleVersion;

    private final SpoolFiles files;
    private final BackgroundWrites backgroundWrites;
    private final FrameEncoder encoder = new FrameEncoder();
    private final LongAdder recordCounter;
    /** The disk is new, and no pin has shown yet whether an earlier disk can have had records. */
    private boolean isLossUndecided;

    private Cancellable timer = () -> {};

    /** The writer must get each topology before this component. {@code pinRuleVersion} passes the active version, or 0, to its argument. */
    public DecisionLog(
            NodeContext context,
            Spool spool,
            QuorumWriter writer,
            FeedClock clock,
            Consumer<LongConsumer> pinRuleVersion) {
        this.loop = context.loop();
        this.spool = spool;
        this.pinRuleVersion = pinRuleVersion;

        files = new SpoolFiles(context, spool, writer, clock);
        backgroundWrites = new BackgroundWrites(loop, spool, files);
        recordCounter = context.metrics().getCounter("decision_log_records_total");
    }

    @Override
    public void start() {
        Spool.Leftovers leftovers = spool.getLeftovers();
        switch (leftovers.loss()) {
            case NONE -> {}
            case UNCLEAN_STOP ->
                files.addGap(
                        leftovers.confirmedMillis(),
                        "the coordinator crashed, wrote no log or lost files; after a crash, records are missing only if its machine or disk failed too");
            case NEW_DISK -> {
                isLossUndecided = true;
                pinRuleVersion.accept(this::decideLoss);
            }
        }
        tick();
    }

    private void decideLoss(long ruleVersion) {
        isLossUndecided = false;
        if (ruleVersion != 0) {
            files.addGap(
                    0,
                    "the coordinator started on an empty disk after the first rule version, so any earlier disk's unreplicated records are lost");
        }
    }

    @Override
    public void onTopology(Topology topology) {
        files.getShipper().setTopology(topology);
    }

    @Override
    public boolean tryRecordNow(Decisions decisions) {
        if (decisions.sizeBytes() > MAX_INLINE_BYTES) {
            return false;
        }
        long atMillis = loop.wallTimeMillis();
        Frame frame = encoder.encodeFrame(decisions, decisions.items().iterator(), atMillis, Integer.MAX_VALUE);
        if (!files.tryAppend(frame, atMillis)) {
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
        backlogMillis.ifPresent(millis -> report.addGaps(DecisionCodec.encodeGap(
                millis == 0 ? null : Instant.ofEpochMilli(millis),
                null,
                "records are waiting in the coordinator's spool for a replica group; search again later")));
    }

    /** Runs {@code onDrained} once every record is confirmed, or after a timeout. The next run ships the rest. */
    public void drain(Runnable onDrained) {
        awaitConfirmation(loop.nanoTime() + DRAIN_TIMEOUT_NANOS, onDrained);
    }

    /** Runs {@code onConfirmed} once replica groups have confirmed every record so far. */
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
        spool.close(isLossUndecided || files.hasUnconfirmedGap(), onClosed);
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
        spool.setConfirmedMillis(isLossUndecided ? 0 : files.getConfirmedMillis());
    }
}
