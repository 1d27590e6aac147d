package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryReply;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.StorageMessage;
import io.shunt.protocol.wire.Time;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.row.Rows;
import io.shunt.storage.store.HistoryReader;
import io.shunt.storage.store.ScanStore;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers a coordinator's parcel lookups, and its reads of the feed and of rule statistics. */
final class HistoryHandler {
    /** A request without a reply. A coordinator repeats it while it waits, possibly on a new connection. */
    private static final class Call {
        final HistoryRequest request;
        Peer sender;
        HistoryReader.@Nullable Job job;
        Cancellable timer = () -> {};

        Call(Peer sender, HistoryRequest request) {
            this.sender = sender;
            this.request = request;
        }
    }

    private final EventLoop loop;
    private final ScanStore store;
    private final HistoryReader reader;
    private final Function<ScanRange, @Nullable GroupReplica> findReadableReplica;
    private final Map<Long, Call> callByRequestId = new HashMap<>();
    private final LongAdder refusalCounter;

    HistoryHandler(
            NodeContext context,
            ScanStore store,
            HistoryReader reader,
            Function<ScanRange, @Nullable GroupReplica> findReadableReplica) {
        this.loop = context.loop();
        this.refusalCounter = context.metrics().getCounter("storage_refused_history_reads_total");
        this.store = store;
        this.reader = reader;
        this.findReadableReplica = findReadableReplica;
    }

    void answerRequest(Peer sender, HistoryRequest request) {
        Call call = callByRequestId.get(request.getRequestId());
        if (call == null && !request.getIsCancelled()) {
            startCall(sender, request);
        } else if (call != null && request.getIsCancelled()) {
            tryEndCall(call);
        } else if (call != null) {
            call.sender = sender;
        }
    }

    private void startCall(Peer sender, HistoryRequest request) {
        long fromNanos = getFromNanos(request);
        ScanRange range = request.getGroup().toBuilder()
                .setFrom(Time.newBuilder().setEpochSecond(Rows.toEpochSecond(fromNanos)))
                .build();
        GroupReplica replica = findReadableReplica.apply(range);
        // Rows that a failing disk has not taken are not in the segments, and a read of the feed awaits a commit.
        if (replica == null
                || (store.writer.getFailure() != null && (request.hasFeed() || store.writer.hasUnwrittenRowsToRead()))
                || (request.hasFeed()
                        && !request.getFeed().getIsUnfenced()
                        && !store.feedHorizon.tryRaise(request.getFeed().getToNanos()))) {
            sendReply(sender, request, HistoryReply.newBuilder());
            return;
        }
        long incarnation = replica.getIncarnation();
        var call = new Call(sender, request);
        callByRequestId.put(request.getRequestId(), call);
        scheduleTimeout(call);
        Runnable read = () -> submitJob(
                call,
                () -> replica.equals(findReadableReplica.apply(range)) && replica.getIncarnation() == incarnation);
        if (request.hasFeed()) {
            // A row that was ahead of the horizon when it arrived may still be confirmed.
            store.writer.runAfterCommit(read);
        } else {
            read.run();
        }
    }

    /** A read that is still in the queue near its deadline is refused, so that its caller learns the cause. */
    private void scheduleTimeout(Call call) {
        long quarterNanos = MILLISECONDS.toNanos(call.request.getTimeoutMillis()) / 4;
        call.timer = loop.schedule(3 * quarterNanos, () -> {
            if (call.job != null && call.job.isWaiting()) {
                refuseCall(call);
            } else {
                call.timer = loop.schedule(quarterNanos, () -> finishCall(call, HistoryReply.newBuilder()));
            }
        });
    }

    private void submitJob(Call call, BooleanSupplier isReplicaUnchanged) {
        if (!call.equals(callByRequestId.get(call.request.getRequestId()))) {
            return;
        }
        call.job = reader.trySubmit(
                call.request,
                page -> finishCall(
                        call,
                        page != null && isReplicaUnchanged.getAsBoolean()
                                ? createReply(call.request, page)
                                : HistoryReply.newBuilder()));
        if (call.job == null) {
            refuseCall(call);
        }
    }

    private void refuseCall(Call call) {
        refusalCounter.increment();
        finishCall(call, HistoryReply.newBuilder().setIsOverloaded(true));
    }

    private void finishCall(Call call, HistoryReply.Builder reply) {
        if (tryEndCall(call)) {
            sendReply(call.sender, call.request, reply);
        }
    }

    /** Returns false if the call has ended before. */
    private boolean tryEndCall(Call call) {
        call.timer.cancel();
        if (call.job != null) {
            call.job.cancel();
        }
        return callByRequestId.remove(call.request.getRequestId(), call);
    }

    private static long getFromNanos(HistoryRequest request) {
        return request.hasStatistics()
                ? MINUTES.toNanos(request.getStatistics().getFromMinute())
                : request.getFeed().getFromNanos();
    }

    private HistoryReply.Builder createReply(HistoryRequest request, HistoryPage.Builder page) {
        // Only the watermark proves that a row has expired, whatever this node's clock says.
        long watermarkNanos = SECONDS.toNanos(store.state.getWatermarkSecond());
        TimeRange range = TimeRange.newBuilder()
                .setFromNanos(getFromNanos(request))
                .setToNanos(Math.min(page.getToNanos(), Rows.toEpochNanos(Instant.MAX)))
                .build();
        long lossNanos = store.state.getAcceptedLossNanos(request.getGroup().getGroupId());
        return HistoryReply.newBuilder()
                .setPage(page.setFromNanos(Math.max(getFromNanos(request), watermarkNanos))
                        .setAcceptedLossNanos(lossNanos < watermarkNanos ? 0 : lossNanos)
                        .setFutureRowsLoadedNanos(store.feedHorizon.getFutureRowsLoadedNanos())
                        .setFeedGeneration(store.feedHorizon.getGeneration())
                        .setLacksPurgedRows(store.purgePolicy.checkRange(range, /* skipsExpiredRows= */ true) != null));
    }

    private static void sendReply(Peer sender, HistoryRequest request, HistoryReply.Builder reply) {
        sender.send(Envelope.newBuilder()
                .setStorage(StorageMessage.newBuilder().setHistoryReply(reply.setRequestId(request.getRequestId())))
                .build());
    }
}
