package io.shunt.rules;

import java.util.BitSet;

/** A static index over rules, by their conditions and by id. */
final class Segment {
    private static final int STEPS_PER_CANDIDATE = 4;

    final RuleStore rules;
    private final CandidateTree tree;

    /** An open-addressing table of ordinals plus 1. */
    private final int[] idSlots;

    /** Throws {@link io.shunt.api.ShuntException} if an id is repeated. */
    Segment(RuleStore rules, int dimensionCount, Runnable checkpoint) {
        this.rules = rules;
        idSlots = new int[4 * Integer.highestOneBit(rules.size() + 1)];
        for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
            checkpoint.run();
            addId(ordinal);
        }
        tree = CandidateTreeBuilder.build(rules, dimensionCount, checkpoint);
    }

    long getHeapBytes() {
        return rules.getHeapBytes() + tree.getHeapBytes() + (long) Integer.BYTES * idSlots.length;
    }

    private void addId(int ordinal) {
        int hash = rules.getIdHash(ordinal);
        int slot = hash & (idSlots.length - 1);
        for (; idSlots[slot] != 0; slot = (slot + 1) & (idSlots.length - 1)) {
            if (rules.getIdHash(idSlots[slot] - 1) == hash
                    && rules.getId(idSlots[slot] - 1).equals(rules.getId(ordinal))) {
                throw RuleField.ID.createError(rules.getId(ordinal), "is a duplicate");
            }
        }
        idSlots[slot] = ordinal + 1;
    }

    /** Sets the ordinal of the rule with {@code id} and its {@code hash}, if there is one, in {@code ordinals}. */
    void markRule(String id, int hash, BitSet ordinals) {
        int ordinal = findOrdinal(id, hash);
        if (ordinal >= 0) {
            ordinals.set(ordinal);
        }
    }

    /** Returns -1 if no rule has {@code id}. */
    int findOrdinal(String id, int hash) {
        for (int slot = hash & (idSlots.length - 1); idSlots[slot] != 0; slot = (slot + 1) & (idSlots.length - 1)) {
            if (rules.getIdHash(idSlots[slot] - 1) == hash
                    && rules.getId(idSlots[slot] - 1).equals(id)) {
                return idSlots[slot] - 1;
            }
        }
        return -1;
    }

    /** Appends to {@code target} the rules that are not in {@code excludedOrdinals}. */
    void copyRules(BitSet excludedOrdinals, RuleStore target, Runnable checkpoint) {
        for (int ordinal = 0; ordinal < rules.size(); ordinal++) {
            if (!excludedOrdinals.get(ordinal)) {
                checkpoint.run();
                target.addCopy(rules, ordinal);
            }
        }
    }

    /** Returns the distinct ordinals of a superset of the matching rules. The next call with {@code scan} reuses the list. */
    IntList findCandidates(ScanFeatures scan) {
        IntList ordinals = scan.candidateOrdinals;
        ordinals.clear();
        tree.collectCandidates(scan, ordinals);
        for (FieldText field : scan.texts) {
            Lattice lattice = field.findLattice();
            if (lattice != null) {
                rules.collectLatticeMatches(lattice, field, ordinals);
            }
        }
        scan.steps.addSteps(STEPS_PER_CANDIDATE * ordinals.size());
        ordinals.sortAndDeduplicate();
        return ordinals;
    }
}
