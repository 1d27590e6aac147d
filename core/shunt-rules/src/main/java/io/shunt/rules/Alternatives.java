package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;

/** A text in which each position has one or more choices. A choice is one code point, or {@code ss}. */
record Alternatives(List<List<String>> positions) {
    /** Bounds the characters in all combinations, whose number is exponential in the positions. */
    private static final int MAX_COMBINED_LENGTH = 8_192;

    static Alternatives of(String text) {
        List<List<String>> positions = new ArrayList<>(text.length());
        for (int index = 0, end; index < text.length(); index = end) {
            end = index + Character.charCount(text.codePointAt(index));
            positions.add(List.of(text.substring(index, end)));
        }
        return new Alternatives(positions);
    }

    /** Returns the text with the first choice of each position. */
    String getFirst() {
        var text = new StringBuilder(positions.size());
        positions.forEach(choices -> text.append(choices.getFirst()));
        return text.toString();
    }

    /** Returns whether the combinations are few enough to be listed. Otherwise a {@link Lattice} searches them. */
    boolean isEnumerable() {
        long length = positions.size();
        for (int index = 0; index < positions.size() && length <= MAX_COMBINED_LENGTH; index++) {
            length *= positions.get(index).size();
        }
        return length <= MAX_COMBINED_LENGTH;
    }

    List<String> listCombinations() {
        List<String> prefixes = List.of("");
        var suffix = new StringBuilder();
        for (List<String> choices : positions) {
            if (choices.size() == 1) {
                suffix.append(choices.getFirst());
            } else {
                prefixes = prefixes.stream()
                        .flatMap(prefix -> choices.stream().map(choice -> prefix + suffix + choice))
                        .toList();
                suffix.setLength(0);
            }
        }
        return prefixes.stream().map(prefix -> prefix + suffix).toList();
    }
}
