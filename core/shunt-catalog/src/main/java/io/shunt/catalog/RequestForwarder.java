package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.catalog.pin.QuorumPinner;
import io.shunt.protocol.Pin;
import io.shunt.protocol.auth.TokenLease;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ForwardedReply;
import io.shunt.protocol.wire.ForwardedRequest;
import io.shunt.protocol.wire.TokenGrant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a request through three steps: a pin, which a read obeys and without which nothing is sent; the exchange with a
 * replica, repeated until it answers; and for a write a second pin, after which a majority has the change.
 */
final class RequestForwarder {
    private static final int MAX_CALL_COUNT = 256;
    private static final long MAX_RESPONSE_BYTES = 4L * Limits.MAX_REQUEST_BYTES;
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    /** Applies until a replica has accepted the request. A replica answers each poll at once. */
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);
    /** How many polls a replica that has accepted the request may leave unanswered. */
    private static final int MAX_SILENT_POLL_COUNT = 2;

    /** A request fails when no majority, or no replica that accepts it, has answered for this long. */
    private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** A leader that has failed is replaced sooner than this, so one that is silent for longer still reaches its peers. */
    private static final long LEADER_SILENCE_TIMEOUT_NANOS = SECONDS.toNanos(1);

    /** The error of a revocation that is in effect must arrive before the caller's own timeout, which would not say so. */
    private static final long REVOCATION_MARGIN_NANOS = MILLISECONDS.toNanos(500);

    private final NodeContext context;
    private final EventLoop loop;
    private final QuorumPinner pinner;
    private final BlobTransfers blobs;
    private List<String> replicaIds;
    private final Map<Long, Call> callById = new HashMap<>();

    /** The replica that last answered a write, which is probably the leader, or the next one if that was silent since. */
    private String preferredReplicaId;

    RequestForwarder(NodeContext context, QuorumPinner pinner, BlobTransfers blobs, List<String> replicaIds) {
        this.context = context;
        this.pinner = pinner;
        this.blobs = blobs;
        this.replicaIds = replicaIds;
        loop = context.loop();
        preferredReplicaId = replicaIds.get(loop.random().nextInt(replicaIds.size()));
    }

    void setReplicaIds(List<String> newReplicaIds) {
        replicaIds = newReplicaIds;
    }

    /** {@code grant} is null for the coordinator's own request. Returns for how long the catalog has been silent. */
    LongSupplier forward(
            CatalogRequest request,
            @Nullable TokenGrant grant,
            long timeoutNanos,
            BooleanSupplier isAbandoned,
            Consumer<CatalogResponse> onResponse) {
        List<Call> calls = callById.values().stream()
                .filter(call -> CatalogMessages.shareLimits(call.request, request))
                .toList();
        long payloadBytes = calls.stream()
                .mapToLong(call -> call.request.getPayload().size())
                .sum();
        if (calls.size() >= MAX_CALL_COUNT
                || (payloadBytes > 0 && payloadBytes + request.getPayload().size() > Limits.MAX_REQUEST_BYTES)) {
            String message =
                    ("the request was not sent: the coordinator has %d catalog requests with %d bytes of rules in"
                                    + " progress, and allows %d requests and %d bytes")
                            .formatted(calls.size(), payloadBytes, MAX_CALL_COUNT, Limits.MAX_REQUEST_BYTES);
            loop.execute(() -> onResponse.accept(createFailure(ErrorCode.OVERLOADED, message)));
            return () -> 0;
        }
        Call call = new Call(request, onResponse, timeoutNanos, isAbandoned);
        callById.put(call.id, call);

        call.recordProgress();
        call.step = pinner.startRound(pin -> call.start(grant, pin));
        return call::getSilentNanos;
    }

    void onReply(Peer sender, ForwardedReply reply) {
        Call call = callById.get(reply.getId());
        if (call != null && !call.hasResponse) {
            call.onReply(sender, reply);
        }
    }

    static CatalogResponse createFailure(ErrorCode code, String message) {
        return CatalogResponse.newBuilder()
                .setFailure(Failures.create(code, message))
                .build();
    }

    private static long getGenerationNumber(Pin pin) {
        return pin.topology().getState().getGeneration().getNumber();
    }

    private final class Call {
        private final long id = loop.random().nextLong() | 1;
        private final CatalogRequest request;
        private final Consumer<CatalogResponse> onResponse;
        private final long deadlineNanos;
        private final BooleanSupplier isAbandoned;
        private final ForwardedRequest.Builder forwarded = ForwardedRequest.newBuilder();
        private String replicaId = preferredReplicaId;
        private int remainingPollCount = 1;
        private boolean isAccepted;
        private boolean isSent;
        private boolean isRedirected;
        private boolean isOverloaded;
        private boolean hasResponse;
        private boolean hadRevokedToken;
        private String silentLeaderId = "";
        private long leaderSilentSinceNanos;
        private long answeredNanos;
        private int responseBytes;
        private long startGenerationNumber;
        private Cancellable timeout = () -> {};

        /** The pin round or the poll timer that the call waits for. */
        private Cancellable step = () -> {};

        /** Tells whether a revocation has applied, in case its confirmation does not arrive. */
        private Cancellable revocationPin = () -> {};

        Call(
                CatalogRequest request,
                Consumer<CatalogResponse> onResponse,
                long timeoutNanos,
                BooleanSupplier isAbandoned) {
            this.isAbandoned = isAbandoned;
            this.request = request;
            this.onResponse = onResponse;
            deadlineNanos = loop.nanoTime() + timeoutNanos;
        }

        void start(@Nullable TokenGrant grant, Pin pin) {
            if (grant != null && pin.topology().findGrant(grant.getTokenHash()) == null) {
                finish(CatalogResponse.newBuilder()
                        .setFailure(Failures.fromException(Tokens.createUnknownTokenError()))
                        .build());
                return;
            }
            if (request.hasGetActiveVersion()) {
                finish(CatalogResponse.newBuilder()
                        .setVersion(pin.ruleVersion())
                        .setRequiresApproval(pin.topology().getState().getRequireApproval())
                        .build());
                return;
            }
            forwarded
                    .setId(id)
                    .setRequest(request.toBuilder().clearPayload())
                    .setPinnedVersion(pin.ruleVersion())
                    .setPinnedEpoch(pin.topology().getEpoch());
            if (grant != null) {
                forwarded.setAuthor(grant.getName()).setTokenHash(grant.getTokenHash());
            }
            startGenerationNumber = getGenerationNumber(pin);
            hadRevokedToken = hasRevokedToken(pin);
            isSent = true;
            recordProgress();
            poll();
        }

        void poll() {
            if (isAbandoned.getAsBoolean()) {
                fail();
                return;
            }
            if (remainingPollCount == 0) {
                selectReplica(getNextReplicaId());
                preferredReplicaId = replicaId;
            }
            remainingPollCount--;
            forwarded.setPayload(blobs.offer(id, request.getPayload()));
            CatalogMessages.send(
                    context.network().getPeer(replicaId),
                    CatalogMessage.newBuilder().setForwardedRequest(forwarded));
            schedulePoll(isAccepted ? POLL_INTERVAL_NANOS : RETRY_DELAY_NANOS);
        }

        private void selectReplica(String newReplicaId) {
            replicaId = newReplicaId;
            remainingPollCount = 1;
            isAccepted = false;
        }

        void onReply(Peer sender, ForwardedReply reply) {
            answeredNanos = loop.nanoTime();
            updateSilentLeader(sender.getId(), reply.getRedirect());
            if (reply.hasResponse()) {
                onResponse(sender, reply);
            } else if (reply.hasRedirect()) {
                if (getGenerationNumber(pinner.getStablePin()) > startGenerationNumber) {
                    // The next generation may have no leader until an added replica has copied the history.
                    recordProgress();
                }
                if (sender.getId().equals(replicaId)) {
                    boolean namesOther = replicaIds.contains(reply.getRedirect())
                            && !reply.getRedirect().equals(replicaId);
                    selectReplica(namesOther ? reply.getRedirect() : getNextReplicaId());
                    // Only repeated redirects suggest an election.
                    schedulePoll(isRedirected ? RETRY_DELAY_NANOS : 0);
                    isRedirected = true;
                    isOverloaded |= reply.getIsOverloaded();
                }
            } else {
                replicaId = sender.getId();
                remainingPollCount = MAX_SILENT_POLL_COUNT;
                isAccepted = true;
                isOverloaded = false;
                recordProgress();
                schedulePoll(POLL_INTERVAL_NANOS);
                if (hasRevokedToken(pinner.getStablePin())) {
                    revocationPin.cancel();
                    revocationPin = pinner.startRound(_ -> {});
                }
            }
        }

        /** Only the leader serves writes, so the other replicas are told if this coordinator cannot reach it. */
        private void updateSilentLeader(String senderId, String namedLeaderId) {
            if (senderId.equals(silentLeaderId)) {
                silentLeaderId = "";
            } else if (!namedLeaderId.isEmpty()
                    && !namedLeaderId.equals(senderId)
                    && !namedLeaderId.equals(silentLeaderId)) {
                silentLeaderId = namedLeaderId;
                leaderSilentSinceNanos = loop.nanoTime();
            }
            boolean isUnreachable = CatalogCodec.isWrite(request)
                    && loop.nanoTime() - leaderSilentSinceNanos >= LEADER_SILENCE_TIMEOUT_NANOS;
            forwarded.setUnreachableLeaderId(isUnreachable ? silentLeaderId : "");
        }

        void onResponse(Peer sender, ForwardedReply reply) {
            hasResponse = true;
            step.cancel();
            recordProgress();
            CatalogResponse response = reply.getResponse();
            if (CatalogCodec.isWrite(request)) {
                preferredReplicaId = sender.getId();
                step = pinner.startWriteBack(reply.getPosition(), _ -> acknowledgeWrite(response));
                return;
            }
            responseBytes = reply.getPayload().getSize();
            long totalBytes = callById.values().stream()
                    .mapToLong(call -> call.responseBytes)
                    .sum();
            if (responseBytes > BlobTransfers.MAX_INLINE_BYTES && totalBytes > MAX_RESPONSE_BYTES) {
                finish(createFailure(
                        ErrorCode.OVERLOADED,
                        "cause=memory: reads of the rules on this coordinator need %d bytes, expected at most %d"
                                .formatted(totalBytes, MAX_RESPONSE_BYTES)));
                return;
            }
            // A download has its own progress timeout.
            scheduleTimeout(Long.MAX_VALUE);
            blobs.download(
                    sender,
                    reply.getPayload(),
                    payload -> finish(response.toBuilder().setPayload(payload).build()),
                    () -> {
                        if (callById.containsKey(id)) {
                            hasResponse = false;
                            recordProgress();
                            poll();
                        }
                    });
        }

        void acknowledgeWrite(CatalogResponse response) {
            // Under its lease, a coordinator accepts tokens and stations without a pin.
            if (CatalogCodec.changesTokens(request)
                    || request.getSetStationClosed().getClosed()) {
                recordProgress();
                step = loop.schedule(TokenLease.EXPIRY_WAIT_NANOS, () -> finish(response));
            } else {
                finish(response);
            }
        }

        long getSilentNanos() {
            return hasResponse || !callById.containsKey(id)
                    ? 0
                    : Math.max(0, loop.nanoTime() - answeredNanos - (isAccepted ? POLL_INTERVAL_NANOS : 0));
        }

        void recordProgress() {
            answeredNanos = loop.nanoTime();
            scheduleTimeout(PROGRESS_TIMEOUT_NANOS);
        }

        private void scheduleTimeout(long maxDelayNanos) {
            timeout.cancel();
            long marginNanos = !hasResponse && isRevocationInEffect() ? REVOCATION_MARGIN_NANOS : 0;
            timeout = loop.schedule(
                    Math.clamp(deadlineNanos - marginNanos - loop.nanoTime(), 0, maxDelayNanos), this::fail);
        }

        private void schedulePoll(long delayNanos) {
            step.cancel();
            step = loop.schedule(delayNanos, this::poll);
        }

        private String getNextReplicaId() {
            // Each follower redirects to the unreachable leader again, and the next one may be unable to take over.
            int offset = forwarded.getUnreachableLeaderId().equals(replicaId) && replicaIds.size() > 1
                    ? loop.random().nextInt(1, replicaIds.size())
                    : 1;
            return replicaIds.get((replicaIds.indexOf(replicaId) + offset) % replicaIds.size());
        }

        private boolean isRevocationInEffect() {
            return hadRevokedToken && !hasRevokedToken(pinner.getStablePin());
        }

        /** Returns whether the request is a revocation whose token is valid under {@code pin}. */
        private boolean hasRevokedToken(Pin pin) {
            return request.hasRevokeToken()
                    && pin.topology().getState().getTokensList().stream()
                            .anyMatch(grant -> grant.getName().equals(request.getRevokeToken()));
        }

        private void fail() {
            if (isRevocationInEffect()) {
                finish(
                        createFailure(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "cause=catalog: the token is revoked, but the catalog did not confirm that in time, so a recovery from old disks could undo it; check that most nodes outside the catalog run"));
            } else if (isSent && CatalogCodec.isWrite(request)) {
                finish(createFailure(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "cause=catalog: the catalog did not confirm the change in time, and it may still take effect"));
            } else if (isAccepted) {
                finish(createFailure(
                        ErrorCode.DEADLINE_EXCEEDED, "cause=pin: " + replicaId + " was still reading the rules"));
            } else if (isOverloaded) {
                finish(createFailure(
                        ErrorCode.OVERLOADED,
                        "cause=catalog: the catalog replicas are busy with other reads of the rules"));
            } else {
                finish(createFailure(
                        ErrorCode.CATALOG_UNAVAILABLE, "no majority of catalog replicas answered in time"));
            }
        }

        private void finish(CatalogResponse response) {
            if (callById.remove(id) != null) {

                timeout.cancel();
                revocationPin.cancel();
                step.cancel();
                blobs.withdraw(id);
                onResponse.accept(response);
            }
        }
    }
}
