package io.shunt.checker;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@code shipper} or {@code consignee}, which has no readings if the scan lacks it.
 *
 * @param truncatedReadings the readings that a truncated name is compared with
 */
record ParsedParty(
        @Nullable String text,
        List<Text> readings,
        List<Text> truncatedReadings,
        List<NaiveLattice> lattices,
        int version) {
    private static final Parsers ALL_SPELLINGS = new Parsers(/* omitsInitials= */ true);
    private static final Parsers SPELLINGS_WITH_INITIALS = new Parsers(/* omitsInitials= */ false);

    private record Parsers(
            VersionedParser<Text> readings,
            VersionedParser<Text> truncatedReadings,
            VersionedParser<NaiveLattice> lattices) {
        Parsers(boolean omitsInitials) {
            this(
                    new VersionedParser<>((text, version) -> PartyName.parseField(text, version, omitsInitials)),
                    new VersionedParser<>(
                            (text, version) -> PartyName.parseTruncatedField(text, version, omitsInitials)),
                    new VersionedParser<>((text, version) -> NaiveLattice.parseName(text, version, omitsInitials)));
        }
    }

    static ParsedParty parse(@Nullable String text, int version) {
        return parse(text, version, ALL_SPELLINGS);
    }

    private static ParsedParty parse(@Nullable String text, int version, Parsers parsers) {
        boolean mayBeTruncated = text != null && text.length() >= PartyPattern.MIN_TRUNCATED_FIELD_LENGTH;
        boolean fillsNarrowLabel = text != null && text.length() >= PartyName.MIN_TRUNCATED_LENGTH && version >= 6;
        return new ParsedParty(
                text,
                parsers.readings.parseField(text, version),
                mayBeTruncated || fillsNarrowLabel
                        ? (mayBeTruncated ? parsers.truncatedReadings : parsers.readings).parseField(text, version)
                        : List.of(),
                parsers.lattices.parseField(text, version),
                version);
    }

    /** Returns the spellings that are compared with a name from which {@code itemInitials} were removed. */
    ParsedParty selectSpellings(Set<NaiveAddressing.Initial> itemInitials) {
        if (text == null || itemInitials.isEmpty()) {
            return this;
        }
        Set<NaiveAddressing.Initial> initials =
                NaiveAddressing.listRemovedInitials(NaiveEscapes.unescapeText(NaiveEscapes.unfoldText(text)));
        List<String> letters =
                initials.stream().map(NaiveAddressing.Initial::letter).toList();
        List<String> itemLetters =
                itemInitials.stream().map(NaiveAddressing.Initial::letter).toList();
        if (letters.containsAll(itemLetters) || itemLetters.containsAll(letters)) {
            return this;
        }
        return Collections.disjoint(
                        NaiveAddressing.listUnsharedWordEnds(initials, itemInitials),
                        NaiveAddressing.listUnsharedWordEnds(itemInitials, initials))
                ? this
                : parse(text, version, SPELLINGS_WITH_INITIALS);
    }
}
