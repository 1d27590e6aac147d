package io.shunt.query.plan;

import com.google.protobuf.ByteString;
import io.shunt.protocol.Pin;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.PartQuery;
import java.util.List;

/** The rules, matcher and scorers against which every row of one result is computed. */
public record Snapshot(
        long ruleVersion,
        ByteString contentHash,
        int matchingVersion,
        long scorerDigest,
        List<String> scorerNames,
        ScorerSet onDemandScorers) {
    public static Snapshot of(Pin pin) {
        ClusterState state = pin.topology().getState();
        return new Snapshot(
                pin.ruleVersion(),
                pin.contentHash(),
                pin.matchingVersion(),
                pin.getScorerDigest(),
                state.getScorerNamesList(),
                ScorerSet.ofNames(state.getOnDemandScorerNamesList(), state.getScorerNamesList()));
    }

    public static Snapshot of(PartQuery part) {
        return new Snapshot(
                part.getRuleVersion(),
                part.getContentHash(),
                part.getMatchingVersion(),
                part.getScorerDigest(),
                part.getScorerNamesList(),
                new ScorerSet(part.getOnDemandScorerIndexesList()));
    }

    /** Returns whether equal scores give a row the same verdict under both snapshots. */
    public boolean hasRulesOf(Snapshot other) {
        return ruleVersion == other.ruleVersion
                && contentHash.equals(other.contentHash)
                && matchingVersion == other.matchingVersion
                && onDemandScorers.equals(other.onDemandScorers);
    }

    /** Returns the scorers that every row needs. */
    public ScorerSet computeAlwaysScorers() {
        return ScorerSet.ofFirst(scorerNames.size()).minus(onDemandScorers);
    }
}
