package io.shunt.catalog.witness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.shunt.catalog.Generations;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.Cancellable;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.EventLoop;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.HistoryHead;
import io.shunt.protocol.wire.LogPosition;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.WitnessMessage;
import io.shunt.protocol.wire.WitnessReply;
import io.shunt.protocol.wire.WitnessRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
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

    /** How long a survey waits for silent witnesses if its majority includes empty disks. */
    private static final long STRAGGLER_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final NodeContext context;
    private final EventLoop loop;
    private final ReplicatedLog log;
    private final ReplicatedLog.StateMachine stateMachine;
    private final Map<Long, Round> roundById = new HashMap<>();
    private Map<String, Witness> witnessById = new LinkedHashMap<>();
    private long lastReplyNanos;
    private ClusterState topology = ClusterState.getDefaultInstance();

    private static final class Witness {
        final Peer peer;
        long nextRefreshNanos;
        boolean isSilent;
        long askedNanos;
        boolean hasLaterGeneration;
        HistoryHead head = HistoryHead.getDefaultInstance();

        /** From the last reply on the current connection. */
        @Nullable
        LogPosition position;

        Witness(Peer peer) {
            this.peer = peer;
        }

        boolean needsRefresh(WitnessRequest.Builder request) {
            return position == null
                    || (request.hasCommitted()
                            && (!LogPositions.coversEntry(position, request.getCommitted())
                                    || Generations.isNewer(request.getHead(), head)));
        }
    }

    public WitnessQuorum(NodeContext context, ReplicatedLog log, ReplicatedLog.StateMachine stateMachine) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        loop = context.loop();
    }

    /** Reports the highest term and entry of a majority. */
    public Cancellable readPosition(Consumer<LogPosition> onRead) {
        return startRound(new GrantRound(WitnessRequest.newBuilder(), "", onRead));
    }

    /**
     * Reports the replies of a majority by node id, whether or not they have a record. An empty disk proves nothing about the
     * silent witnesses, so those get {@link #STRAGGLER_TIMEOUT_NANOS} unless a majority has records.
     */
    public Cancellable surveyWitnesses(Consumer<Map<String, WitnessReply>> onSurveyed) {
        return witnessById.isEmpty()
                ? loop.schedule(0, () -> onSurveyed.accept(Map.of()))
                : startRound(new SurveyRound(onSurveyed));
    }

    public Cancellable requestVotes(LogPosition candidate, Runnable onGranted) {
        return startRound(new GrantRound(WitnessRequest.newBuilder().setVote(candidate), "", _ -> onGranted.run()));
    }

    /** A majority of replicas must already hold the entry, or no replica might ever satisfy the witnesses. */
    public Cancellable storePosition(LogPosition position, Runnable onStored) {
        return startRound(
                new GrantRound(stateMachine.createWitnessRequest().setStore(position), "", _ -> onStored.run()));
    }

    /** Stores the applied state's head, epoch and log position on a majority. The witness {@code excludedId} does not count. */
    Cancellable storeState(String excludedId, Runnable onStored) {
        WitnessRequest.Builder request = stateMachine.createWitnessRequest();
        request.setCommitted(Objects.requireNonNullElse(log.getCommittedPosition(), LogPositions.LOWEST));
        return startRound(new GrantRound(request, excludedId, _ -> onStored.run()));
    }

    /** Returns whether the witness has the record of another catalog, as on a machine from another cluster. */
    public boolean hasUnrelatedRecord(WitnessReply reply) {
        return ClusterIdentities.areUnrelated(reply.getIdentity(), ClusterIdentities.getIdentity(topology));
    }

    /** Returns whether {@code replies} show that most witnesses have a record of this catalog. */
    public boolean hasMajorityOfRecords(Collection<WitnessReply> replies) {
        return 2
                        * replies.stream()
                                .filter(reply -> reply.getEpoch() > 0 && !hasUnrelatedRecord(reply))
                                .count()
                > witnessById.size();
    }

    /** Says why a survey has not ended. */
    public String describeWait() {
        return witnessById.values().stream().anyMatch(witness -> witness.hasLaterGeneration)
                ? "this disk is of an earlier catalog generation; start a replica of the current one, or run: shunt catalog recover"
                : "this disk may be old; waiting for most nodes outside the catalog";
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology.getState();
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
        witness.hasLaterGeneration = reply.getIsSuperseded();
        witness.head = reply.getHead();
        witness.isSilent = false;
        lastReplyNanos = loop.nanoTime();
        witness.nextRefreshNanos = loop.nanoTime();
        Round round = roundById.get(reply.getId());
        if (round != null && !reply.getIsSuperseded()) {
            round.onReply(sender.getId(), reply);
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        Witness witness = findWitness(peer);
        if (witness != null) {
            witness.position = null;
        }
    }

    private @Nullable Witness findWitness(Peer peer) {
        Witness witness = witnessById.get(peer.getId());
        return witness != null && witness.peer.equals(peer) ? witness : null;
    }

    private long getGenerationNumber() {
        return log.getGeneration(stateMachine.getCatalogId()).getNumber();
    }

    private Round startRound(Round round) {
        roundById.put(round.request.getId(), round);
        round.sendBatch();
        return round;
    }

    private void refreshWitnesses() {
        loop.schedule(REFRESH_BATCH_INTERVAL_NANOS, this::refreshWitnesses);
        long now = loop.nanoTime();
        LogPosition committed = context.nodeId().equals(log.getLeaderId()) ? log.getCommittedPosition() : null;
        if (roundById.values().stream().anyMatch(round -> round.request.hasStore())) {
            return;
        }
        WitnessRequest.Builder request = WitnessRequest.newBuilder();
        if (committed != null) {
            request.mergeFrom(stateMachine.createWitnessRequest().build()).setCommitted(committed);
        }
        witnessById.values().stream()
                .filter(witness -> now >= witness.nextRefreshNanos && witness.needsRefresh(request))
                .sorted(Comparator.comparingLong(witness -> witness.nextRefreshNanos))
                .limit(BATCH_SIZE)
                .forEach(witness -> {
                    witness.nextRefreshNanos = now + REFRESH_RETRY_DELAY_NANOS;
                    sendRequest(witness, request);
                });
    }

    private void sendRequest(Witness witness, WitnessRequest.Builder request) {
        if (witness.peer.isWritable()) {
            witness.isSilent = true;
            witness.askedNanos = loop.nanoTime();
            long catalogId = stateMachine.getCatalogId() == 0 ? topology.getCatalogId() : stateMachine.getCatalogId();
            request.setCatalogId(catalogId).setGeneration(log.getGeneration(catalogId));
            witness.peer.send(Envelope.newBuilder()
                    .setWitness(WitnessMessage.newBuilder().setRequest(request))
                    .build());
        }
    }

    /** While replies still arrive, this replica may be the slow side, and repeated requests would saturate it. */
    private boolean mayHaveQueuedReply(Witness witness) {
        long now = loop.nanoTime();
        return witness.isSilent
                && now - lastReplyNanos < RETRY_DELAY_NANOS / 2
                && now - witness.askedNanos < REFRESH_RETRY_DELAY_NANOS;
    }

    /** Repeats a request to the witnesses whose replies it has not counted. */
    private abstract class Round implements Cancellable {
        final WitnessRequest.Builder request;
        final Map<String, WitnessReply> replyById = new TreeMap<>();
        private final Deque<Witness> sendQueue = new ArrayDeque<>();
        private final long generationNumber = getGenerationNumber();
        private int passCount;
        private Cancellable timer = () -> {};

        Round(WitnessRequest.Builder request) {
            this.request = request.setId(loop.random().nextLong() | 1);
        }

        abstract void onReply(String witnessId, WitnessReply reply);

        void startNextPass() {
            timer.cancel();
            sendQueue.clear();
            sendBatch();
        }

        void sendBatch() {
            // The witnesses would take a position of the earlier log for one of the next, which no replica then
            // reaches.
            if (generationNumber != getGenerationNumber()) {
                cancel();
                return;
            }
            if (sendQueue.isEmpty()) {
                boolean isFirstPass = passCount++ == 0;
                // The first pass asks little more than a majority, and prefers those that answer.
                witnessById.values().stream()
                        .filter(witness -> !replyById.containsKey(witness.peer.getId())
                                && (isFirstPass || !mayHaveQueuedReply(witness)))
                        .sorted(Comparator.comparing(witness -> witness.isSilent))
                        .limit(isFirstPass ? witnessById.size() / 2 + BATCH_SIZE : witnessById.size())
                        .forEach(sendQueue::add);
            }
            for (int count = 0; count < BATCH_SIZE && !sendQueue.isEmpty(); count++) {
                sendRequest(sendQueue.remove(), request);
            }
            timer = loop.schedule(sendQueue.isEmpty() ? RETRY_DELAY_NANOS : BATCH_INTERVAL_NANOS, this::sendBatch);
        }

        @Override
        public void cancel() {
            timer.cancel();
            roundById.remove(request.getId());
        }
    }

    private final class GrantRound extends Round {
        private final String excludedId;
        private final Consumer<LogPosition> onGranted;

        GrantRound(WitnessRequest.Builder request, String excludedId, Consumer<LogPosition> onGranted) {
            super(request);
            this.excludedId = excludedId;
            this.onGranted = onGranted;
        }

        @Override
        void onReply(String witnessId, WitnessReply reply) {
            // An epoch changes at most one member, so only the majorities of adjacent epochs are sure to intersect.
            if (!reply.getIsGranted() || reply.getEpoch() > topology.getEpoch() + 1 || witnessId.equals(excludedId)) {
                return;
            }
            replyById.put(witnessId, reply);
            int halfCount = (witnessById.size() - (witnessById.containsKey(excludedId) ? 1 : 0)) / 2;
            if (replyById.size() > halfCount
                    && replyById.keySet().stream()
                                    .filter(witnessById::containsKey)
                                    .count()
                            > halfCount) {
                cancel();
                onGranted.accept(LogPositions.mergeReplies(replyById.values()));
            }
        }
    }

    private final class SurveyRound extends Round {
        private final Consumer<Map<String, WitnessReply>> onSurveyed;
        private final Map<String, WitnessReply> latestReplyById = new TreeMap<>();
        private @Nullable Cancellable stragglerTimeout;

        SurveyRound(Consumer<Map<String, WitnessReply>> onSurveyed) {
            super(WitnessRequest.newBuilder());
            this.onSurveyed = onSurveyed;
        }

        @Override
        void onReply(String witnessId, WitnessReply reply) {
            if (reply.getEpoch() == 0 && latestReplyById.size() == replyById.size()) {
                startNextPass();
            }
            latestReplyById.put(witnessId, reply);
            if (reply.getEpoch() > 0 && !hasUnrelatedRecord(reply)) {
                // An empty witness is asked again, because it soon has the record of a running catalog.
                replyById.put(witnessId, reply);
            }
            if (latestReplyById.size() >= witnessById.size() || 2 * replyById.size() > witnessById.size()) {
                finishSurvey();
            } else if (2 * latestReplyById.size() > witnessById.size() && stragglerTimeout == null) {
                stragglerTimeout = loop.schedule(STRAGGLER_TIMEOUT_NANOS, this::finishSurvey);
            }
        }

        private void finishSurvey() {
            cancel();
            onSurveyed.accept(latestReplyById);
        }

        @Override
        public void cancel() {
            super.cancel();
            if (stragglerTimeout != null) {
                stragglerTimeout.cancel();
            }
        }
    }
}
