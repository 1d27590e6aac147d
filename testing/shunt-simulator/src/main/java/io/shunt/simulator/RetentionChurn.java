package io.shunt.simulator;

import static io.shunt.workload.Seeds.choose;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.client.WireClient;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.ChangeSettings;
import io.shunt.protocol.wire.SettingValue;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An operator who changes {@code retention_s} at random, and knows which rows may have expired since. */
final class RetentionChurn {
    private static final Duration LONG_RETENTION = Duration.ofHours(1);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
    private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(16);
    /** The catalog waits this long for silent nodes before an increase takes effect, and rounds to seconds. */
    private static final Duration INCREASE_DELAY = Duration.ofSeconds(8);

    /** A value that may have been in force until {@code end}, which is null until a later value is acknowledged. */
    private record Period(Duration retention, @Nullable Instant end) {}

    private final Simulation simulation;
    private final SimulatedCluster.Client client;
    private final RandomGenerator random;
    private final boolean shortensRetention;
    private final List<Period> periods = new ArrayList<>();
    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private boolean isStopped;

    RetentionChurn(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.client = simulation.getCluster().startClient();
        this.random = random;
        // In the other runs, expiry excuses no missing scan or record.
        shortensRetention = random.nextInt(4) > 0;
        client.loop().execute(this::changeRetention);
    }

    /** Sets a long retention, so that nothing expires while the cluster recovers. */
    void stop() {
        isStopped = true;
        simulation.await(completion);
    }

    /** Returns whether a row of {@code time} may have expired at any moment since {@code since}. */
    boolean mayHaveExpired(Instant time, Instant since) {
        return periods.stream().anyMatch(period -> {
            Instant end = period.end() == null ? simulation.getTime() : period.end();
            return !end.isBefore(since)
                    && time.isBefore(end.plus(INCREASE_DELAY).minus(period.retention()));
        });
    }

    private void changeRetention() {
        sendChange(
                isStopped || !shortensRetention
                        ? LONG_RETENTION
                        : Duration.ofSeconds(choose(random, 4, 12, 12, 30, 100)));
    }

    /** Repeats the request until it is acknowledged. */
    private void sendChange(Duration retention) {
        periods.add(new Period(retention, null));
        CatalogRequest request = CatalogRequest.newBuilder()
                .setChangeSettings(ChangeSettings.newBuilder()
                        .setAllowDataLoss(true)
                        .addValues(SettingValue.newBuilder()
                                .setKey("retention_s")
                                .setValue(Long.toString(retention.toSeconds()))))
                .build();
        var _ = WireClient.of(client.api())
                .callCatalog(request, REQUEST_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        client.loop().schedule(REQUEST_TIMEOUT.toNanos() / 10, () -> sendChange(retention));
                        return;
                    }
                    periods.replaceAll(period ->
                            period.end() == null ? new Period(period.retention(), simulation.getTime()) : period);
                    periods.add(new Period(retention, null));
                    if (isStopped && retention.equals(LONG_RETENTION)) {
                        completion.complete(null);
                    } else {
                        client.loop()
                                .schedule(isStopped ? 0 : random.nextLong(MAX_INTERVAL_NANOS), this::changeRetention);
                    }
                });
    }
}
