package io.shunt.checker;

import io.shunt.api.FailedRow;
import io.shunt.api.ResultRow;
import io.shunt.api.RowKey;
import io.shunt.api.Rule;
import io.shunt.api.Scan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One distinct scan that a client sent, and what the history says about it. */
final class Row {
    final Scan scan;
    final Timestamp sent;
    Timestamp confirmed = Timestamp.NEVER;
    /** The key that the first screen result gave this row. */
    @Nullable
    RowKey key;
    /** Written by any checking thread. A race only repeats the evaluation, because the record is immutable. */
    @Nullable
    Evaluation evaluation;

    Row(Scan scan, Timestamp sent) {
        this.scan = scan;
        this.sent = sent;
    }

    Label getLabel() {
        return new Label(scan.station(), scan.id(), scan.parcel());
    }

    /** The fields of a scan that a result repeats. Distinct rows can have equal labels. */
    record Label(String station, String id, String parcel) {
        static Label of(FailedRow row) {
            return new Label(row.station(), row.id(), row.parcel());
        }

        static Label of(ResultRow row) {
            return new Label(row.station(), row.id(), row.parcel());
        }

        @Override
        public String toString() {
            return "row (station=%s, id=%s, parcel=%s)".formatted(station, id, parcel);
        }
    }

    /** The scores of every scorer, and in order of id the rules of all versions that match if the {@code on_demand} scores are high enough. */
    record Evaluation(Map<String, Integer> scores, List<Rule> matches, List<Rule> matchesBeforeUpgrade) {
        List<Rule> getMatches(VersionContents.Content content) {
            return content.matchingVersion() == NaiveMatcher.LATEST_VERSION ? matches : matchesBeforeUpgrade;
        }
    }
}
