package io.shunt.storage.store;

import io.shunt.protocol.wire.StoreState;
import io.shunt.storage.disk.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Two copies of a {@link StoreState}, overwritten one after the other. Power loss can tear at most one, and an overwrite
 * needs no free space, so a node with a full disk can still raise its watermark and then purge.
 */
public final class StateFiles {
    /** That of a catalog replica, and of an intake node until cluster version 6. */
    public static final int ROW_FORMAT_VERSION = 3;
    /** Tables may have columns, which 0.4.0 would skip. */
    public static final int FORMAT_VERSION = 4;

    private static final Logger LOG = LoggerFactory.getLogger(StateFiles.class);
    static final List<String> FILE_NAMES = List.of("state-0", "state-1");
    private static final int MAX_FILE_BYTES = 1 << 20;
    /** No protobuf message starts with this byte, whose wire type is invalid. */
    private static final byte GZIP_FIRST_BYTE = (byte) GZIPInputStream.GZIP_MAGIC;

    private final Disk disk;
    /** The copy to overwrite first. The other one is intact and synced, if any is. */
    private int nextIndex;

    public StateFiles(Disk disk) {
        this.disk = disk;
    }

    /** Returns the intact copies. A read error counts as damage only if the other copy is intact. */
    public List<StoreState> read() throws IOException {
        List<StoreState> copies = new ArrayList<>();
        IOException readFailure = null;
        for (String name :
                disk.listFiles().stream().filter(FILE_NAMES::contains).toList()) {
            byte[] data;
            try {
                data = disk.read(name, 0, MAX_FILE_BYTES);
            } catch (IOException exception) {
                readFailure =
                        new IOException("cannot read file %s: %s".formatted(name, exception.getMessage()), exception);
                continue;
            }
            if (Blocks.findBlock(data, 0) == 0) {
                StoreState state = parseState(Arrays.copyOfRange(data, Blocks.HEADER_BYTES, Blocks.getLength(data, 0)));
                if (state.getFormatVersion() > FORMAT_VERSION) {
                    throw new IOException("file %s has format_version=%d, expected at most %d"
                            .formatted(name, state.getFormatVersion(), FORMAT_VERSION));
                }
                disk.sync(name);
                copies.add(state);
                nextIndex = 1 - FILE_NAMES.indexOf(name);
            }
        }
        if (readFailure != null) {
            if (copies.isEmpty()) {
                throw readFailure;
            }
            LOG.error("Using the other copy of the state", readFailure);
        }
        return copies;
    }

    public void write(StoreState state) throws IOException {
        byte[] content = state.toByteArray();
        for (int count = 0; count < FILE_NAMES.size(); count++) {
            writeCopy(FILE_NAMES.get(nextIndex), content);
            disk.sync(FILE_NAMES.get(nextIndex));
            nextIndex = 1 - nextIndex;
        }
    }

    /** Compresses a state that has outgrown its file on a full disk, as it can at an upgrade. */
    private void writeCopy(String name, byte[] content) throws IOException {
        byte[] pages = encodePages(content);
        try {
            disk.write(name, 0, pages);
        } catch (IOException exception) {
            byte[] compressedPages = encodePages(compressContent(content));
            if (compressedPages.length >= pages.length) {
                throw exception;
            }
            disk.write(name, 0, compressedPages);
        }
    }

    private static byte[] encodePages(byte[] content) {
        byte[] block = Blocks.encode(content);
        return Arrays.copyOf(block, Blocks.alignToPage(block.length));
    }

    private static byte[] compressContent(byte[] content) throws IOException {
        var buffer = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(buffer)) {
            output.write(content);
        }
        return buffer.toByteArray();
    }

    private static StoreState parseState(byte[] content) throws IOException {
        if (content.length == 0 || content[0] != GZIP_FIRST_BYTE) {
            return StoreState.parseFrom(content);
        }
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(content))) {
            return StoreState.parseFrom(input);
        }
    }
}
