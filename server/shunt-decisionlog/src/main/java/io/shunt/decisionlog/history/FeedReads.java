package io.shunt.decisionlog.history;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.FeedQuery;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.HistoryRequest;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The reads of the feed on one event loop. A read outlasts its request, and its pages wait for the next request at that position. So
 * no request has to wait for a slow group, and that group still makes progress. Only the event loop calls it.
 */
final class FeedReads {
    private static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final long CACHE_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final long MAX_CACHED_BYTES = 32 << 20;

    interface Listener {
        /** Returns false to leave the result to a later request. {@code query} can end earlier than the listener's own. */
        boolean tryTakeResult(FeedQuery query, GroupReader.Result result);
    }

    /** The rows before a fence are final, so {@code query} has neither a size nor, unless it is unfenced, an end. */
    private record Key(int groupId, FeedQuery query) {}

    final class Read {
        final long startNanos = loop.nanoTime();
        private final Key key;
        private final FeedQuery query;
        private final List<Listener> listeners = new ArrayList<>();
        private GroupReader.@Nullable Result result;
        private Cancellable expiry = () -> {};

        private Read(Key key, FeedQuery query) {
            this.key = key;
            this.query = query;
        }

        boolean isFinished() {
            return result != null;
        }

        /** Calls {@code listener} once in a later event. */
        Cancellable addListener(Listener listener) {
            listeners.add(listener);
            if (isFinished()) {
                loop.execute(this::notifyListeners);
            }
            return () -> listeners.remove(listener);
        }

        private void finish(GroupReader.Result newResult) {
            result = newResult;
            runningByKey.remove(key);
            if (!notifyListeners() && !newResult.pages().isEmpty()) {
                cachedByKey.put(key, this);
                cachedBytes += countBytes();
                expiry = loop.schedule(CACHE_TIMEOUT_NANOS, this::evict);
                while (cachedBytes > MAX_CACHED_BYTES) {
                    cachedByKey.values().iterator().next().evict();
                }
            }
        }

        /** Returns whether a listener has taken the result. */
        private boolean notifyListeners() {
            boolean isTaken = false;
            while (!listeners.isEmpty()) {
                isTaken |= listeners.removeFirst().tryTakeResult(query, requireNonNull(result));
            }
            if (isTaken) {
                evict();
            }
            return isTaken;
        }

        private void evict() {
            expiry.cancel();
            if (cachedByKey.remove(key, this)) {
                cachedBytes -= countBytes();
            }
        }

        private long countBytes() {
            return requireNonNull(result).pages().stream()
                    .mapToLong(HistoryPage::getSerializedSize)
                    .sum();
        }
    }

    private final EventLoop loop;
    private final GroupReader reader;
    private final Map<Key, Read> runningByKey = new HashMap<>();

    /** The oldest is first. */
    private final Map<Key, Read> cachedByKey = new LinkedHashMap<>();

    private long cachedBytes;

    FeedReads(EventLoop loop, GroupReader reader) {
        this.loop = loop;
        this.reader = reader;
    }

    /** Returns the running or finished read with the start and filter of {@code query}, or else starts one. */
    Read getRead(ReplicaGroup group, FeedQuery query) {
        var key = new Key(
                group.getId(),
                query.toBuilder()
                        .clearMaxBytes()
                        .setToNanos(query.getIsUnfenced() ? query.getToNanos() : 0)
                        .build());
        Read read = cachedByKey.getOrDefault(key, runningByKey.get(key));
        if (read == null) {
            read = new Read(key, query);
            runningByKey.put(key, read);
            reader.read(
                    group,
                    HistoryRequest.newBuilder().setFeed(query),
                    loop.nanoTime() + READ_TIMEOUT_NANOS,
                    read::finish);
        }
        return read;
    }
}
