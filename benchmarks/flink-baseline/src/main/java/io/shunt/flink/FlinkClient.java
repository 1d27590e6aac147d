package io.shunt.flink;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.bench.peer.PeerAdapter;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.node.config.MemberConfig;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends screens to the task managers. Under a tuned layout it chooses the one with the shortest backlog, and hedges. A
 * rule change is acknowledged once it is in the log, so Flink keeps neither P3 nor P4.
 */
final class FlinkClient extends PeerAdapter {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final double MAX_HEDGE_CREDIT = 200;
    private static final long READY_POLL_NANOS = MILLISECONDS.toNanos(100);

    /** A screen that has no answer yet. {@code links} has one element for each attempt. */
    private record Call(Request request, long deadlineMillis, List<TaskManagerLink> links) {}

    /** One copy of a call, which counts against its link until it is answered or has expired. */
    private record Attempt(Call call, TaskManagerLink link) {}

    private final boolean isTuned = JobLayout.fromEnvironment().isTuned();
    private final long batchNanos = isTuned ? FlinkTuning.PARAMETERS.getNanos("batch_ms") : 0;
    private final long hedgeDelayNanos = FlinkTuning.PARAMETERS.getNanos("hedge_ms");
    private final double hedgeShare = FlinkTuning.PARAMETERS.getValue("hedge_percent") / 100.0;
    private final List<TaskManagerLink> links = new ArrayList<>();
    private final Set<Long> openRequestIds = new HashSet<>();
    private final Map<Long, Attempt> attemptById = new HashMap<>();
    private final RuleLog ruleLog;
    /** The link whose packet is still gathering screens. */
    private @Nullable TaskManagerLink batchLink;

    private double hedgeCredit;
    private long lastAttemptId;

    FlinkClient(NettyEventLoop loop, Metrics metrics, ClusterDirectory directory, Workload workload) {
        super(loop, metrics, workload, FlinkTuning.PARAMETERS.getNanos("warm_up_ms"));
        ruleLog = new RuleLog(directory.getRoot());
        List<MemberConfig> members = FlinkCluster.listTaskManagers(directory.getConfig());
        loop.execute(() -> {
            long clientId = loop.random().nextLong();
            members.forEach(member -> links.add(new TaskManagerLink(loop, member, clientId, this::receiveResponse)));
        });
    }

    void close() {
        loop.execute(() -> links.forEach(TaskManagerLink::close));
    }

    @Override
    protected CompletableFuture<?> publishVersion(long version, ByteString delta) {
        try {
            ruleLog.appendEntry(new RuleLog.Entry(version, delta.toByteArray()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        var published = new CompletableFuture<Boolean>();
        loop.execute(() -> completeWhenServed(published, version));
        return published;
    }

    /** The warm-up follows the first version, and needs every task manager. */
    private void completeWhenServed(CompletableFuture<Boolean> published, long version) {
        if (version > 1 || links.stream().allMatch(TaskManagerLink::isReady)) {
            published.complete(true);
        } else {
            loop.schedule(READY_POLL_NANOS, () -> completeWhenServed(published, version));
        }
    }

    @Override
    protected void sendQuery(Request request) {
        long timeoutMicros = request.getTimeoutMicros();
        hedgeCredit = Math.min(MAX_HEDGE_CREDIT, hedgeCredit + hedgeShare);
        openRequestIds.add(request.getId());
        loop.schedule(MICROSECONDS.toNanos(timeoutMicros), () -> openRequestIds.remove(request.getId()));
        sendAttempt(new Call(request, loop.wallTimeMillis() + MICROSECONDS.toMillis(timeoutMicros), new ArrayList<>()));
    }

    private void sendAttempt(Call call) {
        long attemptId = ++lastAttemptId;
        boolean isBatched = batchNanos > 0 && call.links().isEmpty();
        TaskManagerLink link = isBatched ? openBatch(call, attemptId) : chooseLink(call, attemptId);
        if (link != null) {
            call.links().add(link);
            attemptById.put(attemptId, new Attempt(call, link));
            link.writeScreen(call.request().toBuilder().setId(attemptId).build(), call.deadlineMillis());
            if (!isBatched) {
                link.flushScreens();
            }
            loop.schedule(MICROSECONDS.toNanos(call.request().getTimeoutMicros()), () -> endAttempt(attemptId));
        }
        if (isTuned && call.links().size() < MAX_ATTEMPT_COUNT) {
            loop.schedule(hedgeDelayNanos, () -> {
                if (openRequestIds.contains(call.request().getId()) && hedgeCredit >= 1) {
                    hedgeCredit--;
                    sendAttempt(call);
                }
            });
        }
    }

    /** Returns the link of the open batch, which it starts if there is none. */
    private @Nullable TaskManagerLink openBatch(Call call, long attemptId) {
        if (batchLink != null) {
            return batchLink;
        }
        TaskManagerLink link = chooseLink(call, attemptId);
        if (link != null) {
            batchLink = link;
            loop.schedule(batchNanos, () -> {
                batchLink = null;
                link.flushScreens();
            });
        }
        return link;
    }

    private @Nullable TaskManagerLink chooseLink(Call call, long attemptId) {
        TaskManagerLink best = null;
        for (int offset = 0; offset < links.size(); offset++) {
            TaskManagerLink link = links.get((int) ((attemptId + offset) % links.size()));
            if (link.isReady()
                    && !call.links().contains(link)
                    && (best == null || (isTuned && link.estimateBacklog() < best.estimateBacklog()))) {
                best = link;
            }
        }
        return best;
    }

    private @Nullable Attempt endAttempt(long attemptId) {
        Attempt attempt = attemptById.remove(attemptId);
        if (attempt != null) {
            attempt.link().releaseScreen();
        }
        return attempt;
    }

    /** A failed attempt leaves its call to a hedge, or to the deadline. */
    private void receiveResponse(Response response) {
        Attempt attempt = endAttempt(response.getRequestId());
        if (attempt != null
                && response.hasResult()
                && openRequestIds.remove(attempt.call().request().getId())) {
            deliverResponse(response.toBuilder()
                    .setRequestId(attempt.call().request().getId())
                    .build());
        }
    }
}
