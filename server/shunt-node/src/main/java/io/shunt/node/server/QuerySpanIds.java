package io.shunt.node.server;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanId;
import io.opentelemetry.api.trace.TraceId;
import io.opentelemetry.sdk.trace.IdGenerator;
import java.util.SplittableRandom;

/**
 * Derives the ids of a query's span from its query id. So the coordinators of a sweep's parts add their spans to the
 * same trace as its root, and a sampler by trace id makes the same decision on all of them.
 */
final class QuerySpanIds implements IdGenerator {
    private static final ScopedValue<Long> QUERY_ID = ScopedValue.newInstance();

    static Span startQuerySpan(SpanBuilder builder, long queryId) {
        return ScopedValue.where(QUERY_ID, queryId).call(builder::startSpan);
    }

    @Override
    public String generateSpanId() {
        return QUERY_ID.isBound()
                ? SpanId.fromLong(QUERY_ID.get())
                : IdGenerator.random().generateSpanId();
    }

    /** A sampler needs uniformly distributed low bits. */
    @Override
    public String generateTraceId() {
        return TraceId.fromLongs(QUERY_ID.get(), new SplittableRandom(QUERY_ID.get()).nextLong());
    }
}
