package io.shunt.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.wire.Task;
import io.shunt.rules.RuleIndex;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.SimulatedNode;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinSliceTest {
    /** A row is estimated at 1 µs, and takes 5 ms. */
    @ParameterizedTest
    @CsvSource({"1, 1000", "1000, 5000000"})
    void attributesALongJoinToTheRowOnlyIfItHasManyMatches(int ruleCount, double expectedWorkNanos) {
        var scheduler = new VirtualScheduler(1);
        SimulatedNode node = new SimulatedNetwork(scheduler).addNode("rule-0");
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, "parcel")
                .weightG(1L)
                .build();
        Task request = Task.newBuilder()
                .addPayloads(ScanCodec.encode(scan))
                .setRowJoinWorkNanos(1_000)
                .build();
        var task = new ActiveTask(node.getPeer("rule-0"), request, 0, 0, 0);
        Conditions conditions = Conditions.builder().minWeightG(1L).build();
        task.matcher = RuleIndex.build(
                IntStream.range(0, ruleCount)
                        .mapToObj(index -> new Rule("rule-" + index, Action.INSPECT, "", conditions))
                        .toList(),
                List.of());
        var slice = new JoinSlice(task, new TimerProcessor(scheduler, node.getLoop()), 5_000_000, 1);

        slice.run();

        assertThat(task.matchCount).isEqualTo(ruleCount);
        assertThat(slice.getWorkNanos()).isEqualTo(expectedWorkNanos);
    }
}
