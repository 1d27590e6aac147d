package io.shunt.storage.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one file at a time. The whole pages of a large append bypass the page cache where the file system allows it,
 * because allocating those pages costs more than the rest of the write. See journal/decisions/roofline.md. Not thread-safe.
 */
final class BulkFileWriter implements Closeable {
    /** Below this, the wait for the device costs more than the pages. */
    static final int MIN_DIRECT_BYTES = 64 << 10;

    private final Path file;
    private final RandomAccessFile output;
    private final FileChannel channel;
    private @Nullable FileChannel directChannel;

    /** Creates {@code file} if it is missing. */
    BulkFileWriter(Path file) throws IOException {
        this.file = file;
        this.output = new RandomAccessFile(file.toFile(), "rw");
        this.channel = output.getChannel();
    }

    /** Returns a channel whose sync covers the direct writes too. */
    FileChannel getChannel() {
        return channel;
    }

    void write(byte[] content, long position) throws IOException {
        int offset = 0;
        // Pages within the file could be in a concurrent read, which would cache their old content.
        if (content.length >= MIN_DIRECT_BYTES && position >= channel.size()) {
            int pagesOffset = Math.floorMod(-position, Disk.PAGE_BYTES);
            offset = content.length - Math.floorMod(position + content.length, Disk.PAGE_BYTES);
            writeCached(content, 0, pagesOffset, position);
            writeDirect(content, pagesOffset, offset, position);
        }
        writeCached(content, offset, content.length, position);
    }

    @Override
    public void close() throws IOException {
        try (output;
                var _ = directChannel) {
            directChannel = null;
        }
    }

    /** A channel runs far more code for a small write, which is slow with cold caches. {@code position} is that of offset 0. */
    private void writeCached(byte[] content, int startOffset, int endOffset, long position) throws IOException {
        output.seek(position + startOffset);
        // The limit bounds the native buffer that the JDK allocates for the call.
        for (int offset = startOffset; offset < endOffset; offset += MIN_DIRECT_BYTES) {
            output.write(content, offset, Math.min(MIN_DIRECT_BYTES, endOffset - offset));
        }
    }

    private void writeDirect(byte[] content, int startOffset, int endOffset, long position) throws IOException {
        if (directChannel == null) {
            directChannel = DirectIo.openChannel(file, WRITE);
        }
        for (int offset = startOffset; offset < endOffset; ) {
            int length = Math.min(DirectIo.BUFFER_BYTES, endOffset - offset);
            offset += directChannel.write(
                    DirectIo.getBuffer().put(content, offset, length).flip(), position + offset);
        }
    }
}
