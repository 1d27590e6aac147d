package io.shunt.workload.generator;

import io.shunt.api.Action;
import io.shunt.api.Conditions;
import io.shunt.api.Rule;
import io.shunt.api.RuleChange;
import io.shunt.workload.Range;
import io.shunt.workload.Workload;
import io.shunt.workload.Workload.ExtraChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Every rule change of a run, in order. The first one creates the catalog before warm-up.
 *
 * <p>A change revises catalog rules, and flips hot keys: it adds or deletes a rule on one of the 100 busiest shippers,
 * which makes a verdict from the wrong version visible. It prefers shippers that fit within the hit rate, and {@link
 * ScanGenerator} subtracts their share from its other hits.
 */
public final class RuleChangePlan {
    private static final int HOT_KEY_COUNT = 100;

    /** A change, and the time before which it is not sent. */
    public record ScheduledChange(long atNanos, RuleChange change) {}

    private record HotRule(String id, int epoch, int rank) {}

    private final Workload workload;
    private final Zipf keyRanks;
    private final RuleGenerator generator;
    private final RandomGenerator random;
    private final List<ScheduledChange> changes = new ArrayList<>();
    private final TreeMap<Long, Double> flaggedShareByTime = new TreeMap<>();
    private final Map<Integer, Integer> revisionByIndex = new HashMap<>();
    private final Deque<HotRule> hotRules = new ArrayDeque<>();
    private final TreeMap<Long, List<Runnable>> stepsByTime = new TreeMap<>();

    public RuleChangePlan(Workload workload) {
        this.workload = workload;
        keyRanks = ScanGenerator.createKeyRanks(workload);
        generator = new RuleGenerator(workload.seed(), workload.rules().shadowShare());
        random = workload.createRandom("rule changes", 0);
        Workload.Rules rules = workload.rules();
        IntStream.range(0, rules.count()).forEach(index -> revisionByIndex.put(index, 0));
        List<Rule> firstRules = new ArrayList<>(generator.createRules(rules.count()));
        if (workload.cost().secondScorer() != null) {
            firstRules.add(RuleGenerator.SECOND_SCORER_RULE);
        }
        addChange(-workload.warmupNanos(), firstRules, List.of());

        Range period = rules.changeEveryNanos();
        if (period != null) {
            for (long time = period.drawLong(random);
                    time < workload.durationNanos();
                    time += period.drawLong(random)) {
                long atNanos = time;
                addStep(atNanos, () -> addPeriodicChange(atNanos));
            }
        }
        rules.extraChanges().forEach(extra -> addStep(extra.atNanos(), () -> addExtraChange(extra)));
        workload.scans().reshuffleAtNanos().forEach(atNanos -> addStep(atNanos, () -> {}));
        while (!stepsByTime.isEmpty()) {
            Map.Entry<Long, List<Runnable>> steps = stepsByTime.pollFirstEntry();
            steps.getValue().forEach(Runnable::run);
            flaggedShareByTime.put(
                    steps.getKey(), sumFlaggedShare(workload.scans().getEpoch(steps.getKey())));
        }
    }

    public List<ScheduledChange> getChanges() {
        return Collections.unmodifiableList(changes);
    }

    /** Returns the share of scans at {@code timeNanos} whose shipper a hot-key rule names. */
    double getFlaggedShare(long timeNanos) {
        Map.Entry<Long, Double> entry = flaggedShareByTime.floorEntry(timeNanos);
        return entry == null ? 0 : entry.getValue();
    }

    private void addStep(long atNanos, Runnable step) {
        if (atNanos < workload.durationNanos()) {
            stepsByTime.computeIfAbsent(atNanos, _ -> new ArrayList<>()).add(step);
        }
    }

    private void addPeriodicChange(long atNanos) {
        int epoch = workload.scans().getEpoch(atNanos);
        int ruleCount = workload.rules().rulesPerChange().drawCount(random);
        if (ruleCount == 0) {
            return;
        }
        int flipCount = Math.min(
                HOT_KEY_COUNT,
                Range.of(ruleCount * workload.rules().hotKeyShare()).drawCount(random));
        List<Integer> clearRanks =
                new ArrayList<>(IntStream.range(0, HOT_KEY_COUNT).boxed().toList());
        hotRules.stream()
                .filter(rule -> rule.epoch() == epoch)
                .forEach(rule -> clearRanks.remove((Object) rule.rank()));

        // With this many deletions, the number of flagged keys converges to half of flipCount.
        int deleteCount = Math.max((hotRules.size() + flipCount) / 3, flipCount - clearRanks.size());
        List<String> delete = new ArrayList<>();
        while (delete.size() < Math.min(deleteCount, flipCount) && !hotRules.isEmpty()) {
            delete.add(hotRules.removeFirst().id());
        }
        List<Rule> upsert = new ArrayList<>();
        for (int remainingCount = flipCount - delete.size(); remainingCount > 0; remainingCount--) {
            double maxShare = (workload.rules().hitRate() - sumFlaggedShare(epoch)) / remainingCount;
            int fittingCount = (int) clearRanks.stream()
                    .filter(rank -> keyRanks.getShare(rank) <= maxShare)
                    .count();
            int rank = clearRanks.remove(/* index */ clearRanks.size() - 1 - random.nextInt(Math.max(1, fittingCount)));
            upsert.add(addHotRule(epoch, rank));
        }
        drawIndexes(ruleCount - flipCount).forEach(index -> upsert.add(reviseRule(index)));
        addChange(atNanos, upsert, delete);
    }

    private Rule addHotRule(int epoch, int rank) {
        String id = "hot-" + changes.size() + "-" + rank;
        hotRules.add(new HotRule(id, epoch, rank));
        String name = Vocabulary.getShipperName(ScanGenerator.getKey(epoch, rank));
        return new Rule(
                id,
                random.nextBoolean() ? Action.BLOCK : Action.INSPECT,
                "",
                Conditions.builder().party(name.toUpperCase(Locale.ROOT)).build());
    }

    private void addExtraChange(ExtraChange extra) {
        List<Integer> indexes = drawIndexes(extra.ruleCount());
        Map<Integer, Integer> oldRevisions = new HashMap<>(revisionByIndex);
        addChange(extra.atNanos(), indexes.stream().map(this::reviseRule).toList(), List.of());
        long revertNanos = extra.atNanos() + extra.revertAfterNanos();
        addStep(revertNanos, () -> {
            List<Rule> upsert = new ArrayList<>();
            List<String> delete = new ArrayList<>();
            for (int index : indexes) {
                Integer revision = oldRevisions.get(index);
                if (revision != null) {
                    revisionByIndex.put(index, revision);
                    upsert.add(generator.createRule(index, revision));
                } else if (revisionByIndex.remove(index) != null) {
                    delete.add(generator.createRule(index, 0).id());
                }
            }
            addChange(revertNanos, upsert, delete);
        });
    }

    /** Draws distinct rule indexes. Those past the catalog's size stand for new rules. */
    private List<Integer> drawIndexes(int count) {
        int bound = Math.max(count, workload.rules().count());
        return random.ints(0, bound).distinct().limit(count).boxed().toList();
    }

    private Rule reviseRule(int index) {
        return generator.createRule(index, revisionByIndex.merge(index, 1, Integer::sum));
    }

    private double sumFlaggedShare(int epoch) {
        return hotRules.stream()
                .filter(rule -> rule.epoch() == epoch)
                .mapToDouble(rule -> keyRanks.getShare(rule.rank()))
                .sum();
    }

    private void addChange(long atNanos, List<Rule> upsert, List<String> delete) {
        String key = "workload-" + workload.seed() + "-" + changes.size();
        changes.add(new ScheduledChange(atNanos, new RuleChange(upsert, delete, false, "", null, key, true)));
    }
}
