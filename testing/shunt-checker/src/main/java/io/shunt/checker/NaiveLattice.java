package io.shunt.checker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The large patterns of a field, searched as "Lattices" in docs/matching-specification.md defines. Thread-safe. */
final class NaiveLattice {
    private static final String GAPS = " ,-&.";

    // The symbols of a spelled item that are no letter.
    private static final char HARD_GAP = ' ';
    private static final char SOFT_GAP = '.';
    private static final char ANY_LETTER = '*';

    /** {@code rest} is the unread part of a folded choice, and {@code position} the next position of the pattern. */
    private record Cursor(int pattern, int position, String rest) {}

    /** The folded choices of each position of each pattern, which starts and ends with a gap. */
    private final List<List<Set<String>>> patterns;

    private final Set<Cursor> tokenStarts;
    private final boolean hasComma;
    private final boolean mayBeCut;

    private NaiveLattice(List<List<Set<String>>> patterns, boolean mayBeCut) {
        this.patterns = patterns;
        this.mayBeCut = mayBeCut;
        Set<Cursor> cursors = new HashSet<>();
        for (int pattern = 0; pattern < patterns.size(); pattern++) {
            for (int position = 0; position < patterns.get(pattern).size(); position++) {
                for (String choice : patterns.get(pattern).get(position)) {
                    for (int offset = 0; offset < choice.length(); offset++) {
                        cursors.add(new Cursor(pattern, position + 1, choice.substring(offset)));
                    }
                }
            }
        }
        tokenStarts = readSymbol(cursors, NaiveLattice::isGap);
        hasComma = cursors.stream().anyMatch(cursor -> cursor.rest.startsWith(","));
    }

    /** Returns the lattice of a description, if it has one. */
    static List<NaiveLattice> parseDescription(String field, int version) {
        return parseTexts(Stream.of(field), version, /* mayBeCut= */ false);
    }

    /** Returns the lattice of a shipper or consignee, if it has one. */
    static List<NaiveLattice> parseName(String field, int version, boolean omitsInitials) {
        boolean mayBeCut = field.length() >= PartyPattern.MIN_TRUNCATED_FIELD_LENGTH;
        Stream<String> cutTexts = mayBeCut ? Stream.of(NaiveDecodings.removeCutEnd(field)) : Stream.empty();
        return parseTexts(
                Stream.concat(NaiveAddressing.listGuessedTexts(field, version, omitsInitials), cutTexts)
                        .distinct(),
                version,
                mayBeCut);
    }

    private static List<NaiveLattice> parseTexts(Stream<String> texts, int version, boolean mayBeCut) {
        List<List<Set<String>>> patterns = texts.flatMap(text -> NaiveDecodings.listLargePatterns(text, version))
                .map(pattern -> Stream.of(List.of(List.of(".")), pattern, List.of(List.of(".")))
                        .flatMap(List::stream)
                        .map(NaiveLattice::foldChoices)
                        .toList())
                .toList();
        return patterns.isEmpty() ? List.of() : List.of(new NaiveLattice(patterns, mayBeCut));
    }

    private static Set<String> foldChoices(List<String> choices) {
        Set<String> foldings = new HashSet<>();
        for (String choice : choices) {
            String suffix = Reading.CASELESS_LETTERS.contains(choice) ? "." : "";
            foldings.add(Reading.PLAIN.foldText(choice) + suffix);
            foldings.add(Reading.VISUAL.foldText(choice) + suffix);
            if (Text.SUPERSCRIPT_DIGIT.matcher(choice).matches()) {
                foldings.add(".");
            }
            if (Reading.DASHES.contains(choice)) {
                foldings.add(Reading.VISUAL.foldText("ー"));
            }
        }
        return foldings;
    }

    boolean hasKeyword(Text keyword) {
        return contains(spellItem(keyword), /* isUnordered= */ false);
    }

    boolean hasParty(PartyPattern party) {
        String name = spellItem(party.name());
        return switch (party.scope()) {
            case TOKENS, WHOLE_NAME -> contains(name, hasComma);
            case UNSPACED -> contains(party.name().characters(), /* isUnordered= */ false);
            case SPLIT, WIDELY_SPLIT -> contains(name, /* isUnordered= */ true);
            case EDITED, EDITED_SHORT_WORD ->
                listEdits(name, party.getMinEditedLength()).stream().anyMatch(edit -> contains(edit, hasComma));
            case TRUNCATED ->
                mayBeCut
                        && IntStream.rangeClosed(1, name.length())
                                .mapToObj(end -> name.substring(0, end))
                                .filter(start -> start.chars()
                                                .filter(symbol -> !isGap(symbol))
                                                .count()
                                        >= PartyName.MIN_TRUNCATED_LENGTH)
                                .map(start -> readItem(start, /* isUnordered= */ false))
                                .takeWhile(cursors -> !cursors.isEmpty())
                                .flatMap(Set::stream)
                                .anyMatch(this::isNearEnd);
        };
    }

    /** At most two positions and the final gap remain. */
    private boolean isNearEnd(Cursor cursor) {
        return cursor.rest.isEmpty()
                && cursor.position >= patterns.get(cursor.pattern).size() - 3;
    }

    private static String spellItem(Text item) {
        var spelled = new StringBuilder();
        for (int offset = 0; offset < item.getLength(); offset++) {
            if (offset > 0 && item.boundaries().get(offset)) {
                spelled.append(item.hardGaps().get(offset) ? HARD_GAP : SOFT_GAP);
            }
            spelled.append(item.characters().charAt(offset));
        }
        return spelled.toString();
    }

    private static List<String> listEdits(String name, int minLength) {
        List<String> edits = new ArrayList<>();
        int start = 0;
        for (String token : name.split("[ .]", -1)) {
            int end = start + token.length();
            boolean isEditable = token.length() >= minLength
                    && token.chars().noneMatch(unit -> Character.isDigit(unit) || Character.isSurrogate((char) unit));
            for (int offset = start; isEditable && offset <= end; offset++) {
                String head = name.substring(0, offset);
                edits.add(head + ANY_LETTER + name.substring(offset));
                if (offset < end) {
                    edits.add(head + name.substring(offset + 1));
                    edits.add(head + ANY_LETTER + name.substring(offset + 1));
                }
                if (offset + 1 < end) {
                    edits.add(head + name.charAt(offset + 1) + name.charAt(offset) + name.substring(offset + 2));
                }
            }
            start = end + 1;
        }
        return edits;
    }

    private boolean contains(String item, boolean isUnordered) {
        return !item.isEmpty()
                && !readSymbol(readItem(item, isUnordered), NaiveLattice::isGap).isEmpty();
    }

    private Set<Cursor> readItem(String item, boolean isUnordered) {
        Set<Cursor> cursors = tokenStarts;
        for (int offset = 0; offset < item.length() && !cursors.isEmpty(); offset++) {
            char expected = item.charAt(offset);
            if (!isGap(expected)) {
                cursors = readSymbol(cursors, actual -> expected == ANY_LETTER ? !isGap(actual) : actual == expected);
                continue;
            }
            Set<Cursor> next = readSymbol(cursors, NaiveLattice::isGap);
            if (isUnordered && !next.isEmpty()) {
                next.addAll(tokenStarts);
            }
            if (expected == SOFT_GAP) {
                next.addAll(cursors);
            }
            cursors = next;
        }
        return cursors;
    }

    /** Returns the cursors after one accepted symbol and any number of gaps. */
    private Set<Cursor> readSymbol(Set<Cursor> cursors, IntPredicate isAccepted) {
        Deque<Cursor> pending = new ArrayDeque<>();
        for (Cursor cursor : cursors) {
            if (!cursor.rest.isEmpty() && isAccepted.test(cursor.rest.charAt(0))) {
                pending.add(new Cursor(cursor.pattern, cursor.position, cursor.rest.substring(1)));
            }
        }
        Set<Cursor> reached = new HashSet<>();
        while (!pending.isEmpty()) {
            Cursor cursor = pending.remove();
            if (!reached.add(cursor)) {
                continue;
            }
            List<Set<String>> positions = patterns.get(cursor.pattern);
            if (cursor.rest.isEmpty() && cursor.position < positions.size()) {
                positions
                        .get(cursor.position)
                        .forEach(choice -> pending.add(new Cursor(cursor.pattern, cursor.position + 1, choice)));
            } else if (!cursor.rest.isEmpty() && isGap(cursor.rest.charAt(0))) {
                pending.add(new Cursor(cursor.pattern, cursor.position, cursor.rest.substring(1)));
            }
        }
        return reached;
    }

    private static boolean isGap(int symbol) {
        return GAPS.indexOf(symbol) >= 0;
    }
}
