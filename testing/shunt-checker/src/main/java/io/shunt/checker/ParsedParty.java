package io.shunt.checker;

import java.util.List;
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
    private static final VersionedParser<NaiveLattice> LATTICES = new VersionedParser<>(NaiveLattice::parseName);
    private static final VersionedParser<Text> READINGS = new VersionedParser<>(PartyName::parseField);
    private static final VersionedParser<Text> TRUNCATED_READINGS =
            new VersionedParser<>(PartyName::parseTruncatedField);

    static ParsedParty parse(@Nullable String text, int version) {
        boolean mayBeTruncated = text != null && text.length() >= PartyPattern.MIN_TRUNCATED_FIELD_LENGTH;
        boolean fillsNarrowLabel = text != null && text.length() >= 20 && version >= 6;
        return new ParsedParty(
                text,
                READINGS.parseField(text, version),
                mayBeTruncated || fillsNarrowLabel
                        ? (mayBeTruncated ? TRUNCATED_READINGS : READINGS).parseField(text, version)
                        : List.of(),
                LATTICES.parseField(text, version),
                version);
    }
}
