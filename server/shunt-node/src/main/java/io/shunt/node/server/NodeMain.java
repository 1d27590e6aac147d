package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.node.config.ClusterConfig;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.MemberConfig;
import io.shunt.transport.HostResolver;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of a node's process. It exits with status 0 after SIGTERM, and with 1 if it cannot go on. */
public final class NodeMain {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(100);

    private static final String WARMING_UP = "warming up";

    private NodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        if (JvmWarmUp.CONFINES_C2) {
            CompilerPacer.pauseProfiling();
        }
        HostResolver.configureJvmCache();
        NodeOptions options = NodeOptions.fromSystemProperties();
        LogConfigurator.configureNode(options.nodeId(), options.logFile());
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> fail(failure));
        if (options.exitsWithParent()) {
            Thread.ofPlatform().name("parent-watcher").daemon().start(NodeMain::haltWhenInputCloses);
        }
        try {
            runNode(options);
        } catch (IOException e) {
            fail(e);
        }
    }

    private static void runNode(NodeOptions options) throws IOException, InterruptedException {
        ClusterFile clusterFile = ClusterFile.read(options.clusterFile());
        MemberConfig member = clusterFile.config().getMember(options.nodeId());
        if (clusterFile.config().replicaGroups().isEmpty()) {
            throw new IOException(
                    "%1$s has no replica_groups; run: shunt cluster init %1$s".formatted(options.clusterFile()));
        }
        var stopRequested = new CountDownLatch(1);
        try (var directory = new DataDirectory(options.dataDirectory(), options.nodeId())) {
            WarmUpSchedule warmUp = startWarmUp(clusterFile.config(), member, options, directory.isNew());
            try (var server = new NodeServer(clusterFile, member, options)) {
                delayShutdownForDrain(stopRequested);
                reportReadiness(server, warmUp, options, stopRequested);
                var heapLimiter = new HeapLimiter();
                var directLimiter = new DirectMemoryLimiter();
                while (!stopRequested.await(HeapLimiter.drawCheckIntervalMillis(), MILLISECONDS)) {
                    // A full collection would free none of these rows, and stall screens while it visits them.
                    if (!server.holdsManyRows() && (directLimiter.checkMemory() || heapLimiter.isOversized())) {
                        System.gc();
                        directLimiter.recordCollection();
                    }
                }
                server.drain();
            }
        }
        LOG.info("Stopped");
        halt(0);
    }

    /** Returns when the node should listen. */
    private static WarmUpSchedule startWarmUp(
            ClusterConfig config, MemberConfig member, NodeOptions options, boolean isDiskNew)
            throws IOException, InterruptedException {
        var warmUp = new JvmWarmUp(config, member, options.faultFile() != null);
        var schedule = new WarmUpSchedule(warmUp);
        WarmUpKind kind = JvmWarmUp.CONFINES_C2
                ? WarmUpKind.select(member.role(), isDiskNew, PeerProbe.measureLiveShare(config, member))
                : WarmUpKind.FULL;
        if (kind == WarmUpKind.DEFERRED) {
            LOG.info("Listening before the warm-up, because most nodes with role={} are down", member.role());
            schedule.defer();
            return schedule;
        }
        writeStatus(options, WARMING_UP, /* isNew= */ true);
        if (kind == WarmUpKind.QUICK) {
            warmUp.runQuickRounds();
        } else {
            warmUp.runRounds();
        }
        return schedule;
    }

    /** The JVM ends when its shutdown hooks return, so this hook waits for the main thread, which halts the JVM. */
    private static void delayShutdownForDrain(CountDownLatch stopRequested) {
        Thread mainThread = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopRequested.countDown();
            try {
                mainThread.join();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }));
    }

    /** Reports each change of what the node waits for, until it is ready. */
    private static void reportReadiness(
            NodeServer server, WarmUpSchedule warmUp, NodeOptions options, CountDownLatch stopRequested)
            throws IOException, InterruptedException {
        String loggedStatus = "";
        String writtenStatus = "";
        do {
            server.checkRelease();
            String status = server.readStatus();
            boolean isServing = StatusFile.isServing(status);
            if (isServing) {
                server.checkClusterFile();
            }
            if (!warmUp.pollIsFinished(isServing, server::countWorkItems, System.nanoTime()) && isServing) {
                status = WARMING_UP;
            }
            if (!status.equals(writtenStatus) && writeStatus(options, status, !status.equals(loggedStatus))) {
                writtenStatus = status;
            }
            loggedStatus = status;
        } while (!writtenStatus.equals(StatusFile.READY)
                && !stopRequested.await(READINESS_POLL_INTERVAL.toMillis(), MILLISECONDS));
    }

    /** Returns false if the status file cannot be written. A node survives a full disk, so that is no reason to halt. */
    private static boolean writeStatus(NodeOptions options, String status, boolean isNew) {
        if (isNew) {
            LOG.info("Status: {}", status);
        }
        try {
            if (options.statusFile() != null) {
                StatusFile.write(options.statusFile(), status);
            }
            return true;
        } catch (IOException e) {
            if (isNew) {
                LOG.warn("Cannot write the status file: {}", e.toString());
            }
            return false;
        }
    }

    private static void haltWhenInputCloses() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            LOG.warn("Cannot read standard input", e);
        }
        LOG.warn("Halting, because the process that launched this node has ended");
        halt(1);
    }

    private static void fail(Throwable failure) {
        LOG.error("Halting after a failure", failure);
        System.err.println("shunt: " + failure);
        halt(1);
    }

    private static void halt(int status) {
        LogConfigurator.flush();
        Runtime.getRuntime().halt(status);
    }
}
