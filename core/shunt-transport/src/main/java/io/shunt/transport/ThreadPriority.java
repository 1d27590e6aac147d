package io.shunt.transport;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Lets background work yield the CPU to queries. HotSpot ignores {@link Thread#setPriority} on Linux. */
public final class ThreadPriority {
    /** The thread gets a tenth of the CPU time of one that competes with it. */
    private static final int NICE_INCREMENT = 10;

    private ThreadPriority() {}

    /** It cannot be undone. Other systems than Linux would lower the whole process, so it does nothing there. */
    @SuppressWarnings("restricted")
    public static void lowerCurrentThread() {
        if (!System.getProperty("os.name").equals("Linux")) {
            return;
        }
        Linker linker = Linker.nativeLinker();
        try {
            var _ = (int) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                    .invokeExact(NICE_INCREMENT);
        } catch (Throwable e) {
            throw new IllegalStateException("nice failed", e);
        }
    }
}
