package io.shunt.decisionlog;

import io.shunt.protocol.runtime.EventLoop;
import io.shunt.query.admission.MemoryBudget;
import io.shunt.query.execution.Decisions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * The records of all event loops that wait for the writer. They get their times under its lock, so the lines of a file are
 * in order of time, on which the bounds of every gap rely. Thread-safe.
 */
final class Backlog {
    /** Retaining small screens would make young collections the coordinator's largest cost. See journal/decisions/roofline.md. */
    private static final int MAX_INLINE_ROW_COUNT = 32;

    /** What the writer does before its next write. No later record has a time before {@code endMillis}. */
    record Batch(List<Consumer<LogWriter>> actions, long endMillis) {}

    private final EventLoop clock;
    private final long maxScreenBytes;
    private final LongAdder droppedCount;
    private final AtomicLong screenBytes = new AtomicLong();
    private final AtomicLong largeQueryBytes = new AtomicLong();
    private final RecordEncoder inlineEncoder = new RecordEncoder();
    private List<Consumer<LogWriter>> actions = new ArrayList<>();
    private long lastMillis;
    private long droppedRecordCount;
    private long firstDropMillis;

    Backlog(EventLoop clock, long maxScreenBytes, LongAdder droppedCount) {
        this.clock = clock;
        this.maxScreenBytes = maxScreenBytes;
        this.droppedCount = droppedCount;
        lastMillis = clock.wallTimeMillis();
    }

    synchronized void addDecisions(Decisions decisions) {
        long nowMillis = readClock();
        boolean isLarge = decisions.isSweep() || decisions.heapBytes() > MemoryBudget.MAX_SMALL_SCREEN_BYTES;
        if (!isLarge && screenBytes.get() >= maxScreenBytes) {
            firstDropMillis = droppedRecordCount == 0 ? nowMillis : firstDropMillis;
            droppedRecordCount += decisions.count();
            droppedCount.add(decisions.count());
            return;
        }
        queueLoss(nowMillis);
        if (isLarge || decisions.count() > MAX_INLINE_ROW_COUNT) {
            queueDecisions(nowMillis, decisions, isLarge ? largeQueryBytes : screenBytes);
        } else {
            for (Decisions.Decision decision : decisions.items()) {
                inlineEncoder.addDecision(nowMillis, decisions, decision);
            }
            if (inlineEncoder.getBufferedByteCount() >= LogWriter.WRITE_SIZE_BYTES) {
                queueInlineRecords();
            }
        }
    }

    synchronized Batch takeBatch() {
        long nowMillis = readClock();
        queueInlineRecords();
        queueLoss(nowMillis);
        var batch = new Batch(actions, nowMillis);
        actions = new ArrayList<>();
        return batch;
    }

    long getByteCount() {
        return screenBytes.get() + largeQueryBytes.get();
    }

    long getLargeQueryBytes() {
        return largeQueryBytes.get();
    }

    boolean isHalfFull() {
        return screenBytes.get() > maxScreenBytes / 2;
    }

    /** A backward step of the clock starts a new file. */
    private long readClock() {
        long nowMillis = clock.wallTimeMillis();
        if (nowMillis < lastMillis) {
            queueInlineRecords();
            actions.add(LogWriter::addFileBreak);
        }
        lastMillis = nowMillis;
        return nowMillis;
    }

    /** The gap precedes every later record, because a crash's own gap starts at the last line. */
    private void queueLoss(long nowMillis) {
        if (droppedRecordCount > 0) {
            queueInlineRecords();
            var gap = new LogWriter.Lines(0, LogWriter.encodeLoss(firstDropMillis, nowMillis, droppedRecordCount));
            actions.add(writer -> writer.addLines(gap, () -> {}));
            droppedRecordCount = 0;
        }
    }

    private void queueDecisions(long atMillis, Decisions decisions, AtomicLong backlogBytes) {
        queueInlineRecords();
        Runnable onWritten = holdBytes(backlogBytes, decisions.heapBytes());
        actions.add(writer -> writer.addDecisions(atMillis, decisions, onWritten));
    }

    private void queueInlineRecords() {
        if (inlineEncoder.getRecordCount() > 0) {
            Runnable onWritten = holdBytes(screenBytes, inlineEncoder.getBufferedByteCount());
            LogWriter.Lines lines = LogWriter.Lines.takeFrom(inlineEncoder);
            actions.add(writer -> writer.addLines(lines, onWritten));
        }
    }

    /** Returns the action that releases the bytes. */
    private static Runnable holdBytes(AtomicLong backlogBytes, long bytes) {
        backlogBytes.addAndGet(bytes);
        return () -> backlogBytes.addAndGet(-bytes);
    }
}
