package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.RowKey;
import io.shunt.api.ShuntException;
import io.shunt.planner.NodeModel;
import io.shunt.protocol.Pin;
import io.shunt.protocol.RuleCodec;
import io.shunt.protocol.ScanCodec;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.Failure;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.ResultSummary;
import io.shunt.protocol.wire.ScanRange;
import io.shunt.protocol.wire.SweepQuery;
import io.shunt.protocol.wire.Task;
import io.shunt.rules.ScanFilter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** A query whose rows are read from a quorum of each replica group. */
final class Sweep extends Query {
    /** Paces the pages after each replica's first, so that a large sweep leaves the event loop to other queries too. */
    private static final int PAGES_PER_TICK = 8;

    /**
     * The pages of more groups would keep the event loop from pings and screens until clients fail over, so a wider sweep
     * reads {@link #READ_WINDOW_GROUP_COUNT} groups at a time. See journal/fleet-growth.md.
     */
    private static final int MAX_UNPACED_GROUP_COUNT = 64;

    private static final int READ_WINDOW_GROUP_COUNT = 16;

    private static final int MAX_PENDING_ROW_COUNT = 32_768;

    /** The time for the pin that ends a handover, and for the response. */
    private static final long HANDOVER_MARGIN_NANOS = MILLISECONDS.toNanos(50);

    /** Without other queries, only these pins reveal the early end of a handover. */
    private static final long HANDOVER_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    final QueryRequest request;
    private final RequestSet<QueryRequest> requests = new RequestSet<>();
    private final SweepQuery query;
    private final List<GroupRead> openReads = new ArrayList<>();
    private final double extent;
    private final Queue<GroupRead> unstartedReads = new ArrayDeque<>();
    private int groupCount = -1;
    private boolean joined;
    private long nextPinNanos;
    private int pageAllowance = PAGES_PER_TICK;

    /** Throws {@link ShuntException} if the window or the filter is invalid. */
    Sweep(Engine engine, QueryScheduler scheduler, ClientRequest client, SweepQuery query) {
        super(engine, scheduler, client);
        this.request = new QueryRequest(this, client, query.getExplain(), query.getQueryId());
        request.rows = rows;
        requests.add(request);
        this.query = query;
        Instant from = ScanCodec.decodeTime(query.getFrom());
        Instant to = ScanCodec.decodeTime(query.getTo());
        if (to.isBefore(from)) {
            throw ShuntException.invalidArgument("to=" + to + " is before from=" + from);
        }
        Duration window = Duration.between(from, to);
        extent = listStations().size()
                * Math.min(
                        window.toSeconds() + window.toNanosPart() / 1e9,
                        engine.topology.getState().getRetentionMillis() / 1e3);
        if (query.getWhere().getSerializedSize() > Limits.MAX_FILTER_BYTES) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "where has %d bytes, expected at most %d"
                            .formatted(query.getWhere().getSerializedSize(), Limits.MAX_FILTER_BYTES));
        }
        if (query.hasWhere()) {
            ScanFilter.validate(RuleCodec.decode(query.getWhere()));
        }
    }

    /** Returns the number of stations times the seconds of the window, to which the row count is roughly proportional. */
    double getExtent() {
        return extent;
    }

    private Set<String> listStations() {
        if (!query.getAllStations()) {
            return new LinkedHashSet<>(query.getStationsList());
        }
        Set<String> stations = new LinkedHashSet<>();
        engine.topology.getState().getGroupsList().forEach(group -> stations.addAll(group.getStationsList()));
        query.getExcludedStationsList().forEach(stations::remove);
        return stations;
    }

    @Override
    RequestSet<QueryRequest> getRequests() {
        return requests;
    }

    @Override
    void onStart(long nowNanos) {}

    /** Returns the pinned version, or its successor if there is time to wait for that. */
    private Pin chooseVersion(Pin newPin, long nowNanos) {
        Pin.Successor successor = newPin.successor();
        return successor != null && getSlackNanos(Math.max(nowNanos, successor.dueNanos())) > HANDOVER_MARGIN_NANOS
                ? new Pin(successor.ruleVersion(), successor.contentHash(), newPin.topology())
                : newPin;
    }

    /** Reads start after the pin, because its topology has every station and replica address that a writer used. */
    @Override
    void onPinned(Pin newPin, long nowNanos) {
        setPin(chooseVersion(newPin, nowNanos), nowNanos);
        Map<Integer, GroupRead> readByGroupId = new LinkedHashMap<>();
        Topology topology = engine.topology;
        for (String station : listStations()) {
            ReplicaGroup group = ScanDecoder.requireGroup(topology, station);
            readByGroupId
                    .computeIfAbsent(group.getId(), _ -> new GroupRead(this, group))
                    .addStation(station);
        }
        unstartedReads.addAll(readByGroupId.values());
        groupCount = unstartedReads.size();
        // With the version, the client knows whether a rule change requires a rerun.
        sendProgress();
        startReads(groupCount <= MAX_UNPACED_GROUP_COUNT ? groupCount : READ_WINDOW_GROUP_COUNT, nowNanos);
    }

    @Override
    void superviseInput(long nowNanos) {
        pageAllowance = PAGES_PER_TICK;
        openReads.forEach(read -> read.supervise(nowNanos));
    }

    private void startReads(int maxCount, long nowNanos) {
        for (int count = 0; count < maxCount && !unstartedReads.isEmpty(); count++) {
            openReads.add(unstartedReads.remove());
            openReads.getLast().supervise(nowNanos);
        }
    }

    Task.Builder createReadTask(ScanRange.Builder range) {
        Task.Builder task = Task.newBuilder()
                .setRange(range.setFrom(query.getFrom()).setTo(query.getTo()))
                .setEstimatedRowCpuNanos(engine.model.getScoreCosts().getMeanCpuNanos());
        return query.hasWhere() ? task.setWhere(query.getWhere()) : task;
    }

    /** Returns whether a replica may be asked for another page now. */
    boolean takePageAllowance() {
        return pipeline.getPendingCount() < MAX_PENDING_ROW_COUNT && pageAllowance-- > 0;
    }

    Row addStoredRow(RowKey key, ByteString payload) {
        if (rows.size() == Limits.MAX_ROWS_PER_SWEEP) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the sweep selects over %d rows; narrow its window, stations or filter"
                            .formatted(Limits.MAX_ROWS_PER_SWEEP));
        }
        return addRow(key, payload);
    }

    void onGroupRead(GroupRead read, long nowNanos) {
        openReads.remove(read);
        startReads(1, nowNanos);
        if (openReads.isEmpty()) {
            engine.admission.checkInput(this, nowNanos);
            // The sweeps that have ended say nothing about a longer one, or about a queue that has just grown.
            engine.handover.recordSweep(
                    nowNanos - arrivalNanos + engine.admission.predictJoinNanos(this),
                    request.client.getTimeoutNanos(),
                    nowNanos);
        }
    }

    @Override
    boolean isInputKnown() {
        return groupCount >= 0 && openReads.isEmpty();
    }

    @Override
    Failure describeMissingInput() {
        return openReads.getFirst().describeFailure();
    }

    @Override
    boolean listsClearRows() {
        return query.getIncludeAll();
    }

    @Override
    boolean includesScans() {
        return query.getIncludeScans();
    }

    @Override
    void onRowsJoined(long nowNanos) {
        if (!joined) {
            joined = true;
            engine.handover.recordSweep(nowNanos - arrivalNanos, request.client.getTimeoutNanos(), nowNanos);
        }
        // A result with a successor's version obliges all later queries to use it, which only a pin can ensure.
        if (getRuleVersion() <= engine.newestRuleVersion) {
            request.respond(ResultSummary.newBuilder(), nowNanos);
        } else if (nowNanos >= nextPinNanos) {
            nextPinNanos = nowNanos + HANDOVER_POLL_INTERVAL_NANOS;
            scheduler.requestPin(_ -> {});
        }
    }

    @Override
    List<NodeModel> getHomeReplicas() {
        return List.of();
    }

    @Override
    String describeLogicalPlan() {
        return "Source(%d replica groups, %d rows)%s -> Score -> RuleJoin -> Aggregate"
                .formatted(Math.max(0, groupCount), rows.size(), query.hasWhere() ? " -> Filter" : "");
    }

    @Override
    boolean isSweep() {
        return true;
    }
}
