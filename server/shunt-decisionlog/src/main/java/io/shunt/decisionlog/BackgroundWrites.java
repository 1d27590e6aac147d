package io.shunt.decisionlog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.decisionlog.spool.Spool;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.result.Decisions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The results that are too large for the event loop, found no mapped file, or preceded the registration of the run. The spool writes a file of each in turn. */
final class BackgroundWrites {
    private static final int FRAMES_PER_FILE = 8;
    private static final long REGISTRATION_POLL_NANOS = MILLISECONDS.toNanos(2);
    private static final long NO_WRITE = Long.MAX_VALUE;

    /** The iterator is first, so that comparing two jobs never compares their verdicts. */
    private record Job(
            Iterator<Decisions.Decision> remainingItems,
            Decisions decisions,
            Runnable onRecorded,
            Consumer<Failure> onFailure) {}

    private final EventLoop loop;
    private final Spool spool;
    private final SpoolFiles files;
    private final Deque<Job> jobs = new ArrayDeque<>();
    /** Only the spool's thread uses it. */
    private final FrameEncoder encoder = new FrameEncoder();

    private long runningWriteMillis = NO_WRITE;
    private Cancellable registrationTimer = () -> {};

    BackgroundWrites(EventLoop loop, Spool spool, SpoolFiles files) {
        this.loop = loop;
        this.spool = spool;
        this.files = files;
    }

    Cancellable addJob(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
        var job = new Job(decisions.items().iterator(), decisions, onRecorded, onFailure);
        jobs.add(job);
        writeNextFile();
        return () -> jobs.remove(job);
    }

    /** Returns the time of the records that are being written, or {@link Long#MAX_VALUE}. */
    long getRunningWriteMillis() {
        return runningWriteMillis;
    }

    private void writeNextFile() {
        if (runningWriteMillis != NO_WRITE || jobs.isEmpty()) {
            return;
        }
        if (!spool.getRun().isRegistered()) {
            registrationTimer.cancel();
            registrationTimer = loop.schedule(REGISTRATION_POLL_NANOS, this::writeNextFile);
            return;
        }
        Job job = jobs.remove();
        jobs.add(job);
        long atMillis = loop.wallTimeMillis();
        runningWriteMillis = atMillis;
        List<Frame> frames = new ArrayList<>();
        spool.writeFile(
                () -> {
                    while (frames.size() < FRAMES_PER_FILE
                            && job.remainingItems().hasNext()) {
                        frames.add(encoder.encodeFrame(
                                job.decisions(), job.remainingItems(), atMillis, Shipper.TARGET_ROW_BYTES));
                    }
                    return frames.stream().map(Frame::batch).toList();
                },
                fileId -> {
                    files.addFile(fileId, frames, atMillis);
                    finishFile(job, job.remainingItems().hasNext() ? null : job.onRecorded());
                },
                exception -> finishFile(
                        job,
                        () -> job.onFailure()
                                .accept(Failures.create(
                                        ErrorCode.OVERLOADED,
                                        "cause=decision_log: the verdicts cannot be recorded: "
                                                + exception.getMessage()))));
    }

    /** {@code callback} is null if the job has further files. */
    private void finishFile(Job job, @Nullable Runnable callback) {
        runningWriteMillis = NO_WRITE;
        Runnable action = callback != null && jobs.remove(job) ? callback : () -> {};
        writeNextFile();
        action.run();
    }
}
