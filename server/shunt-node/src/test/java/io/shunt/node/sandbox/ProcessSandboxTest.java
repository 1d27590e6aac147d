package io.shunt.node.sandbox;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shunt.api.BatchScorer;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.node.ScorerArchive;
import io.shunt.node.ScorerDigests;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.fault.ScorerFaults;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.runtime.OwnTime;
import io.shunt.testkit.KnownIssue;
import io.shunt.worker.StandInScorer;
import io.shunt.worker.scoring.BatchResult;
import io.shunt.worker.scoring.BatchRunner.CallState;
import io.shunt.worker.scoring.ScorerLimits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated
class ProcessSandboxTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    private Path directory;

    /** Blocks for as many seconds as the parcel says. */
    public static final class SlowScorer implements Scorer {
        @Override
        public int score(Scan scan) {
            return new CompletableFuture<Integer>()
                    .completeOnTimeout(7, Long.parseLong(scan.parcel()), SECONDS)
                    .join();
        }
    }

    /** Returns the first byte that its model had at its start. */
    public static final class ModelScorer implements Scorer {
        private final int score = new LazyModelScorer().score(null);

        @Override
        public int score(Scan scan) {
            return score;
        }
    }

    /** Writes to its model or deletes it, as the parcel says. Returns -1 if that is refused, and otherwise looks the model up. */
    public static final class ModifyingScorer implements Scorer {
        @Override
        public int score(Scan scan) {
            Path model = Path.of(Thread.currentThread()
                    .getContextClassLoader()
                    .getResource("model.bin")
                    .getPath());
            try {
                if (scan.parcel().equals("deletes")) {
                    Files.delete(model);
                } else {
                    Files.write(model, new byte[] {0}, StandardOpenOption.WRITE);
                }
            } catch (IOException _) {
                return -1;
            }
            return new LazyModelScorer().score(scan);
        }
    }

    /** Returns the first byte that its model has at the call. */
    public static final class LazyModelScorer implements Scorer {
        @Override
        public int score(Scan scan) {
            try (var input = Thread.currentThread().getContextClassLoader().getResourceAsStream("model.bin")) {
                return input.read();
            } catch (IOException _) {
                return 1_000;
            }
        }
    }

    /** Looks up its model once, and returns the first byte that it has at the call. */
    public static final class RetainedUrlScorer implements Scorer {
        private final URL modelUrl =
                Thread.currentThread().getContextClassLoader().getResource("model.bin");

        @Override
        public int score(Scan scan) {
            try (var input = modelUrl.openStream()) {
                return input.read();
            } catch (IOException _) {
                return 1_000;
            }
        }
    }

    /** Returns the id of its process, or halts it. */
    public static final class HaltingScorer implements Scorer {
        @Override
        public int score(Scan scan) {
            if (scan.parcel().equals("halts")) {
                Runtime.getRuntime().halt(1);
            }
            return (int) ProcessHandle.current().pid();
        }
    }

    @Test
    void standbyScoresTheFirstRowAfterACrash() throws IOException {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            for (int count = 0; count < 2; count++) {
                waitForStandby(sandbox);
                int processId = computeScore(sandbox, "sound");

                assertThatThrownBy(() -> computeScore(sandbox, "halts")).hasMessageContaining("ended its process");

                assertThat(computeScore(sandbox, "sound")).isNotEqualTo(processId);
            }
        }
    }

    @Test
    void kernelKillsTheScorerProcessFirstWhenOutOfMemory() throws IOException {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            Path file = Path.of("/proc/%d/oom_score_adj".formatted(computeScore(sandbox, "sound")));

            assertThat(Files.readString(file).strip()).isEqualTo("1000");
        }
    }

    @Test
    void processWithoutCallsBecomesTheStandbyAfterAFailover() throws IOException {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            List<Integer> processIds = new ArrayList<>();
            for (int count = 0; count < 3; count++) {
                waitForStandby(sandbox);
                assertThat(sandbox.getSupervisor("risk").failOver()).isTrue();
                processIds.add(computeScore(sandbox, "sound"));
            }

            assertThat(processIds.get(2)).isEqualTo(processIds.get(0)).isNotEqualTo(processIds.get(1));
        }
    }

    @Test
    void standbyBecomesTheIsolatedProcessOnceAndIsReplaced() throws IOException {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            ScorerSupervisor supervisor = sandbox.getSupervisor("risk");
            waitForStandby(sandbox);

            assertThat(supervisor.tryIsolateStandby()).isTrue();

            assertThat(supervisor.prepareIsolatedProcess()).isTrue();
            assertThat(supervisor.findIsolatedProcess().computeScore(encodeScan("sound")))
                    .isNotEqualTo(computeScore(sandbox, "sound"));
            waitForStandby(sandbox);
            supervisor.killIsolatedProcess();
            assertThat(waitUntil(() -> supervisor.findIsolatedProcess() == null, TIMEOUT))
                    .isTrue();
            assertThat(supervisor.tryIsolateStandby()).isFalse();
        }
    }

    /** Spins, or else sleeps with its lock held, and never returns. */
    public static final class LockingScorer implements Scorer {
        @Override
        public int score(Scan scan) {
            while (scan.parcel().equals("spins")) {
                Thread.onSpinWait();
            }
            return scan.parcel().equals("CONTROL") ? 0 : waitWithLock();
        }

        private synchronized int waitWithLock() {
            return new CompletableFuture<Integer>().join();
        }
    }

    @Test
    void reportsWhichOverdueCallHoldsALockWhichWaitsAndWhichComputes() throws IOException {
        try (ProcessSandbox sandbox =
                openSandbox(ScorerConfig.createForClass("risk", LockingScorer.class.getName(), List.of(), Map.of()))) {
            ScorerProcess.PendingBatch spinning = sendBatch(sandbox, new CompletableFuture<>(), "spins");
            ScorerProcess.PendingBatch owner = sendBatch(sandbox, new CompletableFuture<>(), "locks");
            var _ = owner.truncateBatch();
            assertThat(waitUntil(() -> owner.getCallState() == CallState.WAITING, TIMEOUT))
                    .isTrue();

            ScorerProcess.PendingBatch blocked = sendBatch(sandbox, new CompletableFuture<>(), "locks");

            assertThat(waitUntil(
                            () -> blocked.getCallState() == CallState.BLOCKED
                                    && owner.getCallState() == CallState.HOLDS_AWAITED_LOCK,
                            TIMEOUT))
                    .isTrue();
            assertThat(spinning.getCallState()).isEqualTo(CallState.RUNNABLE);

            var _ = blocked.truncateBatch();
            long blockedNanos = blocked.getOwnNanos();
            long ownerNanos = owner.getOwnNanos();
            assertThat(waitUntil(() -> owner.getOwnNanos() > ownerNanos + 10 * OwnTime.INTERVAL_NANOS, TIMEOUT))
                    .isTrue();
            assertThat(blocked.getOwnNanos()).isLessThanOrEqualTo(blockedNanos + 2 * OwnTime.INTERVAL_NANOS);
        }
    }

    @Test
    void countsAPollingWaitAsOwnTimeButNoWaitForASemaphore() throws IOException {
        try (ProcessSandbox sandbox =
                openSandbox(ScorerConfig.createForClass("risk", PollingScorer.class.getName(), List.of(), Map.of()))) {
            ScorerProcess.PendingBatch polling = sendBatch(sandbox, new CompletableFuture<>(), "polls");
            var _ = polling.truncateBatch();
            assertThat(waitUntil(() -> polling.getOwnNanos() > 25 * OwnTime.INTERVAL_NANOS, TIMEOUT))
                    .isTrue();

            ScorerProcess.PendingBatch blocked = sendBatch(sandbox, new CompletableFuture<>(), "polls");

            assertThat(waitUntil(() -> blocked.getCallState() == CallState.BLOCKED, TIMEOUT))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"runAsync", "thenRunAsync"})
    void countsNoWaitInTheQueueOfAScorersExecutorAsOwnTime(String methodName) throws IOException {
        try (ProcessSandbox sandbox =
                openSandbox(ScorerConfig.createForClass("risk", ExecutorScorer.class.getName(), List.of(), Map.of()))) {
            ScorerProcess.PendingBatch served = sendBatch(sandbox, new CompletableFuture<>(), methodName);
            var _ = served.truncateBatch();
            assertThat(waitUntil(() -> served.getOwnNanos() > 10 * OwnTime.INTERVAL_NANOS, TIMEOUT))
                    .isTrue();

            ScorerProcess.PendingBatch queued = sendBatch(sandbox, new CompletableFuture<>(), "sound");
            assertThat(waitUntil(() -> queued.getCallState() == CallState.BLOCKED, TIMEOUT))
                    .isTrue();
            var _ = queued.truncateBatch();
            long servedNanos = served.getOwnNanos();

            assertThat(waitUntil(() -> served.getOwnNanos() > servedNanos + 10 * OwnTime.INTERVAL_NANOS, TIMEOUT))
                    .isTrue();
            assertThat(queued.getOwnNanos()).isLessThanOrEqualTo(2 * OwnTime.INTERVAL_NANOS);
        }
    }

    @Test
    void countsTheWaitOfEachCallForInputBesideABackgroundTask() throws IOException {
        try (ProcessSandbox sandbox =
                openSandbox(ScorerConfig.createForClass("risk", RemoteScorer.class.getName(), List.of(), Map.of()))) {
            var control = new CompletableFuture<BatchResult>();
            var _ = sendBatch(sandbox, control, "CONTROL");
            control.join();
            var _ = sendBatch(sandbox, new CompletableFuture<>(), "first");
            ScorerProcess.PendingBatch second = sendBatch(sandbox, new CompletableFuture<>(), "second");
            var _ = second.truncateBatch();

            assertThat(waitUntil(() -> second.getOwnNanos() > 10 * OwnTime.INTERVAL_NANOS, TIMEOUT))
                    .isTrue();
        }
    }

    /** Known issue. See journal/bugs/starved-sound-row-listed.md. */
    @Test
    void countsTheWaitOfEachCallBesideABackgroundTaskThatStartedLate() throws IOException {
        try (ProcessSandbox sandbox =
                openSandbox(ScorerConfig.createForClass("risk", LateTaskScorer.class.getName(), List.of(), Map.of()))) {
            Path markerFile = directory.resolve("started");
            ScorerProcess.PendingBatch first = sendBatch(sandbox, new CompletableFuture<>(), markerFile.toString());
            var _ = first.truncateBatch();
            assertThat(waitUntil(() -> Files.exists(markerFile), TIMEOUT)).isTrue();
            ScorerProcess.PendingBatch second = sendBatch(sandbox, new CompletableFuture<>(), "second");
            var _ = second.truncateBatch();
            assertThat(waitUntil(
                            () -> second.getCallState() == CallState.BLOCKED
                                    || second.getOwnNanos() > SECONDS.toNanos(5),
                            TIMEOUT))
                    .isTrue();
            long firstNanos = first.getOwnNanos();
            long secondNanos = second.getOwnNanos();

            assertThat(waitUntil(() -> first.getOwnNanos() > firstNanos + 10 * OwnTime.INTERVAL_NANOS, TIMEOUT))
                    .isTrue();

            KnownIssue.expectFailure(
                    "own time",
                    () -> assertThat(second.getOwnNanos() - secondNanos)
                            .as("own time")
                            .isGreaterThan(5 * OwnTime.INTERVAL_NANOS));
        }
    }

    /** No response ever arrives. A row that names a file starts a background task, which creates that file. */
    public static final class LateTaskScorer implements Scorer {
        @Override
        public int score(Scan scan) {
            if (scan.parcel().startsWith("/")) {
                var _ = Executors.newSingleThreadExecutor().submit(() -> {
                    Files.createFile(Path.of(scan.parcel()));
                    return new CompletableFuture<Integer>().join();
                });
            }
            return scan.parcel().equals("CONTROL") ? 0 : new CompletableFuture<Integer>().join();
        }
    }

    /** No response ever arrives. */
    public static final class RemoteScorer implements Scorer {
        public RemoteScorer() {
            var started = new CompletableFuture<Boolean>();
            Executors.newSingleThreadExecutor().execute(() -> {
                started.complete(true);
                new CompletableFuture<Integer>().join();
            });
            started.join();
        }

        @Override
        public int score(Scan scan) {
            return scan.parcel().equals("CONTROL") ? 0 : new CompletableFuture<Integer>().join();
        }
    }

    /** Runs every row except the control row on one thread of its own. A row that names the method that submits it hangs. */
    public static final class ExecutorScorer implements Scorer {
        private final Executor executor = Executors.newSingleThreadExecutor();

        @Override
        public int score(Scan scan) {
            Runnable task = () -> {
                while (scan.parcel().endsWith("Async")) {
                    LockSupport.parkNanos(SECONDS.toNanos(1));
                }
            };
            switch (scan.parcel()) {
                case "CONTROL" -> {}
                case "thenRunAsync" ->
                    CompletableFuture.completedFuture(0)
                            .thenRunAsync(task, executor)
                            .join();
                default -> CompletableFuture.runAsync(task, executor).join();
            }
            return 0;
        }
    }

    public static final class PollingScorer implements Scorer {
        private final Semaphore permit = new Semaphore(1);

        @Override
        public int score(Scan scan) {
            if (scan.parcel().equals("CONTROL")) {
                return 0;
            }
            permit.acquireUninterruptibly();
            try (Selector selector = Selector.open()) {
                while (true) {
                    selector.select(10);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private ProcessSandbox openHaltingSandbox() throws IOException {
        return openSandbox(ScorerConfig.createForClass("risk", HaltingScorer.class.getName(), List.of(), Map.of()));
    }

    private static void waitForStandby(ProcessSandbox sandbox) {
        assertThat(waitUntil(() -> !sandbox.getSupervisor("risk").isStandbyPending(), TIMEOUT))
                .isTrue();
    }

    @Test
    void refusesFilesThatDoNotMatchTheDigest() throws IOException {
        Path model = Files.write(directory.resolve("model.bin"), new byte[] {100});
        ScorerArchive.Version version =
                ScorerDigests.describeVersion(List.of(createModelConfig(ModelScorer.class)), directory);
        Files.write(model, new byte[] {0});

        assertThatThrownBy(() -> new ProcessSandbox(version, directory.resolve("crash.log")))
                .hasMessageContaining("does not match its digest");
    }

    @ParameterizedTest
    @ValueSource(classes = {ModelScorer.class, LazyModelScorer.class, RetainedUrlScorer.class})
    void damageAfterTheStartReachesNeitherARunningNorALaterProcess(Class<?> scorerClass) throws IOException {
        Path model = Files.write(directory.resolve("model.bin"), new byte[] {100});
        try (ProcessSandbox sandbox = openSandbox(createModelConfig(scorerClass))) {
            Files.write(model, new byte[] {0});

            assertThat(computeScore(sandbox, "parcel")).isEqualTo(100);
            assertThat(waitUntil(sandbox.getSupervisor("risk")::prepareIsolatedProcess, TIMEOUT))
                    .isTrue();
            assertThat(sandbox.getSupervisor("risk").findIsolatedProcess().computeScore(encodeScan("parcel")))
                    .isEqualTo(100);
        }
    }

    @Test
    void scorerCannotWriteToItsFilesAndHaltsWithoutOne() throws IOException {
        Files.write(directory.resolve("model.bin"), new byte[] {100});
        try (ProcessSandbox sandbox = openSandbox(createModelConfig(ModifyingScorer.class))) {
            assertThat(computeScore(sandbox, "writes")).isEqualTo(-1);
            assertThatThrownBy(() -> computeScore(sandbox, "deletes")).hasMessageContaining("ended its process");
        }
    }

    private static ScorerConfig createModelConfig(Class<?> scorerClass) {
        return ScorerConfig.createForClass("risk", scorerClass.getName(), List.of("model.bin"), Map.of());
    }

    @Test
    void letsOneAbandonedCallFinishAndAnswersLaterBatchesFirst() throws IOException {
        try (ProcessSandbox sandbox = openSandbox()) {
            var result = new CompletableFuture<BatchResult>();
            sendBatch(sandbox, result, "12").setAbandoned(true);

            assertThat(computeScore(sandbox, "0")).isEqualTo(7);
            assertThat(result).isNotDone();
            assertThat(result.join().getScore(0)).isEqualTo(7);
        }
    }

    @Test
    void crashNamesTheRowThatWasRunning() throws IOException {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            BatchResult result;
            // A batch on a cold or starved thread ends before its third row.
            do {
                result = computeBatch(sandbox, "sound", "sound", "halts", "sound");
            } while (result.getEndIndex() < 3 && result.findFirstRowFailure() == null);

            assertThat(result.isFatal()).isTrue();
            assertThat(List.of(result.getStartIndex(), result.getEndIndex())).containsExactly(2, 3);
        }
    }

    /** The worker blames the first row for whatever happens to such a batch. */
    @Test
    void batchThatIsTruncatedBeforeItsStartRunsOnlyItsFirstRow() throws Exception {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            int processId = computeScore(sandbox, "sound");
            var result = new CompletableFuture<BatchResult>();
            runShell("kill -STOP %1$d; while grep -L 'T (stopped)' /proc/%1$d/task/*/status | grep -q .; do :; done"
                    .formatted(processId));

            assertThat(sendBatch(sandbox, result, "sound", "halts").truncateBatch())
                    .hasValue(0);
            runShell("kill -CONT " + processId);

            assertThat(result.join().getEndIndex()).isOne();
            assertThat(result.join().getScore(0)).isEqualTo(processId);
        }
    }

    private static void runShell(String command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }

    /** On another thread, returns each parcel's number. It omits the score of parcel 0. */
    public static final class NumberScorer implements BatchScorer {
        private final int maxConcurrency;

        public NumberScorer(Map<String, String> settings) {
            maxConcurrency = Integer.parseInt(settings.get("concurrency"));
        }

        @Override
        public CompletionStage<int[]> scoreBatch(List<Scan> scans) {
            Thread.currentThread().interrupt();
            return CompletableFuture.supplyAsync(() -> scans.stream()
                    .mapToInt(scan -> Integer.parseInt(scan.parcel()))
                    .filter(score -> score != 0)
                    .toArray());
        }

        @Override
        public int getMaxConcurrency() {
            return maxConcurrency;
        }
    }

    @Test
    void batchScorerGetsAllRowsInOneCall() throws IOException {
        try (ProcessSandbox sandbox = openNumberSandbox(3)) {
            assertThat(sandbox.getSupervisor("risk").getDeclaredLimits()).isEqualTo(new ScorerLimits(3, 64));
            BatchResult result = computeBatch(sandbox, "5", "6", "7");
            assertThat(IntStream.range(0, result.getEndIndex()).map(result::getScore))
                    .containsExactly(5, 6, 7);

            assertThat(computeBatch(sandbox, "5", "text").findFailure(0).getMessage())
                    .startsWith("java.lang.NumberFormatException");
            assertThat(computeBatch(sandbox, "0", "5").findFailure(0).getMessage())
                    .contains("score_count=1, expected 2");
        }
    }

    @Test
    void refusesABatchScorerWithoutConcurrency() {
        assertThatThrownBy(() -> openNumberSandbox(0)).hasMessageContaining("scorer risk declares max_concurrency=0");
    }

    private ProcessSandbox openNumberSandbox(int maxConcurrency) throws IOException {
        return openSandbox(ScorerConfig.createForClass(
                "risk",
                NumberScorer.class.getName(),
                List.of(),
                Map.of("concurrency", String.valueOf(maxConcurrency))));
    }

    @Test
    void standInBurnsItsCostAndTakesFaultsInAChildProcess() throws IOException {
        try (ProcessSandbox sandbox =
                openSandbox(ScorerConfig.createStandIn("risk", 2_000).withChildProcess())) {
            ScorerProcess process = sandbox.getSupervisor("risk").selectSharedProcess();
            List<ByteString> payloads = List.of(encodeScan("parcel"));
            var burnedNanos = new CompletableFuture<Long>();
            var faultyResult = new CompletableFuture<BatchResult>();

            process.trySendBatch(
                    new BatchRequest(payloads, Long.MAX_VALUE, null), (_, nanos) -> burnedNanos.complete(nanos));
            assertThat(burnedNanos.join()).isGreaterThan(1_800_000);
            process.trySendBatch(
                    new BatchRequest(payloads, Long.MAX_VALUE, new ScorerFaults(true, 1)),
                    (result, _) -> faultyResult.complete(result));
            assertThat(faultyResult.join().findFailure(0).getMessage()).contains("injected scorer_error");
            assertThat(computeScore(sandbox, "parcel"))
                    .isEqualTo(StandInScorer.createWithoutCost("risk").score(ScanCodec.decode(payloads.getFirst())));
        }
    }

    private static BatchResult computeBatch(ProcessSandbox sandbox, String... parcels) {
        var result = new CompletableFuture<BatchResult>();
        sendBatch(sandbox, result, parcels);
        return result.join();
    }

    private static ScorerProcess.PendingBatch sendBatch(
            ProcessSandbox sandbox, CompletableFuture<BatchResult> result, String... parcels) {
        var request = new BatchRequest(
                Stream.of(parcels).map(ProcessSandboxTest::encodeScan).toList(), Long.MAX_VALUE, null);
        return sandbox.getSupervisor("risk")
                .selectSharedProcess()
                .trySendBatch(request, (received, _) -> result.complete(received));
    }

    private static ByteString encodeScan(String parcel) {
        return ScanCodec.encode(
                Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build());
    }

    @Test
    void startsIfTheTemporaryDirectoryIsTooLongForASocketPath() throws IOException {
        String previous = System.setProperty(
                "java.io.tmpdir",
                Files.createDirectory(directory.resolve("d".repeat(100))).toString());
        try (ProcessSandbox sandbox = openSandbox()) {
            assertThat(computeScore(sandbox, "0")).isEqualTo(7);
        } finally {
            System.setProperty("java.io.tmpdir", previous);
        }
    }

    private ProcessSandbox openSandbox() throws IOException {
        return openSandbox(ScorerConfig.createForClass("risk", SlowScorer.class.getName(), List.of(), Map.of()));
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        }
        return true;
    }

    private ProcessSandbox openSandbox(ScorerConfig config) throws IOException {
        return new ProcessSandbox(
                ScorerDigests.describeVersion(List.of(config), directory), directory.resolve("crash.log"));
    }

    private static int computeScore(ProcessSandbox sandbox, String parcel) {
        return sandbox.computeScore(
                "risk", Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build());
    }
}
