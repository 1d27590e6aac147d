package io.shunt.decisionlog;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.execution.result.Decisions;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's results that bypass the buffer. The writer's thread writes a part of each in turn. */
final class BackgroundWrites {
    private static final class Job {
        final Decisions decisions;
        final Iterator<Decisions.Decision> remainingItems;
        final Runnable onRecorded;
        final Consumer<Failure> onFailure;

        Job(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
            this.decisions = decisions;
            this.remainingItems = decisions.items().iterator();
            this.onRecorded = onRecorded;
            this.onFailure = onFailure;
        }
    }

    private final BackgroundExecutor executor;
    private final LogWriter writer;
    private final Runnable scheduleSync;
    private final SequencedSet<Job> jobs = new LinkedHashSet<>();
    private boolean isWriting;

    BackgroundWrites(BackgroundExecutor executor, LogWriter writer, Runnable scheduleSync) {
        this.executor = executor;
        this.writer = writer;
        this.scheduleSync = scheduleSync;
    }

    Cancellable addJob(Decisions decisions, Runnable onRecorded, Consumer<Failure> onFailure) {
        var job = new Job(decisions, onRecorded, onFailure);
        jobs.add(job);
        writeNextPart();
        return () -> jobs.remove(job);
    }

    private void writeNextPart() {
        if (isWriting || jobs.isEmpty()) {
            return;
        }
        isWriting = true;
        Job job = jobs.getFirst();
        jobs.addLast(job);
        executor.submit(
                () -> writer.writeDecisions(job.decisions, job.remainingItems),
                hasMore -> endPart(job, hasMore ? null : job.onRecorded),
                failure -> endPart(
                        job,
                        () -> job.onFailure.accept(Failures.create(
                                ErrorCode.OVERLOADED,
                                "cause=decision_log: the verdicts cannot be recorded: " + failure.getMessage()))));
    }

    /** {@code callback} is null if the job has further parts. */
    private void endPart(Job job, @Nullable Runnable callback) {
        isWriting = false;
        Runnable action = callback != null && jobs.remove(job) ? callback : () -> {};
        scheduleSync.run();
        writeNextPart();
        action.run();
    }
}
