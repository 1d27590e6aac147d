package io.shunt.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes to one file at a time. The whole pages of a large append bypass the page cache where the file system allows it,
 * because allocating those pages costs more than the rest of the write. See journal/roofline.md. Not thread-safe.
 */
public final class BulkFileWriter implements Closeable {
    /** Below this, the wait for the device costs more than the pages. */
    static final int MIN_DIRECT_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(BulkFileWriter.class);
    /** Each new file tries direct writes again, and would repeat the message. */
    private static final AtomicBoolean FALLBACK_LOGGED = new AtomicBoolean();

    private static final int PAGE_BYTES = 4 << 10;
    /** Also bounds the native buffer that the JDK keeps for each writing thread. */
    private static final int MAX_WRITE_BYTES = 640 << 10;

    /** The JDK would allocate an aligned buffer for most direct writes, and leave it to the collector. */
    private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(MAX_WRITE_BYTES + PAGE_BYTES).alignedSlice(PAGE_BYTES));

    private final Path file;
    private final FileChannel channel;
    private @Nullable FileChannel directChannel;
    private boolean supportsDirectWrites = true;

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
        if (supportsDirectWrites && content.remaining() >= MIN_DIRECT_BYTES && position >= channel.size()) {
            next = writeUpTo(channel, content, next, Math.ceilDiv(position, PAGE_BYTES) * PAGE_BYTES);
            int contentOffset = content.position();
            try {
                if (directChannel == null) {
                    directChannel = FileChannel.open(file, WRITE, getDirectOption());
                }
                next = writeUpTo(directChannel, content, next, end / PAGE_BYTES * PAGE_BYTES);
            } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
                // A file system with blocks larger than a page accepts the open, and refuses the write.
                // If the device is full or has failed, the buffered write or its sync reports that.
                if (!FALLBACK_LOGGED.getAndSet(true)) {
                    LOG.info("A direct write to file={} failed, so it uses the page cache: {}", file, e.toString());
                }
                supportsDirectWrites = false;
                content.position(contentOffset);
            }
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

    /** The option is specific to OpenJDK, and javac's warning about its class cannot be suppressed. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    private long writeUpTo(FileChannel target, ByteBuffer content, long start, long end) throws IOException {
        for (long position = start; position < end; ) {
            int length = (int) Math.min(MAX_WRITE_BYTES, end - position);
            ByteBuffer part = content.slice(content.position(), length);
            int writtenLength = target.write(
                    target.equals(directChannel)
                            ? ALIGNED_BUFFER.get().clear().put(part).flip()
                            : part,
                    position);
            content.position(content.position() + writtenLength);
            position += writtenLength;
        }
        return end;
    }
}
