package io.shunt.simulator;

import io.shunt.checker.ClientClocks;
import io.shunt.client.WireClient;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.simulator.SimulatedCluster.UnreadyException;
import io.shunt.testkit.SimulatedEventLoop;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.FaultDriver;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.fault.FaultTarget;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.RowPredictor;
import io.shunt.workload.load.Caller;
import io.shunt.workload.load.ControlDriver;
import io.shunt.workload.load.LoadDriver;
import io.shunt.workload.load.Session;
import io.shunt.workload.report.CatalogOutages;
import io.shunt.workload.report.Measurements;
import io.shunt.workload.report.Report;
import io.shunt.workload.report.ReportBuilder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a workload, with the benchmark's load, faults, checks and report. It is a pure function of its scenario. */
public final class Simulation {
    /** The report of a run, and a hash of the time, route and size of its messages. */
    public record Outcome(Report report, long traceHash) {}

    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(60);
    /** Every driver has its own, shorter timeouts. */
    private static final Duration DRIVER_TIMEOUT = Duration.ofMinutes(10);

    private static final Duration CONNECT_TIME = Duration.ofSeconds(1);
    private static final int AUDITED_ROW_COUNT = 20_000;
    /** All clients share one clock, and nothing delays them. */
    private static final ReportBuilder.Tolerances TOLERANCES =
            new ReportBuilder.Tolerances(ClientClocks.SINGLE_HOST, Duration.ofMillis(1), Duration.ZERO);

    private final Scenario scenario;
    private final Workload workload;
    private final VirtualScheduler scheduler;
    private final SimulatedCluster cluster;
    private final long originNanos;
    private final ScanGenerator generator;
    private final MeasurementSampler sampler;
    private final ControlDriver control;
    private final FeedDriver feed;
    private final @Nullable ProposalDriver proposals;
    private final MemoryHistory controlHistory;
    private final List<MemoryHistory> loadHistories = new ArrayList<>();
    private final List<CompletableFuture<?>> driverCompletions = new ArrayList<>();
    private List<Node> deadNodes = List.of();
    private final List<String> warnings = new ArrayList<>();

    /** Starts the cluster, publishes the first catalog, and schedules the load from the start of warm-up. */
    Simulation(Scenario scenario) {
        this(scenario, /* requiresApproval= */ false, StorageProfile.DEFAULT);
    }

    Simulation(Scenario scenario, boolean requiresApproval, StorageProfile storage) {
        this.scenario = scenario;
        workload = scenario.workload();
        scheduler = new VirtualScheduler(workload.createRandom("simulator", 0).nextLong());
        cluster = new SimulatedCluster(scheduler, scenario, storage);
        cluster.getMachines().forEach(Machine::launch);
        cluster.awaitReady(READINESS_TIMEOUT);

        SimulatedCluster.Client controlClient = cluster.startClient();
        long firstVersion = await(
                ControlDriver.publishCatalog(workload, controlClient.loop(), controlClient.api(), READINESS_TIMEOUT));
        cluster.awaitRuleVersion(READINESS_TIMEOUT);
        proposals = requiresApproval
                ? new ProposalDriver(this, controlClient, firstVersion, workload.createRandom("proposals", 0))
                : null;
        int clientCount = workload.clients().count();
        List<SimulatedCluster.Client> clients =
                Stream.generate(cluster::startClient).limit(clientCount).toList();
        scheduler.runFor(CONNECT_TIME);

        originNanos = scheduler.nanoTime() + workload.warmupNanos();
        generator = new ScanGenerator(workload, getTime());
        sampler = new MeasurementSampler(scheduler, cluster.getMachines(), clients, workload, originNanos);
        RowPredictor predictor = new RowPredictor(generator);
        feed = new FeedDriver(cluster, scheduler);
        List<LoadDriver> drivers = new ArrayList<>();
        for (int index = 0; index < clientCount; index++) {
            SimulatedCluster.Client client = clients.get(index);
            MemoryHistory history = new MemoryHistory(predictor);
            drivers.add(new LoadDriver(
                    generator,
                    index,
                    new Session(client.loop(), history, originNanos),
                    scenario.checksInvariants()
                            ? feed.observeCaller(Caller.of(client.api()))
                            : Caller.of(client.api())));
            loadHistories.add(history);
            driverCompletions.add(drivers.getLast().start());
        }
        controlHistory = new MemoryHistory(predictor);
        control = new ControlDriver(
                generator, new Session(controlClient.loop(), controlHistory, originNanos), controlClient.api());
        if (proposals != null) {
            control.setPublisher(proposals::publishChange);
        }
        driverCompletions.add(control.start(firstVersion, LoadDriver.createChangeListener(drivers)));
    }

    /** Runs {@code scenario} with the faults of its workload. The report lists {@code overrides} as its settings. */
    public static Outcome run(Scenario scenario, Map<String, String> overrides) {
        Simulation simulation = new Simulation(scenario);
        List<FaultMark> faults =
                simulation.runFaults(simulation.cluster, scenario.workload().getEndNanos());
        simulation.finishLoad();
        Report report = simulation.createReport(faults, overrides);
        return new Outcome(report, simulation.cluster.getTraceHash());
    }

    /** Returns the violations of the recalls that {@code driver} has sent. It must follow {@link #createReport}. */
    List<String> checkRecalls(RecallDriver driver, List<FaultMark> faults) {
        return driver.findViolations(
                generator,
                controlHistory.closeAndRead(),
                loadHistories.stream().map(MemoryHistory::closeAndRead).toList(),
                CatalogOutages.find(workload, faults, TOLERANCES.signalDelay().toNanos()));
    }

    /** Returns the violations of the proposals, if the run has any. It must follow {@link #finishLoad}. */
    List<String> checkProposals() {
        return proposals == null ? List.of() : proposals.finish();
    }

    /** It sees the results of the load only if the scenario checks invariants. */
    FeedDriver getFeed() {
        return feed;
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    VirtualScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the time of a correct wall clock. */
    Instant getTime() {
        return Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS).plusNanos(scheduler.nanoTime());
    }

    /** Returns the nodes that {@link #runFaults} has left dead. */
    List<Node> getDeadNodes() {
        return deadNodes;
    }

    /** Returns the virtual time at which warm-up ends. */
    long getOriginNanos() {
        return originNanos;
    }

    /** Injects the workload's faults until {@code endNanos} after warm-up, ends them all, and returns their spans. */
    List<FaultMark> runFaults(FaultTarget target, long endNanos) {
        FaultDriver faults =
                new FaultDriver(workload, workload.cluster().getNodes(), new SimulatedEventLoop(scheduler), target);
        faults.start(originNanos);
        scheduler.runUntil(() -> false, originNanos + endNanos);
        faults.stop();
        deadNodes = faults.listDeadNodes();
        return faults.getMarks().stream()
                .map(mark -> new FaultMark(
                        mark.episodeId(),
                        mark.faultIndex(),
                        mark.kind(),
                        mark.startS(),
                        Math.min(mark.endS(), endNanos / 1e9),
                        mark.isIndependent(),
                        mark.nodes()))
                .toList();
    }

    /** Runs the rest of the load, until its last query has ended. */
    void finishLoad() {
        scheduler.runUntil(() -> false, originNanos + workload.durationNanos());
        driverCompletions.forEach(completion -> expectRecovery(() -> await(completion)));
    }

    /** Audits the rules and the stored scans, and checks the histories. It must follow {@link #finishLoad}. */
    Report createReport(List<FaultMark> faults, Map<String, String> overrides) {
        expectRecovery(() -> cluster.awaitReadyExcept(deadNodes, READINESS_TIMEOUT));
        expectRecovery(() -> await(control.audit(AUDITED_ROW_COUNT)));
        Map<String, String> settings = new TreeMap<>(overrides);
        settings.remove("seed");
        settings.put("engine", "simulator");
        settings.put("costs", scenario.costs().name().toLowerCase(Locale.ROOT));
        scenario.tuning().forEach((key, value) -> settings.put("tuning." + key, value));
        Report report = new ReportBuilder(
                        generator,
                        controlHistory.closeAndRead(),
                        loadHistories.stream().map(MemoryHistory::closeAndRead).toList(),
                        faults,
                        TOLERANCES,
                        scenario.reuseCacheMib() > 0)
                .build(scenario.policy(), settings);
        return sampler.createMeasurements(faults)
                .merge(Measurements.ofWarnings(warnings))
                .completeReport(scenario.workload(), report);
    }

    /** Runs a step that needs the cluster to recover. If nodes stay dead, it may not, and the failure is only a warning. */
    private void expectRecovery(Runnable step) {
        try {
            step.run();
        } catch (CompletionException | UnreadyException e) {
            if (deadNodes.isEmpty()) {
                throw e;
            }
            warnings.add("the cluster did not recover without its dead nodes: " + e.getMessage());
        }
    }

    ClusterState readTopology() {
        CatalogRequest request =
                CatalogRequest.newBuilder().setGetTopology(true).build();
        return await(WireClient.of(cluster.startClient().api()).callCatalog(request, Duration.ofSeconds(5)))
                .getTopology();
    }

    <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        if (!scheduler.runUntil(future::isDone, scheduler.nanoTime() + DRIVER_TIMEOUT.toNanos())) {
            throw new IllegalStateException("a client has not finished after timeout=" + DRIVER_TIMEOUT);
        }
        return future.join();
    }
}
