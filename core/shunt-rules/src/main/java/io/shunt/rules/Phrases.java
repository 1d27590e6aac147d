package io.shunt.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Expands the items of {@code party} and {@code keyword} to the phrases that a scan's text is searched for. */
final class Phrases {
    /** No ideograph precedes this character. */
    private static final char FIRST_CJK_CHARACTER = '\u3000';

    /** No letter of {@link LegalForms#ABBREVIATIONS} precedes this character. */
    private static final char FIRST_HANGUL_JAMO = '\u1100';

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
            Set<String> variants = new LinkedHashSet<>();
            ItemParts.splitItem(field, item).forEach(part -> addPart(field, part, variants));
            phrases.addAll(variants);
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

    private static void addPart(RuleField field, String part, Set<String> phrases) {
        addSpellings(field, part, phrases);
        if (field == RuleField.PARTY && part.chars().anyMatch(character -> character >= FIRST_HANGUL_JAMO)) {
            String name = LegalForms.removeAbbreviations(part);
            if (!name.equals(part)) {
                addSpellings(field, name, phrases);
            }
        }
    }

    private static void addSpellings(RuleField field, String item, Set<String> phrases) {
        if (hasIdeograph(item)) {
            HanVariants.getSpellings(item).forEach(spelling -> addReadings(field, spelling, phrases));
        } else {
            addReadings(field, item, phrases);
        }
    }

    private static void addReadings(RuleField field, String item, Set<String> phrases) {
        for (NormalizedText reading : NormalizedText.createReadings(item)) {
            if (reading.length() > 0 && field == RuleField.PARTY) {
                addNameVariants(reading, LegalForms.COMMON, phrases);
                // What looks like a rarer form can be the name itself: "OOO Est" is not "OOO".
                String core = LegalForms.ALL.getCore(reading);
                if (core.length() < reading.length()
                        && !core.equals(LegalForms.COMMON.getCore(reading))
                        && !LegalForms.COMMON.isForm(core)) {
                    addNameVariants(reading, LegalForms.ALL, phrases);
                }
            } else if (reading.length() > 0) {
                phrases.add(reading.toString());
            }
        }
    }

    /** Adds the name with and without its legal forms, but no variant that can only occur where a shorter one does. */
    private static void addNameVariants(NormalizedText name, LegalForms forms, Set<String> phrases) {
        BitSet ends = forms.findEnds(name);
        int coreEnd = ends.nextSetBit(0);
        BitSet starts = forms.findStarts(name, coreEnd);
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
        addVariantsWithoutAffixes(name, coreStart, coreEnd, phrases);
        if (hasLegalForm && (name.findComma(coreStart) < coreEnd || name.findComma(0) == name.length())) {
            addVariantsWithoutAffixes(name, 0, name.length(), phrases);
        }
    }

    private static void addVariantsWithoutAffixes(NormalizedText name, int start, int end, Set<String> phrases) {
        int suffixGap = NameAffixes.skipSuffixes(name, start, end);
        // One word is no person's whole name: "Fund II" is not "Fund".
        if (suffixGap > start
                && suffixGap < end
                && name.getPhrase(start, suffixGap).indexOf(NormalizedText.HARD_GAP) >= 0) {
            phrases.add(name.getPhrase(start, suffixGap));
        }
        if (name.findComma(start) < end) {
            NormalizedText stripped = NameAffixes.removeAffixes(name, start, end);
            if (stripped.findComma(0) < stripped.length()) {
                phrases.add(invertName(stripped, 0, stripped.length()));
            }
        }
    }

    /** Returns {@code Given Family} for a range that has {@code Family, Given}. */
    private static String invertName(NormalizedText name, int start, int end) {
        int comma = name.findComma(start);
        String givenName = name.getPhrase(comma + 1, Math.min(end, name.findComma(comma + 1)));
        return givenName + NormalizedText.HARD_GAP + name.getPhrase(start, comma);
    }
}
