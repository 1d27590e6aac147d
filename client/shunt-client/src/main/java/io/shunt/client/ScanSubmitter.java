package io.shunt.client;

import io.shunt.protocol.wire.Request;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts the calls that carry scans. Inside a coordinator, a {@link ScreenForwarder} chooses an engine for each. */
interface ScanSubmitter {
    CompletableFuture<ScreenResult> submitScreen(Request request, Deadline deadline, @Nullable String station);

    CompletableFuture<Void> submitStore(Request request, Deadline deadline, @Nullable String station);

    static ScanSubmitter createFor(ClientEngine engine) {
        return new ScanSubmitter() {
            @Override
            public CompletableFuture<ScreenResult> submitScreen(
                    Request request, Deadline deadline, @Nullable String station) {
                return engine.submitScreen(request, deadline, station);
            }

            @Override
            public CompletableFuture<Void> submitStore(Request request, Deadline deadline, @Nullable String station) {
                return engine.submitStore(request, deadline, station);
            }
        };
    }
}
