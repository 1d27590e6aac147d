package io.shunt.query.assignment;

import static io.shunt.protocol.CoordinatorRouting.BUSY_LOAD;
import static io.shunt.protocol.CoordinatorRouting.CALM_LOAD;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.shunt.protocol.Assignment;
import io.shunt.protocol.CoordinatorRouting;
import io.shunt.protocol.runtime.LoopIds;
import io.shunt.protocol.wire.GroupMove;
import io.shunt.protocol.wire.LoadReport;
import io.shunt.protocol.wire.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decides from the loops' reports which replica groups move. It relieves a busy loop of whole groups, splits a group that
 * alone makes a loop busy, and undoes both once the load is far lower. See journal/decisions/home-coordinators.md.
 */
final class GroupBalancer {
    /** A move must lower the higher load of its two loops by this much. */
    private static final double MIN_GAIN = 0.08;

    /** A group stays for this long, because each move costs it the results that its home holds. */
    private static final long MIN_STAY_NANOS = SECONDS.toNanos(2);

    /** At most this share of the machines are outliers, so that an overload cannot make a load balancer remove them all. */
    private static final double MAX_OUTLIER_SHARE = 1.0 / 3;

    private final Map<String, LoopLoad> loadByLoopId = new LinkedHashMap<>();
    private final Map<Integer, Long> settledAtNanosByGroupId = new HashMap<>();
    private double medianLoad;
    private double screenDelayShare;

    double getMedianLoad() {
        return medianLoad;
    }

    double getScreenDelayShare() {
        return screenDelayShare;
    }

    void recordReport(Member loop, LoadReport report, long nowNanos) {
        loadByLoopId.computeIfAbsent(loop.getId(), _ -> new LoopLoad(loop)).recordReport(report, nowNanos);
    }

    /** Returns whether the loop is far slower than its peers. */
    boolean isOutlier(String loopId, long nowNanos) {
        LoopLoad loop = loadByLoopId.get(loopId);
        return loop != null && loop.quarantine.isRunning(nowNanos);
    }

    /** Returns the moves that should replace those of {@code assignment}. It ignores reports from before {@code sinceNanos}. */
    List<GroupMove> planMoves(Assignment assignment, long sinceNanos, long nowNanos) {
        List<LoopLoad> loops = new ArrayList<>();
        for (Member member : assignment.getLoops()) {
            LoopLoad loop = loadByLoopId.get(member.getId());
            if (loop != null && loop.getReportedAtNanos() >= sinceNanos && !member.getDraining()) {
                loops.add(loop);
            }
        }
        double[] loads = loops.stream().mapToDouble(LoopLoad::getLoad).sorted().toArray();
        medianLoad = loads.length == 0 ? 0 : loads[(loads.length - 1) / 2];
        Collection<List<LoopLoad>> machines = loops.stream()
                .collect(groupingBy(loop -> LoopIds.getNodeId(loop.member.getId()), LinkedHashMap::new, toList()))
                .values();
        screenDelayShare = computeScreenDelayShare(machines);
        if (loops.size() < 2) {
            return assignment.getMoves().getMovesList();
        }
        markOutliers(machines, nowNanos);
        List<GroupMove> moves = new Round(assignment, loops, nowNanos).planMoves();
        loops.forEach(LoopLoad::finishRound);
        return moves;
    }

    /** Returns the median over the machines. The delay of fewer, or of one, is a local fault such as a slow rack or a stall. */
    private static double computeScreenDelayShare(Collection<List<LoopLoad>> machines) {
        double[] shares = machines.stream()
                .mapToDouble(machine -> machine.stream()
                        .mapToDouble(LoopLoad::getScreenDelayShare)
                        .max()
                        .orElseThrow())
                .sorted()
                .toArray();
        int slowCount = Math.max(1, (shares.length - 1) / 2);
        return shares.length == 0 ? 0 : shares[Math.max(0, shares.length - 1 - slowCount)];
    }

    /** A machine is an outlier if all its loops are full while most loops are calm. */
    private void markOutliers(Collection<List<LoopLoad>> machines, long nowNanos) {
        long outlierCount = machines.stream()
                .filter(machine -> machine.getFirst().quarantine.isRunning(nowNanos))
                .count();
        for (List<LoopLoad> machine : machines) {
            if (medianLoad < CALM_LOAD
                    && machine.stream()
                            .noneMatch(loop -> CoordinatorRouting.hasSpareCapacity(loop.getLastingLoad())
                                    || loop.quarantine.isRunning(nowNanos))
                    && ++outlierCount <= MAX_OUTLIER_SHARE * machines.size()) {
                machine.forEach(loop -> loop.quarantine.start(nowNanos));
            }
        }
    }

    /** The decisions on one set of reports. */
    private final class Round {
        private final Assignment assignment;
        private final List<LoopLoad> loops;
        private final long nowNanos;
        private final SortedMap<Integer, List<String>> movedHomeIdsByGroupId = new TreeMap<>();
        private final Map<Integer, Double> rateByGroupId = new HashMap<>();
        private final double medianUnitLoad;

        Round(Assignment assignment, List<LoopLoad> loops, long nowNanos) {
            this.assignment = assignment;
            this.loops = loops;
            this.nowNanos = nowNanos;
            for (GroupMove move : assignment.getMoves().getMovesList()) {
                if (assignment.hasGroup(move.getGroupId())) {
                    recordHomes(move.getGroupId(), listHomeIds(move.getGroupId()));
                }
            }
            loops.forEach(loop -> loop.getRateByGroupId()
                    .forEach((groupId, rate) -> rateByGroupId.merge(groupId, (double) rate, Double::sum)));
            double[] unitLoads = loops.stream()
                    .filter(LoopLoad::isMeasured)
                    .mapToDouble(LoopLoad::getUnitLoad)
                    .filter(Double::isFinite)
                    .sorted()
                    .toArray();
            medianUnitLoad = unitLoads.length == 0 ? 0 : unitLoads[(unitLoads.length - 1) / 2];
        }

        List<GroupMove> planMoves() {
            List<LoopLoad> sources = loops.stream()
                    .filter(LoopLoad::isMeasured)
                    .sorted(Comparator.comparingDouble(LoopLoad::getLastingLoad).reversed())
                    .toList();
            boolean hasChanged = false;
            for (LoopLoad source : sources) {
                while (source.getLastingLoad() > BUSY_LOAD && relieveLoop(source)) {
                    source.relief.start(nowNanos);
                    hasChanged = true;
                }
            }
            for (int groupId : List.copyOf(movedHomeIdsByGroupId.keySet())) {
                hasChanged = hasChanged || (isSettled(groupId) && tryUndoMove(groupId));
            }
            return movedHomeIdsByGroupId.entrySet().stream()
                    .map(entry -> GroupMove.newBuilder()
                            .setGroupId(entry.getKey())
                            .addAllHomeIds(entry.getValue())
                            .build())
                    .toList();
        }

        /** Moves or splits one group of {@code source}, and returns whether one was worth it. */
        private boolean relieveLoop(LoopLoad source) {
            int bestGroupId = -1;
            LoopLoad bestTarget = null;
            double bestLoad = source.getLastingLoad() - MIN_GAIN;
            List<Integer> groupIds = listMovableGroups(source);
            for (int groupId : groupIds) {
                List<LoopLoad> targets = listTargets(groupId, source);
                if (!targets.isEmpty()) {
                    LoopLoad target = targets.getFirst();
                    double rate = source.getRate(groupId);
                    double load = Math.max(
                            source.getLastingLoad() - rate * source.getUnitLoad(),
                            target.getPeakLoad() + rate * getTargetUnitLoad(source));
                    if (load < bestLoad) {
                        bestGroupId = groupId;
                        bestTarget = target;
                        bestLoad = load;
                    }
                }
            }
            if (bestTarget == null) {
                return groupIds.stream().anyMatch(groupId -> trySplitGroup(groupId, source));
            }
            List<String> homeIds = new ArrayList<>(listHomeIds(bestGroupId));
            // A substitute takes the group from a home that has failed.
            homeIds.set(Math.max(0, homeIds.indexOf(source.member.getId())), bestTarget.member.getId());
            transferRate(source, bestTarget, source.getRate(bestGroupId));
            changeHomes(bestGroupId, homeIds);
            return true;
        }

        /** Returns the settled groups of which {@code loop} gets more than some hedges. */
        private List<Integer> listMovableGroups(LoopLoad loop) {
            return loop.getRateByGroupId().keySet().stream()
                    .filter(groupId -> assignment.hasGroup(groupId)
                            && isSettled(groupId)
                            && 2 * loop.getRate(groupId) * listHomeIds(groupId).size()
                                    > rateByGroupId.getOrDefault(groupId, 0.0))
                    .sorted()
                    .toList();
        }

        /** Adds the fewest homes that relieve {@code source}, if the group alone would make one loop busy. */
        private boolean trySplitGroup(int groupId, LoopLoad source) {
            List<String> homeIds = new ArrayList<>(listHomeIds(groupId));
            double rate = source.getRate(groupId);
            double groupLoad = rate * homeIds.size() * getTargetUnitLoad(source);
            if (groupLoad < BUSY_LOAD - MIN_GAIN) {
                return false;
            }
            if (!homeIds.contains(source.member.getId())) {
                homeIds.set(0, source.member.getId());
            }
            int previousCount = homeIds.size();
            List<LoopLoad> targets = listTargets(groupId, source);
            for (int index = 0; index < targets.size(); index++) {
                homeIds.add(targets.get(index).member.getId());
                double sliceLoad = groupLoad / homeIds.size();
                double relievedLoad = rate * source.getUnitLoad() * (index + 1) / (previousCount + index + 1);
                if (relievedLoad >= MIN_GAIN
                        && targets.get(index).getPeakLoad() + sliceLoad < source.getLastingLoad() - MIN_GAIN) {
                    source.addLoad(-relievedLoad);
                    targets.subList(0, index + 1).forEach(target -> target.addLoad(sliceLoad));
                    changeHomes(groupId, homeIds);
                    return true;
                }
            }
            return false;
        }

        /** Removes the last home of a split group, or returns a whole group to its default home. */
        private boolean tryUndoMove(int groupId) {
            List<String> homeIds = listHomeIds(groupId);
            List<String> newHomeIds = homeIds.size() > 1
                    ? homeIds.subList(0, homeIds.size() - 1)
                    : List.of(assignment.getDefaultHome(groupId).getId());
            List<LoopLoad> targets = loops.stream()
                    .filter(loop -> newHomeIds.contains(loop.member.getId()))
                    .toList();
            double rate = rateByGroupId.getOrDefault(groupId, 0.0) / newHomeIds.size();
            LoopLoad source = loadByLoopId.get(homeIds.getLast());
            double unitLoad = source == null ? medianUnitLoad : getTargetUnitLoad(source);
            if (targets.size() < newHomeIds.size()
                    || (loops.contains(source) && !requireNonNull(source).isMeasured())
                    || !targets.stream()
                            .allMatch(target -> canTakeGroup(target)
                                    && target.getPeakLoad() + (rate - target.getRate(groupId)) * unitLoad
                                            < CALM_LOAD)) {
                return false;
            }
            targets.forEach(target -> target.addLoad((rate - target.getRate(groupId)) * unitLoad));
            changeHomes(groupId, newHomeIds);
            return true;
        }

        /** Returns the loops that can take the group, least loaded first. */
        private List<LoopLoad> listTargets(int groupId, LoopLoad source) {
            List<String> homeIds = listHomeIds(groupId);
            return loops.stream()
                    .filter(loop ->
                            !loop.equals(source) && canTakeGroup(loop) && !homeIds.contains(loop.member.getId()))
                    .sorted(Comparator.comparingDouble(LoopLoad::getPeakLoad))
                    .toList();
        }

        private boolean canTakeGroup(LoopLoad loop) {
            return loop.isMeasured()
                    && !loop.isUnavailable()
                    && !loop.relief.isRunning(nowNanos)
                    && !loop.quarantine.isRunning(nowNanos);
        }

        /** The requests of a slow loop cost less on a typical one. */
        private double getTargetUnitLoad(LoopLoad source) {
            return Math.min(source.getUnitLoad(), 2 * medianUnitLoad);
        }

        private void transferRate(LoopLoad source, LoopLoad target, double rate) {
            source.addLoad(-rate * source.getUnitLoad());
            target.addLoad(rate * getTargetUnitLoad(source));
        }

        private boolean isSettled(int groupId) {
            return nowNanos >= settledAtNanosByGroupId.getOrDefault(groupId, 0L);
        }

        private List<String> listHomeIds(int groupId) {
            return assignment.listHomes(groupId).stream().map(Member::getId).toList();
        }

        private void changeHomes(int groupId, List<String> homeIds) {
            settledAtNanosByGroupId.put(groupId, nowNanos + MIN_STAY_NANOS);
            recordHomes(groupId, homeIds);
        }

        private void recordHomes(int groupId, List<String> homeIds) {
            if (homeIds.equals(List.of(assignment.getDefaultHome(groupId).getId()))) {
                movedHomeIdsByGroupId.remove(groupId);
            } else {
                movedHomeIdsByGroupId.put(groupId, homeIds);
            }
        }
    }
}
