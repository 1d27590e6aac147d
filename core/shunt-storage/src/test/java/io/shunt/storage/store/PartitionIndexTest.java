package io.shunt.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.DecisionBatch;
import io.shunt.protocol.wire.FeedFilter;
import io.shunt.storage.disk.MemoryDisk;
import io.shunt.storage.row.DecisionRows;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionIndexTest {
    /** The last two have the same low bits, and a negative entry. */
    private static final int[] GROUP_IDS = {0, 7, 0xFFFF, 0x1FFFF};

    private final Random random = new Random(1);
    private final MemoryDisk disk = new MemoryDisk();
    private final BlockReader blocks = new BlockReader(disk);

    @ParameterizedTest
    @CsvSource({"2,1000000", "3,1000000", "48,1000000", "48,5000", "256,1000000"})
    void everyPartitionGetsTheRowsOfAFullRead(int partitionCount, long maxBytes) throws IOException {
        var index = new PartitionIndex(maxBytes);
        for (Segment segment : List.of(writeSegment(1, true), writeSegment(2, true))) {
            for (int partition = 0; partition < partitionCount; partition++) {
                FeedFilter filter = createFilter(partition, partitionCount);
                for (Extent extent : segment.extents.getExtents()) {
                    List<ByteString> expected = new ArrayList<>();
                    List<ByteString> actual = new ArrayList<>();

                    blocks.readRows(
                            segment, extent.startOffset, extent.endOffset, createCollector(extent, filter, expected));
                    index.readRows(blocks, segment, extent, filter, createCollector(extent, filter, actual));

                    assertThat(actual).isEqualTo(expected);
                }
                assertThat(index.getSizeBytes()).isBetween(1L, maxBytes);
            }
        }
    }

    @Test
    void allPartitionsTogetherReadABlockOnlyAFewTimes() throws IOException {
        Segment segment = writeSegment(1, false);
        var index = new PartitionIndex(PartitionIndex.DEFAULT_MAX_BYTES);
        long readBytes = 0;

        for (int partition = 0; partition < 48; partition++) {
            for (Extent extent : segment.extents.getDecisionExtents(7)) {
                readBytes += index.readRows(blocks, segment, extent, createFilter(partition, 48), (_, _) -> {});
            }
        }

        assertThat(readBytes).isBetween(1L, 4L * segment.length);
    }

    private static FeedFilter createFilter(int partitionIndex, int partitionCount) {
        return FeedFilter.newBuilder()
                .setPartitionIndex(partitionIndex)
                .setPartitionCount(partitionCount)
                .build();
    }

    private static BlockReader.Visitor createCollector(Extent extent, FeedFilter filter, List<ByteString> batches) {
        return (rows, offset) -> {
            ByteString batch = DecisionRows.selectPartition(rows, offset, filter);
            if (Rows.getGroupId(rows, offset) == extent.groupId && !batch.isEmpty()) {
                batches.add(ByteString.copyFrom(batch.toByteArray()));
            }
        };
    }

    /** With {@code hasAllKinds}, some rows have a gap, or the key of release 0.5.0. */
    private Segment writeSegment(int id, boolean hasAllKinds) throws IOException {
        var output = new ByteArrayOutputStream();
        for (int commit = 0; commit < 60; commit++) {
            var rows = new RowBuffer();
            for (int count = random.nextInt(1, 5); count > 0; count--) {
                DecisionBatch.Builder batch = DecisionBatch.newBuilder().setCoordinator("c".repeat(1_000));
                random.longs(random.nextInt(1, 3))
                        .forEach(queryId -> batch.addQueriesBuilder().setQueryId(queryId));
                int kind = hasAllKinds ? random.nextInt(30) : -1;
                if (kind == 0 || kind == 1) {
                    batch.addGapsBuilder().setReason("lost");
                }
                long keyLow = switch (kind) {
                    case 1 -> DecisionRows.GAP_KEY_LOW;
                    case 2 -> random.nextLong(1, Long.MAX_VALUE);
                    case 3 -> DecisionRows.POSTDATED_KEY_LOW;
                    default -> DecisionRows.PARTITIONED_KEY_LOW;
                };
                ByteString payload = DecisionRows.encodeHeader(List.of())
                        .concat(batch.build().toByteString());
                Rows.encode(
                        new EncodedScan("s", Instant.ofEpochSecond(commit / 10), new RowKey(commit, keyLow), payload),
                        GROUP_IDS[random.nextInt(GROUP_IDS.length)],
                        0,
                        rows);
            }
            output.writeBytes(Blocks.encodeRows(rows, output.size(), new Blocks.Timestamp(0, 0), true));
        }
        SegmentFile file = SegmentFile.ofSegment(id);
        disk.write(file.formatName(), 0, output.toByteArray());
        return IndexDelta.compute(file, 0, output.toByteArray()).segment();
    }
}
