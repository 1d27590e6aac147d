package io.shunt.rules;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import io.shunt.protocol.StepCounter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The nondeterministic automaton of a {@link Lattice}, whose edges are folded letters and gaps. Each edge leads to a node with a
 * higher index, so one mask and one shift follow all edges of one label and length from 64 nodes.
 *
 * <p>A node set is a {@code long[]} of pairs: the index and the bits of each word that is not zero, in ascending order. Not
 * thread-safe.
 */
final class LatticeGraph {
    // The labels that are no letter.
    static final char GAP = NormalizedText.SOFT_GAP;
    static final char ANY_LETTER = '?';

    static final long[] NO_NODES = {};

    /** The label of an edge that a path crosses without consuming a letter: a gap, or a choice without a folding. */
    private static final char NO_LETTER = 0;

    /** A label can cut a misdecoded letter, whose rest then takes up to this many positions. */
    private static final int MAX_CUT_POSITION_COUNT = 2;

    private static final int STEPS_PER_FOLDING = 16;

    /** {@code source} counts from the first node of a position. */
    private record Edge(Edges group, int source, int length) {}

    /** The edges of one list of choices, which lead from its first node to the next position's. */
    private record Position(int nodeCount, List<Edge> edges) {}

    /** The edges of one label. An entry is a word's index, a length, and the nodes of that word with an edge of that length. */
    private static final class Edges {
        final IntList wordIndexes = new IntList();
        final IntList lengths = new IntList();
        long[] sourceMasks = new long[4];

        void addEdge(int source, int length) {
            int wordIndex = source / Long.SIZE;
            int entry = wordIndexes.size() - 1;
            while (entry >= 0 && wordIndexes.get(entry) == wordIndex && lengths.get(entry) != length) {
                entry--;
            }
            if (entry < 0 || wordIndexes.get(entry) != wordIndex) {
                entry = wordIndexes.size();
                wordIndexes.add(wordIndex);
                lengths.add(length);
                sourceMasks = entry < sourceMasks.length ? sourceMasks : Arrays.copyOf(sourceMasks, 2 * entry);
            }
            sourceMasks[entry] |= 1L << source;
        }

        /** Returns the first entry from {@code start} that does not precede {@code wordIndex}. */
        int findEntry(int start, int wordIndex) {
            return start == wordIndexes.size() || wordIndexes.get(start) >= wordIndex
                    ? start
                    : wordIndexes.findLowerBound(start, wordIndexes.size(), wordIndex);
        }

        boolean hasSameEntries(Edges other) {
            return wordIndexes.size() == other.wordIndexes.size()
                    && Arrays.equals(sourceMasks, other.sourceMasks)
                    && Arrays.equals(wordIndexes.toArray(), other.wordIndexes.toArray())
                    && Arrays.equals(lengths.toArray(), other.lengths.toArray());
        }

        boolean isInWord(int entry, int wordIndex) {
            return entry < wordIndexes.size() && wordIndexes.get(entry) == wordIndex;
        }
    }

    private final StepCounter steps;
    private final Map<Character, Edges> edgesByLabel = new HashMap<>();
    private final Edges letterlessEdges = getEdges(NO_LETTER);
    private final Map<List<String>, Position> positionByChoices = new HashMap<>();

    /** The nodes at which a truncated name can end. */
    private final BitSet cutNodes = new BitSet();

    /** The words of the node set that is being built, which are otherwise zero. */
    private final long[] targetWords;

    /** A bit for each element of {@link #targetWords} that is not zero. */
    private final long[] usedWordBits;

    private final long[] resultBuffer;
    private int nodeCount;
    private boolean hasComma;

    LatticeGraph(List<Alternatives> patterns, boolean mayBeCut, StepCounter steps) {
        this.steps = steps;
        patterns.forEach(pattern -> addPattern(pattern.positions(), mayBeCut));
        targetWords = new long[nodeCount / Long.SIZE + 1];
        usedWordBits = new long[targetWords.length / Long.SIZE + 1];
        resultBuffer = new long[2 * targetWords.length];
    }

    private void addPattern(List<List<String>> positions, boolean mayBeCut) {
        List<String> gap = List.of(String.valueOf(GAP));
        addPosition(gap, /* isDelimiter= */ true);
        for (int index = 0; index < positions.size(); index++) {
            if (mayBeCut && index >= positions.size() - MAX_CUT_POSITION_COUNT) {
                cutNodes.set(nodeCount);
            }
            addPosition(positions.get(index), /* isDelimiter= */ false);
        }
        cutNodes.set(nodeCount, mayBeCut);
        addPosition(gap, /* isDelimiter= */ true);
        nodeCount++;
    }

    private void addPosition(List<String> choices, boolean isDelimiter) {
        Position position = isDelimiter
                ? createPosition(Set.copyOf(choices))
                : positionByChoices.computeIfAbsent(choices, _ -> createPosition(foldChoices(choices)));
        steps.addSteps(2 + position.edges().size());
        for (Edge edge : position.edges()) {
            edge.group().addEdge(nodeCount + edge.source(), edge.length());
        }
        nodeCount += position.nodeCount();
    }

    /** Returns each folding that a choice has in some reading and between some neighbors. */
    private static Set<String> foldChoices(List<String> choices) {
        Set<String> foldings = new LinkedHashSet<>();
        for (String choice : choices) {
            int codePoint = choice.codePointAt(0);
            if (Character.charCount(codePoint) < choice.length()) {
                foldings.add(choice);
                continue;
            }
            CharacterFolding.Folded folded = CharacterFolding.fold(codePoint);
            for (String letters : List.of(folded.plain(), folded.visual())) {
                foldings.add(CharacterFolding.isCaseless(codePoint) ? GAP + letters + GAP : letters);
            }
            if (FieldText.SUPERSCRIPT_DIGITS.contains(choice)) {
                foldings.add(String.valueOf(GAP));
            } else if (UCharacter.hasBinaryProperty(codePoint, UProperty.DASH)) {
                foldings.add(CharacterFolding.fold('ー').visual());
            }
        }
        return foldings;
    }

    /** Returns a path for each folding. Its edges are in order of source, as {@link Edges} needs them. */
    private Position createPosition(Set<String> foldings) {
        steps.addSteps(STEPS_PER_FOLDING * foldings.size());
        int target = 1;
        for (String folding : foldings) {
            target += Math.max(0, folding.length() - 1);
        }
        Set<Edge> edges = new LinkedHashSet<>();
        int nextNode = 1;
        for (String folding : foldings) {
            hasComma |= folding.indexOf(',') >= 0;
            if (folding.isEmpty()) {
                edges.add(new Edge(letterlessEdges, 0, target));
            }
            for (int index = 0, node = 0; index < folding.length(); index++) {
                int next = index == folding.length() - 1 ? target : nextNode++;
                boolean isGap = NormalizedText.isGap(folding.charAt(index));
                edges.add(new Edge(getEdges(isGap ? GAP : folding.charAt(index)), node, next - node));
                edges.add(new Edge(getEdges(isGap ? NO_LETTER : ANY_LETTER), node, next - node));
                if (!isGap) {
                    edges.add(new Edge(getEdges(LatticeIndex.getLabel(folding.charAt(index))), node, next - node));
                }
                node = next;
            }
        }
        List<Edge> sortedEdges = new ArrayList<>(edges);
        sortedEdges.sort((left, right) -> left.source() - right.source());
        return new Position(target, sortedEdges);
    }

    private Edges getEdges(char label) {
        return edgesByLabel.computeIfAbsent(label, _ -> new Edges());
    }

    boolean hasComma() {
        return hasComma;
    }

    /** Returns whether two labels have the same edges, as most choices of a lost letter do. */
    boolean areEquivalent(char label, char otherLabel) {
        Edges edges = edgesByLabel.get(label);
        Edges otherEdges = edgesByLabel.get(otherLabel);
        if (edges == null || otherEdges == null) {
            return edges == null && otherEdges == null;
        }
        return edges.hasSameEntries(otherEdges);
    }

    long[] listAllNodes() {
        for (int wordIndex = 0; wordIndex < targetWords.length; wordIndex++) {
            addTargets(wordIndex, -1);
        }
        return takeTargets(null);
    }

    boolean hasCutNode(long[] nodes) {
        for (int node = cutNodes.nextSetBit(0), pair = 0; node >= 0; node = cutNodes.nextSetBit(node + 1)) {
            while (pair < nodes.length && nodes[pair] < node / Long.SIZE) {
                pair += 2;
            }
            if (pair < nodes.length && nodes[pair] == node / Long.SIZE && (nodes[pair + 1] & 1L << node) != 0) {
                return true;
            }
        }
        return false;
    }

    long[] uniteNodes(long[] left, long[] right) {
        for (long[] nodes : List.of(left, right)) {
            for (int pair = 0; pair < nodes.length; pair += 2) {
                addTargets((int) nodes[pair], nodes[pair + 1]);
            }
        }
        return takeTargets(null);
    }

    /** Returns the nodes after one edge with {@code label}, and any number of edges without a letter. */
    long[] followEdges(long[] sources, char label) {
        Edges edges = edgesByLabel.get(label);
        if (edges == null) {
            return NO_NODES;
        }
        for (int pair = 0, entry = 0; pair < sources.length; pair += 2) {
            int wordIndex = (int) sources[pair];
            for (entry = edges.findEntry(entry, wordIndex); edges.isInWord(entry, wordIndex); entry++) {
                addShiftedTargets(wordIndex, sources[pair + 1] & edges.sourceMasks[entry], edges.lengths.get(entry));
            }
        }
        return takeTargets(letterlessEdges);
    }

    private void addShiftedTargets(int sourceWordIndex, long sources, int length) {
        int wordIndex = sourceWordIndex + length / Long.SIZE;
        addTargets(wordIndex, sources << length);
        addTargets(wordIndex + 1, sources >>> 1 >>> ~length);
    }

    private void addTargets(int wordIndex, long bits) {
        if (bits != 0) {
            targetWords[wordIndex] |= bits;
            usedWordBits[wordIndex / Long.SIZE] |= 1L << wordIndex;
        }
    }

    /** Returns the targets and all that {@code closureEdges} reach from them, and clears them. */
    private long[] takeTargets(@Nullable Edges closureEdges) {
        int size = 0;
        int entry = 0;
        for (int index = 0; index < usedWordBits.length; index++) {
            while (usedWordBits[index] != 0) {
                int wordIndex = index * Long.SIZE + Long.numberOfTrailingZeros(usedWordBits[index]);
                if (closureEdges != null) {
                    entry = closureEdges.findEntry(entry, wordIndex);
                    entry = addClosure(closureEdges, entry, wordIndex);
                }
                resultBuffer[size++] = wordIndex;
                resultBuffer[size++] = targetWords[wordIndex];
                targetWords[wordIndex] = 0;
                usedWordBits[index] &= ~(1L << wordIndex);
            }
        }
        return size == 0 ? NO_NODES : Arrays.copyOf(resultBuffer, size);
    }

    /** Follows the edges from the targets in one word until that gains no node. Returns the entry after the word's. */
    private int addClosure(Edges edges, int firstEntry, int wordIndex) {
        int entry = firstEntry;
        for (long visited = 0, sources; (sources = targetWords[wordIndex] & ~visited) != 0; visited |= sources) {
            for (entry = firstEntry; edges.isInWord(entry, wordIndex); entry++) {
                addShiftedTargets(wordIndex, sources & edges.sourceMasks[entry], edges.lengths.get(entry));
            }
        }
        return entry;
    }
}
