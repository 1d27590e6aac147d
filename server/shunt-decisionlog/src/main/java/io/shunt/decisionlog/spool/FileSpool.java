package io.shunt.decisionlog.spool;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.file.DurableFiles;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Spool} that appends to mapped files, and reuses them once they are released. A file that is synced leaves that pool.
 *
 * <p>Linux writes a file back 30 s after it was first changed, and the next store to each page can then wait for the disk. So
 * mapped files are replaced before that age. See journal/decisions/record-before-sending.md.
 */
public final class FileSpool implements Spool {
    static final int MAPPED_FILE_COUNT = 8;

    private static final Logger LOG = LoggerFactory.getLogger(FileSpool.class);
    private static final int MIN_FREE_FILE_COUNT = 2;
    private static final long REPLACEMENT_AGE_NANOS = SECONDS.toNanos(15);
    private static final long MAX_AGE_NANOS = SECONDS.toNanos(28);
    private static final long MAINTENANCE_INTERVAL_NANOS = SECONDS.toNanos(2);
    private static final long MARKER_INTERVAL_NANOS = SECONDS.toNanos(10);

    private interface FileTask {
        void run() throws IOException;
    }

    private record WrittenFile(long id, long byteCount) {}

    private final SpoolDirectory directory;
    private final EventLoop loop;
    private final BackgroundExecutor executor;
    private final Leftovers leftovers;
    /** The most recently used is first, because its pages are in the CPU's cache. */
    private final Deque<MappedFile> freeFiles = new ArrayDeque<>();
    /** Those that have frames, including the active one. */
    private final Map<Long, MappedFile> mappedFileById = new LinkedHashMap<>();

    private final Map<Long, Long> backlogBytesByFileId = new LinkedHashMap<>();
    private @Nullable MappedFile activeFile;
    private boolean isCreating;
    /** On a full disk, old files are the only place for frames. */
    private boolean hasCreationFailed;

    private boolean isClosed;
    private volatile long confirmedMillis;

    FileSpool(
            SpoolDirectory directory,
            EventLoop loop,
            BackgroundExecutor executor,
            Leftovers leftovers,
            Map<Long, Long> leftoverBytesByFileId) {
        this.directory = directory;
        this.loop = loop;
        this.executor = executor;
        this.leftovers = leftovers;
        confirmedMillis = leftovers.confirmedMillis();
        backlogBytesByFileId.putAll(leftoverBytesByFileId);
        for (int count = 0; count < MAPPED_FILE_COUNT; count++) {
            addFirstFile(directory.takeEmptyFileId());
        }
        loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
    }

    /** Creates a file in place of {@code emptyFileId}, or else uses that one. */
    private void addFirstFile(@Nullable Long emptyFileId) {
        try {
            try {
                freeFiles.add(createFile());
            } catch (IOException e) {
                recordCreationFailure(e);
                if (emptyFileId != null) {
                    Path file = directory.getPath(emptyFileId);
                    freeFiles.add(new MappedFile(emptyFileId, file, Files.size(file), loop.nanoTime() - MAX_AGE_NANOS));
                }
                return;
            }
            if (emptyFileId != null) {
                Files.delete(directory.getPath(emptyFileId));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open the decision spool", e);
        }
    }

    @Override
    public Leftovers getLeftovers() {
        return leftovers;
    }

    @Override
    public SpoolRun getRun() {
        return directory.run;
    }

    @Override
    public long getLeftoverBytes(long fileId) {
        return requireNonNull(backlogBytesByFileId.get(fileId));
    }

    @Override
    public long tryAppend(ByteString frame) {
        if (FrameCodec.HEADER_BYTES + frame.size() > directory.fileBytes || isFull() || isClosed) {
            return 0;
        }
        if (activeFile != null && isWritable(activeFile) && activeFile.tryAppend(frame)) {
            return activeFile.id;
        }
        activeFile = null;
        for (MappedFile file = freeFiles.peekFirst(); file != null && activeFile == null; file = findWritableFile()) {
            if (isWritable(file)) {
                freeFiles.remove(file);
                if (file.tryAppend(frame)) {
                    activeFile = file;
                    mappedFileById.put(file.id, file);
                } else {
                    deleteMappedFile(file);
                }
            }
        }
        replenishFiles();
        return activeFile == null ? 0 : activeFile.id;
    }

    private @Nullable MappedFile findWritableFile() {
        for (MappedFile file : freeFiles) {
            if (isWritable(file)) {
                return file;
            }
        }
        return null;
    }

    @Override
    public void closeActiveFile() {
        activeFile = null;
    }

    @Override
    public void writeFile(Supplier<List<ByteString>> encoder, Consumer<Long> onWritten, Consumer<Exception> onFailure) {
        if (isFull() || isClosed) {
            var refusal = new IOException(
                    isClosed
                            ? "the coordinator is stopping"
                            : "backlog_bytes=%d await a replica group, which is the limit of decision_log_mib"
                                    .formatted(directory.backlogBytes.get()));
            loop.execute(() -> onFailure.accept(refusal));
            return;
        }
        executor.submit(
                () -> writeFrames(encoder.get()),
                file -> {
                    addBacklog(file.id(), file.byteCount());
                    onWritten.accept(file.id());
                },
                onFailure);
    }

    private WrittenFile writeFrames(List<ByteString> frames) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(FrameCodec.countBytes(frames));
        var codec = new FrameCodec();
        frames.forEach(frame -> codec.writeFrame(frame, content));
        long id = directory.allocateFileId();
        try {
            Files.write(directory.getPath(id), content.array());
        } catch (IOException e) {
            Files.deleteIfExists(directory.getPath(id));
            throw e;
        }
        return new WrittenFile(id, content.capacity());
    }

    /** On a full disk a mapped file stays in the pool, because no other could replace it. */
    @Override
    public void syncFile(long fileId) {
        MappedFile file = hasCreationFailed && !isClosed ? null : mappedFileById.remove(fileId);
        if (file != null) {
            addBacklog(fileId, file.getUsedBytes());
            replenishFiles();
        }
        runInBackground("sync", () -> {
            if (file != null) {
                file.unmap();
            }
            try (FileChannel channel = FileChannel.open(directory.getPath(fileId), StandardOpenOption.WRITE)) {
                if (file != null) {
                    channel.truncate(file.getUsedBytes());
                }
                channel.force(true);
            }
            DurableFiles.sync(directory.getPath(fileId).resolveSibling("."));
        });
    }

    @Override
    public <T> void readFile(
            long fileId, Function<Content, T> decoder, Consumer<T> onRead, Consumer<Exception> onFailure) {
        MappedFile file = mappedFileById.get(fileId);
        // A crash leaves unused space in its files, and has a gap anyway.
        boolean hasUnknownSize =
                leftovers.loss() != Loss.NONE && leftovers.fileIds().contains(fileId);
        long expectedBytes = file != null ? file.getUsedBytes() : backlogBytesByFileId.getOrDefault(fileId, 0L);
        executor.submit(
                () -> {
                    List<ByteString> frames = SpoolDirectory.readFile(directory.getPath(fileId));
                    return decoder.apply(
                            new Content(frames, hasUnknownSize || FrameCodec.countBytes(frames) >= expectedBytes));
                },
                onRead,
                onFailure);
    }

    @Override
    public void releaseFile(long fileId) {
        MappedFile file = mappedFileById.remove(fileId);
        if (file == null) {
            directory.backlogBytes.addAndGet(-requireNonNull(backlogBytesByFileId.remove(fileId)));
            runInBackground("delete", () -> Files.deleteIfExists(directory.getPath(fileId)));
        } else if (isWritable(file) && file.tryClear()) {
            freeFiles.addFirst(file);
        } else {
            deleteMappedFile(file);
        }
    }

    @Override
    public void setConfirmedMillis(long newConfirmedMillis) {
        boolean isUrgent = confirmedMillis == 0 ? newConfirmedMillis != 0 : newConfirmedMillis < confirmedMillis;
        confirmedMillis = newConfirmedMillis;
        if (isUrgent) {
            // Otherwise the gap of a crash before the periodic save would have no start, or, after a backward
            // step of the clock, a start that is later than its records.
            runInBackground("mark", directory::saveConfirmedTime);
        }
    }

    long getConfirmedMillis() {
        return confirmedMillis;
    }

    @Override
    public boolean isOverloaded() {
        return directory.backlogBytes.get() > directory.maxBytes / 2 || findWritableFile() == null;
    }

    @Override
    public boolean isExhausted() {
        return isFull() || (hasCreationFailed && freeFiles.isEmpty());
    }

    @Override
    public void close(boolean awaitingGap, Runnable onClosed) {
        isClosed = true;
        Stream.concat(backlogBytesByFileId.keySet().stream(), mappedFileById.keySet().stream())
                .toList()
                .forEach(this::syncFile);
        long byteCount = backlogBytesByFileId.values().stream()
                .mapToLong(Long::longValue)
                .sum();
        runInBackground("close", () -> directory.recordClose(!awaitingGap, byteCount));
        executor.submit(() -> true, _ -> onClosed.run(), _ -> onClosed.run());
    }

    /** Frees the mappings of a spool that is discarded, once its event loop and its executor have stopped. */
    public void unmapFiles() {
        freeFiles.forEach(MappedFile::unmap);
        mappedFileById.values().forEach(MappedFile::unmap);
    }

    private boolean isFull() {
        return directory.backlogBytes.get() >= directory.maxBytes;
    }

    private boolean isWritable(MappedFile file) {
        return hasCreationFailed || loop.nanoTime() - file.createdNanos < MAX_AGE_NANOS;
    }

    private boolean isYoung(MappedFile file) {
        return loop.nanoTime() - file.createdNanos < REPLACEMENT_AGE_NANOS;
    }

    private void addBacklog(long fileId, long byteCount) {
        backlogBytesByFileId.put(fileId, byteCount);
        directory.backlogBytes.addAndGet(byteCount);
    }

    private void runMaintenance() {
        if (!isClosed) {
            loop.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
            startCreationIfNeeded();
        }
    }

    /** After a failure, only the maintenance tries again. */
    private void replenishFiles() {
        if (!hasCreationFailed) {
            startCreationIfNeeded();
        }
    }

    private void startCreationIfNeeded() {
        long youngCount = Stream.concat(freeFiles.stream(), mappedFileById.values().stream())
                .filter(this::isYoung)
                .count();
        if (isCreating || isClosed || (youngCount >= MAPPED_FILE_COUNT && freeFiles.size() >= MIN_FREE_FILE_COUNT)) {
            return;
        }
        isCreating = true;
        executor.submit(this::createFile, this::addCreatedFile, exception -> {
            isCreating = false;
            recordCreationFailure(exception);
        });
    }

    private void addCreatedFile(MappedFile file) {
        isCreating = false;
        hasCreationFailed = false;
        freeFiles.addFirst(file);
        for (MappedFile oldFile :
                freeFiles.stream().filter(free -> !isYoung(free)).toList()) {
            if (freeFiles.size() + mappedFileById.size() > MAPPED_FILE_COUNT) {
                freeFiles.remove(oldFile);
                deleteMappedFile(oldFile);
            }
        }
        startCreationIfNeeded();
    }

    private MappedFile createFile() throws IOException {
        long id = directory.allocateFileId();
        return MappedFile.create(id, directory.getPath(id), directory.fileBytes, loop.nanoTime());
    }

    private void recordCreationFailure(Exception exception) {
        if (!hasCreationFailed) {
            LOG.warn("Cannot create a file of the decision spool: {}", exception.toString());
        }
        hasCreationFailed = true;
    }

    private void deleteMappedFile(MappedFile file) {
        runInBackground("delete", () -> {
            file.unmap();
            Files.deleteIfExists(directory.getPath(file.id));
        });
    }

    void scheduleMarker() {
        loop.schedule(MARKER_INTERVAL_NANOS, () -> {
            runInBackground("mark", directory::saveConfirmedTime);
            scheduleMarker();
        });
    }

    private void runInBackground(String action, FileTask task) {
        executor.submit(
                () -> {
                    task.run();
                    return action;
                },
                _ -> {},
                exception -> LOG.warn("Cannot {} the decision spool: {}", action, exception.toString()));
    }
}
