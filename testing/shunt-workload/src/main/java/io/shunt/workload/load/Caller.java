package io.shunt.workload.load;

import io.shunt.api.QueryResult;
import io.shunt.api.Scan;
import io.shunt.api.ScreenRequest;
import io.shunt.api.SweepRequest;
import io.shunt.client.ScreenResult;
import io.shunt.client.ShuntClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One client's access to a public interface. The methods mean what they do on {@link ShuntClient}. The session's loop
 * calls them and completes their futures, and start times are on its clock.
 */
public interface Caller {
    CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos);

    CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos);

    CompletableFuture<Void> store(List<Scan> scans, Duration timeout);

    static Caller of(ShuntClient client) {
        return new Caller() {
            @Override
            public CompletableFuture<ScreenResult> screen(ScreenRequest request, long startNanos) {
                return client.screen(request, startNanos);
            }

            @Override
            public CompletableFuture<QueryResult> sweep(SweepRequest request, long startNanos) {
                return client.sweep(request, startNanos);
            }

            @Override
            public CompletableFuture<Void> store(List<Scan> scans, Duration timeout) {
                return client.store(scans, timeout);
            }
        };
    }
}
