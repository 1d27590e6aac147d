package io.shunt.catalog;

import io.shunt.api.ErrorCode;
import io.shunt.catalog.distribution.Activator;
import io.shunt.catalog.distribution.BlobTransfers;
import io.shunt.catalog.distribution.Subscribers;
import io.shunt.catalog.distribution.TopologyExchange;
import io.shunt.catalog.distribution.TopologySubscription;
import io.shunt.catalog.distribution.VersionServer;
import io.shunt.catalog.distribution.WorkerRelay;
import io.shunt.catalog.history.MatcherUpgrade;
import io.shunt.catalog.history.RuleTable;
import io.shunt.catalog.pin.EpochRequirements;
import io.shunt.catalog.pin.Positions;
import io.shunt.catalog.placement.PlannedChanges;
import io.shunt.catalog.proposal.ProposalScheduler;
import io.shunt.catalog.recovery.CatalogRecovery;
import io.shunt.catalog.recovery.LostStateDetector;
import io.shunt.catalog.witness.WitnessBarrier;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.metrics.Metrics;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.Announcement;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.Member;
import io.shunt.protocol.wire.NodeRole;
import io.shunt.protocol.wire.PinReply;
import io.shunt.protocol.wire.PinRequest;
import io.shunt.protocol.wire.RecoveryRequest;
import io.shunt.protocol.wire.RecoveryResult;
import io.shunt.protocol.wire.WitnessReply;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A catalog node: answers pins and subscriptions, and routes other messages to its parts and to its log. */
public final class CatalogReplica implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogReplica.class);

    private final ReplicaContext replica;
    private final ReplicatedLog log;
    private final Consumer<Topology> onNewTopology;
    private final RequestServer requestServer;
    private final VersionServer versionServer;
    private final Activator activator;
    private final WorkerRelay workerRelay;
    private final MatcherUpgrade matcherUpgrade;
    private final PlannedChanges plannedChanges;
    private final ProposalScheduler proposalScheduler;
    private final SlowLeaderDetector slowLeaderDetector;
    private final CatalogRecovery recovery;

    /** Learns the addresses of replaced replicas while the log cannot reach them. */
    private final TopologySubscription subscription;

    private final Subscribers subscribers;
    private final TopologyExchange exchange;
    private final EpochRequirements requirements = new EpochRequirements();
    private final LongAdder pinCounter;

    /** The maximum of the applied state and of what coordinators wrote back. */
    private Pin known = Positions.EMPTY;

    private int addressHash;
    private boolean isCurrent;

    /**
     * Whether {@link #known} is valid although the log is not ready: this process was current at a seal or at a failure of its log,
     * or was added by a seal. The register is in memory, so only a restart loses it.
     */
    private boolean keepsAnsweringPins;

    /** Witnesses record no activation, so old disks may lack that of their newest version. */
    private long minPinnedVersion;

    private long announcedEpoch;
    private long tableVersion;

    public CatalogReplica(
            NodeContext context,
            ReplicatedLog log,
            BackgroundExecutor background,
            BackgroundExecutor compileExecutor,
            Consumer<Topology> onNewTopology) {
        this(
                context,
                log,
                background,
                compileExecutor,
                onNewTopology,
                Runtime.getRuntime().maxMemory());
    }

    CatalogReplica(
            NodeContext context,
            ReplicatedLog log,
            BackgroundExecutor background,
            BackgroundExecutor compileExecutor,
            Consumer<Topology> onNewTopology,
            long maxHeapBytes) {
        this.log = log;
        this.onNewTopology = onNewTopology;
        CatalogStateMachine stateMachine =
                new CatalogStateMachine(() -> context.loop().execute(this::update));
        var generations = new GenerationSwitch(context, log, stateMachine, background, new SwitchListener());
        var barrier = new WitnessBarrier(context, log, stateMachine, this::update);
        recovery = new CatalogRecovery(context, log, stateMachine, generations);
        replica = new ReplicaContext(
                context,
                log,
                stateMachine,
                background,
                new RuleTable(),
                new BlobTransfers(context.loop()),
                generations,
                new LostStateDetector(context, log, stateMachine, barrier.getWitnesses(), this::update),
                new DivergenceDetector(context, log, stateMachine, this::update),
                barrier);
        activator = new Activator(replica);
        matcherUpgrade = new MatcherUpgrade(replica, compileExecutor, this::update);
        requestServer = new RequestServer(replica, activator, matcherUpgrade, compileExecutor, maxHeapBytes);
        versionServer = new VersionServer(replica, activator::getStagedChange);
        workerRelay = new WorkerRelay(replica);

        plannedChanges = new PlannedChanges(replica);
        proposalScheduler = new ProposalScheduler(replica, requestServer::submitRequest);
        slowLeaderDetector = new SlowLeaderDetector(replica, requestServer::hasLargeRequest);
        subscribers = new Subscribers(context.loop(), this::announce);
        exchange = new TopologyExchange(context.loop());
        subscription = new TopologySubscription(context, onNewTopology, this::hasOwnAddress);
        Metrics metrics = context.metrics();
        metrics.registerGauge("catalog_matcher_upgrade_refused", () -> matcherUpgrade.isRefused() ? 1 : 0);
        pinCounter = metrics.getCounter("catalog_pin_requests_total");
        metrics.registerGauge("catalog_leader", () -> replica.isLeader() ? 1 : 0);
        metrics.registerGauge(
                "rule_version", () -> (double) stateMachine.getState().activeVersion());
        metrics.registerGauge(
                "catalog_head_version", () -> (double) stateMachine.getState().headVersion());
        metrics.registerGauge(
                "catalog_versions", () -> stateMachine.getState().history().getVersionCount());
        metrics.registerGauge(
                "approval_last_disabled_timestamp_seconds",
                () -> stateMachine.getState().topology().getApprovalDisabledAtMillis() / 1_000.0);
        metrics.registerGauge("tokens_expiring", () -> (double) TokenExpiry.countExpiringTokens(
                stateMachine.getState().topology(), context.loop().wallTimeMillis()));
        log.attach(stateMachine, this::update);
    }

    @Override
    public void onTopology(Topology topology) {
        if (topology.getEpoch() >= known.topology().getEpoch()) {
            known = Positions.withTopology(known, topology);
        }
        exchange.addTopology(known.topology().getState());
        requirements.setTopology(known.topology().getState());
        activator.onTopology(topology);
        replica.lostState().onTopology(topology);
        replica.divergence().setReplicaIds(CatalogMessages.getReplicaIds(topology));
        replica.barrier().getWitnesses().onTopology(topology);
        subscription.onTopology(topology);
        log.onTopology(topology);
        for (Member member : topology.getMembers(NodeRole.CATALOG)) {
            replica.node()
                    .metrics()
                    .registerGauge(
                            "catalog_known_leader{leader=\"" + member.getId() + "\"}",
                            () -> member.getId().equals(log.getLeaderId()) ? 1 : 0);
        }
    }

    @Override
    public void start() {
        addressHash = CatalogMessages.getAddress(
                        known.topology(), replica.node().nodeId())
                .hashCode();
        recovery.setClusterFile(known.topology());
        subscription.start();
        log.start();
        replica.generations().start(known.topology());
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        if (replica.divergence().hasDiverged()) {
            return;
        }
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        switch (message.getKindCase()) {
            case PIN_REQUEST -> onPinRequest(sender, message.getPinRequest());
            case FETCH_TOPOLOGY -> {
                // An announcement or a response may have named a state that this event loop has not merged.
                exchange.addTopology(replica.getState().topology());
                exchange.onMessage(sender, message);
            }

            case FORWARDED_REQUEST -> requestServer.onRequest(sender, message.getForwardedRequest());
            case FETCH_VERSION -> versionServer.onFetch(sender, message.getFetchVersion());
            case GENERATION_PROBE -> {
                replica.generations().getMonitor().onHeartbeat(sender, message, known.topology());
                replica.generations().onProbe(sender, message.getGenerationProbe());
            }
            case REPLICA_CHECK -> replica.generations().getMonitor().onCheck(sender);
            case REPLICA_REPORT -> replica.generations().getMonitor().onReport(sender, message.getReplicaReport());
            case LATER_GENERATION -> replica.generations().onLaterGeneration(sender, message.getLaterGeneration());
            case STATE_COMPARISON_REQUEST -> {
                replica.generations().getMonitor().onHeartbeat(sender, message, known.topology());
                replica.divergence().onRequest(sender, message.getStateComparisonRequest());
            }
            case STATE_COMPARISON_REPLY ->
                replica.divergence().onReply(sender.getId(), message.getStateComparisonReply());
            case READINESS -> {
                activator.onReadiness(sender.getId(), message.getReadiness());
                workerRelay.onReadiness(sender.getId(), message.getReadiness());
            }
            case RELAYED_ANNOUNCEMENT -> workerRelay.onAnnouncement(message.getRelayedAnnouncement());

            case SUBSCRIBE -> {
                subscribers.add(sender);
                // This replica may know only former addresses of its peers, so it asks on their connections.
                if (!isCurrent && message.getSubscribe() > known.topology().getEpoch()) {
                    CatalogMessages.send(
                            sender,
                            CatalogMessage.newBuilder()
                                    .setSubscribe(known.topology().getEpoch()));
                }
            }
            default -> {
                recovery.onMessage(sender.getId(), envelope.getWitness());
                exchange.onMessage(sender, message);
                subscription.onMessage(sender, envelope, delayNanos);
                if (envelope.getWitness().hasReply()) {
                    announceToLaggingWitness(sender, envelope.getWitness().getReply());
                    replica.generations()
                            .onWitnessGeneration(
                                    envelope.getWitness().getReply().getGeneration());
                }
                replica.generations().getSeedTransfer().onMessage(sender, message);
                replica.lostState().onMessage(sender, envelope.getWitness());
                replica.barrier().getWitnesses().onMessage(sender, envelope, delayNanos);
                replica.blobs().onMessage(sender, message);
                workerRelay.onBlobMessage(sender, message);
                requestServer.getResponseBlobs().onMessage(sender, message);
                log.onMessage(sender, envelope, delayNanos);
            }
        }
    }

    @Override
    public void onDisconnect(Peer peer) {
        subscribers.remove(peer);
        exchange.onDisconnect(peer);

        subscription.onDisconnect(peer);
        log.onDisconnect(peer);
    }

    @Override
    public @Nullable String getUnreadyReason() {
        if (isCurrent) {
            return known.ruleVersion() < minPinnedVersion
                    ? "waiting for the activation of version=" + minPinnedVersion
                    : null;
        }
        if (replica.divergence().hasDiverged()) {
            return DivergenceDetector.DIVERGED_REASON;
        }
        return Stream.of(
                        replica.generations().getUnreadyReason(),
                        log.getUnreadyReason(),
                        replica.getState().topology().getEpoch() == 0
                                ? recovery.describeProgress()
                                : replica.lostState().getUnreadyReason())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse("waiting for a majority of catalog replicas to confirm this replica's state");
    }

    /**
     * Returns whether this replica leads, with a state that its peers have confirmed, and a topology that most witnesses have
     * recorded and that has no planned change.
     */
    public boolean canPropose() {
        return replica.canChangePlacement();
    }

    public EpochTurns getTurns() {
        return requestServer.getTurns();
    }

    /** Starts a new generation from this replica's log, or refuses. */
    public void recoverCatalog(RecoveryRequest request, Consumer<RecoveryResult> onResult) {
        if (replica.divergence().hasDiverged()) {
            onResult.accept(
                    CatalogRecovery.createRefusal(ErrorCode.CATALOG_UNAVAILABLE, DivergenceDetector.DIVERGED_REASON));
        } else {
            recovery.recoverCatalog(request, onResult);
        }
    }

    /** Runs {@code onIdle} when the node can stop without an election. */
    public void drain(Runnable onIdle) {
        if (replica.isLeader()) {
            log.transferLeadership(onIdle);
        } else {
            onIdle.run();
        }
    }

    /** A write-back of an epoch that this replica lacks is answered once it has that topology, and for partial pins at once too. */
    private void onPinRequest(Peer coordinator, PinRequest request) {
        if ((isCurrent || keepsAnsweringPins)
                && request.getPosition().getEpoch() > known.topology().getEpoch()) {
            if (request.hasStableEpoch() && known.ruleVersion() >= minPinnedVersion) {
                sendPinReply(coordinator, request);
            }
            exchange.resolveEpoch(
                    coordinator,
                    request.getPosition(),
                    known.topology(),
                    position -> answerPin(
                            coordinator,
                            request.toBuilder().setPosition(position).build()));
        } else {
            answerPin(coordinator, request);
        }
    }

    private void answerPin(Peer coordinator, PinRequest request) {
        if (!(isCurrent || keepsAnsweringPins) || known.ruleVersion() < minPinnedVersion) {
            return;
        }
        pinCounter.increment();
        learn(request.getPosition());
        sendPinReply(coordinator, request);
    }

    private void sendPinReply(Peer coordinator, PinRequest request) {
        PinReply.Builder reply = PinReply.newBuilder()
                .setAddressHash(addressHash)
                .setPosition(Positions.encode(known, request.getPosition().getActiveVersion()))
                .setSequence(request.getSequence());
        requirements.addRequiredEpochs(reply, request, known.topology().getState());
        CatalogMessages.send(coordinator, CatalogMessage.newBuilder().setPinReply(reply));
    }

    private void learn(CatalogPosition position) {
        long previousEpoch = known.topology().getEpoch();
        known = Positions.merge(known, position);
        if (known.topology().getEpoch() > previousEpoch) {
            onNewTopology.accept(known.topology());
        }
    }

    /** A topology from before this machine replaced another is older than its cluster file. */
    private boolean hasOwnAddress(ClusterState topology) {
        return CatalogMessages.getAddress(new Topology(topology), replica.node().nodeId())
                        .hashCode()
                == addressHash;
    }

    MatcherUpgrade getMatcherUpgrade() {
        return matcherUpgrade;
    }

    private void update() {
        replica.generations().followSeal();
        replica.divergence().update();
        replica.lostState().compareRecords();
        recovery.initializeEmptyCatalog();
        // Readiness is read before the state, so that a current replica has merged everything that made it current.
        boolean wasCurrent = isCurrent;
        isCurrent = replica.isCurrent();
        CatalogState state = replica.getState();
        if (!replica.generations().isSwitching()) {
            mergeState(state);
        }
        if (wasCurrent && log.getHealth() == ReplicatedLog.Health.FAILED) {
            keepsAnsweringPins = true;
        } else if (log.getHealth() == ReplicatedLog.Health.HALTED
                && !replica.generations().isSwitching()) {
            keepsAnsweringPins = false;
        }
        if (isCurrent && !wasCurrent) {
            minPinnedVersion = keepsAnsweringPins ? minPinnedVersion : state.getPublishedVersion();
            keepsAnsweringPins = false;
        }
        if (isCurrent && (!wasCurrent || state.topology().getEpoch() > announcedEpoch)) {
            announcedEpoch = state.topology().getEpoch();
            subscribers.announceTopology(known.topology());
        }
        matcherUpgrade.update();
        replica.barrier().recordState(replica.canPropose());
        plannedChanges.update();
        activator.update();
        slowLeaderDetector.update();
        requestServer.update();
        proposalScheduler.update();
        if (state.activeVersion() > tableVersion) {
            tableVersion = state.activeVersion();
            replica.background()
                    .submit(
                            Executors.callable(() -> replica.table().advanceToActive(replica.getState())),
                            _ -> {},
                            exception -> LOG.error("cannot apply version={}", state.activeVersion(), exception));
        }
    }

    /** A witness may follow a replica that lags, and a change waits for the witness. One that has missed a seal may know no replica. */
    private void announceToLaggingWitness(Peer witness, WitnessReply reply) {
        ClusterState topology = replica.getState().topology();
        boolean hasMissedSeal = reply.getTopologyGeneration().getNumber()
                < topology.getGeneration().getNumber();
        if ((reply.getId() != 0 || hasMissedSeal) && reply.getEpoch() < topology.getEpoch() && replica.canPropose()) {
            announce(witness);
        }
    }

    private void announce(Peer subscriber) {
        Announcement.Builder announcement = replica.stateMachine()
                .createAnnouncement(replica.node().nodeId())
                .setIsCurrent(isCurrent);
        CatalogMessages.send(subscriber, CatalogMessage.newBuilder().setAnnouncement(announcement));
    }

    private void mergeState(CatalogState state) {
        CatalogPosition position = state.getPosition(known.topology().getEpoch());
        if (!Positions.isSameCatalog(known.topology(), position) && (isCurrent || hasOwnAddress(state.topology()))) {
            // A peer on the disk of an earlier catalog supplied the topology before the log did.
            known = Positions.EMPTY;
            position = state.getPosition(0);
        }
        learn(
                isCurrent || hasOwnAddress(position.getTopology())
                        ? position
                        : position.toBuilder().clearTopology().build());
    }

    private final class SwitchListener implements GenerationSwitch.Listener {
        @Override
        public Pin getKnownPin() {
            return known;
        }

        @Override
        public void onLaterGeneration(CatalogPosition position, boolean isSeal) {
            keepsAnsweringPins = (isSeal && (isCurrent || keepsAnsweringPins))
                    || replica.generations()
                            .getMonitor()
                            .isProcessOlderThan(position.getTopology().getGeneration());
            isCurrent = false;
            if (!isSeal) {
                known = Positions.EMPTY;
            }
            learn(position);
        }

        @Override
        public boolean isCurrent() {
            return isCurrent;
        }

        @Override
        public void onSwitchChanged() {
            update();
        }
    }
}
