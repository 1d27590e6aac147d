package io.shunt.workload.fault;

import io.shunt.workload.Fault;
import io.shunt.workload.Fault.Pick;
import io.shunt.workload.Fault.Selector;
import io.shunt.workload.Node;
import io.shunt.workload.Role;
import io.shunt.workload.Seeds;
import io.shunt.workload.Workload;
import io.shunt.workload.fault.Episode.Selection;
import io.shunt.workload.generator.StreamRates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Expands a workload's faults into episodes. Every host derives the same ones from the seed. */
public final class FaultSchedule {
    private static final int MAX_EPISODE_COUNT = 2_000_000;

    private final Workload workload;
    private final StreamRates rates;
    private final List<Episode> episodes = new ArrayList<>();

    private FaultSchedule(Workload workload) {
        this.workload = workload;
        rates = new StreamRates(workload);
    }

    /** Returns the episodes that start during the run, in order of start time. */
    public static List<Episode> createEpisodes(Workload workload) {
        var schedule = new FaultSchedule(workload);
        IntStream.range(0, workload.faults().size()).forEach(schedule::addFault);
        schedule.episodes.sort(Comparator.comparingLong(Episode::startNanos));
        return Collections.unmodifiableList(schedule.episodes);
    }

    private void addFault(int faultIndex) {
        Fault fault = workload.faults().get(faultIndex);
        RandomGenerator random = workload.createRandom("fault", faultIndex);
        switch (fault.schedule()) {
            case Fault.Timed timed -> {
                long startNanos = timed.atNanos();
                for (int count = 0; count < timed.repeatCount() && startNanos < workload.durationNanos(); count++) {
                    long endNanos = startNanos + timed.forNanos().drawLong(random);
                    addEpisode(faultIndex, startNanos, endNanos, select(fault.target(), startNanos, random), random);
                    startNanos += timed.everyNanos().drawLong(random);
                }
            }
            case Fault.Independent independent -> {
                Selection targets = select(fault.target(), 0, random);
                for (int index = 0; index < targets.count(); index++) {
                    Selection target = targets.prefersLeader() && index == targets.count() - 1
                            ? new Selection(targets.ranking().reversed(), 1, true)
                            : new Selection(List.of(targets.ranking().get(index)), 1, false);
                    // One source for each target, so that a shorter run has a prefix of the same episodes.
                    addIndependentEpisodes(faultIndex, independent, target, new SplittableRandom(random.nextLong()));
                }
            }
        }
    }

    private void addIndependentEpisodes(
            int faultIndex, Fault.Independent schedule, Selection target, RandomGenerator random) {
        double meanGapNanos = schedule.episodeNanos().getMean() * (1 - schedule.timeShare()) / schedule.timeShare();
        double timeNanos = random.nextExponential() * meanGapNanos;
        while (timeNanos < (double) workload.durationNanos()) {
            double endNanos = timeNanos + schedule.episodeNanos().draw(random);
            addEpisode(faultIndex, (long) timeNanos, (long) endNanos, target, random);
            timeNanos = endNanos + random.nextExponential() * meanGapNanos;
        }
    }

    private void addEpisode(int faultIndex, long startNanos, long endNanos, Selection targets, RandomGenerator random) {
        if (episodes.size() == MAX_EPISODE_COUNT) {
            throw new IllegalArgumentException(
                    "faults[%d] raises the episode count over the limit=%d".formatted(faultIndex, MAX_EPISODE_COUNT));
        }
        Fault fault = workload.faults().get(faultIndex);
        Selection peers = fault.effect() instanceof Fault.Partition partition && partition.peers() != null
                ? select(partition.peers(), startNanos, random)
                : null;
        episodes.add(new Episode(episodes.size(), faultIndex, fault, startNanos, endNanos, targets, peers));
    }

    private Selection select(Selector selector, long timeNanos, RandomGenerator random) {
        List<Node> ranking = Seeds.shuffle(selector.candidates(), random);
        int count = Math.min(ranking.size(), selector.count().drawCount(random));
        if (selector.pick() == Pick.BUSIEST) {
            // Load is offered to stations. The other roles share it by the engine's choice, so they tie.
            ranking.sort(Comparator.comparingDouble(
                    node -> node.role() == Role.INTAKE ? -rates.getStationRate(node.index(), timeNanos) : 0));
        }
        if (selector.pick() != Pick.LEADER || count == 0) {
            return new Selection(List.copyOf(ranking.subList(0, count)), count, false);
        }
        // The node that the leader displaces is a catalog replica, so a host without one need not know the leader.
        ranking.subList(count - 1, ranking.size()).sort(Comparator.comparing(node -> node.role() != Role.CATALOG));
        ranking.subList(count, ranking.size()).removeIf(node -> node.role() != Role.CATALOG);
        return new Selection(List.copyOf(ranking), count, true);
    }
}
