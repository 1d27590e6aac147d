package io.shunt.worker;

import com.google.protobuf.ByteString;
import io.shunt.protocol.StepBudget;
import io.shunt.protocol.StepCounter;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.codec.Sha256;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.ScanPage;
import io.shunt.rules.ScanFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Applies a {@code where} to one page, and pauses before each costly row without a cached result. One thread uses it at a time. */
final class PageSelection {
    private final ScanPage page;
    private final ByteString where;
    private final ByteString whereDigest;
    private final ScanFilter filter;
    private final CostlyFilterResults costlyResults;
    private final ScanParser parser = new ScanParser();
    private final List<KeyedScan> selectedRows = new ArrayList<>();
    private int nextRowIndex;

    /** {@code filter} is the compiled {@code where}. */
    PageSelection(ScanPage page, ByteString where, ScanFilter filter, CostlyFilterResults costlyResults) {
        this.page = page;
        this.where = where;
        this.whereDigest = Sha256.hash(where);
        this.filter = filter;
        this.costlyResults = costlyResults;
    }

    /** Tests rows until the page ends or one exceeds a {@link StepBudget}. */
    PageSelection testCheapRows() {
        for (; !isFinished(); nextRowIndex++) {
            KeyedScan row = page.getRows(nextRowIndex);
            Boolean cachedResult = costlyResults.findResult(whereDigest, row.getPayload());
            try {
                if (cachedResult != null
                        ? cachedResult
                        : filter.test(parser.locateFields(row.getPayload()), new StepBudget())) {
                    selectedRows.add(row);
                }
            } catch (StepCounter.AbortException _) {
                break;
            }
        }
        return this;
    }

    /**
     * Tests the row at which {@link #testCheapRows} has paused, unless another read has done so meanwhile, and then the cheap rows
     * after it. It may stay at that row once {@code isCancelled} holds.
     */
    PageSelection testCostlyRow(BooleanSupplier isCancelled) {
        KeyedScan row = page.getRows(nextRowIndex);
        Boolean isSelected = costlyResults.testRow(filter, whereDigest, row.getPayload(), parser, isCancelled);
        if (isSelected == null || isCancelled.getAsBoolean()) {
            return this;
        }
        if (isSelected) {
            selectedRows.add(row);
        }
        nextRowIndex++;
        return testCheapRows();
    }

    boolean isFinished() {
        return nextRowIndex == page.getRowsCount();
    }

    ByteString getWhere() {
        return where;
    }

    /** Includes the removed rows. */
    int getPageBytes() {
        return page.getSerializedSize();
    }

    ScanPage buildPage() {
        return page.toBuilder().clearRows().addAllRows(selectedRows).build();
    }
}
