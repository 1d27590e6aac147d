package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.protocol.NodeContext;
import io.shunt.protocol.Peer;
import io.shunt.protocol.Topology;
import io.shunt.protocol.wire.CatalogCommand;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a catalog that may have lost state from serving, until it has committed what the other nodes recorded of that
 * state. This applies to an empty catalog, which cannot tell its first start from the loss of every disk, and to a
 * replica whose disk the operator has declared trusted. See journal/catalog-recovery.md.
 */
final class CatalogRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRecovery.class);
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final Runnable onChanged;
    private @Nullable WitnessSurvey survey;
    private boolean isCommitting;
    private boolean isFinished;

    CatalogRecovery(NodeContext context, ReplicatedLog log, CatalogStateMachine stateMachine, Runnable onChanged) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        this.onChanged = onChanged;
    }

    boolean isFinished() {
        return isFinished;
    }

    String describeProgress() {
        return survey == null ? "the catalog is initializing" : survey.describeProgress();
    }

    /** Called after each change of the state or of the leader, with the newest topology that the node knows. */
    void update(ClusterState knownTopology) {
        if (isFinished || log.getUnreadyReason() != null) {
            return;
        }
        CatalogState state = stateMachine.getState();
        boolean isEmpty = state.topology().getEpoch() == 0;
        if (!isEmpty && !log.isDiskTrusted()) {
            isFinished = true;
            if (survey != null) {
                survey.cancel();
            }
            return;
        }
        if (survey == null && (!isEmpty || isLeader())) {
            survey = new WitnessSurvey(context, knownTopology, onChanged);
        }
        WitnessRecord summary = survey == null ? null : survey.findSummary();
        if (summary == null || isCommitting) {
            return;
        }
        if (isEmpty) {
            if (isLeader()) {
                commit(state, CatalogState.createCommand().setTopology(createTopology(knownTopology, summary)));
            }
        } else if (!hasLostState(state, summary)) {
            isFinished = true;
        } else if (isLeader()) {
            recover(state, summary);
        } else {
            reportToLeader(summary);
        }
    }

    /** Receives a node's answer to this replica's survey, or the summary of a follower's. */
    void onSurveyReply(Peer sender, WitnessRecord record) {
        CatalogState state = stateMachine.getState();
        boolean isFromReplica = state.topology().getMembersList().stream()
                .anyMatch(member ->
                        member.getRole() == NodeRole.CATALOG && member.getId().equals(sender.getId()));
        if (isFromReplica && isLeader() && !isCommitting && hasLostState(state, record)) {
            recover(state, record);
        } else if (survey != null) {
            survey.onReply(sender.getId(), record);
        }
    }

    private static boolean hasLostState(CatalogState state, WitnessRecord summary) {
        return summary.getTopology().getEpoch() > state.topology().getEpoch()
                || summary.getHighestVersion()
                        > Math.max(
                                state.headVersion(),
                                state.topology().getLineage().getHighestVersion());
    }

    /**
     * Settings and addresses come from the cluster file, in which the operator may have replaced the lost machines. Its
     * scorers may not have been activated yet, or may have been superseded.
     */
    private ClusterState createTopology(ClusterState clusterFile, WitnessRecord summary) {
        ClusterState.Builder topology = clusterFile.toBuilder()
                .setEpoch(1)
                .setCatalogId(context.loop().random().nextLong() | 1);
        if (summary.hasTopology()) {
            ClusterState recorded = summary.getTopology();
            LOG.warn(
                    "the catalog is empty, but other nodes have seen version={}; restore a backup",
                    summary.getHighestVersion());
            Topology configured = new Topology(clusterFile);
            recorded.getMembersList().stream()
                    .filter(member ->
                            member.getRole() != NodeRole.CATALOG && configured.findMember(member.getId()) == null)
                    .forEach(topology::addMembers);
            topology.clearTokens()
                    .addAllTokens(recorded.getTokensList())
                    .clearGroups()
                    .addAllGroups(recorded.getGroupsList())
                    .clearScorerNames()
                    .addAllScorerNames(recorded.getScorerNamesList())
                    .setScorerDigest(recorded.getScorerDigest());
            TopologyChanges.placeNewStations(topology);
            Lineages.continueLineage(topology, recorded, summary.getHighestVersion());
        }
        return topology.build();
    }

    private void recover(CatalogState state, WitnessRecord summary) {
        LOG.warn(
                "the log ends at version={} and epoch={}, but other nodes have seen version={} and epoch={}",
                state.headVersion(),
                state.topology().getEpoch(),
                summary.getHighestVersion(),
                summary.getTopology().getEpoch());
        ClusterState newest =
                summary.getTopology().getEpoch() > state.topology().getEpoch()
                        ? summary.getTopology()
                        : state.topology();
        ClusterState.Builder topology = newest.toBuilder();
        Lineages.continueLineage(topology, newest, summary.getHighestVersion());
        CatalogCommand.Builder command = CatalogState.createCommand().setTopology(topology);
        if (state.getPublishedVersion() > 0) {
            Lineages.republishIfSuperseded(
                    command,
                    state.getVersion(state.headVersion()).getInfo(),
                    context.loop().wallTimeMillis());
        }
        commit(state, command);
    }

    private void commit(CatalogState state, CatalogCommand.Builder command) {
        isCommitting = true;
        log.append(
                command.setBaseEpoch(state.topology().getEpoch())
                        .setBaseState(state.getId())
                        .build()
                        .toByteString(),
                _ -> endCommit());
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
