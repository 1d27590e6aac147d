package io.shunt.workload.generator;

import static java.util.Objects.requireNonNull;

import io.shunt.workload.Node;
import io.shunt.workload.Range;
import io.shunt.workload.Role;
import io.shunt.workload.Workload;
import io.shunt.workload.Workload.ScreenClass;
import io.shunt.workload.Workload.SweepClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard of the open-loop Poisson arrivals, in order of time, from the start of warm-up to the end of the run. The
 * union of all shards is the same for any shard count. A shard has all the streams of its stations, as a sort
 * controller does, and each sweep goes to a random shard. Not thread-safe.
 */
public final class ArrivalSchedule implements Iterator<Query> {
    /** Sends the scans of a workload that has no screen class. */
    private static final ScreenClass STORE_CLASS = new ScreenClass("", Range.of(10e9), Range.of(1));

    /** A query, and the action that adds the next one of its source. */
    private record Arrival(Query query, long sequence, Runnable addSuccessor) {}

    private final Workload workload;
    private final ScanGenerator generator;
    private final int shardIndex;
    private final int shardCount;
    private final List<Integer> screenClassIndexes = new ArrayList<>();
    /** Every screen class gets the same share of the scans, so its query rate is inverse to its mean size. */
    private final double[] queriesPerScan;

    private final double totalQueriesPerScan;
    private final PriorityQueue<Arrival> arrivals = new PriorityQueue<>(
            Comparator.<Arrival>comparingLong(arrival -> arrival.query().scheduledNanos())
                    .thenComparingLong(Arrival::sequence));
    private long nextSequence;

    public ArrivalSchedule(ScanGenerator generator, int shardIndex, int shardCount) {
        this.generator = generator;
        this.shardIndex = shardIndex;
        this.shardCount = shardCount;
        workload = generator.getWorkload();
        long startNanos = -workload.warmupNanos();
        for (int index = 0; index < workload.queries().size(); index++) {
            if (workload.queries().get(index) instanceof SweepClass sweepClass) {
                addSweep(index, sweepClass, workload.createRandom("sweep arrivals", index), startNanos);
            } else {
                screenClassIndexes.add(index);
            }
        }
        if (screenClassIndexes.isEmpty()) {
            screenClassIndexes.add(Query.NO_CLASS);
        }
        queriesPerScan = screenClassIndexes.stream()
                .mapToDouble(index -> 1 / getScreenClass(index).scansPerQuery().getMean() / screenClassIndexes.size())
                .toArray();
        totalQueriesPerScan = Arrays.stream(queriesPerScan).sum();
        for (int stream = 0; stream < workload.scans().streamCount(); stream++) {
            if (getShardIndex(generator.getRates(), generator.getStations().size(), stream, shardCount) == shardIndex) {
                addScreen(stream, workload.createRandom("screen arrivals", stream), startNanos, stream);
                addPoisonScreens(stream);
            }
        }
    }

    /** Returns the stations whose scans a shard sends. */
    public static List<String> listStations(Workload workload, int shardIndex, int shardCount) {
        var rates = new StreamRates(workload);
        List<Node> nodes = workload.cluster().getNodes(Role.INTAKE);
        return IntStream.range(0, workload.scans().streamCount())
                .filter(stream -> getShardIndex(rates, nodes.size(), stream, shardCount) == shardIndex)
                .mapToObj(stream -> nodes.get(rates.getStationIndex(stream)).id())
                .distinct()
                .toList();
    }

    private static int getShardIndex(StreamRates rates, int stationCount, int stream, int shardCount) {
        return (stationCount >= shardCount ? rates.getStationIndex(stream) : stream) % shardCount;
    }

    @Override
    public boolean hasNext() {
        return !arrivals.isEmpty();
    }

    @Override
    public Query next() {
        Arrival arrival = arrivals.remove();
        arrival.addSuccessor().run();
        return arrival.query();
    }

    /** Returns the scheduled time of the query that {@link #next} returns. */
    public long peekScheduledNanos() {
        return arrivals.element().query().scheduledNanos();
    }

    /** Returns the {@code per_rule_change} sweeps for a change that was acknowledged at {@code timeNanos}. */
    public List<Query> createSweepsAfterChange(int changeIndex, long timeNanos) {
        RandomGenerator random = workload.createRandom("sweeps after change", changeIndex);
        List<Query> sweeps = new ArrayList<>();
        for (int index = 0; index < workload.queries().size(); index++) {
            if (workload.queries().get(index) instanceof SweepClass sweepClass) {
                for (int count = sweepClass.perRuleChange().drawCount(random); count > 0; count--) {
                    sweeps.add(createSweep(index, sweepClass, timeNanos, random));
                }
            }
        }
        return sweeps;
    }

    private void addScreen(int stream, RandomGenerator random, long previousNanos, long minScanId) {
        long timeNanos = drawArrivalTime(stream, random, previousNanos);
        int classIndex = drawScreenClassIndex(random);
        ScreenClass screenClass = getScreenClass(classIndex);
        int scanCount = screenClass.scansPerQuery().drawCount(random);
        long firstScanId =
                Math.max(minScanId, generator.advanceScanId(generator.getScanId(stream, timeNanos), 1 - scanCount));
        long deadlineNanos = screenClass.deadlineNanos().drawLong(random);
        int reportedClassIndex = classifyScreen(classIndex, firstScanId, scanCount);
        add(
                new Query.Screen(reportedClassIndex, timeNanos, deadlineNanos, firstScanId, scanCount, false),
                () -> addScreen(stream, random, timeNanos, generator.advanceScanId(firstScanId, scanCount)));
        if (random.nextDouble() < workload.scans().resendShare()) {
            long resendNanos = timeNanos + workload.scans().resendAfterNanos().drawLong(random);
            add(
                    new Query.Screen(reportedClassIndex, resendNanos, deadlineNanos, firstScanId, scanCount, true),
                    () -> {});
        }
    }

    private void addPoisonScreens(int stream) {
        for (long scanId : generator.getPoisonScanIds()) {
            if (scanId % workload.scans().streamCount() == stream) {
                RandomGenerator random = workload.createRandom("poison screen", scanId);
                int classIndex = drawScreenClassIndex(random);
                long deadlineNanos = getScreenClass(classIndex).deadlineNanos().drawLong(random);
                add(
                        new Query.Screen(
                                classifyScreen(classIndex, scanId, 1),
                                generator.getTimeNanos(scanId),
                                deadlineNanos,
                                scanId,
                                1,
                                false),
                        () -> {});
            }
        }
    }

    private int classifyScreen(int classIndex, long firstScanId, int scanCount) {
        for (int offset = 0; offset < scanCount && classIndex != Query.NO_CLASS; offset++) {
            if (generator.getPoisonScanIds().contains(generator.advanceScanId(firstScanId, offset))) {
                return workload.getPoisonClassIndex();
            }
        }
        return classIndex;
    }

    /** A sweep that selects a poison row counts as holding it, although the row may not be stored yet. */
    private boolean selectsPoisonRow(long fromNanos, long toNanos, BitSet stationIndexes, @Nullable Long maxWeightG) {
        return generator.getPoisonScanIds().tailSet(generator.getScanId(0, fromNanos)).stream()
                .takeWhile(scanId -> generator.getTimeNanos(scanId) < toNanos)
                .anyMatch(scanId -> generator.getTimeNanos(scanId) >= fromNanos
                        && stationIndexes.get(generator.getStationIndex(scanId))
                        && (maxWeightG == null
                                || requireNonNull(generator.createScan(scanId).weightG()) <= maxWeightG));
    }

    /** Draws again at each change of the rate, which is exact because exponential gaps are memoryless. */
    private long drawArrivalTime(int stream, RandomGenerator random, long previousNanos) {
        long timeNanos = previousNanos;
        while (timeNanos < workload.durationNanos()) {
            double rate = generator.getRates().getStreamRate(stream, timeNanos) * totalQueriesPerScan;
            long arrivalNanos = timeNanos + drawGapNanos(rate, random);
            timeNanos = generator.getRates().getNextChangeNanos(timeNanos);
            if (arrivalNanos < timeNanos) {
                return arrivalNanos;
            }
        }
        return workload.durationNanos();
    }

    private int drawScreenClassIndex(RandomGenerator random) {
        double remaining = random.nextDouble(totalQueriesPerScan);
        int position = 0;
        while (position < queriesPerScan.length - 1 && remaining >= queriesPerScan[position]) {
            remaining -= queriesPerScan[position++];
        }
        return screenClassIndexes.get(position);
    }

    private ScreenClass getScreenClass(int classIndex) {
        return classIndex == Query.NO_CLASS
                ? STORE_CLASS
                : (ScreenClass) workload.queries().get(classIndex);
    }

    /** Adds this shard's first sweep after {@code previousNanos}. */
    private void addSweep(int classIndex, SweepClass sweepClass, RandomGenerator random, long previousNanos) {
        long timeNanos = previousNanos;
        while (timeNanos < workload.durationNanos()) {
            timeNanos += drawGapNanos(sweepClass.ratePerSecond(), random);
            long sweepSeed = random.nextLong();
            if (Math.floorMod(sweepSeed, shardCount) == shardIndex) {
                Query sweep = createSweep(classIndex, sweepClass, timeNanos, new SplittableRandom(sweepSeed));
                add(sweep, () -> addSweep(classIndex, sweepClass, random, sweep.scheduledNanos()));
                return;
            }
        }
    }

    private Query createSweep(int classIndex, SweepClass sweepClass, long timeNanos, RandomGenerator random) {
        int fleetSize = generator.getStations().size();
        var stationIndexes = new BitSet();
        random.ints(0, fleetSize)
                .distinct()
                .limit(Math.min(fleetSize, sweepClass.stationCount().drawCount(random)))
                .forEach(stationIndexes::set);
        long toNanos = timeNanos - sweepClass.lagNanos().drawLong(random);
        Range selectivity = sweepClass.selectivity();
        long deadlineNanos = sweepClass.deadlineNanos().drawLong(random);
        long fromNanos = toNanos - sweepClass.windowNanos().drawLong(random);
        Long maxWeightG = selectivity == null ? null : ScanGenerator.getMaxWeightG(selectivity.draw(random));
        return new Query.Sweep(
                selectsPoisonRow(fromNanos, toNanos, stationIndexes, maxWeightG)
                        ? workload.getPoisonClassIndex()
                        : classIndex,
                timeNanos,
                deadlineNanos,
                fromNanos,
                toNanos,
                stationIndexes,
                maxWeightG);
    }

    private void add(Query query, Runnable addSuccessor) {
        if (query.scheduledNanos() < workload.durationNanos()) {
            arrivals.add(new Arrival(query, nextSequence++, addSuccessor));
        }
    }

    private static long drawGapNanos(double ratePerSecond, RandomGenerator random) {
        double gapNanos = random.nextExponential() * 1e9 / ratePerSecond;
        return gapNanos < (double) Workload.FOREVER_NANOS ? (long) gapNanos : Workload.FOREVER_NANOS;
    }
}
