package io.shunt.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.runtime.Processor.MachineTime;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Reads from Linux how busy the cores are on which this process may run. The JDK reports only the use of a container's quota. */
final class ProcStat {
    private static final long NANOS_PER_TICK = MILLISECONDS.toNanos(10);
    private static final String AFFINITY_KEY = "Cpus_allowed:";

    // The fields of a core's line. Those after the stolen time repeat parts of the user time.
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;
    private static final int STEAL_FIELD = 8;

    private ProcStat() {}

    /** Returns {@link MachineTime#UNKNOWN} on another system. */
    static MachineTime readMachineTime() {
        try (Stream<String> status = Files.lines(Path.of("/proc/self/status"));
                Stream<String> stat = Files.lines(Path.of("/proc/stat"))) {
            return parseMachineTime(status, stat);
        } catch (IOException _) {
            return MachineTime.UNKNOWN;
        }
    }

    static MachineTime parseMachineTime(Stream<String> status, Stream<String> stat) {
        BigInteger affinity = status.filter(line -> line.startsWith(AFFINITY_KEY))
                .map(line -> new BigInteger(
                        line.substring(AFFINITY_KEY.length()).strip().replace(",", ""), 16))
                .findFirst()
                .orElse(BigInteger.ZERO);
        int coreCount = 0;
        long totalTicks = 0;
        long idleTicks = 0;
        // The first line sums all cores.
        for (String line :
                stat.skip(1).takeWhile(line -> line.startsWith("cpu")).toList()) {
            String[] fields = line.split(" ", -1);
            if (affinity.testBit(Integer.parseInt(fields[0].substring("cpu".length())))) {
                coreCount++;
                idleTicks += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]);
                for (int index = 1; index <= STEAL_FIELD; index++) {
                    totalTicks += Long.parseLong(fields[index]);
                }
            }
        }
        return new MachineTime(coreCount, (totalTicks - idleTicks) * NANOS_PER_TICK, totalTicks * NANOS_PER_TICK);
    }
}
