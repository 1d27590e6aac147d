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
    SPLIT("&");

    /** A label cuts a name to 30 or more characters, and may then lose a trailing space. */
    static final int MIN_TRUNCATED_FIELD_LENGTH = 29;

    /** A truncated field has at least this many letters and digits of the name. */
    static final int MIN_TRUNCATED_LETTER_COUNT = 16;

    /** A name with fewer letters and digits fits on a label. */
    static final int MIN_LONG_NAME_LETTER_COUNT = 24;

    private final String marker;

    NameScope(String marker) {
        this.marker = marker;
    }

    /** Returns the scope of a phrase that starts with {@code firstCharacter}. */
    static NameScope of(char firstCharacter) {
        return switch (firstCharacter) {
            case '!' -> WHOLE_NAME;
            case '#' -> TRUNCATED;
            case '$' -> EDITED;
            case '&' -> SPLIT;
            default -> TOKENS;
        };
    }

    /** Returns whether a phrase is found by {@link #computeKey}, and not by the hash of all its tokens. */
    boolean hasOwnKey() {
        return this != TOKENS && this != WHOLE_NAME;
    }

    /** Returns whether a marked phrase differs from another of its rule only in the index of its key. */
    static boolean isCopy(CharSequence phrases, int markerStart) {
        return of(phrases.charAt(markerStart)) == EDITED && phrases.charAt(markerStart + 1) != 0;
    }

    /** Returns the fewest letters of a token that may have an edit. */
    int getMinEditedLength() {
        return this == EDITED ? NameEdits.MIN_WORD_LENGTH : Integer.MAX_VALUE;
    }

    int computeKey(CharSequence phrases, int markerStart, int end) {
        return this == TRUNCATED
                ? PhraseHash.computeTruncatedKey(phrases, markerStart, end)
                : FuzzySearch.computeKey(this, phrases, markerStart + marker.length(), end);
    }

    String markPhrase(String phrase) {
        return this == TOKENS ? phrase : marker + phrase;
    }

    /** Returns whether the marked phrase in a range of {@code phrases} matches a reading of a field. */
    boolean matches(NormalizedText field, CharSequence phrases, int markerStart, int end) {
        int start = markerStart + marker.length();
        return switch (this) {
            case TOKENS -> field.contains(phrases, start, end) || field.containsInverted(phrases, start, end);
            case WHOLE_NAME ->
                (field.contains(phrases, start, end) && isWholeName(field, phrases, start, end))
                        || (field.containsInverted(phrases, start, end)
                                && field.countLetters(0) == NormalizedText.countLetters(phrases, start, end));
            case EDITED, SPLIT -> {
                NormalizedText inversion = field.findInversion();
                yield isFuzzyMatch(field, phrases, start, end)
                        || (inversion != null && isFuzzyMatch(inversion, phrases, start, end));
            }
            case TRUNCATED ->
                field.length() > 0
                        && field.containsStartOf(phrases, start, end)
                        && LegalForms.WITH_SALUTATIONS.findStarts(field, field.length()).stream()
                                .anyMatch(index -> field.isPrefixOf(index, phrases, start, end)
                                        && field.countLetters(index) >= MIN_TRUNCATED_LETTER_COUNT);
        };
    }

    private boolean isFuzzyMatch(NormalizedText field, CharSequence phrases, int start, int end) {
        return this == SPLIT
                ? NameEdits.containsSplit(field, phrases, start, end)
                : NameEdits.containsEdited(
                        field, phrases.subSequence(start + 1, end).toString());
    }

    private static boolean isWholeName(NormalizedText field, CharSequence phrases, int start, int end) {
        BitSet ends = LegalForms.ALL.findEnds(field);
        return LegalForms.ALL.findStarts(field, field.length()).stream()
                .anyMatch(index -> ends.get(field.findMatchEnd(index, phrases, start, end)));
    }
}
