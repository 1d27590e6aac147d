package io.shunt.bench;

import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How the nodes of a workload are divided among hosts. */
public enum Placement {
    /** Equal CPU need on each host, whatever the racks. */
    BALANCED,
    /** No rack shares a host unless there are fewer hosts than racks, so the loss of a host stays within its racks. */
    RACKS,
    /** One host for each intake node, for each two rule workers, and for each mixed worker with a coordinator and a catalog replica. */
    MACHINES;

    private static final int RULE_WORKERS_PER_MACHINE = 2;

    /** Returns the hosts of a run, of which the last {@code loadHostCount} send the load and have no nodes. */
    public List<RunPlan.Host> assignHosts(Workload.Cluster cluster, List<String> names, int loadHostCount) {
        if (loadHostCount < 1 || loadHostCount >= names.size()) {
            throw new IllegalArgumentException(
                    "load host count=%d with host count=%d, expected at least 1 host of each kind"
                            .formatted(loadHostCount, names.size()));
        }
        int nodeHostCount = names.size() - loadHostCount;
        List<List<Node>> shares = this == MACHINES ? groupByMachine(cluster) : balance(cluster, nodeHostCount);
        if (shares.size() != nodeHostCount) {
            throw new IllegalArgumentException("host count=%d, expected %d machines and %d load hosts"
                    .formatted(names.size(), shares.size(), loadHostCount));
        }
        return IntStream.range(0, names.size())
                .mapToObj(index -> index < nodeHostCount
                        ? new RunPlan.Host(
                                names.get(index),
                                shares.get(index).stream().map(Node::id).toList(),
                                false)
                        : new RunPlan.Host(names.get(index), List.of(), true))
                .toList();
    }

    private List<List<Node>> balance(Workload.Cluster cluster, int hostCount) {
        List<List<Node>> shares =
                Stream.<List<Node>>generate(ArrayList::new).limit(hostCount).toList();
        double[] needs = new double[hostCount];
        int groupCount = this == RACKS ? Math.min(hostCount, cluster.rackCount()) : 1;
        ToDoubleFunction<Node> getNeed = node -> cluster.cpuLimits().getOrDefault(node.role(), 1.0);
        List<Node> nodes = new ArrayList<>(cluster.getNodes());
        nodes.sort(Comparator.comparingDouble(getNeed).reversed());
        for (Node node : nodes) {
            int host = IntStream.iterate(
                            node.rack() % groupCount, index -> index < hostCount, index -> index + groupCount)
                    .boxed()
                    .min(Comparator.comparingDouble(index -> needs[index]))
                    .orElseThrow();
            needs[host] += getNeed.applyAsDouble(node);
            shares.get(host).add(node);
        }
        return shares;
    }

    private static List<List<Node>> groupByMachine(Workload.Cluster cluster) {
        List<List<Node>> machines = new ArrayList<>();
        cluster.getNodes(Role.INTAKE).forEach(node -> machines.add(List.of(node)));
        cluster.getNodes(Role.RULE).stream()
                .sorted(Comparator.comparingInt(Node::rack))
                .gather(Gatherers.windowFixed(RULE_WORKERS_PER_MACHINE))
                .forEach(machines::add);
        machines.addAll(Stream.of(Role.MIXED, Role.COORDINATOR, Role.CATALOG)
                .flatMap(role -> cluster.getNodes(role).stream())
                .collect(Collectors.groupingBy(Node::index, TreeMap::new, Collectors.toList()))
                .values());
        return machines;
    }
}
