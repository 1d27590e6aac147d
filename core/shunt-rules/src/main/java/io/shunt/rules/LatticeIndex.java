package io.shunt.rules;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Selects the phrases that a {@link Lattice} may match, by the first letters of their first token after any initial. It is an
 * implicit trie: a sorted array whose entries are a flag for an editable token, the codes of those letters, and the phrase's index. Thread-safe.
 */
final class LatticeIndex {
    private static final int PREFIX_LENGTH = 6;
    private static final int CODE_BITS = 6;
    private static final int INDEX_BITS = Long.SIZE - 1 - PREFIX_LENGTH * CODE_BITS;

    /** The code after a token's last letter. */
    private static final int END_CODE = 0;

    private static final int LETTER_COUNT = 26;

    /** All other characters share the remaining codes. */
    private static final int SHARED_CODE_COUNT = (1 << CODE_BITS) - 1 - LETTER_COUNT;

    /** The labels of the shared codes are characters for private use, which no folded text has. */
    private static final char FIRST_SHARED_LABEL = '\uE000';

    private final long[] entries;

    /** The flag is the sign, so the entries with an editable token come first. */
    private final int editableCount;

    /** Takes over {@code entries}, which are results of {@link #createEntry}. */
    LatticeIndex(long[] entries) {
        Arrays.sort(entries);
        this.entries = entries;
        editableCount = findFirstEntry(0, entries.length, 0);
    }

    /** The marked phrase is a range of {@code phrases}. */
    static long createEntry(int phraseIndex, CharSequence phrases, int markerStart, int end) {
        int start = markerStart;
        while (NormalizedText.isGap(phrases.charAt(start))) {
            start++;
        }
        NameScope scope = NameScope.of(phrases.charAt(markerStart));
        // An initial selects little. The word after its hard gap starts at a token of the lattice too.
        if (!scope.hasOwnKey() && start + 2 < end && phrases.charAt(start + 1) == NormalizedText.HARD_GAP) {
            start += 2;
        }
        long prefix = 0;
        int length = 0;
        for (;
                length < PREFIX_LENGTH && start + length < end && !NormalizedText.isGap(phrases.charAt(start + length));
                length++) {
            prefix |= (long) getCode(phrases.charAt(start + length)) << getShift(length);
        }
        boolean isEditable = length >= scope.getMinEditedLength();
        return (isEditable ? Long.MIN_VALUE : 0) | prefix | phraseIndex;
    }

    /** Returns the label that {@code letter} has in this index, and that {@link LatticeGraph} gives its edges too. */
    static char getLabel(char letter) {
        return decodeLabel(getCode(letter));
    }

    private static int getCode(char letter) {
        return letter >= 'a' && letter <= 'z' ? 1 + letter - 'a' : 1 + LETTER_COUNT + letter % SHARED_CODE_COUNT;
    }

    private static char decodeLabel(int code) {
        return (char) (code <= LETTER_COUNT ? 'a' + code - 1 : FIRST_SHARED_LABEL + code - 1 - LETTER_COUNT);
    }

    private static int getShift(int depth) {
        return INDEX_BITS + (PREFIX_LENGTH - 1 - depth) * CODE_BITS;
    }

    /** Returns the indexes of a superset of the phrases that {@code lattice} matches. */
    BitSet findCandidates(Lattice lattice) {
        var search = new Search(lattice);
        search.visitRange(0, editableCount, 0, lattice.getStart(), /* mayEdit= */ true);
        search.visitRange(editableCount, entries.length, 0, lattice.getStart(), /* mayEdit= */ false);
        var phraseIndexes = new BitSet();
        search.selectedEntries.stream()
                .forEach(entry -> phraseIndexes.set((int) (entries[entry] & ((1 << INDEX_BITS) - 1))));
        return phraseIndexes;
    }

    private int getCodeAt(int entry, int depth) {
        return depth == PREFIX_LENGTH ? END_CODE : (int) (entries[entry] >>> getShift(depth)) & ((1 << CODE_BITS) - 1);
    }

    /** Returns the end of the entries from {@code start} that have its first {@code depth + 1} codes. */
    private int findChildEnd(int start, int end, int depth) {
        long lastEntry = entries[start] | ((1L << getShift(depth)) - 1);
        return entries[end - 1] <= lastEntry ? end : findFirstEntry(start, end, lastEntry + 1);
    }

    private int findFirstEntry(int start, int end, long minEntry) {
        int index = Arrays.binarySearch(entries, start, end, minEntry);
        return index < 0 ? ~index : index;
    }

    private final class Search {
        final BitSet selectedEntries = new BitSet();
        private final Lattice lattice;

        Search(Lattice lattice) {
            this.lattice = lattice;
        }

        /** The entries of the range share their first {@code depth} codes, which lead to {@code state}. */
        void visitRange(int start, int end, int depth, Lattice.State state, boolean mayEdit) {
            if (state.isDead()) {
                return;
            }
            if (depth == PREFIX_LENGTH) {
                selectedEntries.set(start, end);
                return;
            }
            lattice.reportSteps();
            for (int child = start, childEnd; child < end; child = childEnd) {
                childEnd = findChildEnd(child, end, depth);
                if (getCodeAt(child, depth) == END_CODE) {
                    selectedEntries.set(child, childEnd);
                    continue;
                }
                char label = decodeLabel(getCodeAt(child, depth));
                visitRange(child, childEnd, depth + 1, lattice.getSuccessor(state, label), mayEdit);
                if (mayEdit) {
                    visitEdits(child, childEnd, depth + 1, state, label);
                }
            }
        }

        /** Tries a deletion, a replacement, an insertion and a transposition at the last of the range's shared codes. */
        private void visitEdits(int start, int end, int depth, Lattice.State state, char label) {
            Lattice.State afterAnyLetter = lattice.getSuccessor(state, LatticeGraph.ANY_LETTER);
            visitRange(start, end, depth, state, /* mayEdit= */ false);
            visitRange(start, end, depth, afterAnyLetter, /* mayEdit= */ false);
            visitRange(start, end, depth, lattice.getSuccessor(afterAnyLetter, label), /* mayEdit= */ false);
            for (int child = start, childEnd; depth < PREFIX_LENGTH && child < end; child = childEnd) {
                childEnd = findChildEnd(child, end, depth);
                if (getCodeAt(child, depth) != END_CODE) {
                    Lattice.State afterNext = lattice.getSuccessor(state, decodeLabel(getCodeAt(child, depth)));
                    visitRange(
                            child, childEnd, depth + 1, lattice.getSuccessor(afterNext, label), /* mayEdit= */ false);
                }
            }
        }
    }
}
