package io.shunt.client;

import static io.shunt.client.Timing.MAX_JITTER_NANOS;
import static io.shunt.client.Timing.MAX_SILENCE_NANOS;
import static io.shunt.client.Timing.MIN_SILENCE_NANOS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.CatalogCodec;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A request for the catalog. A rule change gets an idempotency key, which makes it safe to send more than once. */
final class CatalogCall extends RoutedCall<CatalogResponse> {
    private final CatalogRequest catalogRequest;
    private final long deliveredVersion;
    private @Nullable Request keyedRequest;

    CatalogCall(CallContext context, CatalogRequest request, Deadline deadline) {
        super(context, Requests.build(Request.newBuilder().setCatalog(request)), deadline, null);
        catalogRequest = request;
        VersionSequencer sequencer = context.getSequencer();
        deliveredVersion = sequencer == null ? 0 : sequencer.getDeliveredVersion();
    }

    @Override
    boolean isWrite() {
        return CatalogCodec.isWrite(catalogRequest);
    }

    @Override
    boolean isIdempotent() {
        return !isWrite() || catalogRequest.hasChangeRules();
    }

    /** Another change can make this one valid before an earlier, delayed attempt reaches the catalog. */
    @Override
    boolean isRefusalFinal(ErrorCode code) {
        return switch (code) {
            case INVALID_ARGUMENT, CONFIRMATION_REQUIRED, LIMIT_EXCEEDED -> false;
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
        if (!catalogRequest.hasChangeRules()
                || !catalogRequest.getChangeRules().getIdempotencyKey().isEmpty()) {
            return super.getRequest();
        }
        if (keyedRequest == null) {
            RandomGenerator random = context.getLoop().random();
            Request.Builder request = super.getRequest().toBuilder();
            request.getCatalogBuilder()
                    .getChangeRulesBuilder()
                    .setIdempotencyKey(new UUID(random.nextLong(), random.nextLong()).toString());
            keyedRequest = request.build();
        }
        return keyedRequest;
    }

    @Override
    void onReply(Attempt attempt, ClientMessage message) {
        CatalogResponse response = message.getResponse().getCatalog();
        if (response.hasFailure()) {
            onFailure(attempt, response.getFailure());
        } else if (catalogRequest.hasGetActiveVersion() && response.getVersion() < deliveredVersion) {
            fail(Failures.create(
                    ErrorCode.CATALOG_UNAVAILABLE,
                    "the catalog has rule_version=%d, expected at least the delivered rule_version=%d"
                            .formatted(response.getVersion(), deliveredVersion)));
        } else {
            attempt.stop();
            succeed(response);
        }
    }

    /** Such a change is cheap to repeat, and delays no ping behind it. */
    private boolean isSmallChange() {
        return catalogRequest.hasChangeRules() && estimateTransferNanos() <= MAX_JITTER_NANOS;
    }
}
