package io.shunt.rules;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Searches all combinations of some {@link Alternatives} without listing them, as "Lattices" in
 * docs/matching-specification.md defines. It is an automaton whose edges are folded letters and gaps. Its deterministic
 * states are built on demand, so phrases with a common prefix share their work. Not thread-safe.
 */
final class Lattice {
    /** Bounds the memory for one field. Further states are computed again at each use. */
    private static final int MAX_CACHED_STATE_COUNT = 4_096;

    /** A label can cut a misdecoded letter, whose rest then takes up to this many positions. */
    private static final int MAX_CUT_POSITION_COUNT = 2;

    // The labels that are no letter. A path crosses an edge with one of the first two without consuming a letter.
    private static final char EMPTY = 0;
    private static final char GAP = NormalizedText.SOFT_GAP;
    private static final char ANY_LETTER = '?';

    /** Leads to the union of a state and {@link #start}. */
    private static final char RESTART = '@';

    private record Edge(char label, int target) {}

    private static final class State {
        final BitSet nodes;
        final Map<Character, State> successors = new HashMap<>();

        State(BitSet nodes) {
            this.nodes = nodes;
        }
    }

    /** Each edge leads to a node with a higher index. */
    private final List<List<Edge>> edgesByNode = new ArrayList<>();

    private final BitSet cutNodes = new BitSet();
    private final Map<BitSet, State> statesByNodes = new HashMap<>();

    /** The nodes at which a token can start. */
    private final State start;

    private final boolean isName;
    private boolean hasComma;

    /** {@code kind} is that of the phrases. If {@code mayBeCut}, the patterns can match a {@link NameScope#TRUNCATED} phrase. */
    Lattice(List<Alternatives> patterns, int kind, boolean mayBeCut) {
        isName = kind == Terms.PARTY;
        patterns.forEach(pattern -> addPattern(pattern.positions(), mayBeCut));
        var allNodes = new BitSet();
        allNodes.set(0, edgesByNode.size());
        start = getSuccessor(new State(allNodes), GAP);
    }

    private void addPattern(List<List<String>> positions, boolean mayBeCut) {
        edgesByNode.add(new ArrayList<>());
        addPosition(Set.of(String.valueOf(GAP)));
        for (int index = 0; index < positions.size(); index++) {
            cutNodes.set(edgesByNode.size() - 1, mayBeCut && index >= positions.size() - MAX_CUT_POSITION_COUNT);
            addPosition(foldChoices(positions.get(index)));
        }
        cutNodes.set(edgesByNode.size() - 1, mayBeCut);
        addPosition(Set.of(String.valueOf(GAP)));
    }

    /** Returns each folding that a choice has in some reading and between some neighbors. */
    private static Set<String> foldChoices(List<String> choices) {
        Set<String> foldings = new HashSet<>();
        for (String choice : choices) {
            int codePoint = choice.codePointAt(0);
            CharacterFolding.Folded folded = CharacterFolding.fold(codePoint);
            for (String folding : List.of(folded.plain(), folded.visual())) {
                String letters = folding.repeat(choice.codePointCount(0, choice.length()));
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

    /** Adds a path for each folding, from the last node to a new last node. */
    private void addPosition(Set<String> foldings) {
        int source = edgesByNode.size() - 1;
        int target = source + 1;
        for (String folding : foldings) {
            target += Math.max(0, folding.length() - 1);
        }
        for (String folding : foldings) {
            hasComma |= folding.indexOf(',') >= 0;
            if (folding.isEmpty()) {
                edgesByNode.get(source).add(new Edge(EMPTY, target));
            }
            for (int index = 0, node = source; index < folding.length(); index++) {
                boolean isLast = index == folding.length() - 1;
                char label = NormalizedText.isGap(folding.charAt(index)) ? GAP : folding.charAt(index);
                edgesByNode.get(node).add(new Edge(label, isLast ? target : edgesByNode.size()));
                if (!isLast) {
                    node = edgesByNode.size();
                    edgesByNode.add(new ArrayList<>(1));
                }
            }
        }
        edgesByNode.add(new ArrayList<>(1));
    }

    /** Returns whether the marked phrase in a range of {@code phrases} may match a combination. */
    boolean matches(CharSequence phrases, int markerStart, int end) {
        boolean mayRestart = isName && hasComma;
        return switch (NameScope.of(phrases.charAt(markerStart))) {
            case TOKENS -> hasRest(start, phrases, markerStart, end, mayRestart);
            case WHOLE_NAME -> hasRest(start, phrases, markerStart + 1, end, mayRestart);
            case SPLIT -> hasRest(start, phrases, markerStart + 1, end, /* mayRestart= */ true);
            case TRUNCATED -> hasTruncated(phrases, markerStart + 1, end);
            // The copies of such a phrase differ only in the index of their key.
            case EDITED ->
                phrases.charAt(markerStart + 1) == 0
                        && hasEdited(phrases.subSequence(markerStart + 2, end).toString(), mayRestart);
        };
    }

    /** Returns whether a range of {@code phrases} leads from {@code firstState} to the end of a token. */
    private boolean hasRest(State firstState, CharSequence phrases, int restStart, int end, boolean mayRestart) {
        State state = firstState;
        for (int index = restStart; index < end && !state.nodes.isEmpty(); index++) {
            state = consumeCharacter(state, phrases.charAt(index), mayRestart);
        }
        return isTokenEnd(state);
    }

    private boolean hasTruncated(CharSequence phrases, int phraseStart, int end) {
        State state = start;
        for (int index = phraseStart, letterCount = 0; index < end && !state.nodes.isEmpty(); index++) {
            state = consumeCharacter(state, phrases.charAt(index), /* mayRestart= */ false);
            letterCount += NormalizedText.isGap(phrases.charAt(index)) ? 0 : 1;
            if (letterCount >= NameScope.MIN_TRUNCATED_LETTER_COUNT && state.nodes.intersects(cutNodes)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasEdited(String phrase, boolean mayRestart) {
        State state = start;
        int wordEnd = -1;
        boolean isEditable = false;
        for (int index = 0; !state.nodes.isEmpty(); index++) {
            if (index > wordEnd) {
                wordEnd = NameEdits.findWordEnd(phrase, index);
                isEditable = NameEdits.isEditable(phrase, index, wordEnd);
            }
            if (isEditable && hasEditAt(state, phrase, index, wordEnd, mayRestart)) {
                return true;
            }
            if (index == phrase.length()) {
                break;
            }
            state = consumeCharacter(state, phrase.charAt(index), mayRestart);
        }
        return false;
    }

    /** Tries an insertion, a replacement, a deletion and a transposition. */
    private boolean hasEditAt(State state, String phrase, int index, int wordEnd, boolean mayRestart) {
        int end = phrase.length();
        State afterAnyLetter = getSuccessor(state, ANY_LETTER);
        return hasRest(afterAnyLetter, phrase, index, end, mayRestart)
                || (index < wordEnd
                        && (hasRest(afterAnyLetter, phrase, index + 1, end, mayRestart)
                                || hasRest(state, phrase, index + 1, end, mayRestart)))
                || (index + 1 < wordEnd
                        && hasRest(
                                getSuccessor(getSuccessor(state, phrase.charAt(index + 1)), phrase.charAt(index)),
                                phrase,
                                index + 2,
                                end,
                                mayRestart));
    }

    private State consumeCharacter(State state, char character, boolean mayRestart) {
        if (!NormalizedText.isGap(character)) {
            return getSuccessor(state, character);
        }
        State next = character == NormalizedText.HARD_GAP ? getSuccessor(state, GAP) : state;
        return mayRestart && isTokenEnd(state) ? getSuccessor(next, RESTART) : next;
    }

    private boolean isTokenEnd(State state) {
        return !state.nodes.isEmpty() && !getSuccessor(state, GAP).nodes.isEmpty();
    }

    private State getSuccessor(State state, char label) {
        State successor = state.successors.get(label);
        if (successor != null) {
            return successor;
        }
        BitSet nodes = label == RESTART ? addStartNodes(state.nodes) : followEdges(state.nodes, label);
        successor = statesByNodes.size() < MAX_CACHED_STATE_COUNT
                ? statesByNodes.computeIfAbsent(nodes, State::new)
                : statesByNodes.get(nodes);
        if (successor == null) {
            return new State(nodes);
        }
        state.successors.put(label, successor);
        return successor;
    }

    private BitSet addStartNodes(BitSet nodes) {
        var union = (BitSet) nodes.clone();
        union.or(start.nodes);
        return union;
    }

    /** Returns the nodes after one edge with {@code label}, and any number of edges without a letter. */
    private BitSet followEdges(BitSet sources, char label) {
        var targets = new BitSet();
        for (int node = sources.nextSetBit(0); node >= 0; node = sources.nextSetBit(node + 1)) {
            for (Edge edge : edgesByNode.get(node)) {
                if (edge.label() == label || (label == ANY_LETTER && !NormalizedText.isGap(edge.label()))) {
                    targets.set(edge.target());
                }
            }
        }
        for (int node = targets.nextSetBit(0); node >= 0; node = targets.nextSetBit(node + 1)) {
            for (Edge edge : edgesByNode.get(node)) {
                if (NormalizedText.isGap(edge.label())) {
                    targets.set(edge.target());
                }
            }
        }
        return targets;
    }
}
