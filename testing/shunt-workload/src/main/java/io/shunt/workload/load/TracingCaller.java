package io.shunt.workload.load;

import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Asks for the trace of a random sample of the queries. A trace costs its coordinators CPU time, so the sample is small. */
public record TracingCaller(Caller delegate, RandomGenerator random) implements Caller {
    private static final double SCREEN_SHARE = 0.01;
    private static final double SWEEP_SHARE = 0.05;

    @Override
    public CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos) {
        return delegate.screen(random.nextDouble() < SCREEN_SHARE ? addExplain(request) : request, startNanos);
    }

    @Override
    public CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos) {
        return delegate.sweep(random.nextDouble() < SWEEP_SHARE ? addExplain(request) : request, startNanos);
    }

    @Override
    public CompletableFuture<Void> store(List<Scan> scans, Duration timeout) {
        return delegate.store(scans, timeout);
    }

    private static ScreenRequest addExplain(ScreenRequest request) {
        return new ScreenRequest(
                request.scans(),
                request.deadline(),
                /* explain= */ true,
                request.onScoreError(),
                request.matchDetails());
    }

    private static SweepRequest addExplain(SweepRequest request) {
        return new SweepRequest(
                request.from(),
                request.to(),
                request.stations(),
                request.where(),
                request.includeAll(),
                request.deadline(),
                /* explain= */ true,
                request.includeScans(),
                request.onScoreError(),
                request.matchDetails(),
                request.scorerDigest());
    }
}
