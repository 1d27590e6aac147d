package io.shunt.catalog.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.shunt.catalog.GenerationSwitch.LogContent;
import io.shunt.catalog.Generations;
import io.shunt.catalog.distribution.EncodedTopology;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.SeedDelta;
import io.shunt.protocol.wire.SurveyReply;
import io.shunt.protocol.wire.VersionId;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The three rounds of a recovery with the witnesses: it collects their records, obtains their promises of its generation, and stores
 * its seed on them. It asks the nodes of the cluster file and of the newest topology that it finds.
 */
final class WitnessSurvey {
    private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** A node that has one address in the cluster file and another in the topology is asked at each for this many retries. */
    private static final int RETRIES_PER_ADDRESS = 10;

    /** The first requests go to this many nodes, so that the others need not send the topology too. */
    private static final int FIRST_REQUEST_COUNT = 32;

    /** After this many retries the whole seed is sent, because a node may have lost the base of the delta. */
    private static final int SEED_DELTA_RETRY_COUNT = 10;

    private final NodeContext context;
    private final Topology clusterFile;
    private final Set<String> excludedIds;
    private final Runnable onProgress;

    /** Each node with the address at which it was last asked. */
    private final Map<String, Member> memberById = new TreeMap<>();

    private final Set<String> answeredIds = new HashSet<>();
    private final Set<String> idsWithRecord = new HashSet<>();
    /** The nodes that have granted {@link #request}. */
    private final Set<String> grantingIds = new HashSet<>();

    private final Set<Long> revokedTokenIds = new HashSet<>();
    private final Map<String, Long> topologyChecksumById = new HashMap<>();
    private final RecordedClusters recordedClusters;
    private final Set<HistoryHead> heads = new HashSet<>();
    private final NavigableMap<Long, Long> epochByGenerationNumber = new TreeMap<>();
    private final WitnessRecord.Builder summary = WitnessRecord.newBuilder();
    private CatalogGeneration generation = CatalogGeneration.getDefaultInstance();
    private WitnessMessage request =
            WitnessMessage.newBuilder().setSurveyRequest(generation).build();
    /** Replaces {@link #request} for the nodes whose topology has {@link #seedBaseChecksum}. */
    private @Nullable WitnessMessage seedDeltaRequest;

    private long seedBaseChecksum;
    private int seedRetryCount;
    private long maxWallTimeMillis;
    private long lastAnswerNanos;
    private int retryCount;
    private Cancellable timer;

    /** {@code onProgress} runs at each retry, and when the last node has answered. {@code excludedIds} are neither asked nor waited for. */
    WitnessSurvey(
            NodeContext context,
            Topology clusterFile,
            ClusterState logTopology,
            Set<String> excludedIds,
            Runnable onProgress) {
        this.excludedIds = excludedIds;
        this.context = context;
        this.clusterFile = clusterFile;
        this.onProgress = onProgress;
        summary.setTopology(logTopology);
        recordedClusters = new RecordedClusters(clusterFile.getState(), logTopology);
        lastAnswerNanos = context.loop().nanoTime();
        timer = context.loop().schedule(0, this::sendRequests);
    }

    /** Returns the maximum of each field. The topology may be the log's, and has epoch 0 if there is none. */
    WitnessRecord getSummary() {
        return summary.build();
    }

    /** Returns the time of the clock that is furthest ahead, so that one right clock suffices. */
    long getMaxWallTimeMillis() {
        return Math.max(maxWallTimeMillis, context.loop().wallTimeMillis());
    }

    long getSilenceNanos() {
        return context.loop().nanoTime() - lastAnswerNanos;
    }

    List<String> listSilentIds() {
        return listWitnesses(clusterFile.getState(), summary.getTopology())
                .map(Member::getId)
                .distinct()
                .filter(id -> !answeredIds.contains(id) && !excludedIds.contains(id))
                .toList();
    }

    RecordedClusters getRecordedClusters() {
        return recordedClusters;
    }

    /** Returns the entry at whose address the node has answered, or null. */
    @Nullable
    Member findAnsweringMember(String nodeId) {
        return answeredIds.contains(nodeId) ? memberById.get(nodeId) : null;
    }

    /**
     * Returns the versions that a log must have. A seal does not supersede earlier records, because old disks may have
     * continued its log before most witnesses had recorded it.
     */
    List<VersionId> listRecordedVersions() {
        long minNumber = Math.min(
                summary.getHead().getGenerationNumber(),
                summary.getTopology().getLineage().getGenerationNumber());
        return heads.stream()
                .filter(head -> head.getGenerationNumber() >= minNumber)
                .map(HistoryHead::getId)
                .toList();
    }

    long getHighestRecordedVersion() {
        return listRecordedVersions().stream()
                .mapToLong(VersionId::getVersion)
                .max()
                .orElse(0);
    }

    /** Returns whether a recorded topology is evidently no ancestor of the newest one. */
    boolean hasDivergentTopology() {
        ClusterState newest = summary.getTopology();
        return RevokedTokens.findLostRevocation(newest, revokedTokenIds) != 0
                || epochByGenerationNumber
                        .subMap(
                                newest.getLineage().getGenerationNumber(),
                                newest.getGeneration().getNumber())
                        .values()
                        .stream()
                        .anyMatch(epoch -> epoch >= newest.getEpoch());
    }

    boolean haveAllAnsweringNodesGranted() {
        return grantingIds.containsAll(answeredIds);
    }

    /**
     * Adopts the log's last topology, which a silent node may have acted on, unless a witness has recorded one that the log has
     * not applied. It may be uncommitted, but then no other successor of the applied one was acknowledged.
     */
    void addLog(LogContent log) {
        if (!Generations.isNewer(summary.getTopology(), log.applied().topology())
                && Generations.isNewer(log.stored().topology(), summary.getTopology())) {
            summary.setTopology(log.stored().topology());
        }
    }

    boolean hasRecord(String nodeId) {
        return idsWithRecord.contains(nodeId);
    }

    /** Returns whether most witnesses of {@code topology} have granted the current round. */
    boolean hasMajority(ClusterState topology) {
        return isMajority(topology, _ -> true);
    }

    /** Like {@link #hasMajority} for the newest topology, without the witnesses on empty disks. */
    boolean hasMajorityOfRecords() {
        return isMajority(summary.getTopology(), idsWithRecord::contains);
    }

    private boolean isMajority(ClusterState topology, Predicate<String> isCounted) {

        return 2
                        * listWitnesses(topology)
                                .map(Member::getId)
                                .filter(isCounted.and(grantingIds::contains))
                                .count()
                > listWitnesses(topology).count();
    }

    void requestPromises(CatalogGeneration nextGeneration) {
        generation = nextGeneration;
        startRound(WitnessMessage.newBuilder().setSurveyRequest(generation));
    }

    /** The summary no longer changes afterwards. */
    void storeSeed(WitnessRecord seed) {
        startRound(WitnessMessage.newBuilder().setSeedRecord(seed));
        EncodedTopology base = EncodedTopology.encode(summary.getTopology());
        EncodedTopology target = EncodedTopology.encode(seed.getTopology());
        seedBaseChecksum = base.checksum();
        seedDeltaRequest = WitnessMessage.newBuilder()
                .setSeedDelta(SeedDelta.newBuilder()
                        .setHead(seed.getHead())
                        .setDelta(target.computeDelta(base))
                        .setChecksum(target.checksum()))
                .build();
    }

    private void startRound(WitnessMessage.Builder nextRequest) {
        request = nextRequest.build();
        grantingIds.clear();
        lastAnswerNanos = context.loop().nanoTime();
    }

    void cancel() {
        timer.cancel();
    }

    void onMessage(String nodeId, WitnessMessage message) {
        if (!memberById.containsKey(nodeId)) {
            return;
        }
        if (request.hasSurveyRequest() && message.hasSurveyReply()) {
            addReply(nodeId, message.getSurveyReply());
        } else if (request.hasSeedRecord() && message.getRecordedGeneration().equals(generation)) {
            grantingIds.add(nodeId);
        }
    }

    private void addReply(String nodeId, SurveyReply reply) {
        // Such a reply answers an earlier attempt, which knew more.
        if (reply.getIsAbridged() && Generations.isNewer(reply.getRecord().getTopology(), summary.getTopology())) {
            return;
        }
        maxWallTimeMillis = Math.max(maxWallTimeMillis, reply.getWallTimeMillis());
        if (reply.hasTopologyChecksum()) {
            topologyChecksumById.put(nodeId, reply.getTopologyChecksum());
        }
        addRecord(nodeId, reply.getRecord());
    }

    private void addRecord(String nodeId, WitnessRecord record) {
        if (record.hasTopology()) {
            idsWithRecord.add(nodeId);
            recordedClusters.addRecord(nodeId, record.getTopology());
            heads.add(record.getHead());
            epochByGenerationNumber.merge(
                    record.getTopology().getGeneration().getNumber(),
                    record.getTopology().getEpoch(),
                    Math::max);
            revokedTokenIds.addAll(record.getTopology().getRevokedTokenIdsList());
        }
        if (generation.getNumber() == 0 || record.getGeneration().equals(generation)) {
            grantingIds.add(nodeId);
        }
        if (Generations.isNewer(record.getTopology(), summary.getTopology())) {
            summary.setTopology(record.getTopology());
        }
        if (Generations.isNewer(record.getHead(), summary.getHead())) {
            summary.setHead(record.getHead());
        }
        if (record.getGeneration().getNumber() > summary.getGeneration().getNumber()) {
            summary.setGeneration(record.getGeneration());
        }
        summary.setHighestVersion(Math.max(summary.getHighestVersion(), record.getHighestVersion()))
                .setHasUnrecordedHistory(summary.getHasUnrecordedHistory() || record.getHasUnrecordedHistory());
        if (answeredIds.add(nodeId)) {
            lastAnswerNanos = context.loop().nanoTime();
            if (answeredIds.size() == memberById.size()) {
                onProgress.run();
            }
        }
    }

    private void sendRequests() {
        timer = context.loop().schedule(RETRY_INTERVAL_NANOS, this::sendRequests);
        Map<String, Member> targetById = new TreeMap<>();
        boolean prefersFile = retryCount++ / RETRIES_PER_ADDRESS % 2 == 1;
        listWitnesses(summary.getTopology(), clusterFile.getState())
                .forEach(member -> targetById.merge(
                        member.getId(), member, (recorded, configured) -> prefersFile ? configured : recorded));
        targetById.keySet().removeAll(excludedIds);
        WitnessMessage fullRequest = request.hasSurveyRequest() ? addKnownTopology(request) : request;
        if (seedDeltaRequest != null && seedRetryCount++ == SEED_DELTA_RETRY_COUNT) {
            seedDeltaRequest = null;
        }
        Set<String> receiverIds = targetById.keySet().stream()
                .filter(id -> !grantingIds.contains(id))
                .limit(retryCount == 1 ? FIRST_REQUEST_COUNT : Long.MAX_VALUE)
                .collect(Collectors.toSet());
        targetById.forEach((id, member) -> {
            if (!answeredIds.contains(id)) {
                memberById.put(id, member);
                context.network().setAddress(id, member.getAddress());
            }
            if (receiverIds.contains(id) && context.network().getPeer(id).isWritable()) {
                WitnessMessage message =
                        seedDeltaRequest != null && Objects.equals(topologyChecksumById.get(id), seedBaseChecksum)
                                ? seedDeltaRequest
                                : fullRequest;
                context.network()
                        .getPeer(id)
                        .send(Envelope.newBuilder().setWitness(message).build());
            }
        });
        onProgress.run();
    }

    private WitnessMessage addKnownTopology(WitnessMessage surveyRequest) {
        return surveyRequest.toBuilder()
                .setKnownTopology(ClusterState.newBuilder()
                        .setEpoch(summary.getTopology().getEpoch())
                        .setGeneration(summary.getTopology().getGeneration()))
                .build();
    }

    private static Stream<Member> listWitnesses(ClusterState... topologies) {
        return Stream.of(topologies)
                .flatMap(topology -> topology.getMembersList().stream())
                .filter(member -> member.getRole() != NodeRole.CATALOG);
    }
}
