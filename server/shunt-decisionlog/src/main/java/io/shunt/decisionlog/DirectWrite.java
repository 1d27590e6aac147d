package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.decisionlog.spool.RecordClock;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.query.execution.result.Decisions;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Records a result without the spool, whose disk hangs or is full: its verdicts wait until replica groups have confirmed every
 * frame. It encodes one frame in each event. Only the event loop calls it.
 */
final class DirectWrite implements Shipper.Owner, Cancellable {
    private static final long CONGESTION_POLL_NANOS = MILLISECONDS.toNanos(2);
    private static final long STALL_NANOS = MILLISECONDS.toNanos(200);
    private static final int MAX_SKIPPED_COUNT_PER_STEP = 4_096;

    private final EventLoop loop;
    private final Shipper shipper;
    private final RecordClock clock;
    private final FrameEncoder encoder;
    private final Decisions decisions;
    private final Iterator<Decisions.Decision> remainingItems;
    private final Consumer<Boolean> onOutcome;
    private int remainingSkipCount;
    private int unconfirmedCount;
    private boolean hasEnded;
    private @Nullable Runnable onStalled;
    private Cancellable stallTimer;

    /**
     * The spool has the first {@code spooledCount} records. {@code onOutcome} gets false if no replica group takes the others.
     * {@code onStalled} runs at most once: before that, or when confirmations pause.
     */
    DirectWrite(
            EventLoop loop,
            Shipper shipper,
            RecordClock clock,
            FrameEncoder encoder,
            Decisions decisions,
            int spooledCount,
            Runnable onStalled,
            Consumer<Boolean> onOutcome) {
        this.onStalled = onStalled;
        this.stallTimer = loop.schedule(STALL_NANOS, this::reportStall);
        this.loop = loop;
        this.shipper = shipper;
        this.clock = clock;
        this.encoder = encoder;
        this.decisions = decisions;
        this.remainingItems = decisions.items().iterator();
        this.remainingSkipCount = spooledCount;
        this.onOutcome = onOutcome;
        loop.execute(this::runStep);
    }

    private void runStep() {
        if (hasEnded) {
            return;
        }
        if (remainingSkipCount > 0) {
            for (int count = Math.min(remainingSkipCount, MAX_SKIPPED_COUNT_PER_STEP);
                    count > 0;
                    count--, remainingSkipCount--) {
                remainingItems.next();
            }
            loop.execute(this::runStep);
        } else if (!shipper.hasUsableGroup()) {
            end(false);
        } else if (shipper.isCongested()) {
            loop.schedule(CONGESTION_POLL_NANOS, this::runStep);
        } else {
            unconfirmedCount++;
            shipper.ship(
                    encoder.encodeFrame(decisions, remainingItems, clock.getTime(loop), Shipper.TARGET_ROW_BYTES),
                    this);
            // The results of one iteration share their rows.
            loop.execute(remainingItems.hasNext() ? this::runStep : shipper::flush);
        }
    }

    @Override
    public void onConfirmed() {
        if (hasEnded) {
            return;
        }
        stallTimer.cancel();
        stallTimer = loop.schedule(STALL_NANOS, this::reportStall);
        if (--unconfirmedCount == 0 && !remainingItems.hasNext()) {
            end(true);
        }
    }

    @Override
    public void onDropped() {
        end(false);
    }

    @Override
    public void cancel() {
        hasEnded = true;
        stallTimer.cancel();
    }

    private void reportStall() {
        Runnable action = onStalled;
        onStalled = null;
        if (action != null) {
            action.run();
        }
    }

    private void end(boolean isConfirmed) {
        if (!hasEnded) {
            cancel();
            if (!isConfirmed) {
                reportStall();
            }
            onOutcome.accept(isConfirmed);
        }
    }
}
