package io.shunt.node.sandbox;

import io.shunt.api.BatchScorer;
import io.shunt.node.Scorers;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.worker.scoring.ScoreRun;
import io.shunt.worker.scoring.ScorerAdapter;
import io.shunt.worker.scoring.ScorerLimits;
import io.shunt.worker.scoring.ScorerSandbox;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * The entry point of a scorer process. Its first connection configures it and then carries batches, and the second
 * carries their results. It ends with its worker, which holds its standard input open.
 */
public final class ScorerMain {
    /** {@link Runtime#exit} logs here, on the calling thread, before the shutdown begins. */
    private static final Logger EXIT_LOGGER = Logger.getLogger("java.lang.Runtime");

    @FunctionalInterface
    private interface Service {
        void run() throws IOException, InterruptedException;
    }

    private ScorerMain() {}

    /** The only argument is the directory that has the class path, the {@link ProgressTable} and the socket to listen on. */
    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        startService("parent-watcher", directory, () -> System.in.transferTo(OutputStream.nullOutputStream()));
        startService("batch-receiver", directory, () -> serveWorker(directory));
    }

    static Path getSocketPath(Path directory) {
        return directory.resolve("socket");
    }

    /** The process is of no use without any one of its services, and the worker replaces it when it halts. */
    private static void startService(String name, Path directory, Service service) {
        Thread.ofPlatform().name(name).start(() -> {
            try {
                service.run();
            } catch (EOFException _) {
                // The worker has ended.
            } catch (IOException | InterruptedException | RuntimeException e) {
                System.err.println("shunt: the scorer process halts, because its thread=" + name + " failed: " + e);
            } finally {
                haltProcess(directory);
            }
        });
    }

    /** All services end when the worker does, and only the first may delete {@code directory}. */
    private static synchronized void haltProcess(Path directory) {
        try {
            DirectoryTrees.delete(directory);
        } catch (IOException e) {
            System.err.println("shunt: the scorer process cannot delete directory=" + directory + ": " + e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void serveWorker(Path directory) throws IOException {
        ProgressTable progress = ProgressTable.attachTable(directory);
        try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            listener.bind(UnixDomainSocketAddress.of(getSocketPath(directory)));
            var requests = new Connection(listener.accept());
            var throttle = new CallThrottle(progress);
            BatchServer server = createServer(requests, listener.accept(), directory, progress, throttle);
            startService("call-throttle", directory, throttle::throttleCalls);
            server.serveMessages(requests.input);
        }
    }

    /** Answers with a list of errors. After a success it is empty, and the scorer's limits follow. */
    private static BatchServer createServer(
            Connection requests, SocketChannel results, Path directory, ProgressTable progress, CallThrottle throttle)
            throws IOException {
        requests.readMap().forEach(System::setProperty);
        boolean isParentFirst = requests.input.readBoolean();
        ScorerConfig config = requests.readConfig();
        try {
            var meter = new StandInMeter();
            BatchScorer scorer = config.className() == null
                    ? new ScorerAdapter(Scorers.createStandIn(config, meter))
                    : Scorers.loadSealedScorer(config, directory, isParentFirst);
            ScorerLimits limits = Scorers.readLimits(config, scorer);
            EXIT_LOGGER.setLevel(Level.FINE);
            EXIT_LOGGER.setFilter(_ -> {
                BatchServer.interceptExit();
                return false;
            });
            // No row should wait for the classes of a run to load.
            new ScoreRun(
                            meter,
                            _ -> CompletableFuture.completedFuture(new int[1]),
                            limits,
                            List.of(ScorerSandbox.MADE_UP_PAYLOAD),
                            Long.MAX_VALUE)
                    .runStep(0);
            var server = new BatchServer(scorer, limits, meter, progress, throttle, results);
            requests.writeStrings(List.of());
            requests.output.writeInt(limits.maxConcurrency());
            requests.output.writeInt(limits.maxCallRowCount());
            return server;
        } catch (IOException e) {
            requests.writeStrings(List.of(String.valueOf(e.getMessage())));
            throw e;
        } finally {
            requests.output.flush();
        }
    }
}
