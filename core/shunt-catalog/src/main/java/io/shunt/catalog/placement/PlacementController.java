package io.shunt.catalog.placement;

import io.shunt.catalog.CatalogMessages;
import io.shunt.catalog.CatalogState;
import io.shunt.catalog.EpochTurns;
import io.shunt.catalog.ReplicatedLog;
import io.shunt.catalog.RetentionReports;
import io.shunt.catalog.pin.Positions;
import io.shunt.protocol.GroupRedundancy;
import io.shunt.protocol.Topology;
import io.shunt.protocol.runtime.BackgroundExecutor;
import io.shunt.protocol.runtime.Component;
import io.shunt.protocol.runtime.NodeContext;
import io.shunt.protocol.runtime.Peer;
import io.shunt.protocol.wire.CatalogMessage;
import io.shunt.protocol.wire.ClusterState;
import io.shunt.protocol.wire.Envelope;
import io.shunt.protocol.wire.RepairTimers;
import io.shunt.protocol.wire.ReplicaGroup;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog leader, commits what the {@link PlacementPlanner} derives from each round of the {@link FailureDetector}.
 * Every pending operation is in the topology, so the next leader resumes it. See journal/decisions/automatic-repair.md.
 */
public final class PlacementController implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementController.class);

    /** A rebalance ends only on probes that followed its request, because a node may have become ready just before. */
    private static final int MIN_REBALANCE_ROUND_COUNT = 3;

    /** A node may have answered, and failed again, since older timers were sent. */
    private static final long MAX_TIMER_AGE_NANOS = Duration.ofSeconds(30).toNanos();

    private final NodeContext context;
    private final ReplicatedLog log;
    private final EpochTurns turns;
    private final BackgroundExecutor background;
    private final RetentionReports retentionReports = new RetentionReports();
    private Topology topology = Positions.EMPTY.topology();

    /** Null unless this replica leads. */
    private @Nullable FailureDetector detector;

    /** Null unless this replica leads, and has finished a round. */
    private @Nullable FleetHealth latestHealth;

    private GroupCounts counts = GroupCounts.ZERO;
    private RepairTimers leaderTimers = RepairTimers.getDefaultInstance();
    private long leaderTimersNanos;
    private boolean isUpdating;
    private int rebalanceRoundCount;

    private record GroupCounts(int underReplicated, long changing, int rackDependent, int zoneDependent) {
        static final GroupCounts ZERO = new GroupCounts(0, 0, 0, 0);
    }

    private record Evaluation(Optional<ClusterState> nextTopology, GroupCounts counts) {}

    public PlacementController(
            NodeContext context, ReplicatedLog log, EpochTurns turns, BackgroundExecutor background) {
        this.context = context;
        this.log = log;
        this.turns = turns;
        this.background = background;
        context.metrics().registerGauge("under_replicated_groups", () -> counts.underReplicated());
        context.metrics().registerGauge("changing_groups", () -> (double) counts.changing());
        context.metrics().registerGauge("rack_dependent_groups", () -> counts.rackDependent());
        context.metrics().registerGauge("zone_dependent_groups", () -> counts.zoneDependent());
    }

    @Override
    public void onTopology(Topology newTopology) {
        topology = newTopology;
    }

    @Override
    public void start() {
        context.loop().schedule(FailureDetector.ROUND_INTERVAL.toNanos(), this::runRound);
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope, long delayNanos) {
        CatalogMessage message = CatalogMessages.unwrap(sender, envelope);
        if (detector != null && (message.hasProbeResults() || message.hasGroupReport())) {
            detector.onMessage(sender.getId(), message);
        } else if (message.hasRepairTimers()) {
            leaderTimers = message.getRepairTimers();
            leaderTimersNanos = context.loop().nanoTime();
        }
    }

    private void runRound() {
        context.loop().schedule(FailureDetector.ROUND_INTERVAL.toNanos(), this::runRound);
        if (!context.nodeId().equals(log.getLeaderId()) || topology.getEpoch() == 0) {
            detector = null;
            latestHealth = null;
            counts = GroupCounts.ZERO;
            return;
        }
        if (detector == null) {
            boolean areTimersRecent = context.loop().nanoTime() - leaderTimersNanos <= MAX_TIMER_AGE_NANOS;
            detector = new FailureDetector(context, areTimersRecent ? leaderTimers : RepairTimers.getDefaultInstance());
        }
        Topology base = topology;
        FleetHealth health = detector.advanceRound(base);
        if (health != null) {
            latestHealth = health;
            retentionReports.advanceRound(base);
            sendTimers(detector.encodeTimers());
        }
        if (health == null || isUpdating) {
            return;
        }
        isUpdating = true;
        rebalanceRoundCount = base.getState().getRebalancing() ? rebalanceRoundCount + 1 : 0;
        evaluatePlacement(health, next -> {
            if (next.isEmpty()) {
                isUpdating = false;
            } else {
                turns.addTurn(onEnded -> runTurn(base, health, next, () -> {
                    isUpdating = false;
                    onEnded.run();
                }));
            }
        });
    }

    /** Plans again if the topology or the health has changed since {@code next} was planned. */
    @SuppressWarnings("ReferenceEquality") // Each round makes a new one.
    private void runTurn(Topology base, FleetHealth health, Optional<ClusterState> next, Runnable onEnded) {
        Topology current = topology;
        if (latestHealth == null) {
            onEnded.run();
        } else if (latestHealth == health && base.getEpoch() == current.getEpoch()) {
            appendTopology(base.getState(), next, onEnded);
        } else {
            evaluatePlacement(latestHealth, replanned -> appendTopology(current.getState(), replanned, onEnded));
        }
    }

    private void evaluatePlacement(FleetHealth health, Consumer<Optional<ClusterState>> onPlanned) {
        Topology base = topology;
        boolean mayEndRebalance = rebalanceRoundCount >= MIN_REBALANCE_ROUND_COUNT;
        Optional<ClusterState> retentionChange =
                retentionReports.planNextTopology(base, health.replyByNodeId().values());
        if (retentionChange.isPresent()) {
            onPlanned.accept(retentionChange);
            return;
        }
        // The cost grows with the fleet, and this event loop answers pins.
        background.submit(
                () -> new Evaluation(
                        new PlacementPlanner(base, health).planNextTopology(mayEndRebalance),
                        countGroups(base, health)),
                evaluation -> {
                    counts = evaluation.counts();
                    onPlanned.accept(evaluation.nextTopology());
                },
                exception -> {
                    LOG.error("cannot plan the placement of epoch={}", base.getEpoch(), exception);
                    onPlanned.accept(Optional.empty());
                });
    }

    private void sendTimers(RepairTimers timers) {
        CatalogMessages.getReplicaIds(topology).stream()
                .filter(replicaId -> !replicaId.equals(context.nodeId()))
                .forEach(replicaId -> CatalogMessages.send(
                        context.network().getPeer(replicaId),
                        CatalogMessage.newBuilder().setRepairTimers(timers)));
    }

    private static GroupCounts countGroups(Topology topology, FleetHealth health) {
        return new GroupCounts(
                GroupRedundancy.listUnderReplicatedGroups(topology, health::isServing)
                        .size(),
                topology.getState().getGroupsList().stream()
                        .filter(ReplicaGroup::hasChange)
                        .count(),
                GroupRedundancy.countRackDependentGroups(topology),
                GroupRedundancy.countZoneDependentGroups(topology));
    }

    private void appendTopology(ClusterState base, Optional<ClusterState> planned, Runnable onEnded) {
        if (planned.isEmpty() || !turns.canAppend() || base.getEpoch() != topology.getEpoch()) {
            onEnded.run();
            return;
        }
        ClusterState next = planned.get();
        for (int index = 0; index < next.getGroupsCount(); index++) {
            ReplicaGroup group = next.getGroups(index);
            if (group.getEpoch() != base.getGroups(index).getEpoch()) {
                LOG.info(
                        "changing group={} from replicas={} to {}",
                        group.getId(),
                        base.getGroups(index).getReplicasList(),
                        group.getReplicasList());
            }
        }
        // The command has no effect if another has taken its epoch. The next round then plans again.
        log.append(
                CatalogState.createTopologyCommand(
                        base,
                        PlannedChanges.deferChanges(base, next),
                        context.loop().wallTimeMillis()),
                _ -> onEnded.run());
    }
}
