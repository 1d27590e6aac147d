package io.shunt.peer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Status;
import io.shunt.api.ErrorCode;
import io.shunt.api.RowKey;
import io.shunt.bench.peer.PeerResults;
import io.shunt.node.config.ClusterConfig;
import io.shunt.peer.wire.QueryBatch;
import io.shunt.peer.wire.ResponseBatch;
import io.shunt.peer.wire.Task;
import io.shunt.peer.wire.TaskOutput;
import io.shunt.protocol.ScanWriter;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.EncodedScan;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.ScanParser;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.KeyedScan;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.Request;
import io.shunt.protocol.wire.Response;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.RowVerdict;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SweepQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Scatters the rows of queries to the join workers in chunks, and gathers their verdicts. Only the event loop calls it. */
final class PeerCoordinator {
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long MAX_STORE_WAIT_NANOS = MILLISECONDS.toNanos(20);

    /** The cost of decoding and matching a row, apart from the stand-ins. */
    private static final long BASE_ROW_CPU_NANOS = MICROSECONDS.toNanos(8);

    /** The screens of one call. */
    private record ScreenCall(QueryBatch batch, Context context, CompletableFuture<ResponseBatch> response) {}

    /** An input row, and its verdict as far as it is known. */
    private record Row(ByteString payload, RowVerdict.Builder verdict) {
        static Row create(RowKey key, ByteString payload, ScanParser parser) {
            return new Row(payload, PeerResults.createVerdict(key, parser.locateFields(payload)));
        }
    }

    private final EventLoop loop;
    private final Topology topology;
    private final ScanWriter writer;
    private final Channel joinWorkers;
    private final Map<String, QuorumRead.Replica> replicaById = new HashMap<>();
    private final long scoreCpuNanos;
    private final long joinCpuNanos;
    private final Batcher<ScreenCall> screens;
    private final ScanParser parser = new ScanParser();
    private final SweepShedder shedder;
    private long ruleVersion;

    PeerCoordinator(
            EventLoop loop,
            ClusterConfig config,
            ScanWriter writer,
            Channel joinWorkers,
            Function<String, Channel> channelByNodeId) {
        this.loop = loop;
        this.writer = writer;
        this.joinWorkers = joinWorkers;
        topology = new Topology(config.toClusterState());
        config.getMembers(NodeRole.INTAKE)
                .forEach(member ->
                        replicaById.put(member.id(), new QuorumRead.Replica(channelByNodeId.apply(member.id()))));
        scoreCpuNanos = Math.round(requireNonNull(config.scorers().getFirst().standInCostUs()) * 1_000);
        joinCpuNanos = Math.round(config.joinCostUs() * 1_000) + BASE_ROW_CPU_NANOS;
        shedder = new SweepShedder(loop::nanoTime, PeerTuning.SHED_WAIT_MS.getNanos());
        screens = new Batcher<>(loop, PeerTuning.COORDINATOR_BATCH_MS.getNanos(), this::startScreens);
    }

    /** Every worker must have {@code version}. */
    void activateVersion(long version) {
        ruleVersion = Math.max(ruleVersion, version);
    }

    CompletableFuture<ResponseBatch> screen(QueryBatch batch, Context context) {
        activateVersion(batch.getMinRuleVersion());
        var call = new ScreenCall(batch, context, new CompletableFuture<>());
        screens.add(call);
        return call.response();
    }

    private void startScreens(List<ScreenCall> allCalls) {
        List<ScreenCall> calls =
                allCalls.stream().filter(call -> !call.context().isCancelled()).toList();
        List<EncodedScan> scans = new ArrayList<>();
        List<Row> rows = new ArrayList<>();
        for (ScreenCall call : calls) {
            for (Request request : call.batch().getRequestsList()) {
                for (ByteString payload : request.getScreen().getScansList()) {
                    EncodedScan encoded = parser.canonicalize(payload);
                    scans.add(encoded);
                    rows.add(Row.create(encoded.key(), encoded.payload(), parser));
                }
            }
        }
        var stored = new CompletableFuture<Boolean>();
        writer.write(scans, WRITE_TIMEOUT_NANOS, failure -> stored.complete(failure == null));
        // Replicas then commit at most 50 times a second, however many coordinators write to them.
        writer.flush(MILLISECONDS.toNanos(40));
        long version = ruleVersion;
        // The calls share the join, which is cancelled when the last of them has ended.
        Context.CancellableContext joinContext = Context.ROOT.withCancellation();
        var openCallCount = new AtomicInteger(calls.size());
        calls.forEach(call -> call.context()
                .addListener(
                        _ -> {
                            if (openCallCount.decrementAndGet() == 0) {
                                joinContext.close();
                            }
                        },
                        Runnable::run));
        var _ = joinRows(rows, version, false, joinContext)
                .thenCompose(_ -> {
                    Cancellable timeout = loop.schedule(MAX_STORE_WAIT_NANOS, () -> stored.complete(false));
                    return stored.whenComplete((_, _) -> timeout.cancel());
                })
                .whenComplete((isStored, failure) -> {
                    if (failure == null) {
                        respondToScreens(calls, rows, version, isStored);
                    } else {
                        calls.forEach(call -> call.response().completeExceptionally(failure));
                    }
                });
    }

    private void respondToScreens(List<ScreenCall> calls, List<Row> rows, long version, boolean isStored) {
        int rowIndex = 0;
        for (ScreenCall call : calls) {
            ResponseBatch.Builder responses = ResponseBatch.newBuilder();
            for (Request request : call.batch().getRequestsList()) {
                int endIndex = rowIndex + request.getScreen().getScansCount();
                ResultSummary.Builder summary =
                        summarizeRows(rows.subList(rowIndex, endIndex), version).setStored(isStored);
                if (!isStored) {
                    summary.setStoreFailure(Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the write is unconfirmed"));
                }
                responses.addResponses(
                        Response.newBuilder().setRequestId(request.getId()).setResult(summary));
                rowIndex = endIndex;
            }
            call.response().complete(responses.build());
        }
    }

    CompletableFuture<ResponseBatch> sweep(QueryBatch batch, Context context) {
        activateVersion(batch.getMinRuleVersion());
        if (shedder.isShedding()) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the join workers are overloaded")
                    .asRuntimeException();
        }
        long version = ruleVersion;
        Request request = batch.getRequests(0);
        Map<Integer, ScanRange.Builder> rangeByGroupId = new HashMap<>();
        SweepQuery sweep = request.getSweep();
        for (String station : sweep.getStationsList()) {
            rangeByGroupId
                    .computeIfAbsent(
                            requireNonNull(topology.findGroup(station)).getId(),
                            groupId -> ScanRange.newBuilder()
                                    .setGroupId(groupId)
                                    .setFrom(sweep.getFrom())
                                    .setTo(sweep.getTo()))
                    .addStations(station);
        }
        return Calls.gatherAll(rangeByGroupId.values().stream()
                        .map(range -> readGroup(sweep, range, context))
                        .toList())
                .thenCompose(groups -> {
                    List<Row> rows = groups.stream()
                            .flatMap(List::stream)
                            .sorted(Comparator.comparingInt(
                                    row -> -row.verdict().getScoresCount()))
                            .toList();
                    return joinRows(rows, version, true, context).thenApply(_ -> rows);
                })
                .thenApply(rows -> ResponseBatch.newBuilder()
                        .addResponses(Response.newBuilder()
                                .setRequestId(request.getId())
                                .setResult(summarizeRows(rows, version)))
                        .build());
    }

    private CompletableFuture<List<Row>> readGroup(SweepQuery sweep, ScanRange.Builder range, Context context) {
        Task.Builder task =
                Task.newBuilder().setSweep(true).setRange(range).setEstimatedRowCpuNanos(scoreCpuNanos + 1_000);
        if (sweep.hasWhere()) {
            task.setWhere(sweep.getWhere());
        }
        ReplicaGroup group = requireNonNull(topology.findGroup(range.getStations(0)));
        List<QuorumRead.Replica> replicas = group.getReplicasList().stream()
                .map(id -> requireNonNull(replicaById.get(id)))
                .toList();
        return new QuorumRead(loop, context, task.build(), replicas, group.getReadQuorum())
                .start()
                .thenApply(this::unitePages);
    }

    private List<Row> unitePages(List<TaskOutput> pages) {
        Map<RowKey, Row> rowByKey = new HashMap<>();
        for (TaskOutput output : pages) {
            for (int index = 0; index < output.getPage().getRowsCount(); index++) {
                KeyedScan stored = output.getPage().getRows(index);
                Row row = rowByKey.computeIfAbsent(
                        new RowKey(stored.getKeyHigh(), stored.getKeyLow()),
                        key -> Row.create(key, stored.getPayload(), parser));
                if (index < output.getScoresCount()) {
                    row.verdict().clearScores().addScores(output.getScores(index));
                }
            }
        }
        return List.copyOf(rowByKey.values());
    }

    /** Sets the verdict of each row. The rows that have a score must come first. */
    private CompletableFuture<?> joinRows(List<Row> rows, long version, boolean isSweep, Context context) {
        long rowCpuNanos = joinCpuNanos + (isSweep ? 0 : scoreCpuNanos);
        int chunkRowCount = (int) Math.ceilDiv(PeerTuning.CHUNK_MS.getNanos(), rowCpuNanos);
        List<CompletableFuture<Void>> chunks = new ArrayList<>();
        for (int start = 0; start < rows.size(); start += chunkRowCount) {
            List<Row> chunk = rows.subList(start, Math.min(rows.size(), start + chunkRowCount));
            Task.Builder task =
                    Task.newBuilder().setSweep(isSweep).setRuleVersion(version).setEstimatedRowCpuNanos(rowCpuNanos);
            for (Row row : chunk) {
                task.addPayloads(row.payload());
                if (row.verdict().getScoresCount() > 0) {
                    task.addScores(row.verdict().getScores(0));
                }
            }
            chunks.add(Calls.start(
                            loop,
                            context,
                            joinWorkers,
                            isSweep ? Methods.JOIN_SWEEP : Methods.JOIN_SCREEN,
                            task.build())
                    .thenAccept(response -> {
                        shedder.recordWait(response.getSweepWaitNanos());
                        applyOutput(chunk, response.getOutput());
                    }));
        }
        return CompletableFuture.allOf(chunks.toArray(CompletableFuture[]::new));
    }

    private static void applyOutput(List<Row> chunk, TaskOutput output) {
        for (int index = 0; index < chunk.size(); index++) {
            chunk.get(index).verdict().clearScores().addScores(output.getScores(index));
        }
        for (TaskOutput.RowMatch match : output.getMatchesList()) {
            chunk.get(match.getRowIndex())
                    .verdict()
                    .setBlocked(match.getBlocked())
                    .addAllRuleIds(match.getRuleIdsList());
        }
    }

    private ResultSummary.Builder summarizeRows(List<Row> rows, long version) {
        return PeerResults.summarize(
                loop.random().nextLong(),
                version,
                rows.stream().map(Row::verdict).toList());
    }
}
