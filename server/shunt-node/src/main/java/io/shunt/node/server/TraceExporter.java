package io.shunt.node.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import io.shunt.api.Explanation;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.TraceCodec;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports a sample of the queries as OpenTelemetry traces, with a span for each attempt and an event for each plan
 * revision. The standard {@code OTEL_*} variables configure it.
 */
final class TraceExporter implements QueryObserver, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TraceExporter.class);
    private static final AttributeKey<String> SERVICE_NAME = AttributeKey.stringKey("service.name");
    private static final int MAX_PENDING_QUERY_COUNT = 256;

    private static final TextMapGetter<String> TRACE_PARENT_GETTER = new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(String traceParent) {
            return List.of("traceparent");
        }

        @Override
        public @Nullable String get(@Nullable String traceParent, String key) {
            return key.equals("traceparent") ? traceParent : null;
        }
    };

    private final OpenTelemetrySdk sdk;
    private final Tracer tracer;
    private final NodeContext context;
    private final BackgroundExecutor background;
    private int pendingCount;

    TraceExporter(NodeContext context, BackgroundExecutor background) {
        this.context = context;
        this.background = background;
        this.sdk = createSdk(context.nodeId());
        this.tracer = sdk.getTracer("io.shunt");
    }

    /** Returns an SDK that samples nothing if the environment is invalid, because screening must not depend on tracing. */
    private static OpenTelemetrySdk createSdk(String nodeId) {
        try {
            return configureSdk(nodeId);
        } catch (RuntimeException e) {
            LOG.error("Traces are not exported, because an OTEL_* variable is invalid or unsupported", e);
            return OpenTelemetrySdk.builder()
                    .setTracerProvider(SdkTracerProvider.builder()
                            .setSampler(Sampler.alwaysOff())
                            .build())
                    .build();
        }
    }

    private static OpenTelemetrySdk configureSdk(String nodeId) {
        return AutoConfiguredOpenTelemetrySdk.builder()
                .addPropertiesSupplier(() -> Map.of(
                        "otel.exporter.otlp.protocol", "http/protobuf",
                        "otel.traces.sampler", "parentbased_traceidratio",
                        "otel.traces.sampler.arg", "0.001"))
                // A host's variables are often meant for all its programs. These do not apply: only traces are
                // exported, and only traceparent is read.
                .addPropertiesCustomizer(_ -> Map.of(
                        "otel.propagators", "none",
                        "otel.metrics.exporter", "none",
                        "otel.logs.exporter", "none"))
                .addResourceCustomizer((resource, _) -> Resource.create(
                        resource.getAttributes().toBuilder()
                                .put(SERVICE_NAME, getServiceName(resource))
                                .put("service.instance.id", nodeId)
                                .build(),
                        resource.getSchemaUrl()))
                .addTracerProviderCustomizer((provider, _) -> provider.setIdGenerator(new QuerySpanIds()))
                .disableShutdownHook()
                .build()
                .getOpenTelemetrySdk();
    }

    private static String getServiceName(Resource configured) {
        String name = configured.getAttribute(SERVICE_NAME);
        return name == null || name.equals(Resource.getDefault().getAttribute(SERVICE_NAME)) ? "shunt" : name;
    }

    /** Returns whether the environment names a collector. */
    static boolean isConfigured() {
        return System.getenv("OTEL_EXPORTER_OTLP_ENDPOINT") != null
                || System.getenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT") != null;
    }

    @Override
    public void onQueryEnded(EndedQuery query) {
        if (pendingCount == MAX_PENDING_QUERY_COUNT) {
            return;
        }
        long startEpochNanos = MILLISECONDS.toNanos(context.loop().wallTimeMillis()) - query.getElapsedNanos();
        Span querySpan = QuerySpanIds.startQuerySpan(
                buildServerSpan(query.isSweep() ? "sweep" : "screen", startEpochNanos)
                        .setParent(extractCallerContext(query.getTraceParent())),
                query.getQueryId());
        if (querySpan.isRecording()) {
            // Only the root ends, and so exports, the span of the whole sweep.
            Span span = query.isPart()
                    ? buildServerSpan("part", startEpochNanos)
                            .setParent(Context.root().with(querySpan))
                            .startSpan()
                    : querySpan;
            pendingCount++;
            QueryTrace trace = query.buildTrace();
            background.submit(
                    () -> finishSpan(span, query, trace, startEpochNanos), _ -> pendingCount--, _ -> pendingCount--);
        }
    }

    /** Returns the root context unless {@code traceParent} is valid. */
    private static Context extractCallerContext(String traceParent) {
        return traceParent.isEmpty()
                ? Context.root()
                : W3CTraceContextPropagator.getInstance().extract(Context.root(), traceParent, TRACE_PARENT_GETTER);
    }

    private SpanBuilder buildServerSpan(String name, long startEpochNanos) {
        return tracer.spanBuilder(name).setSpanKind(SpanKind.SERVER).setStartTimestamp(startEpochNanos, NANOSECONDS);
    }

    /** Sends the spans that are still queued. */
    @Override
    public void close() {
        sdk.close();
    }

    private Span finishSpan(Span span, EndedQuery query, QueryTrace trace, long startEpochNanos) {
        Explanation explanation = TraceCodec.decode(trace);
        span.setAttribute("shunt.query_id", HexFormat.of().toHexDigits(query.getQueryId()))
                .setAttribute("shunt.rule_version", query.getRuleVersion())
                .setAttribute("shunt.replan_count", query.getReplanCount())
                .setAttribute("shunt.deadline_ms", explanation.deadlineMs());
        Failure failure = query.getFailure();
        if (failure != null) {
            span.setAttribute("error.type", failure.getCode())
                    .setStatus(
                            StatusCode.ERROR, Failures.removeScanFields(failure).getMessage());
        }
        for (Explanation.Revision revision : explanation.revisions()) {
            Attributes attributes = Attributes.builder()
                    .put("shunt.revision", revision.index())
                    .put("shunt.trigger", revision.trigger())
                    .put("shunt.reason", revision.reason())
                    .build();
            span.addEvent("plan revision", attributes, addMillis(startEpochNanos, revision.atMs()), NANOSECONDS);
        }
        for (Explanation.Attempt attempt : explanation.attempts()) {
            if (query.isSweep() && !query.isPart() && !attempt.operator().equals("exchange")) {
                continue; // The coordinator of the part exports it.
            }
            tracer.spanBuilder(attempt.operator())
                    .setParent(Context.root().with(span))
                    .setSpanKind(SpanKind.CLIENT)
                    .setStartTimestamp(addMillis(startEpochNanos, attempt.startMs()), NANOSECONDS)
                    .setAttribute("shunt.node", attempt.node())
                    .setAttribute("shunt.revision", attempt.revision())
                    .setAttribute("shunt.row_count", attempt.rowCount())
                    .setAttribute("shunt.committed_row_count", attempt.committedRowCount())
                    .setAttribute("shunt.estimated_ms", attempt.estimatedMs())
                    .setAttribute("shunt.outcome", attempt.outcome())
                    .startSpan()
                    .end(addMillis(startEpochNanos, attempt.endMs()), NANOSECONDS);
        }
        span.end(startEpochNanos + query.getElapsedNanos(), NANOSECONDS);
        return span;
    }

    private static long addMillis(long epochNanos, double millis) {
        return epochNanos + (long) (millis * 1e6);
    }
}
