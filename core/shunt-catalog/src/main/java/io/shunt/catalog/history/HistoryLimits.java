package io.shunt.catalog.history;

import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.catalog.CatalogState;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionInfo;
import java.util.List;

/** Bounds the history, which every replica holds on its heap and writes into each snapshot. See journal/bugs/catalog-history-size.md. */
public record HistoryLimits(long maxBytes) {
    /** A change of at most this many encoded bytes may use the reserve. */
    public static final int MAX_SMALL_DELTA_BYTES = 4 << 10;

    /** Half of what the default heap holds. Replicas that exhaust it could not even serve a backup. */
    private static final int MAX_VERSION_COUNT = 1_000_000;

    private static final int RESERVED_VERSION_COUNT = 10_000;

    private static final int LIMIT_TO_RESERVE_RATIO = 16;

    /** The objects and map entries of a version. */
    private static final int VERSION_OVERHEAD_BYTES = 700;

    /** Ratis cannot checksum a file of 2 GiB. */
    private static final long MAX_SNAPSHOT_BYTES = (2L << 30) - (16 << 20);

    /** What the proposals and the audit trail can add to a snapshot. A restored history may use this space too. */
    private static final long MAX_SECTION_BYTES = 96 << 20;

    public static HistoryLimits createForHeap(long maxHeapBytes) {
        return new HistoryLimits(Math.min(maxHeapBytes / 2, MAX_SNAPSHOT_BYTES));
    }

    public static long estimateBytes(StoredVersion version) {
        return (long) VERSION_OVERHEAD_BYTES + version.getSerializedSize();
    }

    /**
     * Throws {@code LIMIT_EXCEEDED} unless the version fits. Half of the reserve is for small changes that only add rules, so
     * a program that keeps editing rules is refused long before an urgent ban is.
     */
    public void checkChange(CatalogState.History history, StoredVersion version) {
        VersionInfo info = version.getInfo();
        boolean isSmall = version.getDelta().size()
                        + version.getIntent().getUnchangedIds().size()
                        + version.getIntent().getRepeatedIds().size()
                <= MAX_SMALL_DELTA_BYTES;
        boolean isSmallAddition =
                isSmall && info.getAddedCount() > 0 && info.getModifiedCount() + info.getDeletedCount() == 0;
        String advice = "export the rules and start a new history"
                + (isSmallAddition
                        ? ""
                        : ". Until then, a reserve holds changes of up to %d bytes that only add rules"
                                .formatted(MAX_SMALL_DELTA_BYTES));
        int maxVersionCount = MAX_VERSION_COUNT + (isSmallAddition ? RESERVED_VERSION_COUNT : 0);
        if (history.size() >= maxVersionCount) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the catalog has the limit of %d versions; %s".formatted(maxVersionCount, advice));
        }
        long limitBytes = Math.min(maxBytes, MAX_SNAPSHOT_BYTES - MAX_SECTION_BYTES);
        long reserveBytes = limitBytes / LIMIT_TO_RESERVE_RATIO;
        long allowedBytes = isSmallAddition ? limitBytes : limitBytes - (isSmall ? reserveBytes / 2 : reserveBytes);
        long byteCount = history.getByteCount() + estimateBytes(version);
        if (byteCount > allowedBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the history would take %d bytes, expected at most %d; %s"
                            .formatted(byteCount, allowedBytes, advice));
        }
    }

    /** Throws {@code LIMIT_EXCEEDED} unless the versions of a backup fit. */
    public void checkRestore(CatalogState.History history, List<StoredVersion> versions) {
        checkRestoredSize(history.getByteCount()
                + versions.stream().mapToLong(HistoryLimits::estimateBytes).sum());
    }

    public void checkRestoredSize(long byteCount) {
        if (byteCount > maxBytes) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the backup's history takes at least %d bytes, expected at most %d; give the catalog replicas the heap that they had"
                            .formatted(byteCount, maxBytes));
        }
    }
}
