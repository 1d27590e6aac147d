package io.shunt.query.assignment;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.wire.LoadReport;
import io.shunt.protocol.wire.Member;
import java.util.Map;

/** What the {@link GroupBalancer} knows about one coordinator loop. */
final class LoopLoad {
    final Member member;

    /** Runs after the loop has given up a group. Meanwhile it takes none, because an idle loop cannot tell that it is slow. */
    final Backoff relief = new Backoff(SECONDS.toNanos(4));

    /** Runs while the loop is an outlier. */
    final Backoff quarantine = new Backoff(SECONDS.toNanos(2));

    private LoadReport report = LoadReport.getDefaultInstance();
    private double previousLoad;
    private double totalRate;
    private long reportedAtNanos;

    /** The reports that must arrive before two successive ones reflect the loop's groups. */
    private int missingReportCount = 2;

    /** The predicted effect of the moves that are being planned. */
    private double addedLoad;

    /** A period that doubles whenever it has to start again soon after its end. */
    static final class Backoff {
        private static final int MAX_FACTOR = 16;

        private final long minNanos;
        private long durationNanos;
        private long endNanos;

        Backoff(long minNanos) {
            this.minNanos = minNanos;
        }

        void start(long nowNanos) {
            if (!isRunning(nowNanos)) {
                durationNanos = nowNanos - endNanos > Math.max(minNanos, durationNanos)
                        ? minNanos
                        : Math.clamp(2 * durationNanos, minNanos, MAX_FACTOR * minNanos);
            }
            endNanos = nowNanos + durationNanos;
        }

        boolean isRunning(long nowNanos) {
            return nowNanos < endNanos;
        }
    }

    LoopLoad(Member member) {
        this.member = member;
    }

    void recordReport(LoadReport newReport, long nowNanos) {
        previousLoad = report.getLoad();
        report = newReport;
        reportedAtNanos = nowNanos;
        missingReportCount = Math.max(0, missingReportCount - 1);
        totalRate = getRateByGroupId().values().stream()
                .mapToDouble(Float::doubleValue)
                .sum();
    }

    long getReportedAtNanos() {
        return reportedAtNanos;
    }

    boolean isMeasured() {
        return missingReportCount == 0;
    }

    boolean isUnavailable() {
        return report.getIsUnavailable();
    }

    double getLoad() {
        return report.getLoad();
    }

    double getScreenDelayShare() {
        return report.getScreenDelayShare();
    }

    /** Returns the lower of the last two loads, since one can be the backlog of a pause. */
    double getLastingLoad() {
        return Math.min(previousLoad, report.getLoad()) + addedLoad;
    }

    /** Returns the higher of the last two loads. */
    double getPeakLoad() {
        return Math.max(previousLoad, report.getLoad()) + addedLoad;
    }

    Map<Integer, Float> getRateByGroupId() {
        return report.getRequestRateByGroupMap();
    }

    double getRate(int groupId) {
        return report.getRequestRateByGroupOrDefault(groupId, 0);
    }

    /** Returns the load that one request a second causes, or infinity without requests. */
    double getUnitLoad() {
        return totalRate > 0 ? (getLastingLoad() - addedLoad) / totalRate : Double.POSITIVE_INFINITY;
    }

    void addLoad(double load) {
        addedLoad += load;
    }

    /** Ends a round of planning. If that has changed the loop's groups, its reports so far no longer hold. */
    void finishRound() {
        if (addedLoad != 0) {
            addedLoad = 0;
            missingReportCount = 3;
        }
    }
}
