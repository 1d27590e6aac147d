package io.shunt.checker;

import com.ibm.icu.text.UnicodeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One reading of a text, as docs/matching-specification.md defines it. Each set holds offsets in {@code characters}.
 *
 * @param characters the tokens, concatenated
 * @param boundaries where a token starts or ends
 * @param separators the gaps with whitespace or a delimiter
 */
record Text(
        String characters, BitSet boundaries, BitSet hardGaps, BitSet separators, BitSet commas, BitSet ampersands) {
    static final Pattern SUPERSCRIPT_DIGIT = Pattern.compile("[⁰¹²³⁴⁵⁶⁷⁸⁹]");
    private static final UnicodeSet KANA = new UnicodeSet("[[:Hiragana:][:Katakana:]]").freeze();
    private static final UnicodeSet SOUND_MARKS = new UnicodeSet("[[:M:]ﾞﾟ]").freeze();

    /** Returns the readings of each decoding and guess of a scan's field, also with a period instead of each superscript digit. */
    static List<Text> parseField(String source, int version) {
        return parseTexts(NaiveDecodings.listDecodingsAndGuesses(source, version));
    }

    static List<Text> parseTexts(Stream<String> decodings) {
        return decodings
                .flatMap(Text::expandKanaDashes)
                .flatMap(text -> Stream.of(text, SUPERSCRIPT_DIGIT.matcher(text).replaceAll(".")))
                .distinct()
                .flatMap(text -> parseReadings(text).stream())
                .toList();
    }

    /** Returns {@code source}, and its spelling with a period instead of each dash after kana. */
    static Stream<String> expandKanaDashes(String source) {
        var replaced = new StringBuilder();
        int previous = 0;
        int beforePrevious = 0;
        for (int codePoint : source.codePoints().toArray()) {
            boolean isKanaDash = Reading.DASHES.contains(codePoint)
                    && KANA.contains(SOUND_MARKS.contains(previous) ? beforePrevious : previous);
            replaced.appendCodePoint(isKanaDash ? '.' : codePoint);
            beforePrevious = previous;
            previous = codePoint;
        }
        return Stream.of(source, replaced.toString()).distinct();
    }

    /** Returns the plain reading, and the visual one if it differs. */
    static List<Text> parseReadings(String source) {
        String plain = Reading.PLAIN.foldText(source);
        String visual = Reading.VISUAL.foldText(source);
        return plain.equals(visual) ? List.of(splitTokens(plain)) : List.of(splitTokens(plain), splitTokens(visual));
    }

    /** Returns the readings in which whitespace is a hard gap unless both words beside it have only tokens of one code point. */
    static Stream<Text> parseSpacedReadings(String source) {
        return Stream.of(Reading.PLAIN, Reading.VISUAL).map(reading -> {
            String folded = reading.foldText(source);
            Text text = splitTokens(folded);
            int offset = 0;
            for (String spelling : folded.split(" ", -1)) {
                Text word = splitTokens(spelling);
                if (word.countTokens() < word.characters.codePoints().count()) {
                    text.hardGaps.set(offset);
                    text.hardGaps.set(offset + word.getLength());
                }
                offset += word.getLength();
            }
            text.hardGaps.clear(0);
            text.hardGaps.clear(offset);
            return text;
        });
    }

    static Text parsePlain(String source) {
        return splitTokens(Reading.PLAIN.foldText(source));
    }

    private static Text splitTokens(String folded) {
        var characters = new StringBuilder();
        var boundaries = new BitSet();
        var spaces = new BitSet();
        var separators = new BitSet();
        var commas = new BitSet();
        var ampersands = new BitSet();
        for (int index = 0; index < folded.length(); index++) {
            switch (folded.charAt(index)) {
                case ' ' -> spaces.set(characters.length());
                case ',' -> commas.set(characters.length());
                case '-' -> separators.set(characters.length());
                case '&' -> ampersands.set(characters.length());
                case '.' -> boundaries.set(characters.length());
                default -> characters.append(folded.charAt(index));
            }
        }
        List.of(spaces, commas).forEach(separators::or);
        List.of(separators, ampersands).forEach(boundaries::or);
        for (int edge : new int[] {0, characters.length()}) {
            boundaries.set(edge);
            spaces.clear(edge);
            commas.clear(edge);
        }
        var text = new Text(characters.toString(), boundaries, new BitSet(), separators, commas, ampersands);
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
        return item.getLength() > 0
                && characters.contains(item.characters)
                && boundaries.stream().anyMatch(start -> hasAt(item, start));
    }

    /** Returns whether the two halves of {@code name} occur in reverse order around a comma. */
    boolean containsInverted(Text name) {
        return commas.stream()
                .anyMatch(comma -> name.boundaries.stream()
                        .filter(cut -> cut > 0
                                && cut < name.getLength()
                                && characters.regionMatches(comma, name.characters, 0, cut))
                        .anyMatch(cut -> hasHalfAt(name.slice(0, cut), comma)
                                && hasHalfAt(name.slice(cut, name.getLength()), comma - (name.getLength() - cut))));
    }

    private boolean hasHalfAt(Text half, int start) {
        return hasAt(half, start) && commas.previousSetBit(start + half.getLength() - 1) <= start;
    }

    /** Returns whether {@code name} starts with this text from {@code start}. */
    boolean isStartOf(Text name, int start) {
        return name.characters.startsWith(characters.substring(start)) && hasSameGaps(name, start, getLength() - start);
    }

    boolean hasAt(Text item, int start) {
        if (!characters.startsWith(item.characters, start)
                || !boundaries.get(start)
                || !boundaries.get(start + item.getLength())) {
            return false;
        }
        return hasSameGaps(item, start, item.getLength());
    }

    private boolean hasSameGaps(Text item, int start, int length) {
        return IntStream.range(1, length)
                .noneMatch(offset -> (item.hardGaps.get(offset) && !boundaries.get(start + offset))
                        || (hardGaps.get(start + offset) && !item.boundaries.get(offset)));
    }

    /** Returns whether both tokens beside the inner boundary at {@code offset} have one character. */
    boolean isBetweenSingleCharacters(int offset) {
        return characters.codePointCount(boundaries.previousSetBit(offset - 1), boundaries.nextSetBit(offset + 1)) == 2;
    }

    int countTokens() {
        return boundaries.cardinality() - 1;
    }

    boolean hasComma() {
        return !commas.isEmpty();
    }

    boolean hasHardGap() {
        return !hardGaps.isEmpty();
    }

    /** Returns the tokens between two boundaries. */
    Text slice(int start, int end) {
        var slice = new Text(
                characters.substring(start, end),
                boundaries.get(start, end + 1),
                hardGaps.get(start, end),
                separators.get(start, end),
                commas.get(start, end),
                ampersands.get(start, end));
        slice.hardGaps.clear(0);
        slice.commas.clear(0);
        return slice;
    }

    Text withoutAmpersands() {
        return new Text(characters, boundaries, hardGaps, separators, commas, new BitSet());
    }

    List<Text> splitAtCommas() {
        return splitAt(commas);
    }

    List<Text> splitAtHardGaps() {
        return splitAt(hardGaps);
    }

    List<Text> splitIntoTokens() {
        return splitAt(boundaries).stream()
                .filter(token -> token.getLength() > 0)
                .toList();
    }

    List<String> listTokens() {
        return splitIntoTokens().stream().map(Text::characters).toList();
    }

    private List<Text> splitAt(BitSet offsets) {
        List<Text> sections = new ArrayList<>();
        int start = 0;
        for (int offset : offsets.stream().toArray()) {
            sections.add(slice(start, offset));
            start = offset;
        }
        sections.add(slice(start, getLength()));
        return sections;
    }

    /** Returns this text, a hard gap with a comma, and {@code next}. Both must have a token. */
    Text joinWithComma(Text next) {
        var joined = new Text(
                characters + next.characters,
                joinOffsets(boundaries, next.boundaries),
                joinOffsets(hardGaps, next.hardGaps),
                joinOffsets(separators, next.separators),
                joinOffsets(commas, next.commas),
                joinOffsets(ampersands, next.ampersands));
        List.of(joined.hardGaps, joined.separators, joined.commas).forEach(offsets -> offsets.set(getLength()));
        return joined;
    }

    private BitSet joinOffsets(BitSet ownOffsets, BitSet nextOffsets) {
        BitSet joined = ownOffsets.get(0, getLength());
        nextOffsets.stream().forEach(offset -> joined.set(getLength() + offset));
        return joined;
    }

    /** Returns the boundaries that are not inside an acronym, in order, with the text's start and end. */
    List<Integer> findCuts() {
        return boundaries.stream()
                .filter(offset -> offset == 0 || offset == getLength() || !isInsideAcronym(offset))
                .boxed()
                .toList();
    }

    private boolean isInsideAcronym(int offset) {
        return isBetweenSingleCharacters(offset)
                && !separators.get(offset)
                && !Reading.isUnspaced(characters.codePointBefore(offset))
                && !Reading.isUnspaced(characters.codePointAt(offset));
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
