package io.shunt.rules;

import java.util.BitSet;

/**
 * How much of a {@code shipper} or {@code consignee} a phrase must cover. A phrase starts with its scope's marker, which
 * hashes and filters take for a gap.
 */
enum NameScope {
    /** The phrase is some consecutive tokens of the field. */
    TOKENS(""),
    /** The phrase is the field, apart from the field's legal forms. */
    WHOLE_NAME("!"),
    /** The phrase starts with the field, apart from the field's leading legal forms and salutations. */
    TRUNCATED("#"),
    /** The phrase with one edit is some consecutive tokens. One more gap character selects its key in {@link FuzzySearch}. */
    EDITED("$"),
    /** The phrase has two tokens, and the field has one more between them. */
    SPLIT("&"),
    /** Like {@link #EDITED}, for a person's name or a long one, in which a shorter token may have the edit. */
    EDITED_SHORT_WORD("("),
    /** Like {@link #SPLIT}, for any number of tokens, with one or two more at its only hard gap. */
    WIDELY_SPLIT("*"),
    /** The phrase has no gap, and is the letters of some consecutive tokens. One more gap character selects its key. */
    UNSPACED("%");

    /** A label cuts a name to 30 or more characters, and may then lose a trailing space. */
    static final int MIN_TRUNCATED_FIELD_LENGTH = 29;

    /** From matching version 6, a field of this length counts as truncated, unless its cut end is damaged. */
    private static final int MIN_NARROW_FIELD_LENGTH = 20;

    /** A truncated field has at least this many letters and digits of the name. */
    static final int MIN_TRUNCATED_LETTER_COUNT = 16;

    /** Before matching version 6, only a name with this many letters and digits counts as too long for a label. */
    static final int MIN_LONG_NAME_LETTER_COUNT = 24;

    private final String marker;

    NameScope(String marker) {
        this.marker = marker;
    }

    /** From matching version 6, a field that is too short for {@link #getMinTruncatedFieldLength} can be cut inside a word. */
    static boolean mayBeTruncated(int fieldLength, MatchingVersion version) {
        return fieldLength
                >= (version.isAtLeast(MatchingVersion.V6) ? MIN_TRUNCATED_LETTER_COUNT : MIN_TRUNCATED_FIELD_LENGTH);
    }

    static int getMinTruncatedFieldLength(MatchingVersion version) {
        return version.isAtLeast(MatchingVersion.V6) ? MIN_NARROW_FIELD_LENGTH : MIN_TRUNCATED_FIELD_LENGTH;
    }

    /** Returns the scope of a phrase that starts with {@code firstCharacter}. */
    static NameScope of(char firstCharacter) {
        return switch (firstCharacter) {
            case '!' -> WHOLE_NAME;
            case '#' -> TRUNCATED;
            case '$' -> EDITED;
            case '&' -> SPLIT;
            case '(' -> EDITED_SHORT_WORD;
            case '*' -> WIDELY_SPLIT;
            case '%' -> UNSPACED;
            default -> TOKENS;
        };
    }

    /** Returns whether a phrase is found by {@link #computeKey}, and not by the hash of all its tokens. */
    boolean hasOwnKey() {
        return this != TOKENS && this != WHOLE_NAME;
    }

    /** Returns whether a phrase of this scope and {@code kind} matches only a description that has no other token. */
    boolean isWholeDescription(int kind) {
        return this == WHOLE_NAME && kind == Terms.KEYWORD;
    }

    /** Returns whether a marked phrase differs from another of its rule only in the index of its key. */
    static boolean isCopy(CharSequence phrases, int markerStart) {
        return of(phrases.charAt(markerStart)).getMinEditedLength() < Integer.MAX_VALUE
                && phrases.charAt(markerStart + 1) != 0;
    }

    /** Returns the fewest letters of a token that may have an edit. */
    int getMinEditedLength() {
        return switch (this) {
            case EDITED -> NameEdits.MIN_WORD_LENGTH;
            case EDITED_SHORT_WORD -> NameEdits.MIN_SHORT_WORD_LENGTH;
            default -> Integer.MAX_VALUE;
        };
    }

    int computeKey(CharSequence phrases, int markerStart, int end) {
        return this == TRUNCATED
                ? PhraseHash.computeTruncatedKey(phrases, markerStart, end)
                : FuzzySearch.computeKey(this, phrases, markerStart + marker.length(), end);
    }

    String markPhrase(String phrase) {
        return this == TOKENS ? phrase : marker + phrase;
    }

    /** Returns whether the marked phrase in a range of {@code phrases} matches a reading of a field of {@code fieldLength} characters. */
    boolean matches(
            NormalizedText field,
            int fieldLength,
            CharSequence phrases,
            int markerStart,
            int end,
            MatchingVersion version) {
        int start = markerStart + marker.length();
        return switch (this) {
            case TOKENS -> field.contains(phrases, start, end) || field.containsInverted(phrases, start, end);
            case WHOLE_NAME ->
                (field.contains(phrases, start, end) || field.containsInverted(phrases, start, end))
                        && (isWholeName(field, LegalForms.ALL, phrases, start, end)
                                || (version.isAtLeast(MatchingVersion.V6)
                                        && field.getAddressees().stream()
                                                .anyMatch(name -> isWholeName(
                                                        name, LegalForms.WITH_SHORT_WORDS, phrases, start, end))));
            case EDITED, EDITED_SHORT_WORD, SPLIT, WIDELY_SPLIT, UNSPACED -> {
                NormalizedText inversion = field.findInversion();
                yield isFuzzyMatch(field, phrases, start, end)
                        || (inversion != null && isFuzzyMatch(inversion, phrases, start, end));
            }
            case TRUNCATED ->
                mayBeTruncated(fieldLength, version)
                        && field.length() > 0
                        && field.containsStartOf(phrases, start, end)
                        && getLabelForms(version).findStarts(field, field.length()).stream()
                                .anyMatch(index -> field.isPrefixOf(index, phrases, start, end)
                                        && field.countLetters(index) >= MIN_TRUNCATED_LETTER_COUNT
                                        && (fieldLength >= getMinTruncatedFieldLength(version)
                                                || isCutInsideToken(phrases, start, end, field.countLetters(index))));
        };
    }

    private static boolean isCutInsideToken(CharSequence phrases, int start, int end, int letterCount) {
        int cut = skipLetters(phrases, start, end, letterCount);
        return cut < end && !NormalizedText.isGap(phrases.charAt(cut));
    }

    /** Returns the index after the first {@code letterCount} letters of a phrase, or {@code end} if it has fewer. */
    static int skipLetters(CharSequence phrases, int start, int end, int letterCount) {
        int index = start;
        for (int count = 0; index < end && count < letterCount; index++) {
            count += NormalizedText.isGap(phrases.charAt(index)) ? 0 : 1;
        }
        return index;
    }

    private static LegalForms getLabelForms(MatchingVersion version) {
        return version.isAtLeast(MatchingVersion.V6) ? LegalForms.WITH_FURTHER_TITLES : LegalForms.WITH_SALUTATIONS;
    }

    private boolean isFuzzyMatch(NormalizedText field, CharSequence phrases, int start, int end) {
        return switch (this) {
            case SPLIT -> NameEdits.containsSplit(field, phrases, start, end, /* maxInnerCount= */ 1);
            case WIDELY_SPLIT -> NameEdits.containsSplit(field, phrases, start, end, NameEdits.MAX_INNER_TOKEN_COUNT);
            case UNSPACED ->
                NameEdits.containsUnspaced(
                        field, phrases.subSequence(start + 1, end).toString());
            default ->
                NameEdits.containsEdited(
                        field, phrases.subSequence(start + 1, end).toString(), getMinEditedLength());
        };
    }

    private static boolean isWholeName(
            NormalizedText field, LegalForms forms, CharSequence phrases, int start, int end) {
        if (field.countLetters(0) == NormalizedText.countLetters(phrases, start, end)
                && field.containsInverted(phrases, start, end)) {
            return true;
        }
        if (!field.contains(phrases, start, end)) {
            return false;
        }
        BitSet ends = forms.findEnds(field);
        return forms.findStarts(field, field.length()).stream()
                .anyMatch(index -> ends.get(field.findMatchEnd(index, phrases, start, end)));
    }
}
