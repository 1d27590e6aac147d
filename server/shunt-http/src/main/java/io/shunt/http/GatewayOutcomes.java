package io.shunt.http;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/** Counts a gateway's queries, including those that it refuses itself. The metric has its own name, because coordinators count the others too. */
record GatewayOutcomes(Metrics metrics) implements OutcomeRecorder {
    @Override
    public long createQueryId(long randomBits) {
        return OutcomeRecorder.NONE.createQueryId(randomBits);
    }

    @Override
    public void recordOutcome(long queryId, boolean isSweep, long elapsedNanos, @Nullable Failure failure) {
        metrics.getCounter("gateway_queries_total{type=\"" + (isSweep ? "sweep" : "screen") + "\",outcome=\""
                        + (failure == null ? "ANSWERED" : failure.getCode()) + "\"}")
                .increment();
    }
}
