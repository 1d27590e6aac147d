package io.shunt.workload.profile;

import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.profile.HostSamples.LoadSample;
import io.shunt.workload.profile.HostSamples.RoleSample;
import io.shunt.workload.profile.HostSamples.ThreadTimes;
import io.shunt.workload.profile.TimeProfile.LoadGroup;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Combines the samples of a run's hosts into a {@link TimeProfile} for each span. */
public final class TimeProfiler {
    /** A load host lags if its send lag at p99.9 is above this, and above twice that of the median load host. */
    public static final double MAX_SEND_LAG_MS = 10;

    private final Workload workload;
    private final List<ProfiledHost> hosts;
    private final List<Span> spans;
    private final DelayClassifier classifier;

    public TimeProfiler(Workload workload, List<ProfiledHost> hosts, List<FaultMark> faults) {
        this.workload = workload;
        this.hosts = hosts;
        spans = Span.listSpans(workload);
        classifier = new DelayClassifier(hosts, faults);
    }

    public List<TimeProfile> createProfiles() {
        return IntStream.range(0, spans.size()).mapToObj(this::createProfile).toList();
    }

    private TimeProfile createProfile(int spanIndex) {
        Span span = spans.get(spanIndex);
        return new TimeProfile(
                span.name(),
                hosts.stream()
                        .map(host -> host.measureMachine(span.startNanos() / 1e9, span.endNanos() / 1e9))
                        .toList(),
                measureRoles(span),
                groupLoad(spanIndex),
                profileClasses(span));
    }

    private Map<String, TimeProfile.RoleUsage> measureRoles(Span span) {
        Map<String, RoleSample> starts = sumRoleSamples(span.startNanos());
        Map<String, TimeProfile.RoleUsage> usages = new TreeMap<>();
        sumRoleSamples(span.endNanos()).forEach((role, end) -> {
            RoleSample start = starts.getOrDefault(role, end);
            double scale = 1e9 / Math.max(1, span.endNanos() - span.startNanos()) / end.nodeCount();
            Map<String, ThreadTimes> threads = new TreeMap<>(end.threads());
            threads.replaceAll((name, times) -> times.add(
                            start.threads().getOrDefault(name, ThreadTimes.ZERO).multiply(-1))
                    .multiply(scale));
            usages.put(role, new TimeProfile.RoleUsage((end.throttledS() - start.throttledS()) * scale, threads));
        });
        return usages;
    }

    private Map<String, RoleSample> sumRoleSamples(long timeNanos) {
        return hosts.stream()
                .flatMap(host -> host.samples().roleSamples().getOrDefault(timeNanos, Map.of()).entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, RoleSample::add));
    }

    /** Returns a group for each load host, preceded by the two pooled groups if some of them lag. */
    private List<LoadGroup> groupLoad(int spanIndex) {
        Map<String, List<LoadSample>> samplesByHost = new LinkedHashMap<>();
        hosts.forEach(host -> host.samples().loadSamples().stream()
                .filter(sample -> sample.spanIndex() == spanIndex)
                .forEach(sample -> samplesByHost
                        .computeIfAbsent(host.name(), _ -> new ArrayList<>())
                        .add(sample)));
        List<LoadGroup> hostGroups = samplesByHost.keySet().stream()
                .map(host -> createLoadGroup(host, List.of(host), samplesByHost))
                .toList();
        double medianLagMs = Distribution.of(hostGroups.stream().mapToDouble(LoadGroup::sendLagP999Ms))
                .p50();
        List<String> laggingHosts = hostGroups.stream()
                .filter(group -> group.sendLagP999Ms() > Math.max(MAX_SEND_LAG_MS, 2 * medianLagMs))
                .map(LoadGroup::name)
                .toList();
        if (laggingHosts.isEmpty()) {
            return hostGroups;
        }
        List<String> otherHosts = samplesByHost.keySet().stream()
                .filter(host -> !laggingHosts.contains(host))
                .toList();
        return Stream.concat(
                        Stream.of(
                                createLoadGroup(LoadGroup.ON_SCHEDULE, otherHosts, samplesByHost),
                                createLoadGroup(LoadGroup.LAGGING, laggingHosts, samplesByHost)),
                        hostGroups.stream())
                .toList();
    }

    private LoadGroup createLoadGroup(
            String name, List<String> hostNames, Map<String, List<LoadSample>> samplesByHost) {
        List<LoadSample> samples = hostNames.stream()
                .flatMap(host -> samplesByHost.getOrDefault(host, List.of()).stream())
                .toList();
        Map<String, TimeProfile.ClassLoad> classes = new LinkedHashMap<>();
        samples.stream()
                .collect(Collectors.groupingBy(LoadSample::classIndex, TreeMap::new, Collectors.toList()))
                .forEach((classIndex, classSamples) -> classes.put(
                        workload.getClassNames().get(classIndex),
                        new TimeProfile.ClassLoad(
                                classSamples.stream()
                                        .mapToLong(LoadSample::missCount)
                                        .sum(),
                                Distribution.ofMicros(Histograms.decodeSum(
                                        classSamples.stream().map(LoadSample::latencyMicros))))));
        long sendLagMicros = Histograms.decodeSum(samples.stream().map(LoadSample::sendLagMicros))
                .getValueAtPercentile(99.9);
        return new LoadGroup(name, hostNames, sendLagMicros / 1e3, classes);
    }

    private Map<String, TimeProfile.ClassProfile> profileClasses(Span span) {
        Map<String, TimeProfile.ClassProfile> classes = new LinkedHashMap<>();
        hosts.stream()
                .flatMap(host -> host.samples().traces().stream())
                .filter(query -> span.contains(query.scheduledNanos()))
                .collect(Collectors.groupingBy(TracedQuery::classIndex, TreeMap::new, Collectors.toList()))
                .forEach((classIndex, queries) -> classes.put(
                        workload.getClassNames().get(classIndex),
                        new TraceProfiler(classifier, queries).createProfile()));
        return classes;
    }
}
