package io.shunt.client;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.Failures;
import io.shunt.protocol.wire.ClientMessage;
import io.shunt.protocol.wire.Request;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A wide sweep that runs as one {@link SweepCall} for each part of its stations. Each part pins, fails over and passes the
 * {@link VersionSequencer} by itself. A part is run again if another one has a newer version, so the merged result has
 * one version. It is delivered together with its last part, and therefore in the sequencer's order.
 */
final class SplitSweepCall extends Call<QueryResult> {
    private final List<Part> parts;
    private long queryId;
    /** The newest version that a part has pinned or returned. */
    private long newestVersion;

    SplitSweepCall(CallContext context, Request request, List<SweepSplitter.Part> parts, Deadline deadline) {
        super(context, request, deadline, null);
        this.parts = parts.stream().map(Part::new).toList();
    }

    @Override
    void sendFirstRequest() {
        queryId = context.getLoop().random().nextLong(1, Long.MAX_VALUE);
        parts.forEach(Part::restart);
    }

    @Override
    void onReply(Attempt attempt, ClientMessage message) {
        throw new IllegalStateException("a split sweep has no attempt of its own");
    }

    @Override
    void onFinished() {
        parts.forEach(Part::cancel);
    }

    private void restartOlderParts(long version) {
        newestVersion = Math.max(newestVersion, version);
        for (Part part : parts) {
            // A coordinator can pin the older version again, so a further restart waits for the part's result.
            if (part.version != 0
                    && part.version < newestVersion
                    && (part.result != null || part.restartedForVersion < newestVersion)) {
                part.restartedForVersion = newestVersion;
                part.restart();
            }
        }
    }

    private void mergeResults() {
        List<QueryResult> results =
                parts.stream().map(part -> requireNonNull(part.result)).toList();
        long rowCount = results.stream().mapToLong(QueryResult::rowCount).sum();
        if (rowCount > Limits.MAX_ROWS_PER_SWEEP) {
            fail(Failures.create(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the sweep selects row_count=%d, expected at most %d"
                            .formatted(rowCount, Limits.MAX_ROWS_PER_SWEEP)));
            return;
        }
        Map<Verdict, Long> verdictCounts = new EnumMap<>(Verdict.class);
        Map<String, Long> ruleCounts = new TreeMap<>();
        for (QueryResult result : results) {
            result.verdictCounts().forEach((verdict, count) -> verdictCounts.merge(verdict, count, Long::sum));
            result.ruleCounts().forEach((ruleId, count) -> ruleCounts.merge(ruleId, count, Long::sum));
        }
        succeed(new QueryResult(
                HexFormat.of().toHexDigits(queryId),
                newestVersion,
                rowCount,
                results.stream().mapToInt(QueryResult::replanCount).sum(),
                Collections.unmodifiableMap(verdictCounts),
                Collections.unmodifiableMap(ruleCounts),
                new ConcatenatedList<>(results.stream().map(QueryResult::rows).toList()),
                null));
    }

    private final class Part {
        private final SweepSplitter.Part definition;
        private @Nullable SweepCall call;
        private @Nullable QueryResult result;
        /** The version of the result or else of the latest progress report, or 0. */
        private long version;

        private long restartedForVersion;

        Part(SweepSplitter.Part definition) {
            this.definition = definition;
        }

        void restart() {
            if (getFuture().isDone()) {
                return;
            }
            cancel();
            result = null;
            version = 0;
            List<String> stations = definition.stations();
            SweepCall newCall = new SweepCall(
                    context,
                    Request.newBuilder()
                            .setSweep(definition.query().toBuilder().setQueryId(queryId))
                            .build(),
                    deadline,
                    stations.get(context.getLoop().random().nextInt(stations.size())),
                    this::onPinned);
            call = newCall;
            var _ = newCall.getFuture().whenComplete((newResult, error) -> {
                if (newCall.equals(call)) {
                    onCompleted(newResult, error);
                }
            });
            newCall.start();
        }

        void cancel() {
            SweepCall cancelledCall = call;
            call = null;
            if (cancelledCall != null) {
                cancelledCall.getFuture().cancel(false);
            }
        }

        private void onPinned(long pinnedVersion) {
            version = pinnedVersion;
            restartOlderParts(version);
        }

        private void onCompleted(@Nullable QueryResult newResult, @Nullable Throwable error) {
            if (newResult == null) {
                fail(Failures.fromException((ShuntException) requireNonNull(error)));
                return;
            }
            call = null;
            result = newResult;
            onPinned(newResult.ruleVersion());
            if (parts.stream().allMatch(part -> part.result != null)) {
                mergeResults();
            }
        }
    }
}
