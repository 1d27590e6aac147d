package io.shunt.query.execution.result;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.query.plan.Snapshot;
import java.util.List;

/**
 * The verdicts that a caller is about to be sent: all those of a screen, or the flagged ones of a sweep or recall. They no
 * longer change, so any thread may iterate them.
 *
 * @param sizeBytes an estimate, which decides whether the event loop encodes them
 */
public record Decisions(
        long queryId, QueryType queryType, Snapshot snapshot, int count, long sizeBytes, Iterable<Decision> items) {
    /** The kind of request that the verdicts answer. */
    public enum QueryType {
        SCREEN,
        SWEEP,
        RECALL
    }

    /** The verdict on one encoded scan, with its scores in the order of the snapshot's scorers. */
    public record Decision(ByteString payload, List<Integer> scores, RuleMatcher.Match match) {}
}
