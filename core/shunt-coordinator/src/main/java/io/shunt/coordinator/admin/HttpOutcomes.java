package io.shunt.coordinator.admin;

import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.metrics.OutcomeRecorder;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.QueryRecord;
import io.shunt.protocol.wire.TracesRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the outcomes of a coordinator's HTTP queries, and keeps a summary of each recent miss, since few have a trace. */
final class HttpOutcomes implements OutcomeRecorder {
    private static final int MAX_MISS_COUNT = 10_000;

    /** Few, so that an overload does not push the traces off the list. */
    private static final int LISTED_MISS_COUNT = 10;

    private final NodeContext context;
    private final QueryStatistics screens;
    private final QueryStatistics sweeps;
    private final Deque<QueryRecord> newestMissFirst = new ArrayDeque<>();

    HttpOutcomes(NodeContext context, QueryStatistics screens, QueryStatistics sweeps) {
        this.context = context;
        this.screens = screens;
        this.sweeps = sweeps;
    }

    /** The sign tells these queries from those of Java clients. */
    @Override
    public long createQueryId(long randomBits) {
        return randomBits | Long.MIN_VALUE;
    }

    boolean isHttpQuery(long queryId) {
        return queryId < 0;
    }

    @Override
    public void recordOutcome(long queryId, boolean isSweep, long elapsedNanos, @Nullable Failure failure) {
        long wallTimeMillis = context.loop().wallTimeMillis();
        (isSweep ? sweeps : screens).recordOutcome(elapsedNanos, failure, wallTimeMillis);
        if (failure != null && QueryStatistics.isMiss(failure)) {
            addMiss(QueryRecord.newBuilder()
                    .setQueryId(queryId)
                    .setCoordinator(context.nodeId())
                    .setEndedAtMillis(wallTimeMillis)
                    .setSweep(isSweep)
                    .setElapsedMs(elapsedNanos / 1e6)
                    .setFailure(Failures.removeScanFields(failure))
                    .build());
        }
    }

    /** Returns the requested miss, or else the newest ones. */
    synchronized List<QueryRecord> findMisses(TracesRequest request) {
        return newestMissFirst.stream()
                .filter(miss -> !request.hasQueryId() || miss.getQueryId() == request.getQueryId())
                .limit(LISTED_MISS_COUNT)
                .toList();
    }

    private synchronized void addMiss(QueryRecord miss) {
        newestMissFirst.addFirst(miss);
        if (newestMissFirst.size() > MAX_MISS_COUNT) {
            newestMissFirst.removeLast();
        }
    }
}
