package io.shunt.query.execution;

import com.google.protobuf.ByteString;
import io.shunt.api.RuleMatcher;
import io.shunt.query.plan.Snapshot;
import java.util.List;

/**
 * The verdicts that a caller was sent: all those of a screen, or the flagged ones of a sweep. They no longer change, so
 * any thread may iterate them.
 *
 * @param heapBytes what they retain while they wait for the log
 */
public record Decisions(
        long queryId, boolean isSweep, Snapshot snapshot, int count, long heapBytes, Iterable<Decision> items) {
    /** The verdict on one encoded scan, with its scores in the order of the snapshot's scorers. */
    public record Decision(ByteString payload, List<Integer> scores, RuleMatcher.Match match) {}
}
