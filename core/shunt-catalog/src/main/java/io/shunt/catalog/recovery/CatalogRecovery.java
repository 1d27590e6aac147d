package io.shunt.catalog.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.CatalogState;
import io.shunt.catalog.CatalogStateMachine;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.Topology;
import io.shunt.protocol.auth.Tokens;
import io.shunt.protocol.codec.CatalogCodec;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.StoredVersion;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a catalog that may have lost state from serving, until it has committed what the other nodes recorded of that
 * state. This applies to an empty catalog, which cannot tell its first start from the loss of every disk, and to a
 * log from a disk that the operator has declared trusted. It also stops a catalog whose recovery missed a node that knows
 * more. See journal/decisions/catalog-recovery.md.
 */
public final class CatalogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRecovery.class);
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final long WRITE_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(5_000);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final Runnable onChanged;
    /** The nodes whose records the topology omits. */
    private final Set<String> conflictingIds = new TreeSet<>();

    private Cancellable conflictPoll = () -> {};
    private Topology clusterFile = Positions.EMPTY.topology();
    private @Nullable WitnessSurvey survey;

    /** A command that seemed to fail may still be committed, so each attempt has the same token. */
    private @Nullable String recoveryToken;

    private boolean isCommitting;
    private boolean isFinished;

    public CatalogRecovery(
            NodeContext context, ReplicatedLog log, CatalogStateMachine stateMachine, Runnable onChanged) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        this.onChanged = onChanged;
    }

    public void setClusterFile(Topology topology) {
        clusterFile = topology;
    }

    /** A majority of dead machines cannot be replaced through the catalog, so under the override the cluster file decides. */
    public boolean hasSupersededAddress(ClusterState topology) {
        return topology.getMembersList().stream()
                .anyMatch(member -> !resolveMember(member).equals(member));
    }

    private Member resolveMember(Member member) {
        Member configured = member.getRole() == NodeRole.CATALOG && log.isDiskTrusted() && !isFinished
                ? clusterFile.findMember(member.getId())
                : null;
        return configured == null || configured.getAddress().equals(member.getAddress()) ? member : configured;
    }

    public boolean isFinished() {
        return isFinished && conflictingIds.isEmpty();
    }

    /** Returns whether the log may come from a trusted disk, this replica's or a peer's, and so lack entries. */
    public boolean isLogOverridden() {
        return log.isDiskTrusted() || hasUnsurveyedOverride(stateMachine.getState());
    }

    private boolean hasUnsurveyedOverride(CatalogState state) {
        return log.getAppliedTerm() - state.surveyedTerm() >= ReplicatedLog.MIN_OVERRIDE_TERM_INCREASE;
    }

    public static String describeConflict(Collection<String> nodeIds) {
        return "the catalog was recovered without %s, which recorded a later or unrelated history; repeat the recovery with all nodes running, or override old catalog disks with --trust-catalog-disk"
                .formatted(nodeIds);
    }

    public String describeProgress() {
        if (!conflictingIds.isEmpty()) {
            return describeConflict(conflictingIds);
        }
        if (survey != null
                && survey.findSummary() != null
                && hasSupersededAddress(stateMachine.getState().topology())) {
            return "the catalog has other replica addresses than this cluster file; start every replica with the same file and --trust-catalog-disk";
        }
        return survey == null ? "the catalog is initializing" : survey.describeProgress();
    }

    /** Called after each change of the state or of the leader, with the newest topology that the node knows. */
    public void update(ClusterState knownTopology) {
        if (isFinished || log.getUnreadyReason() != null) {
            return;
        }
        CatalogState state = stateMachine.getState();
        boolean isEmpty = state.topology().getEpoch() == 0;
        if (!isEmpty && !isLogOverridden()) {
            isFinished = true;
            if (survey != null) {
                survey.cancel();
            }
            return;
        }
        if (survey == null && (!isEmpty || isLeader())) {
            survey = new WitnessSurvey(
                    context,
                    isEmpty || knownTopology.getEpoch() > 0 ? knownTopology : state.topology(),
                    () -> stateMachine.getState().topology(),
                    !isEmpty || log.isDiskTrusted(),
                    onChanged);
        }
        WitnessRecord summary = survey == null ? null : survey.findSummary();
        if (summary == null || isCommitting) {
            return;
        }
        if (isEmpty) {
            if (isLeader()) {
                ClusterState.Builder topology = FirstTopology.create(
                                knownTopology, requireNonNull(survey), log.isDiskTrusted())
                        .setCatalogId(context.loop().random().nextLong() | 1);
                commit(state, CatalogState.createCommand().setTopology(topology));
            }
        } else if (!hasLostState(state, summary) && !hasSupersededAddress(state.topology())) {
            if (isLeader() && state.surveyedTerm() < log.getAppliedTerm()) {
                commit(state, CatalogState.createCommand());
            } else {
                isFinished = true;
            }
        } else if (isLeader()) {
            recover(state, summary);
        } else {
            reportToLeader(summary);
        }
    }

    /** Receives a node's answer to this replica's survey, or the summary of a follower's. */
    public void onSurveyReply(Peer sender, WitnessRecord record) {
        CatalogState state = stateMachine.getState();
        boolean isFromReplica = state.topology().getMembersList().stream()
                .anyMatch(member ->
                        member.getRole() == NodeRole.CATALOG && member.getId().equals(sender.getId()));
        if (isFromReplica && isLeader() && !isCommitting && hasLostState(state, record)) {
            recover(state, record);
        } else if (survey != null) {
            survey.onReply(sender.getId(), record);
        }
        if (!isFromReplica) {
            checkConflict(sender.getId(), record, state.topology());
        }
    }

    /** A conflict outlasts its node, and ends only when that node has no such record any more. */
    private void checkConflict(String nodeId, WitnessRecord record, ClusterState topology) {
        boolean hasConflict = Lineages.supersedes(record.getTopology(), topology)
                || (record.getHasConflict() && Lineages.omitsRecord(topology, nodeId, record));
        if (!hasConflict) {
            if (conflictingIds.remove(nodeId)) {
                onChanged.run();
            }
        } else if (conflictingIds.add(nodeId)) {
            LOG.error("this replica stops serving: {}", describeConflict(conflictingIds));
            pollConflicts();
            if (isFinished && !isLogOverridden() && Lineages.hasLostStation(topology, record.getTopology())) {
                // The marker makes this log yield to a current disk under the override.
                log.haltOldLog(
                        "the catalog's disks are old: they lack a station that [%s] recorded, and have accepted changes since (override on every replica: --trust-catalog-disk)"
                                .formatted(nodeId),
                        /* hasOwnChanges= */ true);
            }
            onChanged.run();
        }
    }

    private void pollConflicts() {
        WitnessSurvey.requestRecords(context, conflictingIds);
        conflictPoll.cancel();
        if (!conflictingIds.isEmpty()) {
            conflictPoll = context.loop().schedule(REPORT_INTERVAL_NANOS, this::pollConflicts);
        }
    }

    private boolean hasLostState(CatalogState state, WitnessRecord summary) {
        long unprovenVersion = findFirstUnprovenVersion(state, summary);
        return hasLostTopology(state.topology(), summary)
                || omitsSilentNode(state, summary)
                || !RevokedTokens.findMissedIds(state.topology(), summary.getRevokedTokenIdsList())
                        .isEmpty()
                || (unprovenVersion > 0 && unprovenVersion <= summary.getHighestVersion())
                || summary.getHighestVersion()
                        > Math.max(
                                state.headVersion(),
                                state.topology().getLineage().getHighestVersion());
    }

    /** A silent node may be the only one that has recorded a version, so each override must skip numbers and name it, once. */
    private boolean omitsSilentNode(CatalogState state, WitnessRecord summary) {
        List<String> namedIds = hasUnsurveyedOverride(state)
                ? List.of()
                : state.topology().getLineage().getUnsurveyedNodeIdsList();
        return !namedIds.containsAll(summary.getUnsurveyedNodeIdsList());
    }

    /** Nodes record only committed topologies, whereas the last one on a trusted disk may never have been committed. */
    private static boolean hasLostTopology(ClusterState topology, WitnessRecord summary) {
        ClusterState recorded = summary.getTopology();
        boolean hasOmittedRecord = summary.getHasConflict()
                && (Lineages.lacksStation(topology, recorded)
                        || !summary.getUnsurveyedNodeIdsList()
                                .containsAll(topology.getLineage().getUnsurveyedNodeIdsList()));
        return hasOmittedRecord || (recorded.getEpoch() >= topology.getEpoch() && !recorded.equals(topology));
    }

    /**
     * Returns the first version whose number may have meant other rules, or 0. A leader extends and activates only committed
     * versions, so that can be an inactive head, or one that the replicas activated before their survey ended.
     */
    private static long findFirstUnprovenVersion(CatalogState state, WitnessRecord summary) {
        boolean isHeadProven = state.getPublishedVersion() <= state.activeVersion()
                || summary.getActiveVersionsList().contains(state.getId().getHead());
        List<VersionRange> logRanges = state.history().listRanges(state.getPublishedVersion(), Integer.MAX_VALUE);
        return LongStream.concat(
                        summary.getActiveVersionsList().stream()
                                .filter(id -> state.hasVersion(id.getVersion()) && !state.hasVersion(id))
                                .mapToLong(VersionId::getVersion),
                        VersionRanges.findConflicts(logRanges, summary.getVersionRangesList()).stream()
                                .flatMapToLong(range ->
                                        LongStream.rangeClosed(range.getFirstVersion(), range.getLastVersion())))
                .filter(version -> !state.isAmbiguous(version))
                .min()
                .orElse(isHeadProven ? 0 : state.headVersion());
    }

    /** Returns the newest version that was certainly committed, because it has a successor or a node saw it active. */
    private static long findLastProvenVersion(CatalogState state, WitnessRecord summary) {
        if (state.getPublishedVersion() == 0) {
            return 0;
        }
        return summary.getActiveVersionsList().contains(state.getId().getHead())
                ? state.headVersion()
                : CatalogCodec.getPreviousVersion(
                        state.getVersion(state.headVersion()).getInfo());
    }

    private void recover(CatalogState state, WitnessRecord summary) {
        LOG.warn(
                "the log ends at version={} and epoch={}, but other nodes have seen version={} and epoch={}",
                state.headVersion(),
                state.topology().getEpoch(),
                summary.getHighestVersion(),
                summary.getTopology().getEpoch());
        ClusterState newest = hasLostTopology(state.topology(), summary) ? summary.getTopology() : state.topology();
        long discardedVersion = findFirstUnprovenVersion(state, summary);
        CatalogState remaining = discardedVersion == 0 ? state : state.discardVersions(discardedVersion);
        ClusterState.Builder topology = newest.toBuilder()
                .setEpoch(Math.max(newest.getEpoch(), state.topology().getEpoch()));
        if (summary.getHasConflict()) {
            TopologyMerger.mergeTopology(
                    topology, Set.copyOf(state.topology().getRevokedTokenIdsList()), state.topology());
        }
        RevokedTokens.applyRevocations(topology, summary, state.topology());
        VersionRanges.addAmbiguousVersions(topology, state.topology().getAmbiguousVersionsList());
        TopologyMerger.keepUsedScorers(topology, state);
        List<Member> members =
                topology.getMembersList().stream().map(this::resolveMember).toList();
        topology.clearMembers().addAllMembers(members);
        Lineages.continueLineage(
                topology, topology.build(), Math.max(summary.getHighestVersion(), state.getPublishedVersion()));
        Lineages.recordUnsurveyedNodes(topology, newest.getLineage(), summary.getUnsurveyedNodeIdsList());
        topology.getLineageBuilder().setAwaitsRestore(newest.getLineage().getAwaitsRestore());
        if (newest.getCatalogId() != state.topology().getCatalogId()) {
            // Replicas ignore the messages of another catalog, so a log keeps its id.
            topology.setCatalogId(state.topology().getCatalogId())
                    .getLineageBuilder()
                    .addSupersededCatalogIds(newest.getCatalogId());
        }
        CatalogCommand.Builder command =
                CatalogState.createCommand().setTopology(topology).setFirstDiscardedVersion(discardedVersion);
        List<StoredVersion> renumbered =
                state.listVersions(remaining.headVersion(), findLastProvenVersion(state, summary));
        if (!renumbered.isEmpty()) {
            Lineages.renumberVersions(
                    command, remaining.headVersion(), renumbered, context.loop().wallTimeMillis());
        } else if (remaining.getPublishedVersion() > 0) {
            Lineages.republishIfSuperseded(
                    command,
                    remaining.getVersion(remaining.headVersion()).getInfo(),
                    context.loop().wallTimeMillis());
        }
        commit(state, command);
    }

    private void commit(CatalogState state, CatalogCommand.Builder command) {
        isCommitting = true;
        if (command.hasTopology() && RevokedTokens.needsRecoveryToken(command.getTopology())) {
            try {
                RevokedTokens.addRecoveryToken(command.getTopologyBuilder(), context.nodeId(), writeRecoveryToken());
            } catch (IOException e) {
                LOG.error("cannot write recovery.token", e);
                context.loop().schedule(WRITE_RETRY_DELAY_NANOS, this::endCommit);
                return;
            }
        }
        log.append(
                command.setBaseEpoch(state.topology().getEpoch())
                        .setBaseState(state.getId())
                        .setSurveyedTerm(log.getAppliedTerm())
                        .build()
                        .toByteString(),
                _ -> endCommit());
    }

    private String writeRecoveryToken() throws IOException {
        if (recoveryToken == null) {
            recoveryToken = Tokens.generateToken();
        }
        log.writeRecoveryToken(recoveryToken);
        return recoveryToken;
    }

    private void reportToLeader(WitnessRecord summary) {
        String leaderId = log.getLeaderId();
        if (leaderId != null) {
            isCommitting = true;
            context.network()
                    .getPeer(leaderId)
                    .send(Envelope.newBuilder()
                            .setWitness(WitnessMessage.newBuilder().setSurveyReply(summary))
                            .build());
            context.loop().schedule(REPORT_INTERVAL_NANOS, this::endCommit);
        }
    }

    private void endCommit() {
        isCommitting = false;
        onChanged.run();
    }

    private boolean isLeader() {
        return context.nodeId().equals(log.getLeaderId());
    }
}
