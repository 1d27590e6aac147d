package io.shunt.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.Explanation;
import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import io.shunt.testkit.VirtualScheduler;
import io.shunt.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds queries with {@code explain} to a simulated workload. Each station has its own client, and times count from the end of warm-up. */
final class ScriptedRun {
    private final Workload workload;
    private final Simulation simulation;
    private final List<ShuntClient> clients;

    ScriptedRun(Workload workload) {
        this.workload = workload;
        simulation = new Simulation(new Scenario(workload, "adaptive", Map.of(), /* checksInvariants= */ false));
        clients = Stream.generate(() -> simulation.getCluster().startClient().api())
                .limit(workload.clients().count())
                .toList();
    }

    CompletableFuture<Explanation> scheduleScreen(
            long atMillis, int stationIndex, int scanCount, double costFactor, Duration deadline) {
        List<Scan> scans = IntStream.range(0, scanCount)
                .mapToObj(index -> Scan.builder(
                                "intake-" + stationIndex, "scripted-" + index, getScanTime(atMillis), "parcel")
                        .scanner("scripted-" + atMillis + "-" + index)
                        .costFactor(costFactor)
                        .build())
                .toList();
        var request = new ScreenRequest(scans, deadline, /* explain= */ true);
        return scheduleQuery(
                atMillis, () -> clients.get(stationIndex).screen(request).thenApply(ScreenResult::result));
    }

    /** Sweeps the scans of the screens that were scheduled at {@code screenAtMillis}. */
    CompletableFuture<Explanation> scheduleSweep(long atMillis, long screenAtMillis, Duration deadline) {
        var request = new SweepRequest(
                getScanTime(screenAtMillis),
                getScanTime(screenAtMillis + 1),
                null,
                null,
                /* includeAll= */ true,
                deadline,
                /* explain= */ true);
        return scheduleQuery(atMillis, () -> clients.getFirst().sweep(request));
    }

    void runToEnd() {
        simulation.runFaults(simulation.getCluster(), workload.getEndNanos());
    }

    private CompletableFuture<Explanation> scheduleQuery(
            long atMillis, Supplier<CompletableFuture<QueryResult>> query) {
        var start = new CompletableFuture<Void>();
        simulation
                .getScheduler()
                .scheduleAt(simulation.getOriginNanos() + MILLISECONDS.toNanos(atMillis), () -> start.complete(null));
        return start.thenCompose(_ -> query.get()).thenApply(QueryResult::explanation);
    }

    /** Returns a time before the workload's own scans. */
    private static Instant getScanTime(long atMillis) {
        return Instant.ofEpochMilli(VirtualScheduler.START_EPOCH_MILLIS + atMillis)
                .minusSeconds(60);
    }
}
