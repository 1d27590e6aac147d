package io.shunt.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.ClusterIdentities;
import io.shunt.protocol.Pin;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogGeneration;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.CatalogPosition;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Member;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a replica to the next generation: after it has applied a seal, after its own recovery, or when a peer reports a later
 * generation. A generation's first state is its <em>seed</em>. A replica that cannot derive the seed from its own log starts
 * on an empty one. It gets the seed from a leader or, while there is none, from a removed replica. See models/seal-progress.pml.
 */
public final class GenerationSwitch {
    private static final Logger LOG = LoggerFactory.getLogger(GenerationSwitch.class);
    private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    /** An empty log waits this long for a leader before it fetches the seed. */
    private static final long SEED_DELAY_NANOS = SECONDS.toNanos(1);

    /** A log that stays unreadable for this long is left for an empty one, although it may hold the seal. */
    private static final long UNREADABLE_LOG_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final NodeContext context;
    private final ReplicatedLog log;
    private final CatalogStateMachine stateMachine;
    private final BackgroundExecutor background;
    private final Listener listener;
    private final ReplicaMonitor monitor;
    private final SeedTransfer seedTransfer;
    private String ownAddress = "";
    private long generationStartNanos;
    private long nextSealSearchNanos;
    private @Nullable Long unreadableSinceNanos;
    private boolean isSwitching;
    private @Nullable String exclusionReason;

    interface Listener {
        /** Returns the newest active version and topology that the replica knows. */
        Pin getKnownPin();

        /** Reports a later generation, before its log opens. Only a seal preserves every earlier pin. */
        void onLaterGeneration(CatalogPosition position, boolean isSeal);

        void onSwitchChanged();

        boolean isCurrent();
    }

    /** {@code stored} is {@code applied} with the rest of the log, which may be uncommitted. */
    public record LogContent(CatalogState applied, CatalogState stored) {}

    GenerationSwitch(
            NodeContext context,
            ReplicatedLog log,
            CatalogStateMachine stateMachine,
            BackgroundExecutor background,
            Listener listener) {
        this.context = context;
        this.log = log;
        this.stateMachine = stateMachine;
        this.background = background;
        this.listener = listener;
        monitor = new ReplicaMonitor(context, log);
        seedTransfer = new SeedTransfer(context.loop());
    }

    void start(Topology clusterFile) {
        ownAddress = CatalogMessages.getAddress(clusterFile, context.nodeId());
        monitor.setOwnAddress(ownAddress);
        generationStartNanos = context.loop().nanoTime();
        nextSealSearchNanos = generationStartNanos;
        probePeers();
    }

    ReplicaMonitor getMonitor() {
        return monitor;
    }

    SeedTransfer getSeedTransfer() {
        return seedTransfer;
    }

    public CatalogGeneration getGeneration() {
        return log.getGeneration(stateMachine.getCatalogId());
    }

    /** Returns null if this replica's log is that of the latest generation that it knows. */
    public @Nullable String getUnreadyReason() {
        if (exclusionReason != null) {
            return exclusionReason;
        }
        return isSwitching || stateMachine.getState().isSealed() ? "starting the next catalog generation" : null;
    }

    public boolean isSwitching() {
        return isSwitching;
    }

    /** Called after each change of the state. */
    void followSeal() {
        CatalogState state = stateMachine.getState();
        if (state.isSealed() && !isSwitching && exclusionReason == null) {
            enterGeneration(describePosition(state), state.createSealSeed(), () -> {});
        }
    }

    /** Starts the generation that this replica has recovered. */
    public void startGeneration(CatalogState seed, Runnable onStarted) {
        enterGeneration(describePosition(seed), seed, onStarted);
    }

    /** Reads the log in the background. If its entries are unreadable, the result has only the applied state. */
    public void readLog(Consumer<LogContent> onRead) {
        readLog(onRead, () -> {
            CatalogState applied = stateMachine.getState();
            onRead.accept(new LogContent(applied, applied.applyToCopy(List.of())));
        });
    }

    private void readLog(Consumer<LogContent> onRead, Runnable onUnreadable) {
        background.submit(
                () -> {
                    List<ByteString> commands = log.readUnappliedCommands();
                    CatalogState applied = stateMachine.getState();
                    return new LogContent(applied, applied.applyToCopy(commands));
                },
                onRead,
                exception -> {
                    LOG.warn("cannot read the unapplied entries of the catalog log: {}", exception.toString());
                    onUnreadable.run();
                });
    }

    void onProbe(Peer sender, CatalogGeneration generation) {
        // A peer leaves its log for the announced generation, whose only seed may not be durable yet.
        if (isSwitching) {
            return;
        }
        if (generation.getNumber()
                < listener.getKnownPin().topology().getState().getGeneration().getNumber()) {
            announceGeneration(sender);
            fetchSeed(sender);
        } else if (generation.getNumber() > getGeneration().getNumber()) {
            sendProbe(sender);
        }
    }

    void onLaterGeneration(Peer sender, CatalogPosition position) {
        if (position.getTopology().getGeneration().getNumber() > getGeneration().getNumber()
                && !isSuccessor(position.getTopology())) {
            monitor.onForeignAnnouncement(sender);
        }
        // The entries after a snapshot can include the seal, of which no other replica of the next generation has a
        // copy.
        if (isSwitching
                || log.getHealth() == ReplicatedLog.Health.UNOPENED
                || log.isLoadingSnapshot()
                || !isSuccessor(position.getTopology())
                || (exclusionReason != null && !hasOwnAddress(position.getTopology()))) {
            return;
        }
        isSwitching = true;
        readLog(
                content -> {
                    isSwitching = false;
                    enterGeneration(
                            position, findSeed(content, position.getTopology().getGeneration()), () -> {});
                },
                () -> {
                    isSwitching = false;
                    long nowNanos = context.loop().nanoTime();
                    unreadableSinceNanos = Objects.requireNonNullElse(unreadableSinceNanos, nowNanos);
                    if (nowNanos - unreadableSinceNanos >= UNREADABLE_LOG_TIMEOUT_NANOS) {
                        enterGeneration(position, null, () -> {});
                    } else {
                        listener.onSwitchChanged();
                    }
                });
    }

    /**
     * The witnesses refuse this log once a replica of the next generation has asked them, and that replica may be down. Without
     * its seal, {@code generation} may be that of an unfinished recovery, so it starts no empty log.
     */
    void onWitnessGeneration(CatalogGeneration generation) {
        long nowNanos = context.loop().nanoTime();
        if (!canFollowSeal(generation) || nowNanos - nextSealSearchNanos < 0) {
            return;
        }
        nextSealSearchNanos = nowNanos + PROBE_INTERVAL_NANOS;
        readLog(
                content -> {
                    CatalogState seed = findSeed(content, generation);
                    if (seed != null && canFollowSeal(generation)) {
                        enterGeneration(describePosition(seed), seed, () -> {});
                    }
                },
                () -> {});
    }

    private boolean canFollowSeal(CatalogGeneration generation) {
        return !isSwitching && exclusionReason == null && Generations.isSealSuccessor(generation, getGeneration());
    }

    /** {@code generation} has started, so a stored seal with its id is committed. */
    private static @Nullable CatalogState findSeed(LogContent content, CatalogGeneration generation) {
        CatalogState stored = content.stored();
        return stored.topology().getGeneration().equals(generation) ? stored.createSealSeed() : null;
    }

    /** A seal can commit on the removed replica and on a disk that is then lost. A fetched seed counts as an old disk. */
    private void fetchSeed(Peer sender) {
        ClusterState topology = listener.getKnownPin().topology().getState();
        if (needsSeed(topology.getGeneration())
                && listener.getKnownPin().topology().findMember(sender.getId()) == null
                && context.loop().nanoTime() - generationStartNanos >= SEED_DELAY_NANOS) {
            seedTransfer.fetchSeed(sender, topology.getGeneration(), records -> {
                if (needsSeed(topology.getGeneration())) {
                    LOG.info(
                            "got the seed of catalog generation={} from {}",
                            getGeneration().getNumber(),
                            sender.getId());
                    startLog(topology, records, () -> {});
                }
            });
        }
    }

    private boolean needsSeed(CatalogGeneration generation) {
        return !isSwitching
                && exclusionReason == null
                && generation.equals(getGeneration())
                && stateMachine.getCatalogId() == 0
                && log.getLeaderId() == null;
    }

    /** A disk from before the loss of every disk can have a higher generation number than the catalog that replaced it. */
    private boolean isSuccessor(ClusterState announced) {
        ClusterState own = stateMachine.getState().topology();
        return announced.getGeneration().getNumber() > getGeneration().getNumber()
                && (own.getEpoch() == 0
                        || announced.getCatalogId() == own.getCatalogId()
                        || (ClusterIdentities.continuesCluster(
                                        ClusterIdentities.getIdentity(announced), ClusterIdentities.getIdentity(own))
                                && announced.getEpoch() > own.getEpoch()));
    }

    private void enterGeneration(CatalogPosition position, @Nullable CatalogState seed, Runnable onStarted) {
        ClusterState topology = position.getTopology();
        long number = topology.getGeneration().getNumber();
        boolean isSeal = Generations.isSealSuccessor(topology.getGeneration(), getGeneration());
        List<ByteString> records = seed == null ? List.of() : CatalogStateMachine.encodeSnapshot(seed);
        unreadableSinceNanos = null;
        if (!hasOwnAddress(topology)) {
            seedTransfer.offerSeed(topology.getGeneration(), records);
            // The old log keeps running, because its peers may still need it to commit the seal.
            exclusionReason =
                    "this machine is not a replica of catalog generation=%d; stop it, or add it with: shunt node add %s"
                            .formatted(number, context.nodeId());
            listener.onLaterGeneration(position, isSeal);
            listPeers().forEach(this::announceGeneration);
        } else {
            LOG.info("starting catalog generation={}", number);
            exclusionReason = null;
            seedTransfer.withdrawSeed();
            startLog(topology, records, onStarted);
            listener.onLaterGeneration(position, isSeal);
            // Pins may need the added replica at once, and it has no log to leave.
            listPeers().stream()
                    .filter(peer -> monitor.isProcessOlderThan(peer.getId(), topology.getGeneration()))
                    .forEach(this::announceGeneration);
        }
        context.loop().execute(listener::onSwitchChanged);
    }

    private void startLog(ClusterState topology, List<ByteString> seed, Runnable onStarted) {
        isSwitching = true;
        log.startGeneration(topology, seed, () -> {
            isSwitching = false;
            generationStartNanos = context.loop().nanoTime();
            listPeers().forEach(this::announceGeneration);
            onStarted.run();
            listener.onSwitchChanged();
        });
    }

    private static CatalogPosition describePosition(CatalogState state) {
        return state.getPosition(0).toBuilder().setTopology(state.topology()).build();
    }

    private void announceGeneration(Peer peer) {
        Pin known = listener.getKnownPin();
        CatalogMessages.send(
                peer,
                CatalogMessage.newBuilder()
                        .setLaterGeneration(Positions.encode(known, 0).toBuilder()
                                .setTopology(known.topology().getState())));
    }

    private void probePeers() {
        context.loop().schedule(PROBE_INTERVAL_NANOS, this::probePeers);
        if (!listener.isCurrent() || log.getLeaderId() == null) {
            listPeers().forEach(this::sendProbe);
        }
    }

    /** Asks a replica that this one's topology lacks to announce a later generation. */
    public void probeReplica(Member replica) {
        context.network().setAddress(replica.getId(), replica.getAddress());
        sendProbe(context.network().getPeer(replica.getId()));
    }

    private void sendProbe(Peer peer) {
        if (peer.isWritable()) {
            CatalogMessages.send(
                    peer,
                    CatalogMessage.newBuilder()
                            .setGenerationProbe(getGeneration())
                            .setSenderAddress(ownAddress));
        }
    }

    private List<Peer> listPeers() {
        return CatalogMessages.getReplicaIds(listener.getKnownPin().topology()).stream()
                .filter(id -> !id.equals(context.nodeId()))
                .map(context.network()::getPeer)
                .toList();
    }

    private boolean hasOwnAddress(ClusterState topology) {
        return CatalogMessages.getAddress(new Topology(topology), context.nodeId())
                .equals(ownAddress);
    }
}
