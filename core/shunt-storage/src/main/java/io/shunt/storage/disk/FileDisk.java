package io.shunt.storage.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.Objects.requireNonNull;

import io.shunt.storage.store.Blocks;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** A {@link Disk} in a directory of the file system. */
public final class FileDisk implements Disk {
    /** A commit writes to a segment and to the journal. */
    private static final int MAX_OPEN_FILE_COUNT = 2;

    private static final int PREFETCH_THREAD_COUNT = 8;
    private static final ExecutorService PREFETCH_EXECUTOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("scan-prefetch-", 0).factory());

    private final Path directory;
    /** In order of last use. */
    private final SequencedMap<String, BulkFileWriter> writerByName = new LinkedHashMap<>();
    /** The open files whose directory entry is known to be durable. */
    private final Set<String> syncedNames = new HashSet<>();

    /** Creates {@code directory} if it is missing. */
    public FileDisk(Path directory) throws IOException {
        this.directory = Files.createDirectories(directory.toAbsolutePath());
        syncDirectory(requireNonNull(this.directory.getParent()));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
            byte[] content = new byte[Math.clamp(file.length() - offset, 0, length)];
            file.seek(offset);
            file.readFully(content);
            return content;
        }
    }

    /** Filling the page cache costs as much as filtering the rows, so a large range that it lacks bypasses it. */
    @Override
    public int readInto(String name, int offset, int length, byte[] buffer) throws IOException {
        try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
            int readLength = Math.clamp(file.length() - offset, 0, length);
            if (readLength < BulkFileWriter.MIN_DIRECT_BYTES || isCached(file.getChannel(), offset, readLength)) {
                file.seek(offset);
                file.readFully(buffer, 0, readLength);
            } else {
                readDirect(name, offset, readLength, buffer);
            }
            return readLength;
        }
    }

    /** Reads the ranges in parallel, unless the page cache has the first one. */
    @Override
    public Map<Range, byte[]> tryReadRanges(List<Range> ranges) {
        if (ranges.size() < PREFETCH_THREAD_COUNT || isCached(ranges.getFirst())) {
            return Disk.super.tryReadRanges(ranges);
        }
        List<CompletableFuture<Map<Range, byte[]>>> parts = new ArrayList<>();
        int partSize = Math.ceilDiv(ranges.size(), PREFETCH_THREAD_COUNT);
        for (int start = 0; start < ranges.size(); start += partSize) {
            List<Range> part = ranges.subList(start, Math.min(ranges.size(), start + partSize));
            parts.add(CompletableFuture.supplyAsync(() -> Disk.super.tryReadRanges(part), PREFETCH_EXECUTOR));
        }
        Map<Range, byte[]> contentByRange = new HashMap<>();
        parts.forEach(part -> contentByRange.putAll(part.join()));
        return contentByRange;
    }

    private boolean isCached(Range range) {
        try (FileChannel channel = FileChannel.open(directory.resolve(range.name()), READ)) {
            return isCached(channel, range.offset(), range.length());
        } catch (IOException _) {
            // The read that follows reports it.
            return true;
        }
    }

    private static boolean isCached(FileChannel channel, int offset, int length) {
        try (Arena arena = Arena.ofConfined()) {
            return channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena)
                    .isLoaded();
        } catch (IOException _) {
            // The file system cannot map files. The read reports any other failure.
            return true;
        }
    }

    @Override
    public int readUncachedInto(String name, int offset, int length, byte[] buffer) throws IOException {
        int readLength = Math.clamp((long) getLength(name) - offset, 0, length);
        readDirect(name, offset, readLength, buffer);
        return readLength;
    }

    private void readDirect(String name, int offset, int length, byte[] target) throws IOException {
        try (FileChannel channel = DirectIo.openChannel(directory.resolve(name), READ)) {
            for (int copiedLength = 0; copiedLength < length; ) {
                int position = offset + copiedLength;
                int skippedLength = position % PAGE_BYTES;
                ByteBuffer buffer = DirectIo.getBuffer();
                buffer.limit(Math.min(buffer.capacity(), Blocks.alignToPage(skippedLength + length - copiedLength)));
                int readLength =
                        Math.min(channel.read(buffer, position - skippedLength) - skippedLength, length - copiedLength);
                if (readLength <= 0) {
                    throw new EOFException("file %s ends at offset=%d".formatted(name, position));
                }
                buffer.get(skippedLength, target, copiedLength, readLength);
                copiedLength += readLength;
            }
        }
    }

    @Override
    public long getUsableBytes() throws IOException {
        return directory.toFile().getUsableSpace();
    }

    @Override
    public int getLength(String name) throws IOException {
        return Math.toIntExact(Files.size(directory.resolve(name)));
    }

    @Override
    public void write(String name, int offset, byte[] content) throws IOException {
        openFile(name).write(content, offset);
    }

    @Override
    public void sync(String name) throws IOException {
        openFile(name).getChannel().force(false);
        if (!syncedNames.contains(name)) {
            syncDirectory(directory);
            syncedNames.add(name);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        closeFile(name);
        Files.deleteIfExists(directory.resolve(name));
    }

    private BulkFileWriter openFile(String name) throws IOException {
        BulkFileWriter writer = writerByName.get(name);
        if (writer == null) {
            if (writerByName.size() == MAX_OPEN_FILE_COUNT) {
                closeFile(writerByName.firstEntry().getKey());
            }
            writer = new BulkFileWriter(directory.resolve(name));
        }
        writerByName.putLast(name, writer);
        return writer;
    }

    private void closeFile(String name) throws IOException {
        syncedNames.remove(name);
        BulkFileWriter writer = writerByName.remove(name);
        if (writer != null) {
            writer.close();
        }
    }

    private static void syncDirectory(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }
}
