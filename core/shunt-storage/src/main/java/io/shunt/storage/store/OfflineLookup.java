package io.shunt.storage.store;

import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.ParcelQuery;
import io.shunt.storage.disk.Disk;
import java.io.IOException;

/** Finds a parcel's records in the segments of a stopped intake node. It reads all of them, and changes no file. */
public final class OfflineLookup {
    private OfflineLookup() {}

    public static HistoryPage findRecords(Disk disk, ParcelQuery query) throws IOException {
        var read = new ParcelRead(ParcelRead.ANY_GROUP_ID, query, Long.MIN_VALUE);
        var blocks = new BlockReader(disk);
        for (int id : Segment.parseIds(disk.listFiles())) {
            Segment segment = IndexDelta.compute(
                            id, 0, disk.read(Segment.formatFileName(id), 0, ScanStore.MAX_SEGMENT_BYTES))
                    .segment();
            blocks.readRows(segment, 0, segment.length, read::addRow);
        }
        return read.createPage().build();
    }
}
