package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.Processor.MachineTime;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Reads from Linux how busy the cores are on which this process may run. The JDK reports only the use of a container's quota.
 * Not thread-safe.
 *
 * <p>A worker's event loop calls it under its CPU quota, and too rarely for optimized code. So it parses bytes: lines and
 * strings took 1 ms for each read. See journal/bugs/slower-near-cpu-limits.md.
 */
final class ProcStat {
    private static final long NANOS_PER_TICK = MILLISECONDS.toNanos(10);
    private static final String AFFINITY_KEY = "Cpus_allowed:";

    /** The affinity rarely changes. */
    private static final int READS_PER_AFFINITY_READ = 100;

    // The fields of a core's line, which starts with the core's index. Those after the stolen time repeat parts of the
    // user time.
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;
    private static final int STEAL_FIELD = 8;

    private BigInteger affinity = BigInteger.ZERO;
    private long readCount;

    /** Returns {@link MachineTime#UNKNOWN} on another system. */
    MachineTime readMachineTime() {
        try (InputStream stat = new FileInputStream("/proc/stat")) {
            if (readCount++ % READS_PER_AFFINITY_READ == 0) {
                try (Stream<String> status = Files.lines(Path.of("/proc/self/status"))) {
                    affinity = parseAffinity(status);
                }
            }
            return parseMachineTime(affinity, stat.readAllBytes());
        } catch (IOException _) {
            return MachineTime.UNKNOWN;
        }
    }

    static BigInteger parseAffinity(Stream<String> status) {
        return status.filter(line -> line.startsWith(AFFINITY_KEY))
                .map(line -> new BigInteger(
                        line.substring(AFFINITY_KEY.length()).strip().replace(",", ""), 16))
                .findFirst()
                .orElse(BigInteger.ZERO);
    }

    static MachineTime parseMachineTime(BigInteger affinity, byte[] stat) {
        int coreCount = 0;
        long totalTicks = 0;
        long idleTicks = 0;
        // The first line sums all cores.
        boolean isFirstLine = true;
        boolean isAllowedCore = false;
        int fieldIndex = 0;
        long value = 0;
        for (int offset = 0; offset < stat.length; offset++) {
            byte character = stat[offset];
            if (character >= '0' && character <= '9') {
                value = 10 * value + (character - '0');
            } else if (character == ' ' || character == '\n') {
                if (fieldIndex == 0) {
                    isAllowedCore = !isFirstLine && affinity.testBit((int) value);
                    coreCount += isAllowedCore ? 1 : 0;
                } else if (isAllowedCore && fieldIndex <= STEAL_FIELD) {
                    totalTicks += value;
                    idleTicks += fieldIndex == IDLE_FIELD || fieldIndex == IO_WAIT_FIELD ? value : 0;
                }
                value = 0;
                fieldIndex = character == ' ' ? fieldIndex + 1 : 0;
                isFirstLine &= character == ' ';
            } else if (character != 'c' && character != 'p' && character != 'u') {
                // The lines of the cores have ended.
                break;
            }
        }
        return new MachineTime(coreCount, (totalTicks - idleTicks) * NANOS_PER_TICK, totalTicks * NANOS_PER_TICK);
    }
}
