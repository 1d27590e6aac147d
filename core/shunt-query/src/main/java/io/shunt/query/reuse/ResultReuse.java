package io.shunt.query.reuse;

import io.shunt.api.RowKey;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.Lane;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.execution.delta.DeltaCache;
import io.shunt.query.execution.delta.DeltaService;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The results that the queries of one event loop share: those in the cache, and those that are being computed. It never
 * decides which rows a query has. Only that loop calls it.
 */
public final class ResultReuse {
    /** The predictions follow about this many recent rows of sweeps, which is one or two parts. */
    private static final double RECENT_ROW_COUNT = 256;

    private final boolean isEnabled;
    final EventLoop loop;
    final SchedulerConfig config;
    final ResultCache cache;
    final DeltaService deltaService;
    final DeltaCache deltas;
    final Map<RowKey, RowClaim> claimByKey = new HashMap<>();
    final LongAdder scoreHitCount;
    final LongAdder takeoverCount;

    private final Map<ReuseOutcome, LongAdder> rowCountByOutcome = new EnumMap<>(ReuseOutcome.class);
    private final Queue<ClosedClaim> closedClaims = new ArrayDeque<>();
    private double scoreHitShare = 1;
    private double joinShare = 1;

    private record ClosedClaim(RowClaim claim, @Nullable RowResult result) {}

    /** With a {@code cacheBytes} of 0, each query computes all of its rows. */
    public ResultReuse(
            EventLoop loop,
            Metrics metrics,
            SchedulerConfig config,
            CostModel model,
            DeltaService deltaService,
            long cacheBytes) {
        this.loop = loop;
        this.config = config;
        isEnabled = cacheBytes > 0;
        cache = new ResultCache(cacheBytes);
        this.deltaService = deltaService;
        deltas = new DeltaCache(loop, config, model, deltaService);
        for (ReuseOutcome outcome : ReuseOutcome.values()) {
            rowCountByOutcome.put(
                    outcome, metrics.getCounter("reuse_rows_total{outcome=\"" + outcome.getLabel() + "\"}"));
        }
        scoreHitCount = metrics.getCounter("reuse_score_hits_total");
        takeoverCount = metrics.getCounter("reuse_takeovers_total");
        metrics.registerGauge("reuse_owned_rows", claimByKey::size);
        metrics.registerGauge("reuse_cache_rows", cache::countRows);
        metrics.registerGauge("reuse_cache_bytes", cache::sumHeapBytes);
    }

    public DeltaCache getDeltaCache() {
        return deltas;
    }

    /** A recall job's old rows would evict those that sweeps need, and skew their predicted hit rate, so it uses no cache. */
    public <R> ReuseSession<R> openSession(ReusingPipeline<R> pipeline, Lane lane, boolean isForJob) {
        return new ReuseSession<>(this, pipeline, lane, isEnabled && !isForJob);
    }

    double getScoreHitShare() {
        return cache.isEmpty() ? 0 : scoreHitShare;
    }

    double getJoinShare() {
        return joinShare;
    }

    void recordLookup(boolean hasScores, boolean needsJoin) {
        scoreHitShare += ((hasScores ? 1 : 0) - scoreHitShare) / RECENT_ROW_COUNT;
        joinShare += ((needsJoin ? 1 : 0) - joinShare) / RECENT_ROW_COUNT;
    }

    void recordOutcome(ReuseOutcome outcome) {
        Objects.requireNonNull(rowCountByOutcome.get(outcome)).increment();
    }

    /**
     * Passes {@code result} to the subscribers, of which one becomes the owner unless it has their verdict. They get it in
     * an event of their own, because the owner is within a step that they could reenter.
     */
    void closeClaim(RowClaim claim, @Nullable RowResult result) {
        claim.isOpen = false;
        claim.owner.session().unlinkClaim(claim);
        claimByKey.remove(claim.key);
        if (!claim.getSubscribers().isEmpty()) {
            if (closedClaims.isEmpty()) {
                loop.execute(this::notifySubscribers);
            }
            closedClaims.add(new ClosedClaim(claim, result));
        }
    }

    private void notifySubscribers() {
        while (!closedClaims.isEmpty()) {
            ClosedClaim closed = closedClaims.remove();
            for (RowClaim.SessionRow<?> subscriber : closed.claim().getSubscribers()) {
                subscriber.notifyClosed(closed.result());
            }
        }
    }
}
