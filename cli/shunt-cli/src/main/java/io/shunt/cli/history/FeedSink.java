package io.shunt.cli.history;

import io.shunt.api.DecisionPage;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Where {@code shunt decisions follow} writes the feed, and keeps its cursor. */
interface FeedSink extends Closeable {
    /** Returns the saved cursor, or null to start at the oldest record. */
    @Nullable
    String findCursor();

    /** Writes one page, and saves its cursor. */
    interface PageWrite {
        void run() throws IOException;
    }

    /** It may run beside the write of the previous page. The writes must run in order, one at a time. */
    PageWrite encodePage(DecisionPage page);

    /** Called after the last page, unless writing has failed. */
    default void finish() throws IOException {}
}
