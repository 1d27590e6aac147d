package io.shunt.rules;

import io.shunt.api.NameMatch;
import io.shunt.protocol.StepCounter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Expands the items of {@code party} and {@code keyword} to the phrases that a scan's text is searched for. */
final class Phrases {
    /** No ideograph precedes this character. */
    private static final char FIRST_CJK_CHARACTER = '\u3000';

    /** A phrase adds at least this to a rule's compiled size, besides its text. */
    private static final int PHRASE_OVERHEAD_BYTES = 24;

    private static final int MAX_COMPARED_PHRASE_COUNT = 16;

    /** From this many letters, the other words of a name outweigh an edit in a short one. */
    private static final int MIN_SHORT_EDIT_LETTER_COUNT = 12;

    /** The current item's phrases after the first {@link #MAX_COMPARED_PHRASE_COUNT}. */
    private final Set<String> furtherPhrases = new HashSet<>();

    private List<String> phrases = List.of();

    /** The index of the current item's first phrase. */
    private int itemStart;

    private final MatchingVersion version;
    private final NameMatch match;

    /** That of the name whose variants are being added. */
    private NameScope scope = NameScope.TOKENS;

    /** Whether that name also matches after an edit or an omission. */
    private boolean isFuzzy;

    /** Ends each phrase of that name. See {@link RemovedInitials}. */
    private String suffix = "";

    private long remainingBytes;

    /** One item can expand to thousands of times its size, so the expansion ends when the phrases exceed {@code maxBytes}. */
    Phrases(MatchingVersion version, NameMatch match, long maxBytes) {
        this.match = match;
        this.version = version;
        remainingBytes = maxBytes;
    }

    /** Returns whether a result of {@link #expand} is incomplete. */
    boolean isTooLarge() {
        return remainingBytes < 0;
    }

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
    List<String> expand(RuleField field, List<String> items) {
        if (items.isEmpty()) {
            return List.of();
        }
        phrases = new ArrayList<>(items.size());
        for (String item : items) {
            if (isTooLarge()) {
                break;
            }
            itemStart = phrases.size();
            furtherPhrases.clear();
            for (String decoding : Decodings.listDecodings(item, version, StepCounter.UNLIMITED)) {
                addPart(field, decoding);
                for (String part : ItemParts.splitItem(field, decoding)) {
                    addPart(field, part);
                }
            }
            if (version.isAtLeast(MatchingVersion.V6)) {
                addLossySpellings(field, item);
            }
        }
        // A stored rule version can have an item of only filler letters. Its condition must not become absent.
        return phrases.isEmpty() ? List.of(NormalizedText.UNMATCHABLE_PHRASE) : phrases;
    }

    private void addLossySpellings(RuleField field, String item) {
        boolean isWholeName = field == RuleField.PARTY && match == NameMatch.WHOLE_NAME;
        LossySpellings.forEachSpelling(item, (spelling, spellingScope) -> {
            String phrase = ItemParts.getPlainReading(spelling).toString();
            if (!phrase.isEmpty()) {
                addPhrase((isWholeName ? NameScope.WHOLE_NAME : spellingScope).markPhrase(phrase));
            }
        });
    }

    /** A set is slower for the few phrases of an ordinary item, and a list for the thousands of a contrived one. */
    private boolean isNewVariant(String phrase) {
        int listEnd = itemStart + MAX_COMPARED_PHRASE_COUNT;
        for (int index = itemStart; index < Math.min(listEnd, phrases.size()); index++) {
            if (phrases.get(index).equals(phrase)) {
                return false;
            }
        }
        return phrases.size() < listEnd || furtherPhrases.add(phrase);
    }

    private void addVariant(String phrase) {
        addPhrase((match == NameMatch.WHOLE_NAME ? NameScope.WHOLE_NAME : scope).markPhrase(phrase));
    }

    /** A legal form is not edited, because the name matches without it. It would also give many names the same key. */
    private void addVariant(String phrase, boolean isWithinCore) {
        addVariant(phrase);
        if (!isWithinCore) {
            return;
        }
        boolean isVersion6 = version.isAtLeast(MatchingVersion.V6);
        if (isVersion6) {
            addSwappedHalves(
                    phrase, NameEdits.findWordEnd(phrase, 0), NameEdits.findLastWordStart(phrase, phrase.length()) - 1);
            addSwappedHalves(
                    phrase, phrase.indexOf(NormalizedText.HARD_GAP), phrase.lastIndexOf(NormalizedText.HARD_GAP));
        }
        if (!isFuzzy) {
            return;
        }
        int letterCount = NormalizedText.countLetters(phrase, 0, phrase.length());
        NameScope editScope = isVersion6 && letterCount >= MIN_SHORT_EDIT_LETTER_COUNT
                ? NameScope.EDITED_SHORT_WORD
                : NameScope.EDITED;
        if (NameEdits.hasEditableWord(phrase, editScope.getMinEditedLength(), Integer.MAX_VALUE)) {
            FuzzySearch.forEachEditedPhrase(editScope, phrase, this::addPhrase);
        }
        if (isVersion6 && letterCount >= NameEdits.MIN_WORD_LENGTH) {
            addPhrase(FuzzySearch.markUnspacedPhrase(phrase, /* omitsEnd= */ false));
        }
    }

    /** A label often has a name of two words in the other order, without a comma. Such a name's first gap is its last. */
    private void addSwappedHalves(String phrase, int gap, int lastGap) {
        if (gap == lastGap
                && NormalizedText.countLetters(phrase, 0, gap) >= NameEdits.MIN_SHORT_WORD_LENGTH
                && NormalizedText.countLetters(phrase, gap + 1, phrase.length()) >= NameEdits.MIN_SHORT_WORD_LENGTH) {
            addVariant(phrase.substring(gap + 1) + NormalizedText.HARD_GAP + phrase.substring(0, gap));
        }
    }

    /** A field that omits spaces may also omit those between a name and its legal forms. */
    private void addUnspacedNames(NormalizedText name, int coreStart, BitSet ends) {
        for (int end = ends.nextSetBit(0); end > 0 && !isTooLarge(); end = ends.nextSetBit(end + 1)) {
            for (int start : List.of(coreStart, 0)) {
                boolean hasTrailingForm = end > ends.nextSetBit(0);
                if ((start < coreStart || hasTrailingForm)
                        && name.countLetters(start) - name.countLetters(end) >= NameEdits.MIN_WORD_LENGTH) {
                    addPhrase(FuzzySearch.markUnspacedPhrase(
                            name.getPhrase(start, end), /* omitsEnd= */ start == coreStart));
                }
            }
        }
    }

    private void addPhrase(String markedPhrase) {
        String phrase = suffix.isEmpty() ? markedPhrase : markedPhrase + suffix;
        if (!isTooLarge() && isNewVariant(phrase)) {
            phrases.add(phrase);
            remainingBytes -= PHRASE_OVERHEAD_BYTES + (long) Character.BYTES * phrase.length();
        }
    }

    static boolean hasToken(String item) {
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

    private void addPart(RuleField field, String part) {
        if (field != RuleField.PARTY) {
            addSpellings(field, part);
            if (version.isAtLeast(MatchingVersion.V6)) {
                ItemParts.listSeparatedKeywords(part).stream()
                        .flatMap(keyword -> Stream.of(NormalizedText.createReadings(keyword)))
                        .forEach(reading -> addPhrase(NameScope.WHOLE_NAME.markPhrase(reading.toString())));
            }
            return;
        }
        addParty(part, NameScope.TOKENS);
        if (version.isAtLeast(MatchingVersion.V6)) {
            DerivedNames.addWithoutInitials(part, (shortened, nameScope) -> {
                suffix = match == NameMatch.FUZZY
                        ? ""
                        : RemovedInitials.fromName(part).encodeSuffix();
                addParty(shortened, nameScope);
                suffix = "";
            });
        }
        if (version.isAtLeast(MatchingVersion.V4)) {
            DerivedNames.forEachName(part, version, this::addParty);
        }
    }

    private void addParty(String name, NameScope nameScope) {
        scope = nameScope;
        isFuzzy = match == NameMatch.FUZZY && scope == NameScope.TOKENS;
        addPartySpellings(name);
        isFuzzy = false;
        if (version.isAtLeast(MatchingVersion.V6) && scope == NameScope.TOKENS) {
            addSparseCuts(name);
        }
        if (version.isAtLeast(MatchingVersion.V5)) {
            for (String variant : WordVariants.listVariants(name, version)) {
                if (!isTooLarge()) {
                    addPartySpellings(variant);
                }
            }
        }
    }

    /** Adds each start of {@code name} that fills a label, also after a title, but has too few letters for {@link NameScope#TRUNCATED}. */
    private void addSparseCuts(String name) {
        int letterCount = 0;
        for (int length = 1; length < name.length(); length++) {
            letterCount += Character.isLetterOrDigit(name.charAt(length - 1)) ? 1 : 0;
            if (letterCount >= NameScope.MIN_TRUNCATED_LETTER_COUNT) {
                return;
            }
            if (length >= NameScope.getMinTruncatedFieldLength(version) && letterCount > 0 && !isTooLarge()) {
                Stream.of(NormalizedText.createReadings(name.substring(0, length)))
                        .filter(reading -> reading.length() > 0)
                        .forEach(reading -> addPhrase(NameScope.WHOLE_NAME.markPhrase(reading.toString())));
            }
        }
    }

    private void addPartySpellings(String name) {
        addSpellings(RuleField.PARTY, name);
        String withoutAbbreviations = LegalForms.removeAbbreviations(name);
        if (!withoutAbbreviations.equals(name)) {
            addSpellings(RuleField.PARTY, withoutAbbreviations);
        }
    }

    private void addSpellings(RuleField field, String item) {
        if (hasIdeograph(item)) {
            HanVariants.getSpellings(item).forEach(spelling -> addReadings(field, spelling));
        } else {
            addReadings(field, item);
        }
    }

    private void addReadings(RuleField field, String item) {
        String withoutDashes = KanaDashes.replaceDashes(item);
        if (!withoutDashes.equals(item)) {
            addReadings(field, withoutDashes);
        }
        NormalizedText[] readings = NormalizedText.createReadings(item);
        if (field == RuleField.PARTY && version.isAtLeast(MatchingVersion.V6)) {
            readings = NormalizedText.addSpacedReadings(item, readings);
        }
        for (NormalizedText reading : readings) {
            if (reading.length() > 0 && field == RuleField.PARTY) {
                addNameReading(reading);
                if (version.isAtLeast(MatchingVersion.V6)) {
                    Addressing.listBareNames(reading).forEach(this::addBareName);
                }
            } else if (reading.length() > 0) {
                addPhrase(reading.toString());
            }
        }
    }

    private void addNameReading(NormalizedText reading) {
        addName(reading);
        addLongName(reading);
        if (isFuzzy) {
            PersonalNames.forEachShortForm(reading, version, this::addPhrase);
        }
    }

    /** What looks like a title can be initials: "MS General Trading" does not ban every "General Trading". */
    private void addBareName(NormalizedText name) {
        String core = LegalForms.ALL.getCore(name);
        if (core.length() < 2 || LegalForms.ALL.isForm(core)) {
            return;
        }
        NameScope itemScope = scope;
        boolean isItemFuzzy = isFuzzy;
        if (core.indexOf(NormalizedText.HARD_GAP) < 0 || DerivedNames.hasOnlyCommonWords(core)) {
            scope = NameScope.WHOLE_NAME;
            isFuzzy = false;
        }
        addNameReading(name);
        scope = itemScope;
        isFuzzy = isItemFuzzy;
    }

    /** Adds the orders in which a label that is too short for the name may start it. */
    private void addLongName(NormalizedText name) {
        int minLetterCount = version.isAtLeast(MatchingVersion.V6)
                ? NameScope.MIN_TRUNCATED_LETTER_COUNT + 1
                : NameScope.MIN_LONG_NAME_LETTER_COUNT;
        if (!version.isAtLeast(MatchingVersion.V4)
                || scope != NameScope.TOKENS
                || name.countLetters(0) < minLetterCount) {
            return;
        }
        int coreEnd = LegalForms.ALL.findEnds(name).nextSetBit(0);
        int coreStart = LegalForms.ALL.findStarts(name, coreEnd).length() - 1;
        addPhrase(NameScope.TRUNCATED.markPhrase(name.toString()));
        if (coreStart > 0) {
            addPhrase(NameScope.TRUNCATED.markPhrase(name.getPhrase(coreStart, name.length())));
        }
        if (name.findComma(coreStart) < coreEnd) {
            addPhrase(NameScope.TRUNCATED.markPhrase(name.invertName(0, name.length())));
        }
    }

    private void addName(NormalizedText name) {
        BitSet ends = LegalForms.ALL.findEnds(name);
        int coreEnd = ends.nextSetBit(0);
        BitSet starts = LegalForms.ALL.findStarts(name, coreEnd);
        int coreStart = starts.length() - 1;
        if (coreEnd - coreStart < name.length()) {
            BitSet commonEnds = LegalForms.COMMON.findEnds(name);
            BitSet commonStarts = LegalForms.COMMON.findStarts(name, commonEnds.nextSetBit(0));
            addNameVariants(name, commonStarts, commonEnds);
            // What looks like a rarer form can be the name itself: "OOO Est" is not "OOO".
            if ((commonEnds.nextSetBit(0) == coreEnd && commonStarts.length() == starts.length())
                    || LegalForms.COMMON.isForm(name.getPhrase(coreStart, coreEnd))) {
                return;
            }
        }
        addNameVariants(name, starts, ends);
    }

    /** Adds the name with and without its legal forms, but no variant that can only occur where a shorter one does. */
    private void addNameVariants(NormalizedText name, BitSet starts, BitSet ends) {
        int coreEnd = ends.nextSetBit(0);
        int coreStart = starts.length() - 1;
        int wordStart = coreStart;
        while (wordStart > 0 && name.charAt(wordStart - 1) != NormalizedText.HARD_GAP) {
            wordStart = starts.previousSetBit(wordStart - 1);
        }
        for (int end = coreEnd; end > 0; end = ends.nextSetBit(end + 1)) {
            addVariant(name.getPhrase(coreStart, end), end == coreEnd);
            if (wordStart < coreStart) {
                addVariant(name.getPhrase(wordStart, end));
            }
            if (end < name.length() && name.charAt(end) == NormalizedText.HARD_GAP) {
                break;
            }
        }
        if (isFuzzy && version.isAtLeast(MatchingVersion.V6)) {
            addUnspacedNames(name, coreStart, ends);
        }
        int formEnd = ends.nextSetBit(coreEnd + 1);
        boolean isJoined = version.isAtLeast(MatchingVersion.V6)
                && formEnd > 0
                && name.countLetters(coreStart) - name.countLetters(coreEnd) >= JoinedForms.MIN_NAME_LENGTH;
        if (isJoined) {
            addVariant(name.getPhrase(coreStart, coreEnd)
                    + NormalizedText.SOFT_GAP
                    + name.getPhrase(coreEnd + 1, formEnd));
        }
        // What looks like a legal form can belong to a person's name, which is then inverted whole: "KIM, Se Hun".
        boolean hasLegalForm = coreEnd - coreStart < name.length();
        if (name.findComma(coreStart) < coreEnd) {
            addVariant(name.invertName(coreStart, coreEnd), /* isWithinCore= */ true);
            if (hasLegalForm) {
                addVariant(name.invertName(0, name.length()));
            }
        } else if (hasLegalForm
                && name.findComma(0) == name.length()
                && !(isJoined && formEnd - coreStart == name.length())) {
            addVariant(name.toString());
        }
        addVariantsWithoutAffixes(name, coreStart, coreEnd, /* isWithinCore= */ true);
        if (hasLegalForm && (name.findComma(coreStart) < coreEnd || name.findComma(0) == name.length())) {
            addVariantsWithoutAffixes(name, 0, name.length(), /* isWithinCore= */ false);
        }
    }

    private void addVariantsWithoutAffixes(NormalizedText name, int start, int end, boolean isWithinCore) {
        int suffixGap = NameAffixes.skipSuffixes(name, start, end);
        // One word is no person's whole name: "Fund II" is not "Fund".
        if (suffixGap > start
                && suffixGap < end
                && name.getPhrase(start, suffixGap).indexOf(NormalizedText.HARD_GAP) >= 0) {
            addVariant(name.getPhrase(start, suffixGap), isWithinCore);
        }
        if (name.findComma(start) < end) {
            NormalizedText stripped = NameAffixes.removeAffixes(name, start, end);
            if (stripped != null && stripped.findComma(0) < stripped.length()) {
                addVariant(stripped.invertName(0, stripped.length()), isWithinCore);
            }
        }
    }
}
