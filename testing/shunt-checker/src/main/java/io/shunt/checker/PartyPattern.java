package io.shunt.checker;

/** A variant of a {@code party} item, and how much of a field it must cover. */
record PartyPattern(Text name, Scope scope) {
    static final int MIN_TRUNCATED_FIELD_LENGTH = 29;

    enum Scope {
        TOKENS,
        WHOLE_NAME,
        TRUNCATED,
        EDITED,
        SPLIT
    }

    boolean matches(ParsedParty field) {
        return matchesReading(field) || field.lattices().stream().anyMatch(lattice -> lattice.hasParty(this));
    }

    private boolean matchesReading(ParsedParty field) {
        return switch (scope) {
            case TOKENS ->
                field.readings().stream().anyMatch(text -> text.contains(name) || text.containsInverted(name));
            case WHOLE_NAME -> field.readings().stream().anyMatch(text -> PartyName.isWholeName(text, name));
            case EDITED -> field.readings().stream().anyMatch(text -> NaiveFuzzyNames.hasEdited(text, name));
            case SPLIT -> field.readings().stream().anyMatch(text -> NaiveFuzzyNames.hasSplit(text, name));
            case TRUNCATED -> field.truncatedReadings().stream().anyMatch(text -> PartyName.isTruncation(text, name));
        };
    }

    /** Returns characters that every matching reading has from the start of a token. */
    String getKey() {
        return scope == Scope.TRUNCATED
                ? name.characters().substring(0, PartyName.MIN_TRUNCATED_LENGTH)
                : name.characters();
    }
}
