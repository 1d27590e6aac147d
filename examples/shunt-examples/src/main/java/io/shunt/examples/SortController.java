package io.shunt.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/** Decides the lane of each parcel before the belt carries it from the scanner to the diverter. */
public final class SortController {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STORE_TIMEOUT = Duration.ofMinutes(1);

    /** Input waits at this backlog, which the client's buffer of unconfirmed scans can hold. */
    private static final int MAX_PENDING_WRITE_COUNT = 20_000;

    private final ShuntClient client;
    private final Duration travelTime;
    private final BiConsumer<Scan, Lane> diverter;

    /** Where a parcel goes. */
    public enum Lane {
        OUTBOUND,
        INSPECTION,
        QUARANTINE,
        /** Back to the scanner. A parcel without a verdict is never treated as clear. */
        RECIRCULATION
    }

    /** Creates a controller whose {@code diverter} runs on the client's event loop, and so must not block. */
    public SortController(ShuntClient client, Duration travelTime, BiConsumer<Scan, Lane> diverter) {
        this.client = client;
        this.travelTime = travelTime;
        this.diverter = diverter;
    }

    /**
     * Diverts the parcel within the travel time, which started at {@code scannedNanos} on {@link System#nanoTime}.
     *
     * @return completes when the scan is stored; after a failure, the caller still owns the scan
     */
    public CompletableFuture<Void> sortParcel(Scan scan, long scannedNanos) {
        return client.screen(new ScreenRequest(List.of(scan), travelTime), scannedNanos)
                .whenComplete((screened, error) ->
                        diverter.accept(scan, error == null ? selectLane(screened) : Lane.RECIRCULATION))
                .thenCompose(ScreenResult::storeOutcome)
                .exceptionallyCompose(_ -> client.store(List.of(scan), STORE_TIMEOUT));
    }

    /**
     * Reads lines of {@code PARCEL DESCRIPTION} from standard input, and prints {@code PARCEL LANE} for each. The
     * environment has {@code SHUNT_COORDINATOR}, {@code SHUNT_TOKEN} and, for TLS, {@code SHUNT_CA}.
     */
    public static void main(String[] arguments) throws IOException {
        String seeds = System.getenv("SHUNT_COORDINATOR");
        String token = System.getenv("SHUNT_TOKEN");
        String caFile = System.getenv("SHUNT_CA");
        if (arguments.length != 2 || seeds == null || token == null) {
            System.err.println("usage: SHUNT_COORDINATOR=HOST:PORT SHUNT_TOKEN=TOKEN SortController STATION TRAVEL_MS");
            System.exit(2);
            return;
        }
        Duration travelTime = Duration.ofMillis(Long.parseLong(arguments[1]));
        try (ShuntClient client =
                ShuntClient.connect(List.of(seeds.split(",")), token, caFile == null ? null : Path.of(caFile))) {
            // The first parcel's deadline should not pay for the connection.
            client.discover(CONNECT_TIMEOUT).join();
            new SortController(client, travelTime, (scan, lane) -> System.out.println(scan.parcel() + " " + lane))
                    .sortLines(new BufferedReader(new InputStreamReader(System.in, UTF_8)), arguments[0]);
        }
    }

    /** Sorts each line's parcel without waiting for the previous one, and returns when every write has ended. */
    private void sortLines(BufferedReader input, String station) throws IOException {
        Semaphore pendingWrites = new Semaphore(MAX_PENDING_WRITE_COUNT);
        long scanCount = 0;
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (line.isBlank()) {
                continue;
            }
            String[] fields = line.strip().split(" ", 2);
            Scan scan = Scan.builder(station, Long.toString(++scanCount), Instant.now(), fields[0])
                    .description(fields.length > 1 ? fields[1] : null)
                    .build();
            pendingWrites.acquireUninterruptibly();
            var _ = sortParcel(scan, System.nanoTime()).whenComplete((_, error) -> {
                if (error != null) {
                    System.err.println("parcel=" + scan.parcel() + " is not stored: " + error.getMessage());
                }
                pendingWrites.release();
            });
        }
        pendingWrites.acquireUninterruptibly(MAX_PENDING_WRITE_COUNT);
    }

    private static Lane selectLane(ScreenResult screened) {
        return switch (screened.result().rows().getFirst().verdict()) {
            case CLEAR -> Lane.OUTBOUND;
            case INSPECT -> Lane.INSPECTION;
            case BLOCK -> Lane.QUARANTINE;
        };
    }
}
