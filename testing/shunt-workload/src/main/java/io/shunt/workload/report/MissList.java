package io.shunt.workload.report;

import io.shunt.checker.CatalogOutage;
import io.shunt.node.fault.SlowRequest;
import io.shunt.workload.fault.FaultMark;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Every miss of a run with its attribution, in order of time. */
final class MissList {
    private static final int MAX_LISTED_COUNT = 500;

    /** Keeps one storm from filling the list. */
    private static final int MAX_LISTED_COUNT_PER_CLASS_AND_SECOND = 10;

    private final List<Report.Miss> misses;
    private final List<FaultMark> faults;

    MissList(
            List<Report.Miss> misses, List<SlowRequest> requests, List<FaultMark> faults, List<CatalogOutage> outages) {
        var attribution = new MissAttribution(requests, faults, outages);
        this.misses = misses.stream()
                .map(miss -> miss.withExplanation(attribution.explainMiss(miss), List.of()))
                .toList();
        this.faults = faults;
    }

    /** Adds the causes to the {@code classes} of one span of the run. */
    Map<String, Report.ClassSummary> addCauses(Map<String, Report.ClassSummary> classes, double atS, double forS) {
        Map<String, Report.ClassSummary> summaries = new LinkedHashMap<>(classes);
        summaries.replaceAll((name, summary) -> summary.withCauses(misses.stream()
                .filter(miss -> miss.queryClass().equals(name) && atS <= miss.atS() && miss.atS() < atS + forS)
                .collect(Collectors.groupingBy(
                        miss -> miss.attribution().cause(), TreeMap::new, Collectors.counting()))));
        return summaries;
    }

    /** Returns the misses that the report lists, with the faults that overlap each. */
    List<Report.Miss> selectListedMisses() {
        return misses.stream()
                .collect(Collectors.groupingBy(
                        miss -> Map.entry(miss.queryClass(), (long) miss.atS()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .flatMap(second -> second.stream().limit(MAX_LISTED_COUNT_PER_CLASS_AND_SECOND))
                .sorted(Comparator.comparingDouble(Report.Miss::atS))
                .limit(MAX_LISTED_COUNT)
                .map(miss -> miss.withExplanation(miss.attribution(), describeFaults(miss)))
                .toList();
    }

    private List<String> describeFaults(Report.Miss miss) {
        return faults.stream()
                .filter(mark -> mark.startS() <= miss.atS() + miss.latencyMs() / 1e3 && miss.atS() <= mark.endS())
                .map(FaultMark::describe)
                .toList();
    }
}
