package io.shunt.storage.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one file at a time. The whole pages of a large append bypass the page cache where the file system allows it,
 * because allocating those pages costs more than the rest of the write. See journal/decisions/roofline.md. Not thread-safe.
 */
public final class BulkFileWriter implements Closeable {
    /** Below this, the wait for the device costs more than the pages. */
    static final int MIN_DIRECT_BYTES = 64 << 10;

    private final Path file;
    private final FileChannel channel;
    private @Nullable FileChannel directChannel;

    public BulkFileWriter(Path file, OpenOption creation) throws IOException {
        this.file = file;
        this.channel = FileChannel.open(file, creation, WRITE);
    }

    /** Returns the channel for every operation but a large write. Its sync covers the direct writes too. */
    public FileChannel getChannel() {
        return channel;
    }

    /** Writes the remaining bytes of {@code content} at {@code position}. */
    public void write(ByteBuffer content, long position) throws IOException {
        long end = position + content.remaining();
        long next = position;
        // Pages within the file could be in a concurrent read, which would cache their old content.
        if (content.remaining() >= MIN_DIRECT_BYTES && position >= channel.size()) {
            next = writeUpTo(channel, content, next, Math.ceilDiv(position, Disk.PAGE_BYTES) * Disk.PAGE_BYTES);
            if (directChannel == null) {
                directChannel = DirectIo.openChannel(file, WRITE);
            }
            next = writeUpTo(directChannel, content, next, end / Disk.PAGE_BYTES * Disk.PAGE_BYTES);
        }
        writeUpTo(channel, content, next, end);
    }

    @Override
    public void close() throws IOException {
        try (channel;
                var _ = directChannel) {
            directChannel = null;
        }
    }

    private long writeUpTo(FileChannel target, ByteBuffer content, long start, long end) throws IOException {
        for (long position = start; position < end; ) {
            // The limit also bounds the native buffer that the JDK keeps for each writing thread.
            int length = (int) Math.min(DirectIo.BUFFER_BYTES, end - position);
            ByteBuffer part = content.slice(content.position(), length);
            int writtenLength = target.write(
                    target.equals(directChannel)
                            ? DirectIo.getBuffer().put(part).flip()
                            : part,
                    position);
            content.position(content.position() + writtenLength);
            position += writtenLength;
        }
        return end;
    }
}
