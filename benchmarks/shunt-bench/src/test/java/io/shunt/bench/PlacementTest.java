package io.shunt.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.bench.RunPlan.Host;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlacementTest {
    private Workload.Cluster cluster;

    @BeforeEach
    void readLarkspur() throws IOException {
        cluster = WorkloadParser.parse(Path.of("../../workloads/larkspur.json")).cluster();
    }

    @ParameterizedTest
    @EnumSource(Placement.class)
    void assignsEachNodeOnceAndNoneToALoadHost(Placement placement) {
        List<Host> hosts = placement.assignHosts(cluster, createNames(602), 2);
        assertThat(hosts.stream().flatMap(host -> host.nodeIds().stream()).sorted())
                .isEqualTo(cluster.getNodes().stream().map(Node::id).sorted().toList());
        assertThat(hosts.subList(600, 602))
                .allMatch(host -> host.sendsLoad() && host.nodeIds().isEmpty());
    }

    @Test
    void balancesTheCpuLimits() {
        List<Double> cores = listNodesByHost(Placement.BALANCED, 13).stream()
                .map(nodes -> nodes.stream()
                        .mapToDouble(node -> cluster.getCpuLimit(node.role()))
                        .sum())
                .toList();
        assertThat(Collections.max(cores) - Collections.min(cores)).isLessThanOrEqualTo(0.5);
    }

    @Test
    void keepsRacksOnSeparateHosts() {
        assertThat(listNodesByHost(Placement.RACKS, 50))
                .allMatch(nodes -> nodes.stream().map(Node::rack).distinct().count() == 1);
    }

    @Test
    void buildsMachinesOfThreeClasses() {
        assertThat(listNodesByHost(Placement.MACHINES, 600).stream()
                        .collect(Collectors.groupingBy(
                                nodes -> nodes.stream().map(Node::role).toList().toString(), Collectors.counting())))
                .isEqualTo(Map.of(
                        "[INTAKE]",
                        400L,
                        "[RULE, RULE]",
                        150L,
                        "[MIXED, COORDINATOR]",
                        45L,
                        "[MIXED, COORDINATOR, CATALOG]",
                        5L));
        assertThatThrownBy(() -> listNodesByHost(Placement.MACHINES, 599))
                .hasMessageContaining("expected 600 machines");
    }

    private List<List<Node>> listNodesByHost(Placement placement, int hostCount) {
        List<Node> nodes = cluster.getNodes();
        return placement.assignHosts(cluster, createNames(hostCount + 1), 1).stream()
                .limit(hostCount)
                .map(host -> nodes.stream()
                        .filter(node -> host.nodeIds().contains(node.id()))
                        .toList())
                .toList();
    }

    private static List<String> createNames(int count) {
        return IntStream.range(0, count).mapToObj(index -> "host-" + index).toList();
    }
}
