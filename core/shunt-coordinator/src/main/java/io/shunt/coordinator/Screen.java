package io.shunt.coordinator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.shunt.api.ErrorCode;
import io.shunt.planner.CostModel;
import io.shunt.planner.NodeModel;
import io.shunt.protocol.EncodedScan;
import io.shunt.protocol.Failures;
import io.shunt.protocol.Pin;
import io.shunt.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A query whose rows arrive with its requests. It stores them while it scores and joins them.
 *
 * <p>Where a row costs less than a plan and its messages, or the join workers need the CPU time that messages take,
 * the requests of one batch share a query. It runs against their earliest deadline. Each request is validated,
 * written, answered and timed out on its own. If the query fails or keeps moving, each runs again alone, because the
 * cause may be another request's row. An overloaded coordinator, which is then the likelier cause, keeps them
 * together. See journal/roofline.md.
 */
final class Screen extends Query {
    private static final long MAX_SHARED_ROW_CPU_NANOS = MICROSECONDS.toNanos(50);
    /** A worker finishes this much in one slice, so no request waits long for the rows of the others. */
    private static final long MAX_SHARED_CPU_NANOS = MICROSECONDS.toNanos(2_500);

    /** Two slices, because congested workers gain more from fewer packets. See journal/scheduler.md. */
    private static final long MAX_CONGESTED_SHARED_CPU_NANOS = 2 * MAX_SHARED_CPU_NANOS;

    private static final int MAX_SHARED_ROW_COUNT = 512;
    private static final int MAX_SHARED_REPLAN_COUNT = 2;

    private final RequestSet<ScreenRequest> requests = new RequestSet<>();

    /** The version that joins use until the pin confirms it. No result depends on it before that. */
    private @Nullable Pin assumedPin;

    private List<NodeModel> homeReplicas = List.of();
    private int payloadCount;
    private boolean decoded;
    private boolean inputKnown;
    private long joinedAtNanos = -1;
    private long checkedAtNanos;

    Screen(Engine engine, QueryScheduler scheduler, ClientRequest firstClient) {
        super(engine, scheduler, firstClient);
    }

    /** Returns whether this query, which has not started, can take a further request with that many scans. */
    boolean hasRoomFor(int scanCount) {
        int rowCount = payloadCount + scanCount;
        boolean isCongested = engine.model.isJoinCongested();
        return isRunning()
                && (isCongested || hasCheapRows(engine.model))
                && rowCount * estimateRowCpuNanos(engine.model)
                        <= (isCongested ? MAX_CONGESTED_SHARED_CPU_NANOS : MAX_SHARED_CPU_NANOS)
                && Math.max(rowCount, requests.size()) <= MAX_SHARED_ROW_COUNT;
    }

    /** Returns whether a row costs less than a plan and its messages. */
    static boolean hasCheapRows(CostModel model) {
        return estimateRowCpuNanos(model) <= MAX_SHARED_ROW_CPU_NANOS;
    }

    private static long estimateRowCpuNanos(CostModel model) {
        return model.getScoreCosts().getMeanCpuNanos() + model.getJoinCosts().getMeanCpuNanos();
    }

    void addRequest(ScreenRequest request) {
        requests.add(request);
        payloadCount += request.decoder.getPayloadCount();
    }

    /** Lets the joins overlap with the pin, which is expected to equal {@code expectedPin}. */
    void assumePin(@Nullable Pin expectedPin) {
        assumedPin = expectedPin;
    }

    /** Starts the query with the pin that its requests got in an earlier query. */
    void startPinned(Pin earlierPin, long nowNanos) {
        setPin(earlierPin, nowNanos);
        runStep(nowNanos, () -> onStart(nowNanos));
    }

    @Override
    @Nullable
    Pin getJoinPin() {
        return getPin() == null ? assumedPin : getPin();
    }

    @Override
    RequestSet<ScreenRequest> getRequests() {
        return requests;
    }

    @Override
    void onStart(long nowNanos) {
        requests.forEachWaiting(request -> reserveMemory(request.decoder.estimateHeapBytes()));
        decodeScans(nowNanos);
    }

    private void decodeScans(long nowNanos) {
        decoded = true;
        requests.validateWaiting(nowNanos, request -> decoded &= request.decoder.decodePage(engine.scanParser));
        if (!decoded) {
            engine.loop.execute(() -> {
                long laterNanos = engine.loop.nanoTime();
                runStep(laterNanos, () -> decodeScans(laterNanos));
            });
        } else if (getPin() != null
                || (engine.newestRuleVersion != 0 && scheduler.hasTokenLease() && hasOnlyKnownStations())) {
            // Otherwise the pin may refuse a request, which must then have stored nothing.
            acceptInput(nowNanos);
        }
    }

    private boolean hasOnlyKnownStations() {
        return requests.allWaitingMatch(request -> request.decoder.hasOnlyStationsOf(engine.topology));
    }

    @Override
    void onPinned(Pin newPin, long nowNanos) {
        if (newPin.getScorerDigest() != getScorerDigest()
                || (assumedPin != null
                        && (assumedPin.ruleVersion() != newPin.ruleVersion()
                                || !assumedPin.contentHash().equals(newPin.contentHash())))) {
            moveRequests(screen -> scheduler.startPinned(screen, newPin), nowNanos);
            return;
        }
        setPin(newPin, nowNanos);
        if (decoded && !inputKnown) {
            acceptInput(nowNanos);
        }
    }

    private void acceptInput(long nowNanos) {
        requests.validateWaiting(nowNanos, request -> {
            request.client.checkToken(engine.topology);
            request.decoder.requireStationsOf(engine.topology);
        });
        RowIndex sharedRows = isShared() ? new RowIndex(rows) : null;
        requests.forEachWaiting(request -> addRows(request, sharedRows, nowNanos));
        inputKnown = true;
        requests.forEachWaiting(request -> request.startWrite(nowNanos));
    }

    /** A scan that several requests hold is one row of {@code sharedRows}. */
    private void addRows(ScreenRequest request, @Nullable RowIndex sharedRows, long nowNanos) {
        List<EncodedScan> scans = request.decoder.getScans();
        if (rows.isEmpty() && !scans.isEmpty()) {
            homeReplicas = engine.health.getReplicas(
                    ScanDecoder.requireGroup(engine.topology, scans.getFirst().station()));
        }
        request.rows = new ArrayList<>(scans.size());
        for (EncodedScan scan : scans) {
            Row row = sharedRows == null ? null : sharedRows.findRow(scan.key());
            if (row == null) {
                row = addRow(scan.key(), scan.payload());
                pipeline.addPending(row, nowNanos);
                if (sharedRows != null) {
                    sharedRows.addLastRow();
                }
            }
            request.rows.add(row);
        }
    }

    @Override
    void onRowsJoined(long nowNanos) {
        boolean isFirstCall = joinedAtNanos < 0;
        if (isFirstCall) {
            joinedAtNanos = nowNanos;
        }
        // A request whose write ends later responds by itself, and each such event calls this again.
        long waitNanos = nowNanos - joinedAtNanos;
        if (isFirstCall
                || (ScreenRequest.isStoreWaitOver(waitNanos, getSlackNanos(nowNanos))
                        && nowNanos - checkedAtNanos >= engine.settings.tickNanos() / 2)) {
            checkedAtNanos = nowNanos;
            requests.forEachWaiting(request -> request.respondIfDue(waitNanos, nowNanos));
        }
    }

    @Override
    void superviseInput(long nowNanos) {
        if (isShared()
                && getReplanCount() > MAX_SHARED_REPLAN_COUNT
                && !isJoined()
                && !engine.load.isOverloaded(nowNanos)) {
            rerunRequestsAlone(nowNanos);
        }
    }

    @Override
    void fail(Failure failure, long nowNanos) {
        boolean isRefusal = ErrorCode.valueOf(failure.getCode()) == ErrorCode.OVERLOADED;
        if (isShared() && !(isRefusal && engine.load.isOverloaded(nowNanos))) {
            rerunRequestsAlone(nowNanos);
        }
        super.fail(failure, nowNanos);
    }

    private void rerunRequestsAlone(long nowNanos) {
        moveRequests(scheduler::startSoon, nowNanos);
    }

    private void moveRequests(Consumer<Screen> starter, long nowNanos) {
        requests.moveWaiting(request -> {
            var screen = new Screen(engine, scheduler, request.client);
            request.moveTo(screen, nowNanos);
            screen.addRequest(request);
            starter.accept(screen);
        });
    }

    @Override
    boolean listsClearRows() {
        return true;
    }

    @Override
    boolean isInputKnown() {
        return inputKnown;
    }

    @Override
    Failure describeMissingInput() {
        return Failures.create(ErrorCode.DEADLINE_EXCEEDED, "cause=coordinator: the scans were still being validated");
    }

    @Override
    List<NodeModel> getHomeReplicas() {
        return homeReplicas;
    }

    @Override
    String describeLogicalPlan() {
        return "Source(%s, %d rows) -> Score -> RuleJoin -> Aggregate"
                .formatted(isShared() ? requests.size() + " requests" : "request", rows.size());
    }

    @Override
    boolean isSweep() {
        return false;
    }
}
