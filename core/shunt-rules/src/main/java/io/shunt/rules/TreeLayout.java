package io.shunt.rules;

import java.util.Arrays;

/**
 * Chooses the conditions of each rule on which a {@link CandidateTree} discriminates. Below the root, a rule is repeated
 * for each combination of its lists' items, so the rules share a budget that keeps the tree about as small as they are.
 * A rule that does not fit is a candidate more often, which changes no verdict.
 */
final class TreeLayout {
    private static final int MAX_COPIES_PER_ITEM = 8;

    // The budget for the nodes below the root, in elements of the tree's array.
    private static final int MIN_BUDGET = 1 << 16;
    private static final int BUDGET_PER_RULE = 64;
    private static final int BUDGET_PER_KEY = 2;
    private static final int MAX_BUDGET = 1 << 24;

    /** Each inner node reads all keys of its rules. Charging for that bounds the time of a build. */
    private static final int READ_KEYS_PER_ELEMENT = 32;

    private static final int IS_LISTED = 1 << Terms.KIND_COUNT;

    private final RuleStore rules;

    /** A leaf has a rule's range entry, and its share of the inner entries and of a header. */
    private final int leafCost;

    private final int cost;
    private final byte[] kindMasks;
    private final int[] keyCounts = new int[Terms.KIND_COUNT];

    TreeLayout(RuleStore rules, int dimensionCount, Runnable checkpoint) {
        this.rules = rules;
        leafCost = 2 * (1 + dimensionCount);
        kindMasks = new byte[rules.size()];
        long budget = Math.min(
                MAX_BUDGET,
                MIN_BUDGET
                        + (long) BUDGET_PER_RULE * rules.size()
                        + (long) BUDGET_PER_KEY * rules.getKeyStart(rules.size()));
        long totalCost = Long.MAX_VALUE;
        // The most costly rules give way first.
        for (long maxRuleCost = budget; totalCost > budget; ) {
            totalCost = 0;
            long highestCost = 0;
            for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
                checkpoint.run();
                long ruleCost = selectKinds(ordinal, maxRuleCost);
                totalCost += ruleCost;
                highestCost = Math.max(highestCost, ruleCost);
            }
            maxRuleCost = highestCost / 2;
        }
        for (byte kindMask : kindMasks) {
            totalCost += kindMask == 0 ? leafCost : 0;
        }
        cost = Math.toIntExact(totalCost);
    }

    /** Returns about the most elements that the rules which are not only listed take, besides the root's table. */
    int getCost() {
        return cost;
    }

    /** Returns a bit for each kind on which the tree discriminates a rule. */
    int getKindMask(int ordinal) {
        return kindMasks[ordinal] & (IS_LISTED - 1);
    }

    /** Returns whether the children of the root only list a rule, without its bounds or further keys. */
    boolean isListed(int ordinal) {
        return (kindMasks[ordinal] & IS_LISTED) != 0;
    }

    /** Selects the most selective kinds that cost at most {@code maxCost}, and returns their cost. */
    private long selectKinds(int ordinal, long maxCost) {
        Arrays.fill(keyCounts, 0);
        for (int index = rules.getKeyStart(ordinal); index < rules.getKeyEnd(ordinal); index++) {
            keyCounts[Terms.getKind(rules.getKey(index))]++;
        }
        long keyCount = (long) rules.getKeyEnd(ordinal) - rules.getKeyStart(ordinal);
        long copyCount = 1;
        long innerCost = 0;
        int kindMask = 0;
        for (int kind = 0; kind < Terms.KIND_COUNT; kind++) {
            long newCopyCount = copyCount * keyCounts[kind];
            long newInnerCost = kindMask == 0
                    ? 0
                    : innerCost
                            + copyCount * (CandidateTree.HEADER_SIZE / 2 + keyCount / READ_KEYS_PER_ELEMENT)
                            + newCopyCount * 2 * CandidateTree.SLOT_SIZE;
            boolean fits = newInnerCost + newCopyCount * leafCost <= maxCost;
            if (newCopyCount > 0 && kindMask == 0 && !fits) {
                kindMasks[ordinal] = (byte) (IS_LISTED | 1 << kind);
                return 0;
            }
            if (newCopyCount > 0 && newCopyCount <= MAX_COPIES_PER_ITEM * keyCount && fits) {
                copyCount = newCopyCount;
                innerCost = newInnerCost;
                kindMask |= 1 << kind;
            }
        }
        kindMasks[ordinal] = (byte) kindMask;
        return kindMask == 0 ? 0 : innerCost + copyCount * leafCost;
    }
}
