package io.shunt.query.execution.sweep;

import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.query.cost.Estimates;
import io.shunt.query.execution.ClientRequest;
import io.shunt.query.execution.pipeline.PipelineFactory;
import io.shunt.query.execution.read.ReadHedgeTimer;
import io.shunt.query.plan.Plan;
import io.shunt.query.plan.PlanNode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parts of sweeps that this coordinator computes. A part lasts until every root has released it, or its deadline. */
public final class PartRegistry {

    final ReadHedgeTimer readHedgeTimer;

    private final PipelineFactory pipelines;
    private final PartRouter router;
    private final EventLoop loop;
    private final Map<Key, PartExecution> partByKey = new HashMap<>();
    private final Map<ClientRequest.Key, PartExecution> partByRequest = new LinkedHashMap<>();
    private final Map<PartExecution, Cancellable> expiryByPart = new HashMap<>();
    /** The recent rows of a part for each station and second of its window. */
    private final Map<Shape, Double> rowDensityByShape = new HashMap<>();

    private double lastRowDensity;

    /** A filter lowers the density, and a long window averages over other scan rates than a short one. */
    private record Shape(boolean hasFilter, int windowMagnitude) {}

    /** The parts of one sweep have different stations. */
    private record Key(long queryId, String firstStation) {
        static Key of(SweepQuery query) {
            return new Key(query.getQueryId(), query.getStations(0));
        }
    }

    public PartRegistry(PipelineFactory pipelines, PartRouter router, EventLoop loop) {
        this.pipelines = pipelines;
        this.router = router;
        this.loop = loop;
        this.readHedgeTimer = new ReadHedgeTimer(pipelines.getScheduler().getConfig());
    }

    Topology getTopology() {
        return router.getTopology();
    }

    /** Returns for how long this coordinator has reached no read quorum of some group that {@code plan} reads, or 0. */
    long getUnreachableNanos(Plan plan, long nowNanos) {
        long unreachableNanos = 0;
        for (ScanRange range : ((PlanNode.QuorumScan) plan.getLeaf()).ranges()) {
            ReplicaGroup group = getTopology().findGroup(range.getStations(0));
            if (group != null) {
                unreachableNanos = Math.max(
                        unreachableNanos, router.getTaskTracker().getHealth().getUnreachableNanos(group, nowNanos));
            }
        }
        return unreachableNanos;
    }

    boolean needsNewerVersion(PartExecution part) {
        return part.listPipelines().stream().anyMatch(pipelines::needsNewerVersion);
    }

    /** Attaches {@code subscription} to the part of its call, which starts unless it is running. */
    void subscribe(PartSubscription subscription, long nowNanos) {
        ClientRequest request = subscription.request;
        SweepQuery query = request.message().getSweep();
        PartExecution runningPart = partByKey.get(Key.of(query));
        boolean isNew = runningPart == null || !runningPart.canServe(request);
        PartExecution part = runningPart != null && !isNew
                ? runningPart
                : new PartExecution(
                        this,
                        pipelines,
                        router.getTaskTracker(),
                        request,
                        getTopology(),
                        subscription.tracker.createHistory(),
                        loop.random());
        partByKey.put(Key.of(query), part);
        PartExecution retainedPart = partByRequest.put(request.key(), part);
        closeIfUnused(retainedPart);
        subscription.setPart(part);
        part.attach(subscription, nowNanos);
        if (isNew) {
            expiryByPart.put(part, loop.schedule(request.deadlineNanos() - nowNanos, () -> expirePart(part)));
            part.start(estimateRowCount(query), nowNanos);
        }
    }

    private void expirePart(PartExecution part) {
        if (part.getPipeline().isFinished()) {
            closePart(part);
        } else {
            part.getPipeline().fail(part.describeDelay());
        }
    }

    void recordRowCount(SweepQuery query, int rowCount) {
        double extent = computeExtent(query);
        if (extent > 0) {
            lastRowDensity = rowDensityByShape.merge(getShape(query), rowCount / extent, Estimates::updateFast);
        }
    }

    private double estimateRowCount(SweepQuery query) {
        return rowDensityByShape.getOrDefault(getShape(query), lastRowDensity) * computeExtent(query);
    }

    private Shape getShape(SweepQuery query) {
        double seconds = computeExtent(query) / query.getStationsCount();
        return new Shape(query.hasWhere(), (int) Math.log10(Math.max(1, seconds)));
    }

    /** Returns the stations times the seconds of the window, to which the row count is roughly proportional. */
    private double computeExtent(SweepQuery query) {
        if (query.hasRecall()) {
            // Its rows depend on its delta, and it reads only as fast as they are joined.
            return 0;
        }
        double seconds = (double) query.getTo().getEpochSecond()
                - query.getFrom().getEpochSecond()
                + (query.getTo().getNano() - query.getFrom().getNano()) / 1e9;
        return query.getStationsCount()
                * Math.min(seconds, getTopology().getState().getRetentionMillis() / 1e3);
    }

    /** Keeps the running part of the same call while {@code request} waits for a pin, although its predecessor is cancelled meanwhile. */
    void retainPart(ClientRequest request) {
        PartExecution runningPart = partByKey.get(Key.of(request.message().getSweep()));
        if (runningPart != null) {
            partByRequest.put(request.key(), runningPart);
        }
    }

    public void releasePart(ClientRequest.Key key) {
        closeIfUnused(partByRequest.remove(key));
    }

    private void closeIfUnused(@Nullable PartExecution part) {
        if (part != null && !partByRequest.containsValue(part)) {
            closePart(part);
        }
    }

    /** The clients of a root that has died repeat their calls elsewhere, so its parts are kept for a while. */
    public void onDisconnect(Peer root) {
        List<ClientRequest.Key> keys = partByRequest.keySet().stream()
                .filter(key -> key.client().equals(root))
                .toList();
        if (!keys.isEmpty()) {
            loop.schedule(SweepExecution.SHORT_SWEEP_NANOS, () -> keys.forEach(this::releasePart));
        }
    }

    void closePart(PartExecution part) {
        part.close();
        partByKey.remove(Key.of(part.getQuery()), part);
        partByRequest.values().removeIf(part::equals);
        Cancellable expiry = expiryByPart.remove(part);
        if (expiry != null) {
            expiry.cancel();
        }
    }
}
