package io.shunt.rules;

import java.text.Normalizer;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Removes case and diacritics from one code point. */
final class CharacterFolding {
    private static final int CACHE_SIZE = 0x600;

    /** Covers Latin, Greek and Cyrillic, whose decomposition would otherwise dominate the time per scan. */
    private static final AtomicReferenceArray<String> CACHE = new AtomicReferenceArray<>(CACHE_SIZE);

    private CharacterFolding() {}

    /**
     * Returns lower-case letters and digits, a space for whitespace, a hyphen for punctuation, or nothing for a combining
     * mark. A character of a script that is written without spaces has a hyphen on each side.
     */
    static String fold(int codePoint) {
        if (codePoint >= CACHE_SIZE) {
            return computeFolded(codePoint);
        }
        String folded = CACHE.get(codePoint);
        if (folded == null) {
            folded = computeFolded(codePoint);
            CACHE.set(codePoint, folded);
        }
        return folded;
    }

    static boolean isWhitespace(int codePoint) {
        return Character.isSpaceChar(codePoint) || (codePoint >= '\t' && codePoint <= '\r') || codePoint == 0x85;
    }

    private static String computeFolded(int codePoint) {
        if (!isTokenCharacter(codePoint)) {
            return foldSeparator(codePoint);
        }
        String decomposed = Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFKD);
        StringBuilder folded = new StringBuilder();
        decomposed.codePoints().forEach(part -> folded.append(foldDecomposed(part)));
        return folded.toString();
    }

    private static String foldDecomposed(int codePoint) {
        if (!isTokenCharacter(codePoint)) {
            return foldSeparator(codePoint);
        }
        String letter = Character.toString(codePoint).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
        return switch (letter) {
            case "ß" -> "ss";
            case "æ" -> "ae";
            case "œ" -> "oe";
            case "þ" -> "th";
            case "ø" -> "o";
            case "ł" -> "l";
            case "đ", "ð" -> "d";
            case "ħ" -> "h";
            case "ŧ" -> "t";
            case "ŋ" -> "n";
            case "ĸ" -> "k";
            case "ə" -> "e";
            case "ƒ" -> "f";
            default ->
                switch (Character.UnicodeScript.of(codePoint)) {
                    case HAN, HIRAGANA, KATAKANA, THAI -> "-" + letter + "-";
                    default -> letter;
                };
        };
    }

    private static String foldSeparator(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.NON_SPACING_MARK, Character.COMBINING_SPACING_MARK, Character.ENCLOSING_MARK -> "";
            default -> isWhitespace(codePoint) ? " " : "-";
        };
    }

    private static boolean isTokenCharacter(int codePoint) {
        boolean isApostrophe = codePoint >= 0x2B9 && codePoint <= 0x2BF;
        return !isApostrophe
                && (Character.isLetterOrDigit(codePoint) || Character.getType(codePoint) == Character.LETTER_NUMBER);
    }
}
