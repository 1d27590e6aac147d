package io.shunt.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Expands the items of {@code party} and {@code keyword} to the phrases that a scan's text is searched for. */
final class Phrases {
    /** No ideograph precedes this character. */
    private static final char FIRST_CJK_CHARACTER = '\u3000';

    private Phrases() {}

    /** Throws {@link io.shunt.api.ShuntException} if an item is invalid. It is much faster than {@link #expand}. */
    static void validate(RuleField field, List<String> items) {
        for (int index = 0; index < items.size(); index++) {
            String item = items.get(index);
            RuleValidator.validateText(field, item, RuleValidator.MAX_ITEM_LENGTH);
            if (!hasToken(item) && !CharacterFolding.hasFillerLetter(item)) {
                throw field.createError(item, "has no letter or digit");
            }
        }
    }

    /** Returns at least one phrase, unless {@code items} is empty. */
    static List<String> expand(RuleField field, List<String> items) {
        if (items.isEmpty()) {
            return List.of();
        }
        List<String> phrases = new ArrayList<>(items.size());
        for (String item : items) {
            if (hasIdeograph(item)) {
                HanVariants.getSpellings(item).forEach(spelling -> addReadings(field, spelling, phrases));
            } else {
                addReadings(field, item, phrases);
            }
        }
        // A stored rule version can have an item of only filler letters. Its condition must not become absent.
        return phrases.isEmpty() ? List.of(NormalizedText.UNMATCHABLE_PHRASE) : phrases;
    }

    private static boolean hasToken(String item) {
        for (int index = 0; index < item.length(); index++) {
            String folded = CharacterFolding.fold(item.codePointAt(index)).visual();
            for (int foldedIndex = 0; foldedIndex < folded.length(); foldedIndex++) {
                if (!NormalizedText.isGap(folded.charAt(foldedIndex))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean hasIdeograph(String item) {
        for (int index = 0; index < item.length(); index++) {
            if (item.charAt(index) >= FIRST_CJK_CHARACTER && Character.isIdeographic(item.codePointAt(index))) {
                return true;
            }
        }
        return false;
    }

    private static void addReadings(RuleField field, String item, List<String> phrases) {
        for (NormalizedText reading : NormalizedText.createReadings(item)) {
            if (reading.length() > 0 && field == RuleField.PARTY) {
                addNameVariants(reading, phrases);
            } else if (reading.length() > 0) {
                phrases.add(reading.toString());
            }
        }
    }

    /** Adds the name with and without its legal forms, but no variant that can only occur where a shorter one does. */
    private static void addNameVariants(NormalizedText name, List<String> phrases) {
        BitSet ends = LegalForms.findEnds(name);
        int coreEnd = ends.nextSetBit(0);
        BitSet starts = LegalForms.findStarts(name, coreEnd);
        int coreStart = starts.length() - 1;
        int wordStart = coreStart;
        while (wordStart > 0 && name.charAt(wordStart - 1) != NormalizedText.HARD_GAP) {
            wordStart = starts.previousSetBit(wordStart - 1);
        }
        for (int end = coreEnd; end > 0; end = ends.nextSetBit(end + 1)) {
            phrases.add(name.getPhrase(coreStart, end));
            if (wordStart < coreStart) {
                phrases.add(name.getPhrase(wordStart, end));
            }
            if (end < name.length() && name.charAt(end) == NormalizedText.HARD_GAP) {
                break;
            }
        }
        // What looks like a legal form can belong to a person's name, which is then inverted whole: "KIM, Se Hun".
        boolean hasLegalForm = coreEnd - coreStart < name.length();
        if (name.findComma(coreStart) < coreEnd) {
            phrases.add(invertName(name, coreStart, coreEnd));
            if (hasLegalForm) {
                phrases.add(invertName(name, 0, name.length()));
            }
        } else if (hasLegalForm && name.findComma(0) == name.length()) {
            phrases.add(name.toString());
        }
    }

    /** Returns {@code Given Family} for a range that has {@code Family, Given}. */
    private static String invertName(NormalizedText name, int start, int end) {
        int comma = name.findComma(start);
        String givenName = name.getPhrase(comma + 1, Math.min(end, name.findComma(comma + 1)));
        return givenName + NormalizedText.HARD_GAP + name.getPhrase(start, comma);
    }
}
