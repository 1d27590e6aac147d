package io.shunt.storage.store;

import com.google.protobuf.ByteString;
import io.shunt.protocol.SliceSource;
import io.shunt.storage.row.ColumnBlock;
import io.shunt.storage.row.RowBuffer;
import io.shunt.storage.row.RowFilter;
import io.shunt.storage.row.Rows;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one page that a filter selects, or passes them to a visitor. */
final class PageCollector implements BlockReader.Visitor {
    private final RowFilter filter;
    private final SliceSource.@Nullable RowVisitor visitor;
    private final RowBuffer output = new RowBuffer();
    private int[] rowIndexes = {};
    private int decodedBytes;

    PageCollector(RowFilter filter, SliceSource.@Nullable RowVisitor visitor) {
        this.filter = filter;
        this.visitor = visitor;
    }

    ByteString getRows() {
        return output.asByteString();
    }

    /** Returns about the length of the rows that were decoded from columns. */
    int getDecodedBytes() {
        return decodedBytes;
    }

    @Override
    public void addRow(byte[] rows, int offset) {
        if (!filter.matches(rows, offset)) {
            return;
        }
        if (visitor == null) {
            output.append(rows, offset);
        } else {
            Rows.visitRow(rows, offset, visitor);
        }
    }

    @Override
    public void addColumns(ColumnBlock block) {
        int rowCount = block.columns.getRowCount();
        if (rowIndexes.length < rowCount) {
            rowIndexes = new int[rowCount];
        }
        int count = filter.selectRows(block, rowIndexes);
        if (visitor == null) {
            for (int index = 0; index < count; index++) {
                block.appendRow(rowIndexes[index], output);
            }
        }
        int decodedCount = visitor == null ? count : visitor.visitColumns(block.columns, rowIndexes, count);
        decodedBytes += decodedCount * (block.getRowBytes() / rowCount);
    }
}
