package io.shunt.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.ScanRecord;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnBlockTest {
    private static final Instant TIME = Instant.parse("2027-01-10T00:00:00Z");

    private final SplittableRandom random = new SplittableRandom(250_000_001);
    private final ColumnBlock.Encoder encoder = new ColumnBlock.Encoder();

    /** The counts give the dictionaries each width of index. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 256, 257, 258, ColumnBlock.MAX_ROW_COUNT})
    void decodesToTheSameBytes(int rowCount) {
        var block = new ColumnBlock();
        var decodedRows = new RowBuffer();
        for (int blockIndex = 0; blockIndex < 3; blockIndex++) {
            RowBuffer rows = encodeRows(IntStream.range(0, rowCount)
                    .mapToObj(index -> EncodedScan.of(drawScan(index)))
                    .toList());

            block.load(requireNonNull(encoder.tryEncode(rows)), 0).decodeRows(decodedRows);

            assertThat(decodedRows.asByteString()).isEqualTo(rows.asByteString());
        }
    }

    @Test
    void refusesRowsThatItWouldChange() {
        EncodedScan scan =
                EncodedScan.of(Scan.builder("intake-0", "1", TIME, "P").build());
        ByteString longText = ScanRecord.newBuilder()
                .setDescription("x".repeat(70_000))
                .build()
                .toByteString();

        for (EncodedScan other : List.of(
                EncodedScan.of(Scan.builder("intake-0", "1", TIME, "P")
                        .valueCents(1L << 32)
                        .build()),
                EncodedScan.of(Scan.builder("intake-0", "1", TIME, "P")
                        .weightG((1L << 32) - 1)
                        .build()),
                EncodedScan.of(Scan.builder("intake-1", "1", TIME, "P").build()),
                new EncodedScan("intake-0", TIME.plusNanos(1), scan.key(), scan.payload()),
                new EncodedScan("intake-0", TIME, scan.key(), scan.payload().concat(scan.payload())),
                new EncodedScan("intake-0", TIME, scan.key(), scan.payload().concat(longText)),
                new EncodedScan("intake-0", TIME, scan.key(), ByteString.EMPTY))) {
            assertThat(encoder.tryEncode(encodeRows(List.of(scan, other)))).isNull();
        }
    }

    private Scan drawScan(int index) {
        return Scan.builder(
                        "intake-0",
                        Integer.toString(index % 256),
                        index % 3 == 0 ? TIME.plusSeconds(index) : TIME.plusNanos(random.nextInt()),
                        "P" + index)
                .scanner(drawText(2))
                .shipper(drawText(1_000))
                .consignee("C" + index % 257)
                .origin(random.nextBoolean() ? "DE" : null)
                .hsCode(drawText(10))
                .description(drawText(300))
                .weightG(random.nextBoolean() ? null : Long.valueOf(random.nextInt(3)))
                .valueCents(random.nextBoolean() ? null : Long.valueOf(Integer.MAX_VALUE >> random.nextInt(32)))
                .costFactor(random.nextBoolean() ? null : Double.valueOf(1 + random.nextDouble()))
                .build();
    }

    private @Nullable String drawText(int valueCount) {
        int value = random.nextInt(valueCount);
        return value == 0 ? null : "é".repeat(value % 100) + value;
    }

    private static RowBuffer encodeRows(List<EncodedScan> scans) {
        var rows = new RowBuffer();
        scans.forEach(scan -> Rows.encode(scan, 5, 3, rows));
        return rows;
    }
}
