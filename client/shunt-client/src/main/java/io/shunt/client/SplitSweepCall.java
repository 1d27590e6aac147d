package io.shunt.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.QueryResult;
import io.shunt.api.ShuntException;
import io.shunt.api.Verdict;
import io.shunt.protocol.Failures;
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
    /** The least time between a part's first two restarts for one version. It doubles with each further one. */
    private static final long MIN_RESTART_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    private final List<Part> parts;
    private long queryId;
    /** The newest version that a part has pinned or returned. */
    private long newestVersion;

    SplitSweepCall(CallContext context, List<SweepSplitter.Part> parts, Deadline deadline) {
        super(context, deadline);
        this.parts = parts.stream().map(Part::new).toList();
        queryId = parts.getFirst().query().getQueryId();
    }

    @Override
    void onStarted() {
        scheduleExpiry();
        if (queryId == 0) {
            queryId = context.getLoop().random().nextLong(1, Long.MAX_VALUE);
        }
        parts.forEach(Part::startCall);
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
                part.restart();
            }
        }
    }

    /** Digests have no order, but a part that runs again pins the newest one, so the parts converge. */
    private void restartPartsWithOtherScorers(String scorerDigest) {
        for (Part part : parts) {
            if (part.result != null && !part.result.scorerDigest().equals(scorerDigest)) {
                part.restart();
            }
        }
    }

    private void onPartResult() {
        long rowCount = parts.stream()
                .mapToLong(part -> part.result == null ? 0 : part.result.rowCount())
                .sum();
        if (rowCount > Limits.MAX_ROWS_PER_SWEEP) {
            fail(Failures.create(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the sweep selects at least row_count=%d, expected at most %d"
                            .formatted(rowCount, Limits.MAX_ROWS_PER_SWEEP)));
        } else if (parts.stream().allMatch(part -> part.result != null)) {
            succeed(mergeResults(rowCount));
        }
    }

    private QueryResult mergeResults(long rowCount) {
        List<QueryResult> results =
                parts.stream().map(part -> requireNonNull(part.result)).toList();
        Map<Verdict, Long> verdictCounts = new EnumMap<>(Verdict.class);
        Map<String, Long> ruleCounts = new TreeMap<>();
        for (QueryResult result : results) {
            result.verdictCounts().forEach((verdict, count) -> verdictCounts.merge(verdict, count, Long::sum));
            result.ruleCounts().forEach((ruleId, count) -> ruleCounts.merge(ruleId, count, Long::sum));
        }
        return new QueryResult(
                HexFormat.of().toHexDigits(queryId),
                newestVersion,
                rowCount,
                results.stream().mapToInt(QueryResult::replanCount).sum(),
                Collections.unmodifiableMap(verdictCounts),
                Collections.unmodifiableMap(ruleCounts),
                new ConcatenatedList<>(results.stream().map(QueryResult::rows).toList()),
                null,
                results.getFirst().scorerDigest(),
                results.stream().flatMap(result -> result.failedRows().stream()).toList());
    }

    private final class Part {
        private final SweepSplitter.Part definition;
        private @Nullable SweepCall call;
        private @Nullable QueryResult result;
        /** The version of the result or else of the latest progress report, or 0. */
        private long version;

        private long restartedForVersion;
        private long restartNanos;
        private long restartIntervalNanos;

        Part(SweepSplitter.Part definition) {
            this.definition = definition;
        }

        void restart() {
            cancel();
            result = null;
            version = 0;
            if (restartedForVersion < newestVersion) {
                restartedForVersion = newestVersion;
                restartIntervalNanos = 0;
            }
            long nowNanos = nanoTime();
            restartNanos = Math.max(nowNanos, restartNanos + restartIntervalNanos);
            restartIntervalNanos = Math.max(MIN_RESTART_INTERVAL_NANOS, 2 * restartIntervalNanos);
            if (restartNanos == nowNanos) {
                startCall();
            } else {
                context.getLoop().schedule(restartNanos - nowNanos, this::startCall);
            }
        }

        void startCall() {
            if (getFuture().isDone()) {
                return;
            }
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
            restartPartsWithOtherScorers(newResult.scorerDigest());
            onPartResult();
        }
    }
}
