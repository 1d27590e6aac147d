package io.shunt.storage.store;

import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.storage.disk.Disk;
import java.util.function.Consumer;

/** Keeps the copy of a replica group from taking the space that writes need. */
public final class FreeSpace {
    public static final long RESERVED_BYTES = 1L << 30;

    private final Disk disk;
    private final BackgroundExecutor executor;
    private boolean isReserveReached;

    FreeSpace(Disk disk, BackgroundExecutor executor) {
        this.disk = disk;
        this.executor = executor;
    }

    /** Calls {@code onResult} with whether more than the reserve is free. */
    public void checkSpace(Consumer<Boolean> onResult) {
        Consumer<Long> finishCheck = usableBytes -> {
            isReserveReached = usableBytes <= RESERVED_BYTES;
            onResult.accept(!isReserveReached);
        };
        executor.submit(disk::getUsableBytes, finishCheck, _ -> finishCheck.accept(0L));
    }

    /** Returns the result of the last check. */
    public boolean isReserveReached() {
        return isReserveReached;
    }
}
