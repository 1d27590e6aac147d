package io.shunt.worker;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time slice that a thread requests from Linux 6.12 or later, whose default is at most 3 ms. A thread that wakes preempts one with a
 * longer slice, also in another process or cgroup. The request needs no privilege, and changes no share of CPU time. Other systems
 * ignore it. See journal/decisions/time-slices.md.
 */
@SuppressWarnings("restricted")
public enum TimeSlice {
    /** For a thread that queries wait for, and that runs briefly after each wake-up. The threads that it starts do not inherit it. */
    SHORT(500),

    /** For a thread that scores or joins rows. */
    LONG(4_000);

    /** The number of {@code sched_setattr}, for which glibc has a function only since 2.41. {@code sched_getattr} has the next. */
    private static final @Nullable Long SET_ATTRIBUTES =
            System.getProperty("os.name").equals("Linux")
                    ? Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"))
                    : null;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private static final MethodHandle SYSTEM_CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private final long durationNanos;

    TimeSlice(long durationMicros) {
        durationNanos = MICROSECONDS.toNanos(durationMicros);
    }

    /** Keeps the thread's nice value, and leaves a thread alone whose policy the operator has changed. */
    public void applyToCurrentThread() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (SET_ATTRIBUTES != null
                    && invoke(SET_ATTRIBUTES + 1, attributes, ATTRIBUTES_BYTES) == 0
                    && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
                // The flag would also take a negative nice value from new threads.
                if (this == SHORT && attributes.get(JAVA_INT, NICE_OFFSET) >= 0) {
                    attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                }
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, durationNanos);
                // A refusal leaves the default slice.
                var _ = invoke(SET_ATTRIBUTES, attributes, 0);
            }
        }
    }

    /** Returns the time slice of the calling thread, or 0 if the system has none. */
    static long readCurrentNanos() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            return SET_ATTRIBUTES != null && invoke(SET_ATTRIBUTES + 1, attributes, ATTRIBUTES_BYTES) == 0
                    ? attributes.get(JAVA_LONG, RUNTIME_OFFSET)
                    : 0;
        }
    }

    /** Thread id 0 is the calling thread. */
    private static long invoke(long callNumber, MemorySegment attributes, long argument) {
        try {
            MemorySegment function = Linker.nativeLinker().defaultLookup().findOrThrow("syscall");
            return (long) SYSTEM_CALL.invokeExact(function, callNumber, 0L, attributes, argument, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot make the system call with number=" + callNumber, e);
        }
    }
}
