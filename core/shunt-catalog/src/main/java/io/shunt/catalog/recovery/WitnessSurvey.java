package io.shunt.catalog.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the highest version and the newest topology that the nodes outside the catalog have recorded. */
final class WitnessSurvey {
    private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** Once the answers suffice, the survey ends after this long without a further answer. */
    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** Replaces that timeout under the override while only a minority has answered. It exceeds a node's warm-up. */
    private static final long MINORITY_TIMEOUT_NANOS = SECONDS.toNanos(30);

    private final NodeContext context;
    private final long catalogId;
    private final Supplier<ClusterState> logTopology;
    private final boolean isOverridden;
    private final Runnable onFinished;
    private final Set<String> nodeIds = new HashSet<>();
    private final Set<String> unansweredIds = new TreeSet<>();
    private final Set<String> emptyIds = new HashSet<>();
    private final Set<VersionId> activeVersions = new LinkedHashSet<>();
    private final Set<VersionRange> versionRanges = new LinkedHashSet<>();
    private final Set<Long> revokedTokenIds = new LinkedHashSet<>();
    private final Map<String, WitnessRecord> recordById = new LinkedHashMap<>();

    /** Most records have the same topology, and share one copy. */
    private final Map<ClusterState, ClusterState> distinctTopologies = new LinkedHashMap<>();

    private final WitnessRecord.Builder summary = WitnessRecord.newBuilder();

    /** Of the records without a conflict. */
    private ClusterState newestTopology = ClusterState.getDefaultInstance();

    private long lastAnswerNanos;
    private boolean isFinished;

    /**
     * Starts the survey. Unless {@code topology} is a cluster file's, the topologies of other catalogs are ignored,
     * except those that the log's last recovery missed.
     *
     * @param isOverridden the operator's override, with which any answer suffices
     */
    WitnessSurvey(
            NodeContext context,
            ClusterState topology,
            Supplier<ClusterState> logTopology,
            boolean isOverridden,
            Runnable onFinished) {
        this.logTopology = logTopology;
        this.isOverridden = isOverridden;
        this.context = context;
        this.onFinished = onFinished;
        catalogId = topology.getCatalogId();
        addNodes(topology);
        context.loop().execute(this::sendRequests);
    }

    /** Returns null while the survey runs. */
    @Nullable
    WitnessRecord findSummary() {
        return isFinished ? summary.build() : null;
    }

    String describeProgress() {
        return "asking the other nodes what they know of an earlier catalog; %d of %d have not answered, such as %s%s"
                .formatted(
                        unansweredIds.size(),
                        nodeIds.size(),
                        unansweredIds.stream().limit(5).toList(),
                        hasMajority() && !hasEnoughAnswers()
                                ? "; start them, on empty disks if necessary (override: --trust-catalog-disk on every replica)"
                                : "");
    }

    boolean hasAnswer(String nodeId) {
        return nodeIds.contains(nodeId) && !unansweredIds.contains(nodeId);
    }

    /** Returns whether the node has answered that it knows no catalog. */
    boolean hasEmptyRecord(String nodeId) {
        return emptyIds.contains(nodeId);
    }

    void cancel() {
        isFinished = true;
    }

    void onReply(String nodeId, WitnessRecord record) {
        if (isFinished || !unansweredIds.remove(nodeId)) {
            return;
        }
        lastAnswerNanos = context.loop().nanoTime();
        summary.setHighestVersion(Math.max(summary.getHighestVersion(), record.getHighestVersion()));
        if (!record.hasTopology()) {
            emptyIds.add(nodeId);
            summary.setHasUnrecordedHistory(summary.getHasUnrecordedHistory() || record.getHasUnrecordedHistory());
        } else if (catalogId == 0
                || catalogId == record.getTopology().getCatalogId()
                || Lineages.omitsRecord(logTopology.get(), nodeId, record)
                || record.getTopology()
                        .getLineage()
                        .getSupersededCatalogIdsList()
                        .contains(catalogId)) {
            addRecord(nodeId, record);
        }
        if (unansweredIds.isEmpty()) {
            finish();
        }
    }

    private void addRecord(String nodeId, WitnessRecord record) {
        activeVersions.addAll(record.getActiveVersionsList());
        versionRanges.addAll(record.getVersionRangesList());
        revokedTokenIds.addAll(record.getTopology().getRevokedTokenIdsList());
        revokedTokenIds.addAll(record.getRevokedTokenIdsList());
        ClusterState sharedTopology = distinctTopologies.putIfAbsent(record.getTopology(), record.getTopology());
        if (sharedTopology != null) {
            recordById.put(
                    nodeId,
                    record.toBuilder()
                            .setTopology(sharedTopology)
                            .clearVersionRanges()
                            .build());
            selectTopology(nodeId, record);
        } else {
            // A new topology can reveal a conflict of an earlier record.
            recordById.put(nodeId, record);
            summary.clearTopology().clearHasConflict();
            newestTopology = ClusterState.getDefaultInstance();
            recordById.forEach(this::selectTopology);
        }
        addNodes(summary.getTopology())
                .forEach(member -> context.network().setAddress(member.getId(), member.getAddress()));
        if (summary.getHasConflict()) {
            Set<String> removedIds = TopologyMerger.findRemovedIds(nodeIds, newestTopology);
            nodeIds.removeAll(removedIds);
            unansweredIds.removeAll(removedIds);
        }
    }

    /**
     * The history of a node that a recovery missed precedes that recovery's, whose epochs are higher. The node has noticed
     * that only if it has met the recovered catalog.
     */
    private void selectTopology(String nodeId, WitnessRecord record) {
        ClusterState topology = record.getTopology();
        boolean hasConflict = record.getHasConflict()
                || distinctTopologies.keySet().stream()
                        .anyMatch(other ->
                                Lineages.omitsRecord(other, nodeId, record) && !Lineages.supersedes(topology, other));
        if (!hasConflict && topology.getEpoch() > newestTopology.getEpoch()) {
            newestTopology = topology;
        }
        if (hasConflict == summary.getHasConflict()
                ? topology.getEpoch() > summary.getTopology().getEpoch()
                : hasConflict) {
            summary.setTopology(topology).setHasConflict(hasConflict);
        }
    }

    private boolean hasMajority() {
        return 2 * unansweredIds.size() < nodeIds.size();
    }

    /** An empty record proves nothing about the nodes that are silent. */
    private boolean hasEnoughAnswers() {
        return isOverridden
                ? unansweredIds.size() < nodeIds.size()
                : !summary.getHasConflict() && 2 * (unansweredIds.size() + emptyIds.size()) < nodeIds.size();
    }

    /** Returns the members that are new to the survey. */
    private List<Member> addNodes(ClusterState topology) {
        List<Member> addedMembers = new ArrayList<>();
        for (Member member : topology.getMembersList()) {
            if (member.getRole() != NodeRole.CATALOG && nodeIds.add(member.getId())) {
                unansweredIds.add(member.getId());
                addedMembers.add(member);
            }
        }
        return addedMembers;
    }

    private void sendRequests() {
        if (isFinished) {
            return;
        }

        if (unansweredIds.isEmpty()
                || (hasEnoughAnswers()
                        && context.loop().nanoTime() - lastAnswerNanos
                                >= (hasMajority() ? STRAGGLER_TIMEOUT_NANOS : MINORITY_TIMEOUT_NANOS))) {
            finish();
            return;
        }
        requestRecords(context, unansweredIds);
        context.loop().schedule(RETRY_INTERVAL_NANOS, this::sendRequests);
    }

    static void requestRecords(NodeContext context, Set<String> nodeIds) {
        Envelope request = Envelope.newBuilder()
                .setWitness(WitnessMessage.newBuilder().setSurveyRequest(true))
                .build();
        nodeIds.forEach(nodeId -> context.network().getPeer(nodeId).send(request));
    }

    /** Counts a token as revoked if it was created by one that another history had revoked. */
    private void addUnauthorizedTokens() {
        List<ClusterState> topologies = new ArrayList<>(distinctTopologies.keySet());
        topologies.add(logTopology.get());
        for (ClusterState topology : topologies) {
            for (ClusterState other : topologies) {
                // A missed history precedes the recovered one, and their merge handles the tokens.
                if (!summary.getHasConflict()
                        || (topology.getLineage().equals(other.getLineage())
                                && topology.getCatalogId() == other.getCatalogId())) {
                    revokedTokenIds.addAll(TokenCreators.findUnauthorizedIds(topology, other, List.of()));
                }
            }
        }
    }

    private void finish() {
        addUnauthorizedTokens();
        summary.addAllActiveVersions(activeVersions)
                .addAllVersionRanges(VersionRanges.removePrefixes(versionRanges))
                .addAllUnsurveyedNodeIds(unansweredIds)
                .addAllRevokedTokenIds(revokedTokenIds);
        if (summary.getHasConflict()) {
            ClusterState.Builder merged = summary.getTopologyBuilder()
                    .setEpoch(Math.max(summary.getTopology().getEpoch(), newestTopology.getEpoch()));
            TopologyMerger.mergeTopology(merged, revokedTokenIds, newestTopology);
        }
        ClusterState topology = summary.getTopology();
        summary.addAllOtherHistoryTokens(recordById.values().stream()
                .flatMap(record -> RevokedTokens.listOtherHistoryTokens(topology, record).stream())
                .distinct()
                .toList());
        isFinished = true;
        onFinished.run();
    }
}
