package io.shunt.worker.scoring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.shunt.api.Scan;
import io.shunt.api.Scorer;
import io.shunt.protocol.ScoreStage;
import io.shunt.protocol.codec.ScanCodec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The scorers of one stage, and what a worker has learned about them. Only the event loop changes it. */
final class StageProfile {
    /** Longer than a scheduling delay or a CPU quota's period, and short enough for the other rows of a screen. */
    private static final long MIN_OVERDUE_NANOS = MILLISECONDS.toNanos(20);

    private static final int OVERDUE_MEAN_MULTIPLE = 4;
    private static final int WINDOW_RUN_COUNT = 16;

    static final ByteString INITIAL_CONTROL_PAYLOAD =
            ScanCodec.encode(Scan.builder("intake-0", "0", Instant.EPOCH, "CONTROL")
                    .scanner("control")
                    .shipper("Control")
                    .consignee("Control")
                    .origin("GB")
                    .destination("FR")
                    .hsCode("490199")
                    .description("books")
                    .weightG(1_000L)
                    .valueCents(1_000L)
                    .build());

    final ScoreStage stage;
    final List<Scorer> scorers;

    /** The row that was scored last. If the scorers fail on it now, the fault is this worker's. */
    ByteString controlPayload = INITIAL_CONTROL_PAYLOAD;

    /** Each is told the outcome of the next control row. */
    final List<Consumer<ControlOutcome>> controlListeners = new ArrayList<>();

    /** Whether a control row is overdue. The stage takes no rows meanwhile. */
    boolean isStalled;

    boolean isMadeUpRowHarmful;

    /** The wall time of the last control row that was scored. */
    long controlNanos;

    /** When the last control row that was scored started. No call that was overdue by then blocked it. */
    long controlStartNanos = Long.MIN_VALUE;

    enum ControlOutcome {
        SCORED,
        THREW,
        UNAVAILABLE
    }

    private final double[] recentCpuShares = new double[WINDOW_RUN_COUNT];
    private final long[] recentCpuNanos = new long[WINDOW_RUN_COUNT];
    private final long[] recentBlockedNanos = new long[WINDOW_RUN_COUNT];
    private long runCount;
    private double cpuShare = 1;
    private double meanRowCpuNanos;
    private double meanRowWallNanos;

    StageProfile(ScoreStage stage, List<Scorer> allScorers) {
        this.stage = stage;
        scorers = List.copyOf(
                allScorers.subList(stage.firstScorerIndex(), stage.firstScorerIndex() + stage.scorerCount()));
    }

    boolean hasScoredRow() {
        return !controlPayload.equals(INITIAL_CONTROL_PAYLOAD);
    }

    void recordRun(int rowCount, long cpuNanos, long wallNanos, long blockedNanos) {
        int runIndex = (int) (runCount++ % WINDOW_RUN_COUNT);
        recentCpuShares[runIndex] = Math.min(1, (cpuNanos + 1.0) / (wallNanos + 1.0));
        recentCpuNanos[runIndex] = cpuNanos;
        // An overdue call no longer counts against the cores.
        recentBlockedNanos[runIndex] = Math.min(blockedNanos, getOverdueNanos());
        double maxShare = 0;
        double totalCpuNanos = 1;
        double totalBlockedNanos = 0;
        for (int index = 0; index < WINDOW_RUN_COUNT; index++) {
            maxShare = Math.max(maxShare, recentCpuShares[index]);
            totalCpuNanos += (double) recentCpuNanos[index];
            totalBlockedNanos += (double) recentBlockedNanos[index];
        }
        cpuShare = Math.min(maxShare, totalCpuNanos / (totalCpuNanos + totalBlockedNanos));
        double weight = 1.0 / (double) Math.min(runCount, WINDOW_RUN_COUNT);
        // One call that took seconds says little about the next.
        double maxSampleNanos = (double) getOverdueNanos();
        meanRowCpuNanos += weight * (Math.min(maxSampleNanos, (double) cpuNanos / rowCount) - meanRowCpuNanos);
        meanRowWallNanos += weight * (Math.min(maxSampleNanos, (double) wallNanos / rowCount) - meanRowWallNanos);
    }

    /**
     * Returns the share of a core that one thread uses, which is below 1 if the scorers block. It is the maximum of the
     * recent runs, because waiting for a core lowers only some of them, and more threads would not help with that. It is
     * lower if their measured blocked time shows that, as for a scorer that blocks on only some rows.
     */
    double getCpuShare() {
        return cpuShare;
    }

    /** Returns how long a call may delay other rows. */
    long getOverdueNanos() {
        return MIN_OVERDUE_NANOS + (long) (OVERDUE_MEAN_MULTIPLE * meanRowWallNanos);
    }

    /** Estimates how many rows fill a run. */
    long estimateRunRowCount(long maxCpuNanos) {
        return (long) Math.ceil(
                Math.min(maxCpuNanos / (meanRowCpuNanos + 1), ScoreRun.MAX_WALL_NANOS / (meanRowWallNanos + 1)));
    }
}
