package io.shunt.coordinator;

import io.shunt.protocol.EventLoop;
import io.shunt.protocol.Peer;
import io.shunt.protocol.wire.ExecutionMessage;
import io.shunt.protocol.wire.ProbeReply;
import io.shunt.protocol.wire.Task;
import io.shunt.protocol.wire.TaskOutput;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends attempts to workers, and passes each reply to the attempt that it belongs to. */
final class Dispatcher {
    private final HealthMonitor health;
    private final Map<Long, Attempt> attemptByTaskId = new HashMap<>();
    private long nextTaskId;

    Dispatcher(EventLoop loop, HealthMonitor health) {
        this.health = health;
        // A reply to this coordinator's previous process must not match a new task.
        this.nextTaskId = loop.random().nextLong();
    }

    long allocateTaskId() {
        return nextTaskId++;
    }

    void send(Attempt attempt, Task.Builder task) {
        attemptByTaskId.put(attempt.taskId, attempt);
        attempt.link.node.recordDispatch(attempt.startNanos, attempt.fragment.cpuNanos(), task.getSweep());
        attempt.link.send(ExecutionMessage.newBuilder().setTask(task.setId(attempt.taskId)));
    }

    /** Stops the delivery of an attempt's replies. Until then even a replaced attempt can commit rows. */
    void forget(Attempt attempt) {
        attemptByTaskId.remove(attempt.taskId);
    }

    void onMessage(Peer sender, ExecutionMessage message, long nowNanos, long delayNanos) {
        WorkerLink link = health.findLink(sender.getId());
        if (link == null) {
            return;
        }
        if (message.hasOutput()) {
            TaskOutput output = message.getOutput();
            health.recordReply(link, output.getLoad(), nowNanos, delayNanos);
            if (output.getSuspended()) {
                health.sendProbe(link, nowNanos);
            }
            Attempt attempt = findAttempt(output.getTaskId(), link);
            if (attempt != null) {
                if (attempt.firstReplyNanos < 0) {
                    attempt.firstReplyNanos = nowNanos;
                    health.recordRoundTrip(link, attempt.startNanos, output.getElapsedNanos(), nowNanos, delayNanos);
                }
                attempt.recordProgress(nowNanos, output.getRemainingNanos());
                attempt.query.onOutput(attempt, output, nowNanos);
            }
        } else if (message.hasProbeReply()) {
            ProbeReply reply = message.getProbeReply();
            health.recordReply(link, reply.getLoad(), nowNanos, delayNanos);
            health.recordProbeReply(link, reply.getProbe(), nowNanos, delayNanos);
            for (int index = 0; index < reply.getTaskIdsCount(); index++) {
                Attempt attempt = findAttempt(reply.getTaskIds(index), link);
                if (attempt != null) {
                    attempt.recordProgress(nowNanos, reply.getRemainingNanos(index));
                }
            }
        }
    }

    private @Nullable Attempt findAttempt(long taskId, WorkerLink link) {
        Attempt attempt = attemptByTaskId.get(taskId);
        return attempt != null && attempt.link.equals(link) ? attempt : null;
    }
}
