package io.shunt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import io.shunt.protocol.wire.ByteRanges;
import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.FileDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ScrubberTest {
    private static final SegmentFile FILE = SegmentFile.ofSegment(1);
    private static final int BLOCK_BYTES = 30_001;
    private static final int BLOCK_COUNT = 40;

    @TempDir
    private Path directory;

    @Test
    void allocatesASmallPartOfALargeFile() throws IOException {
        byte[] content = encodeBlocks(400, BLOCK_BYTES);
        Disk disk = writeFile(content);
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        verifyRanges(disk, 0, BLOCK_BYTES);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(verifyRanges(disk, 0, content.length)).isEqualTo(content.length);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(content.length / 4);
    }

    @Test
    void acceptsBlocksThatExceedTheBuffer() throws IOException {
        byte[] content = encodeBlocks(2, 2 * Scrubber.BUFFER_BYTES + 1);

        assertThat(verifyRanges(writeFile(content), 0, content.length)).isEqualTo(content.length);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, Scrubber.BUFFER_BYTES - 1, Scrubber.BUFFER_BYTES, BLOCK_COUNT * BLOCK_BYTES - 1})
    void reportsDamageUnlessItIsInAKnownGap(int damagedOffset) throws IOException {
        byte[] content = encodeBlocks(BLOCK_COUNT, BLOCK_BYTES);
        content[damagedOffset] ^= 1;
        Disk disk = writeFile(content);
        int blockOffset = damagedOffset - damagedOffset % BLOCK_BYTES;

        assertThatIOException()
                .isThrownBy(() -> verifyRanges(disk, 0, content.length))
                .withMessage("no intact block at offset=" + blockOffset);
        assertThat(verifyRanges(disk, 0, blockOffset, blockOffset + BLOCK_BYTES, content.length))
                .isEqualTo(content.length - BLOCK_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, BLOCK_BYTES, BLOCK_COUNT * BLOCK_BYTES})
    void reportsATruncatedFile(int lostBytes) throws IOException {
        byte[] content = encodeBlocks(BLOCK_COUNT, BLOCK_BYTES);
        Disk disk = writeFile(Arrays.copyOf(content, content.length - lostBytes));

        assertThatIOException().isThrownBy(() -> verifyRanges(disk, 0, content.length));
    }

    private static byte[] encodeBlocks(int blockCount, int blockBytes) {
        var output = new ByteArrayOutputStream();
        for (int index = 0; index < blockCount; index++) {
            output.writeBytes(Blocks.encode(new byte[blockBytes - Blocks.HEADER_BYTES]));
        }
        return output.toByteArray();
    }

    private Disk writeFile(byte[] content) throws IOException {
        Files.write(directory.resolve(FILE.formatName()), content);
        return new FileDisk(directory);
    }

    private static int verifyRanges(Disk disk, Integer... offsets) throws IOException {
        return Scrubber.verifyFile(
                disk,
                FILE,
                ByteRanges.newBuilder().addAllOffsets(List.of(offsets)).build());
    }
}
