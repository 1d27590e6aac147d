package io.shunt.storage;

import io.shunt.protocol.wire.StoreState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Two copies of a {@link StoreState}, overwritten one after the other. Power loss can tear at most one, and an overwrite
 * needs no free space, so a node with a full disk can still raise its watermark and then purge.
 */
final class StateFiles {
    static final int FORMAT_VERSION = 1;

    private static final List<String> FILE_NAMES = List.of("state-0", "state-1");
    private static final int PAGE_BYTES = 4096;
    private static final int MAX_FILE_BYTES = 1 << 20;

    private StateFiles() {}

    /** Returns the intact copies. */
    static List<StoreState> read(Disk disk) throws IOException {
        List<StoreState> copies = new ArrayList<>();
        for (String name :
                disk.listFiles().stream().filter(FILE_NAMES::contains).toList()) {
            byte[] data = disk.read(name, 0, MAX_FILE_BYTES);
            if (Blocks.findBlock(data, 0) == 0) {
                StoreState state = StoreState.parser()
                        .parseFrom(data, Blocks.HEADER_BYTES, Blocks.getLength(data, 0) - Blocks.HEADER_BYTES);
                if (state.getFormatVersion() != FORMAT_VERSION) {
                    throw new IOException("file %s has format_version=%d, expected %d"
                            .formatted(name, state.getFormatVersion(), FORMAT_VERSION));
                }
                copies.add(state);
            }
        }
        return copies;
    }

    static void write(Disk disk, StoreState state) throws IOException {
        byte[] block = Blocks.encode(state.toByteArray());
        byte[] pages = Arrays.copyOf(block, Math.ceilDiv(block.length, PAGE_BYTES) * PAGE_BYTES);
        for (String name : FILE_NAMES) {
            disk.write(name, 0, pages);
            disk.sync(name);
        }
    }
}
