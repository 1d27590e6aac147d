package io.shunt.rules;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.Normalizer2;
import java.util.BitSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Folds one code point, as "Readings" in docs/matching-specification.md defines. */
final class CharacterFolding {
    /**
     * A code point in the two readings of a text. Each has lower-case letters and digits, a space for whitespace, a comma
     * for a comma, a plus sign for a delimiter, a hyphen for other punctuation, or nothing for a combining mark.
     *
     * @param plain the same for both cases of a letter
     * @param visual what a reader sees: Greek {@code ν} is {@code v}, although its capital is {@code N}
     */
    record Folded(String plain, String visual) {
        private Folded(String text) {
            this(text, text);
        }

        private Folded append(Folded next) {
            String text = plain.concat(next.plain);
            String visualText = visual.concat(next.visual);
            return text.equals(visualText) ? new Folded(text) : new Folded(text, visualText);
        }

        private Folded isolateToken() {
            return PUNCTUATION.append(this).append(PUNCTUATION);
        }
    }

    static final Folded AMPERSAND = new Folded("-", "-and-");

    private static final Folded EMPTY = new Folded("");
    private static final Folded WHITESPACE = new Folded(" ");
    private static final Folded COMMA = new Folded(",");
    private static final Folded PUNCTUATION = new Folded("-");
    private static final Folded DELIMITER = new Folded("+");
    private static final int PROLONGED_SOUND_MARK = 0x30FC;
    private static final int TATWEEL = 0x640;

    /** The Latin, Armenian, Arabic, N'Ko, Ethiopic, Mongolian and ideographic commas. */
    private static final String COMMAS = ",\u055D\u060C\u07F8\u1363\u1802\u3001";

    private static final Pattern DELIMITERS = Pattern.compile("[\\p{P}&&[^.]]");
    private static final Normalizer2 NFKD = Normalizer2.getNFKDInstance();

    /** Covers the four planes with letters. Its elements are immutable, so a race only repeats their computation. */
    private static final @Nullable Folded[] CACHE = new Folded[4 * Character.MIN_SUPPLEMENTARY_CODE_POINT];

    private CharacterFolding() {}

    static Folded fold(int codePoint) {
        if (codePoint >= CACHE.length) {
            return computeFolded(codePoint);
        }
        Folded folded = CACHE[codePoint];
        if (folded == null) {
            folded = computeFolded(codePoint);
            CACHE[codePoint] = folded;
        }
        return folded;
    }

    /** Like {@link #fold(int)}, but a dash after kana looks like the prolonged sound mark, for which it is often typed. */
    static Folded fold(int previousCodePoint, int codePoint) {
        if (UCharacter.hasBinaryProperty(codePoint, UProperty.DASH)) {
            int script = UScript.getScript(previousCodePoint);
            if (script == UScript.KATAKANA || script == UScript.HIRAGANA) {
                return new Folded(
                        fold(codePoint).plain(), fold(PROLONGED_SOUND_MARK).visual());
            }
        }
        return fold(codePoint);
    }

    /** Returns whether {@code codePoint} is a letter of a script without case, such as Hangul or Arabic. */
    static boolean isCaseless(int codePoint) {
        return Character.getType(codePoint) == Character.OTHER_LETTER && UScript.getScript(codePoint) != UScript.LATIN;
    }

    /** Returns whether every script that uses {@code codePoint} is written without spaces. */
    static boolean isUnspaced(int codePoint) {
        var scripts = new BitSet();
        UScript.getScriptExtensions(codePoint, scripts);
        return scripts.stream().allMatch(UScript::breaksBetweenLetters);
    }

    /** Returns the single ASCII character that can replace {@code codePoint} in both readings and in {@link JoinedForms}, or else -1. */
    static int foldToAscii(int codePoint) {
        if (isCaseless(codePoint)) {
            return -1;
        }
        Folded folded = fold(codePoint);
        String plain = folded.plain();
        if (plain.length() != 1 || plain.charAt(0) >= 0x80 || !plain.equals(folded.visual())) {
            return -1;
        }
        return plain.charAt(0) == NormalizedText.SOFT_GAP && isInvisible(codePoint) ? -1 : plain.charAt(0);
    }

    static boolean isWhitespace(int codePoint) {
        return Character.isSpaceChar(codePoint) || (codePoint >= '\t' && codePoint <= '\r') || codePoint == 0x85;
    }

    static boolean isInvisible(int codePoint) {
        return UCharacter.hasBinaryProperty(codePoint, UProperty.DEFAULT_IGNORABLE_CODE_POINT);
    }

    /** Returns whether {@code text} has a letter that only takes up space: a tatweel or a Hangul filler. */
    static boolean hasFillerLetter(String text) {
        return NFKD.normalize(text)
                .codePoints()
                .anyMatch(part -> part == TATWEEL || (Character.isLetter(part) && isInvisible(part)));
    }

    static String decompose(int codePoint) {
        return NFKD.normalize(Character.toString(codePoint));
    }

    private static Folded computeFolded(int codePoint) {
        String decomposed = decompose(codePoint);
        Folded parts = decomposed
                .codePoints()
                .mapToObj(CharacterFolding::foldDecomposed)
                .reduce(Folded::append)
                .orElseThrow();
        if (isTokenCharacter(codePoint) || isMark(codePoint)) {
            return parts;
        }
        if (Character.getType(codePoint) == Character.OTHER_NUMBER) {
            return parts.isolateToken();
        }
        if (decomposed.codePoints().anyMatch(CharacterFolding::isTokenCharacter)) {
            return new Folded(PUNCTUATION.plain, parts.isolateToken().visual);
        }
        // A spacing accent decomposes to a space and a mark, but is no whitespace.
        return decomposed.length() == 1 ? parts : PUNCTUATION;
    }

    private static Folded foldDecomposed(int codePoint) {
        if (isMark(codePoint) || codePoint == TATWEEL) {
            return EMPTY;
        }
        if (!isTokenCharacter(codePoint)) {
            return foldSeparator(codePoint);
        }
        if (Character.isDigit(codePoint)) {
            return new Folded(Integer.toString(Character.digit(codePoint, 10)));
        }
        var letter = new Folded(Letters.getBaseLetter(codePoint), Letters.getVisualLetter(codePoint));
        return isUnspaced(codePoint) ? letter.isolateToken() : letter;
    }

    private static Folded foldSeparator(int codePoint) {
        if (codePoint == '&') {
            return AMPERSAND;
        }
        if (COMMAS.indexOf(codePoint) >= 0) {
            return COMMA;
        }
        if (isWhitespace(codePoint)) {
            return WHITESPACE;
        }
        return DELIMITERS.matcher(Character.toString(codePoint)).matches() ? DELIMITER : PUNCTUATION;
    }

    private static boolean isMark(int codePoint) {
        int type = Character.getType(codePoint);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || type == Character.ENCLOSING_MARK;
    }

    private static boolean isTokenCharacter(int codePoint) {
        boolean isApostrophe = codePoint >= 0x2B9 && codePoint <= 0x2BF;
        return (Character.isLetterOrDigit(codePoint) || Character.getType(codePoint) == Character.LETTER_NUMBER)
                && !isApostrophe
                && !isInvisible(codePoint);
    }
}
