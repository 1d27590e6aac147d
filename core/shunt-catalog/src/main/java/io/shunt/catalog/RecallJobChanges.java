package io.shunt.catalog;

import com.google.protobuf.ByteString;
import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.protocol.KeptScorerVersions;
import io.shunt.protocol.RecallRunners;
import io.shunt.protocol.Topology;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.codec.Failures;
import io.shunt.protocol.codec.RecallJobCodec;
import io.shunt.protocol.codec.ScanCodec;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.RecallCheckpoint;
import io.shunt.protocol.wire.RecallJobChange;
import io.shunt.protocol.wire.RecallJobRecord;
import io.shunt.protocol.wire.RecallJobRecord.State;
import io.shunt.protocol.wire.RecallJobSnapshot;
import io.shunt.protocol.wire.RecallJobSpec;
import io.shunt.protocol.wire.ReplicaGroup;
import io.shunt.protocol.wire.VersionInfo;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Computes the changes of the recall jobs in a topology. See journal/decisions/recall-jobs.md. */
final class RecallJobChanges {
    /** Every node holds the jobs, so the oldest that have ended are dropped beyond these limits. */
    static final int MAX_JOB_COUNT = 100;

    private static final int MAX_TOTAL_BYTES = 128 << 10;

    private final CatalogState state;
    private final Topology topology;
    private final long nowMillis;

    RecallJobChanges(CatalogState state, long nowMillis) {
        this.state = state;
        this.topology = new Topology(state.topology());
        this.nowMillis = nowMillis;
    }

    /** Returns the job after {@code change}, which equals the stored one if the change has no effect. */
    RecallJobRecord applyChange(RecallJobChange change, String author) {
        RecallJobRecord job = topology.findRecallJob(change.getJobId());
        if (job == null && change.hasStart()) {
            long version = state.restoring() ? 0 : state.activeVersion();
            return startJob(
                    createJob(change.getJobId(), change.getStart(), author, version, state.getContentHash(version)));
        }
        if (job == null) {
            throw RecallJobCodec.createUnknownJobError(change.getJobId());
        }
        if (change.hasStart() && !change.getStart().equals(job.getSpec())) {
            throw ShuntException.invalidArgument("the idempotency key was used for recall_id=%s, with other content"
                    .formatted(RecallJobCodec.formatId(job.getId())));
        }
        return job.getState() == State.RUNNING
                ? updateJob(job.toBuilder(), change).build()
                : job;
    }

    /** A former runner may have started from an older checkpoint, so its failure does not count. A complete result does. */
    private static RecallJobRecord.Builder updateJob(RecallJobRecord.Builder job, RecallJobChange change) {
        boolean isFromRunner = change.getCoordinatorId().equals(job.getRunnerId());
        RecallCheckpoint checkpoint = change.getCheckpoint();
        return switch (change.getKindCase()) {
            case CANCEL -> endJob(job, State.CANCELLED);
            case CLAIM ->
                change.getClaim().getBaseClaimNumber() != job.getClaimNumber()
                        ? job
                        : job.setRunnerId(change.getCoordinatorId())
                                .setClaimNumber(job.getClaimNumber() + 1)
                                .setFruitlessClaimCount(job.getFruitlessClaimCount() + 1)
                                .setStallReason(change.getClaim().getStallReason());
            case CHECKPOINT -> {
                if (checkpoint.getUnfinishedGroupsCount() == 0) {
                    yield endJob(job.setCheckpoint(checkpoint), State.SUCCEEDED);
                }
                yield isFromRunner
                                && checkpoint.getStepCount()
                                        > job.getCheckpoint().getStepCount()
                        ? job.setCheckpoint(checkpoint)
                                .clearFruitlessClaimCount()
                                .clearStallReason()
                        : job;
            }
            case FAILURE -> isFromRunner ? endJob(job.setFailure(change.getFailure()), State.FAILED) : job;
            case START -> job;
            case KIND_NOT_SET -> throw ShuntException.invalidArgument("the change of a recall job has no known kind");
        };
    }

    private static RecallJobRecord.Builder endJob(RecallJobRecord.Builder job, State finalState) {
        return job.setState(finalState).clearRunnerId().clearStallReason();
    }

    /** Returns the job for a version that follows the newest one. No limit on jobs may refuse a ban, so the job fails instead. */
    RecallJobRecord createJobOfChange(VersionInfo info) {
        long previousVersion = CatalogCodec.getPreviousVersion(info);
        RecallJobSpec spec = RecallJobSpec.newBuilder()
                .setSinceVersion(previousVersion == 0 ? info.getVersion() : previousVersion)
                .setIgnoresScorerChange(true)
                .build();
        RecallJobRecord.Builder job =
                createJob(info.getVersion(), spec, info.getAuthor(), info.getVersion(), info.getContentHash());
        try {
            return startJob(job);
        } catch (ShuntException e) {
            return endJob(job.setFailure(Failures.fromException(e)), State.FAILED)
                    .build();
        }
    }

    private RecallJobRecord.Builder createJob(
            long id, RecallJobSpec spec, String author, long version, ByteString contentHash) {
        return RecallJobRecord.newBuilder()
                .setId(id)
                .setSpec(spec)
                .setAuthor(author)
                .setCreatedAtMillis(nowMillis)
                .setSnapshot(RecallJobSnapshot.newBuilder()
                        .setRuleVersion(version)
                        .setContentHash(contentHash)
                        .setMatchingVersion(state.getMatchingVersion(version))
                        .setScorerDigest(topology.getState().getScorerDigest())
                        .addAllScorerNames(topology.getState().getScorerNamesList()));
    }

    private RecallJobRecord startJob(RecallJobRecord.Builder job) {
        RecallJobSpec spec = job.getSpec();
        checkVersions(spec, job.getSnapshot().getRuleVersion());
        Instant requiredFrom = findRequiredStart(spec);
        RecallCheckpoint.Builder checkpoint = RecallCheckpoint.newBuilder();
        Stream<ReplicaGroup> groups = spec.getStationsCount() == 0
                ? topology.getState().getGroupsList().stream()
                : spec.getStationsList().stream().map(topology::requireGroup);
        // No write to an empty group has been confirmed.
        groups.map(ReplicaGroup::getId)
                .distinct()
                .filter(groupId -> !topology.isGroupEmpty(groupId))
                .forEach(groupId -> checkpoint.addUnfinishedGroupsBuilder().setGroupId(groupId));
        checkCapacity();
        job.setRequiredFrom(ScanCodec.encodeTime(requiredFrom))
                .setGroupCount(checkpoint.getUnfinishedGroupsCount())
                .setCheckpoint(checkpoint);
        RecallRunners.listCandidateIds(topology, job.getId()).stream()
                .findFirst()
                .ifPresent(job::setRunnerId);
        return (job.getGroupCount() == 0 ? endJob(job, State.SUCCEEDED) : job).build();
    }

    private void checkCapacity() {
        long runningCount = topology.getState().getRecallJobsList().stream()
                .filter(job -> job.getState() == State.RUNNING)
                .count();
        if (runningCount >= Limits.MAX_RUNNING_RECALL_JOBS) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%d recall jobs are running, which is the limit; wait for one, or cancel it"
                            .formatted(runningCount));
        }
    }

    private void checkVersions(RecallJobSpec spec, long version) {
        if (version == 0) {
            throw new ShuntException(
                    ErrorCode.NO_RULE_VERSION, "the catalog has no rule version yet; import rules first");
        }
        if (!spec.hasSinceVersion() && !spec.hasSinceScorerDigest()) {
            throw ShuntException.invalidArgument("since_version or since_scorer_digest is required");
        }
        long sinceVersion = spec.hasSinceVersion() ? spec.getSinceVersion() : version;
        if (sinceVersion < 1 || sinceVersion > version) {
            throw ShuntException.invalidArgument("since_version=%d, expected 1 to %d".formatted(sinceVersion, version));
        }
        if (sinceVersion < version) {
            state.checkNotSkipped(sinceVersion);
        }
        if (!spec.hasSinceScorerDigest() && !spec.getIgnoresScorerChange()) {
            topology.checkScorersUnchanged(sinceVersion);
        }
        if (spec.hasSinceScorerDigest()) {
            checkPreviousScorers(spec.getSinceScorerDigest());
        }
    }

    private void checkPreviousScorers(long digest) {
        List<String> names =
                KeptScorerVersions.getVersion(topology.getState(), digest).getNamesList();
        if (!names.equals(topology.getState().getScorerNamesList())) {
            throw ShuntException.invalidArgument(
                    "since_scorer_digest=%s has scorers=%s, expected the names of the active ones, %s"
                            .formatted(
                                    KeptScorerVersions.formatDigest(digest),
                                    names,
                                    topology.getState().getScorerNamesList()));
        }
    }

    /** The leader's clock decides only which purge fails the job. A job without {@code from} also reads all earlier scans. */
    private Instant findRequiredStart(RecallJobSpec spec) {
        ClusterState cluster = topology.getState();
        Instant from = spec.hasFrom() ? ScanCodec.decodeTime(spec.getFrom()) : Instant.MIN;
        Instant to = spec.hasTo() ? ScanCodec.decodeTime(spec.getTo()) : Instant.MAX;
        if (to.isBefore(from)) {
            throw ShuntException.invalidArgument("to=" + to + " is before from=" + from);
        }
        topology.checkStationsKnown(from, nowMillis);
        long retentionMillis = cluster.getRetentionMillis();
        if (!spec.hasFrom()) {
            return Instant.ofEpochMilli(
                    Topology.computeExpiredBeforeMillis(retentionMillis, cluster.getRetentionIncrease(), nowMillis));
        }
        Instant retainedFrom = Instant.ofEpochMilli(nowMillis - retentionMillis);
        if (from.isBefore(retainedFrom.minusMillis(Topology.computeReadGraceMillis(retentionMillis)))) {
            throw new ShuntException(
                    ErrorCode.OUTSIDE_RETENTION, "from=%s, expected %s or later".formatted(from, retainedFrom));
        }
        return from;
    }

    /** Returns {@code cluster} with {@code job}. */
    static ClusterState storeJob(ClusterState cluster, RecallJobRecord job) {
        List<RecallJobRecord> jobs = new ArrayList<>(cluster.getRecallJobsList());
        // The job moves to the end, so that one that has just ended is dropped last.
        jobs.removeIf(other -> other.getId() == job.getId());
        jobs.add(job);
        int totalBytes =
                jobs.stream().mapToInt(RecallJobRecord::getSerializedSize).sum();
        for (RecallJobRecord other : List.copyOf(jobs.subList(0, jobs.size() - 1))) {
            if (other.getState() != State.RUNNING && (jobs.size() > MAX_JOB_COUNT || totalBytes > MAX_TOTAL_BYTES)) {
                jobs.remove(other);
                totalBytes -= other.getSerializedSize();
            }
        }
        return cluster.toBuilder().clearRecallJobs().addAllRecallJobs(jobs).build();
    }
}
