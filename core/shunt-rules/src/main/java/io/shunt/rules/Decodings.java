package io.shunt.rules;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Lists what a text may have been before other systems escaped or misdecoded it, as "Decodings" in docs/matching-specification.md defines. */
final class Decodings {
    /** An ASCII text without any of these has no other decoding. {@link PhraseSearch} tests for the same characters. */
    static final String ASCII_MARKS = "&%<?\\";

    private static final Pattern LOST_CHARACTER = Pattern.compile("\uFFFD|(?<=\\p{L})\\?|\\?(?=\\p{L})");

    /** The bytes that Windows-1252 does not define, which a decoder replaces. */
    private static final List<String> LOST_BYTES = List.of("\u0081", "\u008D", "\u008F", "\u0090", "\u009D");

    /** The base letters of the usual European letters outside ASCII. */
    private static final List<String> LOST_LETTERS = List.of("a", "c", "e", "i", "l", "n", "o", "s", "u", "z", "ss");

    /** Bounds the characters in all guesses of one kind, whose number is exponential in the lost characters. */
    private static final int MAX_GUESSED_LENGTH = 8_192;

    private static final List<CodePage> CODE_PAGES = List.of(CodePage.values());

    private Decodings() {}

    /** Returns {@code text}, followed by its other decodings. */
    static Set<String> listDecodings(String text, MatchingVersion version) {
        if (!version.isAtLeast(MatchingVersion.V4)
                || !(Escapes.mayHaveEscape(text) || CodePage.mayBeMisdecoded(text))) {
            return Set.of(text);
        }
        String unescaped = Escapes.unescape(text);
        Set<String> decodings = new LinkedHashSet<>(List.of(text, unescaped));
        for (CodePage codePage : CODE_PAGES) {
            addRepairs(codePage, unescaped, decodings);
        }
        return decodings;
    }

    /** Like {@link #listDecodings}, and also guesses the characters that an encoder replaced with U+FFFD or {@code ?}. */
    static Set<String> listDecodingsAndGuesses(String text, MatchingVersion version) {
        if (!version.isAtLeast(MatchingVersion.V4) || (text.indexOf('?') < 0 && text.indexOf('\uFFFD') < 0)) {
            return listDecodings(text, version);
        }
        Set<String> decodings = new LinkedHashSet<>(listDecodings(text, version));
        String[] intactTexts = LOST_CHARACTER.split(Escapes.unescape(text), -1);
        for (String guess : listGuesses(intactTexts, LOST_BYTES, text.length())) {
            addRepairs(CodePage.WINDOWS_1252, guess, decodings);
        }
        decodings.addAll(listGuesses(intactTexts, LOST_LETTERS, text.length()));
        return decodings;
    }

    /** A text can be misdecoded twice. */
    private static void addRepairs(CodePage codePage, String text, Set<String> decodings) {
        String repaired = codePage.repairText(text);
        if (repaired.length() < text.length()) {
            decodings.add(repaired);
            decodings.add(codePage.repairText(repaired));
        }
    }

    /** Joins {@code intactTexts} with each combination of {@code candidates}, and past the bound only with the first. */
    private static List<String> listGuesses(String[] intactTexts, List<String> candidates, int textLength) {
        List<String> prefixes = List.of(intactTexts[0]);
        int index = 1;
        for (;
                index < intactTexts.length && prefixes.size() * candidates.size() * textLength <= MAX_GUESSED_LENGTH;
                index++) {
            List<String> extended = new ArrayList<>();
            for (String prefix : prefixes) {
                for (String candidate : candidates) {
                    extended.add(prefix + candidate + intactTexts[index]);
                }
            }
            prefixes = extended;
        }
        var suffix = new StringBuilder();
        for (; index < intactTexts.length; index++) {
            suffix.append(candidates.getFirst()).append(intactTexts[index]);
        }
        return prefixes.stream().map(prefix -> prefix + suffix).toList();
    }
}
