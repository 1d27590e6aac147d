package io.shunt.node.fault;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.Request;
import io.shunt.query.execution.EndedQuery;
import io.shunt.query.execution.QueryObserver;
import io.shunt.query.execution.trace.RequestTimeline;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RequestTimeline} in the form that a benchmark collects from the coordinators. Times are milliseconds since the
 * request was sent, and no milestone is later than {@code endMs}.
 *
 * @param subject identifies the query by its content, which every interface, attempt and part has in common
 */
public record SlowRequest(
        String subject,
        String coordinator,
        boolean isAnswered,
        double timeoutMs,
        double receivedMs,
        double pinnedMs,
        double readMs,
        double scoredMs,
        double joinedMs,
        double endMs,
        @Nullable String awaitedNode,
        double awaitedSinceMs) {
    /** Returns an observer that passes the slow screens and sweeps of {@code coordinatorId} to {@code sink}. */
    public static QueryObserver createObserver(String coordinatorId, Consumer<SlowRequest> sink) {
        return new QueryObserver() {
            @Override
            public void onQueryEnded(EndedQuery query) {}

            @Override
            public void onSlowRequest(RequestTimeline timeline) {
                Request request = timeline.request();
                if (request.hasSweep()) {
                    sink.accept(convertTimeline(
                            getSweepSubject(
                                    ScanCodec.decodeTime(request.getSweep().getTo())),
                            coordinatorId,
                            timeline));
                } else if (request.getScreen().getScansCount() > 0) {
                    sink.accept(convertTimeline(
                            getScreenSubject(request.getScreen().getScans(0)), coordinatorId, timeline));
                }
            }
        };
    }

    public static String getSweepSubject(Instant to) {
        return "to=" + to;
    }

    public static String getScreenSubject(ByteString firstScan) {
        return "row_key=" + ScanCodec.computeKey(firstScan);
    }

    private static SlowRequest convertTimeline(String subject, String coordinatorId, RequestTimeline timeline) {
        return new SlowRequest(
                subject,
                coordinatorId,
                timeline.isAnswered(),
                timeline.request().getTimeoutMicros() / 1e3,
                toMillis(timeline, timeline.receivedNanos()),
                toMillis(timeline, timeline.pinnedNanos()),
                toMillis(timeline, timeline.readNanos()),
                toMillis(timeline, timeline.scoredNanos()),
                toMillis(timeline, timeline.joinedNanos()),
                toMillis(timeline, timeline.endNanos()),
                timeline.awaitedNodeId(),
                toMillis(timeline, timeline.awaitedSinceNanos()));
    }

    private static double toMillis(RequestTimeline timeline, long timeNanos) {
        return NANOSECONDS.toMicros(Math.min(timeNanos, timeline.endNanos()) - timeline.sentNanos()) / 1e3;
    }
}
