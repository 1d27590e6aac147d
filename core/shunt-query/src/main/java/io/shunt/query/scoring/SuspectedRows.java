package io.shunt.query.scoring;

import static java.util.concurrent.TimeUnit.HOURS;

import io.shunt.api.RowKey;
import io.shunt.protocol.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The rows that may have ended or stalled a scorer process, and have not been scored since. They run only in isolation. */
public final class SuspectedRows {
    private static final long DURATION_NANOS = HOURS.toNanos(1);
    private static final int MAX_ROW_COUNT = 16_384;

    private final EventLoop loop;

    /** In order of expiry. */
    private final SequencedMap<RowKey, Long> expiryNanosByKey = new LinkedHashMap<>();

    SuspectedRows(EventLoop loop) {
        this.loop = loop;
    }

    void addRow(RowKey key) {
        expiryNanosByKey.putLast(key, loop.nanoTime() + DURATION_NANOS);
        if (expiryNanosByKey.size() > MAX_ROW_COUNT) {
            expiryNanosByKey.pollFirstEntry();
        }
    }

    void removeRow(RowKey key) {
        expiryNanosByKey.remove(key);
    }

    public boolean containsRow(RowKey key) {
        return !isEmpty() && expiryNanosByKey.containsKey(key);
    }

    public boolean isEmpty() {
        while (!expiryNanosByKey.isEmpty() && expiryNanosByKey.firstEntry().getValue() <= loop.nanoTime()) {
            expiryNanosByKey.pollFirstEntry();
        }
        return expiryNanosByKey.isEmpty();
    }
}
