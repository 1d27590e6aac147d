package io.shunt.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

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
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers a coordinator's parcel lookups, and its reads of the feed and of rule statistics. */
final class HistoryHandler {
    private final ScanStore store;
    private final HistoryReader reader;
    private final Function<ScanRange, @Nullable GroupReplica> findReadableReplica;
    /** A coordinator repeats its request while it waits, and a count can take seconds. */
    private final Set<Long> runningStatisticsIds = new HashSet<>();

    HistoryHandler(
            ScanStore store, HistoryReader reader, Function<ScanRange, @Nullable GroupReplica> findReadableReplica) {
        this.store = store;
        this.reader = reader;
        this.findReadableReplica = findReadableReplica;
    }

    void answerRequest(Peer sender, HistoryRequest request) {
        if (runningStatisticsIds.contains(request.getRequestId())) {
            return;
        }
        long fromNanos = getFromNanos(request);
        ScanRange range = request.getGroup().toBuilder()
                .setFrom(Time.newBuilder().setEpochSecond(Rows.toEpochSecond(fromNanos)))
                .build();
        GroupReplica replica = findReadableReplica.apply(range);
        // Rows that a failing disk has not taken are not in the segments.
        if (replica == null
                || store.writer.getFailure() != null
                || (request.hasFeed()
                        && !request.getFeed().getIsUnfenced()
                        && !store.feedHorizon.tryRaise(request.getFeed().getToNanos()))) {
            sendReply(sender, request, null);
            return;
        }
        long incarnation = replica.getIncarnation();
        if (request.hasStatistics()) {
            runningStatisticsIds.add(request.getRequestId());
        }
        Runnable read = () -> reader.read(request, page -> {
            runningStatisticsIds.remove(request.getRequestId());
            boolean isValid =
                    replica.equals(findReadableReplica.apply(range)) && replica.getIncarnation() == incarnation;
            sendReply(sender, request, isValid ? page : null);
        });
        if (request.hasFeed()) {
            // A row that was ahead of the horizon when it arrived may still be confirmed.
            store.writer.runAfterCommit(read);
        } else {
            read.run();
        }
    }

    private static long getFromNanos(HistoryRequest request) {
        return request.hasStatistics()
                ? MINUTES.toNanos(request.getStatistics().getFromMinute())
                : request.getFeed().getFromNanos();
    }

    private void sendReply(Peer sender, HistoryRequest request, HistoryPage.@Nullable Builder page) {
        HistoryReply.Builder reply = HistoryReply.newBuilder().setRequestId(request.getRequestId());
        if (page != null) {
            long fromNanos = !request.hasParcel()
                    ? Math.max(getFromNanos(request), SECONDS.toNanos(store.state.getWatermarkSecond()))
                    : store.getAcceptedRange().getFromNanos();
            TimeRange range = TimeRange.newBuilder()
                    .setFromNanos(getFromNanos(request))
                    .setToNanos(Math.min(page.getToNanos(), Rows.toEpochNanos(Instant.MAX)))
                    .build();
            long lossNanos = store.state.getAcceptedLossNanos(request.getGroup().getGroupId());
            reply.setPage(page.setFromNanos(fromNanos)
                    .setAcceptedLossNanos(lossNanos < store.getAcceptedRange().getFromNanos() ? 0 : lossNanos)
                    .setFutureRowsLoadedNanos(store.feedHorizon.getFutureRowsLoadedNanos())
                    .setFeedGeneration(store.feedHorizon.getGeneration())
                    .setLacksPurgedRows(store.purgePolicy.checkRange(range, /* skipsExpiredRows= */ true) != null));
        }
        sender.send(Envelope.newBuilder()
                .setStorage(StorageMessage.newBuilder().setHistoryReply(reply))
                .build());
    }
}
