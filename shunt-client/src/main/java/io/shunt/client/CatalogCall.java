package io.shunt.client;

import io.shunt.protocol.CatalogCodec;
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
    private @Nullable Request keyedRequest;

    CatalogCall(CallContext context, CatalogRequest request, Deadline deadline) {
        super(context, Requests.build(Request.newBuilder().setCatalog(request)), deadline, null);
        catalogRequest = request;
    }

    @Override
    boolean isWrite() {
        return CatalogCodec.isWrite(catalogRequest);
    }

    @Override
    boolean isIdempotent() {
        return !isWrite() || catalogRequest.hasChangeRules();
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
        } else {
            attempt.stop();
            succeed(response);
        }
    }
}
