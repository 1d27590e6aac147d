package io.shunt.checker;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Folded text, as docs/rules.md defines it.
 *
 * @param characters the tokens, concatenated
 * @param boundaries the offsets at which a token starts or ends
 * @param spaces the boundaries between two tokens that had whitespace between them
 */
record Text(String characters, BitSet boundaries, BitSet spaces) {
    private static final Map<Integer, String> REPLACEMENTS = Arrays.stream(
                    "ßss æae œoe þth øo łl đd ðd ħh ŧt ŋn ĸk əe ƒf".split(" "))
            .collect(Collectors.toMap(pair -> pair.codePointAt(0), pair -> pair.substring(1)));

    private static final Set<Character.UnicodeScript> UNSPACED_SCRIPTS = EnumSet.of(
            Character.UnicodeScript.HAN,
            Character.UnicodeScript.HIRAGANA,
            Character.UnicodeScript.KATAKANA,
            Character.UnicodeScript.THAI);

    static Text parse(String source) {
        StringBuilder characters = new StringBuilder();
        BitSet boundaries = new BitSet();
        BitSet spaces = new BitSet();
        String folded = fold(source);
        for (int index = 0; index < folded.length(); ) {
            int codePoint = folded.codePointAt(index);
            index += Character.charCount(codePoint);
            if (!isAlphanumeric(codePoint)) {
                boundaries.set(characters.length());
                if (isWhitespace(codePoint)) {
                    spaces.set(characters.length());
                }
            } else if (codePoint > 127 && UNSPACED_SCRIPTS.contains(Character.UnicodeScript.of(codePoint))) {
                boundaries.set(characters.length());
                boundaries.set(characters.appendCodePoint(codePoint).length());
            } else {
                characters.appendCodePoint(codePoint);
            }
        }
        boundaries.set(0);
        boundaries.set(characters.length());
        spaces.clear(0);
        spaces.clear(characters.length());
        return new Text(characters.toString(), boundaries, spaces);
    }

    private static String fold(String source) {
        StringBuilder folded = new StringBuilder();
        for (int index = 0; index < source.length(); ) {
            int codePoint = source.codePointAt(index);
            index += Character.charCount(codePoint);
            if (codePoint < 128) {
                folded.append(Character.toLowerCase((char) codePoint));
            } else if (isAlphanumeric(codePoint)) {
                Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFKD)
                        .codePoints()
                        .filter(part -> !isMark(part))
                        .map(part -> Character.toLowerCase(Character.toUpperCase(part)))
                        .forEach(part -> folded.append(REPLACEMENTS.getOrDefault(part, Character.toString(part))));
            } else if (!isMark(codePoint)) {
                folded.appendCodePoint(codePoint);
            }
        }
        return folded.toString();
    }

    private static boolean isAlphanumeric(int codePoint) {
        return (Character.isLetterOrDigit(codePoint) || Character.getType(codePoint) == Character.LETTER_NUMBER)
                && (codePoint < 0x2B9 || codePoint > 0x2BF);
    }

    private static boolean isMark(int codePoint) {
        int type = Character.getType(codePoint);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || type == Character.ENCLOSING_MARK;
    }

    static boolean isWhitespace(int codePoint) {
        return Character.isSpaceChar(codePoint) || (codePoint >= 0x9 && codePoint <= 0xD) || codePoint == 0x85;
    }

    /** Returns whether {@code item} occurs in this text as consecutive whole tokens. */
    boolean contains(Text item) {
        int length = item.characters.length();
        for (int start = 0; start >= 0; start = boundaries.nextSetBit(start + 1)) {
            if (characters.startsWith(item.characters, start)
                    && boundaries.get(start + length)
                    && hasCompatibleGaps(item, start)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasCompatibleGaps(Text item, int start) {
        for (int offset = 1; offset < item.characters.length(); offset++) {
            if ((item.isHardGap(offset) && !boundaries.get(start + offset))
                    || (isHardGap(start + offset) && !item.boundaries.get(offset))) {
                return false;
            }
        }
        return true;
    }

    private boolean isHardGap(int offset) {
        return spaces.get(offset) && !isBetweenSingleCharacters(offset);
    }

    /** Returns whether both tokens beside the inner boundary at {@code offset} have one character. */
    boolean isBetweenSingleCharacters(int offset) {
        return characters.codePointCount(boundaries.previousSetBit(offset - 1), boundaries.nextSetBit(offset + 1)) == 2;
    }

    /** Returns the tokens before the boundary at {@code offset}. */
    Text truncate(int offset) {
        return new Text(characters.substring(0, offset), boundaries.get(0, offset + 1), spaces.get(0, offset));
    }

    /** Passes the concatenation of each run of consecutive tokens, up to {@code maxLength} characters. */
    void forEachTokenRun(int maxLength, Consumer<String> action) {
        for (int start = 0; start >= 0; start = boundaries.nextSetBit(start + 1)) {
            int end = boundaries.nextSetBit(start + 1);
            for (; end >= 0 && end - start <= maxLength; end = boundaries.nextSetBit(end + 1)) {
                action.accept(characters.substring(start, end));
            }
        }
    }
}
