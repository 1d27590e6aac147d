package io.shunt.checker;

/** A variant of a {@code party} item, and how much of a field it must cover. */
record PartyPattern(Text name, Scope scope) {
    static final int MIN_TRUNCATED_FIELD_LENGTH = 29;

    enum Scope {
        TOKENS,
        WHOLE_NAME,
        TRUNCATED
    }

    /** {@code reading} is one of those of {@code field}. */
    boolean matches(String field, Text reading) {
        return switch (scope) {
            case TOKENS -> reading.contains(name) || reading.containsInverted(name);
            case WHOLE_NAME -> PartyName.isWholeName(reading, name);
            case TRUNCATED -> field.length() >= MIN_TRUNCATED_FIELD_LENGTH && PartyName.isTruncation(reading, name);
        };
    }

    /** Returns characters that every matching reading has from the start of a token. */
    String getKey() {
        return scope == Scope.TRUNCATED
                ? name.characters().substring(0, PartyName.MIN_TRUNCATED_LENGTH)
                : name.characters();
    }
}
