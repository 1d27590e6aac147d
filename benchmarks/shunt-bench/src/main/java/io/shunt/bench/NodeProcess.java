package io.shunt.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.launcher.FaultControl;
import io.shunt.launcher.LocalCluster;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.fault.FaultSettings;
import io.shunt.node.server.StatusFile;
import io.shunt.workload.Fault;
import io.shunt.workload.profile.HostSamples.RoleSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies faults to the process of one node. Its actions block, and run in order of submission on a shared pool. */
final class NodeProcess {
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(50);
    /** How long a kill waits for the counters that it would otherwise lose. */
    private static final Duration LAST_READING_TIMEOUT = Duration.ofMillis(50);

    /** What the nodes of one host share. */
    record Environment(
            LocalCluster cluster,
            FaultControl control,
            @Nullable Cgroups cgroups,
            Watchdog watchdog,
            Executor executor,
            boolean usesScorerProcess,
            Consumer<String> onWarning) {}

    @FunctionalInterface
    interface Action {
        void run() throws IOException, InterruptedException;
    }

    private final String nodeId;
    private final Environment environment;
    private final LocalCluster cluster;
    private final NodeMeter meter;
    private final boolean limitsStart;
    private CompletableFuture<?> lastAction = CompletableFuture.completedFuture("");
    private FaultSettings settings = FaultSettings.NONE;
    private boolean isPaused;
    private boolean isRestarting;

    /** With {@code limitsStart}, a restarted process has its CPU limit before it is ready too. */
    NodeProcess(String nodeId, Environment environment, boolean limitsStart) {
        this.limitsStart = limitsStart;
        this.nodeId = nodeId;
        this.environment = environment;
        cluster = environment.cluster();
        meter = new NodeMeter(nodeId, environment.control(), environment.usesScorerProcess());
    }

    NodeMeter getMeter() {
        return meter;
    }

    /** Any thread may call it. */
    RoleSample readRoleSample() {
        Cgroups cgroups = environment.cgroups();
        return new RoleSample(1, cgroups == null ? 0 : cgroups.readThrottledSeconds(nodeId), meter.readThreadTimes());
    }

    /** Runs {@code action} after the earlier ones. The other methods may be called from an action only. */
    synchronized void submit(Action action) {
        lastAction = lastAction.thenRunAsync(
                () -> {
                    try {
                        action.run();
                    } catch (IOException | InterruptedException | RuntimeException e) {
                        environment.onWarning().accept("a fault on " + nodeId + " was not applied: " + e);
                    }
                },
                environment.executor());
    }

    synchronized CompletableFuture<?> getLastAction() {
        return lastAction;
    }

    /** Starts to meter and watch the process that was just launched. */
    void attachProcess() throws IOException {
        ProcessHandle process = cluster.requireProcess(nodeId);
        environment.watchdog().watchProcess(process.pid());
        meter.addProcess(process);
    }

    void applySettings(FaultSettings newSettings) throws IOException {
        settings = newSettings;
        updateCgroup();
        environment.control().set(nodeId, environment.cgroups() == null ? settings : settings.removeCpuLimits());
    }

    void setPaused(boolean newIsPaused) throws IOException {
        isPaused = newIsPaused;
        if (isPaused) {
            cluster.pause(nodeId);
        } else {
            cluster.resume(nodeId);
        }
    }

    void kill() throws IOException, InterruptedException {
        if (!isPaused) {
            meter.readCounters(LAST_READING_TIMEOUT).join();
        }
        meter.readCpuSeconds();
        meter.readPeakRssMib();
        meter.readThreadTimes();
        isPaused = false;
        isRestarting = !limitsStart;
        cluster.findProcess(nodeId).ifPresent(ProcessHandle::destroyForcibly);
        updateCgroup();
        cluster.kill(List.of(nodeId));
    }

    /** Stops the process gracefully, and starts {@code command} instead. A node that is down starts it later. */
    void replaceProcess(List<String> command) throws IOException, InterruptedException {
        cluster.setNodeCommand(nodeId, command);
        if (cluster.findProcess(nodeId).isPresent()) {
            meter.readCounters(LAST_READING_TIMEOUT).join();
            cluster.stop(List.of(nodeId));
            kill();
            restart(Fault.Disk.KEEP, /* snapshotId= */ 0);
        }
    }

    /** Pauses the process during the copy, so that the copy is what a crash at one instant would have left. */
    void snapshotDisk(int snapshotId) throws IOException, InterruptedException {
        cluster.pause(nodeId);
        try {
            // The signal is asynchronous, and a thread stops only after its current system call.
            Thread.sleep(Duration.ofMillis(5));
            DirectoryTrees.copy(cluster.getDirectory().getDataDirectory(nodeId), getSnapshotDirectory(snapshotId));
        } finally {
            setPaused(isPaused);
        }
    }

    void restart(Fault.Disk disk, int snapshotId) throws IOException {
        Path dataDirectory = cluster.getDirectory().getDataDirectory(nodeId);
        if (disk != Fault.Disk.KEEP) {
            DirectoryTrees.delete(dataDirectory);
        }
        if (disk == Fault.Disk.OLD) {
            Files.move(getSnapshotDirectory(snapshotId), dataDirectory);
        }
        cluster.start(nodeId);
        attachProcess();
        pollReadiness(cluster.findProcess(nodeId).orElseThrow());
    }

    /** A cgroup's limit applies again once the process is ready, as it does at the start of the run. */
    private void pollReadiness(ProcessHandle process) throws IOException {
        if (!process.isAlive()) {
            return;
        }
        if (cluster.readStatus(nodeId).equals(StatusFile.READY)) {
            isRestarting = false;
            updateCgroup();
        } else {
            CompletableFuture.delayedExecutor(READINESS_POLL_INTERVAL.toMillis(), MILLISECONDS, environment.executor())
                    .execute(() -> submit(() -> pollReadiness(process)));
        }
    }

    private void updateCgroup() throws IOException {
        Cgroups cgroups = environment.cgroups();
        if (cgroups != null) {
            cgroups.setLimit(nodeId, isRestarting ? 0 : settings.computeProcessCoreLimit());
            // A starting JVM has no limit, so it gets only what the other nodes leave, as if it had its own machine.
            cgroups.setIdle(nodeId, isRestarting);
            if (!isRestarting) {
                cgroups.setWeight(nodeId, settings.throttleCores() == 0 ? 1 : settings.throttleCores());
            }
        }
    }

    private Path getSnapshotDirectory(int snapshotId) {
        return cluster.getDirectory().getRoot().resolve("snapshots").resolve(nodeId + "-" + snapshotId);
    }
}
