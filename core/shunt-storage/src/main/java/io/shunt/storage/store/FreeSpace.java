package io.shunt.storage.store;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.storage.disk.Disk;

/** Keeps the copy of a replica group from taking the space that writes need. */
public final class FreeSpace {
    public static final long RESERVED_BYTES = 1L << 30;

    /** Allows for the pages that are fetched, but not on the disk at a check. */
    private static final long MIN_USABLE_BYTES = RESERVED_BYTES + SegmentWriter.MAX_PENDING_BYTES;

    private final Disk disk;
    private final BackgroundExecutor executor;
    private long usableBytes = -1;
    private boolean isChecking;

    FreeSpace(Disk disk, BackgroundExecutor executor) {
        this.disk = disk;
        this.executor = executor;
    }

    /** Returns whether more than the reserve was free at the last check, and starts another. It is false before the first. */
    public boolean pollHasSpace() {
        startCheck();
        return usableBytes > MIN_USABLE_BYTES;
    }

    /** Returns whether the disk had no space for the pending writes at the last check, and starts another. */
    boolean pollIsFull() {
        startCheck();
        return usableBytes >= 0 && usableBytes < SegmentWriter.MAX_PENDING_BYTES;
    }

    public void startCheck() {
        if (!isChecking) {
            isChecking = true;
            executor.submit(disk::getUsableBytes, this::finishCheck, _ -> finishCheck(0));
        }
    }

    private void finishCheck(long newUsableBytes) {
        isChecking = false;
        usableBytes = newUsableBytes;
    }

    /** Returns the result of the last check. */
    public boolean isReserveReached() {
        return usableBytes >= 0 && usableBytes <= MIN_USABLE_BYTES;
    }

    /** Returns the bytes above the reserve at the last check, and starts another. It is 0 before the first. */
    public long pollSpareBytes() {
        startCheck();
        return Math.max(0, usableBytes - MIN_USABLE_BYTES);
    }
}
