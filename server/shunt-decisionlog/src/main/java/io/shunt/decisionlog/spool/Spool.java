package io.shunt.decisionlog.spool;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The files of one event loop's frames, which survive the crash of the process. Only that loop calls it, and no call blocks.
 * File ids are positive.
 */
public interface Spool {
    /** Why records of earlier runs may be missing. */
    enum Loss {
        NONE,
        /** The disk shows no earlier run. That is a loss only if the cluster may have sent a verdict. */
        NEW_DISK,
        /** An earlier run did not stop cleanly, recorded nothing, or has lost files since. */
        UNCLEAN_STOP
    }

    /**
     * What earlier runs have left.
     *
     * @param confirmedMillis every earlier record was confirmed; 0 if no such time is known
     */
    record Leftovers(List<Long> fileIds, Loss loss, long confirmedMillis) {
        public static final Leftovers NONE = new Leftovers(List.of(), Loss.NONE, 0);
    }

    /** The frames of a file, and whether those are all that it had. */
    record Content(List<ByteString> frames, boolean isIntact) {}

    /** Only the first event loop of a node gets any. */
    Leftovers getLeftovers();

    SpoolRun getRun();

    /** Returns the size of a leftover file. */
    long getLeftoverBytes(long fileId);

    /** Appends a frame to the active file, which may be a new one, and returns the id of that file, or 0 if none has space. */
    long tryAppend(ByteString frame);

    /** Makes the next append start another file. */
    void closeActiveFile();

    /** Writes a closed file with the frames that {@code encoder} returns on a background thread, and passes on its id. */
    void writeFile(Supplier<List<ByteString>> encoder, Consumer<Long> onWritten, Consumer<Exception> onFailure);

    /** Makes a closed file survive a power loss, and counts it towards the size limit. */
    void syncFile(long fileId);

    /** Reads a closed file, and runs {@code decoder} on a background thread. */
    <T> void readFile(long fileId, Function<Content, T> decoder, Consumer<T> onRead, Consumer<Exception> onFailure);

    /** Discards a closed file. */
    void releaseFile(long fileId);

    /** Reports that every record before this time is confirmed, which bounds the gap after a crash. */
    void setConfirmedMillis(long confirmedMillis);

    /** Returns whether appends may soon fail. */
    boolean isOverloaded();

    /** Returns whether appends fail until the disk or the replica groups recover. */
    boolean isExhausted();

    /** Syncs the remaining files. Unless some loop is {@code awaitingGap}, the next run then reports no loss. */
    void close(boolean awaitingGap, Runnable onClosed);
}
