package io.shunt.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shunt.api.Scan;
import io.shunt.node.config.ScorerConfig;
import io.shunt.node.sandbox.ProcessSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import java.util.function.IntSupplier;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each scorer returns the weight of its provider, which it loads on a thread of the pool that the parcel names. */
class ScorerSystemClassLoaderTest {
    private static final String SOURCE = """
            import java.net.*;
            import java.nio.channels.*;
            import java.util.ServiceLoader;
            import java.util.concurrent.*;
            import java.util.function.IntSupplier;
            public class CLASS_NAME implements io.shunt.api.Scorer, IntSupplier {
                public int getAsInt() { return WEIGHT; }

                public int score(io.shunt.api.Scan scan) {
                    System.setProperty("java.awt.headless", "true");
                    var weight = new CompletableFuture<Integer>();
                    // Unlike a join, acquiring the semaphore never runs the task on this thread.
                    var completion = new Semaphore(0);
                    Executor executor = switch (scan.parcel()) {
                        case "common" -> ForkJoinPool.commonPool();
                        case "delayed" -> CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run);
                        case "event queue" -> java.awt.EventQueue::invokeLater;
                        case "channel" -> task -> runInCompletionHandler(task);
                        default -> new ForkJoinPool(1);
                    };
                    executor.execute(() -> {
                        try {
                            if (Thread.currentThread() instanceof ForkJoinWorkerThread thread) {
                                thread.setContextClassLoader(thread.getContextClassLoader());
                            }
                            weight.complete(ServiceLoader.load(IntSupplier.class).findFirst().map(IntSupplier::getAsInt).orElse(0));
                        } catch (Throwable e) {
                            weight.completeExceptionally(e);
                        }
                        completion.release();
                    });
                    completion.acquireUninterruptibly();
                    return weight.join();
                }

                private static void runInCompletionHandler(Runnable task) {
                    try (var server = AsynchronousServerSocketChannel.open()) {
                        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                        server.accept(null, new CompletionHandler<AsynchronousSocketChannel, Object>() {
                            public void completed(AsynchronousSocketChannel result, Object attachment) { task.run(); }
                            public void failed(Throwable failure, Object attachment) { task.run(); }
                        });
                    } catch (java.io.IOException e) {
                        throw new java.io.UncheckedIOException(e);
                    }
                }
            }""";

    private static final String FOR_NAME_SOURCE =
            SOURCE.replace("ServiceLoader.load(IntSupplier.class).findFirst()", """
            java.util.Optional.of((IntSupplier) Class.forName("Model", true, Thread.currentThread().getContextClassLoader())
                    .getConstructor().newInstance())""");

    /** Its task is a {@link LibraryTask}. */
    private static final String LIBRARY_TASK_SOURCE = """
            import java.util.concurrent.*;
            public class CLASS_NAME implements io.shunt.api.Scorer, java.util.function.IntSupplier {
                public int getAsInt() { return WEIGHT; }

                public int score(io.shunt.api.Scan scan) {
                    try {
                        var task = new FutureTask<>((Callable<?>) Class.forName("%s").getConstructor().newInstance());
                        (scan.parcel().equals("common") ? ForkJoinPool.commonPool() : new ForkJoinPool(1)).execute(task);
                        return (Integer) task.get();
                    } catch (Exception e) {
                        throw new IllegalStateException(e.getCause());
                    }
                }
            }""".formatted(LibraryTask.class.getName());

    /** Is on the node's class path, like Shunt's libraries. */
    public static final class LibraryTask implements Callable<Integer> {
        @Override
        public Integer call() {
            return ServiceLoader.load(IntSupplier.class)
                    .findFirst()
                    .map(IntSupplier::getAsInt)
                    .orElse(0);
        }
    }

    @TempDir
    private Path directory;

    private List<ScorerConfig> scorers;

    @Test
    void poolThreadsUseTheClassPathOfTheOnlyScorer() throws Exception {
        try (ProcessSandbox sandbox = openSandbox(describeVersion(compileScorer("Model", 1)))) {
            assertThat(computeScores(sandbox, "common")).containsExactly(1);
            assertThat(computeScores(sandbox, "private")).containsExactly(1);
        }
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listSources")
    void everyThreadLoadsTheClassOfItsOwnScorer(String source) throws Exception {
        try (ProcessSandbox sandbox =
                openSandbox(describeVersion(compileScorer(source, "Model", 1), compileScorer(source, "Model", 2)))) {
            for (String poolName : List.of("common", "private", "delayed", "channel", "event queue")) {
                assertThat(computeScores(sandbox, poolName)).as(poolName).containsExactly(1, 2);
            }
        }
    }

    static List<String> listSources() {
        return List.of(SOURCE, FOR_NAME_SOURCE, LIBRARY_TASK_SOURCE);
    }

    @Test
    void scoresUnderTheLegacyDigestDoNotChange() throws Exception {
        ScorerArchive.Version version = describeVersion(compileScorer("Model", 1));

        try (ProcessSandbox sandbox = openSandbox(version.resolveDigest(version.legacyDigest()))) {
            assertThat(computeScores(sandbox, "common")).containsExactly(0);
            assertThat(computeScores(sandbox, "private")).containsExactly(0);
        }
    }

    private ScorerConfig compileScorer(String className, int weight) throws Exception {
        return compileScorer(SOURCE, className, weight);
    }

    private ScorerConfig compileScorer(String template, String className, int weight) throws Exception {
        String name = "scorer" + weight;
        Path classDirectory = directory.resolve(name);
        Path serviceDirectory = Files.createDirectories(classDirectory.resolve("META-INF/services"));
        Files.writeString(serviceDirectory.resolve("java.util.function.IntSupplier"), className);
        Path source = Files.writeString(
                directory.resolve(className + ".java"),
                template.replace("CLASS_NAME", className).replace("WEIGHT", String.valueOf(weight)));
        Path apiPath = Path.of(
                Scan.class.getProtectionDomain().getCodeSource().getLocation().toURI());
        String[] arguments = {
            "-proc:none", "-cp", apiPath.toString(), "-d", classDirectory.toString(), source.toString()
        };
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
        return ScorerConfig.createForClass(name, className, List.of(name), Map.of());
    }

    private ScorerArchive.Version describeVersion(ScorerConfig... scorers) throws IOException {
        return ScorerDigests.describeVersion(List.of(scorers), directory);
    }

    private ProcessSandbox openSandbox(ScorerArchive.Version version) throws IOException {
        scorers = version.scorers();
        return new ProcessSandbox(version, directory.resolve("crash.log"));
    }

    private List<Integer> computeScores(ProcessSandbox sandbox, String poolName) {
        Scan scan = Scan.builder("intake-0", "1", Instant.EPOCH, poolName).build();
        return scorers.stream()
                .map(scorer -> sandbox.computeScore(scorer.name(), scan))
                .toList();
    }
}
