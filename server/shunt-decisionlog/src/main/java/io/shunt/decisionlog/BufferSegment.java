package io.shunt.decisionlog;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * One mapped file of a {@link RecordBuffer}. Only appends touch the mapping from Java, where a page fault that waits for
 * the disk would also block every safepoint. One thread at a time may use it.
 */
final class BufferSegment implements Closeable {
    private static final String SUFFIX = ".frames1";

    interface FrameConsumer {
        void accept(Frame frame) throws IOException;
    }

    private final Path file;
    private final FileChannel channel;
    private final Arena arena = Arena.ofShared();
    private final ByteBuffer mapping;
    private final long createdNanos;
    private FrameCodec codec = new FrameCodec();
    private int usedBytes;
    private long firstMillis;
    private boolean isFaulty;

    BufferSegment(Path file, long byteCount, long createdNanos) throws IOException {
        this.file = file;
        this.createdNanos = createdNanos;
        channel = FileChannel.open(file, READ, WRITE);
        try {
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena)
                    .asByteBuffer();
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Creates a segment whose pages are all allocated, dirty and writable, so that an append causes no page fault. */
    static BufferSegment create(Path directory, int byteCount, long nowNanos) throws IOException {
        Path file = Files.createFile(Files.createDirectories(directory).resolve(UUID.randomUUID() + SUFFIX));
        BufferSegment segment = null;
        try (FileChannel zeros = FileChannel.open(Path.of("/dev/zero"))) {
            segment = new BufferSegment(file, byteCount, nowNanos);
            // The page faults happen in a system call, where a full disk is an error instead of SIGBUS.
            for (ByteBuffer pages = segment.mapping.duplicate(); pages.hasRemaining(); ) {
                zeros.read(pages);
            }
            return segment;
        } catch (IOException e) {
            try (var _ = segment) {
                Files.delete(file);
            }
            throw new IOException("cannot allocate byte_count=%d in %s".formatted(byteCount, directory), e);
        }
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.isDirectory(directory) ? Files.list(directory) : Stream.empty()) {
            return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
        }
    }

    /** Passes the intact frames of a segment's file to {@code consumer}, and returns their size. */
    static int readFrames(FileChannel channel, FrameConsumer consumer) throws IOException {
        var input = new BufferedInputStream(Channels.newInputStream(channel.position(0)), 32 << 10);
        var codec = new FrameCodec();
        long segmentBytes = channel.size();
        int byteCount = 0;
        for (Frame frame = codec.readFrame(input, segmentBytes);
                frame != null;
                frame = codec.readFrame(input, segmentBytes)) {
            byteCount += FrameCodec.HEADER_BYTES + frame.lines().remaining();
            consumer.accept(frame);
        }
        return byteCount;
    }

    /** Returns false if frames that this process has appended are missing or damaged. */
    boolean readFrames(FrameConsumer consumer) throws IOException {
        return readFrames(channel, consumer) >= usedBytes;
    }

    /** Returns false if {@code frame} does not fit, or the kernel refuses a page. */
    boolean tryAppend(Frame frame) {
        if (isFaulty
                || mapping.remaining() < FrameCodec.HEADER_BYTES + frame.lines().remaining()) {
            return false;
        }
        try {
            codec.writeFrame(frame, mapping);
            // A truncated file or a full copy-on-write file system raises SIGBUS, which HotSpot throws only on the next
            // call into the VM.
            var _ = Thread.holdsLock(this);
        } catch (InternalError _) {
            isFaulty = true;
            return false;
        }
        firstMillis = usedBytes == 0 ? frame.atMillis() : Math.min(firstMillis, frame.atMillis());
        usedBytes = mapping.position();
        return true;
    }

    /** Discards the frames. */
    void clear() {
        try {
            channel.write(ByteBuffer.allocate(FrameCodec.HEADER_BYTES), 0);
        } catch (IOException _) {
            isFaulty = true;
        }
        mapping.clear();
        codec = new FrameCodec();
        usedBytes = 0;
    }

    int getUsedBytes() {
        return usedBytes;
    }

    /** Returns the earliest time of the frames that this process has appended. */
    long getFirstMillis() {
        return firstMillis;
    }

    long getCreatedNanos() {
        return createdNanos;
    }

    boolean isFaulty() {
        return isFaulty;
    }

    void delete() throws IOException {
        close();
        Files.deleteIfExists(file);
    }

    @Override
    public void close() throws IOException {
        arena.close();
        channel.close();
    }
}
