package io.shunt.coordinator.admin;

import io.shunt.coordinator.admin.ReportCollector.Reply;
import io.shunt.protocol.GroupChanges;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.UpgradeProgress;
import io.shunt.protocol.wire.FleetStatus;
import io.shunt.protocol.wire.KeptScorers;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.NodeStatus;
import io.shunt.protocol.wire.NodeStatus.Health;
import io.shunt.protocol.wire.QueryInterval;
import io.shunt.protocol.wire.ReplicaGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns the nodes' reports into a {@link FleetStatus}. It keeps the previous reports, from which it derives rates. */
final class FleetStatusBuilder {
    private static final String RULE_VERSION = "rule_version";
    private static final String UTILIZATION = "worker_utilization";
    private static final String CATALOG_LEADER = "catalog_leader";
    private static final String CPU_SECONDS = "process_cpu_seconds_total";
    private static final String BACKLOG_SECONDS = "worker_backlog_seconds";
    private static final String RECOVERING_GROUPS = "storage_recovering_groups";
    private static final String SCORERS_MISSING = "scorers_missing";
    private static final String SCORERS_DIFFER = "scorers_differ";
    private static final String SCORER_BROKEN = "scorer_broken";
    private static final String REPAIRED_ROWS = "storage_repaired_rows_total";

    private static final String COPY_REMAINING_ROWS = "storage_copy_remaining_rows";
    private static final Pattern BUILD_INFO = Pattern.compile("build_info\\{build=\"(.*)\"}");

    private static final List<String> METRIC_NAMES = List.of(
            RULE_VERSION,
            UTILIZATION,
            SCORERS_MISSING,
            SCORERS_DIFFER,
            SCORER_BROKEN,
            CATALOG_LEADER,
            CPU_SECONDS,
            BACKLOG_SECONDS,
            RECOVERING_GROUPS,
            COPY_REMAINING_ROWS,
            REPAIRED_ROWS);

    private static final double SLOW_THRESHOLD_MS = 50;

    private Map<String, Reply> previousReplyByNode = Map.of();

    private record IntervalKey(String coordinator, long epochSecond, boolean sweep) {}

    /** What each coordinator has reported, so that the history does not shrink when one stops or restarts. */
    private final Map<IntervalKey, QueryInterval> intervals = new HashMap<>();

    /** Returns whether a status needs this metric from each node. */
    static boolean isStatusMetric(String name) {
        return METRIC_NAMES.contains(name) || BUILD_INFO.matcher(name).matches();
    }

    FleetStatus buildStatus(
            String coordinator, long wallTimeMillis, Topology topology, Map<String, Reply> replyByNode) {
        replyByNode.forEach((nodeId, reply) -> reply.report()
                .getIntervalsList()
                .forEach(interval -> intervals.put(
                        new IntervalKey(nodeId, interval.getEpochSecond(), interval.getSweep()), interval)));
        intervals
                .keySet()
                .removeIf(key -> Math.abs(wallTimeMillis / 1000 - key.epochSecond()) > QueryStatistics.HISTORY_SECONDS);
        FleetStatus.Builder status = FleetStatus.newBuilder()
                .setCoordinator(coordinator)
                .setScorerDigest(
                        KeptScorerVersions.formatDigest(topology.getState().getScorerDigest()))
                .addAllKeptScorers(describeKeptScorers(topology))
                .setCollectedAtMillis(wallTimeMillis)
                .setTopologyEpoch(topology.getEpoch())
                .setClusterVersion(topology.getClusterVersion())
                .addAllLatencyBoundsMs(QueryStatistics.LATENCY_BOUNDS_MS)
                .addAllIntervals(IntervalCounts.sumIntervals(intervals.values()));
        addGroupCounts(status, topology, replyByNode);
        Map<String, Integer> replicaCountByNode = new HashMap<>();
        topology.getState().getGroupsList().stream()
                .flatMap(group -> GroupChanges.listParticipants(group).stream())
                .forEach(nodeId -> replicaCountByNode.merge(nodeId, 1, Integer::sum));
        for (Member member : topology.getState().getMembersList()) {
            Reply reply = replyByNode.get(member.getId());
            NodeStatus node = buildNodeStatus(member, reply).toBuilder()
                    .setReplicaCount(replicaCountByNode.getOrDefault(member.getId(), 0))
                    .setDecommissioning(topology.isDecommissioning(member.getId()))
                    .build();
            status.addNodes(node);
            if (reply != null && member.getRole() == NodeRole.CATALOG) {
                status.setRuleVersion(Math.max(status.getRuleVersion(), node.getRuleVersion()));
                if (findMetric(reply.report(), CATALOG_LEADER).orElse(0) == 1) {
                    status.setCatalogLeader(member.getId());
                }
            }
        }
        previousReplyByNode = replyByNode;
        return status.setUpgradeNotice(new UpgradeProgress(status.build()).describeNextStep())
                .build();
    }

    private static void addGroupCounts(FleetStatus.Builder status, Topology topology, Map<String, Reply> replyByNode) {
        List<ReplicaGroup> groups = GroupRedundancy.listUnderReplicatedGroups(topology, (nodeId, _) -> {
            Reply reply = replyByNode.get(nodeId);
            return reply != null && reply.report().getUnreadyReason().isEmpty();
        });
        status.setUnderReplicatedGroups(groups.size())
                .setChangingGroups(
                        (int) groups.stream().filter(ReplicaGroup::hasChange).count())
                .setRackDependentGroups(GroupRedundancy.countRackDependentGroups(topology))
                .setZoneDependentGroups(GroupRedundancy.countZoneDependentGroups(topology))
                .setRebalancing(topology.getState().getRebalancing());
    }

    private NodeStatus buildNodeStatus(Member member, @Nullable Reply reply) {
        NodeStatus.Builder node = NodeStatus.newBuilder()
                .setId(member.getId())
                .setRole(member.getRole())
                .setRack(member.getRack())
                .setZone(member.getZone())
                .setAddress(member.getAddress())
                .setHttpUrl(member.getHttpUrl());
        if (reply == null) {
            return node.setHealth(Health.UNREACHABLE).build();
        }
        NodeReport report = reply.report();
        node.setUnreadyReason(report.getUnreadyReason())
                .setUptimeMillis(report.getUptimeMillis())
                .setTopologyEpoch(report.getTopologyEpoch())
                .setMaxClusterVersion(report.getMaxClusterVersion())
                .setRoundTripMs(reply.roundTripNanos() / 1e6)
                .setCpuCores(computeCpuCores(report, previousReplyByNode.get(member.getId())))
                .setBacklogMs(findMetric(report, BACKLOG_SECONDS).orElse(0) * 1000)
                .setRecoveringGroupCount(
                        (int) findMetric(report, RECOVERING_GROUPS).orElse(0))
                .setCopyRemainingRowCount(
                        (long) findMetric(report, COPY_REMAINING_ROWS).orElse(0))
                .setRepairedRowCount((long) findMetric(report, REPAIRED_ROWS).orElse(0));
        node.setLoad(Math.min(1, findMetric(report, UTILIZATION).orElse(node.getCpuCores())));
        findMetric(report, RULE_VERSION).ifPresent(version -> node.setRuleVersion((long) version));
        report.getMetricsList().stream()
                .map(metric -> BUILD_INFO.matcher(metric.getName()))
                .filter(Matcher::matches)
                .forEach(match -> node.setBuild(match.group(1)));
        node.setHealth(classifyHealth(member, node));
        if (report.hasScorerDigest()) {
            addScorerStatus(node, report);
        }
        return node.build();
    }

    private static List<KeptScorers> describeKeptScorers(Topology topology) {
        return KeptScorerVersions.listVersions(topology.getState()).stream()
                .map(version -> KeptScorers.newBuilder()
                        .setDigest(KeptScorerVersions.formatDigest(version.getDigest()))
                        .addAllNames(version.getNamesList())
                        .addAllOnDemandNames(version.getOnDemandNamesList())
                        .setPublished(version.getIsPublished())
                        .setHasBeenActive(version.getHasBeenActive())
                        .build())
                .toList();
    }

    private static void addScorerStatus(NodeStatus.Builder node, NodeReport report) {
        node.setScorerDigest(report.getScorerDigest())
                .addAllHeldScorers(report.getHeldScorersList())
                .addAllScorerLoadErrors(report.getScorerLoadErrorsList());
        boolean isMissing = findMetric(report, SCORERS_MISSING).orElse(0) == 1;
        if (isMissing || findMetric(report, SCORER_BROKEN).orElse(0) == 1) {
            node.setCannotScore(true);
            node.setScorerProblem(
                    isMissing
                            ? "lacks the active scorers, and has scorer digest " + report.getScorerDigest()
                            : "its scorers fail on every row; see its log");
            if (node.getHealth() == Health.READY || node.getHealth() == Health.SLOW) {
                node.setHealth(Health.NOT_SCORING);
            }
        } else if (findMetric(report, SCORERS_DIFFER).orElse(0) == 1) {
            node.setScorerProblem("configured with the inactive scorer digest " + report.getScorerDigest());
        }
    }

    private static OptionalDouble findMetric(NodeReport report, String name) {
        return report.getMetricsList().stream()
                .filter(metric -> metric.getName().equals(name))
                .mapToDouble(Metric::getValue)
                .findFirst();
    }

    private static Health classifyHealth(Member member, NodeStatus.Builder node) {
        if (member.getDraining()) {
            return Health.DRAINING;
        }
        if (!node.getUnreadyReason().isEmpty()) {
            return Health.UNREADY;
        }
        return node.getRoundTripMs() + node.getBacklogMs() > SLOW_THRESHOLD_MS ? Health.SLOW : Health.READY;
    }

    private static double computeCpuCores(NodeReport report, @Nullable Reply previous) {
        double cpuSeconds = findMetric(report, CPU_SECONDS).orElse(0);
        long elapsedMillis = report.getUptimeMillis();
        if (previous != null) {
            double previousCpuSeconds =
                    findMetric(previous.report(), CPU_SECONDS).orElse(0);
            // Either value falls when the node restarts.
            if (previous.report().getUptimeMillis() < elapsedMillis && previousCpuSeconds <= cpuSeconds) {
                cpuSeconds -= previousCpuSeconds;
                elapsedMillis -= previous.report().getUptimeMillis();
            }
        }
        return cpuSeconds * 1000 / Math.max(1, elapsedMillis);
    }
}
