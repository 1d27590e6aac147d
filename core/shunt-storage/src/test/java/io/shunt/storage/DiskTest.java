package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.storage.disk.Disk;
import io.shunt.storage.disk.FileDisk;
import io.shunt.storage.disk.MemoryDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void readsBackWhatWasWrittenAcrossFiles(boolean inMemory) throws IOException {
        Disk disk = inMemory ? new MemoryDisk() : new FileDisk(directory.resolve("data/scans"));
        byte[] content = new byte[700_000];
        new SplittableRandom(1).nextBytes(content);

        disk.write("b", 0, Arrays.copyOf(content, 10));
        disk.write("a", 0, new byte[] {1});
        disk.sync("b");
        disk.write("b", 10, Arrays.copyOfRange(content, 10, content.length));
        disk.sync("b");

        assertThat(disk.listFiles()).containsExactly("a", "b");
        assertThat(disk.read("b", 0, content.length)).isEqualTo(content);
        assertThat(disk.read("b", content.length, 1 << 20)).isEmpty();
        assertThat(disk.readUncached("b", 1 << 20)).isEqualTo(content);
        assertThat(disk.readUncached("b", 10)).isEqualTo(Arrays.copyOf(content, 10));
        assertThat(disk.getLength("b")).isEqualTo(content.length);
        assertThat(disk.read("a", 1_000, 10)).isEmpty();
        disk.delete("b");
        disk.delete("b");
        assertThatThrownBy(() -> disk.read("b", 0, 1)).isInstanceOf(IOException.class);
    }

    @Test
    void readsBackLargeAndSmallAppendsAtAnyAlignment() throws IOException {
        var disk = new FileDisk(directory);
        var random = new SplittableRandom(1);
        var expected = new ByteArrayOutputStream();
        for (int length : new int[] {128 << 10, 70_001, 1_500_000, 10, 300_000, 65_536, 4_096, 900_000}) {
            byte[] content = new byte[length];
            random.nextBytes(content);

            disk.write("a", expected.size(), content);
            disk.sync("a");

            expected.write(content);
            assertThat(Arrays.mismatch(disk.read("a", 0, expected.size()), expected.toByteArray()))
                    .isEqualTo(-1);
        }
    }

    /** The file's pages were written past the page cache, so the first read of each range is direct too. */
    @Test
    void readsUnalignedRangesIntoABufferWhetherOrNotTheyAreCached() throws IOException {
        var disk = new FileDisk(directory);
        byte[] content = new byte[3_000_001];
        new SplittableRandom(1).nextBytes(content);
        disk.write("a", 0, content);
        byte[] buffer = new byte[1_500_000];
        for (int pass = 0; pass < 2; pass++) {
            for (int offset : new int[] {0, 4_095, 1_234_567, 2_000_000, 2_999_990, 4_000_000}) {
                int expectedLength = Math.clamp(content.length - offset, 0, buffer.length);

                assertThat(disk.readInto("a", offset, buffer.length, buffer)).isEqualTo(expectedLength);
                int start = Math.min(offset, content.length);
                assertThat(Arrays.mismatch(buffer, 0, expectedLength, content, start, start + expectedLength))
                        .isEqualTo(-1);
            }
            disk.read("a", 0, content.length);
        }
    }

    @Test
    void copyOfAMemoryDiskIsDurableAndIndependent() throws IOException {
        for (int seed = 0; seed < 10; seed++) {
            var disk = new MemoryDisk();
            disk.write("synced", 0, new byte[] {1, 2});
            disk.sync("synced");
            disk.write("synced", 2, new byte[] {3});
            disk.write("unsynced", 0, new byte[] {1});
            MemoryDisk copy = disk.copy();

            disk.write("synced", 0, new byte[] {9});
            disk.losePower(new SplittableRandom(seed));
            copy.losePower(new SplittableRandom(seed));

            assertThat(copy.read("synced", 0, 10)).containsExactly(1, 2, 3);
            assertThat(copy.read("unsynced", 0, 10)).containsExactly(1);
        }
    }

    @Test
    void powerLossCanDamageSyncedBytesOnlyInAPageThatWasWrittenAgain() throws IOException {
        byte[] content = new byte[Disk.PAGE_BYTES + 1];
        Arrays.fill(content, (byte) 7);
        Set<Byte> lastSyncedBytes = new HashSet<>();
        Set<List<String>> listings = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            var disk = new MemoryDisk();
            disk.write("synced", 0, content);
            disk.sync("synced");
            disk.write("synced", content.length, new byte[] {3});
            disk.write("unsynced", 0, new byte[] {1});

            disk.losePower(new SplittableRandom(seed));

            assertThat(disk.read("synced", 0, Disk.PAGE_BYTES)).containsOnly(7);
            lastSyncedBytes.add(disk.read("synced", Disk.PAGE_BYTES, 1)[0]);
            listings.add(disk.listFiles());
        }

        assertThat(lastSyncedBytes).contains((byte) 0, (byte) 7).hasSizeGreaterThan(2);
        assertThat(listings).containsOnly(List.of("synced"), List.of("synced", "unsynced"));
    }

    @Test
    void readsManyRangesAndOmitsThoseOfAMissingFile(@TempDir Path rangeDirectory) throws IOException {
        var disk = new FileDisk(rangeDirectory);
        byte[] content = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(content);
        // A write of this size bypasses the page cache, so the first reads are parallel.
        disk.write("table", 0, content);
        List<Disk.Range> ranges = IntStream.range(0, 21)
                .mapToObj(index -> new Disk.Range(index == 5 ? "missing" : "table", index * 40_000, 100))
                .toList();

        for (int count = 0; count < 2; count++) {
            assertThat(disk.tryReadRanges(ranges))
                    .hasSize(20)
                    .allSatisfy((range, bytes) -> assertThat(bytes)
                            .isEqualTo(Arrays.copyOfRange(content, range.offset(), range.offset() + 100)));
        }
    }
}
