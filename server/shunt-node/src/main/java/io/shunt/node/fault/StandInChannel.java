package io.shunt.node.fault;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.shunt.protocol.metrics.Metrics;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A memory-mapped file that a worker with fault injection shares with the {@link ProcessStandIn}s in its child processes. */
public final class StandInChannel {
    /** The system property that names the file. Scorer processes inherit it from their worker. */
    public static final String FILE_PROPERTY = "io.shunt.standInChannel";

    private static final VarHandle LONG = JAVA_LONG.varHandle();
    private static final long BURNED_NANOS_OFFSET = 0;
    private static final long EXTRA_COST_OFFSET = Long.BYTES;
    private static final long SIZE_BYTES = 2 * Long.BYTES;

    private final MemorySegment memory;

    private StandInChannel(MemorySegment memory) {
        this.memory = memory;
    }

    /** Without fault injection there is no file, and the channel is private to this process. */
    public static StandInChannel open() throws IOException {
        String file = System.getProperty(FILE_PROPERTY);
        if (file == null) {
            return new StandInChannel(Arena.ofAuto().allocate(SIZE_BYTES, Long.BYTES));
        }
        try (FileChannel channel = FileChannel.open(Path.of(file), CREATE, READ, WRITE)) {
            return new StandInChannel(channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES, Arena.ofAuto()));
        }
    }

    /** Counts the CPU time that is burned from now on. The file can have that of the worker's earlier processes. */
    public void registerCounter(Metrics metrics) {
        long startNanos = getBurnedNanos();
        metrics.registerGauge("stand_in_process_cpu_nanos_total", () -> (double) (getBurnedNanos() - startNanos));
    }

    private long getBurnedNanos() {
        return (long) LONG.getVolatile(memory, BURNED_NANOS_OFFSET);
    }

    void addBurnedNanos(long nanos) {
        LONG.getAndAdd(memory, BURNED_NANOS_OFFSET, nanos);
    }

    /** Sets the factor of {@code slow_instructions}. */
    public void setInstructionSlowdown(double factor) {
        LONG.setVolatile(memory, EXTRA_COST_OFFSET, Double.doubleToLongBits(factor - 1));
    }

    double getInstructionSlowdown() {
        return 1 + Double.longBitsToDouble((long) LONG.getVolatile(memory, EXTRA_COST_OFFSET));
    }
}
