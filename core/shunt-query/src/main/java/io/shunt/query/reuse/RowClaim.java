package io.shunt.query.reuse;

import io.shunt.api.RowKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row that one query, its owner, is computing for all the queries of the event loop that need it. */
final class RowClaim {
    final RowKey key;
    SessionRow<?> owner;
    /** False once the result is known, or the owner has ended. */
    boolean isOpen = true;

    // The claims of one owner are a linked list, so that a large sweep retains none for its finished rows.
    @Nullable
    RowClaim previous;

    @Nullable
    RowClaim next;

    private List<SessionRow<?>> subscribers = List.of();

    /** One query's copy of a row. */
    record SessionRow<R>(ReuseSession<R> session, R row) {
        boolean isQueued() {
            return session.pipeline.isQueued(row);
        }

        void park() {
            session.pipeline.parkRow(row);
        }

        @Nullable
        RowResult findScores() {
            return session.pipeline.isScored(row)
                    ? new RowResult(session.pipeline.getScores(row).clone(), null)
                    : null;
        }

        void notifyClosed(@Nullable RowResult result) {
            session.onClaimClosed(row, result);
        }
    }

    RowClaim(RowKey key, SessionRow<?> owner) {
        this.key = key;
        this.owner = owner;
    }

    void addSubscriber(SessionRow<?> subscriber) {
        if (subscribers.isEmpty()) {
            subscribers = new ArrayList<>(4);
        }
        subscribers.add(subscriber);
    }

    List<SessionRow<?>> getSubscribers() {
        return subscribers;
    }
}
