package io.shunt.coordinator;

import io.shunt.protocol.wire.AdminRequest;
import io.shunt.protocol.wire.AdminResponse;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.TokenGrant;
import java.util.function.Consumer;

/** Answers status, metrics and trace requests. Only the event loop calls it. */
public interface AdminHandler {
    /** Checks that {@code grant} permits the request, and runs exactly one of the callbacks within {@code timeoutNanos}. */
    void handle(
            AdminRequest request,
            TokenGrant grant,
            long timeoutNanos,
            Consumer<AdminResponse> onResponse,
            Consumer<Failure> onFailure);
}
