package io.shunt.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.runtime.Processor.MachineTime;
import org.junit.jupiter.api.Test;

class ProcStatTest {
    @Test
    void sumsTheAllowedCoresAndCountsStolenTimeAsBusy() {
        String status = """
                Name:\tjava
                Cpus_allowed:\t00000001,00000002
                Cpus_allowed_list:\t1,32
                """;
        String stat = """
                cpu  1030 0 4 150 10 0 2 4 7 0
                cpu0 1000 0 0 0 0 0 0 0 0 0
                cpu1 10 0 2 80 5 0 1 2 7 0
                cpu32 20 0 2 70 5 0 1 2 0 0
                intr 5 0 0
                """;

        assertThat(ProcStat.parseMachineTime(ProcStat.parseAffinity(status.lines()), stat.getBytes(US_ASCII)))
                .isEqualTo(new MachineTime(2, 400_000_000L, 2_000_000_000L));
    }
}
