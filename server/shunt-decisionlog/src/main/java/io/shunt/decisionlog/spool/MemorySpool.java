package io.shunt.decisionlog.spool;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.shunt.protocol.runtime.BackgroundExecutor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A {@link Spool} for simulation. Not thread-safe. */
public final class MemorySpool implements Spool {
    /** The files of one coordinator, which outlast its processes. */
    public static final class Files {
        private final NavigableMap<Long, List<ByteString>> framesByFileId = new TreeMap<>();
        private final Set<Long> syncedIds = new HashSet<>();
        private long lastFileId;
        private Loss loss = Loss.NEW_DISK;
        private SpoolRun run = new SpoolRun(0);

        /** Drops the files that are not synced. */
        public void losePower() {
            framesByFileId.keySet().retainAll(syncedIds);
        }

        /** Returns a backup of the disk. */
        public Files copy() {
            var copy = new Files();
            framesByFileId.forEach((id, frames) -> copy.framesByFileId.put(id, List.copyOf(frames)));
            copy.syncedIds.addAll(syncedIds);
            copy.lastFileId = lastFileId;
            copy.loss = loss;
            copy.run = new SpoolRun(run.getNumber());
            return copy;
        }

        public int getFileCount() {
            return framesByFileId.size();
        }

        private long addFile(List<ByteString> frames) {
            framesByFileId.put(++lastFileId, frames);
            return lastFileId;
        }
    }

    private final Files files;
    private final BackgroundExecutor executor;
    private final Leftovers leftovers;
    private long activeId;

    public MemorySpool(Files files, BackgroundExecutor executor, boolean isFirstLoop) {
        this.files = files;
        this.executor = executor;
        leftovers =
                isFirstLoop ? new Leftovers(List.copyOf(files.framesByFileId.keySet()), files.loss, 0) : Leftovers.NONE;
        files.loss = Loss.UNCLEAN_STOP;
        if (isFirstLoop) {
            files.run = new SpoolRun(files.run.getNumber());
        }
    }

    @Override
    public SpoolRun getRun() {
        return files.run;
    }

    @Override
    public long getLeftoverBytes(long fileId) {
        return FrameCodec.countBytes(requireNonNull(files.framesByFileId.get(fileId)));
    }

    @Override
    public Leftovers getLeftovers() {
        return leftovers;
    }

    @Override
    public long tryAppend(ByteString frame) {
        if (activeId == 0) {
            activeId = files.addFile(new ArrayList<>());
        }
        requireNonNull(files.framesByFileId.get(activeId)).add(frame);
        return activeId;
    }

    @Override
    public void closeActiveFile() {
        activeId = 0;
    }

    @Override
    public void writeFile(Supplier<List<ByteString>> encoder, Consumer<Long> onWritten, Consumer<Exception> onFailure) {
        executor.submit(() -> files.addFile(encoder.get()), onWritten, onFailure);
    }

    @Override
    public void syncFile(long fileId) {
        files.syncedIds.add(fileId);
    }

    @Override
    public <T> void readFile(
            long fileId, Function<Content, T> decoder, Consumer<T> onRead, Consumer<Exception> onFailure) {
        executor.submit(
                () -> decoder.apply(new Content(requireNonNull(files.framesByFileId.get(fileId)), true)),
                onRead,
                onFailure);
    }

    @Override
    public void releaseFile(long fileId) {
        files.framesByFileId.remove(fileId);
        files.syncedIds.remove(fileId);
    }

    @Override
    public void setConfirmedMillis(long confirmedMillis) {}

    @Override
    public boolean isOverloaded() {
        return false;
    }

    @Override
    public boolean isExhausted() {
        return false;
    }

    @Override
    public void close(boolean awaitingGap, Runnable onClosed) {
        files.syncedIds.addAll(files.framesByFileId.keySet());
        files.loss = awaitingGap ? Loss.UNCLEAN_STOP : Loss.NONE;
        onClosed.run();
    }
}
