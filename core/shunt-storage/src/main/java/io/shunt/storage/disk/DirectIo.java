package io.shunt.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File access that bypasses the page cache. Offsets and lengths must be multiples of {@link Disk#PAGE_BYTES}. */
final class DirectIo {
    static final int BUFFER_BYTES = 640 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(DirectIo.class);
    /** Each file is tried again, and would repeat the message. */
    private static final AtomicBoolean FALLBACK_LOGGED = new AtomicBoolean();

    /** The JDK would allocate an aligned buffer for most calls, and leave it to the collector. */
    private static final ThreadLocal<ByteBuffer> BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(BUFFER_BYTES + Disk.PAGE_BYTES).alignedSlice(Disk.PAGE_BYTES));

    /** Finding a file's store parses the mount table, which takes too long for each read. */
    private static final Map<Path, Long> BLOCK_SIZE_BY_DIRECTORY = new ConcurrentHashMap<>();

    private DirectIo() {}

    private static long getBlockSize(Path file) throws IOException {
        Path directory = file.resolveSibling("");
        Long blockSize = BLOCK_SIZE_BY_DIRECTORY.get(directory);
        if (blockSize == null) {
            blockSize = Files.getFileStore(file).getBlockSize();
            BLOCK_SIZE_BY_DIRECTORY.put(directory, blockSize);
        }
        return blockSize;
    }

    /** Returns the calling thread's aligned buffer, cleared. */
    static ByteBuffer getBuffer() {
        return BUFFER.get().clear();
    }

    /** Opens an existing file. The channel uses the page cache if the file system cannot transfer single pages. */
    static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
        Set<OpenOption> directOptions = new HashSet<>(List.of(options));
        try {
            // The option is specific to OpenJDK, and javac's warning about its class cannot be suppressed.
            directOptions.add((OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null));
            long blockSize = getBlockSize(file);
            if (blockSize > Disk.PAGE_BYTES) {
                throw new IOException("block_size=%d, expected at most %d".formatted(blockSize, Disk.PAGE_BYTES));
            }
            return FileChannel.open(file, directOptions);
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
            FileChannel channel = FileChannel.open(file, options);
            if (!FALLBACK_LOGGED.getAndSet(true)) {
                LOG.info("Direct I/O to file={} is unavailable, so it uses the page cache: {}", file, e.toString());
            }
            return channel;
        }
    }
}
