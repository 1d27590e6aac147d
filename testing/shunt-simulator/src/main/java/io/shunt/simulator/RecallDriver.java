package io.shunt.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.OnScoreError;
import io.shunt.api.QueryResult;
import io.shunt.api.RecallJobRequest;
import io.shunt.api.RecallRequest;
import io.shunt.api.ShuntException;
import io.shunt.checker.CatalogOutage;
import io.shunt.checker.CheckerSettings;
import io.shunt.checker.ClientClocks;
import io.shunt.checker.HistoryChecker;
import io.shunt.checker.PendingQuery;
import io.shunt.checker.PendingStore;
import io.shunt.workload.Role;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import io.shunt.workload.load.ControlDriver;
import io.shunt.workload.report.ControlHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Recalls everything from random versions during and after the faults of a run, and checks the results against its histories. */
final class RecallDriver {
    private static final int RECALL_COUNT = 12;
    private static final int JOB_COUNT = 4;
    private static final Duration JOB_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration DEADLINE = Duration.ofSeconds(3);

    /** The calls of the checker, each with its time since the end of warm-up. */
    private final List<Step> steps = new ArrayList<>();

    private final Simulation simulation;
    private final SimulatedCluster.Client client;
    private final List<CompletableFuture<?>> jobs = new ArrayList<>();
    /** A recovery of the catalog skips numbers, so a job starts from one of these. */
    private final List<Long> knownVersions = new ArrayList<>(List.of(1L));

    private final List<ScorerFailure> scorerFailures = new ArrayList<>();

    private long newestVersion = 1;

    /** A job that failed with {@code SCORER_FAILED}, with its times in seconds since the end of warm-up. */
    private record ScorerFailure(double startS, double endS, ShuntException cause) {
        boolean isExplainedBy(FaultMark fault) {
            return fault.kind().equals("scorer_error")
                    && fault.startS() <= endS
                    && startS <= fault.endS()
                    && String.valueOf(cause.getMessage()).contains("injected scorer_error");
        }
    }

    private record Step(long timeNanos, Consumer<HistoryChecker> action) {}

    private RecallDriver(Simulation simulation) {
        this.simulation = simulation;
        this.client = simulation.getCluster().startClient();
    }

    static RecallDriver start(Simulation simulation, RandomGenerator random) {
        var driver = new RecallDriver(simulation);
        for (int index = 0; index < RECALL_COUNT; index++) {
            driver.client.loop().schedule(random.nextLong(SECONDS.toNanos(RandomWorkload.FAULT_PHASE_SECONDS)), () -> {
                var _ = driver.sendRecall(new RecallRequest(random.nextLong(driver.newestVersion) + 1, DEADLINE));
            });
        }
        return driver;
    }

    void scheduleJobs(RandomGenerator random) {
        for (int index = 0; index < JOB_COUNT; index++) {
            // A job is exempt from the order of one client's versions.
            int clientId = 2 + index;
            client.loop()
                    .schedule(
                            random.nextLong(SECONDS.toNanos(RandomWorkload.FAULT_PHASE_SECONDS)),
                            () -> jobs.add(
                                    startJob(clientId, knownVersions.get(random.nextInt(knownVersions.size())))));
        }
    }

    /**
     * Throws unless each job has succeeded, or has failed because scorers were activated. A job that failed with
     * {@code SCORER_FAILED} must have run while {@code faults} had a {@code scorer_error} on two workers, or on the only
     * join worker, and it is started again.
     */
    void awaitJobs(List<FaultMark> faults) {
        jobs.forEach(job -> simulation.await(job.exceptionallyCompose(failure ->
                failure.getCause() instanceof ShuntException refusal && refusal.getCode() == ErrorCode.VERSION_CONFLICT
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure))));
        long joinWorkerCount = simulation.getCluster().getMachines().stream()
                .filter(machine -> EnumSet.of(Role.RULE, Role.MIXED)
                        .contains(machine.getNode().role()))
                .count();
        for (ScorerFailure failure : scorerFailures) {
            List<String> faultyNodeIds = faults.stream()
                    .filter(failure::isExplainedBy)
                    .flatMap(fault -> fault.nodes().stream())
                    .distinct()
                    .toList();
            if (faultyNodeIds.size() < Math.min(2, joinWorkerCount)) {
                throw new AssertionError(
                        "a scorer_error on nodes=%s does not explain %s".formatted(faultyNodeIds, failure));
            }
        }
    }

    private CompletableFuture<QueryResult> startJob(int clientId, long sinceVersion) {
        var request = new RecallJobRequest(sinceVersion, null, null, null, null, false, OnScoreError.FAIL, true, false);
        double startS = getTimeNanos() / 1e9;
        return observeRecall(
                        clientId,
                        new RecallRequest(sinceVersion, JOB_TIMEOUT),
                        new RecallJobCaller(client).runJob(request, "job-" + clientId))
                .exceptionallyCompose(failure -> {
                    if (startS <= RandomWorkload.FAULT_PHASE_SECONDS
                            && failure.getCause() instanceof ShuntException cause
                            && cause.getCode() == ErrorCode.SCORER_FAILED) {
                        scorerFailures.add(new ScorerFailure(startS, getTimeNanos() / 1e9, cause));
                        return startJob(clientId + JOB_COUNT, sinceVersion);
                    }
                    return CompletableFuture.failedFuture(failure);
                });
    }

    /** Recalls from the first version on the repaired, idle cluster, and throws unless that is answered. */
    void runFinalRecall() {
        simulation.await(sendRecall(new RecallRequest(1, ControlDriver.AUDIT_DEADLINE)));
    }

    private CompletableFuture<?> sendRecall(RecallRequest request) {
        return observeRecall(1, request, client.api().recall(request.ignoreScorerChange()));
    }

    private CompletableFuture<QueryResult> observeRecall(
            int clientId, RecallRequest request, CompletableFuture<QueryResult> call) {
        var query = new AtomicReference<PendingQuery>();
        long startNanos = getTimeNanos();
        steps.add(new Step(startNanos, checker -> query.set(checker.startRecall(clientId, startNanos, request))));
        return simulation
                .getFeed()
                .observeCall("recall", call, result -> result)
                .whenComplete((result, failure) -> {
                    long endNanos = getTimeNanos();
                    if (failure == null) {
                        newestVersion = Math.max(newestVersion, result.ruleVersion());
                        knownVersions.add(result.ruleVersion());
                        steps.add(new Step(
                                endNanos, _ -> requireNonNull(query.get()).complete(endNanos, result)));
                    } else {
                        steps.add(new Step(
                                endNanos,
                                _ -> requireNonNull(query.get()).fail(endNanos, ((ShuntException) failure).getCode())));
                    }
                });
    }

    private long getTimeNanos() {
        return client.loop().nanoTime() - simulation.getOriginNanos();
    }

    List<String> findViolations(
            ScanGenerator generator,
            Iterator<Event> controlHistory,
            List<Iterator<Event>> loadHistories,
            List<CatalogOutage> outages) {
        List<Event> controlEvents = new ArrayList<>();
        controlHistory.forEachRemaining(controlEvents::add);
        var checker = new HistoryChecker(
                new CheckerSettings(
                        generator.getScorers(),
                        generator.getOnDemandScorers(),
                        ClientClocks.SINGLE_HOST,
                        Duration.ofHours(1),
                        Duration.ofMillis(1),
                        /* ordersDeliveries= */ true),
                new ControlHistory(generator, controlEvents).getChanges(),
                outages);
        checker.expectScorerActivations(
                generator.getWorkload().cost().scorerActivationNanos().size());
        loadHistories.forEach(history -> addStores(generator, history));
        steps.sort(Comparator.comparingLong(Step::timeNanos));
        steps.forEach(step -> step.action().accept(checker));
        return checker.finish().violations().stream().map(Object::toString).toList();
    }

    private void addStores(ScanGenerator generator, Iterator<Event> history) {
        Map<Long, PendingStore> storeByQueryId = new HashMap<>();
        history.forEachRemaining(event -> steps.add(new Step(event.timeNanos(), checker -> {
            switch (event) {
                case Event.QuerySent(long timeNanos, long queryId, Query.Screen screen) ->
                    storeByQueryId.put(queryId, checker.startStore(1, timeNanos, screen.createScans(generator)));
                case Event.QueryAnswered answer
                when answer.isStored() ->
                    requireNonNull(storeByQueryId.get(answer.queryId())).confirm(answer.timeNanos());
                case Event.StoreConfirmed(long timeNanos, long queryId) ->
                    requireNonNull(storeByQueryId.get(queryId)).confirm(timeNanos);
                default -> {}
            }
        })));
    }
}
