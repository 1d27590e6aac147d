package io.shunt.query.execution.delta;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.wire.Failure;
import io.shunt.query.cost.CostModel;
import io.shunt.query.cost.SchedulerConfig;
import io.shunt.query.plan.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deltas with which cached verdicts and those of running sweeps are rebased. Each is fetched once for all the queries of the event loop. A
 * coordinator has far less CPU than its workers, so only a delta with a small share of the catalog is used.
 */
public final class DeltaCache {
    private static final int MAX_DELTA_BYTES = 256 << 10;
    private static final long MAX_COMPILED_BYTES = 2 << 20;
    private static final long MAX_TOTAL_BYTES = 4 << 20;
    private static final int MAX_ENTRY_COUNT = 64;

    /** Bounds the load on the catalog when sweeps meet verdicts of many versions. */
    private static final int MAX_LOADING_COUNT = 4;

    /** A load ends after this time, and a failed one is not repeated for as long. */
    private static final long LOAD_TIMEOUT_NANOS = SECONDS.toNanos(1);

    private final DeltaService service;
    private final EventLoop loop;
    private final SchedulerConfig config;
    private final CostModel model;

    /** Newest first. */
    private final List<Entry> entries = new ArrayList<>();

    private enum State {
        LOADING,
        LOADED,
        /** Joining again is cheaper. So it is for any range of versions that contains this one. */
        TOO_LARGE,
        FAILED
    }

    /** The delta from one snapshot to a newer one with the same scorers and matcher. It rebases in both directions. */
    public static final class Entry {
        private final Snapshot older;
        private final Snapshot newer;

        private final List<Runnable> waiters = new ArrayList<>();
        private State state = State.LOADING;
        private DeltaService.@Nullable Delta delta;
        private double catalogShare;
        private long retryNanos = Long.MAX_VALUE;

        private Entry(Snapshot older, Snapshot newer) {
            this.older = older;
            this.newer = newer;
        }

        /** Runs {@code waiter} once the load has ended, which may be within this call. */
        public void runWhenLoaded(Runnable waiter) {
            if (state == State.LOADING) {
                waiters.add(waiter);
            } else {
                waiter.run();
            }
        }

        /** Returns null unless the delta is loaded and is worth using. */
        public DeltaService.@Nullable Delta findDelta() {
            return delta;
        }

        public double getCatalogShare() {
            return catalogShare;
        }

        private long getHeapBytes() {
            return delta == null
                    ? 0
                    : delta.index().getHeapBytes() + delta.encoding().size();
        }
    }

    public DeltaCache(EventLoop loop, SchedulerConfig config, CostModel model, DeltaService service) {
        this.loop = loop;
        this.config = config;
        this.model = model;
        this.service = service;
    }

    /** Returns the loaded or loading delta between two snapshots with the same scorers, or null if rows must be joined again. */
    public @Nullable Entry findOrLoadDelta(Snapshot cached, Snapshot target) {
        // A new matcher changes verdicts although no rule has changed.
        if (cached.matchingVersion() != target.matchingVersion()
                || cached.ruleVersion() == target.ruleVersion()
                || isTooLarge(cached.ruleVersion(), target.ruleVersion())) {
            return null;
        }
        Snapshot older = cached.ruleVersion() < target.ruleVersion() ? cached : target;
        Snapshot newer = cached.ruleVersion() < target.ruleVersion() ? target : cached;
        int loadingCount = 0;
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);

            if (entry.older.equals(older) && entry.newer.equals(newer) && loop.nanoTime() < entry.retryNanos) {
                return entry.state == State.FAILED ? null : entry;
            }
            loadingCount += entry.state == State.LOADING ? 1 : 0;
        }
        return loadingCount < MAX_LOADING_COUNT ? startLoad(older, newer) : null;
    }

    /** Returns whether a delta within this range of versions has proved too large to be kept here. */
    boolean isTooLarge(long version, long otherVersion) {
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            if (entry.state == State.TOO_LARGE
                    && Math.min(version, otherVersion) <= entry.older.ruleVersion()
                    && entry.newer.ruleVersion() <= Math.max(version, otherVersion)) {
                return true;
            }
        }
        return false;
    }

    /** Passes the result of {@link Entry#findDelta} to {@code callback} after the load or after {@code timeoutNanos}, and never within this call. */
    void awaitDelta(@Nullable Entry entry, long timeoutNanos, Consumer<DeltaService.@Nullable Delta> callback) {
        if (entry == null) {
            loop.execute(() -> callback.accept(null));
            return;
        }
        var result = new CompletableFuture<Entry>();
        Cancellable timeout = loop.schedule(timeoutNanos, () -> result.complete(entry));
        entry.runWhenLoaded(() -> result.complete(entry));
        var _ = result.thenRun(() -> {
            timeout.cancel();
            loop.execute(() -> callback.accept(entry.findDelta()));
        });
    }

    private Entry startLoad(Snapshot older, Snapshot newer) {
        var entry = new Entry(older, newer);
        entries.addFirst(entry);
        service.loadSmallDelta(
                older,
                newer,
                MAX_DELTA_BYTES,
                MAX_COMPILED_BYTES,
                LOAD_TIMEOUT_NANOS,
                delta -> onLoaded(entry, delta),
                failure -> onFailure(entry, failure));
        return entry;
    }

    private void onLoaded(Entry entry, DeltaService.Delta delta) {
        entry.catalogShare = delta.computeCatalogShare(entry.older.ruleVersion(), entry.newer.ruleVersion());
        // One thread of this coordinator must rebase rows at least as fast as all its workers would join them.
        boolean isCheap = entry.catalogShare * model.getJoinCosts().getMeanCpuNanos()
                <= model.predictBottleneckRowNanos() + (double) config.exchangeCpuNanos / config.maxBatchRowCount;
        entry.delta = isCheap ? delta : null;
        endLoad(entry, isCheap ? State.LOADED : State.TOO_LARGE);
    }

    private void onFailure(Entry entry, Failure failure) {
        boolean isTooLarge = failure.getCode().equals(ErrorCode.LIMIT_EXCEEDED.name());
        entry.retryNanos = isTooLarge ? Long.MAX_VALUE : loop.nanoTime() + LOAD_TIMEOUT_NANOS;
        endLoad(entry, isTooLarge ? State.TOO_LARGE : State.FAILED);
    }

    private void endLoad(Entry entry, State state) {
        entry.state = state;
        while (entries.size() > MAX_ENTRY_COUNT
                || entries.stream().mapToLong(Entry::getHeapBytes).sum() > MAX_TOTAL_BYTES) {
            entries.removeLast();
        }
        entry.waiters.forEach(Runnable::run);
        entry.waiters.clear();
    }
}
