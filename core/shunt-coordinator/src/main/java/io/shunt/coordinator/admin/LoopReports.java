package io.shunt.coordinator.admin;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.wire.Metric;
import io.shunt.protocol.wire.NodeReport;
import io.shunt.protocol.wire.QueryInterval;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Merges the reports of a coordinator's event loops into that of the node. */
final class LoopReports {
    private LoopReports() {}

    static NodeReport mergeReports(List<NodeReport> reports) {
        if (reports.size() == 1) {
            return reports.getFirst();
        }
        // This concatenates the lists, and keeps the reason of any loop that is not ready.
        NodeReport.Builder merged = NodeReport.newBuilder();
        reports.forEach(merged::mergeFrom);
        List<QueryInterval> intervals = IntervalCounts.sumIntervals(merged.getIntervalsList());
        merged.clearIntervals()
                .addAllIntervals(intervals)
                .setTopologyEpoch(reports.stream()
                        .mapToLong(NodeReport::getTopologyEpoch)
                        .min()
                        .orElseThrow())
                .clearMetrics();
        Metrics.mergeSnapshots(reports.stream().map(LoopReports::getSnapshot).toList())
                .forEach((name, value) ->
                        merged.addMetricsBuilder().setName(name).setValue(value));
        return merged.build();
    }

    private static Map<String, Double> getSnapshot(NodeReport report) {
        return report.getMetricsList().stream().collect(Collectors.toMap(Metric::getName, Metric::getValue));
    }
}
