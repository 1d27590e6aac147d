package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.decisionlog.spool.RecordClock;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.result.Decisions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The results that are too large for the event loop, found no mapped file, or preceded the registration of the run. The spool
 * writes a file of each in turn. While it stalls or fails, a {@link DirectWrite} takes over.
 */
final class BackgroundWrites {
    private static final int FRAMES_PER_FILE = 8;
    private static final long REGISTRATION_POLL_NANOS = MILLISECONDS.toNanos(2);
    private static final long NO_WRITE = Long.MAX_VALUE;

    /** A file normally takes a few milliseconds. */
    private static final long STALL_NANOS = MILLISECONDS.toNanos(50);

    private static final class Job {
        final Decisions decisions;
        final Iterator<Decisions.Decision> remainingItems;
        final Runnable onRecorded;
        final Consumer<Failure> onFailure;
        final boolean mayBypassStall;
        int spooledCount;

        /** Ends the direct write, and any job that repeats this one. */
        Cancellable successor = () -> {};

        Job(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure, boolean mayBypassStall) {
            this.mayBypassStall = mayBypassStall;
            this.decisions = decisions;
            this.remainingItems = decisions.items().iterator();
            this.onRecorded = onRecorded;
            this.onFailure = onFailure;
        }
    }

    private final EventLoop loop;
    private final Spool spool;
    private final SpoolFiles files;
    /** The jobs that wait for the spool. */
    private final SequencedSet<Job> jobs = new LinkedHashSet<>();
    /** Only the spool's thread uses it. */
    private final FrameEncoder encoder = new FrameEncoder();

    private final FrameEncoder directEncoder = new FrameEncoder();

    private long runningWriteMillis = NO_WRITE;
    private boolean isStalled;
    private Cancellable timer = () -> {};

    BackgroundWrites(EventLoop loop, Spool spool, SpoolFiles files) {
        this.loop = loop;
        this.spool = spool;
        this.files = files;
    }

    Cancellable addJob(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
        var job = new Job(decisions, onRecorded, onFailure, /* mayBypassStall= */ true);
        addJob(job);
        return () -> cancelJob(job);
    }

    private void addJob(Job job) {
        jobs.add(job);
        if (isStalled) {
            bypassStalledSpool(job);
        } else {
            writeNextFile();
        }
    }

    private void cancelJob(Job job) {
        jobs.remove(job);
        job.successor.cancel();
    }

    /** Returns the time of the records that are being written, or {@link Long#MAX_VALUE}. */
    long getRunningWriteMillis() {
        return runningWriteMillis;
    }

    private void writeNextFile() {
        if (runningWriteMillis != NO_WRITE || jobs.isEmpty()) {
            return;
        }
        timer.cancel();
        if (!spool.getRun().isRegistered()) {
            timer = loop.schedule(REGISTRATION_POLL_NANOS, this::writeNextFile);
            return;
        }
        timer = loop.schedule(STALL_NANOS, () -> {
            isStalled = true;
            List.copyOf(jobs).forEach(this::bypassStalledSpool);
        });
        Job job = jobs.removeFirst();
        jobs.add(job);
        RecordClock.Time time = files.getTime();
        runningWriteMillis = time.getEarliestMillis();
        List<Frame> frames = new ArrayList<>();
        spool.writeFile(
                () -> {
                    while (frames.size() < FRAMES_PER_FILE && job.remainingItems.hasNext()) {
                        frames.add(
                                encoder.encodeFrame(job.decisions, job.remainingItems, time, Shipper.TARGET_ROW_BYTES));
                    }
                    return frames.stream().map(Frame::batch).toList();
                },
                fileId -> {
                    files.addFile(fileId, frames, time.getEarliestMillis());
                    job.spooledCount += frames.stream()
                            .mapToInt(frame -> frame.parcelHashes().length)
                            .sum();
                    finishFile(job, job.remainingItems.hasNext() ? null : job.onRecorded);
                },
                exception -> finishFile(job, () -> bypassFailedSpool(job, exception)));
    }

    /** {@code callback} is null if the job has further files. */
    private void finishFile(Job job, @Nullable Runnable callback) {
        runningWriteMillis = NO_WRITE;
        isStalled = false;
        timer.cancel();
        Runnable action = callback != null && jobs.remove(job) ? callback : () -> {};
        writeNextFile();
        action.run();
    }

    /** If the replica groups stall or fail too, the job also starts again in the spool, and the first outcome counts. */
    private void bypassStalledSpool(Job job) {
        if (!job.mayBypassStall || !files.getShipper().hasUsableGroup()) {
            return;
        }
        jobs.remove(job);
        Runnable onRecorded = () -> {
            job.successor.cancel();
            job.onRecorded.run();
        };
        Consumer<Failure> onFailure = failure -> {
            job.successor.cancel();
            job.onFailure.accept(failure);
        };
        var repeat = new Job(job.decisions, onRecorded, onFailure, /* mayBypassStall= */ false);
        DirectWrite write = startDirectWrite(job, onRecorded, () -> addJob(repeat), () -> {});
        job.successor = () -> {
            write.cancel();
            cancelJob(repeat);
        };
    }

    private void bypassFailedSpool(Job job, Exception exception) {
        Failure failure = Failures.create(
                ErrorCode.OVERLOADED, "cause=decision_log: the verdicts cannot be recorded: " + exception.getMessage());
        job.successor = startDirectWrite(job, job.onRecorded, () -> {}, () -> job.onFailure.accept(failure));
    }

    private DirectWrite startDirectWrite(Job job, Runnable onConfirmed, Runnable onStalled, Runnable onUnconfirmed) {
        return new DirectWrite(
                loop,
                files.getShipper(),
                spool.getRun().getClock(),
                directEncoder,
                job.decisions,
                job.spooledCount,
                onStalled,
                isConfirmed -> (isConfirmed ? onConfirmed : onUnconfirmed).run());
    }
}
