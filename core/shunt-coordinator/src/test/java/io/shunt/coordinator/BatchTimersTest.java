package io.shunt.coordinator;

import static io.shunt.coordinator.TestCluster.createScans;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BatchTimersTest {
    /** Costly messages give the intervals of a large fleet. */
    private final TestCluster cluster = TestCluster.createWarm("adaptive", Map.of("exchange_cpu_ms", "20"));

    @Test
    void firstReadsOfSweepsLeaveWithAWrite() {
        List<Integer> unflushedCounts = new ArrayList<>();
        cluster.network.observe((_, _, envelope) -> {
            if (envelope.getExecution().getTask().hasRange()) {
                unflushedCounts.add(cluster.unflushedWriteCount);
            }
        });

        for (int index = 0; index < 500; index++) {
            cluster.screen(createScans(1), 300);
            if (index % 50 == 49) {
                cluster.sweep(500);
            }
            cluster.scheduler.runFor(Duration.ofMillis(1));
        }

        assertThat(unflushedCounts).hasSizeGreaterThan(10).containsOnly(0);
    }

    @Test
    void concurrentStoresShareWrites() {
        StoreRequest store = StoreRequest.newBuilder()
                .addScans(createScans(1).getFirst().payload())
                .build();

        int maxUnflushedCount = 0;
        for (int index = 0; index < 2_000; index++) {
            cluster.submit(Request.newBuilder().setStore(store), 300);
            cluster.scheduler.runFor(Duration.ofNanos(400_000));
            maxUnflushedCount = Math.max(maxUnflushedCount, cluster.unflushedWriteCount);
        }

        assertThat(maxUnflushedCount).isGreaterThan(5);
    }

    @Test
    void loneScreenWaitsOnlyForItsWorkAndItsWrite() {
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        double writeSentMicros = getStageMicros("write_sent");
        double storedMicros = getStageMicros("stored");

        cluster.await(cluster.screen(createScans(1), 300));

        assertThat(getStageMicros("write_sent") - writeSentMicros).isLessThan(100);
        assertThat(getStageMicros("stored") - storedMicros).isBetween(1_000.0, 1_500.0);
    }

    @Test
    void backlogOfSmallScreensWaitsOnTheCoordinator() {
        var busyCluster = TestCluster.createWarm("adaptive", Map.of("exchange_cpu_ms", "0.2"));
        TestCluster.TestWorker slowWorker = busyCluster.workers.get("rule-0");
        int maxTaskCount = 0;

        for (int index = 0; index < 6_000; index++) {
            slowWorker.cores = index < 4_000 ? 1 : 0.05;
            busyCluster.screen(createScans(1), 300);
            busyCluster.scheduler.runFor(Duration.ofNanos(125_000));
            if (index >= 4_000 && index % 20 == 0) {
                maxTaskCount =
                        Math.max(maxTaskCount, busyCluster.workers.get("rule-1").getTaskCount());
            }
        }

        assertThat(maxTaskCount).isBetween(1, 3);
    }

    @Test
    void shortQueueOfScreensLeavesInOrderOfArrival() {
        assertThat(listDispatchOrder(60)).hasSize(60).isSorted();
    }

    @Test
    void longQueueOfScreensLeavesEarliestDeadlineFirst() {
        List<Integer> order = listDispatchOrder(1_600);

        assertThat(order.indexOf(1_599)).isPositive().isLessThan(order.indexOf(1_598) - 100);
    }

    /** Submits screens of one scan at once, every second with a shorter timeout. Returns their indexes in the order of their first tasks. */
    private List<Integer> listDispatchOrder(int screenCount) {
        List<EncodedScan> scans = createScans(screenCount);
        List<ByteString> payloads = scans.stream().map(EncodedScan::payload).toList();
        Set<Integer> order = new LinkedHashSet<>();
        cluster.network.observe((_, _, envelope) -> envelope.getExecution()
                .getTask()
                .getPayloadsList()
                .forEach(payload -> order.add(payloads.indexOf(payload))));
        for (int index = 0; index < screenCount; index++) {
            cluster.screen(List.of(scans.get(index)), index % 2 == 0 ? 500 : 200);
        }
        cluster.scheduler.runFor(Duration.ofMillis(500));
        return List.copyOf(order);
    }

    private double getStageMicros(String stage) {
        return cluster.coordinatorNode
                .getContext()
                .metrics()
                .takeSnapshot()
                .get("screen_stage_microseconds_total{stage=\"" + stage + "\"}");
    }
}
