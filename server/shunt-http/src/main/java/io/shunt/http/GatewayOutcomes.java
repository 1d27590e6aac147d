package io.shunt.http;

import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.MetricValues;
import org.jspecify.annotations.Nullable;

/** Counts a gateway's queries, including those that it refuses itself. The metric has its own name, because coordinators count the others too. */
record GatewayOutcomes(Metrics metrics) implements OutcomeRecorder {
    private static final String METRIC_NAME = "gateway_queries_total";

    MetricValues takeSnapshot() {
        MetricValues.Builder snapshot = MetricValues.newBuilder();
        metrics.takeSnapshot().forEach((name, value) -> {
            if (name.startsWith(METRIC_NAME)) {
                snapshot.addValuesBuilder().setName(name).setValue(value);
            }
        });
        return snapshot.build();
    }

    @Override
    public long createQueryId(long randomBits) {
        return OutcomeRecorder.NONE.createQueryId(randomBits);
    }

    @Override
    public void recordOutcome(long queryId, boolean isSweep, long elapsedNanos, @Nullable Failure failure) {
        metrics.getCounter(METRIC_NAME + "{type=\"" + (isSweep ? "sweep" : "screen") + "\",outcome=\""
                        + (failure == null ? "ANSWERED" : failure.getCode()) + "\"}")
                .increment();
    }
}
