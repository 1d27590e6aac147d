package io.shunt.decisionlog.spool;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file of a {@link FileSpool} that takes appends. Only they touch the mapping from Java, where a page fault that waits for the
 * disk would also block every safepoint. One thread at a time may use it.
 */
final class MappedFile {
    final long id;
    final long createdNanos;

    private final Arena arena = Arena.ofShared();
    private final ByteBuffer mapping;
    private FrameCodec codec = new FrameCodec();
    private int usedBytes;
    private boolean isFaulty;

    MappedFile(long id, Path file, long byteCount, long createdNanos) throws IOException {
        this.id = id;
        this.createdNanos = createdNanos;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena)
                    .asByteBuffer();
        }
    }

    /** Creates a file whose pages are all allocated, dirty and writable, so that an append causes no page fault. */
    static MappedFile create(long id, Path file, int byteCount, long nowNanos) throws IOException {
        Files.createFile(file);
        MappedFile mappedFile = null;
        try (FileChannel zeros = FileChannel.open(Path.of("/dev/zero"))) {
            mappedFile = new MappedFile(id, file, byteCount, nowNanos);
            // The page faults happen in a system call, where a full disk is an error instead of SIGBUS.
            for (ByteBuffer pages = mappedFile.mapping.duplicate(); pages.hasRemaining(); ) {
                zeros.read(pages);
            }
            return mappedFile;
        } catch (IOException e) {
            if (mappedFile != null) {
                mappedFile.unmap();
            }
            Files.delete(file);
            throw new IOException("cannot allocate byte_count=%d in %s".formatted(byteCount, file), e);
        }
    }

    /** Returns false if {@code frame} does not fit, or the kernel refuses a page. */
    boolean tryAppend(ByteString frame) {
        if (isFaulty || mapping.remaining() < FrameCodec.HEADER_BYTES + frame.size()) {
            return false;
        }
        try {
            codec.writeFrame(frame, mapping);
            raisePendingFault();
        } catch (InternalError _) {
            isFaulty = true;
            return false;
        }
        usedBytes = mapping.position();
        return true;
    }

    /** Discards the frames, and returns whether the file can be used again. */
    boolean tryClear() {
        try {
            mapping.clear().putLong(0, 0);
            raisePendingFault();
        } catch (InternalError _) {
            isFaulty = true;
        }
        codec = new FrameCodec();
        usedBytes = 0;
        return !isFaulty;
    }

    /** A truncated file or a full copy-on-write file system raises SIGBUS, which HotSpot throws only on the next call into the VM. */
    private void raisePendingFault() {
        var _ = Thread.holdsLock(this);
    }

    int getUsedBytes() {
        return usedBytes;
    }

    void unmap() {
        arena.close();
    }
}
