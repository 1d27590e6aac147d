package io.shunt.query.execution.result;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.query.plan.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** The verdict on one encoded scan, with its scores in the order of the snapshot's scorers. An {@code on_demand} score that the scan does not need is null. */
    public record Decision(ByteString payload, List<@Nullable Integer> scores, RuleMatcher.Match match) {}
}
