package io.shunt.rules;

import io.shunt.protocol.StepCounter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists what a text may have been before other systems escaped or misdecoded it, as "Decodings" in docs/matching-specification.md defines. */
final class Decodings {
    /** An ASCII text without any of these has no other decoding. {@link PhraseSearch} tests for the same characters. */
    static final String ASCII_MARKS = "&%<=?\\_";

    private static final boolean[] IS_ASCII_MARK = new boolean[0x80];

    static {
        ASCII_MARKS.chars().forEach(mark -> IS_ASCII_MARK[mark] = true);
    }

    /** Question marks that no letter touches are a lost run only if they can be one letter, and are no placeholder for the whole field. */
    private static final Pattern LOST_RUN = Pattern.compile("""
            (?x) (?<=\\p{L}) M++
            | (?<!M) (?: M++ (?=\\p{L}) | \\?*+ \\uFFFD M*+ | (?!\\A\\?+\\z) \\?{1,2}+ (?!M) )
            """.replace("M", "[?\\uFFFD]"));

    /** An encoder replaces a letter, each byte of its UTF-8, or each byte of that after a misdecoding. */
    private static final int MAX_MARKS_PER_LETTER = 4;

    /** The work of building the patterns with lost letters. */
    private static final int STEPS_PER_POSITION = 16;

    // Foreign text would match every name if each of its letters could be any letter. These limit the runs that can.
    static final int MAX_WIDE_RUN_LENGTH = 3;
    private static final int MAX_LOST_COUNT_FOR_INITIALS = 2;
    private static final int MAX_LOST_COUNT_FOR_WORDS = 8;

    private static final Map<MatchingVersion, List<CodePage>> CODE_PAGES_BY_VERSION = Stream.of(
                    MatchingVersion.values())
            .collect(Collectors.toUnmodifiableMap(version -> version, CodePage::listCodePages));

    /**
     * @param texts the decodings, and the combinations of each pattern that the caller lists
     * @param latticePatterns the other patterns
     */
    record Guesses(Set<String> texts, List<Alternatives> latticePatterns) {
        Guesses unite(Guesses other) {
            Set<String> allTexts = new LinkedHashSet<>(texts);
            allTexts.addAll(other.texts);
            return new Guesses(
                    allTexts,
                    Stream.concat(latticePatterns.stream(), other.latticePatterns.stream())
                            .toList());
        }
    }

    private Decodings() {}

    /** Returns {@code text}, followed by its other decodings. */
    static Set<String> listDecodings(String text, MatchingVersion version, StepCounter steps) {
        Set<String> decodings = listSourceDecodings(text, version, steps);
        String unfolded = unfoldText(text, version);
        if (!unfolded.equals(text)) {
            decodings = new LinkedHashSet<>(decodings);
            decodings.addAll(listSourceDecodings(unfolded, version, steps));
        }
        return decodings;
    }

    private static String unfoldText(String text, MatchingVersion version) {
        return version.isAtLeast(MatchingVersion.V6) ? EmailFolding.unfoldText(text) : text;
    }

    private static Set<String> listSourceDecodings(String text, MatchingVersion version, StepCounter steps) {
        boolean hasExactEncodings = version.isAtLeast(MatchingVersion.V6);
        if (!version.isAtLeast(MatchingVersion.V4)
                || !(Escapes.hasEscape(text)
                        || CodePage.mayBeMisdecoded(text)
                        || (hasExactEncodings && ExactEncodings.mayBeMisdecoded(text)))) {
            return Set.of(text);
        }
        String unescaped = Escapes.unescape(text, steps);
        Set<String> decodings = new LinkedHashSet<>(List.of(text, unescaped));
        if (CodePage.mayBeMisdecoded(unescaped)) {
            getCodePages(version).forEach(codePage -> addRepairs(codePage, unescaped, decodings, steps));
        }
        if (hasExactEncodings) {
            ExactEncodings.addRepairs(unescaped, decodings, steps);
        }
        return decodings;
    }

    private static List<CodePage> getCodePages(MatchingVersion version) {
        return Objects.requireNonNull(CODE_PAGES_BY_VERSION.get(version));
    }

    /** Like {@link #listDecodings}, and also guesses what a change of letter case or a replacement character has lost. */
    static Guesses guessTexts(
            String text, MatchingVersion version, Predicate<Alternatives> isListed, StepCounter steps) {
        Guesses guesses = guessSourceTexts(text, version, isListed, steps);
        String unfolded = unfoldText(text, version);
        return unfolded.equals(text) ? guesses : guesses.unite(guessSourceTexts(unfolded, version, isListed, steps));
    }

    private static Guesses guessSourceTexts(
            String text, MatchingVersion version, Predicate<Alternatives> isListed, StepCounter steps) {
        Set<String> decodings = listSourceDecodings(text, version, steps);
        if (!version.isAtLeast(MatchingVersion.V4) || (decodings.size() == 1 && !hasLostMark(text))) {
            return new Guesses(decodings, List.of());
        }
        var guesses = new Guesses(new LinkedHashSet<>(decodings), new ArrayList<>());
        for (Alternatives pattern : listPatterns(Escapes.unescape(text, steps), version, steps)) {
            if (isListed.test(pattern)) {
                guesses.texts().addAll(pattern.listCombinations());
            } else {
                guesses.latticePatterns().add(pattern);
            }
        }
        return guesses;
    }

    /** Returns what a name may have been before the letter or escape inside which a label cut it, apart from its {@code guesses}. */
    static Guesses guessCutTexts(
            String text,
            Guesses guesses,
            MatchingVersion version,
            Predicate<Alternatives> isListed,
            StepCounter steps) {
        String shortened = Escapes.removeCutEnd(text);
        boolean isShorter = shortened.length() < text.length();
        Guesses shortenedGuesses = isShorter ? guessTexts(shortened, version, isListed, steps) : guesses;
        Set<String> texts = new LinkedHashSet<>();
        shortenedGuesses.texts().forEach(guess -> texts.add(removeCutLetter(guess, !guess.equals(shortened))));
        texts.removeAll(guesses.texts());
        return new Guesses(texts, isShorter ? shortenedGuesses.latticePatterns() : List.of());
    }

    private static boolean hasLostMark(String text) {
        return text.indexOf('?') >= 0 || text.indexOf('\uFFFD') >= 0;
    }

    private static Set<Alternatives> listPatterns(String text, MatchingVersion version, StepCounter steps) {
        steps.addSteps(STEPS_PER_POSITION * text.length());
        Set<Alternatives> patterns = new LinkedHashSet<>();
        List<MatchResult> lostRuns =
                hasLostMark(text) ? LOST_RUN.matcher(text).results().toList() : List.of();
        char[] markedCharacters = text.toCharArray();
        lostRuns.forEach(run -> Arrays.fill(markedCharacters, run.start(), run.end(), '\uFFFD'));
        String marked = new String(markedCharacters);
        for (String source : marked.equals(text) ? List.of(text) : List.of(text, marked)) {
            for (CodePage codePage : getCodePages(version)) {
                Alternatives repairs = codePage.repairIgnoringCase(source, steps);
                if (repairs != null) {
                    patterns.add(repairs);
                    patterns.add(Objects.requireNonNullElse(codePage.repairExactly(repairs, steps), repairs));
                }
            }
        }
        for (int markCount = 1; markCount <= MAX_MARKS_PER_LETTER; markCount++) {
            addLostLetters(text, lostRuns, markCount, version, patterns);
        }
        if (version.isAtLeast(MatchingVersion.V6)) {
            LostBytes.addPatterns(marked, patterns, steps);
        }
        return patterns;
    }

    /** Returns whether {@code text} is ASCII without {@link #ASCII_MARKS}, so that decodings and guesses add no reading. */
    static boolean isPlainAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= IS_ASCII_MARK.length || IS_ASCII_MARK[character]) {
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

    private static void addRepairs(CodePage codePage, String text, Set<String> decodings, StepCounter steps) {
        Alternatives repairs = codePage.repairIgnoringCase(text, steps);
        if (repairs != null) {
            addRepair(codePage, repairs.getFirst(), decodings, steps);
        }
        String repaired = codePage.repairText(text, steps);
        if (repaired.length() < text.length()) {
            addRepair(codePage, repaired, decodings, steps);
        }
    }

    /** A text can be misdecoded twice. */
    private static void addRepair(CodePage codePage, String repaired, Set<String> decodings, StepCounter steps) {
        decodings.add(repaired);
        decodings.add(codePage.repairText(repaired, steps));
    }

    /** {@code run} stands for {@code runLength} of a pattern's {@code lostCount} lost letters. */
    private static boolean mayBeAnyLetters(String text, MatchResult run, int runLength, int lostCount) {
        int keptCount = 0;
        for (int index = run.start() - 1; index >= 0 && Character.isLetter(text.charAt(index)); index--) {
            keptCount++;
        }
        for (int index = run.end(); index < text.length() && Character.isLetter(text.charAt(index)); index++) {
            keptCount++;
        }
        if (keptCount == 0) {
            return runLength == 1 && lostCount <= MAX_LOST_COUNT_FOR_INITIALS;
        }
        return runLength <= MAX_WIDE_RUN_LENGTH
                && (lostCount <= MAX_LOST_COUNT_FOR_WORDS || keptCount >= 2 * runLength);
    }

    /** Adds the pattern with a lost letter for each {@code markCount} characters, in each lost run that they divide. */
    private static void addLostLetters(
            String text,
            List<MatchResult> lostRuns,
            int markCount,
            MatchingVersion version,
            Set<Alternatives> patterns) {
        List<List<String>> positions = new ArrayList<>();
        int lostCount = lostRuns.stream()
                .mapToInt(run -> run.end() - run.start())
                .filter(length -> length % markCount == 0)
                .map(length -> length / markCount)
                .sum();
        int copiedEnd = 0;
        for (MatchResult run : lostRuns) {
            if ((run.end() - run.start()) % markCount == 0) {
                positions.addAll(
                        Alternatives.of(text.substring(copiedEnd, run.start())).positions());
                int letterCount = (run.end() - run.start()) / markCount;
                boolean mayBeAnyLetter =
                        version.isAtLeast(MatchingVersion.V6) && mayBeAnyLetters(text, run, letterCount, lostCount);
                positions.addAll(Collections.nCopies(
                        letterCount, mayBeAnyLetter ? Alternatives.ALL_LETTERS : Alternatives.COMMON_LETTERS));
                copiedEnd = run.end();
            }
        }
        if (copiedEnd > 0) {
            positions.addAll(Alternatives.of(text.substring(copiedEnd)).positions());
            patterns.add(new Alternatives(positions));
        }
    }
}
