package io.shunt.decisionlog.recall;

import io.shunt.decisionlog.FeedClock;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.Request;
import io.shunt.storage.write.QuorumWriter;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * What a job needs of its coordinator's event loop.
 *
 * @param steps runs a step, and sends its result to the peer
 * @param recordBarrier runs its argument once replica groups have confirmed every decision record so far
 */
public record JobServices(
        BiFunction<Peer, Request, Cancellable> steps,
        Catalog catalog,
        QuorumWriter writer,
        FeedClock clock,
        Consumer<Runnable> recordBarrier) {
    /** Calls {@code onResponse} once, within {@code timeoutNanos}. */
    public interface Catalog {
        void changeRecallJob(RecallJobChange change, long timeoutNanos, Consumer<CatalogResponse> onResponse);
    }
}
