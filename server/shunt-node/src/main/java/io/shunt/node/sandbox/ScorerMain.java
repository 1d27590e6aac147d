package io.shunt.node.sandbox;

import static java.util.Objects.requireNonNull;

import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.node.Scorers;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.worker.SuspendableThread;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;

/**
 * The entry point of a scorer process. Its first connection configures it and marks abandoned calls; each further one
 * carries one call at a time. It ends with its worker, which holds its standard input open.
 */
public final class ScorerMain {
    /** {@link Runtime#exit} logs here, on the calling thread, before the shutdown begins. */
    private static final Logger EXIT_LOGGER = Logger.getLogger("java.lang.Runtime");

    @FunctionalInterface
    private interface Service {
        void run() throws IOException, InterruptedException;
    }

    private ScorerMain() {}

    /** The only argument is the path of the socket to listen on, in the directory that has the class path. */
    public static void main(String[] arguments) {
        Path socketPath = Path.of(arguments[0]);
        startService("parent-watcher", socketPath, () -> System.in.transferTo(OutputStream.nullOutputStream()));
        startService("acceptor", socketPath, () -> serveConnections(socketPath));
    }

    /** The process is of no use without any one of its services, and the worker replaces it when it halts. */
    private static void startService(String name, Path socketPath, Service service) {
        Thread.ofPlatform().name(name).start(() -> {
            try (Closeable _ = () -> DirectoryTrees.delete(requireNonNull(socketPath.getParent()))) {
                service.run();
            } catch (EOFException _) {
                // The worker has ended.
            } catch (IOException | InterruptedException | RuntimeException e) {
                System.err.println("shunt: the scorer process halts, because its thread=" + name + " failed: " + e);
            } finally {
                Runtime.getRuntime().halt(1);
            }
        });
    }

    private static void serveConnections(Path socketPath) throws IOException {
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(socketPath));

            var control = new Connection(server.accept(), 0);
            Scorer scorer = loadScorer(control, requireNonNull(socketPath.getParent()));
            var throttle = new CallThrottle();
            startService("call-throttle", socketPath, throttle::throttleCalls);
            startService("control", socketPath, () -> {
                while (true) {
                    throttle.setAbandoned(control.input.readInt(), control.input.readBoolean());
                }
            });
            for (int index = 1; ; index++) {
                new CallServer(new Connection(server.accept(), index), scorer, throttle).start();
            }
        }
    }

    /** Answers with a list of errors, which is empty after a success. */
    private static Scorer loadScorer(Connection control, Path linkDirectory) throws IOException {
        control.readMap().forEach(System::setProperty);
        boolean isParentFirst = control.input.readBoolean();
        List<String> names = control.readStrings();
        ScorerConfig config = ScorerConfig.createForClass(
                names.getFirst(), names.getLast(), control.readStrings(), control.readMap());
        try {
            Scorer scorer = Scorers.loadSealedScorer(config, linkDirectory, isParentFirst);
            EXIT_LOGGER.setLevel(Level.FINE);
            EXIT_LOGGER.setFilter(_ -> {
                CallServer.interceptExit();
                return false;
            });
            // No row should wait for these classes to load.
            var _ = ScanCodec.decode(ScanCodec.encode(
                    Scan.builder("0", "0", Instant.EPOCH, "0").origin("GB").build()));
            var _ = new SuspendableThread(() -> {}, "unused");
            control.writeStrings(List.of());
            return scorer;
        } catch (IOException e) {
            control.writeStrings(List.of(String.valueOf(e.getMessage())));
            throw e;
        } finally {
            control.output.flush();
        }
    }
}
