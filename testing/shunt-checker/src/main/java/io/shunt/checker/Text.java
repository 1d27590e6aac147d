package io.shunt.checker;

import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Transliterator;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One reading of a text, as shunt-rules/README.md defines it. Each set holds offsets in {@code characters}.
 *
 * @param characters the tokens, concatenated
 * @param boundaries where a token starts or ends
 */
record Text(String characters, BitSet boundaries, BitSet hardGaps, BitSet spaces, BitSet commas, BitSet ampersands) {
    private static final List<String> HAN_TRANSFORM_IDS = List.of("Hant-Hans", "Hans-Hant");

    /** Returns the distinct readings of a scan's field. */
    static List<Text> parseField(String source) {
        String plain = Reading.PLAIN.foldText(source);
        String visual = Reading.VISUAL.foldText(source);
        return plain.equals(visual) ? List.of(splitTokens(plain)) : List.of(splitTokens(plain), splitTokens(visual));
    }

    /** Returns the readings of a list item that have a token. */
    static Stream<Text> parseItem(String source) {
        boolean hasHan = source.codePoints().anyMatch(codePoint -> UScript.getScript(codePoint) == UScript.HAN);
        Stream<String> transformed = hasHan
                ? HAN_TRANSFORM_IDS.stream()
                        .map(id -> Transliterator.getInstance(id).transliterate(source))
                : Stream.empty();
        return Stream.concat(Stream.of(source), transformed)
                .flatMap(spelling -> parseField(spelling).stream())
                .filter(text -> !text.characters.isEmpty())
                .distinct();
    }

    private static Text splitTokens(String folded) {
        var characters = new StringBuilder();
        var boundaries = new BitSet();
        var spaces = new BitSet();
        var commas = new BitSet();
        var ampersands = new BitSet();
        for (int index = 0; index < folded.length(); index++) {
            switch (folded.charAt(index)) {
                case ' ' -> spaces.set(characters.length());
                case ',' -> commas.set(characters.length());
                case '&' -> ampersands.set(characters.length());
                case '.' -> boundaries.set(characters.length());
                default -> characters.append(folded.charAt(index));
            }
        }
        List.of(spaces, commas, ampersands).forEach(boundaries::or);
        for (int edge : new int[] {0, characters.length()}) {
            boundaries.set(edge);
            spaces.clear(edge);
            commas.clear(edge);
        }
        var text = new Text(characters.toString(), boundaries, new BitSet(), spaces, commas, ampersands);
        spaces.stream()
                .filter(offset -> !text.isBetweenSingleCharacters(offset))
                .forEach(text.hardGaps::set);
        return text;
    }

    int getLength() {
        return characters.length();
    }

    /** Returns whether {@code item} occurs in this text as consecutive whole tokens. */
    boolean contains(Text item) {
        return boundaries.stream().anyMatch(start -> hasAt(item, start));
    }

    /** Returns whether the two halves of {@code name} occur in reverse order around a comma. */
    boolean containsInverted(Text name) {
        return commas.stream()
                .anyMatch(comma -> name.boundaries.stream()
                        .filter(cut -> cut > 0 && cut < name.getLength())
                        .anyMatch(cut -> hasHalfAt(name.slice(0, cut), comma)
                                && hasHalfAt(name.slice(cut, name.getLength()), comma - (name.getLength() - cut))));
    }

    private boolean hasHalfAt(Text half, int start) {
        return hasAt(half, start) && commas.previousSetBit(start + half.getLength() - 1) <= start;
    }

    private boolean hasAt(Text item, int start) {
        if (!characters.startsWith(item.characters, start)
                || !boundaries.get(start)
                || !boundaries.get(start + item.getLength())) {
            return false;
        }
        return IntStream.range(1, item.getLength())
                .noneMatch(offset -> (item.hardGaps.get(offset) && !boundaries.get(start + offset))
                        || (hardGaps.get(start + offset) && !item.boundaries.get(offset)));
    }

    /** Returns whether both tokens beside the inner boundary at {@code offset} have one character. */
    boolean isBetweenSingleCharacters(int offset) {
        return characters.codePointCount(boundaries.previousSetBit(offset - 1), boundaries.nextSetBit(offset + 1)) == 2;
    }

    /** Returns the tokens between two boundaries. */
    Text slice(int start, int end) {
        return new Text(
                characters.substring(start, end),
                boundaries.get(start, end + 1),
                hardGaps.get(start, end),
                spaces.get(start, end),
                commas.get(start, end),
                ampersands.get(start, end));
    }

    /** Returns the tokens after the boundary at {@code cut}, a hard gap, and the tokens before it. */
    Text swapHalves(int cut) {
        var swapped = new Text(
                characters.substring(cut) + characters.substring(0, cut),
                new BitSet(),
                new BitSet(),
                new BitSet(),
                new BitSet(),
                new BitSet());
        boundaries.stream().forEach(offset -> swapped.boundaries.set(Math.floorMod(offset - cut, getLength())));
        hardGaps.stream().forEach(offset -> swapped.hardGaps.set(Math.floorMod(offset - cut, getLength())));
        swapped.boundaries.set(getLength());
        swapped.hardGaps.set(getLength() - cut);
        return swapped;
    }

    /** Passes the concatenation of each run of tokens up to {@code maxLength} characters, also inverted at each comma. */
    void forEachTokenRun(int maxLength, Consumer<String> action) {
        for (int start = 0; start >= 0; start = boundaries.nextSetBit(start + 1)) {
            int end = boundaries.nextSetBit(start + 1);
            for (; end >= 0 && end - start <= maxLength; end = boundaries.nextSetBit(end + 1)) {
                action.accept(characters.substring(start, end));
                for (int comma = commas.previousSetBit(end - 1);
                        comma > start;
                        comma = commas.previousSetBit(comma - 1)) {
                    action.accept(characters.substring(comma, end) + characters.substring(start, comma));
                }
            }
        }
    }
}
