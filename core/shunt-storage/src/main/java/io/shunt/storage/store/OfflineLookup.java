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
        for (SegmentFile file : SegmentFile.parseNames(disk.listFiles())) {
            Segment segment =
                    IndexDelta.verifyBlocks(file, disk.read(file.formatName(), 0, ScanStore.MAX_SEGMENT_BYTES));
            blocks.readRows(segment, 0, segment.length, read);
        }
        return read.createPage().build();
    }
}
