package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.Component;
import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Metrics;
import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Processor;
import io.shunt.protocol.RuleVersions;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ProbeReply;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput.Rejection;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.worker.scoring.ScoreRequestServer;
import io.shunt.worker.scoring.ScorerExecutor;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Admits the tasks of coordinators. It rejects at once what it cannot finish in time or lacks the rule version for, so
 * that a coordinator with a stale view loses only a round trip.
 *
 * <p>An intake worker has a {@link ScanSource}, and a rule or mixed worker has {@link RuleVersions}. All can score.
 */
public final class Worker implements Component {
    /** A page whose rows are scored this quickly is sent together with the scores. */
    private static final long MAX_PAGE_DELAY_NANOS = MILLISECONDS.toNanos(4);
    /** A task can wait this long behind the other packets of its query, which a rejection would only add to. */
    private static final long MAX_BURST_DELAY_NANOS = MILLISECONDS.toNanos(30);

    private static final int MAX_TASK_COUNT = 20_000;
    private static final long MAX_QUEUED_BYTES = 24 << 20;
    /** Above this, the rows of a page are returned without scores, which leaves room for screens. */
    private static final long MAX_QUEUED_BYTES_FOR_PAGES = MAX_QUEUED_BYTES / 3;

    private static final long DRAIN_POLL_NANOS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final @Nullable FilteredScanSource scanSource;
    private final @Nullable RuleVersions ruleVersions;
    private final TaskQueue queue = new TaskQueue();
    private final LoadEstimator estimator;
    private final StageRunner runner;
    private final ScoreRequestServer scoreRequestServer;
    private final Metrics metrics;
    private final LongAdder receivedTasks;
    private long nextSequence;
    private boolean draining;

    public Worker(
            NodeContext context,
            WorkerSettings settings,
            Processor processor,
            @Nullable FilteredScanSource scanSource,
            @Nullable RuleVersions ruleVersions) {
        this.loop = context.loop();
        this.scanSource = scanSource;
        this.ruleVersions = ruleVersions;
        this.estimator = new LoadEstimator(settings.cpuCores(), processor.getParallelism());
        var scorerExecutor = new ScorerExecutor(context, processor, settings.scorers(), settings.cpuCores());
        this.scoreRequestServer = new ScoreRequestServer(context, scorerExecutor);
        this.runner = new StageRunner(context, settings, processor, scorerExecutor, ruleVersions, queue, estimator);
        this.metrics = context.metrics();
        this.receivedTasks = metrics.getCounter("tasks_total");
        metrics.registerGauge("worker_tasks", queue::size);
        metrics.registerGauge("worker_backlog_seconds", () -> queue.getBacklogNanos(true) / 1e9);
        metrics.registerGauge("worker_speed", estimator::getSpeed);
        metrics.registerGauge("worker_utilization", () -> {
            estimator.advanceTo(loop.nanoTime());
            return estimator.getUtilization();
        });
    }

    public WorkerLoad describeLoad() {
        estimator.advanceTo(loop.nanoTime());
        return runner.describeLoad();
    }

    /** Rejects new tasks, and runs {@code onIdle} when the accepted ones have ended. */
    public void drain(Runnable onIdle) {
        draining = true;
        if (queue.size() == 0) {
            onIdle.run();
        } else {
            loop.schedule(DRAIN_POLL_NANOS, () -> drain(onIdle));
        }
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (!envelope.hasExecution() || sender.getTokenHash() != null) {
            return;
        }
        ExecutionMessage message = envelope.getExecution();
        long nowNanos = loop.nanoTime();
        estimator.advanceTo(nowNanos);
        runner.renewLease(sender, nowNanos);
        switch (message.getKindCase()) {
            case TASK -> receiveTask(new ActiveTask(sender, message.getTask(), nowNanos, delayNanos, nextSequence++));
            case CANCEL_TASK_ID -> queue.remove(new ActiveTask.Key(sender, message.getCancelTaskId()));
            case PROBE -> answerProbe(sender, message.getProbe());
            case SCORE_REQUEST -> scoreRequestServer.onMessage(sender, envelope, delayNanos);
            case OUTPUT, PROBE_REPLY, SCORE_REPLY, KIND_NOT_SET -> {}
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        runner.removeCoordinator(peer);
    }

    private void receiveTask(ActiveTask task) {
        if (!queue.register(task)) {
            return;
        }
        receivedTasks.increment();
        Task request = task.request;
        if (draining) {
            reject(task, Rejection.UNAVAILABLE);
        } else if (queue.size() > MAX_TASK_COUNT
                || (queue.size() > 1 && queue.getHeldBytes() > MAX_QUEUED_BYTES)
                || task.arrivalNanos >= task.getDeadlineNanos()) {
            reject(task, Rejection.BUSY);
        } else if (request.hasRange()) {
            startRead(task);
        } else {
            admitShippedRows(task);
        }
    }

    private void admitShippedRows(ActiveTask task) {
        Task request = task.request;
        if (request.getRuleVersion() != 0) {
            task.matcher = ruleVersions == null
                    ? null
                    : ruleVersions.findMatcher(request.getRuleVersion(), request.getContentHash());
            if (task.matcher == null) {
                reject(task, Rejection.VERSION_MISSING);
                return;
            }
        }
        long finishNanos = predictFinishNanos(task);
        long allowedNanos = getAllowedNanos(task, task.arrivalNanos);
        long reportIntervalNanos = task.getReportIntervalNanos(task.arrivalNanos);
        if (finishNanos > allowedNanos || finishNanos > reportIntervalNanos) {
            // The O(1) prediction counts tasks with later deadlines too.
            finishNanos = estimator.predictFinishNanos(
                    queue.sumBacklogBefore(task), task.estimateRemainingCpuNanos(), request.getSweep());
        }
        // An idle worker tries a task that has no other chance. Otherwise an overestimate could never be corrected.
        boolean isLastChance = request.getFinishWithinNanos() >= request.getTimeoutNanos() && queue.size() == 1;
        if (finishNanos > allowedNanos && !isLastChance) {
            reject(task, Rejection.BUSY);
            return;
        }
        runner.enqueue(task);
        if (finishNanos > reportIntervalNanos) {
            // The acknowledgement lets the coordinator tell a queue from a failure.
            runner.report(task, task.arrivalNanos, finishNanos, runner.describeLoad());
        }
    }

    private void startRead(ActiveTask task) {
        if (scanSource == null) {
            reject(task, Rejection.UNAVAILABLE);
            return;
        }
        scanSource.read(task.request, () -> !queue.contains(task), (page, retainedBytes) -> {
            if (queue.contains(task)) {
                admitPage(task, page, retainedBytes);
            }
        });
    }

    /** Returns the whole page, and scores as many of its rows as finish in the allowed time. */
    private void admitPage(ActiveTask task, ScanPage page, int retainedBytes) {
        long nowNanos = loop.nanoTime();
        int acceptedRowCount = 0;
        if (task.request.getScoreReadRows() && queue.getHeldBytes() < MAX_QUEUED_BYTES_FOR_PAGES) {
            double spareNanos = (double) getAllowedNanos(task, nowNanos) - predictFinishNanos(task);
            double rowNanos = task.estimateRowCpuNanos() / estimator.getSpeed(task.request.getSweep());
            acceptedRowCount = Math.clamp((long) (spareNanos / rowNanos), 0, page.getRowsCount());
        }
        task.payloads = page.getRowsList().subList(0, acceptedRowCount).stream()
                .map(KeyedScan::getPayload)
                .toList();
        task.pageId = loop.random().nextLong();
        task.output.setPage(page).setAcceptedRowCount(acceptedRowCount);
        if (acceptedRowCount == 0) {
            queue.remove(task.key);
            runner.report(task, nowNanos, 0, runner.describeLoad());
            return;
        }
        queue.holdPage(task, retainedBytes);
        long finishNanos = predictFinishNanos(task);
        runner.enqueue(task);
        if (finishNanos > MAX_PAGE_DELAY_NANOS) {
            runner.report(task, nowNanos, finishNanos, runner.describeLoad());
        }
    }

    private long predictFinishNanos(ActiveTask task) {
        boolean sweep = task.request.getSweep();
        return estimator.predictFinishNanos(queue.getBacklogNanos(sweep), task.estimateRemainingCpuNanos(), sweep);
    }

    private static long getAllowedNanos(ActiveTask task, long nowNanos) {
        long finishWithinNanos = task.request.getFinishWithinNanos();
        long startNanos = Math.min(task.arrivalNanos, task.sentAtNanos + MAX_BURST_DELAY_NANOS);
        long endNanos = Math.min(startNanos + finishWithinNanos, task.getDeadlineNanos());
        return finishWithinNanos == 0 ? Long.MAX_VALUE : endNanos - nowNanos;
    }

    private void reject(ActiveTask task, Rejection rejection) {
        queue.remove(task.key);
        metrics.getCounter("tasks_rejected_total{reason=\"" + rejection.name().toLowerCase(Locale.ROOT) + "\"}")
                .increment();
        task.output.setRejection(rejection);
        runner.report(task, task.arrivalNanos, 0, runner.describeLoad());
    }

    private void answerProbe(Peer coordinator, long probe) {
        if (draining && queue.size() == 0) {
            return; // A probe reply would bring new work.
        }
        ProbeReply.Builder reply = ProbeReply.newBuilder().setProbe(probe).setLoad(runner.describeLoad());
        queue.forEachTaskOf(
                coordinator,
                (task, precedingNanos) -> reply.addTaskIds(task.request.getId())
                        .addRemainingNanos(estimator.predictFinishNanos(
                                precedingNanos, task.backlogNanos, task.request.getSweep())));
        coordinator.send(Envelope.newBuilder()
                .setExecution(ExecutionMessage.newBuilder().setProbeReply(reply))
                .build());
    }
}
