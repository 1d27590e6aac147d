package io.shunt.query.plan;

import com.google.protobuf.ByteString;
import io.shunt.protocol.wire.ConditionsRecord;
import io.shunt.protocol.wire.ScanRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator of an immutable plan. Rows flow from the leaf to the root. */
public sealed interface PlanNode {
    /** The scans that a request brings. */
    record Values() implements PlanNode {}

    /** The stored scans in {@code ranges}, each united from a read quorum of its replica group. */
    record QuorumScan(List<ScanRange> ranges) implements PlanNode {}

    /** A sweep's {@code where}, which runs on the replicas. */
    record Filter(PlanNode source, ConditionsRecord where) implements PlanNode {}

    /** Keeps the rows that a rule which changed after {@code sinceVersion} may match. It runs on a replica or on the coordinator. */
    record DeltaFilter(PlanNode source, long sinceVersion) implements PlanNode {}

    /** One scorer. A row's scores are in the order of {@code scorerIndex}. */
    record Score(PlanNode source, int scorerIndex, String scorerName, long scorerDigest) implements PlanNode {}

    record RuleJoin(PlanNode source, long ruleVersion, ByteString contentHash) implements PlanNode {}

    /** The results of the parts of a sweep, which the coordinators of their shards compute. */
    record Exchange(List<Part> parts) implements PlanNode {
        public record Part(String homeId, List<String> stations) {}
    }

    /** Counts the verdicts and lists the rows of the result. */
    record Aggregate(PlanNode source, boolean listsClearRows, boolean includesScans) implements PlanNode {}

    /** Returns null for a leaf. */
    default @Nullable PlanNode findSource() {
        return switch (this) {
            case Values _, QuorumScan _, Exchange _ -> null;
            case Filter filter -> filter.source();
            case DeltaFilter filter -> filter.source();
            case Score score -> score.source();
            case RuleJoin join -> join.source();
            case Aggregate aggregate -> aggregate.source();
        };
    }

    /** Describes this operator without its source. */
    default String describe() {
        return switch (this) {
            case Values _ -> "Values";
            case QuorumScan scan -> "QuorumScan(groups=" + scan.ranges().size() + ")";
            case Filter _ -> "Filter";
            case DeltaFilter filter -> "DeltaFilter(since_version=" + filter.sinceVersion() + ")";
            case Score score -> "Score(" + score.scorerName() + ")";
            case RuleJoin join -> "RuleJoin(version=" + join.ruleVersion() + ")";
            case Exchange exchange -> "Exchange(parts=" + exchange.parts().size() + ")";
            case Aggregate _ -> "Aggregate";
        };
    }
}
