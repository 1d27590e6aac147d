package io.shunt.workload.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.QueryResult;
import io.shunt.api.RuleChange;
import io.shunt.api.RuleSet;
import io.shunt.client.ShuntClient;
import io.shunt.client.WireClient;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.ActivateScorers;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.GetRules;
import io.shunt.protocol.wire.SetDraining;
import io.shunt.workload.Fault;
import io.shunt.workload.Node;
import io.shunt.workload.Workload;
import io.shunt.workload.WorkloadClusters;
import io.shunt.workload.fault.Episode;
import io.shunt.workload.fault.FaultSchedule;
import io.shunt.workload.generator.LaggedSweeps;
import io.shunt.workload.generator.Query;
import io.shunt.workload.generator.RuleChangePlan;
import io.shunt.workload.generator.RuleChangePlan.ScheduledChange;
import io.shunt.workload.generator.ScanGenerator;
import io.shunt.workload.history.Event;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one client of a run that changes rules, activates scorers, drains nodes, sends the {@link LaggedSweeps} and audits the final state. It sends one
 * change at a time, and repeats it under its idempotency key until it is acknowledged. Only the session's loop calls it.
 */
public final class ControlDriver {
    /** How long the cluster has to recover from the last fault. */
    private static final long RECOVERY_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(30);
    public static final Duration AUDIT_DEADLINE = Duration.ofSeconds(10);
    private static final int ROWS_PER_AUDIT_SWEEP = 500;

    /** Receives the acknowledgement of each change after the first. */
    @FunctionalInterface
    public interface AcknowledgementListener {
        void onAcknowledged(int changeIndex, long timeNanos);
    }

    private final ScanGenerator generator;
    private final Workload workload;
    private final Session session;
    private final ShuntClient client;
    private final List<ScheduledChange> changes;
    private long nextQueryId;
    private Function<RuleChange, CompletableFuture<Long>> publisher = this::publishDirectly;

    public ControlDriver(ScanGenerator generator, Session session, ShuntClient client) {
        this.generator = generator;
        this.session = session;
        this.client = client;
        workload = generator.getWorkload();
        changes = generator.getChangePlan().getChanges();
    }

    /** Publishes the first catalog before warm-up, and returns its version. It retries for {@code timeout}. */
    public static CompletableFuture<Long> publishCatalog(
            Workload workload, EventLoop loop, ShuntClient client, Duration timeout) {
        RuleChange change = new RuleChangePlan(workload).getChanges().getFirst().change();
        return Futures.retry(
                loop, loop.nanoTime() + timeout.toNanos(), () -> client.changeRules(change, ATTEMPT_TIMEOUT));
    }

    /**
     * Records the first catalog, and starts the scheduled changes and sweeps. The future completes when all have ended,
     * and fails if a change is invalid or the catalog does not recover after the run.
     *
     * @param firstVersion the result of {@link #publishCatalog}
     */
    public CompletableFuture<Void> start(long firstVersion, AcknowledgementListener listener) {
        // Another host's queries can have seen the first version at any earlier time.
        session.history().accept(new Event.ChangeSent(-Workload.FOREVER_NANOS, 0));
        session.history().accept(new Event.ChangeAcknowledged(session.getTimeNanos(), 0, firstVersion));
        var completion = new CompletableFuture<@Nullable Void>();
        scheduleChange(1, listener, completion);
        var activation = new CompletableFuture<@Nullable Void>();
        scheduleActivation(1, activation);
        scheduleDrains();
        return CompletableFuture.allOf(Stream.concat(
                        Stream.of(completion, activation),
                        LaggedSweeps.createSweeps(generator).stream().map(this::scheduleSweep))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void scheduleDrains() {
        for (Episode episode : FaultSchedule.createEpisodes(workload)) {
            if (episode.fault().effect() instanceof Fault.Drain) {
                for (Node node : episode.targets().resolve(/* leaderId= */ null)) {
                    session.scheduleAt(episode.startNanos(), () -> setDraining(node, true));
                    session.scheduleAt(
                            Math.min(episode.endNanos(), workload.getEndNanos()), () -> setDraining(node, false));
                }
            }
        }
    }

    private void setDraining(Node node, boolean isDraining) {
        CatalogRequest request = CatalogRequest.newBuilder()
                .setSetDraining(SetDraining.newBuilder().setNodeId(node.id()).setDraining(isDraining))
                .build();
        var _ = Futures.retry(
                session.loop(),
                session.loop().nanoTime() + RECOVERY_TIMEOUT_NANOS,
                () -> WireClient.of(client).callCatalog(request, ATTEMPT_TIMEOUT));
    }

    private CompletableFuture<@Nullable Void> scheduleSweep(Query.Sweep sweep) {
        var completion = new CompletableFuture<@Nullable Void>();
        session.scheduleAt(
                sweep.scheduledNanos(),
                () -> Futures.listen(sendSweep(sweep), _ -> completion.complete(null), _ -> completion.complete(null)));
        return completion;
    }

    /** The activation with index {@code digest - 1} has that digest, under which each worker holds its stand-ins too. */
    private void scheduleActivation(int digest, CompletableFuture<@Nullable Void> completion) {
        List<Long> times = workload.cost().scorerActivationNanos();
        if (digest > times.size() || times.get(digest - 1) > workload.durationNanos()) {
            completion.complete(null);
            return;
        }
        CatalogRequest request = CatalogRequest.newBuilder()
                .setActivateScorers(ActivateScorers.newBuilder()
                        .setDigest(digest)
                        .addAllNames(WorkloadClusters.listScorerNames(workload))
                        .addAllOnDemandNames(WorkloadClusters.listOnDemandScorerNames(workload)))
                .build();
        long endNanos = session.originNanos() + workload.durationNanos() + RECOVERY_TIMEOUT_NANOS;
        session.scheduleAt(
                times.get(digest - 1),
                () -> Futures.listen(
                        Futures.retry(
                                session.loop(),
                                endNanos,
                                () -> WireClient.of(client).callCatalog(request, ATTEMPT_TIMEOUT)),
                        _ -> scheduleActivation(digest + 1, completion),
                        failure -> {
                            // An earlier attempt has taken effect meanwhile.
                            if (failure.getCode() == ErrorCode.VERSION_CONFLICT) {
                                scheduleActivation(digest, completion);
                            } else {
                                completion.completeExceptionally(failure);
                            }
                        }));
    }

    /** Makes {@code newPublisher} publish each later change. Its future has the acknowledged version. */
    public void setPublisher(Function<RuleChange, CompletableFuture<Long>> newPublisher) {
        publisher = newPublisher;
    }

    private CompletableFuture<Long> publishDirectly(RuleChange change) {
        long endNanos = session.originNanos() + workload.durationNanos() + RECOVERY_TIMEOUT_NANOS;
        return Futures.retry(session.loop(), endNanos, () -> client.changeRules(change, ATTEMPT_TIMEOUT));
    }

    private void scheduleChange(
            int index, AcknowledgementListener listener, CompletableFuture<@Nullable Void> completion) {
        if (index == changes.size()) {
            completion.complete(null);
            return;
        }
        ScheduledChange scheduled = changes.get(index);
        session.scheduleAt(scheduled.atNanos(), () -> {
            if (session.getTimeNanos() > workload.durationNanos()) {
                completion.complete(null);
                return;
            }
            session.history().accept(new Event.ChangeSent(session.getTimeNanos(), index));
            Futures.listen(
                    publisher.apply(scheduled.change()),
                    version -> {
                        long timeNanos = session.getTimeNanos();
                        session.history().accept(new Event.ChangeAcknowledged(timeNanos, index, version));
                        listener.onAcknowledged(index, timeNanos);
                        scheduleChange(index + 1, listener, completion);
                    },
                    completion::completeExceptionally);
        });
    }

    /**
     * Reads the rules, and then sweeps evenly spaced windows of the whole run that hold about {@code rowCount} rows, so
     * that the checker sees what survived the faults. The future fails if the cluster does not recover.
     */
    public CompletableFuture<@Nullable Void> audit(long rowCount) {
        long spanNanos = workload.warmupNanos() + workload.durationNanos();
        double windowNanos = ROWS_PER_AUDIT_SWEEP / workload.scans().ratePerSecond() * 1e9;
        long sweepCount = Math.min(
                Math.ceilDiv(rowCount, ROWS_PER_AUDIT_SWEEP), (long) Math.ceil((double) spanNanos / windowNanos));
        var completion = new CompletableFuture<@Nullable Void>();
        long startNanos = session.getTimeNanos();
        // ShuntClient.getRules would complete on another thread.
        CatalogRequest request = CatalogRequest.newBuilder()
                .setGetRules(GetRules.getDefaultInstance())
                .build();
        Futures.listen(
                retryAudit(() -> WireClient.of(client).callCatalog(request, ATTEMPT_TIMEOUT)),
                response -> {
                    RuleSet rules = CatalogCodec.decodeRuleSet(response);
                    session.history().accept(new Event.RulesRead(session.getTimeNanos(), startNanos, rules));
                    long strideNanos = Math.ceilDiv(spanNanos, Math.max(1, sweepCount));
                    auditWindows(sweepCount, strideNanos, Math.min(strideNanos, (long) windowNanos), completion);
                },
                completion::completeExceptionally);
        return completion;
    }

    private void auditWindows(
            long remainingCount, long strideNanos, long windowNanos, CompletableFuture<@Nullable Void> completion) {
        if (remainingCount == 0) {
            completion.complete(null);
            return;
        }
        long toNanos = workload.durationNanos() - (remainingCount - 1) * strideNanos;
        Futures.listen(
                retryAudit(() -> sendAuditSweep(toNanos - windowNanos, toNanos)),
                _ -> auditWindows(remainingCount - 1, strideNanos, windowNanos, completion),
                failure -> {
                    if (failure.getCode() == ErrorCode.OUTSIDE_RETENTION) {
                        auditWindows(remainingCount - 1, strideNanos, windowNanos, completion);
                    } else {
                        completion.completeExceptionally(failure);
                    }
                });
    }

    private CompletableFuture<QueryResult> sendAuditSweep(long fromNanos, long toNanos) {
        var stationIndexes = new BitSet();
        stationIndexes.set(0, generator.getStations().size());
        return sendSweep(new Query.Sweep(
                Query.NO_CLASS,
                session.getTimeNanos(),
                AUDIT_DEADLINE.toNanos(),
                fromNanos,
                toNanos,
                stationIndexes,
                null));
    }

    private CompletableFuture<QueryResult> sendSweep(Query.Sweep sweep) {
        long queryId = nextQueryId++;
        session.history().accept(new Event.QuerySent(session.getTimeNanos(), queryId, sweep));
        var recorded = new CompletableFuture<QueryResult>();
        Futures.listen(
                client.sweep(sweep.createRequest(generator)),
                result -> {
                    session.history().accept(new Event.QueryAnswered(session.getTimeNanos(), queryId, result, false));
                    recorded.complete(result);
                },
                failure -> {
                    session.history()
                            .accept(new Event.QueryFailed(
                                    session.getTimeNanos(), queryId, failure.getCode(), failure.getMessage()));
                    recorded.completeExceptionally(failure);
                });
        return recorded;
    }

    private <T> CompletableFuture<T> retryAudit(Supplier<CompletableFuture<T>> attempt) {
        return Futures.retry(session.loop(), session.loop().nanoTime() + RECOVERY_TIMEOUT_NANOS, attempt);
    }
}
