package io.shunt.protocol;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ScanDigest;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanSlice;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads an intake node's scans in bulk, without an object for each row. Only the event loop calls it. */
public interface SliceSource {
    /** A slice whose listed rows have more bytes is split. */
    int MAX_LISTED_BYTES = 512 << 10;

    @FunctionalInterface
    interface RowVisitor {
        void visitRow(long keyHigh, long keyLow, byte[] bytes, int payloadOffset, int payloadLength);
    }

    /** One bounded page. Any thread may pass a visitor to {@code rows}. */
    record Page(ScanPage.Status status, ByteString nextCursor, Consumer<RowVisitor> rows) {}

    /** Like {@link ScanSource#read}. */
    void readPage(ScanSlice slice, Consumer<Page> onPage);

    /**
     * Returns the digest of the rows that {@link #readPage} would list, or null if only reading them can tell. It equals
     * {@link RowKeySet#computeDigest} unless a row would be listed twice.
     */
    @Nullable
    ScanDigest findDigest(ScanSlice slice);

    /** Returns disjoint slices that cover {@code slice}. All but the last have about {@code maxRowCount} rows at most. */
    List<ScanSlice> splitSlice(ScanSlice slice, int maxRowCount);
}
