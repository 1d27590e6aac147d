package io.shunt.query.reuse;

import static java.util.Objects.requireNonNull;

import io.shunt.api.RowKey;
import io.shunt.protocol.wire.QueryTrace;
import io.shunt.query.cost.Lane;
import io.shunt.query.execution.delta.DeltaCache;
import io.shunt.query.plan.Snapshot;
import io.shunt.query.reuse.RowClaim.SessionRow;
import io.shunt.query.reuse.RowResult.VersionedMatch;
import io.shunt.rules.DeltaIndex;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pipeline's use of {@link ResultReuse}. A row of a sweep takes the first of these that applies:
 *
 * <ol>
 *   <li>The cache has its verdict under the pipeline's snapshot.
 *   <li>Another query owns it under that snapshot, and it subscribes.
 *   <li>The cache has its verdict under another rule version, which is rebased if that is cheap.
 *   <li>The pipeline computes it and owns it, with its cached scores if there are any. A verdict from other scorers saves the
 *       join if it holds for the new scores.
 * </ol>
 *
 * <p>A screen only contributes. It waits for no other query, and takes no score from the cache.
 */
public final class ReuseSession<R> {
    /** A subscriber repeats the running task of a less urgent owner after this share of its remaining time. */
    private static final double MAX_WAIT_SHARE = 1.0 / 3;

    final ReusingPipeline<R> pipeline;

    private final ResultReuse reuse;
    private final Lane lane;
    private final boolean isEnabled;
    private int cachedCount;
    private int rebasedCount;
    private int sharedCount;
    private int scoreHitCount;
    private @Nullable RowClaim firstClaim;
    private boolean mayOwnRows = true;
    private boolean isRestartedScreen;

    /** The subscriptions to owners with later deadlines. */
    private List<UrgentSubscription<R>> urgentSubscriptions = List.of();

    /** The batch that takes further rows, because it has not started. */
    private @Nullable RebaseBatch<R> openBatch;

    private record UrgentSubscription<R>(R row, RowClaim claim, long takeoverNanos) {}

    ReuseSession(ResultReuse reuse, ReusingPipeline<R> pipeline, Lane lane, boolean isEnabled) {
        this.reuse = reuse;
        this.pipeline = pipeline;
        this.lane = lane;
        this.isEnabled = isEnabled;
    }

    /** Returns whether this pipeline takes results from other queries. */
    public boolean looksUpRows() {
        return isEnabled && lane == Lane.SWEEP;
    }

    /** Predicts the share of a sweep's rows that have scores here. */
    public double predictScoreHitShare() {
        return isEnabled ? reuse.getScoreHitShare() : 0;
    }

    /** Predicts the share of this pipeline's rows that workers must join for it. */
    public double predictJoinShare() {
        return looksUpRows() ? reuse.getJoinShare() : 1;
    }

    /** Lets the rows of a screen that starts again under other scorers keep the verdicts of its first start. */
    public void markRestartedScreen() {
        isRestartedScreen = true;
    }

    /** Offers a new row. The row is then finished, parked or queued for its join, or else the pipeline starts it as usual. */
    public void addRow(R row) {
        if (!isEnabled) {
            return;
        }
        RowKey key = pipeline.getKey(row);
        if (lane == Lane.SCREEN) {
            claimRow(key, row);
            if (isRestartedScreen && findEarlierMatch(row) != null) {
                pipeline.deferJoin(row);
            }
            return;
        }
        RowResult result = reuse.cache.findResult(key, pipeline.getSnapshot());
        boolean isOwnedByOther = result == null && findSharedClaim(key) != null;
        boolean needsJoin = !finishIfCurrent(row, result, ReuseOutcome.CACHED) && placeRow(key, row, result);
        reuse.recordLookup(result != null || isOwnedByOther, needsJoin);
    }

    /**
     * Offers the queued rows of a pipeline that has discarded its verdicts for a newer version. All running sweeps do that
     * at the same time, and most of their rows are the same.
     */
    public void offerRowsAgain(List<R> queuedRows) {
        cachedCount = 0;
        rebasedCount = 0;
        sharedCount = 0;
        if (!looksUpRows()) {
            return;
        }
        List<R> rows = queuedRows.stream().filter(row -> !ownsRow(row)).toList();
        rows.forEach(pipeline::parkRow);
        // A hit could finish the pipeline, which the caller does not expect.
        reuse.loop.execute(() -> pipeline.runStep(() -> {
            for (R row : rows) {
                RowKey key = pipeline.getKey(row);
                resolveParkedRow(key, row, reuse.cache.findResult(key, pipeline.getSnapshot()), ReuseOutcome.CACHED);
            }
        }));
    }

    private boolean ownsRow(R row) {
        RowClaim claim = reuse.claimByKey.get(pipeline.getKey(row));
        return claim != null && equals(claim.owner.session());
    }

    /** Does nothing if one of the row's own attempts has taken it out of the parked state meanwhile. */
    private void resolveParkedRow(RowKey key, R row, @Nullable RowResult result, ReuseOutcome outcome) {
        if (pipeline.isParked(row) && !finishIfCurrent(row, result, outcome)) {
            var _ = placeRow(key, row, result);
        }
    }

    private boolean finishIfCurrent(R row, @Nullable RowResult result, ReuseOutcome outcome) {
        if (result == null
                || result.verdict() == null
                || !result.verdict().snapshot().equals(pipeline.getSnapshot())) {
            return false;
        }
        pipeline.finishRow(row, result.scores(), result.verdict().match());
        recordOutcome(outcome);
        return true;
    }

    /** Chooses who provides the verdict of a new or parked row, and returns whether that is this pipeline. */
    private boolean placeRow(RowKey key, R row, @Nullable RowResult result) {
        RowClaim claim = findSharedClaim(key);
        if (claim != null) {
            if (isMoreUrgentThan(claim) && canParkOwner(claim)) {
                takeOver(claim, row, result);
                return true;
            }
            subscribe(claim, row);
            return false;
        }
        if (result != null && result.verdict() != null && addToRebase(row, result, result.verdict())) {
            return false;
        }
        claimRow(key, row);
        computeRow(row, result);
        return true;
    }

    private @Nullable RowClaim findSharedClaim(RowKey key) {
        RowClaim claim = reuse.claimByKey.get(key);
        return claim != null && claim.owner.session().pipeline.getSnapshot().equals(pipeline.getSnapshot())
                ? claim
                : null;
    }

    private void computeRow(R row, @Nullable RowResult result) {
        if (result != null) {
            if (!pipeline.isScored(row)) {
                scoreHitCount++;
                reuse.scoreHitCount.increment();
            }
            pipeline.skipScoring(row, result.scores(), result.listOnDemandScorers());
            return;
        }
        if (findEarlierMatch(row) != null) {
            pipeline.deferJoin(row);
        }
        if (pipeline.isParked(row)) {
            pipeline.resumeRow(row);
        }
    }

    /** Returns the row's match from other scorers, unless its score ranges are unknown or it needs an {@code on_demand} score. */
    private DeltaIndex.@Nullable CountedMatch findEarlierMatch(R row) {
        DeltaIndex.CountedMatch match =
                reuse.cache.findMatchOfOtherScorers(pipeline.getKey(row), pipeline.getSnapshot());
        return match != null
                        && match.scoreRanges() != null
                        && match.demand().scorers().isEmpty()
                ? match
                : null;
    }

    /** Finishes a row with its verdict from other scorers if that holds for its scores, and returns whether it does. */
    public boolean finishWithEarlierVerdict(R row) {
        Snapshot snapshot = pipeline.getSnapshot();
        int[] scores = pipeline.getScores(row);
        DeltaIndex.CountedMatch match = isEnabled && pipeline.isScored(row) ? findEarlierMatch(row) : null;
        if (match == null
                || !requireNonNull(match.scoreRanges())
                        .contains(snapshot.onDemandScorers().maskScores(scores))) {
            return false;
        }
        publishVerdict(row, snapshot, match);
        recordOutcome(ReuseOutcome.REBASED);
        pipeline.finishRow(row, scores, match);
        return true;
    }

    private void claimRow(RowKey key, R row) {
        if (mayOwnRows) {
            var claim = new RowClaim(key, new SessionRow<>(this, row));
            if (reuse.claimByKey.putIfAbsent(key, claim) == null) {
                linkClaim(claim);
            }
        }
    }

    private void subscribe(RowClaim claim, R row) {
        pipeline.parkRow(row);
        claim.addSubscriber(new SessionRow<>(this, row));
        if (isMoreUrgentThan(claim)) {
            if (urgentSubscriptions.isEmpty()) {
                urgentSubscriptions = new ArrayList<>();
            }
            long nowNanos = reuse.loop.nanoTime();
            long waitNanos = (long) (MAX_WAIT_SHARE * (pipeline.getDeadlineNanos() - nowNanos));
            urgentSubscriptions.add(new UrgentSubscription<>(row, claim, nowNanos + waitNanos));
        }
    }

    private boolean isMoreUrgentThan(RowClaim claim) {
        return pipeline.getDeadlineNanos() < claim.owner.session().pipeline.getDeadlineNanos();
    }

    private boolean canParkOwner(RowClaim claim) {
        return mayOwnRows && claim.owner.session().lane == Lane.SWEEP && claim.owner.isQueued();
    }

    /** Computes the row at this pipeline's earlier deadline. The previous owner subscribes, unless it has started the row. */
    private void takeOver(RowClaim claim, R row, @Nullable RowResult result) {
        SessionRow<?> previousOwner = claim.owner;
        RowResult ownerScores = previousOwner.findScores();
        if (canParkOwner(claim)) {
            previousOwner.park();
            claim.addSubscriber(previousOwner);
        }
        if (mayOwnRows) {
            previousOwner.session().unlinkClaim(claim);
            claim.owner = new SessionRow<>(this, row);
            linkClaim(claim);
        }
        reuse.takeoverCount.increment();
        computeRow(row, ownerScores != null ? ownerScores : result);
    }

    /** Takes over the rows for which a less urgent owner would make this pipeline wait. It is called on each tick. */
    public void reviewSubscriptions(long nowNanos) {
        List<UrgentSubscription<R>> subscriptions = urgentSubscriptions;
        urgentSubscriptions = subscriptions.isEmpty() ? subscriptions : new ArrayList<>();
        for (UrgentSubscription<R> subscription : subscriptions) {
            RowClaim claim = subscription.claim();
            if (!claim.isOpen || !pipeline.isParked(subscription.row()) || !isMoreUrgentThan(claim)) {
                continue;
            }
            if (canParkOwner(claim) || nowNanos >= subscription.takeoverNanos()) {
                takeOver(claim, subscription.row(), null);
            } else {
                urgentSubscriptions.add(subscription);
            }
        }
    }

    /** {@code result} is null if the owner ended before it had scores. */
    void onClaimClosed(R row, @Nullable RowResult result) {
        pipeline.runStep(() -> resolveParkedRow(pipeline.getKey(row), row, result, ReuseOutcome.SHARED));
    }

    private boolean addToRebase(R row, RowResult result, VersionedMatch verdict) {
        DeltaCache.Entry delta = reuse.deltas.findOrLoadDelta(verdict.snapshot(), pipeline.getSnapshot());
        if (delta == null) {
            return false;
        }
        RebaseBatch<R> batch = openBatch;
        if (batch == null || !batch.canAdd(delta, pipeline.getSnapshot())) {
            batch = new RebaseBatch<>(reuse, this, delta);
            openBatch = batch;
        }
        pipeline.parkRow(row);
        batch.addRow(row, result);
        return true;
    }

    /** {@code result} has no verdict if the row must be joined again. It has one of {@code snapshot} otherwise. */
    void onRebased(R row, Snapshot snapshot, RowResult result) {
        RowKey key = pipeline.getKey(row);
        if (result.verdict() != null) {
            reuse.cache.putResult(key, snapshot, result);
        }
        resolveParkedRow(key, row, result, ReuseOutcome.REBASED);
    }

    /** Publishes the verdict that a worker has computed under {@code snapshot} from the row's scores. */
    public void onRowJoined(R row, Snapshot snapshot, DeltaIndex.CountedMatch match) {
        if (!isEnabled) {
            return;
        }
        publishVerdict(row, snapshot, match);
        recordOutcome(ReuseOutcome.JOINED);
    }

    private void publishVerdict(R row, Snapshot snapshot, DeltaIndex.CountedMatch match) {
        RowKey key = pipeline.getKey(row);
        RowResult result = RowResult.create(pipeline.getScores(row).clone(), snapshot, match);
        reuse.cache.putResult(key, snapshot, result);
        RowClaim claim = reuse.claimByKey.get(key);
        if (claim != null
                && (equals(claim.owner.session())
                        || claim.owner.session().pipeline.getSnapshot().equals(snapshot))) {
            reuse.closeClaim(claim, result);
        }
    }

    /**
     * Passes this pipeline's rows to their subscribers, keeps the scores that they have, and claims no further row. A
     * pipeline calls it when it closes, and when a scorer fails one of its rows, which may then delay all its others.
     */
    public void releaseClaims() {
        mayOwnRows = false;
        for (RowClaim claim = firstClaim; claim != null; claim = firstClaim) {
            RowResult scores = claim.owner.findScores();
            if (scores != null) {
                reuse.cache.putResult(claim.key, pipeline.getSnapshot(), scores);
            }
            reuse.closeClaim(claim, scores);
        }
    }

    private void linkClaim(RowClaim claim) {
        claim.previous = null;
        claim.next = firstClaim;
        if (firstClaim != null) {
            firstClaim.previous = claim;
        }
        firstClaim = claim;
    }

    void unlinkClaim(RowClaim claim) {
        if (claim.previous == null) {
            firstClaim = claim.next;
        } else {
            claim.previous.next = claim.next;
        }
        if (claim.next != null) {
            claim.next.previous = claim.previous;
        }
        claim.previous = null;
        claim.next = null;
    }

    private void recordOutcome(ReuseOutcome outcome) {
        switch (outcome) {
            case CACHED -> cachedCount++;
            case REBASED -> rebasedCount++;
            case SHARED -> sharedCount++;
            case JOINED -> {}
        }
        if (lane == Lane.SWEEP) {
            reuse.recordOutcome(outcome);
        }
    }

    public int getReusedVerdictCount() {
        return cachedCount + rebasedCount + sharedCount;
    }

    public QueryTrace.Reuse describeReuse() {
        return QueryTrace.Reuse.newBuilder()
                .setCachedRowCount(cachedCount)
                .setRebasedRowCount(rebasedCount)
                .setSharedRowCount(sharedCount)
                .setScoreHitCount(scoreHitCount)
                .build();
    }
}
