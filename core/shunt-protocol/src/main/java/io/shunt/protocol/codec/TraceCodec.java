package io.shunt.protocol.codec;

import io.shunt.api.Explanation;
import io.shunt.protocol.wire.QueryTrace;
import java.util.List;
import java.util.stream.IntStream;

/** Converts a query's trace from its wire form. */
public final class TraceCodec {
    private TraceCodec() {}

    public static Explanation decode(QueryTrace trace) {
        return new Explanation(
                trace.getCoordinator(),
                trace.getLogicalPlan(),
                trace.getDeadlineMs(),
                trace.getPinnedMs(),
                trace.getElapsedMs(),
                IntStream.range(0, trace.getRevisionsCount())
                        .mapToObj(index -> decodeRevision(index, trace.getRevisions(index)))
                        .toList(),
                trace.getAttemptsList().stream().map(TraceCodec::decodeAttempt).toList(),
                new Explanation.Reuse(
                        trace.getReuse().getCachedRowCount(),
                        trace.getReuse().getRebasedRowCount(),
                        trace.getReuse().getSharedRowCount(),
                        trace.getReuse().getScoreHitCount()));
    }

    private static Explanation.Revision decodeRevision(int index, QueryTrace.Revision revision) {
        return new Explanation.Revision(
                index,
                revision.getAtMs(),
                revision.getTrigger(),
                revision.getReason(),
                List.copyOf(revision.getRewritesList()),
                revision.getReplacedAttemptsList(),
                revision.getKeptRowCount());
    }

    private static Explanation.Attempt decodeAttempt(QueryTrace.Attempt attempt) {
        return new Explanation.Attempt(
                attempt.getId(),
                attempt.getRevision(),
                attempt.getOperator(),
                attempt.getNode(),
                attempt.getRowCount(),
                attempt.getCommittedRowCount(),
                attempt.getStartMs(),
                attempt.getFirstReplyMs(),
                attempt.getEndMs(),
                attempt.getEstimatedMs(),
                attempt.getEstimatedCpuMs(),
                attempt.getActualCpuMs(),
                attempt.getOutcome());
    }
}
