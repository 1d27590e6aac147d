package io.shunt.storage.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.storage.disk.Disk;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.Rows;
import java.io.IOException;
import java.util.List;

/** Writes a table for a stopped intake node that has no segment, so that a benchmark need not send it days of rows. */
public final class OfflineTable {
    private OfflineTable() {}

    /**
     * Writes the table with {@code number}, which counts from 1 in order of time. Its rows end before {@code endSecond}, and those of the
     * first table start at {@code originSecond}.
     */
    public static void writeTable(Disk disk, int number, RowBuffer rows, long originSecond, long endSecond)
            throws IOException {
        var source = new Segment(number);
        source.maxEpochSecond = endSecond;
        source.lastUptimeMillis = SECONDS.toMillis(endSecond - originSecond);
        source.newestRowUptimeMillis = source.lastUptimeMillis;
        var file = new SegmentFile(number, number, /* isTable= */ true);
        var encoder = new TableEncoder(file, List.of(source), /* usesColumns= */ true);
        Rows.streamOffsets(rows).forEach(offset -> encoder.addRow(rows.getArray(), offset));
        encoder.finish();
        disk.write(file.formatName(), 0, encoder.takeOutput());
        disk.sync(file.formatName());
    }
}
