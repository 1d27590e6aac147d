package io.shunt.protocol;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import io.shunt.protocol.wire.TokenGrant;
import java.util.function.Consumer;

/** Forwards a client's request to the catalog. Only the event loop calls it. */
public interface CatalogGateway {
    /**
     * Checks that {@code grant} permits the request, and forwards it with the grant's name as the author. The
     * request's pin, and the state to which a change applies, must still have the token. The callback
     * runs exactly once, within {@code timeoutNanos}, with a response that may hold an error.
     */
    void forward(CatalogRequest request, TokenGrant grant, long timeoutNanos, Consumer<CatalogResponse> onResponse);
}
