package io.shunt.cli.query;

import io.shunt.cli.ConnectionOptions;
import io.shunt.cli.TextTable;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.http.AdminJson;
import io.shunt.json.JsonOutput;
import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.NodeStatus.Health;
import io.shunt.protocol.wire.QueryInterval;
import io.shunt.protocol.wire.StatusRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shunt status}. */
@Command(
        name = "status",
        description = "Shows the catalog leader, rule version lag, repair progress and each node's health.")
public final class StatusCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_LISTED_NODE_COUNT = 40;

    @Option(
            names = "--all",
            description = "List healthy nodes too in a cluster of over " + MAX_LISTED_NODE_COUNT + " nodes.")
    private boolean listsAll;

    @Option(names = "--json", description = "Print the status as the HTTP API does.")
    private boolean json;

    @Mixin
    private ConnectionOptions connection;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {

        FleetStatus status;
        try (ShuntClient client = connection.createClient()) {
            status = readStatus(client);
        }
        spec.commandLine()
                .getOut()
                .println(
                        json
                                ? JsonOutput.format(generator -> AdminJson.writeMessage(generator, status))
                                : formatStatus(status, listsAll || status.getNodesCount() <= MAX_LISTED_NODE_COUNT)
                                        .stripTrailing());
        return 0;
    }

    public static FleetStatus readStatus(ShuntClient client) {
        var request = AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance());
        return WireClient.of(client).callAdmin(request.build(), TIMEOUT).join().getStatus();
    }

    static String formatStatus(FleetStatus status, boolean listsHealthyNodes) {
        List<NodeStatus> nodes = status.getNodesList();
        Map<Health, Long> countByHealth = nodes.stream()
                .collect(Collectors.groupingBy(NodeStatus::getHealth, TreeMap::new, Collectors.counting()));
        TextTable summary = new TextTable(
                "Coordinator:", status.getCoordinator() + ", at topology epoch " + status.getTopologyEpoch());
        summary.addRow("Catalog leader:", status.getCatalogLeader().isEmpty() ? "none" : status.getCatalogLeader());
        summary.addRow(
                "Rule version:",
                status.getRuleVersion() == 0
                        ? "none"
                        : "%d; lagging nodes: %d"
                                .formatted(
                                        status.getRuleVersion(),
                                        nodes.stream()
                                                .filter(node -> computeLag(node, status) > 0)
                                                .count()));
        summary.addRow("Scorer digest:", status.getScorerDigest());
        summary.addRow(
                "Nodes:",
                countByHealth.entrySet().stream()
                        .map(count -> count.getValue() + " " + formatConstant(count.getKey()))
                        .collect(Collectors.joining(", ")));
        summary.addRow("Replica groups:", formatGroupCounts(status));
        summary.addRow(
                "Repair:",
                "replicas recovering: %d; rows repaired: %d"
                        .formatted(
                                nodes.stream()
                                        .mapToLong(NodeStatus::getRecoveringGroupCount)
                                        .sum(),
                                nodes.stream()
                                        .mapToLong(NodeStatus::getRepairedRowCount)
                                        .sum()));
        summary.addRow(
                "Cluster version:",
                status.getClusterVersion()
                        + (status.getUpgradeNotice().isEmpty() ? "" : "; " + status.getUpgradeNotice()));
        summary.addRow("Builds:", formatBuilds(nodes));
        summary.addRow("Last 2 minutes:", formatQueryCounts(status.getIntervalsList()));

        List<NodeStatus> listedNodes = nodes.stream()
                .filter(node -> listsHealthyNodes
                        || node.getHealth() != Health.READY
                        || !describeProblems(node, status).isEmpty())
                .toList();
        TextTable table = new TextTable("NODE", "ROLE", "RACK", "HEALTH", "VERSION", "CPU", "BUILD", "DETAIL");
        for (NodeStatus node : listedNodes) {
            table.addRow(
                    node.getId(),
                    formatConstant(node.getRole()),
                    node.getRack(),
                    formatConstant(node.getHealth()),
                    node.hasRuleVersion() ? node.getRuleVersion() : "",
                    node.getHealth() == Health.UNREACHABLE
                            ? ""
                            : String.format(Locale.ROOT, "%.2f", node.getCpuCores()),
                    node.getBuild(),
                    describeProblems(node, status));
        }
        return summary.format() + (listedNodes.isEmpty() ? "" : "\n" + table.format());
    }

    public static String formatGroupCounts(FleetStatus status) {
        List<String> parts = new ArrayList<>(List.of(status.getUnderReplicatedGroups() + " under-replicated"));
        if (status.getChangingGroups() > 0) {
            parts.add("%d copying (about %d rows left)"
                    .formatted(
                            status.getChangingGroups(),
                            status.getNodesList().stream()
                                    .mapToLong(NodeStatus::getCopyRemainingRowCount)
                                    .sum()));
        }
        if (status.getRackDependentGroups() > 0) {
            parts.add(status.getRackDependentGroups() + " dependent on one rack");
        }
        if (status.getZoneDependentGroups() > 0) {
            parts.add(status.getZoneDependentGroups() + " dependent on one zone");
        }
        return String.join(", ", parts);
    }

    private static String formatBuilds(List<NodeStatus> nodes) {
        Map<String, Long> countByBuild = nodes.stream()
                .filter(node -> !node.getBuild().isEmpty())
                .collect(Collectors.groupingBy(NodeStatus::getBuild, TreeMap::new, Collectors.counting()));
        return countByBuild.entrySet().stream()
                .map(count -> count.getValue() + " on " + count.getKey())
                .collect(Collectors.joining(", "));
    }

    private static String formatQueryCounts(List<QueryInterval> intervals) {
        long answeredCount = intervals.stream()
                .flatMap(interval -> interval.getLatencyCountsList().stream())
                .mapToLong(Long::longValue)
                .sum();
        return "%d queries answered, %d missed, %d replanned"
                .formatted(
                        answeredCount,
                        intervals.stream()
                                .mapToLong(QueryInterval::getMissedCount)
                                .sum(),
                        intervals.stream()
                                .mapToLong(QueryInterval::getReplannedCount)
                                .sum());
    }

    private static String describeProblems(NodeStatus node, FleetStatus status) {
        List<String> problems = new ArrayList<>();
        if (!node.getUnreadyReason().isEmpty()) {
            problems.add(node.getUnreadyReason());
        }
        if (!node.getScorerProblem().isEmpty()) {
            problems.add(node.getScorerProblem());
        }
        if (node.getHealth() == Health.SLOW) {
            problems.add("round trip %d ms, backlog %d ms"
                    .formatted(Math.round(node.getRoundTripMs()), Math.round(node.getBacklogMs())));
        }
        if (computeLag(node, status) > 0) {
            problems.add("version lag " + computeLag(node, status));
        }
        if (node.getRecoveringGroupCount() > 0) {
            problems.add("groups recovering: %d, rows repaired: %d"
                    .formatted(node.getRecoveringGroupCount(), node.getRepairedRowCount()));
        }
        if (node.getCopyRemainingRowCount() > 0) {
            problems.add("rows left to copy: " + node.getCopyRemainingRowCount());
        }
        if (node.getDecommissioning()) {
            problems.add("decommissioning, replicas left: " + node.getReplicaCount());
        } else if (node.getRole() == NodeRole.INTAKE && node.getReplicaCount() == 0) {
            problems.add("has no replicas");
        }
        return String.join("; ", problems);
    }

    private static long computeLag(NodeStatus node, FleetStatus status) {
        return node.hasRuleVersion() ? status.getRuleVersion() - node.getRuleVersion() : 0;
    }

    private static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
