package io.shunt.bench;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.launcher.ClusterDirectory;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.transport.NettyEventLoop;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.Episode;
import io.shunt.workload.fault.FaultDriver;
import io.shunt.workload.fault.FaultMark;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.report.Json;
import io.shunt.workload.report.Measurements;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One host's part of a run: its share of the nodes, their faults and, on a load host, its shards of the load. */
final class HostRun implements AutoCloseable {
    private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(10);
    /** Time to build the generators between choosing a start time and the first query. */
    private static final Duration START_DELAY = Duration.ofMillis(1_500);

    /** A load host skips its warm-up unless it starts three times this long ahead. */
    private static final Duration LOAD_WARM_UP = Duration.ofSeconds(15);

    private static final List<Long> LEADER_LOOKUP_LEAD_MILLIS = List.of(1_000L, 100L);

    private final Stack stack;
    private final RunPlan plan;
    private final int hostIndex;
    private final Workload workload;
    private final ClusterDirectory directory;
    private final Consumer<String> progress;
    private final Set<String> warnings = new CopyOnWriteArraySet<>();
    private final HostNodes nodes;
    private final NettyEventLoop faultLoop = new NettyEventLoop("faults", new Metrics());
    private final FaultDriver faults;
    private @Nullable LoadGenerator load;
    private @Nullable LoadClock loadClock;
    private @Nullable StartBarrier barrier;
    private @Nullable UpgradeDriver upgrades;

    HostRun(
            Stack stack,
            RunPlan plan,
            int hostIndex,
            ClusterDirectory directory,
            @Nullable Cgroups cgroups,
            Watchdog watchdog,
            Consumer<String> progress) {
        this.stack = stack;
        this.plan = plan;
        this.hostIndex = hostIndex;
        this.directory = directory;
        this.progress = progress;
        workload = plan.parseWorkload();
        nodes = new HostNodes(
                stack, workload, directory, plan.hosts().get(hostIndex).nodeIds(), cgroups, watchdog, this::addWarning);
        faults = new FaultDriver(workload, nodes.getNodes(), faultLoop, nodes);
    }

    /** Makes {@link #run} upgrade the nodes to {@code next}, roll them back and upgrade them again. */
    void prepareUpgrades(Installation next) throws IOException, InterruptedException {
        progress.accept("preparing the upgrade to " + next.root());
        upgrades = new UpgradeDriver(
                Installation.findCurrent(),
                next,
                directory.getRoot(),
                nodes::replaceProcess,
                progress,
                this::addWarning);
    }

    /** Starts a cluster that is all on this host, and returns a start time at which it is ready. */
    Instant startAlone() throws IOException, InterruptedException {
        startNodes();
        nodes.awaitReady(STARTUP_TIMEOUT);
        progress.accept("publishing " + workload.rules().count() + " rules");
        startClients(STARTUP_TIMEOUT);
        nodes.awaitRuleVersion(STARTUP_TIMEOUT);
        if (!requireNonNull(load).raisePriority()) {
            progress.accept("the clients have no real-time priority, so busy nodes can delay them");
        }
        return Instant.ofEpochMilli(System.currentTimeMillis()).plus(START_DELAY);
    }

    /** Starts this host's share, and throws an {@link IOException} unless it is ready by {@code deadline}. */
    void startShare(Instant deadline) throws IOException, InterruptedException {
        Supplier<Duration> getTimeout = () -> Duration.between(Instant.now(), deadline);
        checkDeadline(deadline);
        try {
            startNodes();
            if (plan.hosts().get(hostIndex).sendsLoad()
                    && getTimeout.get().compareTo(LOAD_WARM_UP.multipliedBy(3)) > 0) {
                LoadWarmUp.Counts counts = LoadWarmUp.run(directory.getConfig(), LOAD_WARM_UP);
                progress.accept("warmed up the load generator with %d queries and %d rule changes"
                        .formatted(counts.queryCount(), counts.changeCount()));
            }
            startClients(getTimeout.get());
            nodes.awaitReady(getTimeout.get());
            nodes.awaitRuleVersion(getTimeout.get());
        } catch (IOException e) {
            throw new IOException("the run is cancelled: " + e.getMessage(), e);
        }
        checkDeadline(deadline);
        progress.accept("ready, with %d s to spare".formatted(getTimeout.get().toSeconds()));
    }

    private static void checkDeadline(Instant deadline) throws IOException {
        if (Instant.now().isAfter(deadline)) {
            throw new IOException("the run is cancelled: this host had to be ready at " + deadline);
        }
    }

    /** Follows {@link #startShare}, and throws an {@link IOException} before {@code startTime} unless all hosts are ready. */
    void awaitOtherHosts(Instant startTime) throws IOException, InterruptedException {
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (RunPlan.Host host : plan.hosts()) {
            addresses.add(new InetSocketAddress(
                    InetAddress.getByName(host.name()), getFirstUdpPort() + 1 + addresses.size()));
        }
        Thread.sleep(Duration.between(Instant.now(), startTime.minus(StartBarrier.LEAD_TIME)));
        nodes.requireProcesses();
        barrier = new StartBarrier(addresses, hostIndex, startTime);
        barrier.awaitHosts(startTime.minus(START_DELAY));
    }

    /** Starts the share again, after this host has crashed in a run that had begun. */
    void resumeShare() throws IOException {
        if (plan.hosts().get(hostIndex).sendsLoad()) {
            throw new IllegalArgumentException("the run has begun, and a load host cannot resume it");
        }
        addWarning("it restarted during the run, so its CPU time and counters are incomplete");
        startNodes();
    }

    /** No node uses UDP, so their port numbers are free. */
    private int getFirstUdpPort() {
        return directory.getConfig().members().getFirst().address().port();
    }

    private void startNodes() throws IOException {
        if (!nodes.getNodes().isEmpty()) {
            progress.accept("starting %d nodes in %s".formatted(nodes.getNodes().size(), directory.getRoot()));
        }
        nodes.start();
    }

    private void startClients(Duration timeout) throws IOException {
        if (plan.hosts().get(hostIndex).sendsLoad()) {
            List<Integer> loadHosts = plan.getLoadHostIndexes();
            if (loadHosts.size() > 1) {

                loadClock = new LoadClock(
                        new InetSocketAddress(
                                plan.hosts().get(loadHosts.getFirst()).name(), getFirstUdpPort()),
                        hostIndex == loadHosts.getFirst());
            }
            load = new LoadGenerator(stack, plan, hostIndex, directory);
            load.publishCatalog(workload, timeout);
        }
    }

    /** Runs the workload from {@code startTime}, and writes this host's files. The nodes keep running. */
    void run(Instant startTime, RunFiles files) throws IOException, InterruptedException {
        long startNanos = convertStartTime(startTime);
        long originNanos = startNanos + workload.warmupNanos();
        var monitor = new HostMonitor(workload, nodes, load, originNanos);
        if (load != null) {
            load.start(new ScanGenerator(workload, startTime), originNanos, files);
        }
        // This runs each node's fault channel for the first time, which must not take the CPU time of the first
        // queries.
        faultLoop.execute(() -> startFaults(NettyEventLoop.convertSystemTime(originNanos)));
        monitor.warmUpCounters();
        if (upgrades != null) {
            upgrades.start(originNanos);
        }
        monitor.sleepUntil(-workload.warmupNanos());
        monitor.run(progress);
        monitor.sleepUntil(workload.getEndNanos());
        List<FaultMark> marks = new ArrayList<>(upgrades == null ? List.of() : upgrades.finish());
        marks.addAll(CompletableFuture.supplyAsync(
                        () -> {
                            faults.stop();
                            return faults.getMarks();
                        },
                        faultLoop::execute)
                .join());
        if (load != null) {
            progress.accept("auditing the rules and the stored scans");
            load.finish(this::addWarning);
        }
        nodes.checkProcesses(faults.listDeadNodes());
        Measurements measurements = monitor.createMeasurements(marks, List.copyOf(warnings));
        Json.write(
                files.getHostResultFile(hostIndex),
                new RunFiles.HostResult(
                        plan,
                        startTime.toEpochMilli(),
                        hostIndex,
                        load == null ? 0 : load.getMaxStallNanos(),
                        loadClock == null
                                ? null
                                : loadClock.findMaxErrorNanos(startNanos, originNanos + workload.getEndNanos()),
                        measurements,
                        monitor.createSamples()));
    }

    /** Returns the value of {@link System#nanoTime} at {@code startTime}. */
    private long convertStartTime(Instant startTime) throws InterruptedException {
        if (loadClock == null) {
            return System.nanoTime()
                    + Duration.between(Instant.now(), startTime).toNanos();
        }
        // A late alignment leaves the clocks less time to drift.
        Thread.sleep(Duration.between(Instant.now(), startTime).minus(START_DELAY));
        return loadClock.alignStart(startTime);
    }

    private void startFaults(long originNanos) {
        faults.start(originNanos);
        for (Episode episode : faults.getEpisodes()) {
            if (episode.needsLeader()) {
                for (long leadMillis : LEADER_LOOKUP_LEAD_MILLIS) {
                    long dueNanos = originNanos + episode.startNanos() - MILLISECONDS.toNanos(leadMillis);
                    faultLoop.schedule(dueNanos - faultLoop.nanoTime(), nodes::refreshCatalogLeader);
                }
            }
        }
    }

    private void addWarning(String message) {
        String warning = plan.hosts().size() == 1 ? message : "host " + hostIndex + ": " + message;
        if (warnings.add(warning)) {
            progress.accept("warning: " + warning);
        }
    }

    @Override
    public void close() throws IOException {
        if (upgrades != null) {
            upgrades.close();
        }
        faultLoop.close();
        nodes.close();
        if (barrier != null) {
            barrier.close();
        }
        if (loadClock != null) {
            loadClock.close();
        }
        if (load != null) {
            load.close();
        }
    }
}
