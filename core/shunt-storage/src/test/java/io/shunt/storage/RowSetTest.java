package io.shunt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.RowQuery;
import io.shunt.protocol.wire.TimeRange;
import io.shunt.storage.row.CacheMemory;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.RowFilter;
import io.shunt.storage.row.RowSet;
import io.shunt.storage.row.Rows;
import java.time.Instant;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowSetTest {
    private static final int ROW_COUNT = 5_000;

    @Test
    void pagesRowsOfAnySizeInReusedMemory() {
        var memory = new CacheMemory();
        var random = new SplittableRandom(1);
        for (int round = 0; round < 3; round++) {
            var set = new RowSet(memory, round * ROW_COUNT / 2);
            var allRows = new RowBuffer();
            var expected = new RowBuffer();
            for (int index = 0; index < ROW_COUNT; index++) {
                int offset = allRows.getSize();
                int payloadBytes = random.nextInt(200) == 0 ? 2 * CacheMemory.CHUNK_BYTES : random.nextInt(400);
                Rows.encode(createScan(index, payloadBytes, random), 0, 0, allRows);
                assertThat(set.add(allRows.getArray(), offset)).isTrue();
                if (index >= 100 && index < 4_000) {
                    expected.append(allRows.getArray(), offset);
                }
            }
            for (int offset = 0; offset < allRows.getSize(); offset += Rows.getLength(allRows.getArray(), offset)) {
                assertThat(set.add(allRows.getArray(), offset)).isFalse();
            }

            assertThat(Arrays.mismatch(
                            readPages(set, 100, 4_000), expected.asByteString().toByteArray()))
                    .isEqualTo(-1);
            set.release();
        }
    }

    /** A buffer that each second allocated anew would fill the old generation, and cause full collections. */
    @Test
    void steadySecondReusesTheChunkOfAnEvictedOne() {
        var memory = new CacheMemory();
        RowBuffer chunk = memory.takeChunk();
        memory.returnChunk(chunk);
        memory.shrink();
        var row = new RowBuffer();
        Rows.encode(createScan(0, 100, new SplittableRandom(1)), 0, 0, row);

        new RowSet(memory, /* expectedRowCount= */ 1).add(row.getArray(), 0);

        assertThat(chunk.asByteString()).isEqualTo(row.asByteString());
    }

    private static EncodedScan createScan(long epochNanos, int payloadBytes, SplittableRandom random) {
        return new EncodedScan(
                "intake-0",
                Instant.EPOCH.plusNanos(epochNanos),
                new RowKey(random.nextLong(), random.nextLong()),
                // The first byte of every encoded scan.
                ByteString.copyFromUtf8("\n".repeat(payloadBytes)));
    }

    private static byte[] readPages(RowSet set, long fromNanos, long toNanos) {
        RowQuery query = RowQuery.newBuilder()
                .setRange(TimeRange.newBuilder().setFromNanos(fromNanos).setToNanos(toNanos))
                .build();
        var output = new RowBuffer();
        for (int position = 0; position >= 0; ) {
            position = set.copyMatches(new RowFilter(0, query, 0, false), position, output, output.getSize() + 10_000);
        }
        return output.asByteString().toByteArray();
    }
}
