package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.catalog.RequestEvaluator.Decision;
import io.shunt.catalog.audit.AuditEvents;
import io.shunt.catalog.distribution.Activator;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.catalog.history.HistoryLimits;
import io.shunt.catalog.history.MatcherUpgrade;
import io.shunt.catalog.history.StagedChange;
import io.shunt.catalog.proposal.ProposalEvaluator;
import io.shunt.catalog.witness.WitnessBarrier;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ForwardedReply;
import io.shunt.protocol.wire.ForwardedRequest;
import io.shunt.protocol.wire.ProposalRecord;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests that coordinators forward. Any current replica serves reads; the leader serves writes, one at a
 * time. A coordinator repeats a request until it has the response, so an unfinished one can be forgotten at any point.
 */
final class RequestServer {
    private static final Logger LOG = LoggerFactory.getLogger(RequestServer.class);
    private static final int MAX_UNFINISHED_CALL_COUNT = 256;
    private static final long RESPONSE_LIFETIME_NANOS = SECONDS.toNanos(3);

    /** Workers hold every version that is not active yet, so later rule changes wait when there are this many. */
    private static final int MAX_PENDING_VERSION_COUNT = 16;

    /** A request that its coordinator has not polled for this long has ended. */
    private static final long POLL_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** A change interrupts the compilation of one whose payload is this many times as large. */
    private static final int MIN_OVERTAKING_SIZE_RATIO = 4;

    /** Each time, the larger change is parsed again. */
    private static final int MAX_OVERTAKEN_COUNT = 4;

    private final ReplicaContext replica;

    private final Activator activator;
    private final RequestEvaluator evaluator;
    private final BackgroundExecutor compileExecutor;
    private final MatcherUpgrade matcherUpgrade;

    /** Unlike the versions that workers fetch, responses take memory in addition to the history. */
    private final BlobTransfers responseBlobs;

    private final Map<Long, Call> unfinishedCallById = new LinkedHashMap<>();
    private final Map<Long, ForwardedReply> replyById = new HashMap<>();
    private final Deque<Write> writeQueue = new ArrayDeque<>();

    /** Reads share the executor with writes, and go to it one at a time, so that a write waits for at most one. */
    private final Queue<Read> readQueue =
            new PriorityQueue<>(Comparator.comparing(Read::isBulk).thenComparingLong(Read::sequence));

    /** Rule changes and previews that are too large to compile while other writes wait. */
    private final Deque<Write> compileQueue = new ArrayDeque<>();

    /** The last one that left that queue. The next waits for its outcome, because it may replace the same rules. */
    private @Nullable Call compiledCall;

    private @Nullable Write compilingWrite;
    /** From its staging until its commit. */
    private @Nullable Write stagedWrite;

    private long readCount;
    private boolean isReading;
    private final EpochTurns turns;
    private boolean isWriting;

    private static final class Call {
        final ForwardedRequest forwarded;

        /** Null for the leader's own request. */
        @Nullable
        Peer coordinator;

        /** Runs once, with whether the request succeeded. */
        Consumer<Boolean> onFinished = _ -> {};

        long polledNanos;

        /** Held until {@link #awaitedVersion} is active. */
        @Nullable
        CatalogResponse heldResponse;

        long awaitedVersion;
        int overtakenCount;

        /** The response is also held until most witnesses have recorded this epoch. */
        long awaitedEpoch;

        Call(ForwardedRequest forwarded, @Nullable Peer coordinator) {
            this.forwarded = forwarded;
            this.coordinator = coordinator;
        }
    }

    private record Write(Call call, Request request) {}

    private record Read(Call call, Request request, long sequence) {
        /** The deltas for which screens and sweeps wait are far smaller than a recall's may be. */
        boolean isBulk() {
            CatalogRequest header = request.getHeader();
            return header.hasGetRules()
                    || header.hasPreviewChange()
                    || header.hasGetProposal()
                    || header.hasGetAudit()
                    || header.hasGetBackupPage()
                    || header.getGetDelta().getMaxBytes() >= Limits.MAX_REQUEST_BYTES;
        }
    }

    RequestServer(
            ReplicaContext replica,
            Activator activator,
            MatcherUpgrade matcherUpgrade,
            BackgroundExecutor compileExecutor,
            long maxHeapBytes) {
        this.matcherUpgrade = matcherUpgrade;
        this.activator = activator;
        this.compileExecutor = compileExecutor;
        this.replica = replica;
        turns = new EpochTurns(replica::canChangePlacement, this::update);
        evaluator = new RequestEvaluator(
                matcherUpgrade.getSizes(),
                replica.table(),
                replica.getLoop(),
                HistoryLimits.createForHeap(maxHeapBytes),
                replica.generations().getMonitor()::createNextGeneration);
        responseBlobs = new BlobTransfers(replica.getLoop(), maxHeapBytes / 8);
    }

    BlobTransfers getResponseBlobs() {
        return responseBlobs;
    }

    void onRequest(Peer coordinator, ForwardedRequest forwarded) {
        ForwardedReply finished = replyById.get(forwarded.getId());
        if (finished != null) {
            sendReply(coordinator, finished);
            return;
        }
        Call call = unfinishedCallById.get(forwarded.getId());
        boolean isServable = call == null && canServe(forwarded);
        if (isServable && CatalogCodec.isTopologyChange(forwarded.getRequest()) && !hasCapacity(forwarded)) {
            forgetAbandonedTopologyChanges();
        }
        boolean isAccepted = isServable && hasCapacity(forwarded);
        // No other replica can serve a write, and a refusal could hide an attempt at an earlier leader. The coordinator
        // repeats the request until there is capacity.
        boolean isDeferred = isServable && CatalogCodec.isWrite(forwarded.getRequest());
        ForwardedReply.Builder reply = ForwardedReply.newBuilder().setId(forwarded.getId());
        if (call != null) {
            call.coordinator = coordinator;
            call.polledNanos = replica.getLoop().nanoTime();
        } else if (!isAccepted && !isDeferred) {
            reply.setRedirect(Objects.requireNonNullElse(replica.log().getLeaderId(), ""))
                    .setIsOverloaded(isServable);
            if (forwarded.getUnreachableLeaderId().equals(replica.log().getLeaderId()) && replica.isCurrent()) {
                replica.log().requestLeadership();
            }
        }
        sendReply(coordinator, reply.build());
        if (isAccepted) {
            accept(new Call(forwarded, coordinator), coordinator);
        }
    }

    /** Serves a write of the leader itself, which has no payload. {@code onFinished} runs once, with whether it succeeded. */
    void submitRequest(CatalogRequest header, Consumer<Boolean> onFinished) {
        ForwardedRequest forwarded = ForwardedRequest.newBuilder()
                .setId(replica.getLoop().random().nextLong())
                .setRequest(header)
                .setAuthor(AuditEvents.CATALOG_ACTOR)
                .build();
        var call = new Call(forwarded, null);
        call.onFinished = onFinished;
        unfinishedCallById.put(forwarded.getId(), call);
        writeQueue.add(new Write(call, new Request(forwarded, ByteString.EMPTY)));
        update();
    }

    /** Called after each change of the state or of the leader. */
    void update() {
        CatalogState state = replica.getState();
        for (Call call : List.copyOf(unfinishedCallById.values())) {
            if (call.heldResponse != null && !state.hasVersion(call.awaitedVersion)) {
                // A recovery has discarded the version, so the coordinator's next poll starts the change again.
                forget(call);
            } else if (call.heldResponse != null
                    && call.awaitedVersion <= state.activeVersion()
                    && replica.barrier().hasRecordedEpoch(call.awaitedEpoch)
                    && !awaitsMatcher(call.forwarded.getRequest(), call.heldResponse)) {
                finish(call, call.heldResponse);
            } else if (CatalogCodec.isWrite(call.forwarded.getRequest())
                    && !(replica.isLeader() && replica.isCurrent())) {
                forget(call);
            }
        }
        writeQueue.removeIf(write -> !isUnfinished(write.call()));
        compileQueue.removeIf(write -> !isUnfinished(write.call()));
        if (stagedWrite != null && (stagedWrite.call().heldResponse != null || !isUnfinished(stagedWrite.call()))) {
            stagedWrite = null;
            activator.endStaging();
        }
        if (!isWriting && replica.canPropose()) {
            startWrite();
        }
        if (!isWriting) {
            turns.startNextTurn();
        }
        startCompilation();
    }

    /** A change of the topology publishes no version, so it overtakes the writes that wait for an activation. */
    private void startWrite() {
        CatalogState state = replica.getState();
        boolean canPublish = state.getPublishedVersion() - state.activeVersion() < MAX_PENDING_VERSION_COUNT;
        Write next = writeQueue.stream()
                .filter(write -> switch (write.request().getHeader().getKindCase()) {
                    case RESTORE_BACKUP_PAGE -> canPublish;
                    case CHANGE_RULES ->
                        canPublish
                                && (!write.request().getChangeOptions().getRecall()
                                        || canChangeTopology(write.request()));
                    case APPROVE_PROPOSAL, SETTLE_PROPOSAL -> canPublish && canChangeTopology(write.request());
                    default -> canChangeTopology(write.request());
                })
                .findFirst()
                .orElse(null);
        if (next != null) {
            writeQueue.remove(next);
            isWriting = true;
            if (!next.request().getHeader().hasChangeRules()) {
                turns.recordRequestEpoch();
            }
            evaluateWrite(next, false);
        }
    }

    /** A revocation applies at once. The repetition of an applied request only fetches its response. */
    private boolean canChangeTopology(Request request) {
        CatalogState state = replica.getState();
        return (replica.barrier().hasRecordedEpoch(state.topology().getEpoch()) && !turns.blocksRequests())
                || request.getHeader().hasRevokeToken()
                || state.recentChanges().containsRequest(request.getId());
    }

    EpochTurns getTurns() {
        return turns;
    }

    boolean hasLargeRequest() {
        return unfinishedCallById.values().stream()
                .anyMatch(call -> call.forwarded.getPayload().getSize() > BlobTransfers.MAX_INLINE_BYTES);
    }

    private boolean canServe(ForwardedRequest forwarded) {
        CatalogState state = replica.getState();
        boolean isWrite = CatalogCodec.isWrite(forwarded.getRequest());
        // Coordinators that outlive a recovery keep pinning a lost version until a write supersedes it. Only the leader
        // knows that none has.
        boolean isPinLost = replica.isLeader()
                && forwarded.getPinnedVersion() <= state.topology().getLineage().getVersionFloor()
                && (isWrite || state.activeVersion() == 0);
        return replica.isCurrent()
                && (replica.isLeader() || !isWrite)
                && (state.activeVersion() >= forwarded.getPinnedVersion() || isPinLost)
                && state.topology().getEpoch() >= forwarded.getPinnedEpoch();
    }

    /** A response that waits for the {@link WitnessBarrier} could otherwise hold its capacity until the nodes return. */
    private void forgetAbandonedTopologyChanges() {
        List.copyOf(unfinishedCallById.values()).stream()
                .filter(call -> !replica.barrier()
                                .hasRecordedEpoch(replica.getState().topology().getEpoch())
                        && CatalogCodec.isTopologyChange(call.forwarded.getRequest())
                        && isAbandoned(call))
                .forEach(this::forget);
    }

    private boolean hasCapacity(ForwardedRequest forwarded) {
        List<Call> calls = unfinishedCallById.values().stream()
                .filter(call -> CatalogMessages.shareLimits(call.forwarded.getRequest(), forwarded.getRequest()))
                .toList();
        long payloadBytes = calls.stream()
                .mapToLong(call -> call.forwarded.getPayload().getSize())
                .sum();
        return calls.size() < MAX_UNFINISHED_CALL_COUNT
                && payloadBytes + forwarded.getPayload().getSize() <= Limits.MAX_REQUEST_BYTES;
    }

    private void accept(Call call, Peer coordinator) {
        unfinishedCallById.put(call.forwarded.getId(), call);
        Consumer<ByteString> onPayload = payload -> {
            Request request = new Request(call.forwarded, payload);
            call.polledNanos = replica.getLoop().nanoTime();
            if (CatalogCodec.isWrite(request.getHeader())) {
                writeQueue.add(new Write(call, request));
                update();
            } else {
                readQueue.add(new Read(call, request, readCount++));
                startRead();
            }
        };
        replica.blobs().download(coordinator, call.forwarded.getPayload(), onPayload, () -> forget(call));
    }

    private void startRead() {
        while (!isReading && !readQueue.isEmpty()) {
            Read read = readQueue.remove();
            if (isAbandoned(read.call())) {
                forget(read.call());
                continue;
            }
            isReading = true;
            evaluate(read.request(), decision -> {
                isReading = false;
                if (decision instanceof Decision.Respond(CatalogResponse response)) {
                    finish(read.call(), response);
                } else {
                    compileQueue.add(new Write(read.call(), read.request()));
                }
                startRead();
            });
        }
        // A preview may have joined compileQueue, or ended as compiledCall.
        startCompilation();
    }

    private void startCompilation() {
        while (compilingWrite == null
                && !compileQueue.isEmpty()
                && (compiledCall == null || compiledCall.heldResponse != null || !isUnfinished(compiledCall))) {
            Write first = Objects.requireNonNullElse(stagedWrite, compileQueue.element());
            Write write = Objects.requireNonNullElse(findOvertakingWrite(first), compileQueue.element());
            if (stagedWrite != null
                    && findOvertakingWrite(first) == null
                    && !write.request().getHeader().hasPreviewChange()) {
                break;
            }
            compileQueue.remove(write);
            if (!isUnfinished(write.call()) || isAbandoned(write.call())) {
                forget(write.call());
                continue;
            }
            first.call().overtakenCount += write.equals(first) ? 0 : 1;
            compilingWrite = write;
            compiledCall = write.call();
            // The next evaluation repeats a failure, and reports it.
            Consumer<Object> onEnd = outcome -> endCompilation(write, outcome);
            replica.background()
                    .submit(
                            () -> evaluator.createCompilation(replica.getState(), write.request()),
                            compilation -> compileExecutor.submit(compilation, onEnd::accept, onEnd::accept),
                            onEnd::accept);
        }
        if (compilingWrite != null && findOvertakingWrite(compilingWrite) != null) {
            compilingWrite.request().getChangeCache().setInterrupted(true);
        }
    }

    private @Nullable Write findOvertakingWrite(Write large) {
        long maxBytes = getChangeBytes(large) / MIN_OVERTAKING_SIZE_RATIO;
        return compileQueue.stream()
                .filter(write -> large.call().overtakenCount < MAX_OVERTAKEN_COUNT
                        && !write.equals(large)
                        && getChangeBytes(write) <= maxBytes)
                .findFirst()
                .orElse(null);
    }

    private int getChangeBytes(Write write) {
        ProposalRecord proposal = replica.getState()
                .proposals()
                .findProposal(ProposalEvaluator.getProposalId(write.request().getHeader()));
        return (proposal == null ? write.request().getPayload() : proposal.getDelta()).size();
    }

    /** An interrupted change keeps its position, and the rules that it has compiled. */
    private void endCompilation(Write write, Object outcome) {
        compilingWrite = null;
        write.request().getChangeCache().setInterrupted(false);
        if (outcome instanceof Decision.Compile) {
            compiledCall = null;
            compileQueue.addFirst(write);
        } else if (write.request().getHeader().hasPreviewChange()) {
            readQueue.add(new Read(write.call(), write.request(), readCount++));
            startRead();
        } else if (outcome instanceof Decision.Stage(StagedChange change) && isUnfinished(write.call())) {
            // Workers add the changes that have overtaken it, so only the commit needs an evaluation for which bans
            // wait.
            stageChange(write, change);
        } else {
            writeQueue.add(write);
        }
        update();
    }

    private boolean isAbandoned(Call call) {
        return call.coordinator != null && replica.getLoop().nanoTime() - call.polledNanos > POLL_TIMEOUT_NANOS;
    }

    /**
     * A refusal counts only after an append by this leader, which proves that the state is the newest: an earlier attempt
     * of the same request may have succeeded at another leader.
     */
    private void evaluateWrite(Write write, boolean hasAppended) {
        evaluate(write.request(), decision -> {
            switch (decision) {
                case Decision.Append(ByteString command) -> append(write, command);
                case Decision.Compile() -> {
                    compileQueue.add(write);
                    endWrite();
                }
                case Decision.Stage(StagedChange change) -> {
                    stageChange(write, change);
                    endWrite();
                }
                case Decision.Respond(CatalogResponse response)
                when response.hasFailure() && !hasAppended -> append(write, ByteString.EMPTY);
                case Decision.Respond(CatalogResponse response) -> {
                    write.call().heldResponse = response;
                    write.call().awaitedVersion =
                            getAwaitedVersion(write.request().getHeader(), response);
                    if (!response.hasFailure()) {
                        awaitBarrier(write.call(), response);
                    }
                    endWrite();
                }
            }
        });
    }

    /** Workers stage one change at a time, so a smaller one that overtakes it does not wait for them. */
    private void stageChange(Write write, StagedChange change) {
        write.request().getStagedChanges().add(change);
        if (stagedWrite != null && !stagedWrite.equals(write)) {
            writeQueue.addFirst(write);
            return;
        }
        stagedWrite = write;
        compiledCall = write.call().equals(compiledCall) ? null : compiledCall;
        activator.stageChange(change, hasFewStragglers -> {
            write.request().setNeedsCompiledDelta(!hasFewStragglers);
            writeQueue.add(write);
            update();
        });
    }

    /** A finalization or a restore is done once queries use the newest matcher, because its caller goes on with a recall. */
    private boolean awaitsMatcher(CatalogRequest request, CatalogResponse response) {
        return (request.hasFinalizeUpgrade() || request.hasRestoreBackupPage())
                && !response.hasFailure()
                && matcherUpgrade.isPending();
    }

    private void awaitBarrier(Call call, CatalogResponse response) {
        CatalogRequest request = call.forwarded.getRequest();
        // The activation of a version has waited for the witnesses.
        call.awaitedEpoch =
                request.hasChangeRules() ? 0 : replica.getState().topology().getEpoch();
        if (request.hasAddMember()) {
            replica.barrier().excludeAddedNode(request.getAddMember().getId(), response.getEpoch());
            replica.barrier().recordState(replica.canPropose());
        }
    }

    /** After a conflict, the caller's next read must return the active version, or that of a proposal. A new proposal's base must be readable. */
    private long getAwaitedVersion(CatalogRequest request, CatalogResponse response) {
        CatalogState state = replica.getState();
        if (response.getFailure().getCode().equals(ErrorCode.VERSION_CONFLICT.name())) {
            return CatalogCodec.changesProposal(request) ? state.getPublishedVersion() : state.activeVersion();
        }
        // A recovery may have lost the version that a proposal names.
        long version = Math.max(response.getVersion(), response.getProposal().getBaseVersion());
        return response.hasProposal() && !state.hasVersion(version) ? 0 : version;
    }

    private void append(Write write, ByteString command) {
        replica.log().append(command, isApplied -> {
            if (isApplied) {
                evaluateWrite(write, true);
            } else {
                forget(write.call());
                endWrite();
            }
        });
    }

    private void endWrite() {
        isWriting = false;
        update();
    }

    private void evaluate(Request request, Consumer<Decision> onDecision) {
        replica.background().submit(() -> evaluator.evaluate(replica.getState(), request), onDecision, exception -> {
            LOG.error("catalog request kind={} failed", request.getHeader().getKindCase(), exception);
            Failure failure = Failures.create(ErrorCode.INTERNAL, exception.toString());
            onDecision.accept(new Decision.Respond(
                    CatalogResponse.newBuilder().setFailure(failure).build()));
        });
    }

    private void finish(Call call, CatalogResponse response) {
        long id = call.forwarded.getId();
        unfinishedCallById.remove(id, call);
        Peer coordinator = call.coordinator;
        if (coordinator == null) {
            call.onFinished.accept(!response.hasFailure());
            return;
        }
        ForwardedReply.Builder builder = ForwardedReply.newBuilder()
                .setId(id)
                .setResponse(response.toBuilder().clearPayload())
                .setPayload(responseBlobs.offer(replica.getLoop().random().nextLong(), response.getPayload()));
        if (CatalogCodec.isWrite(call.forwarded.getRequest())) {
            builder.setPosition(replica.getState().getPosition(Long.MAX_VALUE));

            replyById.put(id, builder.build());
            replica.getLoop().schedule(RESPONSE_LIFETIME_NANOS, () -> replyById.remove(id));
        }
        sendReply(coordinator, builder.build());
    }

    private boolean isUnfinished(Call call) {
        return call.equals(unfinishedCallById.get(call.forwarded.getId()));
    }

    private void forget(Call call) {
        if (unfinishedCallById.remove(call.forwarded.getId(), call)) {
            call.onFinished.accept(false);
        }
    }

    private static void sendReply(Peer coordinator, ForwardedReply reply) {
        CatalogMessages.send(coordinator, CatalogMessage.newBuilder().setForwardedReply(reply));
    }
}
