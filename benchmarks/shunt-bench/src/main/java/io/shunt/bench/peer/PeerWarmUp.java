package io.shunt.bench.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ShuntClient;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.ScanGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Sends closed-loop traffic through the cluster before a run, so that the nodes have compiled their code when the
 * open-loop load starts. Its scans precede every window that the run sweeps.
 */
final class PeerWarmUp {
    private static final Duration DEADLINE = Duration.ofSeconds(2);
    private static final Duration SWEEP_WINDOW = Duration.ofMillis(5);
    private static final Duration SWEEP_LAG = Duration.ofMillis(200);

    /** The stand-in CPU time of a round's screens, which determines their count. */
    private static final long ROUND_CPU_NANOS = MILLISECONDS.toNanos(5);

    private static final long MAX_SCREENS_PER_ROUND = 128;

    private final EventLoop loop;
    private final ShuntClient client;
    private final Workload workload;
    private final ScanGenerator generator;
    private final long startNanos;
    private final long durationNanos;

    PeerWarmUp(EventLoop loop, ShuntClient client, Workload workload, long durationNanos) {
        this.durationNanos = durationNanos;
        this.loop = loop;
        this.client = client;
        this.workload = workload;
        generator = new ScanGenerator(workload, Instant.now());
        startNanos = loop.nanoTime();
    }

    /** Runs concurrent sequences of rounds for {@code durationNanos}. Failed queries do not fail the future. */
    CompletableFuture<Void> start() {
        return CompletableFuture.allOf(Stream.generate(this::runRounds)
                .limit(Math.max(16, 2L * workload.cluster().getCount(Role.COORDINATOR)))
                .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> runRounds() {
        long elapsedNanos = loop.nanoTime() - startNanos;
        if (elapsedNanos >= durationNanos) {
            return CompletableFuture.completedFuture("");
        }
        long timeNanos = elapsedNanos - workload.warmupNanos();
        long rowCpuNanos = workload.cost().scoreNanos() + workload.cost().joinNanos();
        long screenCount = Math.clamp(ROUND_CPU_NANOS / Math.max(1, rowCpuNanos), 1, MAX_SCREENS_PER_ROUND);
        List<CompletableFuture<?>> queries = new ArrayList<>();
        for (int index = 0; index < screenCount; index++) {
            int stream = loop.random().nextInt(workload.scans().streamCount());
            Scan scan = generator.createScan(generator.getScanId(stream, timeNanos));
            queries.add(client.screen(new ScreenRequest(List.of(scan), DEADLINE)));
        }
        Instant windowEnd = generator.toInstant(timeNanos).minus(SWEEP_LAG);
        if (workload.queries().stream().anyMatch(Workload.SweepClass.class::isInstance)) {
            queries.add(client.sweep(new SweepRequest(
                    windowEnd.minus(SWEEP_WINDOW), windowEnd, generator.getStations(), null, false, DEADLINE, false)));
        }
        return CompletableFuture.allOf(queries.toArray(CompletableFuture[]::new))
                .handle((_, _) -> "")
                .thenComposeAsync(_ -> runRounds(), loop::execute);
    }
}
