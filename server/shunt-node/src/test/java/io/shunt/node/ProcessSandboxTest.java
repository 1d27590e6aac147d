package io.shunt.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.sandbox.ProcessSandbox;
import io.shunt.node.sandbox.SandboxProcessor;
import io.shunt.testkit.SimulatedNetwork;
import io.shunt.testkit.TimerProcessor;
import io.shunt.testkit.VirtualScheduler;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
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
    void processWithoutCallsBecomesTheStandbyAfterAFailover() throws IOException {
        try (ProcessSandbox sandbox = openHaltingSandbox()) {
            List<Integer> processIds = new ArrayList<>();
            for (int count = 0; count < 3; count++) {
                waitForStandby(sandbox);
                assertThat(sandbox.failOver()).isTrue();
                processIds.add(computeScore(sandbox, "sound"));
            }

            assertThat(processIds.get(2)).isEqualTo(processIds.get(0)).isNotEqualTo(processIds.get(1));
        }
    }

    private ProcessSandbox openHaltingSandbox() throws IOException {
        return openSandbox(ScorerConfig.createForClass("risk", HaltingScorer.class.getName(), List.of(), Map.of()));
    }

    private static void waitForStandby(ProcessSandbox sandbox) {
        assertThat(waitUntil(() -> !sandbox.isStandbyPending(), TIMEOUT)).isTrue();
    }

    @Test
    void refusesFilesThatDoNotMatchTheDigest() throws IOException {
        Path model = Files.write(directory.resolve("model.bin"), new byte[] {100});
        ScorerArchive.Version version =
                ScorerDigests.describeVersion(List.of(createModelConfig(ModelScorer.class)), directory);
        Files.write(model, new byte[] {0});

        assertThatThrownBy(() -> ProcessSandbox.openWithoutStandIns(version, directory.resolve("crash.log")))
                .hasMessageContaining("does not match its digest");
    }

    @ParameterizedTest
    @ValueSource(classes = {ModelScorer.class, LazyModelScorer.class, RetainedUrlScorer.class})
    void damageAfterTheStartReachesNeitherARunningNorALaterProcess(Class<?> scorerClass) throws IOException {
        Path model = Files.write(directory.resolve("model.bin"), new byte[] {100});
        try (ProcessSandbox sandbox = openSandbox(createModelConfig(scorerClass))) {
            Files.write(model, new byte[] {0});

            assertThat(computeScore(sandbox, "parcel")).isEqualTo(100);
            assertThat(waitUntil(sandbox::prepareIsolatedProcess, TIMEOUT)).isTrue();
            assertThat(sandbox.getIsolatedScorers()
                            .getFirst()
                            .score(Scan.builder("intake-0", "1", Instant.EPOCH, "parcel")
                                    .build()))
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
    void letsOneAbandonedCallFinish() throws IOException {
        var scheduler = new VirtualScheduler(1);
        var processor = new SandboxProcessor(new TimerProcessor(
                scheduler, new SimulatedNetwork(scheduler).addNode("rule-0").getLoop()));
        var score = new AtomicInteger();
        try (ProcessSandbox sandbox = openSandbox()) {
            processor
                    .runIsolated(
                            _ -> {
                                score.set(computeScore(sandbox, "12"));
                                return false;
                            },
                            () -> {})
                    .setThrottled(true);
            scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(score).hasValue(7);
    }

    @Test
    void reportsTheTimeForWhichACallBlocked() throws IOException {
        assumeThat(Path.of("/proc/thread-self/schedstat")).exists();
        var processor = new SandboxProcessor(null);
        try (ProcessSandbox sandbox = openSandbox()) {
            long startNanos = processor.getBlockedTimeNanos();

            computeScore(sandbox, "1");

            assertThat(processor.getBlockedTimeNanos() - startNanos).isGreaterThan(SECONDS.toNanos(1) / 2);
        }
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
                ScorerDigests.describeVersion(List.of(config), directory),
                null,
                scorer -> scorer,
                directory.resolve("crash.log"));
    }

    private static int computeScore(ProcessSandbox sandbox, String parcel) {
        return sandbox.getSharedScorers()
                .getFirst()
                .score(Scan.builder("intake-0", "1", Instant.EPOCH, parcel).build());
    }
}
