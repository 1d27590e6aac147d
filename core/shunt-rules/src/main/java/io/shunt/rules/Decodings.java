package io.shunt.rules;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists what a text may have been before other systems escaped or misdecoded it, as "Decodings" in docs/matching-specification.md defines. */
final class Decodings {
    /** An ASCII text without any of these has no other decoding. {@link PhraseSearch} tests for the same characters. */
    static final String ASCII_MARKS = "&%<=?\\_";

    private static final Pattern LOST_RUN =
            Pattern.compile("(?<=\\p{L})[?\uFFFD]++|(?<![?\uFFFD])(?:[?\uFFFD]++(?=\\p{L})|\\?*+\uFFFD[?\uFFFD]*+)");

    /** An encoder replaces a letter, each byte of its UTF-8, or each byte of that after a misdecoding. */
    private static final int MAX_MARKS_PER_LETTER = 4;

    /** The bytes that Windows-1252 does not define, which a decoder replaces. */
    private static final List<String> LOST_BYTES = List.of("\u0081", "\u008D", "\u008F", "\u0090", "\u009D");

    /** The base letters of the usual European letters outside ASCII. */
    private static final List<String> LOST_LETTERS = List.of("a", "c", "e", "i", "l", "n", "o", "s", "u", "z", "ss");

    private static final List<CodePage> CODE_PAGES = List.of(CodePage.values());

    private Decodings() {}

    /** Returns {@code text}, followed by its other decodings. */
    static Set<String> listDecodings(String text, MatchingVersion version) {
        if (!version.isAtLeast(MatchingVersion.V4) || !(Escapes.hasEscape(text) || CodePage.mayBeMisdecoded(text))) {
            return Set.of(text);
        }
        String unescaped = Escapes.unescape(text);
        Set<String> decodings = new LinkedHashSet<>(List.of(text, unescaped));
        if (CodePage.mayBeMisdecoded(unescaped)) {
            CODE_PAGES.forEach(codePage -> addRepairs(codePage, unescaped, decodings));
        }
        return decodings;
    }

    /** Like {@link #listDecodings}, and also guesses what a change of letter case or a replacement character has lost. */
    static Set<String> listDecodingsAndGuesses(String text, MatchingVersion version) {
        Set<String> certainDecodings = listDecodings(text, version);
        if (!version.isAtLeast(MatchingVersion.V4)
                || (certainDecodings.size() == 1 && text.indexOf('?') < 0 && text.indexOf('\uFFFD') < 0)) {
            return certainDecodings;
        }
        Set<String> decodings = new LinkedHashSet<>(certainDecodings);
        String unescaped = Escapes.unescape(text);
        for (CodePage codePage : CODE_PAGES) {
            Alternatives repairs = codePage.repairIgnoringCase(unescaped);
            if (repairs != null) {
                repairs.listCombinations(text.length()).forEach(repair -> addRepair(codePage, repair, decodings));
            }
        }
        for (String guess : listGuesses(unescaped, 1, LOST_BYTES, text.length())) {
            addRepairs(CodePage.WINDOWS_1252, guess, decodings);
        }
        for (int markCount = 1; markCount <= MAX_MARKS_PER_LETTER; markCount++) {
            decodings.addAll(listGuesses(unescaped, markCount, LOST_LETTERS, text.length()));
        }
        return decodings;
    }

    /** Returns what a name may have been before the letter or escape inside which a label cut it. */
    static List<String> listCutDecodings(String text, Set<String> decodings, MatchingVersion version) {
        String shortened = Escapes.removeCutEnd(text);
        return (shortened.length() == text.length() ? decodings : listDecodingsAndGuesses(shortened, version))
                .stream()
                        .map(decoding -> removeCutLetter(decoding, !decoding.equals(shortened)))
                        .filter(decoding -> !decodings.contains(decoding))
                        .distinct()
                        .toList();
    }

    /** Returns whether {@code text} is ASCII without {@link #ASCII_MARKS}, so that decodings and guesses add no reading. */
    static boolean isPlainAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= 0x80 || character == '?' || Escapes.isMark(character)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Removes a final run of one or two non-ASCII code points. A longer run of a decoded text loses one, because after a change
     * of case the first two bytes of a longer letter are repaired as another letter.
     */
    private static String removeCutLetter(String text, boolean isDecoded) {
        int runStart = text.length();
        while (runStart > 0 && text.charAt(runStart - 1) >= 0x80) {
            runStart--;
        }
        if (text.codePointCount(runStart, text.length()) <= 2) {
            return text.substring(0, runStart);
        }
        return isDecoded ? text.substring(0, text.offsetByCodePoints(text.length(), -1)) : text;
    }

    private static void addRepairs(CodePage codePage, String text, Set<String> decodings) {
        Alternatives repairs = codePage.repairIgnoringCase(text);
        if (repairs != null) {
            addRepair(codePage, repairs.getFirst(), decodings);
        }
        String repaired = codePage.repairText(text);
        if (repaired.length() < text.length()) {
            addRepair(codePage, repaired, decodings);
        }
    }

    /** A text can be misdecoded twice. */
    private static void addRepair(CodePage codePage, String repaired, Set<String> decodings) {
        decodings.add(repaired);
        decodings.add(codePage.repairText(repaired));
    }

    /** Replaces each {@code markCount} lost characters with one of {@code candidates}, in each run that they divide. */
    private static List<String> listGuesses(String text, int markCount, List<String> candidates, int textLength) {
        var guesses = new Alternatives();
        int copiedEnd = 0;
        for (Matcher run = LOST_RUN.matcher(text); run.find(); ) {
            if ((run.end() - run.start()) % markCount == 0) {
                guesses.append(text.substring(copiedEnd, run.start()));
                for (copiedEnd = run.start(); copiedEnd < run.end(); copiedEnd += markCount) {
                    guesses.append(candidates);
                }
            }
        }
        guesses.append(text.substring(copiedEnd));
        return copiedEnd == 0 ? List.of() : guesses.listCombinations(textLength);
    }
}
