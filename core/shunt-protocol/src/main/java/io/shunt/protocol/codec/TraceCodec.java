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
                        trace.getReuse().getScoreHitCount()),
                trace.getPlansList().stream().map(TraceCodec::decodePlan).toList());
    }

    private static Explanation.PhysicalPlan decodePlan(QueryTrace.Plan plan) {
        return new Explanation.PhysicalPlan(
                plan.getCoordinator(),
                plan.getAtMs(),
                plan.getRevision(),
                List.copyOf(plan.getFragmentsList()),
                decodeCost(plan.getCost()),
                plan.getChoicesList().stream().map(TraceCodec::decodeChoice).toList(),
                plan.getEndedBy());
    }

    private static Explanation.Choice decodeChoice(QueryTrace.Choice choice) {
        return new Explanation.Choice(
                choice.getSubject(),
                decodeAlternative(choice.getChosen()),
                choice.getRejectedList().stream()
                        .map(TraceCodec::decodeAlternative)
                        .toList(),
                choice.getStatistic(),
                choice.getEstimate(),
                choice.getValidFrom(),
                choice.getValidTo());
    }

    private static Explanation.Alternative decodeAlternative(QueryTrace.Alternative alternative) {
        return new Explanation.Alternative(
                alternative.getName(), alternative.hasCost() ? decodeCost(alternative.getCost()) : null);
    }

    private static Explanation.Cost decodeCost(QueryTrace.Cost cost) {
        return new Explanation.Cost(cost.getCpuUs(), cost.getWaitUs(), cost.getBytes(), cost.getTotalUs());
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
