package io.shunt.query.admission;

/** One flush of the scans that queries have queued. */
public final class ScheduledWrite {
    private long sendNanos;

    /** Returns when the write is due, or when it has left. Reads or a more urgent query can move it forward. */
    public long getSendNanos() {
        return sendNanos;
    }

    void setSendNanos(long newSendNanos) {
        sendNanos = newSendNanos;
    }
}
