package io.shunt.workload.report;

import io.shunt.checker.CatalogOutage;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds the spans in which the applied faults certainly left the catalog without a majority. */
public final class CatalogOutages {
    private CatalogOutages() {}

    /** A fault counts from {@code marginNanos} after its start, because a signal takes time to arrive. */
    public static List<CatalogOutage> find(Workload workload, List<FaultMark> marks, long marginNanos) {
        List<String> replicaIds =
                workload.cluster().getNodes(Role.CATALOG).stream().map(Node::id).toList();
        List<FaultMark> stops = marks.stream()
                .filter(mark -> mark.kind().equals("pause") || mark.kind().equals("kill"))
                .filter(mark -> mark.nodes().stream().anyMatch(replicaIds::contains))
                .toList();
        List<Double> bounds = stops.stream()
                .flatMap(mark -> Stream.of(getStartSeconds(mark, marginNanos), mark.endS()))
                .distinct()
                .sorted()
                .toList();
        List<CatalogOutage> outages = new ArrayList<>();
        for (int index = 1; index < bounds.size(); index++) {
            double start = bounds.get(index - 1);
            double end = bounds.get(index);
            long stoppedCount = stops.stream()
                    .filter(mark -> getStartSeconds(mark, marginNanos) <= start && end <= mark.endS())
                    .flatMap(mark -> mark.nodes().stream())
                    .filter(replicaIds::contains)
                    .distinct()
                    .count();
            if (replicaIds.size() - stoppedCount <= replicaIds.size() / 2) {
                outages.add(new CatalogOutage((long) (start * 1e9), (long) (end * 1e9)));
            }
        }
        return outages;
    }

    private static double getStartSeconds(FaultMark mark, long marginNanos) {
        return mark.startS() + marginNanos / 1e9;
    }
}
