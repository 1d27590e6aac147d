package io.shunt.storage.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shunt.protocol.codec.DecisionBatches;
import io.shunt.protocol.wire.HistoryPage;
import io.shunt.protocol.wire.RecallPageId;
import io.shunt.storage.row.DecisionRows;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Finds one page of a recall job's result. */
final class RecallPageRead extends IndexedRead {
    private final RecallPageId id;
    private final HistoryPage.Builder page = HistoryPage.newBuilder();
    private boolean hasHash;

    RecallPageRead(int groupId, RecallPageId id) {
        super(groupId, DecisionRows.hashRecallPage(id));
        this.id = id;
    }

    @Override
    public HistoryReader.@Nullable Step planStep(NavigableMap<Integer, Segment> segmentById) {
        return page.getRowsCount() > 0 ? null : super.planStep(segmentById);
    }

    @Override
    boolean needsBlock(Extent extent) {
        return extent.hasDecisions();
    }

    @Override
    public void addRow(byte[] rows, int offset) {
        if (page.getRowsCount() > 0 || !DecisionRows.isRecallPage(rows, offset)) {
            return;
        }
        DecisionRows.visitParcelHashes(rows, offset, hash -> hasHash = hash == parcelHash);
        ByteString batch = DecisionRows.getBatch(rows, offset);
        if (hasHash && DecisionBatches.parse(batch).getRecallPage().getId().equals(id)) {
            page.addRowsBuilder().setBatch(UnsafeByteOperations.unsafeWrap(batch.toByteArray()));
        }
    }

    @Override
    public HistoryPage.Builder createPage() {
        return page;
    }
}
