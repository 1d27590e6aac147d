package io.shunt.node.sandbox;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.node.config.ScorerConfig;
import io.shunt.worker.scoring.ScoreException;
import io.shunt.worker.scoring.ScorerLimits;
import io.shunt.worker.scoring.ScorerSandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts, replaces and kills the processes of one scorer, on a thread of its own. See {@link ScorerSandbox}. */
final class ScorerSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ScorerSupervisor.class);
    private static final long POLL_NANOS = MILLISECONDS.toNanos(50);

    /** A failure of the shared process wakes the supervisor, so this delays only the notice of an idle process's end. */
    private static final long SETTLED_POLL_NANOS = SECONDS.toNanos(1);

    /** {@link #timeoutNanos} is ten times the duration of the first start, and at least this. */
    private static final long MIN_TIMEOUT_NANOS = SECONDS.toNanos(5);

    private static final long MIN_START_BACKOFF_NANOS = MILLISECONDS.toNanos(500);
    private static final int MAX_BACKOFF_EXPONENT = 5;

    /** A throttled call may be loading a model, which a replacement would lose. */
    private static final long ABANDONED_CALL_TIMEOUT_NANOS = HOURS.toNanos(1);

    private static final int CROWDED_CALL_COUNT = 16;

    /** The previous shared process finishes its batches in this time, and becomes the standby if its stall was only a delay. */
    private static final long DRAINING_GRACE_NANOS = MILLISECONDS.toNanos(250);

    /** Each call that exits leaves a thread behind. */
    private static final int MAX_ISOLATED_FATAL_CALL_COUNT = 256;

    /** Rows that end one isolated process after another must not keep the shared process without a standby. */
    private static final long STANDBY_ISOLATION_INTERVAL_NANOS = SECONDS.toNanos(60);

    private final SealedScorers files;
    private final ScorerConfig config;
    private final boolean isParentFirst;
    private final ScorerLimits declaredLimits;
    private final Path crashReportFile;
    private final Slot shared = new Slot();
    private final Slot isolated = new Slot();
    private final Thread supervisor =
            Thread.ofPlatform().name("scorer-supervisor").daemon().unstarted(this::superviseProcesses);

    /** Limits a start. */
    private final long timeoutNanos;

    /** Limits the life of {@link #CROWDED_CALL_COUNT} abandoned calls. It doubles, since they may wait for one that loads a model. */
    private long crowdedTimeoutNanos;

    /** The previous shared process, while a query waits for one of its calls. */
    private @Nullable ScorerProcess draining;

    private long drainingSinceNanos;

    /** The successor of the shared process, once it is ready. */
    private final AtomicReference<@Nullable ScorerProcess> standby = new AtomicReference<>();

    /** The shared processes that have a successor, until the supervisor drains them. */
    private final Queue<ScorerProcess> demotedProcesses = new ArrayDeque<>();

    /** The last shared process that failed without a standby. */
    private @Nullable ScorerProcess lastFailed;

    private volatile @Nullable ByteString warmUpPayload = ScorerSandbox.MADE_UP_PAYLOAD;
    private volatile boolean isClosed;
    private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

    /** Whether no call has succeeded since {@link #replaceSharedProcess}. */
    private volatile boolean isStalled;

    private final AtomicBoolean isIsolatedRequested = new AtomicBoolean();
    private long nextStandbyIsolationNanos = System.nanoTime();

    /** Blocks until the shared process has created the scorer {@code config} of {@code files}. */
    ScorerSupervisor(SealedScorers files, ScorerConfig config, boolean isParentFirst, Path crashReportFile)
            throws IOException {
        this.files = files;
        this.config = config;
        this.isParentFirst = isParentFirst;
        this.crashReportFile = crashReportFile;
        long startNanos = System.nanoTime();
        var process = startProcess();
        try {
            declaredLimits = process.loadScorer(config, isParentFirst);
        } catch (IOException e) {
            process.kill();
            throw e;
        }
        timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, 10 * (System.nanoTime() - startNanos));
        crowdedTimeoutNanos = timeoutNanos;
        shared.current = process;
        supervisor.start();
    }

    ScorerLimits getDeclaredLimits() {
        return declaredLimits;
    }

    /** Returns the process for the next batch, which may have ended if no standby is ready. */
    ScorerProcess selectSharedProcess() {
        ScorerProcess process = Objects.requireNonNull(shared.current);
        if (!process.isIntact() && !promoteStandby(process)) {
            LockSupport.unpark(supervisor);
        }
        return Objects.requireNonNull(shared.current);
    }

    @Nullable
    ScorerProcess findIsolatedProcess() {
        return isolated.current;
    }

    /** Records that the shared process has scored {@code payload} in its usual time. */
    void recordScoredRow(ByteString payload) {
        warmUpPayload = payload;
        isStalled = false;
    }

    void replaceSharedProcess() {
        isStalled = true;
        shared.obsolete = shared.current;
        LockSupport.unpark(supervisor);
    }

    boolean failOver() {
        return promoteStandby(Objects.requireNonNull(shared.current));
    }

    boolean isStandbyPending() {
        ScorerProcess process = Objects.requireNonNull(shared.current);
        return !isClosed && shared.backoffExponent == 0 && (standby.get() == null || !process.isIntact());
    }

    boolean prepareIsolatedProcess() {
        if (isolated.isCurrent()) {
            return true;
        }
        isIsolatedRequested.set(true);
        LockSupport.unpark(supervisor);
        return false;
    }

    synchronized boolean tryIsolateStandby() {
        ScorerProcess process = standby.get();
        if (isClosed
                || isolated.current != null
                || isolated.starting != null
                || System.nanoTime() - nextStandbyIsolationNanos < 0
                || !shared.isCurrent()
                || process == null
                || !process.isIntact()
                || !standby.compareAndSet(process, null)) {
            return false;
        }
        isolated.current = process;
        nextStandbyIsolationNanos = System.nanoTime() + STANDBY_ISOLATION_INTERVAL_NANOS;
        LockSupport.unpark(supervisor);
        return true;
    }

    void killIsolatedProcess() {
        isolated.obsolete = isolated.current;
        LockSupport.unpark(supervisor);
    }

    /** Blocks until every process has been killed. */
    void close() {
        isClosed = true;
        LockSupport.unpark(supervisor);
        termination.join();
    }

    private ScorerProcess startProcess() throws IOException {
        return new ScorerProcess(
                files.createLinks(List.of(config)),
                crashReportFile,
                !config.classPath().isEmpty() && !isParentFirst);
    }

    private void superviseProcesses() {
        try {
            while (!isClosed) {
                superviseShared();
                superviseIsolated();
                LockSupport.parkNanos(isSettled() ? SETTLED_POLL_NANOS : POLL_NANOS);
            }
        } finally {
            killProcesses();
            termination.complete(true);
        }
    }

    private boolean isSettled() {
        return shared.isCurrent()
                && standby.get() != null
                && draining == null
                && isolated.current == null
                && isolated.starting == null;
    }

    private synchronized void killProcesses() {
        demotedProcesses.forEach(ScorerProcess::kill);
        Stream.of(shared.current, standby.get(), shared.starting, isolated.current, isolated.starting, draining)
                .filter(Objects::nonNull)
                .forEach(ScorerProcess::kill);
    }

    private void superviseShared() {
        ScorerProcess process = Objects.requireNonNull(shared.current);
        long abandonedNanos = process.getMaxAbandonedNanos();
        if (shared.isCurrent()
                && abandonedNanos > crowdedTimeoutNanos
                && process.countAbandonedCalls() >= CROWDED_CALL_COUNT) {
            crowdedTimeoutNanos = Math.min(2 * crowdedTimeoutNanos, ABANDONED_CALL_TIMEOUT_NANOS);
            shared.obsolete = process;
        }
        if (abandonedNanos > ABANDONED_CALL_TIMEOUT_NANOS || process.getFatalCallCount() > 0) {
            shared.obsolete = process;
        }
        ScorerProcess started = shared.finishStart();
        if (started != null) {
            standby.set(started);
        }
        ScorerProcess candidate = standby.get();
        if (candidate != null && !candidate.isIntact() && standby.compareAndSet(candidate, null)) {
            candidate.kill();
            shared.recordFailedStart("the standby process has ended");
        }
        if (!process.isUsable() || process.equals(shared.obsolete)) {
            prepareSuccessor(process);
        }
        if (!superviseDraining() && standby.get() == null) {
            shared.beginStart();
        }
    }

    private void prepareSuccessor(ScorerProcess process) {
        if (promoteStandby(process)) {
            return;
        }
        if (!process.equals(lastFailed)) {
            // The earlier starts may have failed only because this process was running.
            lastFailed = process;
            shared.shortenBackoff();
        }
        if (shared.backoffExponent > 0 && isStalled) {
            // A stalled process may hold a port or a file lock without which its successor cannot start.
            isStalled = false;
            process.kill();
        }
    }

    /** Returns whether {@code process} is no longer the current one. Any thread may call it. */
    private synchronized boolean promoteStandby(ScorerProcess process) {
        if (!process.equals(shared.current)) {
            return true;
        }
        ScorerProcess successor = standby.get();
        if (successor == null || !successor.isIntact() || !standby.compareAndSet(successor, null)) {
            return false;
        }
        shared.current = successor;
        demotedProcesses.add(process);
        LockSupport.unpark(supervisor);
        return true;
    }

    /** Returns whether the previous shared process may still become the standby. */
    private boolean superviseDraining() {
        for (ScorerProcess demoted = pollDemotedProcess(); demoted != null; demoted = pollDemotedProcess()) {
            killDraining();
            draining = demoted;
            drainingSinceNanos = System.nanoTime();
        }
        if (draining == null) {
            return false;
        }

        if (System.nanoTime() - drainingSinceNanos < DRAINING_GRACE_NANOS) {
            boolean isReusable = draining.isIntact() && !draining.equals(shared.obsolete) && shared.starting == null;
            if (isReusable && !draining.hasCalls() && standby.compareAndSet(null, draining)) {
                draining = null;
            }
            return isReusable;
        }
        draining.releaseAbandonedCalls();
        if (!draining.hasAwaitedCall()) {
            killDraining();
        }
        return false;
    }

    private synchronized @Nullable ScorerProcess pollDemotedProcess() {
        return demotedProcesses.poll();
    }

    private void killDraining() {
        if (draining != null) {
            LOG.warn(
                    "Replaced the scorer process, {}",
                    draining.isUsable() ? "in which a call hung, exited or ran out of memory" : "which had ended");
            draining.kill();
            draining = null;
        }
    }

    private void superviseIsolated() {
        ScorerProcess started = isolated.finishStart();
        ScorerProcess replaced = started == null ? null : replaceIsolatedProcess(started);
        if (replaced != null) {
            replaced.kill();
        }
        ScorerProcess process = isolated.current;
        if (process != null
                && (!isolated.isCurrent() || process.getFatalCallCount() >= MAX_ISOLATED_FATAL_CALL_COUNT)) {
            isolated.current = null;
            process.kill();
        }
        if (isIsolatedRequested.getAndSet(false) && isolated.current == null) {
            isolated.beginStart();
        }
    }

    /** Returns the standby that became the isolated process just as the start of {@code started} began or ended. */
    private synchronized @Nullable ScorerProcess replaceIsolatedProcess(ScorerProcess started) {
        ScorerProcess previous = isolated.current;
        isolated.current = started;
        return previous;
    }

    /** A process and its successor. Only the supervisor starts one. */
    private final class Slot {

        volatile @Nullable ScorerProcess current;

        /** Equals {@link #current} once that is to be replaced or killed. */
        volatile @Nullable ScorerProcess obsolete;

        volatile @Nullable ScorerProcess starting;

        private @Nullable FutureTask<ScorerProcess> loading;
        private long startNanos;
        private volatile int backoffExponent;
        private long retryAtNanos = System.nanoTime();

        boolean isCurrent() {
            ScorerProcess process = current;
            return process != null && process.isUsable() && !process.equals(obsolete);
        }

        void shortenBackoff() {
            retryAtNanos = System.nanoTime();
            backoffExponent = Math.min(backoffExponent, 1);
        }

        void beginStart() {
            if (starting != null || System.nanoTime() - retryAtNanos < 0) {
                return;
            }
            try {
                var process = startProcess();
                starting = process;
                startNanos = System.nanoTime();
                var task = new FutureTask<>(() -> loadScorers(process));
                loading = task;
                Thread.ofPlatform().name("scorer-start").daemon().start(() -> {
                    task.run();
                    LockSupport.unpark(supervisor);
                });
            } catch (IOException e) {
                recordFailedStart(e.toString());
            }
        }

        private ScorerProcess loadScorers(ScorerProcess process) throws IOException {
            process.loadScorer(config, isParentFirst);
            ByteString payload = warmUpPayload;
            if (payload != null && equals(shared)) {
                // If a call ends the process or never returns, the next start does without it.
                warmUpPayload = null;
                try {
                    process.computeScore(payload);
                } catch (ScoreException _) {
                    // Control rows decide whether the scorers work.
                }
            }

            return process;
        }

        /** Returns the starting process once it is ready. */
        @Nullable
        ScorerProcess finishStart() {
            ScorerProcess process = starting;
            if (process == null || loading == null) {
                return null;
            }
            if (!loading.isDone()) {
                if (System.nanoTime() - startNanos > timeoutNanos << backoffExponent) {
                    process.kill();
                }
                return null;
            }
            ScorerProcess loaded = loading.state() == Future.State.SUCCESS && process.isIntact() ? process : null;
            if (loaded != null) {
                backoffExponent = 0;
            } else {
                process.kill();
                recordFailedStart(
                        loading.state() == Future.State.FAILED
                                ? loading.exceptionNow().toString()
                                : "it ended or timed out in its first call");
            }
            starting = null;
            return loaded;
        }

        void recordFailedStart(String reason) {
            LOG.warn("Cannot start a scorer process: {}", reason);
            retryAtNanos = System.nanoTime() + (MIN_START_BACKOFF_NANOS << backoffExponent);
            backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
        }
    }
}
