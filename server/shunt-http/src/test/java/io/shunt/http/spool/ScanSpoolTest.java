package io.shunt.http.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shunt.api.ErrorCode;
import io.shunt.api.Scan;
import io.shunt.api.ShuntException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ScanSpoolTest {
    private static final int FILE_BYTES = 4 << 10;

    private record Resend(List<Scan> scans, CompletableFuture<Void> outcome) {}

    private final BlockingQueue<Resend> resends = new LinkedBlockingQueue<>();

    private final BlockingQueue<Path> syncedPaths = new LinkedBlockingQueue<>();
    private final Semaphore tokenChecks = new Semaphore(0);

    @TempDir
    private Path root;

    @Test
    void resendsAfterARestartUntilTheWriteIsConfirmed() throws Exception {
        try (ScanSpool spool = openSpool(10, "a")) {
            addScreen(spool, "intake-0", new CompletableFuture<>());
        }

        try (ScanSpool spool = openSpool(10, "a")) {
            resends.take().outcome().completeExceptionally(new ShuntException(ErrorCode.UNAUTHENTICATED, "revoked"));
            Resend resend = resends.take();
            assertThat(resend.scans()).isEqualTo(createScans("intake-0"));
            resend.outcome().complete(null);
            waitUntilEmpty(spool);
            assertThat(SpoolFile.listFiles(spool.getDirectory())).isEmpty();
        }
    }

    @Test
    void resendsScansThatTheClientsBufferCannotHold() throws Exception {
        try (ScanSpool spool = openSpool(10, "a")) {
            addScreen(spool, "intake-0", createFailedOutcome());

            assertThat(resends.take().scans()).isEqualTo(createScans("intake-0"));
        }
    }

    @Test
    void refusesScansAtItsLimitUntilEarlierOnesExpire() throws Exception {
        try (ScanSpool spool = openSpool(1, "a")) {
            var outcome = new CompletableFuture<Void>();
            addScreen(spool, "intake-0", outcome);

            assertThatThrownBy(() -> addScreen(spool, "intake-1", new CompletableFuture<>()))
                    .cause()
                    .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
                    .hasMessageContaining("the spool is full");

            var refusal = new ShuntException(ErrorCode.OUTSIDE_RETENTION, "expired");
            outcome.completeExceptionally(refusal);
            resends.take().outcome().completeExceptionally(refusal);
            waitUntilEmpty(spool);
            addScreen(spool, "intake-1", new CompletableFuture<>());
            assertThat(SpoolFile.listFiles(spool.getDirectory())).hasSize(1);
        }
    }

    @Test
    void acceptsScansAfterManyThatWereConfirmedBeforeTheirWrite() throws Exception {
        List<Scan> scans = Collections.nCopies(100, createScans("intake-0").getFirst());
        try (ScanSpool spool = openSpool(10_000, "a")) {
            for (int round = 0; round < 20; round++) {
                for (int count = 0; count < 40; count++) {
                    spool.addScans(scans, CompletableFuture.allOf(), System.nanoTime() + TimeUnit.MINUTES.toNanos(1))
                            .join();
                }
                // Its write follows the others, so at most 4,001 scans are ever unwritten.
                assertThatNoException().isThrownBy(() -> addScreen(spool, "intake-0", new CompletableFuture<>()));
            }
        }
    }

    @Test
    void resendsOtherStationsWhileOneIsUnavailable() throws Exception {
        try (ScanSpool spool = openSpool(100, "a")) {
            for (int count = 0; count < 2 * ResendQueue.MAX_RESENDS_PER_STATION; count++) {
                addScreen(spool, "intake-0", createFailedOutcome());
            }
            addScreen(spool, "intake-1", createFailedOutcome());

            for (int count = 0; count < ResendQueue.MAX_RESENDS_PER_STATION; count++) {
                assertThat(resends.take().scans()).isEqualTo(createScans("intake-0"));
            }
            assertThat(resends.take().scans()).isEqualTo(createScans("intake-1"));
        }
    }

    @Test
    void adoptsOnlyTheFilesOfStoppedGatewaysOfItsCluster() throws Exception {
        try (ScanSpool running = openSpool(10, "address", "analyst")) {
            try (ScanSpool foreign = openSpool(10, "other address", "other token");
                    ScanSpool first = openSpool(10, "address", "old token");
                    ScanSpool second = openSpool(10, "old address", "token")) {
                addScreen(running, "running", new CompletableFuture<>());
                addScreen(foreign, "foreign", new CompletableFuture<>());
                addScreen(first, "first", new CompletableFuture<>());
                addScreen(second, "second", new CompletableFuture<>());
            }

            try (ScanSpool spool = openSpool(10, "address", "token")) {
                assertThat(List.of(resends.take().scans(), resends.take().scans()))
                        .containsExactlyInAnyOrderElementsOf(List.of(createScans("first"), createScans("second")));
                assertThat(spool.getScreenCount()).isEqualTo(2);
            }
        }
    }

    @Test
    void leavesTheFilesOfAnotherTokenUnlessItsOwnCanStore() throws Exception {
        try (ScanSpool stopped = openSpool(10, "address", "controller")) {
            addScreen(stopped, "intake-0", new CompletableFuture<>());
        }

        try (ScanSpool analyst = openSpool(10, "address", "analyst")) {
            tokenChecks.acquire(2);
            assertThat(analyst.getScreenCount()).isZero();
            try (ScanSpool _ = openSpool(10, "address", "controller")) {
                assertThat(resends.take().scans()).isEqualTo(createScans("intake-0"));
            }
        }
    }

    @Test
    void adoptsTheFilesOfAGatewayThatStopsLater() throws Exception {
        ScanSpool predecessor = openSpool(10, "a");
        addScreen(predecessor, "intake-0", new CompletableFuture<>());

        try (ScanSpool _ = openSpool(10, "a")) {
            predecessor.close();

            assertThat(resends.take().scans()).isEqualTo(createScans("intake-0"));
        }
    }

    @Test
    void resendsOtherStationsWhileOneHoldsTheWholeBudget() throws Exception {
        List<Scan> largeScreen = Collections.nCopies(
                9_000,
                Scan.builder("intake-0", "1", Instant.EPOCH, "P")
                        .description("x".repeat(1_000))
                        .build());
        try (ScanSpool spool = openSpool(10_000, "a")) {
            spool.addScans(largeScreen, createFailedOutcome(), System.nanoTime() + TimeUnit.MINUTES.toNanos(1))
                    .join();
            assertThat(resends.take().scans()).hasSameSizeAs(largeScreen);

            for (int count = 0; count < 3; count++) {
                addScreen(spool, "intake-1", createFailedOutcome());
                Resend resend = resends.take();
                assertThat(resend.scans()).isEqualTo(createScans("intake-1"));
                resend.outcome().complete(null);
            }
        }
    }

    @Test
    void syncsANewFileAndThenItsDirectory() throws Exception {
        try (ScanSpool spool = openSpool(10, "a")) {
            addScreen(spool, "intake-0", new CompletableFuture<>());

            for (Path expected :
                    List.of(SpoolFile.listFiles(spool.getDirectory()).getFirst(), spool.getDirectory())) {
                assertThat(Stream.generate(this::takeSyncedPath).anyMatch(expected::equals))
                        .isTrue();
            }
        }
    }

    private Path takeSyncedPath() {
        try {
            return syncedPaths.take();
        } catch (InterruptedException e) {
            throw new AssertionError("no further path was synced", e);
        }
    }

    @Test
    void leavesHalfOfItsSpaceToScansWhoseTimesAreAccepted() throws Exception {
        try (ScanSpool spool = openSpool(10, "a")) {
            for (int count = 0; count < 20; count++) {
                addScreen(
                        spool,
                        "intake-0",
                        CompletableFuture.failedFuture(new ShuntException(ErrorCode.OUTSIDE_RETENTION, "ahead")));
            }
            addScreen(spool, "intake-1", createFailedOutcome());

            assertThat(spool.getScreenCount()).isEqualTo(6);
        }
    }

    @Test
    void keepsADamagedFileButNeverSendsIt() throws Exception {
        try (ScanSpool spool = openSpool(10, "a")) {
            addScreen(spool, "intake-0", new CompletableFuture<>());
        }
        Path file = SpoolFile.listFiles(root.resolve("0")).getFirst();
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);

        try (ScanSpool spool = openSpool(10, "a")) {
            waitUntilEmpty(spool);
        }

        assertThat(resends).isEmpty();
        assertThat(Path.of(file + ".damaged")).exists();
    }

    private ScanSpool openSpool(int maxFileCount, String... clusterKeys) throws IOException {
        return new ScanSpool(
                root,
                List.of(clusterKeys),
                (long) maxFileCount * FILE_BYTES,
                scans -> {
                    if (scans.isEmpty()) {
                        tokenChecks.release();
                        return clusterKeys[clusterKeys.length - 1].equals("analyst")
                                ? createFailedOutcome()
                                : CompletableFuture.allOf();
                    }
                    var resend = new Resend(scans, new CompletableFuture<>());
                    resends.add(resend);
                    return resend.outcome();
                },
                syncedPaths::add);
    }

    private static void addScreen(ScanSpool spool, String station, CompletableFuture<Void> storeOutcome) {
        spool.addScans(createScans(station), storeOutcome, System.nanoTime() + TimeUnit.MINUTES.toNanos(1))
                .join();
    }

    private static CompletableFuture<Void> createFailedOutcome() {
        return CompletableFuture.failedFuture(new ShuntException(ErrorCode.OUTCOME_UNKNOWN, "the buffer is full"));
    }

    private static List<Scan> createScans(String station) {
        return List.of(Scan.builder(station, "1", Instant.EPOCH, "Pä").build());
    }

    private static void waitUntilEmpty(ScanSpool spool) throws InterruptedException {
        while (spool.getScreenCount() > 0) {
            Thread.sleep(5);
        }
    }
}
