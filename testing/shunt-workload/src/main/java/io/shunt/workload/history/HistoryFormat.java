package io.shunt.workload.history;

import io.shunt.api.Verdict;
import java.util.List;

/**
 * The constants of a history file: a gzip stream of a header, tagged events and an end tag. Numbers are varints, and
 * times and ids are differences from the previous event. Results keep everything but their query id and explanation.
 */
final class HistoryFormat {
    static final String HEADER = "shunt-history-3";
    static final int BUFFER_BYTES = 1 << 16;

    /** A file stores the index of a constant in these lists. */
    static final List<Tag> TAGS = List.of(Tag.values());

    static final List<RowEncoding> ROW_ENCODINGS = List.of(RowEncoding.values());
    static final List<Verdict> VERDICTS = List.of(Verdict.values());

    enum Tag {
        END,
        SCREEN_SENT,
        SWEEP_SENT,
        QUERY_ANSWERED,
        QUERY_FAILED,
        STORE_CONFIRMED,
        CHANGE_SENT,
        CHANGE_ACKNOWLEDGED,
        RULES_READ
    }

    /** How much of a row its {@link RowPredictor} gives. */
    enum RowEncoding {
        PREDICTED,
        OWN_VERDICT,
        LITERAL
    }

    private HistoryFormat() {}
}
