package io.shunt.protocol;

import io.shunt.protocol.wire.CatalogRequest;
import io.shunt.protocol.wire.CatalogResponse;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Reads from any catalog replica how the rules changed between two versions. Only the event loop calls it. */
public interface DeltaSource {
    /**
     * Sends a {@code get_delta} request on the coordinator's own behalf. The callback runs exactly once, never within
     * this call, with a response that may hold an error. The read ends early once {@code isAbandoned} is true.
     *
     * @return for how long the catalog has left the read unanswered, which is 0 while it makes progress and once it has ended
     */
    LongSupplier readDelta(
            CatalogRequest request,
            long timeoutNanos,
            BooleanSupplier isAbandoned,
            Consumer<CatalogResponse> onResponse);
}
