package io.shunt.rules;

import static io.shunt.rules.LatticeGraph.ANY_LETTER;
import static io.shunt.rules.LatticeGraph.GAP;

import io.shunt.protocol.StepCounter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches all combinations of some {@link Alternatives} without listing them, as "Lattices" in
 * docs/matching-specification.md defines. It builds the deterministic states of a {@link LatticeGraph} on demand, so phrases
 * with a common prefix share their work. Not thread-safe.
 */
final class Lattice {
    /** Bounds the memory for one field. Past it, the states are discarded, and built again on demand. */
    private static final int MAX_CACHED_BYTES = 8 << 20;

    private static final int STATE_OVERHEAD_BYTES = 256;
    private static final int STEPS_PER_STATE = 16;
    private static final int STEPS_PER_PHRASE = 8;
    private static final int STEPS_PER_REPORT = 1_024;

    /** Leads to the union of a state and {@link #start}. */
    private static final char RESTART = '@';

    /** A state finds the successors of these labels in an array. */
    private static final String COMMON_LABELS = "abcdefghijklmnopqrstuvwxyz" + GAP + ANY_LETTER + RESTART;

    static final class State {
        final long[] nodes;
        final @Nullable State[] commonSuccessors = new State[COMMON_LABELS.length()];

        @Nullable
        Map<Character, State> otherSuccessors;

        State(long[] nodes) {
            this.nodes = nodes;
        }

        void clearSuccessors() {
            Arrays.fill(commonSuccessors, null);
            otherSuccessors = null;
        }

        boolean isDead() {
            return nodes.length == 0;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof State state && Arrays.equals(nodes, state.nodes);
        }

        @Override
        public int hashCode() {
            long hash = 0;
            for (long word : nodes) {
                hash = Long.rotateLeft((hash + word) * 0x9E3779B97F4A7C15L, 29);
            }
            return Terms.mix(hash);
        }
    }

    /** The phrases of each store that match, by their index. */
    final Map<RuleStore, BitSet> matchesByStore = new HashMap<>();

    private final LatticeGraph graph;
    private final StepCounter steps;
    private final boolean isUnordered;

    private final Map<State, State> statesByNodes = new HashMap<>();

    /** The nodes at which a token can start. */
    private final State start;

    /** For each ASCII label, its index in {@link State#commonSuccessors} or -1. Equivalent labels share one. */
    private final int[] slotByLabel = new int[0x80];

    private int cachedBytes;
    private int unreportedStepCount;

    /**
     * @param kind that of the phrases
     * @param mayBeCut whether the patterns can match a {@link NameScope#TRUNCATED} phrase
     *
     */
    Lattice(List<Alternatives> patterns, int kind, boolean mayBeCut, StepCounter steps) {
        this.steps = steps;
        graph = new LatticeGraph(patterns, mayBeCut, steps);
        isUnordered = kind == Terms.PARTY && graph.hasComma();

        start = new State(graph.followEdges(graph.listAllNodes(), GAP));
        Arrays.fill(slotByLabel, -1);
        for (int index = 0; index < COMMON_LABELS.length(); index++) {
            char label = COMMON_LABELS.charAt(index);
            int slot = label == RESTART ? index : 0;
            while (slot < index && !graph.areEquivalent(label, COMMON_LABELS.charAt(slot))) {
                slot++;
            }
            slotByLabel[label] = slot;
        }
    }

    State getStart() {
        return start;
    }

    /** Passes the steps so far to the counter, and limits the cached states. */
    void reportSteps() {
        if (unreportedStepCount < STEPS_PER_REPORT) {
            return;
        }
        steps.addSteps(unreportedStepCount);
        unreportedStepCount = 0;
        if (cachedBytes > MAX_CACHED_BYTES) {
            statesByNodes.keySet().forEach(State::clearSuccessors);
            statesByNodes.clear();
            start.clearSuccessors();
            cachedBytes = 0;
        }
    }

    /** Returns whether the marked phrase in a range of {@code phrases} may match a combination. */
    boolean matches(CharSequence phrases, int markerStart, int end) {
        unreportedStepCount += STEPS_PER_PHRASE;
        reportSteps();
        NameScope scope = NameScope.of(phrases.charAt(markerStart));
        return switch (scope) {
            case TOKENS -> hasRest(start, phrases, markerStart, end, isUnordered);
            case WHOLE_NAME -> hasRest(start, phrases, markerStart + 1, end, isUnordered);
            case UNSPACED -> hasRest(start, phrases, markerStart + 2, end, /* mayRestart= */ false);
            case SPLIT, WIDELY_SPLIT -> hasRest(start, phrases, markerStart + 1, end, /* mayRestart= */ true);
            case TRUNCATED -> hasTruncated(phrases, markerStart + 1, end);
            case EDITED, EDITED_SHORT_WORD ->
                !NameScope.isCopy(phrases, markerStart)
                        && hasEdited(phrases.subSequence(markerStart + 2, end).toString(), scope.getMinEditedLength());
        };
    }

    /** Returns whether a range of {@code phrases} leads from {@code firstState} to the end of a token. */
    private boolean hasRest(State firstState, CharSequence phrases, int restStart, int end, boolean mayRestart) {
        State state = firstState;
        for (int index = restStart; index < end && !state.isDead(); index++) {
            state = consumeCharacter(state, phrases.charAt(index), mayRestart);
        }
        return isTokenEnd(state);
    }

    private boolean hasTruncated(CharSequence phrases, int phraseStart, int end) {
        State state = start;
        for (int index = phraseStart, letterCount = 0; index < end && !state.isDead(); index++) {
            state = consumeCharacter(state, phrases.charAt(index), /* mayRestart= */ false);
            letterCount += NormalizedText.isGap(phrases.charAt(index)) ? 0 : 1;
            if (letterCount >= NameScope.MIN_TRUNCATED_LETTER_COUNT && graph.hasCutNode(state.nodes)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasEdited(String phrase, int minWordLength) {
        State state = start;
        int wordEnd = -1;
        boolean isEditable = false;
        for (int index = 0; !state.isDead(); index++) {
            if (index > wordEnd) {
                wordEnd = NameEdits.findWordEnd(phrase, index);
                isEditable = NameEdits.isEditable(phrase, index, wordEnd, minWordLength);
            }
            if (isEditable && hasEditAt(state, phrase, index, wordEnd)) {
                return true;
            }
            if (index == phrase.length()) {
                break;
            }
            state = consumeCharacter(state, phrase.charAt(index), isUnordered);
        }
        return false;
    }

    /** Tries an insertion, a replacement, a deletion and a transposition. */
    private boolean hasEditAt(State state, String phrase, int index, int wordEnd) {
        int end = phrase.length();
        State afterAnyLetter = getSuccessor(state, ANY_LETTER);
        return hasRest(afterAnyLetter, phrase, index, end, isUnordered)
                || (index < wordEnd
                        && (hasRest(afterAnyLetter, phrase, index + 1, end, isUnordered)
                                || hasRest(state, phrase, index + 1, end, isUnordered)))
                || (index + 1 < wordEnd
                        && hasRest(
                                getSuccessor(getSuccessor(state, phrase.charAt(index + 1)), phrase.charAt(index)),
                                phrase,
                                index + 2,
                                end,
                                isUnordered));
    }

    private State consumeCharacter(State state, char character, boolean mayRestart) {
        if (!NormalizedText.isGap(character)) {
            return getSuccessor(state, character);
        }
        State next = character == NormalizedText.HARD_GAP ? getSuccessor(state, GAP) : state;
        return mayRestart && isTokenEnd(state) ? getSuccessor(next, RESTART) : next;
    }

    private boolean isTokenEnd(State state) {
        return !state.isDead() && !getSuccessor(state, GAP).isDead();
    }

    State getSuccessor(State state, char label) {
        unreportedStepCount++;
        int slot = label < slotByLabel.length ? slotByLabel[label] : -1;
        if (slot < 0) {
            if (state.otherSuccessors == null) {
                state.otherSuccessors = new HashMap<>();
            }
            return state.otherSuccessors.computeIfAbsent(label, _ -> computeSuccessor(state, label));
        }
        State successor = state.commonSuccessors[slot];
        if (successor == null) {
            successor = computeSuccessor(state, label);
            state.commonSuccessors[slot] = successor;
        }
        return successor;
    }

    private State computeSuccessor(State state, char label) {
        if (state.isDead()) {
            return state;
        }
        long[] nodes =
                label == RESTART ? graph.uniteNodes(state.nodes, start.nodes) : graph.followEdges(state.nodes, label);
        int stateBytes = STATE_OVERHEAD_BYTES + Long.BYTES * nodes.length;
        unreportedStepCount += STEPS_PER_STATE + (state.nodes.length + nodes.length) / 2;
        return statesByNodes.computeIfAbsent(new State(nodes), newState -> {
            cachedBytes += stateBytes;
            return newState;
        });
    }
}
