package io.shunt.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.protocol.wire.FleetMetrics;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.NodeRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrometheusTextTest {
    @Test
    void groupsFamiliesAndOrdersBucketsByBound() {
        FleetMetrics.Builder metrics = FleetMetrics.newBuilder();
        metrics.addNodesBuilder()
                .setMember(Member.newBuilder().setId("coordinator-0").setRole(NodeRole.COORDINATOR))
                .addAllValues(List.of(
                        createMetric("wait_seconds_bucket{type=\"a\",le=\"+Inf\"}", 3.0),
                        createMetric("wait_seconds_bucket{type=\"a\",le=\"10\"}", 2.0),
                        createMetric("wait_seconds_bucket{type=\"a\",le=\"2.5\"}", 1.0),
                        createMetric("wait_seconds_count{type=\"a\"}", 3.0),
                        createMetric("wait_seconds_sum{type=\"a\"}", 20.5),
                        createMetric("tasks_total", 12_000_000_000.0)));
        metrics.addNodesBuilder()
                .setMember(Member.newBuilder()
                        .setId("rule-0")
                        .setRole(NodeRole.RULE)
                        .setRack(2));

        assertThat(PrometheusText.format(metrics.build(), true)
                        .replace("node=\"coordinator-0\",role=\"coordinator\",rack=\"0\"", "NODE"))
                .isEqualTo("""
                        # HELP shunt_node_up 1 if the node answered this scrape.
                        # TYPE shunt_node_up gauge
                        shunt_node_up{NODE} 1
                        shunt_node_up{node="rule-0",role="rule",rack="2"} 0
                        # HELP shunt_tasks_total Tasks that this worker received.
                        # TYPE shunt_tasks_total counter
                        shunt_tasks_total{NODE} 12000000000
                        # TYPE shunt_wait_seconds histogram
                        shunt_wait_seconds_bucket{NODE,type="a",le="2.5"} 1
                        shunt_wait_seconds_bucket{NODE,type="a",le="10"} 2
                        shunt_wait_seconds_bucket{NODE,type="a",le="+Inf"} 3
                        shunt_wait_seconds_count{NODE,type="a"} 3
                        shunt_wait_seconds_sum{NODE,type="a"} 20.5
                        """);
    }

    @Test
    void exportsMicrosecondsAsSeconds() {
        FleetMetrics.Builder metrics = FleetMetrics.newBuilder();
        metrics.addNodesBuilder().addValues(createMetric("screen_stage_microseconds_total{stage=\"a\"}", 2_500_000));

        assertThat(PrometheusText.format(metrics.build(), false))
                .startsWith("# HELP shunt_screen_stage_seconds_total ")
                .endsWith("shunt_screen_stage_seconds_total{stage=\"a\"} 2.5\n");
    }

    private static Metric createMetric(String name, double value) {
        return Metric.newBuilder().setName(name).setValue(value).build();
    }
}
