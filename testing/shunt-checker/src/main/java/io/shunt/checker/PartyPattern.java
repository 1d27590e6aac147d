package io.shunt.checker;

import static java.util.Objects.requireNonNull;

import java.util.Set;
import java.util.stream.Stream;

/** A variant of a {@code party} item, and how much of a field it must cover. */
record PartyPattern(Text name, Scope scope, Set<NaiveAddressing.Initial> removedInitials) {
    static final int MIN_TRUNCATED_FIELD_LENGTH = 29;

    enum Scope {
        TOKENS,
        WHOLE_NAME,
        TRUNCATED,
        EDITED,
        EDITED_SHORT_WORD,
        SPLIT,
        WIDELY_SPLIT,
        UNSPACED
    }

    PartyPattern(Text name, Scope scope) {
        this(name, scope, Set.of());
    }

    int getMinEditedLength() {
        return scope == Scope.EDITED_SHORT_WORD ? 3 : 5;
    }

    boolean matches(ParsedParty field) {
        return matchesSpelling(field)
                && (removedInitials.isEmpty() || matchesSpelling(field.selectSpellings(removedInitials)));
    }

    private boolean matchesSpelling(ParsedParty field) {
        return matchesReading(field) || field.lattices().stream().anyMatch(lattice -> lattice.hasParty(this));
    }

    private boolean matchesReading(ParsedParty field) {
        return switch (scope) {
            case TOKENS ->
                field.readings().stream().anyMatch(text -> text.contains(name) || text.containsInverted(name));
            case WHOLE_NAME ->
                field.readings().stream()
                        .filter(text -> text.contains(name) || text.containsInverted(name))
                        .flatMap(text -> field.version() >= 6 ? NaiveAddressing.listAddressees(text) : Stream.of(text))
                        .anyMatch(text -> PartyName.isWholeName(text, name, field.version()));
            case EDITED, EDITED_SHORT_WORD ->
                field.readings().stream().anyMatch(text -> NaiveFuzzyNames.hasEdited(text, name, getMinEditedLength()));
            case SPLIT -> field.readings().stream().anyMatch(text -> NaiveFuzzyNames.hasSplit(text, name, 1));
            case WIDELY_SPLIT ->
                field.readings().stream()
                        .anyMatch(text ->
                                NaiveFuzzyNames.hasSplit(text, name, 1) || NaiveFuzzyNames.hasSplit(text, name, 2));
            case UNSPACED -> field.readings().stream().anyMatch(text -> NaiveFuzzyNames.hasUnspaced(text, name));
            case TRUNCATED ->
                field.truncatedReadings().stream()
                        .anyMatch(text -> PartyName.isTruncation(
                                text,
                                name,
                                field.version(),
                                /* needsCutToken= */ requireNonNull(field.text())
                                                .length()
                                        < 20));
        };
    }

    /** Returns characters that every matching reading has from the start of a token. */
    String getKey() {
        return scope == Scope.TRUNCATED
                ? name.characters().substring(0, PartyName.MIN_TRUNCATED_LENGTH)
                : name.characters();
    }
}
