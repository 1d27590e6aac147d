package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.recovery.RevokedTokens;
import io.shunt.catalog.recovery.VersionRanges;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.OldLogReport;
import io.shunt.protocol.wire.PositionRetraction;
import io.shunt.protocol.wire.VersionRange;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessReply;
import io.shunt.protocol.wire.WitnessRequest;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's requests to a majority of the {@link CatalogWitness}es, each repeated until it is granted or cancelled. In
 * the background it keeps a connection to every witness, and on the leader it brings each one up to date.
 */
public final class WitnessQuorum implements Component {
    /** Requests are sent in batches, between which the event loop answers pins. */
    private static final int BATCH_SIZE = 32;

    private static final long BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
    private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
    private static final long REFRESH_BATCH_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long REFRESH_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    /** A witness that has confirmed one of this many newest ranges has the earlier ones too. */
    private static final int RECENT_RANGE_COUNT = 4;

    private final NodeContext context;
    private final EventLoop loop;
    private final LongSupplier headVersion;
    private final Supplier<@Nullable LogPosition> leaderPosition;
    private final Map<Long, Round> roundById = new HashMap<>();
    private Map<String, Witness> witnessById = new LinkedHashMap<>();
    private ClusterState topology = ClusterState.getDefaultInstance();

    private long revocationDigest;
    private IntFunction<List<VersionRange>> listVersionRanges = _ -> List.of();

    /** Applies while the topology is a cluster file's. */
    private long fallbackCatalogId;

    private static final class Witness {
        final Peer peer;
        long nextRefreshNanos;
        boolean isSilent;
        VersionRange newestRange = VersionRange.getDefaultInstance();

        /** From the last reply on the current connection. */
        @Nullable
        LogPosition position;

        Witness(Peer peer) {
            this.peer = peer;
        }

        boolean needsRefresh(@Nullable LogPosition committed) {
            return position == null || (committed != null && !LogPositions.coversEntry(position, committed));
        }
    }

    /** {@code leaderPosition} supplies the last committed entry while this replica leads, and otherwise null. */
    public WitnessQuorum(
            NodeContext context, LongSupplier headVersion, Supplier<@Nullable LogPosition> leaderPosition) {
        this.context = context;
        this.headVersion = headVersion;
        this.leaderPosition = leaderPosition;
        loop = context.loop();
    }

    /** Reports the highest term and entry of a majority. */
    public Cancellable readPosition(Consumer<LogPosition> onRead) {
        return readPosition(_ -> {}, onRead);
    }

    /** Also passes each witness's position to {@code onReply}, even if its epoch is too new to count towards a majority. */
    public Cancellable readPosition(Consumer<LogPosition> onReply, Consumer<LogPosition> onRead) {
        return startRound(WitnessRequest.newBuilder(), onReply, onRead);
    }

    /** Lets a replica ask the witnesses although it does not use the topology of its log, whose addresses are superseded. */
    public void setFallbackCatalogId(long catalogId) {
        fallbackCatalogId = catalogId;
    }

    /** Makes each request report the sender's history, as {@link ReplicatedLog.StateMachine#listVersionRanges} does. */
    public void setVersionRangeSource(IntFunction<List<VersionRange>> source) {
        listVersionRanges = source;
    }

    /** Returns whether most witnesses have replied on their current connection, with or without a position. */
    public boolean reachesMajority() {
        return 2
                        * witnessById.values().stream()
                                .filter(witness -> witness.position != null)
                                .count()
                > witnessById.size();
    }

    public Cancellable requestVotes(LogPosition candidate, Runnable onGranted) {
        return startRound(WitnessRequest.newBuilder().setVote(candidate), _ -> {}, _ -> onGranted.run());
    }

    /** A majority of replicas must already hold the entry, or no replica might ever satisfy the witnesses. */
    public Cancellable storePosition(LogPosition position, Runnable onStored) {
        return startRound(WitnessRequest.newBuilder().setStore(position), _ -> {}, _ -> onStored.run());
    }

    /** Withdraws this log's positions after {@code start} from every witness, again and again until the process ends. */
    public void retractPositions(LogPosition start, long lastTerm) {
        broadcastRepeatedly(WitnessMessage.newBuilder()
                .setRetraction(PositionRetraction.newBuilder()
                        .setCatalogId(topology.getCatalogId())
                        .setStart(start)
                        .setLastTerm(lastTerm))
                .build());
    }

    /** Has the witnesses pass {@code report} on to a replica that is down now. */
    public void storeOldLogReport(OldLogReport report) {
        broadcastRepeatedly(WitnessMessage.newBuilder().setOldLogReport(report).build());
    }

    private void broadcastRepeatedly(WitnessMessage message) {
        Envelope envelope = Envelope.newBuilder().setWitness(message).build();
        witnessById.values().stream()
                .filter(witness -> witness.peer.isWritable())
                .forEach(witness -> witness.peer.send(envelope));
        loop.schedule(REFRESH_RETRY_DELAY_NANOS, () -> broadcastRepeatedly(message));
    }

    /** Stores the head version on a majority that has {@code epoch}. The witness {@code excludedId} does not count. */
    Cancellable storeState(long epoch, String excludedId, Runnable onStored) {
        Round round = startRound(WitnessRequest.newBuilder().setMinEpoch(epoch), _ -> {}, _ -> onStored.run());
        round.excludedId = excludedId;
        return round;
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology.getState();
        revocationDigest = RevokedTokens.computeDigest(topology);
        Map<String, Witness> witnesses = new LinkedHashMap<>();
        for (Member member : topology.getMembersList()) {
            String id = member.getId();
            if (member.getRole() != NodeRole.CATALOG) {
                witnesses.put(
                        id,
                        witnessById.getOrDefault(
                                id, new Witness(context.network().getPeer(id))));
            }
        }
        witnessById = witnesses;
    }

    @Override
    public void start() {
        refreshWitnesses();
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        Witness witness = envelope.getWitness().hasReply() ? findWitness(sender) : null;
        if (witness == null) {
            return;
        }
        WitnessReply reply = envelope.getWitness().getReply();
        witness.position = reply.getPosition();
        witness.newestRange = reply.getNewestRange();
        witness.isSilent = false;
        witness.nextRefreshNanos = loop.nanoTime();
        Round round = roundById.get(reply.getId());
        if (round == null || !reply.getIsGranted()) {
            return;
        }
        round.onReply.accept(reply.getPosition());
        // An epoch changes at most one member, so only the majorities of adjacent epochs are sure to intersect.
        if (reply.getEpoch() <= topology.getEpoch() + 1) {
            round.countGrant(sender.getId(), reply.getPosition());
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        Witness witness = findWitness(peer);
        if (witness != null) {
            witness.position = null;
            witness.newestRange = VersionRange.getDefaultInstance();
        }
    }

    private @Nullable Witness findWitness(Peer peer) {
        Witness witness = witnessById.get(peer.getId());
        return witness != null && witness.peer.equals(peer) ? witness : null;
    }

    private Round startRound(
            WitnessRequest.Builder request, Consumer<LogPosition> onReply, Consumer<LogPosition> onGranted) {
        Round round = new Round(request.setId(loop.random().nextLong() | 1), onReply, onGranted);
        roundById.put(request.getId(), round);
        round.sendBatch();
        return round;
    }

    private void refreshWitnesses() {
        loop.schedule(REFRESH_BATCH_INTERVAL_NANOS, this::refreshWitnesses);
        long now = loop.nanoTime();
        LogPosition committed = leaderPosition.get();
        if (roundById.values().stream().anyMatch(round -> round.request.hasStore())) {
            return;
        }
        WitnessRequest.Builder request = WitnessRequest.newBuilder();
        if (committed != null) {
            request.setStore(committed);
        }
        witnessById.values().stream()
                .filter(witness -> now >= witness.nextRefreshNanos && witness.needsRefresh(committed))
                .sorted(Comparator.comparingLong(witness -> witness.nextRefreshNanos))
                .limit(BATCH_SIZE)
                .forEach(witness -> {
                    witness.nextRefreshNanos = now + REFRESH_RETRY_DELAY_NANOS;
                    sendRequest(witness, request);
                });
    }

    private void sendRequest(Witness witness, WitnessRequest.Builder request) {
        long catalogId = topology.getCatalogId() == 0 ? fallbackCatalogId : topology.getCatalogId();
        if (catalogId != 0 && witness.peer.isWritable()) {
            witness.isSilent = true;
            request.setRevocationDigest(revocationDigest);
            request.setCatalogId(catalogId).setHeadVersion(headVersion.getAsLong());
            request.clearVersionRanges().addAllVersionRanges(listUnrecordedRanges(witness));
            witness.peer.send(Envelope.newBuilder()
                    .setWitness(WitnessMessage.newBuilder().setRequest(request))
                    .build());
        }
    }

    private List<VersionRange> listUnrecordedRanges(Witness witness) {
        List<VersionRange> recentRanges = listVersionRanges.apply(RECENT_RANGE_COUNT);
        boolean hasEarlierRanges = recentRanges.stream()
                .anyMatch(range -> range.getFirstVersion() == witness.newestRange.getFirstVersion()
                        && range.getWriterId() == witness.newestRange.getWriterId());
        return hasEarlierRanges ? recentRanges : listVersionRanges.apply(VersionRanges.MAX_REPORTED_COUNT);
    }

    private final class Round implements Cancellable {
        private final WitnessRequest.Builder request;
        private final Consumer<LogPosition> onReply;
        private final Consumer<LogPosition> onGranted;
        private final Set<String> grantedIds = new HashSet<>();
        private final Deque<Witness> sendQueue = new ArrayDeque<>();
        private LogPosition highestPosition = LogPositions.LOWEST;
        private String excludedId = "";
        private int passCount;
        private Cancellable timer = () -> {};

        Round(WitnessRequest.Builder request, Consumer<LogPosition> onReply, Consumer<LogPosition> onGranted) {
            this.request = request;
            this.onReply = onReply;
            this.onGranted = onGranted;
        }

        void sendBatch() {
            if (sendQueue.isEmpty()) {
                // The first pass asks little more than a majority, and prefers those that answer.
                witnessById.values().stream()
                        .filter(witness -> !grantedIds.contains(witness.peer.getId()))
                        .sorted(Comparator.comparing(witness -> witness.isSilent))
                        .limit(passCount++ == 0 ? witnessById.size() / 2 + BATCH_SIZE : witnessById.size())
                        .forEach(sendQueue::add);
            }
            for (int count = 0; count < BATCH_SIZE && !sendQueue.isEmpty(); count++) {
                sendRequest(sendQueue.remove(), request);
            }
            timer = loop.schedule(sendQueue.isEmpty() ? RETRY_DELAY_NANOS : BATCH_INTERVAL_NANOS, this::sendBatch);
        }

        void countGrant(String witnessId, LogPosition position) {
            if (witnessId.equals(excludedId)) {
                return;
            }
            grantedIds.add(witnessId);
            highestPosition = LogPositions.merge(highestPosition, position);
            int halfCount = (witnessById.size() - (witnessById.containsKey(excludedId) ? 1 : 0)) / 2;
            if (grantedIds.size() > halfCount
                    && grantedIds.stream().filter(witnessById::containsKey).count() > halfCount) {
                cancel();
                onGranted.accept(highestPosition);
            }
        }

        @Override
        public void cancel() {
            timer.cancel();
            roundById.remove(request.getId());
        }
    }
}
