package io.shunt.workload.profile;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.shunt.workload.profile.DelayClassifier.TypicalTask;
import io.shunt.workload.profile.TracedQuery.Task;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Summarizes the traced queries of one class and span. */
final class TraceProfiler {
    private final DelayClassifier classifier;
    private final List<Phase> order;
    /** In ascending order of latency. */
    private final List<TracedQuery> queries;

    TraceProfiler(DelayClassifier classifier, List<TracedQuery> queries) {
        this.classifier = classifier;
        order = queries.stream().anyMatch(TracedQuery::isSweep) ? Phase.SWEEP_ORDER : Phase.SCREEN_ORDER;
        this.queries = queries.stream()
                .sorted(Comparator.comparingDouble(TracedQuery::latencyMs))
                .toList();
    }

    TimeProfile.ClassProfile createProfile() {
        Map<String, Map<String, Double>> waitsMs = new LinkedHashMap<>();
        waitsMs.put("fastest_90_percent", averageWaits(queries.subList(0, Math.ceilDiv(queries.size() * 9, 10))));
        waitsMs.put("slowest_10_percent", averageWaits(selectSlowest(10)));
        waitsMs.put("slowest_1_percent", averageWaits(selectSlowest(1)));
        Map<String, TimeProfile.PhaseProfile> phases = new LinkedHashMap<>();
        order.forEach(phase -> phases.put(phase.getLabel(), profilePhase(phase)));
        phases.values().removeIf(phase -> phase.endMs().count() == 0);
        return new TimeProfile.ClassProfile(
                Distribution.of(queries.stream().mapToDouble(TracedQuery::latencyMs)), waitsMs, phases);
    }

    private List<TracedQuery> selectSlowest(int percent) {
        return queries.subList(queries.size() - Math.ceilDiv(queries.size() * percent, 100), queries.size());
    }

    private Map<String, Double> averageWaits(List<TracedQuery> selected) {
        Map<String, Double> meanMillis = new LinkedHashMap<>();
        selected.forEach(query -> query.divideLatency(order)
                .forEach((wait, millis) -> meanMillis.merge(wait, millis / selected.size(), Double::sum)));
        return meanMillis;
    }

    private TimeProfile.PhaseProfile profilePhase(Phase phase) {
        Function<TracedQuery, Stream<Task>> allTasks = query -> query.selectTasks(phase).stream();
        Function<TracedQuery, Stream<Task>> lastTask = query -> query.findLastTask(phase).stream();
        List<Task> tasks = queries.stream().flatMap(allTasks).toList();
        TypicalTask typical = TypicalTask.of(tasks);
        Map<String, Map<String, Long>> causes = new LinkedHashMap<>();
        causes.put("all_tasks", countCauses(queries, allTasks, typical));
        causes.put("last_tasks", countCauses(queries, lastTask, typical));
        causes.put("last_tasks_of_slowest_10_percent", countCauses(selectSlowest(10), lastTask, typical));

        Map<String, Long> lastCounts =
                queries.stream().flatMap(lastTask).collect(groupingBy(classifier::getHostName, counting()));
        Map<String, TimeProfile.MachinePhase> machines = new TreeMap<>();
        tasks.stream()
                .collect(groupingBy(classifier::getHostName, toList()))
                .forEach((host, hostTasks) -> machines.put(
                        host,
                        new TimeProfile.MachinePhase(describeEnds(hostTasks), lastCounts.getOrDefault(host, 0L))));

        List<Distribution> endsByQuery = queries.stream()
                .map(query -> describeEnds(query.selectTasks(phase)))
                .filter(ends -> ends.count() > 0)
                .toList();
        return new TimeProfile.PhaseProfile(
                Distribution.of(endsByQuery.stream().mapToDouble(Distribution::max)),
                Distribution.of(endsByQuery.stream().mapToDouble(Distribution::p50))
                        .p50(),
                Distribution.of(endsByQuery.stream().mapToDouble(Distribution::p90))
                        .p50(),
                causes,
                machines);
    }

    private Map<String, Long> countCauses(
            List<TracedQuery> selected, Function<TracedQuery, Stream<Task>> selectTasks, TypicalTask typical) {
        return selected.stream()
                .flatMap(query -> selectTasks.apply(query).map(task -> classifier.classifyTask(query, task, typical)))
                .collect(groupingBy(DelayCause::getLabel, TreeMap::new, counting()));
    }

    private static Distribution describeEnds(List<Task> tasks) {
        return Distribution.of(tasks.stream().mapToDouble(Task::endMs));
    }
}
