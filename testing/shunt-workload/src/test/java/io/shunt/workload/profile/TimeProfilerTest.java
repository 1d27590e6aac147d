package io.shunt.workload.profile;

import static io.shunt.workload.TestWorkloads.MILLISECOND;
import static io.shunt.workload.TestWorkloads.SECOND;
import static io.shunt.workload.TestWorkloads.createWorkload;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.shunt.api.ErrorCode;
import io.shunt.api.Explanation;
import io.shunt.api.Explanation.Attempt;
import io.shunt.api.QueryResult;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.generator.Query;
import io.shunt.workload.history.Event;
import io.shunt.workload.profile.HostSamples.MachineSample;
import io.shunt.workload.profile.HostSamples.RoleSample;
import io.shunt.workload.profile.HostSamples.ThreadTimes;
import io.shunt.workload.profile.TimeProfile.ClassProfile;
import io.shunt.workload.profile.TimeProfile.LoadGroup;
import io.shunt.workload.profile.TimeProfile.PhaseProfile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeProfilerTest {
    private static final Workload WORKLOAD =
            createWorkload("duration_s=4", "report_windows=[{'name': 'end', 'at_s': 2, 'for_s': 9}]");
    private static final long DEADLINE_NANOS = 300 * MILLISECOND;

    private final LoadRecorder recorder = new LoadRecorder(WORKLOAD);

    @Test
    void computesNearestRankPercentiles() {
        assertThat(Distribution.of(
                        IntStream.rangeClosed(1, 200).asDoubleStream().map(value -> 201 - value)))
                .isEqualTo(new Distribution(200, 100, 180, 198, 200));
        assertThat(Distribution.of(DoubleStream.empty())).isEqualTo(new Distribution(0, 0, 0, 0, 0));
    }

    @Test
    void dividesAScreensLatencyAmongWhatItAwaited() {
        // The join ends at 12 ms, the pin at 15 and the write at 20.
        recordQuery(
                recorder,
                createScreen(SECOND),
                1,
                25,
                createTrace(15, 20, createAttempt("score_join", "rule-0", 4, 12, 3)));

        assertThat(profileClass("belt", List.of()).waitsMs().get("fastest_90_percent"))
                .isEqualTo(Map.of(
                        "send_lag",
                        1.0,
                        "transit",
                        4.0,
                        "dispatch",
                        4.0,
                        "score",
                        0.0,
                        "join",
                        5.0,
                        "task_cpu",
                        3.0,
                        "pin",
                        3.0,
                        "answer",
                        5.0));
    }

    @Test
    void theWaitsOfAnyTraceAddUpToItsLatency() {
        var random = new Random(1);
        List<String> operators = List.of("read", "read_score", "score", "join", "score_join", "exchange");
        for (int index = 0; index < 300; index++) {
            double elapsedMs = 1 + random.nextInt(100);
            Attempt[] attempts = IntStream.range(0, random.nextInt(8))
                    .mapToObj(_ -> {
                        double startMs = random.nextDouble(elapsedMs);
                        return createAttempt(
                                operators.get(random.nextInt(operators.size())),
                                "rule-" + random.nextInt(3),
                                startMs,
                                startMs + random.nextDouble(50),
                                random.nextDouble(20));
                    })
                    .toArray(Attempt[]::new);
            recordQuery(
                    recorder,
                    createSweep(SECOND),
                    2,
                    (long) elapsedMs + 5,
                    createTrace(random.nextDouble(elapsedMs), elapsedMs, attempts));
        }

        assertThat(recorder.getTraces()).hasSize(300).allSatisfy(query -> {
            Map<String, Double> waits = query.divideLatency(Phase.SWEEP_ORDER);
            assertThat(waits.values()).allMatch(millis -> millis >= 0);
            assertThat(waits.values().stream().mapToDouble(Double::doubleValue).sum())
                    .isCloseTo(query.latencyMs(), within(1e-9));
        });
    }

    @Test
    void reportsWhenTheNodesAndMachinesOfAPhaseFinished() {
        List<Attempt> attempts = new ArrayList<>(IntStream.range(0, 10)
                .mapToObj(index -> createAttempt("exchange", "rule-" + index, 2, index == 9 ? 90 : 11 + index, 0))
                .toList());
        // The first is not the last task of its node, and the sweep did not wait for the second.
        attempts.add(createAttempt("exchange", "rule-0", 2, 5, 0));
        attempts.add(new Attempt(0, 0, "exchange", "rule-1", 2, 0, 2, -1, 95, 0, 0, 0, "superseded"));
        recordQuery(recorder, createSweep(SECOND), 0, 100, createTrace(2, 95, attempts.toArray(Attempt[]::new)));

        PhaseProfile part =
                requireNonNull(profileClass("sweep", List.of()).phases().get("part"));

        assertThat(List.of(
                        part.halfOfNodesMs(),
                        part.ninetyPercentOfNodesMs(),
                        part.endMs().p50()))
                .containsExactly(15.0, 19.0, 90.0);
        assertThat(part.machines())
                .containsEntry("quiet", new TimeProfile.MachinePhase(new Distribution(3, 12, 13, 13, 13), 0))
                .containsEntry("busy", new TimeProfile.MachinePhase(new Distribution(1, 90, 90, 90, 90), 1));
    }

    @ParameterizedTest
    @CsvSource({
        "rule-2, 0, 2, 1, 2, pause, 1.03, fault",
        "rule-2, 0, 2, 1, 2, pause, 1.2, other",
        "rule-2, 0, 2, 1, 2, rule_delay, 1.03, other",
        "rule-2, 1, 40, 1, 2, pause, 3, replanned",
        "rule-2, 0, 40, 1, 2, pause, 3, late_start",
        "rule-2, 0, 2, 30, 2, pause, 3, more_work",
        "rule-2, 0, 2, 1, 5, pause, 3, more_work",
        "rule-8, 0, 2, 1, 2, pause, 3, stolen_time",
        "rule-9, 0, 2, 1, 2, pause, 3, busy_machine"
    })
    void explainsWhyTheLastTaskWasLast(
            String nodeId,
            int revision,
            double startMs,
            double cpuMs,
            int rowCount,
            String faultKind,
            double faultStartSeconds,
            String expectedCause) {
        var last =
                new Attempt(0, revision, "join", nodeId, rowCount, rowCount, startMs, 50, 50, 0, 0, cpuMs, "completed");
        recordQuery(
                recorder,
                createSweep(SECOND),
                0,
                60,
                createTrace(
                        2,
                        55,
                        createAttempt("join", "rule-0", 2, 10, 1),
                        createAttempt("join", "rule-1", 2, 10, 1),
                        last));
        var fault = new FaultMark(0, 0, faultKind, faultStartSeconds, faultStartSeconds + 0.01, true, List.of(nodeId));

        PhaseProfile join =
                requireNonNull(profileClass("sweep", List.of(fault)).phases().get("join"));

        assertThat(join.causes()).containsEntry("last_tasks", Map.of(expectedCause, 1L));
    }

    @Test
    void measuresMachinesAndRolesWithinEachSpan() {
        var samples = new HostSamples(
                List.of(
                        createSample(0, 9, 9, 9),
                        createSample(1, 9, 9, 11),
                        createSample(2, 9, 9, 13),
                        createSample(3, 10, 10, 13),
                        createSample(4, 12, 10, 13)),
                Map.of(0L, createRoles(5), 2 * SECOND, createRoles(5), 4 * SECOND, createRoles(6)),
                List.of(),
                List.of());
        var host = new ProfiledHost("a", List.of("rule-0"), samples);

        List<TimeProfile> profiles = new TimeProfiler(WORKLOAD, List.of(host, host), List.of()).createProfiles();

        assertThat(profiles).extracting(TimeProfile::span).containsExactly("run", "end");
        assertThat(profiles.getFirst().machines().getFirst().cpuShares())
                .isEqualTo(Map.of("user", 0.375, "steal", 0.125, "idle", 0.5));
        assertThat(profiles.getLast().machines().getFirst())
                .isEqualTo(new TimeProfile.Machine(
                        "a", true, Map.of("user", 0.75, "steal", 0.25, "idle", 0.0), Map.of("io", 0.25)));
        assertThat(profiles.getLast().roles())
                .isEqualTo(Map.of(
                        "rule", new TimeProfile.RoleUsage(0.25, Map.of("loop", new ThreadTimes(0.5, 0.25, 1)))));
    }

    @Test
    void reportsTheQueriesOfALaggingLoadHostApart() {
        List<LoadGroup> groups = groupLoad(12, 13, 400);

        assertThat(groups)
                .extracting(LoadGroup::name)
                .containsExactly("on_schedule", "lagging", "load-0", "load-1", "load-2");
        assertThat(groups.get(0).hosts()).containsExactly("load-0", "load-1");
        TimeProfile.ClassLoad onSchedule =
                requireNonNull(groups.get(0).classes().get("belt"));
        assertThat(onSchedule.latencyMs().count()).isEqualTo(2);
        assertThat(onSchedule.latencyMs().max()).isCloseTo(18, within(0.1));
        assertThat(onSchedule.missed()).isZero();
        assertThat(requireNonNull(groups.get(1).classes().get("belt")).missed()).isOne();
        assertThat(groupLoad(1, 1, 9)).extracting(LoadGroup::name).containsExactly("load-0", "load-1", "load-2");
    }

    @Test
    void countsARefusalAtItsDeadlineAndOmitsWarmUpAndLaggedSweeps() {
        Consumer<Event> observer = recorder.createObserver();
        observer.accept(new Event.QuerySent(SECOND, 0, createScreen(SECOND)));
        observer.accept(new Event.QueryFailed(SECOND + MILLISECOND, 0, ErrorCode.OVERLOADED, ""));
        recordQuery(recorder, createScreen(-SECOND), 0, 5, createTrace(1, 2));
        recordQuery(
                recorder,
                new Query.Sweep(Query.NO_CLASS, SECOND, DEADLINE_NANOS, 0, 1, new BitSet(), null),
                0,
                5,
                createTrace(1, 2));

        List<TimeProfile> profiles =
                new TimeProfiler(WORKLOAD, List.of(createLoadHost("load", recorder)), List.of()).createProfiles();

        TimeProfile.ClassLoad belt = requireNonNull(
                profiles.getFirst().loadGroups().getFirst().classes().get("belt"));
        assertThat(belt.missed()).isOne();
        assertThat(belt.latencyMs().p50()).isCloseTo(300, within(0.5));
        assertThat(profiles.getFirst().classes()).isEmpty();
        assertThat(profiles.getLast().loadGroups().getFirst().classes().values())
                .allMatch(load -> load.latencyMs().count() == 0);
    }

    private static List<LoadGroup> groupLoad(long... sendLagsMs) {
        List<ProfiledHost> hosts = new ArrayList<>();
        for (long sendLagMs : sendLagsMs) {
            var hostRecorder = new LoadRecorder(WORKLOAD);
            recordQuery(hostRecorder, createScreen(SECOND), sendLagMs, sendLagMs + 5, null);
            hosts.add(createLoadHost("load-" + hosts.size(), hostRecorder));
        }
        return new TimeProfiler(WORKLOAD, hosts, List.of())
                .createProfiles()
                .getFirst()
                .loadGroups();
    }

    private ClassProfile profileClass(String className, List<FaultMark> faults) {
        List<ProfiledHost> hosts = List.of(
                createNodeHost("quiet", List.of("rule-0", "rule-1", "rule-2"), 0.5, 0),
                createNodeHost("stolen", List.of("rule-8"), 0.5, 0.25),
                createNodeHost("busy", List.of("rule-9"), 0.95, 0),
                createLoadHost("load", recorder));
        return requireNonNull(new TimeProfiler(WORKLOAD, hosts, faults)
                .createProfiles()
                .getFirst()
                .classes()
                .get(className));
    }

    private static ProfiledHost createNodeHost(String name, List<String> nodeIds, double userShare, double stealShare) {
        return new ProfiledHost(
                name, nodeIds, new HostSamples(listSamples(userShare, stealShare), Map.of(), List.of(), List.of()));
    }

    private static ProfiledHost createLoadHost(String name, LoadRecorder recorder) {
        return new ProfiledHost(
                name,
                List.of(),
                new HostSamples(listSamples(0, 0), Map.of(), recorder.createSamples(), recorder.getTraces()));
    }

    private static List<MachineSample> listSamples(double userShare, double stealShare) {
        return IntStream.rangeClosed(0, 4)
                .mapToObj(second -> createSample(
                        second, second * userShare, second * stealShare, second * (1 - userShare - stealShare)))
                .toList();
    }

    private static MachineSample createSample(
            double clockSeconds, double userSeconds, double stealSeconds, double idleSeconds) {
        return new MachineSample(
                clockSeconds,
                Map.of("user", userSeconds, "steal", stealSeconds, "idle", idleSeconds),
                Map.of("io", clockSeconds / 4));
    }

    private static Map<String, RoleSample> createRoles(double seconds) {
        return Map.of(
                "rule", new RoleSample(2, seconds, Map.of("loop", new ThreadTimes(2 * seconds, seconds, 4 * seconds))));
    }

    private static void recordQuery(
            LoadRecorder recorder, Query query, long sendLagMs, long latencyMs, @Nullable Explanation trace) {
        Consumer<Event> observer = recorder.createObserver();
        observer.accept(new Event.QuerySent(query.scheduledNanos() + sendLagMs * MILLISECOND, 0, query));
        observer.accept(new Event.QueryAnswered(
                query.scheduledNanos() + latencyMs * MILLISECOND,
                0,
                new QueryResult("", 1, 0, 0, Map.of(), Map.of(), List.of(), trace),
                true));
    }

    private static Query createScreen(long scheduledNanos) {
        return new Query.Screen(0, scheduledNanos, DEADLINE_NANOS, 0, 1, false);
    }

    private static Query createSweep(long scheduledNanos) {
        return new Query.Sweep(1, scheduledNanos, DEADLINE_NANOS, 0, 1, new BitSet(), null);
    }

    private static Explanation createTrace(double pinnedMs, double elapsedMs, Attempt... attempts) {
        return new Explanation(
                "coordinator-0",
                "",
                300,
                pinnedMs,
                elapsedMs,
                List.of(),
                List.of(attempts),
                Explanation.Reuse.NONE,
                List.of());
    }

    private static Attempt createAttempt(String operator, String nodeId, double startMs, double endMs, double cpuMs) {
        return new Attempt(0, 0, operator, nodeId, 2, 2, startMs, endMs, endMs, 0, 0, cpuMs, "completed");
    }
}
