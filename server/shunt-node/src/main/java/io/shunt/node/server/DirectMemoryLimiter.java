package io.shunt.node.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Returns the memory of large results to the system. Their pages are direct buffers, which only a collection frees, and which
 * hardly count in the heap. The C library then keeps what was freed.
 */
final class DirectMemoryLimiter {
    private static final long MAX_IDLE_BYTES = 256 << 20;
    private static final int MAX_SKIPPED_CHECK_COUNT = 64;

    private final LongSupplier directBytes;
    private final Runnable trimmer;
    private boolean needsTrim;
    private int backoffCheckCount;
    private int remainingCheckCount;

    DirectMemoryLimiter() {
        this(DirectMemoryLimiter::measureDirectBytes, DirectMemoryLimiter::trimNativeHeap);
    }

    DirectMemoryLimiter(LongSupplier directBytes, Runnable trimmer) {
        this.directBytes = directBytes;
        this.trimmer = trimmer;
    }

    /**
     * Runs a periodic check, and returns whether a full collection is due. While buffers survive those, they become rarer. The
     * buffers are freed after a collection, on another thread, so the next check trims.
     */
    boolean checkMemory() {
        boolean isExcessive = directBytes.getAsLong() > MAX_IDLE_BYTES;
        if (needsTrim) {
            trimmer.run();
        }
        needsTrim = isExcessive;
        if (!isExcessive) {
            backoffCheckCount = 0;
            remainingCheckCount = 0;
            return false;
        }
        if (remainingCheckCount-- > 0) {
            return false;
        }
        remainingCheckCount = backoffCheckCount;
        backoffCheckCount = Math.clamp(2L * backoffCheckCount, 1, MAX_SKIPPED_CHECK_COUNT);
        return true;
    }

    /** Makes the next check trim, because the collection may have freed buffers. */
    void recordCollection() {
        needsTrim = true;
    }

    private static long measureDirectBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getMemoryUsed)
                .sum();
    }

    /** Only glibc has this function. */
    @SuppressWarnings("restricted")
    private static void trimNativeHeap() {
        Linker linker = Linker.nativeLinker();
        linker.defaultLookup().find("malloc_trim").ifPresent(address -> {
            try {
                var _ = (int) linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, JAVA_LONG))
                        .invokeExact(0L);
            } catch (Throwable e) {
                throw new IllegalStateException("malloc_trim failed", e);
            }
        });
    }
}
