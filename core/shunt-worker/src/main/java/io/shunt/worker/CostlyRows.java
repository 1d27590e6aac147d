package io.shunt.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanFields;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Processor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the rows that have too many steps or matches for a {@link JoinSlice}, on threads that neither the event loop nor a slice
 * waits for. Tasks with the same row share one run, and later tasks get its result. Only the event loop calls it. See
 * journal/decisions/costly-rows.md.
 */
final class CostlyRows {
    /** A run continues this long after its last task has ended, so that the next query finds its result. */
    static final long MIN_LINGER_NANOS = MILLISECONDS.toNanos(50);

    private static final long MAX_CACHED_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    /** Everything on which the result of a row depends. */
    private record Key(
            long ruleVersion,
            ByteString contentHash,
            ByteString payload,
            List<Integer> scores,
            ScorerSet onDemandScorers,
            ScorerSet knownScorers,
            @Nullable ScorerSet visibleScorers) {}

    /** What the runs of a row have left: its result, or else how long the next run may linger. */
    private record Outcome(RowJoin.@Nullable Result result, long lingerNanos) {
        long getHeapBytes(Key key) {
            return ENTRY_OVERHEAD_BYTES
                    + key.payload().size()
                    + (result == null || result.match() == null
                            ? 0L
                            : result.match().getSerializedSize());
        }
    }

    private final EventLoop loop;
    private final Processor processor;
    private final LoadEstimator estimator;
    private final long joinCostNanos;
    private final Consumer<ActiveTask> onJoined;
    private final Map<Key, Run> runByKey = new HashMap<>();
    private final Map<ActiveTask, Run> runByTask = new HashMap<>();

    /** A task waits for one row at a time, so the tasks take turns. */
    private final SequencedSet<Run> queuedRuns = new LinkedHashSet<>();

    /** In order of last use. */
    private final SequencedMap<Key, Outcome> outcomeByKey = new LinkedHashMap<>();

    private long cachedBytes;
    private int runningCount;

    /** {@code onJoined} gets each submitted task once its output has the row, or a rejection. */
    CostlyRows(
            EventLoop loop,
            Processor processor,
            LoadEstimator estimator,
            long joinCostNanos,
            Consumer<ActiveTask> onJoined) {
        this.loop = loop;
        this.processor = processor;
        this.estimator = estimator;
        this.joinCostNanos = joinCostNanos;
        this.onJoined = onJoined;
    }

    /** Joins the next row of {@code task}. */
    void submit(ActiveTask task) {
        Key key = createKey(task);
        Outcome outcome = outcomeByKey.get(key);
        if (outcome != null && outcome.result() != null) {
            outcomeByKey.putLast(key, outcome);
            task.addCostlyRow(outcome.result(), task.request.getRowJoinWorkNanos());
            onJoined.accept(task);
            return;
        }
        Run run = runByKey.get(key);
        if (run == null) {
            run = new Run(key, new RowJoin(task), outcome == null ? MIN_LINGER_NANOS : outcome.lingerNanos());
            runByKey.put(key, run);
            queuedRuns.add(run);
        }
        run.addTask(task);
        startRuns();
    }

    private static Key createKey(ActiveTask task) {
        int rowIndex = task.output.getJoinedRowCount();
        return new Key(
                task.request.getRuleVersion(),
                ByteString.copyFrom(task.request.getContentHash().toByteArray()),
                // A payload shares the buffer of its whole task.
                ByteString.copyFrom(task.payloads.get(rowIndex).asReadOnlyByteBuffer()),
                IntStream.of(requireNonNull(task.findScores(rowIndex))).boxed().toList(),
                task.onDemandScorers,
                task.knownScorers,
                task.visibleScorers);
    }

    void remove(ActiveTask task) {
        Run run = runByTask.isEmpty() ? null : runByTask.remove(task);
        if (run != null) {
            run.removeTask(task);
        }
    }

    private void startRuns() {
        while (runningCount < processor.getParallelism() && !queuedRuns.isEmpty()) {
            runningCount++;
            queuedRuns.removeFirst().start();
        }
    }

    private void storeOutcome(Key key, Outcome outcome) {
        Outcome previous = outcomeByKey.putLast(key, outcome);
        cachedBytes += outcome.getHeapBytes(key) - (previous == null ? 0 : previous.getHeapBytes(key));
        while (cachedBytes > MAX_CACHED_BYTES) {
            Map.Entry<Key, Outcome> oldest = outcomeByKey.pollFirstEntry();
            cachedBytes -= oldest.getValue().getHeapBytes(oldest.getKey());
        }
    }

    private final class Run {
        private final Key key;
        private final RowJoin join;
        private final long lingerNanos;
        private final List<ActiveTask> tasks = new ArrayList<>(1);
        private @Nullable Cancellable lingerTimer;
        private volatile boolean isCancelled;

        // The run's thread writes these before it ends.
        private RowJoin.@Nullable Result result;
        private @Nullable RuntimeException failure;
        private long cpuNanos;

        Run(Key key, RowJoin join, long lingerNanos) {
            this.key = key;
            this.join = join;
            this.lingerNanos = lingerNanos;
        }

        void addTask(ActiveTask task) {
            cancelTimer();
            tasks.add(task);
            runByTask.put(task, this);
        }

        void removeTask(ActiveTask task) {
            tasks.remove(task);
            if (tasks.isEmpty() && queuedRuns.remove(this)) {
                runByKey.remove(key);
            } else if (tasks.isEmpty()) {
                lingerTimer = loop.schedule(lingerNanos, this::cancel);
            }
        }

        /** The next run may linger twice as long, so a row that outlasts every query still gets a result. */
        private void cancel() {
            isCancelled = true;
            runByKey.remove(key);
            storeOutcome(key, new Outcome(null, 2 * lingerNanos));
        }

        private void cancelTimer() {
            if (lingerTimer != null) {
                lingerTimer.cancel();
                lingerTimer = null;
            }
        }

        void start() {
            long startNanos = loop.nanoTime();
            processor.runIsolated(
                    _ -> {
                        joinRow();
                        return false;
                    },
                    () -> finish(loop.nanoTime() - startNanos));
        }

        private void joinRow() {
            long startCpuNanos = processor.getCpuTimeNanos();
            try {
                ScanFields scan = new ScanParser().locateFields(key.payload());
                int[] scores = key.scores().stream().mapToInt(Integer::intValue).toArray();
                result = join.joinRow(scan, scores, Integer.MAX_VALUE, _ -> checkNotCancelled());
                StandInScorer.burnRowCost(processor, joinCostNanos, scan.getCostFactor());
            } catch (RuntimeException e) {
                failure = e;
            } finally {
                cpuNanos = processor.getCpuTimeNanos() - startCpuNanos;
            }
        }

        private void checkNotCancelled() {
            if (isCancelled) {
                throw new StepCounter.AbortException();
            }
        }

        private void finish(long wallNanos) {
            runningCount--;
            cancelTimer();
            runByKey.remove(key, this);
            estimator.recordCostlyRow(cpuNanos, loop.nanoTime());
            if (result != null) {
                storeOutcome(key, new Outcome(result, 0));
            }
            tasks.forEach(runByTask::remove);
            for (ActiveTask task : tasks) {
                task.joinNanos += wallNanos;
                if (result != null) {
                    task.addCostlyRow(result, cpuNanos);
                } else {
                    task.failJoin(
                            failure != null
                                    ? failure
                                    : new IllegalStateException("the thread of a costly row has failed"));
                }
                onJoined.accept(task);
            }
            startRuns();
        }
    }
}
