package io.shunt.protocol;

import io.shunt.protocol.wire.ScanPage;
import io.shunt.protocol.wire.ScanRange;
import java.util.function.Consumer;

/** Reads the scans that an intake node stores. Only the event loop calls it. */
public interface ScanSource {
    /**
     * Reads one bounded page. The callback runs exactly once, within this call if the rows are in memory. The pages of
     * one range together hold every row that this replica had confirmed or merged before the first page was requested.
     * A row can appear more than once.
     */
    void read(ScanRange range, Consumer<ScanPage> onPage);
}
