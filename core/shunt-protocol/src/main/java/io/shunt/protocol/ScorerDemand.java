package io.shunt.protocol;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The {@code on_demand} scorers that one row needs under one rule version. It needs a scorer if an enforcing rule tests that
 * score, and the row meets the rule's other conditions. The rules are counted, so that a delta can update the demand.
 *
 * @param ruleCounts for each of {@code scorers}, and positive
 */
public record ScorerDemand(ScorerSet scorers, List<Integer> ruleCounts) {
    public static final ScorerDemand NONE = new ScorerDemand(ScorerSet.NONE, List.of());

    /** Returns this demand with {@code change} added to the rule count of one scorer. */
    public ScorerDemand addRules(int scorerIndex, int change) {
        SortedMap<Integer, Integer> countByScorer = new TreeMap<>(Map.of(scorerIndex, change));
        for (int position = 0; position < scorers.size(); position++) {
            countByScorer.merge(scorers.get(position), ruleCounts.get(position), Integer::sum);
        }
        countByScorer.remove(scorerIndex, 0);
        return new ScorerDemand(
                new ScorerSet(List.copyOf(countByScorer.keySet())), List.copyOf(countByScorer.values()));
    }

    /**
     * Returns {@code scores} with the lowest value for each of {@code onDemandScorers} that the row does not need. A shadow rule
     * then matches alike, whether or not a plan has computed that score.
     */
    public int[] maskScores(int[] scores, ScorerSet onDemandScorers) {
        return onDemandScorers.minus(scorers).maskScores(scores);
    }
}
