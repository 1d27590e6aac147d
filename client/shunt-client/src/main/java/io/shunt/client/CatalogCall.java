package io.shunt.client;

import static io.shunt.client.Timing.MAX_JITTER_NANOS;
import static io.shunt.client.Timing.MAX_SILENCE_NANOS;
import static io.shunt.client.Timing.MIN_SILENCE_NANOS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A request for the catalog. A change of the rules or of a proposal gets an idempotency key, which makes it safe to send more than once. */
final class CatalogCall extends OrderedCall<CatalogResponse> {
    private final CatalogRequest catalogRequest;
    private final long deliveredVersion;
    private final boolean repeatsOutdatedRead;
    private @Nullable Request keyedRequest;
    private CatalogResponse result = CatalogResponse.getDefaultInstance();

    CatalogCall(CallContext context, CatalogRequest request, Deadline deadline) {
        this(context, request, deadline, /* repeatsOutdatedRead= */ true);
    }

    /** Without {@code repeatsOutdatedRead}, the caller must update a result that is below the delivered version. */
    CatalogCall(CallContext context, CatalogRequest request, Deadline deadline, boolean repeatsOutdatedRead) {
        super(context, Requests.build(Request.newBuilder().setCatalog(request)), deadline, null);
        catalogRequest = request;
        this.repeatsOutdatedRead = repeatsOutdatedRead;
        deliveredVersion = context.getDeliveredVersion();
    }

    @Override
    boolean isWrite() {
        return CatalogCodec.isWrite(catalogRequest);
    }

    @Override
    boolean isIdempotent() {
        return !isWrite()
                || CatalogCodec.findIdempotencyKey(catalogRequest) != null
                || catalogRequest.hasChangeRecallJob();
    }

    /** Another change can make this one valid before an earlier, delayed attempt reaches the catalog. */
    @Override
    boolean isRefusalFinal(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT, CONFIRMATION_REQUIRED -> false;
            case VERSION_CONFLICT ->
                !CatalogCodec.getChangeOptions(catalogRequest).getReplaceAll()
                        || CatalogCodec.getChangeOptions(catalogRequest).hasBaseVersion();
            // require_approval may be turned off.
            case PERMISSION_DENIED -> super.isRefusalFinal(code) && !catalogRequest.hasChangeRules();
            default -> super.isRefusalFinal(code);
        };
    }

    @Override
    long getPingIntervalNanos() {
        return isSmallChange() ? MIN_SILENCE_NANOS : super.getPingIntervalNanos();
    }

    /** The delay grows with the time that has passed, because an activation can wait for seconds. */
    @Override
    long getHedgeDelayNanos() {
        return isSmallChange()
                ? Math.min(super.getHedgeDelayNanos(), nanoTime() - deadline.startNanos() + MAX_SILENCE_NANOS)
                : super.getHedgeDelayNanos();
    }

    @Override
    Request getRequest() {
        if (!"".equals(CatalogCodec.findIdempotencyKey(catalogRequest))) {
            return super.getRequest();
        }
        if (keyedRequest == null) {
            RandomGenerator random = context.getLoop().random();
            Request.Builder request = super.getRequest().toBuilder();
            CatalogCodec.setIdempotencyKey(
                    request.getCatalogBuilder(), new UUID(random.nextLong(), random.nextLong()).toString());
            keyedRequest = request.build();
        }
        return keyedRequest;
    }

    @Override
    void onReply(Attempt attempt, ClientMessage message) {
        CatalogResponse response = message.getResponse().getCatalog();
        if (response.hasFailure()) {
            onFailure(attempt, response.getFailure());
        } else if (readsActiveVersion() && getVersion(response) < deliveredVersion) {
            fail(Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "the catalog has rule_version=%d, expected at least the delivered rule_version=%d"
                            .formatted(getVersion(response), deliveredVersion)));
        } else {
            attempt.stop();
            cancelAttempts();
            releaseResponse(response);
        }
    }

    private void releaseResponse(CatalogResponse response) {
        VersionSequencer sequencer = context.getSequencer();
        result = response;
        if (sequencer == null || !(readsActiveVersion() || CatalogCodec.publishesRules(catalogRequest))) {
            deliver();
        } else if (getVersion(response) >= sequencer.getDeliveredVersion()) {
            releaseInOrder(sequencer, getVersion(response));
        } else if (CatalogCodec.publishesRules(catalogRequest)) {
            // An acknowledgement names the version of its change, however old that is.
            deliver();
        } else if (catalogRequest.hasGetActiveVersion()) {
            succeed(response.toBuilder()
                    .setVersion(sequencer.getDeliveredVersion())
                    .build());
        } else if (repeatsOutdatedRead) {
            dispatch(AttemptReason.VERSION);
        } else {
            deliver();
        }
    }

    @Override
    void deliver() {
        succeed(result);
    }

    @Override
    void onFinished() {
        super.onFinished();
        VersionSequencer sequencer = context.getSequencer();
        if (sequencer != null) {
            sequencer.remove(this);
        }
    }

    private boolean readsActiveVersion() {
        return catalogRequest.hasGetActiveVersion()
                || (catalogRequest.hasGetRules()
                        && !catalogRequest.getGetRules().hasVersion())
                || (catalogRequest.hasGetHistory()
                        && catalogRequest.getGetHistory().getBeforeVersion() == 0);
    }

    private static long getVersion(CatalogResponse response) {
        return response.getHistory().getVersionsCount() > 0
                ? response.getHistory().getVersions(0).getVersion()
                : response.getVersion();
    }

    /** Such a change is cheap to repeat, and delays no ping behind it. */
    private boolean isSmallChange() {
        return catalogRequest.hasChangeRules() && estimateTransferNanos() <= MAX_JITTER_NANOS;
    }
}
