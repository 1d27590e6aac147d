package io.shunt.workload.generator;

import io.shunt.workload.Role;
import io.shunt.workload.Seeds;
import io.shunt.workload.Workload;
import io.shunt.workload.Workload.Burst;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The scan rate of each stream over time, which is constant between bursts and reshuffles. Thread-safe. */
public final class StreamRates {
    private final Workload.Scans scans;
    private final int stationCount;
    private final Zipf ranks;
    private final List<int[]> rankByStreamByEpoch = new ArrayList<>();
    private final List<BitSet> heavyStreamsByEpoch = new ArrayList<>();
    private final NavigableSet<Long> changeTimes = new TreeSet<>();

    public StreamRates(Workload workload) {
        scans = workload.scans();
        stationCount = workload.cluster().getCount(Role.INTAKE);
        ranks = new Zipf(scans.streamCount(), scans.streamZipf());
        List<Integer> streams = IntStream.range(0, scans.streamCount()).boxed().toList();
        List<Integer> heavyOrder = Seeds.shuffle(streams, workload.createRandom("heavy streams", 0));
        for (int epoch = 0; epoch <= scans.reshuffleAtNanos().size(); epoch++) {
            int[] rankByStream = Seeds.shuffle(streams, workload.createRandom("stream ranks", epoch)).stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            rankByStreamByEpoch.add(rankByStream);
            var heavyStreams = new BitSet();
            double remainingShare = workload.cost().heavyRowShare() + 1e-12;
            for (int stream : heavyOrder) {
                if (ranks.getShare(rankByStream[stream]) <= remainingShare) {
                    remainingShare -= ranks.getShare(rankByStream[stream]);
                    heavyStreams.set(stream);
                }
            }
            heavyStreamsByEpoch.add(heavyStreams);
        }
        changeTimes.addAll(scans.reshuffleAtNanos());
        scans.bursts().forEach(burst -> changeTimes.addAll(List.of(burst.startNanos(), burst.endNanos())));
    }

    /** Returns the index of the intake node beside the scanner of {@code stream}. */
    public int getStationIndex(int stream) {
        return stream % stationCount;
    }

    /** Returns the scans per second that the streams of one intake node offer. */
    public double getStationRate(int stationIndex, long timeNanos) {
        double rate = 0;
        for (int stream = stationIndex; stream < scans.streamCount(); stream += stationCount) {
            rate += getStreamRate(stream, timeNanos);
        }
        return rate;
    }

    /** Returns the highest rate of the whole fleet, in scans per second. */
    public double getPeakRate() {
        return Stream.concat(Stream.of(Long.MIN_VALUE), changeTimes.stream())
                .mapToDouble(time -> IntStream.range(0, scans.streamCount())
                        .mapToDouble(stream -> getStreamRate(stream, time))
                        .sum())
                .max()
                .orElseThrow();
    }

    double getStreamRate(int stream, long timeNanos) {
        int rank = rankByStreamByEpoch.get(scans.getEpoch(timeNanos))[stream];
        double rate = scans.ratePerSecond() * ranks.getShare(rank);
        for (Burst burst : scans.bursts()) {
            if (burst.startNanos() <= timeNanos && timeNanos < burst.endNanos() && rank < burst.hottestStreamCount()) {
                rate *= burst.factor();
            }
        }
        return rate;
    }

    /** Returns the first time after {@code timeNanos} at which a rate can change. */
    long getNextChangeNanos(long timeNanos) {
        return Objects.requireNonNullElse(changeTimes.higher(timeNanos), Workload.FOREVER_NANOS);
    }

    boolean isHeavyStream(int stream, int epoch) {
        return heavyStreamsByEpoch.get(epoch).get(stream);
    }
}
