package io.shunt.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.shunt.bench.http.Gateway;
import io.shunt.bench.http.ReadyCoordinators;
import io.shunt.client.ShuntClient;
import io.shunt.launcher.ClusterDirectory;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.ArrivalSchedule;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.generator.StreamRates;
import io.shunt.workload.history.RowPredictor;
import io.shunt.workload.load.Caller;
import io.shunt.workload.load.ControlDriver;
import io.shunt.workload.load.LoadDriver;
import io.shunt.workload.load.Session;
import io.shunt.workload.load.TracingCaller;
import io.shunt.workload.profile.LoadRecorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The clients of one load host. The first load host also has the client that changes rules and audits the run. */
final class LoadGenerator implements AutoCloseable {
    /** Real-time threads must leave most processors to the nodes, even when they are always busy. */
    private static final int MIN_PROCESSORS_PER_REAL_TIME_THREAD = 3;
    /** One thread sustains several times this rate and this many clients; see journal/decisions/load-generator.md. */
    private static final double SCANS_PER_SECOND_PER_THREAD = 12_000;

    private static final double CLIENTS_PER_THREAD = 100;

    private final RunPlan plan;
    private final double peakScansPerSecond;
    private final List<ClientThread> threads = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Map<ClientThread, LoadRecorder> recorderByThread = new LinkedHashMap<>();
    private final List<Gateway> gateways = new ArrayList<>();
    private final ClientThread controlThread = new ClientThread("control");
    private final @Nullable ShuntClient controlClient;
    private final List<CompletableFuture<@Nullable Void>> loadCompletions = new ArrayList<>();
    private Supplier<CompletableFuture<@Nullable Void>> finishControl = () -> CompletableFuture.completedFuture(null);
    private long firstVersion;

    private record Client(int index, ClientThread thread, Caller caller) {}

    @FunctionalInterface
    private interface CallerFactory {
        Caller createCaller(ClientThread thread, List<String> stations) throws IOException;
    }

    LoadGenerator(Stack stack, RunPlan plan, int hostIndex, ClusterDirectory directory) throws IOException {
        this.plan = plan;
        Workload workload = plan.parseWorkload();
        List<Integer> clientHosts = plan.assignClients();
        int clientCount = Collections.frequency(clientHosts, hostIndex);
        peakScansPerSecond = new StreamRates(workload).getPeakRate()
                * clientCount
                / workload.clients().count();
        int threadCount = chooseThreadCount(peakScansPerSecond, clientCount);
        for (int index = 0; index < threadCount; index++) {
            threads.add(new ClientThread("load-" + index));
        }
        CallerFactory factory = createCallerFactory(workload.clients().clientInterface(), stack, directory);
        for (int index = 0; index < clientHosts.size(); index++) {
            if (clientHosts.get(index) == hostIndex) {
                ClientThread thread = threads.get(clients.size() % threadCount);
                List<String> stations = ArrivalSchedule.listStations(workload, index, clientHosts.size());
                clients.add(new Client(index, thread, factory.createCaller(thread, stations)));
            }
        }
        controlClient = clientHosts.getFirst() == hostIndex ? controlThread.connectClient(stack, directory) : null;
    }

    private static int chooseThreadCount(double peakRate, int clientCount) {
        int requiredCount = (int) Math.ceil(peakRate / SCANS_PER_SECOND_PER_THREAD + clientCount / CLIENTS_PER_THREAD);
        return Math.min(clientCount, Math.max(2, requiredCount));
    }

    private CallerFactory createCallerFactory(
            Workload.ClientInterface clientInterface, Stack stack, ClusterDirectory directory) throws IOException {
        return switch (clientInterface) {
            case JAVA ->
                (thread, stations) -> {
                    ShuntClient client = thread.connectClient(stack, directory);
                    client.connectStations(stations);
                    return Caller.of(client);
                };
            case GATEWAY ->
                (thread, _) -> {
                    gateways.add(new Gateway(thread.connectClient(stack, directory), directory.readToken()));
                    return gateways.getLast().createCaller(thread.getLoop());
                };
            case HTTP -> {
                var coordinators = new ReadyCoordinators(directory, controlThread.getLoop());
                yield (thread, _) -> coordinators.createCaller(thread.getLoop());
            }
        };
    }

    /**
     * Keeps busy nodes on this host from delaying the clients, which then run as they would on a host of their own.
     * Returns false if they keep their ordinary priority. See journal/decisions/load-generator.md.
     */
    boolean raisePriority() {
        return allowsRealTimePriority(
                        threads.size(), peakScansPerSecond, Runtime.getRuntime().availableProcessors())
                && threads.stream()
                        .allMatch(thread -> CompletableFuture.supplyAsync(
                                        OperatingSystem::requestRealTimePriority, thread.getLoop()::execute)
                                .join());
    }

    /**
     * Linux leaves a node's thread waiting behind a real-time one, even while other processors are idle. So threads that
     * are busy most of the time keep their ordinary priority. See journal/decisions/engine-overhead.md.
     */
    static boolean allowsRealTimePriority(int threadCount, double scansPerSecond, int processorCount) {
        return threadCount * MIN_PROCESSORS_PER_REAL_TIME_THREAD <= processorCount
                && scansPerSecond <= threadCount * SCANS_PER_SECOND_PER_THREAD;
    }

    void publishCatalog(Workload workload, Duration timeout) throws IOException {
        ShuntClient client = controlClient;
        if (client == null) {
            return;
        }
        try {
            firstVersion = controlThread
                    .callOnLoop(() -> ControlDriver.publishCatalog(workload, controlThread.getLoop(), client, timeout))
                    .orTimeout(timeout.toNanos(), NANOSECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new IOException("the first rule version was not published: " + e.getCause(), e);
        }
    }

    /** Starts the drivers. {@code originNanos} is the end of warm-up, as a value of {@link System#nanoTime}. */
    void start(ScanGenerator generator, long originNanos, RunFiles files) throws IOException {
        Workload workload = generator.getWorkload();
        var predictor = new RowPredictor(generator);
        List<LoadDriver> drivers = new ArrayList<>();
        for (Client client : clients) {
            LoadRecorder recorder = recorderByThread.computeIfAbsent(client.thread(), _ -> new LoadRecorder(workload));
            Session session = client.thread()
                    .openSession(
                            files.getLoadHistoryFile(client.index()),
                            predictor,
                            originNanos,
                            recorder.createObserver());
            Caller caller = plan.samplesTraces()
                    ? new TracingCaller(client.caller(), workload.createRandom("traces", client.index()))
                    : client.caller();
            drivers.add(new LoadDriver(generator, client.index(), session, caller));
            loadCompletions.add(client.thread().callOnLoop(drivers.getLast()::start));
        }
        streamAllThreads().forEach(ClientThread::startStallProbe);
        if (controlClient != null) {
            Session session = controlThread.openSession(files.getControlHistoryFile(), predictor, originNanos, _ -> {});
            var driver = new ControlDriver(generator, session, controlClient);
            CompletableFuture<Void> changes = controlThread.callOnLoop(
                    () -> driver.start(firstVersion, LoadDriver.createChangeListener(drivers)));
            finishControl =
                    () -> changes.thenCompose(_ -> controlThread.callOnLoop(() -> driver.audit(plan.auditRowCount())));
        }
    }

    Stream<CompletableFuture<Map<String, Double>>> readCounters() {
        return threads.stream().flatMap(ClientThread::readCounters);
    }

    /** Call it after {@link #finish}. */
    List<LoadRecorder> listRecorders() {
        return List.copyOf(recorderByThread.values());
    }

    long getMaxStallNanos() {
        return streamAllThreads()
                .mapToLong(ClientThread::getMaxStallNanos)
                .max()
                .orElseThrow();
    }

    String describeProgress() {
        return ", %d queries sent, %d failed"
                .formatted(
                        threads.stream().mapToLong(ClientThread::getSentCount).sum(),
                        threads.stream().mapToLong(ClientThread::getFailedCount).sum());
    }

    /** Waits for the last queries and rule changes, audits the cluster, and ends the histories. */
    void finish(Consumer<String> onWarning) throws IOException {
        loadCompletions.forEach(CompletableFuture::join);
        try {
            finishControl.get().join();
        } catch (CompletionException e) {
            onWarning.accept("the rule changes or the final audit did not finish: " + e.getCause());
        }
        close();
    }

    @Override
    public void close() throws IOException {
        gateways.forEach(Gateway::close);
        gateways.clear();
        for (ClientThread thread : streamAllThreads().toList()) {
            thread.close();
        }
    }

    private Stream<ClientThread> streamAllThreads() {
        return Stream.concat(threads.stream(), Stream.of(controlThread));
    }
}
