package io.shunt.query.plan;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.ShuntException;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.Pin;
import io.shunt.protocol.ScorerSet;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.PartQuery;
import io.shunt.protocol.wire.RecallJobSnapshot;
import io.shunt.protocol.wire.ScorerVersion;
import java.util.Collections;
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

    /** Returns the snapshot of a recall job. Throws unless {@code pin} has its scorers, and its rule version or a later one. */
    public static Snapshot ofJob(RecallJobSnapshot job, Pin pin) {
        if (pin.getScorerDigest() != job.getScorerDigest()) {
            throw new ShuntException(
                    ErrorCode.VERSION_CONFLICT,
                    "scorer_digest=%016x was activated before the job under scorer_digest=%016x had ended; start it again"
                            .formatted(pin.getScorerDigest(), job.getScorerDigest()));
        }
        if (pin.ruleVersion() < job.getRuleVersion()) {
            throw new ShuntException(
                    ErrorCode.CATALOG_UNAVAILABLE, "rule_version=%d is not active yet".formatted(job.getRuleVersion()));
        }
        Snapshot pinned = of(pin);
        return new Snapshot(
                job.getRuleVersion(),
                job.getContentHash(),
                job.getMatchingVersion(),
                pinned.scorerDigest,
                pinned.scorerNames,
                pinned.onDemandScorers);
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

    /**
     * Returns this snapshot with the scorers of {@code digest}. It throws {@code INVALID_ARGUMENT} unless the workers of {@code topology}
     * keep those, and they begin with the names of this snapshot, on which its rules may depend.
     */
    public Snapshot withScorers(Topology topology, long digest) {
        ScorerVersion version = KeptScorerVersions.getVersion(topology.getState(), digest);
        List<String> names = version.getNamesList();
        if (Collections.indexOfSubList(names, scorerNames) != 0) {
            throw ShuntException.invalidArgument("scorer_digest=%s has scorers=%s, which must begin with the active %s"
                    .formatted(KeptScorerVersions.formatDigest(digest), names, scorerNames));
        }
        return new Snapshot(
                ruleVersion,
                contentHash,
                matchingVersion,
                digest,
                names,
                ScorerSet.ofNames(version.getOnDemandNamesList(), names));
    }

    /** Returns the scorers that every row needs. */
    public ScorerSet computeAlwaysScorers() {
        return ScorerSet.ofFirst(scorerNames.size()).minus(onDemandScorers);
    }
}
