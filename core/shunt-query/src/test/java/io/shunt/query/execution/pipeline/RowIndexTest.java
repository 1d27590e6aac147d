package io.shunt.query.execution.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.api.RowKey;
import io.shunt.api.Scan;
import io.shunt.protocol.codec.ScanCodec;
import java.time.Instant;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RowIndexTest {
    @Test
    void findsExactlyTheAddedRowsAfterItsTablesSplitAndGrow() {
        ByteString payload = ScanCodec.encode(
                Scan.builder("intake-0", "1", Instant.EPOCH, "parcel").build());
        var random = new SplittableRandom(1);
        var rows = new RowArchive();
        var index = new RowIndex(rows);
        while (rows.size() < 100_000) {
            var key = new RowKey(random.nextLong(), random.nextLong());
            assertThat(index.findRow(key)).isNull();
            rows.add(new Row(key, payload, ScanCodec.locateFields(payload), 1));
            index.addLastRow();
        }

        assertThat(rows).allMatch(row -> row.equals(index.findRow(row.getKey())));
        rows.freeNativeMemory();
    }
}
