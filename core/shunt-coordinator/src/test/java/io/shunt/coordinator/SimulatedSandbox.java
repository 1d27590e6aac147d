package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.wire.ScoreFailure;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.scoring.BatchRunner;
import io.shunt.worker.scoring.ScoreException;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import io.shunt.worker.scoring.ScorerSandbox;
import io.shunt.worker.scoring.ThreadBatchRunner;
import java.util.Objects;

/** Scorer processes on the virtual clock. A scan's description selects its effect on the process. A kill ends no call, so a lock is held until it expires. */
final class SimulatedSandbox implements ScorerSandbox {
    static final String CRASHES = "crashes";
    static final String HANGS = "hangs";
    static final String SPINS = "spins";

    /** A sound row, whose shared process crashes for another reason during its call. */
    static final String RUNS_AT_CRASH = "runs at crash";

    /** Like {@link #RUNS_AT_CRASH}, and it computes for 1.35 s on 0.4 cores. */
    static final String COSTLY_AT_CRASH = "costly at crash";

    /** Holds a lock that every call needs. */
    static final String HOLDS_LOCK = "holds lock";

    /** Holds a lock that only {@link #NEEDS_CACHE_LOCK} needs. */
    static final String HOLDS_CACHE_LOCK = "holds cache lock";

    static final String NEEDS_CACHE_LOCK = "needs cache lock";

    private static final long LOCK_NANOS = SECONDS.toNanos(5);

    final SimulatedProcess shared = new SimulatedProcess();
    long startDurationNanos = MILLISECONDS.toNanos(50);
    int replacementCount;
    boolean rejectsMadeUpRow;
    boolean startsStandby;

    private long standbyReadyAtNanos;
    private long nextStandbyIsolationNanos;
    private final TestCluster.TestWorker worker;
    private final SimulatedProcess isolated = new SimulatedProcess();

    SimulatedSandbox(TestCluster.TestWorker worker) {
        this.worker = worker;
        worker.sandbox = this;
        worker.scorerByDigest.put(0L, shared);
    }

    @Override
    public BatchRunner getIsolatedRunner() {
        return new ThreadBatchRunner(worker.processor, new ScorerAdapter(isolated), ScorerLimits.UNDECLARED);
    }

    @Override
    public void replaceSharedProcess() {
        replacementCount++;
    }

    @Override
    public boolean failOver() {
        if (!startsStandby || isStandbyPending()) {
            return false;
        }
        standbyReadyAtNanos = getNowNanos() + startDurationNanos;
        shared.lockedUntilNanos = 0;
        shared.cacheLockedUntilNanos = 0;
        return true;
    }

    @Override
    public boolean isStandbyPending() {
        return getNowNanos() < standbyReadyAtNanos;
    }

    @Override
    public boolean prepareIsolatedProcess() {
        return getNowNanos() >= isolated.readyAtNanos;
    }

    @Override
    public boolean tryIsolateStandby() {
        long nowNanos = getNowNanos();
        if (!startsStandby || isStandbyPending() || prepareIsolatedProcess() || nowNanos < nextStandbyIsolationNanos) {
            return false;
        }
        standbyReadyAtNanos = nowNanos + startDurationNanos;
        nextStandbyIsolationNanos = nowNanos + SECONDS.toNanos(60);
        isolated.readyAtNanos = nowNanos;
        return true;
    }

    @Override
    public void killIsolatedProcess() {
        isolated.readyAtNanos = getNowNanos() + startDurationNanos;
    }

    private long getNowNanos() {
        return worker.node.getLoop().nanoTime();
    }

    final class SimulatedProcess implements Scorer {
        int harmfulCallCount;
        long lockedUntilNanos;
        long cacheLockedUntilNanos;
        private long readyAtNanos;

        @Override
        public int score(Scan scan) {
            long nowNanos = getNowNanos();
            if (nowNanos < readyAtNanos) {
                throw new ScoreException(ScoreFailure.Cause.UNAVAILABLE, "restarting");
            }
            if (rejectsMadeUpRow && scan.parcel().equals("CONTROL")) {
                throw new NumberFormatException();
            }
            switch (Objects.toString(scan.description())) {
                case CRASHES -> {
                    harmfulCallCount++;
                    if (!equals(shared) || !failOver()) {
                        readyAtNanos = nowNanos + startDurationNanos;
                    }
                    throw new ScoreException(ScoreFailure.Cause.FATAL, "crashed");
                }
                case RUNS_AT_CRASH, COSTLY_AT_CRASH -> {
                    if (equals(shared) && failOver()) {
                        throw new ScoreException(ScoreFailure.Cause.FATAL, "crashed");
                    }
                    if (COSTLY_AT_CRASH.equals(scan.description())) {
                        worker.processor.spin(MILLISECONDS.toNanos(3_375));
                    }
                }
                case HANGS -> worker.processor.sleep(SECONDS.toNanos(1_000));
                case SPINS -> worker.processor.spin(SECONDS.toNanos(1_000));
                case HOLDS_LOCK -> {
                    harmfulCallCount++;
                    lockedUntilNanos = nowNanos + LOCK_NANOS;
                }
                case NEEDS_CACHE_LOCK -> worker.processor.sleep(Math.max(0, cacheLockedUntilNanos - nowNanos));
                case HOLDS_CACHE_LOCK -> {
                    cacheLockedUntilNanos = nowNanos + LOCK_NANOS;
                    worker.processor.sleep(LOCK_NANOS);
                }
                default -> {}
            }
            worker.processor.sleep(Math.max(0, lockedUntilNanos - nowNanos));
            return StandInScorer.createWithoutCost("risk").score(scan);
        }
    }
}
