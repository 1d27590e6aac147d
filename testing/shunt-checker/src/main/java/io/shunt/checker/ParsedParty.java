package io.shunt.checker;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code shipper} or {@code consignee}, which has no readings if the scan lacks it.
 *
 * @param truncatedReadings the readings that a truncated name is compared with
 */
record ParsedParty(
        @Nullable String text, List<Text> readings, List<Text> truncatedReadings, List<NaiveLattice> lattices) {
    private static final CachingParser<NaiveLattice> LATTICES = new CachingParser<>(NaiveLattice::parseName);
    private static final CachingParser<Text> READINGS = new CachingParser<>(PartyName::parseField);
    private static final CachingParser<Text> TRUNCATED_READINGS = new CachingParser<>(PartyName::parseTruncatedField);

    static ParsedParty parse(@Nullable String text) {
        boolean mayBeTruncated = text != null && text.length() >= PartyPattern.MIN_TRUNCATED_FIELD_LENGTH;
        return new ParsedParty(
                text,
                READINGS.parseField(text),
                mayBeTruncated ? TRUNCATED_READINGS.parseField(text) : List.of(),
                LATTICES.parseField(text));
    }
}
