package io.shunt.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the shorter and longer forms of a person's name, as "Fuzzy names" in docs/matching-specification.md defines. */
final class PersonalNames {
    // A test compares these lists with docs/matching-specification.md.
    static final Set<String> ORGANIZATION_WORDS = Set.of("""
            agency air airlines airways and army association banco bank brigade brigades bureau center centre committee
            construction council development electronics energy engineering enterprise enterprises exchange export factory
            for force forces foundation front fund gas general global group grupo holding holdings import industrial
            industries industry institute insurance international investment investments lines logistics machinery marine
            maritime metals ministry movement national of oil organisation organization party petrochemical petroleum plant
            research service services shipping society solutions steel systems technologies technology the trade trading
            transport travel trust union university
            """.split("\\s"));
    static final Set<String> PARTICLES =
            Set.of("abd abu al ben bin bint da das de del della den der di do dos du el ibn la las le los van von y"
                    .split(" "));

    private static final int MAX_WORD_COUNT = 6;

    /** A shorter name is too close to others for an edit in a short word. */
    private static final int MIN_EDITED_LETTER_COUNT = 8;

    private static final int MIN_FAMILY_NAME_LENGTH = 2;

    private PersonalNames() {}

    /** Passes each form as a marked phrase, if {@code name} may be a person's. */
    static void forEachShortForm(NormalizedText name, MatchingVersion version, Consumer<String> action) {
        int comma = name.findComma(0);
        List<String> words = splitWords(name, 0, name.length());
        if (words.size() > MAX_WORD_COUNT
                || !Collections.disjoint(words, ORGANIZATION_WORDS)
                || name.toString().chars().anyMatch(Character::isDigit)
                || name.findConjunction() < name.length()
                || hasLegalForm(name, version)) {
            return;
        }
        if (comma == name.length()) {
            addForms(words, version, action);
            return;
        }
        List<String> familyName = splitWords(name, 0, comma);
        List<String> givenNames = splitWords(name, comma + 1, name.findComma(comma + 1));
        addForms(concatenate(givenNames, familyName), version, action);
        for (List<String> given : List.of(givenNames, givenNames.subList(0, 1))) {
            for (List<String> family : List.of(familyName, familyName.subList(0, Math.max(1, familyName.size() - 1)))) {
                if (!PARTICLES.contains(family.getLast()) && !PARTICLES.contains(given.getLast())) {
                    action.accept(String.join(" ", concatenate(given, family)));
                    action.accept(String.join(" ", concatenate(family, given)));
                }
            }
        }
    }

    /** From matching version 6, a part of a word is no legal form here, so "Sa'id" is no "SA". */
    private static boolean hasLegalForm(NormalizedText name, MatchingVersion version) {
        BitSet ends = LegalForms.COMMON.findEnds(name);
        BitSet starts = LegalForms.COMMON.findStarts(name, ends.nextSetBit(0));
        return IntStream.concat(starts.stream().map(start -> start - 1), ends.stream())
                .filter(gap -> gap > 0 && gap < name.length())
                .anyMatch(gap -> !version.isAtLeast(MatchingVersion.V6)
                        || name.charAt(gap) == NormalizedText.HARD_GAP
                        || name.findComma(gap) == gap);
    }

    /** {@code words} start with the given name. */
    private static void addForms(List<String> words, MatchingVersion version, Consumer<String> action) {
        int count = words.size();
        if (count > 1 && version.isAtLeast(MatchingVersion.V6)) {
            addOtherOrders(words, action);
            addInitials(words, action);
            addEdits(String.join(" ", words), action);
            addSplitNames(words, action);
        } else if (count == 2 && words.stream().allMatch(word -> NameEdits.findWordEnd(word, 0) == word.length())) {
            action.accept(NameScope.SPLIT.markPhrase(String.join(" ", words)));
        }
        for (int index = 1; index < count - 1; index++) {
            List<String> head = words.subList(0, index);
            if (!PARTICLES.contains(head.getLast())) {
                action.accept(String.join(" ", concatenate(head, words.subList(index + 1, count))));
                action.accept(String.join(" ", concatenate(head, words.subList(count - 1, count))));
            }
        }
        // "Juan Carlos Garcia" is not "Juan Carlos Lopez", so a name without its last word must be the whole field.
        if (count > 2 && !PARTICLES.contains(words.get(count - 2))) {
            action.accept(NameScope.WHOLE_NAME.markPhrase(String.join(" ", words.subList(0, count - 1))));
            if (!PARTICLES.contains(words.getFirst())) {
                action.accept(NameScope.WHOLE_NAME.markPhrase(words.getFirst() + " " + words.get(count - 2)));
            }
        }
    }

    /** A field may add middle names after any word but a particle, or spell out the name's middle initials. */
    private static void addSplitNames(List<String> words, Consumer<String> action) {
        int count = words.size();
        for (int index = 1; index < count; index++) {
            if (index == 1 || !PARTICLES.contains(words.get(index - 1))) {
                addSplitName(words.subList(0, index), words.subList(index, count), action);
            }
        }
        if (count > 2 && words.subList(1, count - 1).stream().allMatch(PersonalNames::hasOnlyInitials)) {
            addSplitName(words.subList(0, 1), words.subList(count - 1, count), action);
        }
    }

    /** The field may have the tokens of each word apart or joined: {@code O'Brien} or {@code OBrien}. */
    private static void addSplitName(List<String> head, List<String> tail, Consumer<String> action) {
        for (String tokenGap : List.of(String.valueOf(NormalizedText.SOFT_GAP), "")) {
            action.accept(NameScope.WIDELY_SPLIT.markPhrase(
                    joinSoftly(head, tokenGap) + NormalizedText.HARD_GAP + joinSoftly(tail, tokenGap)));
        }
    }

    /** Returns {@code words} with a soft gap between each two, and {@code tokenGap} for each gap inside one. */
    private static String joinSoftly(List<String> words, String tokenGap) {
        return words.stream()
                .map(word -> word.replace(NormalizedText.INITIALS_GAP, NormalizedText.SOFT_GAP)
                        .replace(String.valueOf(NormalizedText.SOFT_GAP), tokenGap))
                .collect(Collectors.joining(String.valueOf(NormalizedText.SOFT_GAP)));
    }

    /** Neither a list nor a label need mark a family name that comes first. */
    private static void addOtherOrders(List<String> words, Consumer<String> action) {
        int count = words.size();
        for (int index = 1; index < count; index++) {
            if (!PARTICLES.contains(words.get(index - 1))) {
                action.accept(String.join(" ", concatenate(words.subList(index, count), words.subList(0, index))));
            }
        }
        if (count > 2 && Collections.disjoint(words, PARTICLES)) {
            action.accept(words.getLast() + " " + words.getFirst());
            action.accept(NameScope.WHOLE_NAME.markPhrase(words.get(1) + " " + words.getFirst()));
        }
    }

    private static void addInitials(List<String> words, Consumer<String> action) {
        int last = words.size() - 1;
        for (int index = 1; index < last; index++) {
            action.accept(String.join(" ", abbreviateWords(words, index, index + 1)));
            action.accept(String.join(" ", abbreviateWords(words, 1, index + 1)));
        }
        // Initials and one word say little, so they must be the whole field.
        if (NormalizedText.countLetters(words.getLast(), 0, words.getLast().length()) >= MIN_FAMILY_NAME_LENGTH) {
            action.accept(NameScope.WHOLE_NAME.markPhrase(String.join(" ", abbreviateWords(words, 0, 1))));
            for (int initialCount : List.of(1, last)) {
                String initials =
                        String.join(" ", abbreviateWords(words, 0, last).subList(0, initialCount));
                action.accept(NameScope.WHOLE_NAME.markPhrase(initials + " " + words.getLast()));
                action.accept(NameScope.WHOLE_NAME.markPhrase(words.getLast() + " " + initials));
            }
        }
    }

    private static void addEdits(String phrase, Consumer<String> action) {
        if (NormalizedText.countLetters(phrase, 0, phrase.length()) >= MIN_EDITED_LETTER_COUNT
                && NameEdits.hasEditableWord(phrase, NameEdits.MIN_SHORT_WORD_LENGTH, NameEdits.MIN_WORD_LENGTH - 1)) {
            FuzzySearch.forEachEditedPhrase(NameScope.EDITED_SHORT_WORD, phrase, action);
        }
    }

    /** Returns {@code words} with an initial for each from {@code start} to {@code end}. */
    private static List<String> abbreviateWords(List<String> words, int start, int end) {
        List<String> abbreviated = new ArrayList<>(words);
        abbreviated.subList(start, end).replaceAll(word -> Character.toString(word.codePointAt(0)));
        return abbreviated;
    }

    private static boolean hasOnlyInitials(String word) {
        return word.length() == 2 * NormalizedText.countLetters(word, 0, word.length()) - 1;
    }

    /** A word can have soft gaps, as in {@code al-Rashid}. */
    private static List<String> splitWords(NormalizedText name, int start, int end) {
        return List.of(name.getPhrase(start, end).split(" ", -1));
    }

    private static List<String> concatenate(List<String> first, List<String> second) {
        List<String> words = new ArrayList<>(first);
        words.addAll(second);
        return words;
    }
}
