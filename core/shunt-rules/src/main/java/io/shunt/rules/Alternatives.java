package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;

/** A text in which some positions have several candidates. */
final class Alternatives {
    /** Bounds the characters in all combinations, whose number is exponential in the positions. */
    private static final int MAX_COMBINED_LENGTH = 8_192;

    private final List<List<String>> pieces = new ArrayList<>();

    void append(String text) {
        pieces.add(List.of(text));
    }

    void append(List<String> candidates) {
        pieces.add(candidates);
    }

    /** Returns the text with the first candidate of each position. */
    String getFirst() {
        var text = new StringBuilder();
        pieces.forEach(candidates -> text.append(candidates.getFirst()));
        return text.toString();
    }

    /** Combines the candidates of the first positions, as many as {@code textLength} allows, with the first of each other. */
    List<String> listCombinations(int textLength) {
        List<String> prefixes = List.of("");
        var suffix = new StringBuilder();
        boolean isFull = false;
        for (List<String> candidates : pieces) {
            isFull |= candidates.size() > 1 && prefixes.size() * candidates.size() * textLength > MAX_COMBINED_LENGTH;
            if (isFull || candidates.size() == 1) {
                suffix.append(candidates.getFirst());
            } else {
                prefixes = prefixes.stream()
                        .flatMap(prefix -> candidates.stream().map(candidate -> prefix + suffix + candidate))
                        .toList();
                suffix.setLength(0);
            }
        }
        return prefixes.stream().map(prefix -> prefix + suffix).toList();
    }
}
