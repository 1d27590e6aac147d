package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.RuleVersions;
import io.shunt.protocol.ScanSource;
import io.shunt.protocol.Topology;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.runtime.Processor;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.ProbeReply;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import io.shunt.protocol.wire.TaskOutput.Rejection;
import io.shunt.protocol.wire.WorkerLoad;
import io.shunt.rules.ScanFilter;
import io.shunt.worker.scoring.ScoreRequestServer;
import io.shunt.worker.scoring.ScorerExecutor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of coordinators, and answers each once: it reads, scores and joins as the task's operators say, and
 * returns the unfinished rows of a task that reaches its time limit.
 *
 * <p>An intake worker has a {@link ScanSource}, and a rule or mixed worker has {@link RuleVersions}. All can score.
 */
public final class Worker implements Component {
    private static final int MAX_TASK_COUNT = 20_000;
    private static final long MAX_HELD_BYTES = 24 << 20;
    /** Above this, the rows of a page are returned without scores, which leaves room for screens. */
    private static final long MAX_HELD_BYTES_FOR_PAGES = MAX_HELD_BYTES / 3;

    private static final int MAX_SMALL_WHERE_BYTES = 16 << 10;

    /** A larger page waits while its coordinator's connection is not writable. */
    private static final int MAX_UNPACED_PAGE_BYTES = 4 << 10;

    private static final long BACKPRESSURE_POLL_NANOS = MILLISECONDS.toNanos(1);
    private static final long DRAIN_POLL_NANOS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Metrics metrics;
    private final @Nullable FilteredScanSource scanSource;
    private final @Nullable RuleVersions ruleVersions;
    private final LoadEstimator estimator;
    private final MachineMonitor machine;
    private final ScorerExecutor scorerExecutor;
    private final ScoreRequestServer scoreRequestServer;
    private final JoinExecutor joinExecutor;
    private final Map<ActiveTask.Key, ActiveTask> taskByKey = new LinkedHashMap<>();
    private final LongAdder receivedTaskCount;
    private final LongAdder expiredTaskCount;
    private @Nullable SliceReader sliceReader;
    private long heldBytes;
    private long nextSequence;
    private boolean draining;

    public Worker(
            NodeContext context,
            WorkerSettings settings,
            Processor processor,
            @Nullable FilteredScanSource scanSource,
            @Nullable RuleVersions ruleVersions) {
        this.loop = context.loop();
        this.metrics = context.metrics();
        this.scanSource = scanSource;
        this.ruleVersions = ruleVersions;
        estimator = new LoadEstimator(loop, settings.cpuCores(), processor.getParallelism());
        machine = new MachineMonitor(processor);
        scorerExecutor =
                new ScorerExecutor(context, settings.scorers(), settings.cpuCores(), estimator::recordScoreBatch);
        scoreRequestServer = new ScoreRequestServer(context, scorerExecutor);
        joinExecutor = new JoinExecutor(
                loop, processor, estimator, settings.joinCostNanos(), this::isActive, this::sendOutput);
        receivedTaskCount = metrics.getCounter("tasks_total");
        expiredTaskCount = metrics.getCounter("tasks_expired_total");
        metrics.registerGauge("worker_tasks", taskByKey::size);
        metrics.registerGauge("worker_backlog_seconds", this::sumBacklogSeconds);
        metrics.registerGauge(
                "worker_speed",
                () -> ruleVersions == null
                        ? describeLoad().getScoreSpeed()
                        : describeLoad().getSpeed());
        metrics.registerGauge("worker_utilization", () -> estimator.getUtilization(loop.nanoTime()));
    }

    /** Lets an intake worker serve recalls. The reader paces itself by this worker's load, so it is created later. */
    public void setSliceReader(SliceReader reader) {
        sliceReader = reader;
    }

    public WorkerLoad describeLoad() {
        WorkerLoad.Builder load = estimator
                .describeLoad(loop.nanoTime())
                .setContention((float) machine.getContention(loop.nanoTime()))
                .setDraining(draining)
                .setJoinBacklogNanos(joinExecutor.predictBacklogNanos())
                .addAllScorers(scorerExecutor.describeStatistics(loop.nanoTime()))
                .setCannotScore(!scorerExecutor.canScore());
        if (ruleVersions != null) {
            load.setNewestRuleVersion(ruleVersions.getNewestVersion())
                    .setRuleVersionMask(ruleVersions.getVersionMask());
            ruleVersions.getEarlierVersions().forEach(load::addEarlierRuleVersions);
        }
        return load.build();
    }

    private double sumBacklogSeconds() {
        return taskByKey.values().stream()
                .mapToDouble(task -> task.payloads.size()
                        * (task.request.getRowScoreWorkNanos() + task.request.getRowJoinWorkNanos())
                        / 1e9)
                .sum();
    }

    /** Rejects new tasks, and runs {@code onIdle} when the accepted ones have ended. */
    public void drain(Runnable onIdle) {
        draining = true;
        if (taskByKey.isEmpty()) {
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
        switch (message.getKindCase()) {
            case TASK ->
                receiveTask(new ActiveTask(sender, message.getTask(), loop.nanoTime(), delayNanos, nextSequence++));
            case CANCEL_TASK_ID -> {
                removeTask(new ActiveTask.Key(sender, message.getCancelTaskId()));
                scoreRequestServer.cancelRequest(sender, message.getCancelTaskId());
            }
            case PROBE -> answerProbe(sender, message.getProbe());
            case SCORE_REQUEST -> scoreRequestServer.onMessage(sender, envelope, delayNanos);
            case ROW_SUSPICION -> scorerExecutor.recordSuspicion(message.getRowSuspicion());
            case OUTPUT, PROBE_REPLY, SCORE_REPLY, LOAD_POLL, LOAD_REPORT, KIND_NOT_SET -> {}
        }
    }

    @Override
    public void onTopology(Topology topology) {
        scorerExecutor.setActiveScorers(topology.getState());
    }

    @Override
    public void onDisconnect(Peer peer) {
        listTaskKeys(peer).forEach(this::removeTask);
    }

    private void receiveTask(ActiveTask task) {
        if (taskByKey.putIfAbsent(task.key, task) != null) {
            return;
        }
        receivedTaskCount.increment();
        scorerExecutor.getActiveWork().addItem(task);
        Task request = task.request;
        if (request.getRuleVersion() != 0 && ruleVersions != null) {
            task.matcher = ruleVersions.findMatcher(request.getRuleVersion(), request.getContentHash());
        }
        if (draining) {
            reject(task, Rejection.UNAVAILABLE);
        } else if (!tryHoldRequest(task) || taskByKey.size() > MAX_TASK_COUNT) {
            reject(task, Rejection.BUSY);
        } else if (request.getRuleVersion() != 0 && task.matcher == null) {
            reject(task, Rejection.VERSION_MISSING);
        } else if (request.hasSlice() && sliceReader != null) {
            sliceReader.readSlice(request.getSlice(), () -> task.isEnded, reply -> {
                task.output.setSlice(reply);
                sendOutput(task);
            });
        } else if (!request.hasRange()) {
            scoreRows(task);
        } else if (scanSource == null) {
            reject(task, Rejection.UNAVAILABLE);
        } else {
            scanSource.read(request, () -> task.isEnded, (page, retainedBytes) -> onPage(task, page, retainedBytes));
        }
    }

    /** A parsed {@code where} takes several times its encoded size. Reads with a large one leave room for screens. */
    private boolean tryHoldRequest(ActiveTask task) {
        Task request = task.request;
        long whereBytes = request.hasWhere() || request.hasSlice()
                ? ScanFilter.estimateParsedBytes(
                        request.hasSlice() ? request.getSlice().getWhere() : request.getWhere())
                : 0;
        return (whereBytes <= MAX_SMALL_WHERE_BYTES || heldBytes < MAX_HELD_BYTES / 2)
                && tryHoldBytes(task, request.getSerializedSize() + whereBytes);
    }

    /** Counts {@code bytes} until the task ends, and returns whether the worker is within its limit. */
    private boolean tryHoldBytes(ActiveTask task, long bytes) {
        task.heldBytes += bytes;
        heldBytes += bytes;
        return heldBytes <= MAX_HELD_BYTES || taskByKey.size() == 1;
    }

    private void onPage(ActiveTask task, ScanPage page, int retainedBytes) {
        if (!isActive(task)) {
            return;
        }

        if (!task.key.coordinator().isWritable() && page.getSerializedSize() > MAX_UNPACED_PAGE_BYTES) {
            delayPage(task, page, retainedBytes);
            return;
        }
        task.output.setPage(page);

        if (task.request.getScorerIndexesCount() > 0
                && heldBytes < MAX_HELD_BYTES_FOR_PAGES
                && tryHoldBytes(task, retainedBytes)) {
            task.payloads = new ArrayList<>(page.getRowsCount());
            page.getRowsList().forEach(row -> task.payloads.add(row.getPayload()));
        }
        scoreRows(task);
    }

    /** A full send buffer would drop the page, and the confirmations of writes with it. */
    private void delayPage(ActiveTask task, ScanPage page, int retainedBytes) {
        if (heldBytes >= MAX_HELD_BYTES_FOR_PAGES) {
            reject(task, Rejection.BUSY);
            return;
        }
        heldBytes += retainedBytes;
        loop.schedule(BACKPRESSURE_POLL_NANOS, () -> {
            heldBytes -= retainedBytes;
            onPage(task, page, retainedBytes);
        });
    }

    private void scoreRows(ActiveTask task) {
        if (task.request.getScorerIndexesCount() == 0 || task.payloads.isEmpty()) {
            joinRows(task);
        } else {
            task.scores = new TaskScores(task, loop, estimator, () -> joinRows(task));
            task.scores.start(scorerExecutor);
        }
    }

    private void joinRows(ActiveTask task) {
        if (task.matcher == null) {
            sendOutput(task);
        } else {
            joinExecutor.submit(task);
        }
    }

    private void reject(ActiveTask task, Rejection rejection) {
        metrics.getCounter("tasks_rejected_total{reason=\"" + rejection.name().toLowerCase(Locale.ROOT) + "\"}")
                .increment();
        task.output.setRejection(rejection);
        sendOutput(task);
    }

    private void sendOutput(ActiveTask task) {
        if (!isActive(task)) {
            return;
        }
        removeTask(task.key);
        long nowNanos = loop.nanoTime();
        if (nowNanos >= task.deadlineNanos) {
            expiredTaskCount.increment();
            return;
        }
        TaskOutput.Builder output = task.output
                .setTaskId(task.key.taskId())
                .setLoad(describeLoad())
                .setElapsedNanos(nowNanos - task.arrivalNanos);
        if (output.getJoinedRowCount() > 0) {
            output.setRuleVersion(task.request.getRuleVersion()).setContentHash(task.request.getContentHash());
        }
        send(task.key.coordinator(), ExecutionMessage.newBuilder().setOutput(output));
    }

    /** A duplicate of a cancelled task has its key. */
    private boolean isActive(ActiveTask task) {
        return task.equals(taskByKey.get(task.key));
    }

    private void removeTask(ActiveTask.Key key) {
        ActiveTask task = taskByKey.remove(key);
        if (task != null) {
            task.isEnded = true;
            heldBytes -= task.heldBytes;
            scorerExecutor.getActiveWork().removeItem(task);
            joinExecutor.remove(task);
            if (task.scores != null) {
                task.scores.cancel();
            }
        }
    }

    private List<ActiveTask.Key> listTaskKeys(Peer coordinator) {
        return taskByKey.keySet().stream()
                .filter(key -> key.coordinator().equals(coordinator))
                .toList();
    }

    private void answerProbe(Peer coordinator, long probe) {
        ProbeReply.Builder reply = ProbeReply.newBuilder().setProbe(probe).setLoad(describeLoad());
        listTaskKeys(coordinator).forEach(key -> reply.addTaskIds(key.taskId()));
        send(coordinator, ExecutionMessage.newBuilder().setProbeReply(reply));
    }

    private static void send(Peer coordinator, ExecutionMessage.Builder message) {
        coordinator.send(Envelope.newBuilder().setExecution(message).build());
    }
}
