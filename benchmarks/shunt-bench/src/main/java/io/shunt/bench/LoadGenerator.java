package io.shunt.bench;

import io.shunt.launcher.ClusterDirectory;
import io.shunt.workload.Workload;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.RowPredictor;
import io.shunt.workload.load.ControlDriver;
import io.shunt.workload.load.LoadDriver;
import io.shunt.workload.load.Session;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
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
    private static final int MIN_PROCESSORS_PER_REAL_TIME_CLIENT = 3;

    private final RunPlan plan;
    private final int firstShardIndex;
    private final List<RecordedClient> clients = new ArrayList<>();
    private final @Nullable RecordedClient controlClient;
    private final List<CompletableFuture<@Nullable Void>> loadCompletions = new ArrayList<>();
    private Supplier<CompletableFuture<@Nullable Void>> finishControl = () -> CompletableFuture.completedFuture(null);
    private long firstVersion;

    LoadGenerator(Stack stack, RunPlan plan, int loadHostIndex, ClusterDirectory directory) throws IOException {
        this.plan = plan;
        firstShardIndex = loadHostIndex * plan.clientsPerLoadHost();
        for (int index = 0; index < plan.clientsPerLoadHost(); index++) {
            clients.add(new RecordedClient("load-" + index, stack, directory));
        }
        controlClient = loadHostIndex == 0 ? new RecordedClient("control", stack, directory) : null;
    }

    /**
     * Keeps busy nodes on this host from delaying the clients, which then run as they would on a host of their own.
     * Returns false if they keep their ordinary priority. See journal/load-generator.md.
     */
    boolean raisePriority() {
        return clients.size() * MIN_PROCESSORS_PER_REAL_TIME_CLIENT
                        <= Runtime.getRuntime().availableProcessors()
                && clients.stream()
                        .allMatch(client -> CompletableFuture.supplyAsync(
                                        OperatingSystem::requestRealTimePriority, client.getLoop()::execute)
                                .join());
    }

    void publishCatalog(Workload workload, Duration timeout) {
        RecordedClient control = controlClient;
        if (control != null) {
            firstVersion = control.callOnLoop(() ->
                            ControlDriver.publishCatalog(workload, control.getLoop(), control.getClient(), timeout))
                    .join();
        }
    }

    /** Starts the drivers. {@code originNanos} is the end of warm-up, as a value of {@link System#nanoTime}. */
    void start(ScanGenerator generator, long originNanos, RunFiles files) throws IOException {
        var predictor = new RowPredictor(generator);
        List<LoadDriver> drivers = new ArrayList<>();
        for (RecordedClient client : clients) {
            int shardIndex = firstShardIndex + drivers.size();
            Session session = client.openSession(files.getLoadHistoryFile(shardIndex), predictor, originNanos);
            drivers.add(new LoadDriver(generator, shardIndex, plan.getShardCount(), session));
            loadCompletions.add(client.callOnLoop(drivers.getLast()::start));
        }
        RecordedClient control = controlClient;
        if (control != null) {
            var driver = new ControlDriver(
                    generator, control.openSession(files.getControlHistoryFile(), predictor, originNanos));
            CompletableFuture<Void> changes = control.callOnLoop(() -> driver.start(
                    firstVersion,
                    (changeIndex, timeNanos) -> clients.getFirst()
                            .getLoop()
                            .execute(() -> drivers.getFirst().sendSweepsAfterChange(changeIndex, timeNanos))));
            finishControl =
                    () -> changes.thenCompose(_ -> control.callOnLoop(() -> driver.audit(plan.auditRowCount())));
        }
    }

    Stream<CompletableFuture<Map<String, Double>>> readCounters() {
        return clients.stream().map(RecordedClient::readCounters);
    }

    long getMaxStallNanos() {
        return Stream.concat(clients.stream(), Stream.ofNullable(controlClient))
                .mapToLong(RecordedClient::getMaxStallNanos)
                .max()
                .orElse(0);
    }

    String describeProgress() {
        return ", %d queries sent, %d failed"
                .formatted(
                        clients.stream().mapToLong(RecordedClient::getSentCount).sum(),
                        clients.stream()
                                .mapToLong(RecordedClient::getFailedCount)
                                .sum());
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
        for (RecordedClient client : clients) {
            client.close();
        }
        if (controlClient != null) {
            controlClient.close();
        }
    }
}
