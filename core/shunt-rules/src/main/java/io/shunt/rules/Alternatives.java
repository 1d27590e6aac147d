package io.shunt.rules;

import java.util.ArrayList;
import java.util.List;

/** A text in which each position has one or more choices. A choice is one code point, or two ASCII letters such as {@code ss}. */
record Alternatives(List<List<String>> positions) {
    /** Bounds the characters in all combinations, whose number is exponential in the positions. */
    private static final int MAX_COMBINED_LENGTH = 8_192;

    /** The base letters of the usual European letters outside ASCII. */
    static final List<String> COMMON_LETTERS = List.of("a c e i l n o s u z ss".split(" "));

    /** The base letters of all Latin letters. */
    static final List<String> ALL_LETTERS =
            List.of("a b c d e f g h i j k l m n o p q r s t u v w x y z ae oe ss th".split(" "));

    private static final int MAX_WIDE_POSITION_COUNT = 2;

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
            length *= isWide(positions.get(index))
                    ? COMMON_LETTERS.size()
                    : positions.get(index).size();
        }
        return length <= MAX_COMBINED_LENGTH && countWidePositions() <= MAX_WIDE_POSITION_COUNT;
    }

    /**
     * Returns false also for a pattern with many combinations whose lattice can first rule most phrases out. With a comma it cannot,
     * because such a reading is also stripped and inverted.
     */
    boolean isListedAtOnce() {
        return isEnumerable() && (countWidePositions() < MAX_WIDE_POSITION_COUNT || hasComma());
    }

    private boolean hasComma() {
        return positions.stream()
                .map(choices -> CharacterFolding.fold(choices.getFirst().codePointAt(0)))
                .anyMatch(folded ->
                        folded.plain().contains(",") || folded.visual().contains(","));
    }

    private long countWidePositions() {
        return positions.stream().filter(Alternatives::isWide).count();
    }

    private static boolean isWide(List<String> choices) {
        return choices.size() == ALL_LETTERS.size() && choices.equals(ALL_LETTERS);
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
